package space

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func (r *rig) search(b *Batch) {
	question := must.Get(SearchDrafts.Query(b.SearchQuestion(r.catalog(), PaidFor{})))
	b.TakeSearch(must.Get(SearchDrafts.Answer(must.Get(r.Query(question)))))
}

// largeDrafts returns some ops as a device and as an HTTP writer would send them, after far too many others.
func (r *rig) largeDrafts(named ...lens.NamedOp) []Draft {
	json := "[" + strings.Repeat(`{"id":"filler"},`, 5*lens.MaxOps)
	for _, op := range named {
		for field, v := range op.Set {
			json += fmt.Sprintf(`{"id":%q,"parent":%q,"set":{%q:%q}},`, op.ID, op.Parent, field, v)
		}
	}
	ops := append(slices.Repeat(r.resolve(note("filler", "")), 3*lens.MaxOps), r.resolve(named...)...)
	return []Draft{{Body: bodyOf(0, ops...)}, {JSON: json + "{}]"}}
}

func TestALargeRejectedEditIsKeptWithoutWhatHasBeenErased(t *testing.T) {
	r := startErasedRig(t)
	child := photoOf("p", "gone")
	child.Set = map[string]any{"url": "SECRET"}
	drafts := r.largeDrafts(note("gone", "SECRET"+fileRefs(0, 1)), child, change("x", map[string]any{"fax": "SECRET"}), note("x", "WORK"))
	r.evolveBy(migration.Retire(r.catalog(), 1))
	r.evolveBy(migration.Retire(r.catalog(), 2))
	r.evolveBy(migration.Erase(r.catalog(), 1, "inspections.fax"))
	for _, draft := range drafts {
		b := r.refused(mallory, lens.TooLarge, draft)
		if b.Caller = 3; !slices.Equal(codesOf(r.follow(b)), []lens.Code{lens.RecordErased}) {
			t.Error("the edit is not rejected for its erased record")
		}
		r.view(crew, func(v *View) {
			if kept := v.KeptAt(v.head); kept == nil || !strings.Contains(kept.Body+kept.JSON, "WORK") {
				t.Error("the rest of the edit is not kept")
			}
		})
	}
	if r.eraseWholly(wire.Key{}); r.mentions("SECRET") || !r.file(hashNumber(0)).Erased {
		t.Errorf("the space holds an erased value, or would take its file: %+v", r.file(hashNumber(0)))
	}
}

func TestALargeDraftIsSearchedAgainAfterAnotherErasure(t *testing.T) {
	r := startErasedRig(t)
	r.write(office, create("next"))
	b := r.refused(mallory, lens.TooLarge, r.largeDrafts(note("next", "SECRET"), note("x", "WORK"))[1])
	r.search(&b)
	r.eraseWholly(r.inspection("next"))
	if r.follow(b); r.mentions("SECRET") || !r.mentions("WORK") {
		t.Error("the space does not keep just what has not been erased")
	}
}

// One push has both edits, so the large one is searched before the space has heard of the child.
func TestALargeDraftLosesTheChildThatAnEarlierEditGaveAnErasedRecord(t *testing.T) {
	r := startErasedRig(t)
	changing := op("update", "inspections.photos", "p", map[string]any{"url": "SECRET"})
	b := r.nextBatch(mallory, bodyOf(0, r.resolve(photoOf("p", "gone"))...), "")
	b.Runs[0].Refused = []wire.Rejection{{Seq: b.Runs[0].Seq + 1, Count: 1, Code: lens.TooLarge}}
	b.Runs[0].Drafts = r.largeDrafts(changing, note("x", "WORK"))[:1]
	if r.follow(b); r.mentions("SECRET") || !r.mentions("WORK") {
		t.Error("the space does not keep just what has not been erased")
	}
}
