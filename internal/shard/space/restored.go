package space

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Suppose that pump-7 moves away, that a namesake takes its id, and that the cluster is then restored. An edit from before the
// restore has no seen to say which of the two it is for, and has a [lens.Meant] instead.
//
// So a space remembers where its log ended in the backup. A position up to there still means what it did, and the edit follows
// its record as if there had been no restore. A record that came later is lost. Its edits may go to one that has been made again
// under its id, but never to one that the backup had.
//
// An edit may wait through several restores, and does not say which was its first. So its position is trusted only up to the
// first of them. A later one is a hint, and the record that it leads to is checked against the last restore before it.

// maxRestores is how many restores a space remembers.
const maxRestores = 64

// restores says where a space's log ended each time that it was restored.
type restores struct {
	points numbers // in order
	atHead bool    // there is one more, and the log has not grown since
}

func (s spaceKeys) readRestores(r *Reader) (all restores) {
	r.decode(s.movesKey(movesRestores), all.points.read)
	_, all.atHead = r.get(s.movesKey(movesRestored))
	return all
}

// before returns the last point before a position, in a log that ends at head. It is 0 if there is none.
func (all *restores) before(position, head uint64) uint64 {
	if all.atHead && head < position {
		return head
	} else if i, _ := slices.BinarySearch(all.points, position); i > 0 {
		return all.points[i-1]
	}
	return 0
}

// Restored returns what a restore imports for an item of a backup: the item, and for each space a note of the restore.
func (item Item) Restored() []Item {
	if item.Key[0] != kindHeader {
		return []Item{item}
	}
	note := spaceKeys{0, item.Space()}.movesKey(movesRestored)[len(shardKey(0, 0))-1:]
	return []Item{item, {string(note), string(wire.AppendUint(nil, 1))}}
}

// fixRestorePoint comes before the log grows.
func (s *state) fixRestorePoint() {
	if all := &s.restores; all.atHead {
		all.points, all.atHead = append(all.points[max(len(all.points)+1-maxRestores, 0):], s.head), false
		s.machine.set(s.movesKey(movesRestores), all.points.append(nil))
		s.machine.delete(s.movesKey(movesRestored))
	}
}

// meantBy returns the records that an edit means, if it is from before a restore.
func (d *decision) meantBy(edit *wire.Edit) map[wire.Key]lens.Meant {
	if edit.Seen != 0 || d.isLate() || d.space.restores.before(forEver, d.space.head) == 0 {
		return nil
	}
	all := map[wire.Key]lens.Meant{}
	for i := range edit.Ops {
		op := &edit.Ops[i]
		for _, record := range append(d.links.Load().parentsIn(op), recordOf(op)) {
			meant := op.Meant(d.run.Space, record.Table, record.ID)
			if meant.Position == 0 {
				continue
			} else if d.space.restores.before(meant.Position, d.space.head) != 0 { // the backup may have had an earlier stay
				meant.Position = cmp.Or(meant.CreatedIn(d.run.Space), meant.Position)
			}
			all[record] = meant
		}
	}
	return all
}

// reached returns a position at which an id stood for the record that the edit just decoded means, or 0 if none is known.
func (d *decision) reached(record wire.Key) uint64 {
	return d.space.reachedBy(&d.edit, d.meant[record])
}

// reachedBy is [decision.reached] for any edit.
func (s *state) reachedBy(edit *wire.Edit, meant lens.Meant) uint64 {
	if meant.Position != 0 && meant.Position <= s.restores.before(forEver, s.head) {
		return meant.Position
	}
	return edit.Reached()
}

// meansLost says why the edit just decoded is rejected, if it is for a record that a restore has lost, and would reach
// another one with the same id. Like [decision.takesHidden], it reads records only for the first edit of a batch that is prepaid.
func (d *decision) meansLost(seq uint64) (reason string, _ Refusal) {
	if len(d.meant) == 0 {
		return "", NotRefused
	}
	s := d.space
	var here []wire.Key
	for _, record := range slices.SortedFunc(maps.Keys(d.meant), wire.Key.Compare) {
		meant := d.meant[record]
		point := s.restores.before(meant.Position, s.head)
		if point == 0 || meant.Identity == 0 {
			continue
		} else if route := d.onwardRoute(record); route != 0 && d.tookAnother(record, route, point) {
			return lostReason(record), NotRefused
		} else if route == 0 && s.has(record) && !d.cleared[clearance{record, meant}] {
			here = append(here, record)
		}
	}
	if len(here) == 0 {
		return "", NotRefused
	} else if !d.mayRead || seq != d.firstSeq {
		return "", Costly
	} else if d.cleared == nil {
		d.cleared = map[clearance]bool{}
	}
	s.err = cmp.Or(d.readSpace(s.name, func(r *Reader) error {
		r.essential = true
		v := r.Space(s.name)
		for _, record := range here {
			stored, meant := v.Record(record.Table, record.ID), d.meant[record]
			if stored != nil && stored.Identity(s.name) != meant.Identity && !d.mayBeMadeAgain(record.Table, stored, meant) {
				reason = lostReason(record)
				break
			}
			d.cleared[clearance{record, meant}] = true
		}
		return nil
	}), s.err)
	if s.err != nil {
		return "", Costly
	}
	return reason, NotRefused
}

// mayBeMadeAgain reports whether a record may be one that a restore has lost, and that has been made again. It is not if the
// backup had it. Nor is it if it was made in another space than the lost one, unless it is made wherever its parent or a reference is.
func (d *decision) mayBeMadeAgain(slot schema.Slot, stored *lens.Record, lost lens.Meant) bool {
	s := d.space
	found, point := lens.Meant{Position: s.head, Identity: stored.Identity(s.name)}, s.restores.before(lost.Position, s.head)
	if created := found.CreatedIn(s.name); stored.Born/lens.MaxOps <= point || created != 0 && created <= point {
		return false
	}
	table := d.catalog().Version(d.run.Version).TableBySlot(slot)
	return table == nil || table.Source != nil || table.Link != nil || len(table.Refs) > 0 || found.HasHomeOf(lost)
}

func lostReason(record wire.Key) string {
	return fmt.Sprintf("record %.60q was lost in a restore, and its id is that of another record", record.ID)
}

// tookAnother reports whether a departure took a record that the space had by a restore point, and that is not the one which is meant.
func (d *decision) tookAnother(record wire.Key, route, point uint64) bool {
	meant, went := d.meant[record], d.departureAt(route)
	if isOlder := route <= point || went.root == record && len(went.Old) > 0 && went.Old[0] <= point; !isOlder {
		return false
	} else if created := meant.CreatedIn(d.space.name); created != 0 {
		return !slices.Contains(went.Old, created)
	}
	left := d.space.tenuresOf(record).at(route - 1)
	return left != nil && left.identity == firstIdentity(d.space.name, went.began, record) // it was made here
}

// A clearance says that the run's edits which mean a record may go to the one that has its id.
type clearance struct {
	record wire.Key
	meant  lens.Meant
}
