package resolve

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A record with two parents moves with one of them. If it comes to a space where the other has been deleted, it goes out of sight,
// although the deleter could not see it.

// An Arrival is a record that has just moved into a space.
type Arrival struct {
	lens.Key
	// Left is the position at which it last left that space, or 0.
	Left uint64
}

// HidesChildren reports whether a record is deleted, or is below one that is. find gives the records of its space.
func (res *Resolver) HidesChildren(key lens.Key, find func(lens.Key) *Record) bool {
	r := find(key)
	return r.Exists() && (r.Deleted() || len(res.deletedAncestors(key, &r.Record, find, new(kinship))) > 0)
}

// Buried returns effects that open a conflict for the work in some records that have arrived together, on each record that was in the
// space already and whose delete hides them. Work that a delete hid before its record left has been judged then.
func (res *Resolver) Buried(arrivals []Arrival, find func(lens.Key) *Record) (effects []lens.Effect) {
	hasArrived, places := map[lens.Key]bool{}, map[lens.Key]int{}
	for _, a := range arrivals {
		hasArrived[a.Key] = true
	}
	isKnown, kin := map[lens.Key]map[lens.ConflictID]bool{}, kinship{deleted: map[lens.Key][]lens.Key{}}
	for _, a := range arrivals {
		r := find(a.Key)
		if !r.Exists() || r.Deleted() {
			continue
		}
		for _, above := range res.deletedAncestors(a.Key, &r.Record, find, &kin) {
			if hasArrived[above] {
				continue
			}
			ancestor := find(above)
			if isKnown[above] == nil {
				isKnown[above], places[above] = ancestor.knownConflicts(), len(effects)
				effects = append(effects, lens.Effect{Record: lens.Address{Key: above, Home: ancestor.Home}})
			}
			for _, c := range res.workApart(a, r, above, ancestor) {
				if e := &effects[places[above]]; !isKnown[above][c.ID()] {
					isKnown[above][c.ID()], e.Opened = true, append(e.Opened, c)
				}
			}
		}
	}
	return slices.DeleteFunc(effects, func(e lens.Effect) bool { return len(e.Opened) == 0 })
}

// workApart returns the conflicts between the deletes of an ancestor and the work in a record that their authors could not read.
func (res *Resolver) workApart(a Arrival, r *Record, above lens.Key, ancestor *Record) (conflicts []lens.Conflict) {
	for slot, deleter := range res.claimsOf(above.Table, ancestor).all {
		if slot != lens.DeletedSlot {
			continue
		}
		for _, c := range (&step{Resolver: res, by: blindTo(deleter, lens.Exception{Record: a.Key})}).unseenWork(a.Table, r, a.Key) {
			if c.Position() > a.Left {
				conflicts = append(conflicts, c)
			}
		}
	}
	return conflicts
}

// knownConflicts returns those that a record has, or has had closed.
func (r *Record) knownConflicts() map[lens.ConflictID]bool {
	known := map[lens.ConflictID]bool{}
	maps.Copy(known, r.indexed(r.last+1).closed)
	for i := range r.Conflicts {
		known[r.Conflicts[i].ID()] = true
	}
	return known
}
