package space

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// correction makes a run of one edit, which changes a field of "a" from "old" to "new".
func (r *rig) correction(seq uint64, field string, change func(*lens.Op)) Run {
	named := op("update", "inspections", "a", map[string]any{field: "new"})
	named.Base = map[string]any{field: "old"}
	edit := wire.Edit{Ops: must.Get(r.translator.Load().Resolve(1, []lens.NamedOp{named}))}
	change(&edit.Ops[0])
	return Run{Space: crew, Launch: 1, Seq: seq, Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))}
}

// lastLogged returns the last edit in crew's log.
func (r *rig) lastLogged() (edit wire.Edit) {
	r.view(crew, func(v *View) {
		for change := range v.Log(v.Head() - 1) {
			for _, body := range change.Edits.All {
				r.check(edit.Decode(string([]byte(body))))
			}
		}
	})
	return edit
}

// notesAsText has a field that merges as text.
const notesAsText = `{create: inspections, fields: {title: string, notes: {type: string, merge: text}}}`

// Every other edit of a long backlog is rejected. An edit that rests on one of those needs its base to leave that out.
func TestAnEditOnTopOfARejectedOneKeepsItsBase(t *testing.T) {
	r, w := startRig(t, catalogOf(notesAsText)), Writer{"ana", "tablet", 1}
	const runs, perRun = 6, 500
	for i := range uint64(runs) {
		r.submit(w, r.run(1+i*perRun, 1, slices.Repeat([]lens.NamedOp{create("a"), note("nobody", "")}, perRun/2)...))
	}
	r.check(ReadBackup(r.transferred(), func(Item) error { return nil }))
	for launch, next := range map[uint64]uint64{1: 1 + runs*perRun, 2: 1} {
		for i, seq := range []uint64{1, 2, 3, 511, 512, 513, 514, 1999, 2000, 2999, 3000} {
			r.submit(Writer{"ana", "tablet", launch}, r.correction(next+uint64(i), "notes", func(op *lens.Op) {
				op.Follows = lens.MakeFollows(lens.Followed{Launch: 1, Seq: seq, Shown: true})
			}))
			if r.lastLogged().Ops[0].Sets[0].Base == "" {
				t.Errorf("on top of edit %d, the base is lost", seq)
			}
		}
	}
}

func TestATrimmedRunStopsAtAnEditThatLacksAUsableBase(t *testing.T) {
	r := startRig(t, fernhollow())
	push := func(trimmed bool, runs ...Run) []wire.Outcome {
		return r.execute((&Batch{Subject: "ana", Author: "tablet", Caller: 1, Runs: runs, Trimmed: trimmed}).Command()).Outcomes
	}
	r.submit(Writer{"ana", "tablet", 1}, r.run(1, 1, create("a")))
	runs := []Run{
		r.correction(2, "title", (*lens.Op).DropBases), r.correction(3, "address", (*lens.Op).DropBases), r.correction(4, "title", (*lens.Op).DropBases),
	}
	if got := push(true, runs...); len(got) != 2 || got[0].Status != wire.Decided || got[1].Status != wire.NeedsBases || r.head() != 2 {
		t.Fatalf("the outcomes are %v, and the log ends at %d", got, r.head())
	}
	// A device that has left nothing out has no more to give.
	if got := push(false, runs...); len(got) != 3 || got[2].Status != wire.Decided || r.head() != 4 {
		t.Fatalf("the outcomes are %v, and the log ends at %d", got, r.head())
	}
}

// A photo is added to a deleted inspection, and then removed. Only the first of the two edits has lost any work.
func TestToDeleteARecordThatWasNeverCreatedIsNoConflict(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(Writer{"bo", "phone", 1}, r.run(1, 1, create("a"), op("delete", "inspections", "a", nil)))
	photo := op("create", "inspections.photos", "p", map[string]any{"url": "u"})
	photo.Parent = "a"
	r.submit(Writer{"ana", "tablet", 2}, r.run(1, 1, photo, op("delete", "inspections.photos", "p", nil)))
	var refusals []bool
	r.view(crew, func(v *View) {
		for change := range v.Log(2) {
			for _, body := range change.Edits.All {
				refusals = append(refusals, body != "")
			}
		}
	})
	if !slices.Equal(refusals, []bool{true, false}) {
		t.Errorf("the edits that the deleter is told of are %v", refusals)
	}
}
