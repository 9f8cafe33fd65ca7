package history

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
)

// unseen reports whether an author, who had seen the log through a position, had not seen an earlier
// edit when it made its own. A device has seen its own edits, unless it was put back to an older copy
// of itself between the two.
func (r *replay) unseen(earlier *place, seen uint64, author string, own *edit) bool {
	switch {
	case earlier.Position <= seen:
		return false
	case earlier.Author != author:
		return true
	case r.moved && earlier.edit != nil && own != nil && !earlier.edit.made.wasShownTo(own):
		return true
	}
	return earlier.edit != nil && own != nil && r.authors[author].diverged(earlier.edit, own)
}

// noteRefusal notes the conflict that is due if the edit at p was rejected because of a delete.
func (r *replay) noteRefusal(p *place, ops []reference.Op) {
	t, e := r.versions.latest(), p.edit
	writes := slices.ContainsFunc(ops, func(op reference.Op) bool { return op.Kind == reference.Create || op.Kind == reference.Update })
	if !writes || e.Expect != "" {
		return
	}
	note := func(k reference.Key, deletion reference.Stamp, required bool) {
		// A device does not name the deletes that it follows, so its own from another launch may be told.
		if deletion.Position > e.Seen && (deletion.Author != e.Author || deletion.Launch != e.Launch || r.isOtherCopy(r.log[deletion.Position-1], e)) {
			required = required && r.unseen(r.log[deletion.Position-1], e.Seen, e.Author, e)
			r.possible = append(r.possible, collision{reference.Conflict{Key: k, Lost: p.stamp(), Won: deletion, Required: required}, true})
		}
	}
	deleted, deletion := r.state.Refuser(t, e.Version, r.state.Kept(t, e.Version, ops))
	var causes []reference.Key
	if deletion != nil {
		note(deleted, deletion.Stamp, true)
		causes = append(causes, deleted)
	}
	// An edit to a record that a delete kept from being created may be blamed on that delete too.
	for i := 0; deletion == nil && i < len(ops); i++ {
		for _, k := range r.neverCreated[ops[i].Key] {
			if deletion := r.state.Deletion(k); deletion != nil {
				note(k, deletion.Stamp, false)
			}
			causes = append(causes, k)
		}
	}
	for _, op := range ops {
		for _, k := range causes {
			if op.Kind == reference.Create && !slices.Contains(r.neverCreated[op.Key], k) {
				r.neverCreated[op.Key] = append(r.neverCreated[op.Key], k)
			}
		}
	}
}

// checkConflicts checks that both devices, and the record's history, can tell of each overwrite and of
// each delete that raced with a write, and that they tell of none that did not happen or that merged.
func (r *replay) checkConflicts() {
	for _, burial := range r.state.Burials(r.versions.latest()) {
		r.possible = append(r.possible, collision{burial, true})
	}
	r.checkTold()
}

// checkTold holds what has been told to the collisions that the replay has found.
func (r *replay) checkTold() {
	possible := map[pair][]collision{}
	required := map[string][]collision{} // by author, and for the server under ""
	for _, o := range r.possible {
		if possible[o.pair()] = append(possible[o.pair()], o); !o.Required {
			continue
		} else if earlier := r.toldEarlier(&o, r.audit.Conflicts, r.told[""], r.toldOn(o.Lost.Author)); earlier != nil {
			// That excuses the loser's own device only if it has told of it too, or cannot have heard.
			if r.toldEarlier(&o, r.toldOn(o.Lost.Author)) == nil && (!r.moved || r.authors[o.Lost.Author] != nil && r.hears(o.Lost.Author, earlier)) {
				required[o.Lost.Author] = append(required[o.Lost.Author], o)
			}
			continue
		}
		required[o.Lost.Author] = append(required[o.Lost.Author], o)
		required[o.Won.Author] = append(required[o.Won.Author], o)
		if slices.Contains(r.audit.Inspected, o.Key) {
			required[""] = append(required[""], o)
		}
	}
	if r.moved {
		r.checkReported("the record's history", possible, required[""], r.told[""])
		delete(r.told, "")
		for name := range r.byAuthor {
			r.told[name] = slices.Clip(r.told[name]) // it may have told of none
		}
		for name, told := range r.told {
			r.checkReported(name, possible, slices.DeleteFunc(required[name], func(o collision) bool { return !r.hears(name, &o) }), told)
		}
		return
	}
	r.checkReported("the record's history", possible, required[""], r.audit.Conflicts)
	for name := range r.byAuthor {
		if settled := r.authors[name].settled; settled != nil && settled.Kept != nil {
			r.checkReported(name, possible, required[name], settled.Kept.Conflicts)
		}
	}
}

// toldOn returns the conflicts that a device has told of.
func (r *replay) toldOn(device string) []Conflict {
	if a := r.authors[device]; !r.moved && a != nil && a.settled != nil && a.settled.Kept != nil {
		return a.settled.Kept.Conflicts
	}
	return r.told[device]
}

// toldEarlier returns the collision in which a value that need be told of only once lost to an earlier edit, if some lists have it.
func (r *replay) toldEarlier(o *collision, lists ...[]Conflict) *collision {
	if !o.Once {
		return nil
	}
	for _, c := range slices.Concat(lists...) {
		if c.Space == r.name && c.ID == o.ID && c.Lost == o.Lost.Position && c.Won < o.Won.Position && !c.Delete && o.toldBy(c) {
			earlier := *o
			earlier.Won.Position = c.Won
			return &earlier
		}
	}
	return nil
}

// A pair is two edits that collided in one record.
type pair struct {
	id        string
	lost, won uint64
	delete    bool
}

func (o *collision) pair() pair { return pair{o.ID, o.Lost.Position, o.Won.Position, o.delete} }

// toldBy reports whether a conflict of the same pair has the value that was lost.
func (o *collision) toldBy(c Conflict) bool { return reflect.DeepEqual(c.Value, o.Value) }

func (r *replay) checkReported(by string, possible map[pair][]collision, required []collision, reported []Conflict) {
	told := map[pair][]Conflict{}
	for _, c := range reported {
		if c.Space != r.name {
			continue
		}
		p := pair{c.ID, c.Lost, c.Won, c.Delete}
		if told[p] = append(told[p], c); !slices.ContainsFunc(possible[p], func(o collision) bool { return o.toldBy(c) }) {
			r.fail(NoQuietOverwrite, by+" tells of a conflict that did not happen, or that merged", c, r.placeAt(c.Lost), r.placeAt(c.Won))
		}
	}
	for _, o := range required {
		what := compact(o.Value) + " was overwritten unseen"
		if o.delete {
			what = "a delete of " + o.ID + " raced with a write"
		}
		if !slices.ContainsFunc(told[o.pair()], o.toldBy) {
			r.fail(NoQuietOverwrite, by+" does not tell that "+what, r.log[o.Lost.Position-1], r.log[o.Won.Position-1])
		}
	}
}

// placeAt returns the place at a position, or nil if the log has none there.
func (r *replay) placeAt(position uint64) *place {
	if position == 0 || position > uint64(len(r.log)) {
		return nil
	}
	return r.log[position-1]
}
