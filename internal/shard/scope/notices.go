package scope

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// notices tells the device of its conflicts that do not come with their records: those that have a hidden value, those of records that
// it is not to hold, and those of which the space has logged notices. They do not name the other side, and have no value but her own.
// It also tells it which of them have closed, and whether a held edit may have been applied.
func (s *sender) notices() (all []lens.Effect) {
	tell := func(record lens.Address, c lens.Conflict) {
		if s.anonymize(&c) {
			all = append(all, lens.Effect{Record: record, Notices: []lens.Conflict{c}})
		}
	}
	for record, c := range s.stored(notice.Between) {
		s.addLostValues(record.Key, c)
		tell(record, *c)
	}
	for record, c := range s.stored(notice.EndingsBetween) {
		isOpenAgain := slices.ContainsFunc(s.view.Conflicts(record.Key), func(open lens.Conflict) bool { return open.ID() == c.ID() })
		if !isOpenAgain && s.anonymize(c) {
			record.Home = cmp.Or(record.Home, s.view.Name())
			all = append(all, lens.Effect{Record: record, Closed: []lens.ConflictID{c.ID()}})
		}
	}
	if s.released.position > s.notified {
		all = append(all, lens.Effect{Kind: lens.Release, Record: lens.Address{Key: s.released.record}})
	}
	for i := range s.conflicted {
		it := &s.conflicted[i]
		record := s.read(it)
		for _, c := range record.Conflicts {
			if isNew := c.Since() > s.notified; it.hasLeft || isNew && (!it.isHeld || s.HidesConflict(&c)) {
				tell(lens.Address{Key: it.Key, Home: record.Home}, c.Notice(false))
			}
		}
	}
	return all
}

// stored ranges over those that the space keeps for the device, and that it has not had.
func (s *sender) stored(between func(*space.View, string, uint64, uint64) ([]lens.Effect, uint64)) iter.Seq2[lens.Address, *lens.Conflict] {
	return func(yield func(lens.Address, *lens.Conflict) bool) {
		for after := s.notified; after < s.noticed; {
			effects, last := between(s.view, s.Author, after, s.position)
			for i := range effects {
				if !yield(effects[i].Record, &effects[i].Notices[0]) {
					return
				}
			}
			after = cmp.Or(last, s.noticed)
		}
	}
}

// addLostValues gives the notice of a conflict that she has lost what she had written, if she holds its record. The conflict may have
// opened and closed since her last sync, and a part cannot read histories (P12).
func (s *sender) addLostValues(key lens.Key, c *lens.Conflict) {
	read := func(key lens.Key) *lens.Record { return s.view.Record(key.Table, key.ID) }
	isHers := c.Lost.Author == s.Author && c.Lost.Subject == s.Subject
	if !isHers || !c.Lost.Omitted || c.Below.ID != "" || s.HidesConflict(c) || !s.Holds(key, read) {
		return
	}
	written, sets := writtenBy(s.view.Whole(key).Logged(), c.Lost.Op), slices.Clone(c.Lost.Sets)
	for i := range sets {
		if j := slices.IndexFunc(written, func(w lens.Set) bool { return w.Slot == sets[i].Slot }); j >= 0 {
			sets[i] = written[j]
		} else if sets[i].Slot != lens.DeletedSlot {
			return
		}
	}
	shown := lens.Record{Conflicts: []lens.Conflict{*c}}
	shown.Conflicts[0].Lost.Sets, shown.Conflicts[0].Lost.Omitted = sets, false
	if s.Show(key.Table, &shown, s.Author, read); len(shown.Conflicts) > 0 { // which takes out what has been erased
		*c = shown.Conflicts[0]
	}
}

// writtenBy returns the values of an op as its author wrote them, if a history still has it.
func writtenBy(past resolve.Past, op lens.OpKey) (sets []lens.Set) {
	for _, step := range past.Steps {
		for i := 0; step.Op != nil && step.Stamp.Op == op && i < len(step.Op.Writes); i++ {
			sets = append(sets, step.Op.Writes[i].Set)
		}
	}
	for _, cell := range past.Start {
		if cell.Op == op && past.Birth.Op == op {
			sets = append(sets, cell.Set)
		}
	}
	return sets
}

// unnamedItem stands in a notice for the id of an item that the device has not named. An id may be a hash of the item's values.
const unnamedItem = "?"

// anonymize takes out of a notice the other's names, and the ids of what only the other has worked on. It reports whether the notice
// has a side of the device's. The subject must agree too, since a device can call itself by any name.
func (s *sender) anonymize(c *lens.Conflict) (isOwn bool) {
	for _, side := range [...]*lens.Side{&c.Lost, &c.Won} {
		if side.Author == s.Author && side.Subject == s.Subject {
			isOwn = true
		} else {
			side.Subject, side.Author = "", ""
		}
	}
	if c.Lost.Author == "" {
		c.Below = lens.Key{}
	}
	if namesItem := c.Lost.Author != "" && c.Kind != lens.Guess; c.Item != "" && !namesItem {
		c.Item = unnamedItem
	}
	return isOwn
}
