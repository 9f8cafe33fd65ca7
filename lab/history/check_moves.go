package history

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A move should make no difference but where a record is read, so one judge watches a record through all its spaces. This file checks
// that the record is in one of those at a time, with all below it. Ids must be unique among the spaces.

// moves is what a trial knows of the records that have moved.
type moves struct {
	// crossings has each arrival and departure of a record, in order of position.
	crossings map[lens.Key][]crossing
	// frozen has the records that have begun to leave a space, as they were then, until they arrive or stay.
	frozen    map[lens.Key]*lens.Record
	moveCount int
}

type crossing struct {
	*place
	arrives bool
	other   string // the space that the record has come from, or has gone to
	home    string // known only on arrival
}

func findMoves(spaces []*space) moves {
	m := moves{crossings: map[lens.Key][]crossing{}, frozen: map[lens.Key]*lens.Record{}}
	for _, s := range spaces {
		for _, p := range s.log {
			if !p.isMove || p.Author != "" {
				continue
			}
			for i, e := range p.entry().Effects {
				c := crossing{place: p, arrives: e.Kind == lens.Put, other: e.Space}
				if c.arrives {
					c.home = cmp.Or(e.Whole.Home, s.name)
				}
				if e.Space != "" {
					m.crossings[e.Record.Key] = append(m.crossings[e.Record.Key], c)
				}
				if i == 0 && c.arrives {
					m.moveCount++
				}
			}
		}
	}
	for _, all := range m.crossings {
		slices.SortFunc(all, func(a, b crossing) int { return cmp.Compare(a.Position, b.Position) })
	}
	return m
}

// hasMoved reports whether a record had arrived in any space, or left one, by a position.
func (m *moves) hasMoved(key lens.Key, position uint64) bool {
	return len(m.crossings[key]) > 0 && m.crossings[key][0].Position <= position
}

// lastCrossing returns the last time that a record came to a space or left it, by a position. It has no place if there is none.
func (m *moves) lastCrossing(key lens.Key, space string, position uint64) crossing {
	for _, c := range slices.Backward(m.crossings[key]) {
		if c.In == space && c.Position <= position {
			return c
		}
	}
	return crossing{}
}

// shouldFollow reports whether the edit at a place means a record that has left the space to which the edit was sent.
func (r *replay) shouldFollow(p *place, a lens.Address) bool {
	isMeant := func(c crossing) bool { return c.arrives && (p.Launch == 0 || c.home == cmp.Or(a.Home, p.Space)) }
	return r.lastCrossing(a.Key, p.In, p.Position).place != nil && slices.ContainsFunc(r.crossings[a.Key], isMeant) &&
		(p.Launch != 0 || p.In == p.Space)
}

// isOutranked reports whether a device's copy of another space has had a record since later than its copy of this one has.
// That is sure if the device has read anything there during the record's stay.
func (r *replay) isOutranked(key lens.Key, rd *read) bool {
	for name, cursor := range rd.Others {
		holds := func(cursor uint64) bool {
			c := r.lastCrossing(key, name, cursor)
			return c.arrives && c.Position > r.record(key).Arrived
		}
		held := func(earlier *read) bool {
			return earlier.Author == rd.Author && earlier.End < rd.Start && holds(earlier.Cursor) && !r.authors[rd.Author].forgot(earlier.End, rd.launches)
		}
		if holds(cursor) || r.hasPassedThrough(key, name, cursor) && slices.ContainsFunc(r.spaces[name].reads, held) {
			return true
		}
	}
	return false
}

// hasPassedThrough reports whether a record has reached another space by some position, after its stay in this one.
func (r *replay) hasPassedThrough(key lens.Key, space string, position uint64) bool {
	return space != r.name && slices.ContainsFunc(r.crossings[key], func(c crossing) bool {
		return c.In == space && c.arrives && c.Position > r.record(key).Arrived && c.Position <= position
	})
}

// mayKnowOfDeparture reports whether a device may have heard that the one record of a read has since been in another space. A download
// of that space would not have told it. It may also have heard that one of its own edits was applied there.
func (r *replay) mayKnowOfDeparture(rd *read) bool {
	key := lens.Key{Table: r.versions.latest().Catalog().Version(rd.Version).Table(rd.Collection).Slot, ID: rd.ID}
	if rd.Author == "" || r.record(key) == nil {
		return false
	}
	for name, cursor := range rd.Others {
		if r.hasPassedThrough(key, name, cursor) {
			return true
		}
	}
	return slices.ContainsFunc(r.authors[rd.Author].edits[:rd.made], func(e *edit) bool {
		return e.place != nil && !e.rejected() && r.hasPassedThrough(key, e.place.In, e.place.Position) && !r.authors[rd.Author].forgot(e.Start, rd.launches) &&
			slices.ContainsFunc(e.told, func(told Time) bool { return told < rd.End }) &&
			slices.ContainsFunc(e.made(), func(op lens.Op) bool { return op.Key == key })
	})
}

// checkOwnStep checks what the server is about to do to a record by itself.
func (r *replay) checkOwnStep(p *place, step *lens.Step) {
	e, key, present := step.Effect, step.Key, r.record(step.Key)
	t, isAmended := r.versions.at(p.Revision), r.versions.isAmendedBy(p.Revision)
	fail := func(format string) { r.fail(WorkIsKept, fmt.Sprintf(format, key.ID), r.story(key.ID, p)...) }
	switch r.noteNotices(e); {
	case len(e.Notices) > 0 && reflect.DeepEqual(*e, lens.Effect{Record: e.Record, Notices: e.Notices}):
	case e.Kind == lens.Freeze:
		r.frozen[key] = present.Clone()
	case e.Kind == lens.Thaw:
		delete(r.frozen, key)
	case e.Kind == lens.Put && e.Space == "":
		r.judge.Replaced(t, key, present, e.Whole, isAmended)
	case e.Kind == lens.Put:
		left := r.frozen[key]
		if delete(r.frozen, key); present != nil || left == nil {
			fail("%q has arrived in a space without leaving another")
		} else if r.judge.Arrived(t, key, left, e.Whole); !isAmended && len(left.Conflicts) != len(e.Whole.Conflicts) {
			fail("%q has not arrived with the conflicts that it had")
		}
	case e.Kind == lens.Drop && e.Space != "":
		if present == nil || !slices.ContainsFunc(r.crossings[key], func(c crossing) bool {
			return c.arrives && c.In == e.Space && c.other == p.In && c.Position > present.Frozen
		}) {
			fail("%q has left one space, and not arrived in the other")
		}
	default:
		fail("the server has changed or dropped %q by itself")
	}
}

// checkEnd checks that each move has been finished, and has left no record without its parent.
func (r *replay) checkEnd() {
	t := r.versions.latest()
	for key, record := range r.state.All {
		if record.Frozen != 0 {
			r.fail(WorkIsKept, fmt.Sprintf("%q is still leaving %s at the end", key.ID, r.name))
		}
		for name, other := range r.replays {
			if name < r.name && other.record(key) != nil {
				r.fail(WorkIsKept, fmt.Sprintf("%q ends in both %s and %s", key.ID, name, r.name))
			}
		}
		for _, link := range t.LinksOf(key.Table.Version(), key.Table) {
			if parent := record.Text(link.Slot); parent != "" && r.state.Record(link.Table, parent) == nil {
				r.fail(WorkIsKept, fmt.Sprintf("%q ends in %s, and its parent %q does not", key.ID, r.name, parent))
			}
		}
	}
}

// findFamilies puts each record into the family of its parent, and files each device's edits by family.
func (c *checker) findFamilies(spaces []*space) {
	c.parents = map[string]string{}
	relate := func(version uint32, ops []lens.Op) {
		for i := 0; i < len(ops) && c.versions.latest().Catalog().Version(version) != nil; i++ {
			for _, parent := range ops[i].Links(c.versions.latest().LinksOf(version, ops[i].Table)) {
				if c.nameOf(parent) != c.nameOf(ops[i].ID) {
					c.parents[c.nameOf(ops[i].ID)] = c.nameOf(parent)
				}
			}
		}
	}
	for _, s := range spaces {
		for _, p := range s.log {
			relate(p.Version, opsIn(p.body))
		}
		for _, e := range s.edits {
			relate(e.Version, e.made())
		}
	}
	for _, a := range c.authors {
		a.touches = map[string][]int{}
		for i, e := range a.edits {
			for _, op := range append(e.made(), lens.Op{}) { // the family with no name has every edit
				if touches := a.touches[c.nameOf(op.ID)]; len(touches) == 0 || touches[len(touches)-1] != i {
					a.touches[c.nameOf(op.ID)] = append(touches, i)
				}
			}
		}
	}
}

// nameOf returns the name of a record's family.
func (c *checker) nameOf(id string) string {
	for c.parents[id] != "" {
		id = c.parents[id]
	}
	return id
}
