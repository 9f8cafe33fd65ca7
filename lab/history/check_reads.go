package history

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// documents are the records of one collection, by id.
type documents = map[string]reference.Document

// checkRead compares a read with the view at the replay's position. It is not done with one that
// differs, but may be as of a later position.
func (r *replay) checkRead(rd *read) (done bool) {
	// A held app reads through lenses that the catalog may never have had.
	if rd.Collection == "" || rd.Local && r.versions.latest().Version(rd.Version) == nil {
		return true
	}
	got, err := r.decode(rd)
	if err != nil {
		r.fail(Visible, "a read makes no sense: "+err.Error(), rd)
		return true
	}
	eras := r.erasOf(rd)
	for state := range r.statesOf(rd) {
		if matches(got, state, eras, rd) {
			r.checkWindow(rd)
			return true
		}
	}
	if r.position < min(rd.CursorAfter, r.audit.Head) {
		return false
	}
	r.explain(rd, got, eras[len(eras)-1])
	return true
}

// matches reports whether got is the view of state in any of the eras.
func matches(got documents, state *reference.Space, eras []*reference.Translator, rd *read) bool {
	return slices.ContainsFunc(eras, func(t *reference.Translator) bool {
		return reflect.DeepEqual(got, view(state, t, rd))
	})
}

func view(state *reference.Space, t *reference.Translator, rd *read) documents {
	return state.Read(t, rd.Version, rd.Collection, rd.ID)
}

func (r *replay) decode(rd *read) (documents, error) {
	if v := r.versions.latest().Version(rd.Version); v == nil || v.Table(rd.Collection) == nil {
		return nil, fmt.Errorf("version %d has no %s", rd.Version, rd.Collection)
	}
	var records []reference.Document
	if err := json.Unmarshal(rd.Records, &records); err != nil {
		return nil, err
	}
	got := documents{}
	for _, doc := range records {
		id, _ := doc["id"].(string)
		if got[id] != nil {
			return nil, fmt.Errorf("it shows %q twice", id)
		}
		got[id] = doc
	}
	return got, nil
}

// erasOf returns the translators that a read may have gone through, oldest first.
func (r *replay) erasOf(rd *read) []*reference.Translator {
	oldest, newest := r.revisionsOf(rd)
	return slices.Compact(slices.Clone(r.versions.eras[oldest : newest+1]))
}

// revisionsOf returns the first and the last catalog that a read may have had. A device may be behind
// with the catalog until it syncs, but never behind the edits that it holds.
func (r *replay) revisionsOf(rd *read) (oldest, newest uint64) {
	if r.position > 0 {
		oldest = r.log[r.position-1].Revision
	}
	if !rd.Local {
		oldest = max(oldest, r.versions.madeBefore(rd.Start, rd.part))
	}
	newest = r.versions.begunBefore(rd.End, rd.part)
	return min(oldest, newest), newest
}

// statesOf returns the states that a read may show: the log so far, under the device's own edits
// that it does not hold yet. Those that will be rejected show until their verdicts arrive, which
// they do in order, so there is one state for each number of them that is gone. It may show any of its blind edits.
func (r *replay) statesOf(rd *read) iter.Seq[*reference.Space] {
	oldest, newest := r.revisionsOf(rd)
	return func(yield func(*reference.Space) bool) {
		for shown := range 1 << len(rd.blind) { // it has a bit for each
			isLeftOut := func(e *edit) bool { i := slices.Index(rd.blind, e); return i >= 0 && shown&(1<<i) == 0 }
			for pending := slices.DeleteFunc(r.pendingOf(rd), isLeftOut); ; {
				for revision := oldest; revision <= newest; revision++ { // the catalog says how they merge
					if !yield(r.overlay(pending, revision)) {
						return
					}
				}
				i := slices.IndexFunc(pending, (*edit).rejected)
				if i < 0 {
					break
				}
				pending = slices.Delete(pending, i, i+1)
			}
		}
	}
}

func (r *replay) pendingOf(rd *read) (pending []*edit) {
	a, table := r.authors[rd.Author], r.versions.latest().Version(rd.Version).Table(rd.Collection)
	// No record shows anything of another in its own table.
	mayShow := func(op reference.Op) bool { return rd.ID == "" || op.Table != table.Slot || op.ID == rd.ID }
	for _, e := range slices.Concat(r.byAuthor[rd.Author][:rd.made], rd.onItsWay) {
		switch v := e.verdict; {
		case e.place != nil && e.place.Position <= r.position:
		case e.place == nil && e.Unsure, a.forgot(e.Start, rd.launches):
		case v != nil && v.Code != "" && !e.partlyApplied && v.Time < rd.Start && !a.forgot(v.Time, rd.launches):
		case slices.ContainsFunc(r.opsOf(e), mayShow):
			pending = append(pending, e)
		}
	}
	return pending
}

// opsOf returns the ops of a pending edit. One that is invalid has none, and shows nothing.
func (r *replay) opsOf(e *edit) []reference.Op {
	ops, ok := r.pending[e]
	if !ok {
		ops, _ = r.resolve(e.Version, e.Ops)
		r.pending[e] = ops
	}
	return ops
}

func (r *replay) overlay(pending []*edit, revision uint64) *reference.Space {
	state, t := r.state.Layer(), r.versions.latest()
	for i, e := range pending {
		at := reference.Stamp{Position: r.position + uint64(i) + 1, Version: e.Version, Author: e.Author, Launch: e.Launch}
		saw := func(s reference.Stamp) bool {
			if s.Position <= r.position {
				return !r.unseen(r.log[s.Position-1], e.Seen, e.Author, e)
			}
			earlier := pending[s.Position-r.position-1]
			return earlier.Space == e.Space || earlier.made.wasShownTo(e)
		}
		state.Apply(t, r.opsOf(e), r.origin(at, e.Seen, revision, saw))
	}
	return state
}

// explain reports a wrong read under each promise that it breaks, with the first difference.
func (r *replay) explain(rd *read, got documents, t *reference.Translator) {
	pending := r.pendingOf(rd)
	_, revision := r.revisionsOf(rd)
	state := r.overlay(pending, revision)
	want := view(state, t, rd)
	id := firstDifference(got, want)
	field := firstDifference(got[id], want[id])
	detail := fmt.Sprintf("%s of %q reads as %s, and should read as %s",
		field, id, compact(got[id][field]), compact(want[id][field]))
	if got[id] == nil || want[id] == nil {
		detail = fmt.Sprintf("%q reads as %s, and should read as %s", id, compact(got[id]), compact(want[id]))
	}
	evidence := r.story(id, rd, detail)
	r.fail(Visible, "a read is not the view at its position", evidence...)

	var last *place
	if places := r.touched[id]; len(places) > 0 {
		last = places[len(places)-1]
	}
	if last != nil && got[id] != nil && want[id] != nil && !shows(t, last.Version, rd, field) {
		r.fail(Preserved, "a field is wrong after a write by a version that cannot see it", evidence...)
	}
	if last != nil && last.Author == rd.Author || !reflect.DeepEqual(want[id], view(r.state, t, rd)[id]) {
		r.fail(OwnReads, "a device does not read its own edit", evidence...)
	}
	if matches(got, state, r.versions.eras, rd) {
		r.fail(Rollback, "a read went through lenses that were not in force", evidence...)
	}
	if r.position == r.audit.Head && len(pending) == 0 && !rd.Local {
		r.explainFinal(rd, got, evidence)
	}
}

// explainFinal tells a reader that disagrees with others on its version from a version that is
// wrong as a whole.
func (r *replay) explainFinal(rd *read, got documents, evidence []any) {
	for _, other := range r.reads {
		if other.Cursor != r.audit.Head || other.Version != rd.Version || other.Collection != rd.Collection ||
			other.ID != rd.ID || !slices.Equal(r.erasOf(other), r.erasOf(rd)) {
			continue
		}
		if theirs, err := r.decode(other); err == nil && !reflect.DeepEqual(got, theirs) {
			r.fail(Converged, "two readers on one version end with different data", append(evidence, other)...)
			return
		}
	}
	r.fail(OneState, fmt.Sprintf("version %d does not end with a translation of the one state", rd.Version), evidence...)
}

// shows reports whether a version shows every slot under a top-level field of what rd read.
func shows(t *reference.Translator, version uint32, rd *read, name string) bool {
	mine := t.Version(rd.Version).Table(rd.Collection)
	theirs, found := t.Version(version).TableBySlot(mine.Slot), false
	for _, field := range mine.Fields {
		if top, _, _ := strings.Cut(field.Path, "."); top != name {
			continue
		}
		found = true
		if theirs == nil || !slices.ContainsFunc(theirs.Fields, func(f schema.Field) bool { return f.Slot == field.Slot }) {
			return false
		}
	}
	return found // a list is other records, which the write did not touch
}

// firstDifference returns the least key at which two maps differ.
func firstDifference[V any](a, b map[string]V) string {
	for _, key := range slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))) {
		x, inA := a[key]
		if y, inB := b[key]; inA != inB || !reflect.DeepEqual(x, y) {
			return key
		}
	}
	return ""
}
