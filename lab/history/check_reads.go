package history

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// documents are the records of one collection, by id.
type documents = map[string]map[string]any

// checkRead compares a read with the view at the replay's position. It is not done with one that
// differs, but may be as of a later position.
func (r *replay) checkRead(rd *read) (done bool) {
	if rd.Collection == "" || r.mayBeHeld(rd) {
		return true
	}
	got, err := r.decode(rd)
	if err != nil {
		r.fail(Visible, "a read makes no sense: "+err.Error(), rd)
		return true
	} else if len(got) == 0 && r.mayKnowOfDeparture(rd) {
		r.checkWindow(rd)
		return true
	}
	eras, pending := r.erasOf(rd), r.pendingOf(rd)
	for shown := range waysToShow(pending) {
		if slices.ContainsFunc(eras, func(t *lens.Translator) bool { return reflect.DeepEqual(got, r.view(t, rd, shown)) }) {
			r.checkWindow(rd)
			return true
		}
	}
	if r.position < min(rd.CursorAfter, r.audit.Head) {
		return false
	}
	r.explain(rd, got, eras[len(eras)-1], r.nearestWay(rd, got, eras[len(eras)-1], pending))
	return true
}

// nearestWay returns the edits on show that leave the fewest of a read's fields wrong, so that a report names one that is.
func (r *replay) nearestWay(rd *read, got documents, t *lens.Translator, pending []shownEdit) (nearest []shownEdit) {
	fewest := math.MaxInt
	for shown := range waysToShow(pending) {
		wrong, want := 0, r.view(t, rd, shown)
		for id, doc := range got {
			for name, v := range doc {
				if !reflect.DeepEqual(v, want[id][name]) {
					wrong++
				}
			}
		}
		if wrong < fewest {
			fewest, nearest = wrong, slices.Clone(shown)
		}
	}
	return nearest
}

// mayBeHeld reports whether an app may have read through lenses that the catalog never had: those in its own bundle, which lacks an
// amendment, while it had yet to hear that its version is published.
func (r *replay) mayBeHeld(rd *read) bool {
	published := r.versions.revisionOf(schema.Publish, rd.Version)
	oldest, _ := r.revisionsOf(rd)
	return rd.Local && (published == 0 || oldest < published && r.versions.isAmendedBy(published))
}

func (r *replay) decode(rd *read) (documents, error) {
	if v := r.versions.latest().Catalog().Version(rd.Version); v == nil || v.Table(rd.Collection) == nil {
		return nil, fmt.Errorf("version %d has no %s", rd.Version, rd.Collection)
	}
	var records []map[string]any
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
func (r *replay) erasOf(rd *read) []*lens.Translator {
	oldest, newest := r.revisionsOf(rd)
	published := r.versions.revisionOf(schema.Publish, rd.Version)
	return r.versions.compiled[max(oldest, published) : max(newest, published)+1]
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

// explain reports a wrong read under each promise that it breaks, with the first difference.
func (r *replay) explain(rd *read, got documents, t *lens.Translator, pending []shownEdit) {
	want := r.view(t, rd, pending)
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
	if last != nil && got[id] != nil && want[id] != nil && !shows(r.versions.latest().Catalog(), last.Version, rd, field) {
		r.fail(Preserved, "a field is wrong after a write by a version that cannot see it", evidence...)
	}
	if last != nil && last.Author == rd.Author || !reflect.DeepEqual(want[id], r.view(t, rd, nil)[id]) {
		r.fail(OwnReads, "a device does not read its own edit", evidence...)
	}
	ever := r.versions.compiled[r.versions.revisionOf(schema.Publish, rd.Version):]
	if slices.ContainsFunc(ever, func(t *lens.Translator) bool { return reflect.DeepEqual(got, r.view(t, rd, pending)) }) {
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
func shows(t *schema.Catalog, version uint32, rd *read, name string) bool {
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
