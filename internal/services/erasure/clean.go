package erasure

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// keptAtOnce is how many kept edits one transaction blanks. The space's writers wait for it.
const keptAtOnce = 64

// isYoung reports whether a space's log shows that it began after the last erasure of a field.
func isYoung(v *space.View) bool {
	for first := range v.Log(v.Floor()) {
		isLater := func(e schema.Entry) bool { return e.Kind == schema.Erase && e.Revision > first.Revision }
		return v.Floor() == 0 && !slices.ContainsFunc(v.Translator().Catalog().Entries(), isLater)
	}
	return false
}

// clean makes the searches that are due. Each finds its work in a snapshot, and does it in short transactions that are safe to repeat.
func (s *site) clean() error {
	for {
		var fields schema.Erasing
		var due erase.Due
		var head uint64
		var taken int
		var doom files.Doom // for the files of those fields
		err := s.do(func(tx *lead.Tx) {
			fields, doom.IsNew = nextFields(tx.View)
			if len(fields.Slots) > 0 {
				searchForFields(tx, isYoung(tx.View))
			}
			due, head, taken = erase.Searches(tx.View), tx.Head(), countTaken(tx.View)
		})
		if err != nil || due.IsEmpty() {
			return err
		}
		if isOutdated, err := s.addRelatives(due); err != nil {
			return err
		} else if isOutdated {
			continue
		}
		if len(fields.Slots) > 0 {
			if head, err = s.revisePages(fields, doom); err == nil { // no history that is trimmed after that has their files
				err = s.condemnFormer(fields, doom)
			}
		}
		if err == nil && due.After == 0 { // the pages lose the erased records, and the log no longer needs its notes
			err = s.fold(head)
		}
		for _, next := range sweepsOf(due, taken, len(fields.Slots), doom.IsNew) {
			if err == nil {
				err = s.blankEdits(due.After, next)
			}
		}
		if err != nil {
			return err
		}
		var hasMore bool
		err = s.do(func(tx *lead.Tx) {
			now := newFields(tx.View)
			if countTaken(tx.View) == taken && len(now) >= len(fields.Slots) && slices.Equal(now[:len(fields.Slots)], fields.Slots) { // or else it has been done
				announceFields(tx, fields, doom)
			}
			hasMore = len(newFields(tx.View)) > 0
			if due.Done(tx); due.IsOfRecords {
				erase.NoteRewrite(tx)
			}
		})
		if err != nil || !hasMore {
			return err
		}
	}
}

// searchForFields asks for the search as a new erasure does, since a repeat's would count a record that was just erased as repeated too.
// The fields' own kind is in their [sweep].
func searchForFields(tx *lead.Tx, isOnlyEdits bool) { erase.SearchFor(tx, true, isOnlyEdits) }

// A sweep is one reading of a space's edits. It removes the values of the records that are erased by its stage, and of some fields.
type sweep struct {
	erase.Stage
	// slots is how many of the catalog's erased slots it is for.
	slots int
	// dropsNotes says that some of those are new to the space, so that any note may have their values.
	dropsNotes bool
}

// sweepsOf returns one for each stage, with the slots that the space has taken. The last, or one more, is also for some further slots.
func sweepsOf(due erase.Due, taken, further int, areNew bool) (all []sweep) {
	for _, stage := range due.Stages {
		all = append(all, sweep{Stage: stage, slots: taken})
	}
	if further == 0 {
		return all
	}
	last := all[len(all)-1]
	if last.IsNew == areNew {
		all = all[:len(all)-1]
	}
	return append(all, sweep{erase.Stage{Through: last.Through, IsNew: areNew}, taken + further, true})
}

// announceFields comes last, so that nothing after it in the log or in a page has their values.
func announceFields(tx *lead.Tx, fields schema.Erasing, doom files.Doom) {
	if len(fields.Slots) == 0 {
		return
	}
	doom.Put(tx, move.EraseSlots(tx, fields))
	var erased []erase.Erasure
	for _, slot := range fields.Slots {
		erased = append(erased, erase.Erasure{Address: lens.Address{Key: lens.Key{Table: slot}}})
	}
	erase.Announce(tx, "", erased)
}

// addRelatives marks the [relatives] that some searches find to be erased. It reports whether there were any.
func (s *site) addRelatives(due erase.Due) (isNew bool, _ error) {
	var found relatives
	var subject string
	err := s.read(func(v *space.View) {
		gone := readTargets(v, v.Head(), len(v.Translator().Catalog().Erased()))
		if found, subject = survey(v, due.After, gone), gone.subject; due.After > 0 && len(found.orphans) > 0 {
			found = survey(v, 0, gone) // an edit that came earlier may know of a later parent
		}
	})
	for _, a := range found.farOrphans {
		if err == nil {
			_, err = s.send(s.ctx, &Order{Space: s.name, Record: a.Key, Home: cmp.Or(a.Home, s.name), Subject: subject, Reserve: true, OnlyUnborn: true})
		}
	}
	if err != nil {
		return false, err
	} else if len(found.orphans) == 0 {
		return s.watch(found.strangers)
	}
	why := cause{subject, erase.Origin{IsInferred: true}, len(due.Stages) == 1 && due.Stages[0].IsNew}
	_, err = s.mark(why, nil, func(v *space.View) []lens.Address {
		return slices.DeleteFunc(slices.Clone(found.orphans), func(a lens.Address) bool { return !isOrphanable(v, a) })
	})
	return true, err
}

// fold returns once the pages hold the log through a position.
func (s *site) fold(through uint64) error {
	for {
		var folded uint64
		if err := s.read(func(v *space.View) { folded = v.Folded() }); err != nil || folded >= through {
			return err
		} else if err := s.Upkeep.Fold(s.ctx, s.Leader, s.shard, s.name); err != nil && !errors.Is(err, upkeep.ErrOvertaken) {
			return err
		}
	}
}

// revisePages takes some fields out of the records. A repair may meanwhile copy their values into the log, so it goes on until it
// has found a moment at which no record has any. It returns the head at that moment.
func (s *site) revisePages(fields schema.Erasing, doom files.Doom) (head uint64, _ error) {
	for {
		found, named := false, files.Mentions{}
		err := s.read(func(v *space.View) {
			head = v.Head()
			for key := range v.Keys(lens.Key{}) {
				found = named.EraseSlots(v.Facts(), key.Table, v.Whole(key), fields) || found
			}
		})
		if err != nil || !found {
			return head, err
		}
		err = s.do(func(tx *lead.Tx) {
			doom.Put(tx, named)
			if isYoung(tx.View) { // a move has brought the values
				searchForFields(tx, false)
			}
		})
		if err != nil {
			return 0, err
		} else if err := s.fold(head); err != nil {
			return 0, err
		}
		err = s.Upkeep.Revise(s.ctx, s.Leader, s.shard, s.name, func(v *space.View) space.Reviser {
			return func(key lens.Key, record *resolve.Record) bool {
				return v.Facts().Resolver.EraseSlots(key.Table, record, fields)
			}
		})
		if err != nil && !errors.Is(err, upkeep.ErrOvertaken) {
			return 0, err
		}
	}
}

// blankEdits takes the values of a sweep out of the kept edits and the log after a position.
func (s *site) blankEdits(after uint64, stage sweep) error {
	var gone *targets
	var kept, logged []uint64
	var torn uint64
	blank := func(change *wire.Change, notes space.Notes) bool {
		return gone.blankChange(change) || stage.dropsNotes && len(notes) > 0
	}
	err := s.read(func(v *space.View) {
		if gone = readTargets(v, stage.Through, stage.slots); len(gone.records)+len(gone.fields) == 0 {
			return
		}
		for edit := range decide.KeptAfter(v, after) {
			if body, text := gone.blanked(v, edit); body != edit.Body || text != edit.Text || after == 0 && edit.HasOnlyReason() {
				kept = append(kept, edit.Position)
			}
		}
		binding := v.Translator().Catalog().BindingLinks()
		for change, notes := range v.Log(after) {
			if len(gone.keys) > 0 && len(binding) > 0 && gone.hasSurvivor(v, binding, change) {
				torn = change.Last()
			}
			if blank(change, notes) {
				logged = append(logged, change.Position)
			}
		}
	})
	if err != nil || len(kept)+len(logged) == 0 {
		return err
	}
	// The dooms are stored first, in case the node dies, and again last, in case a search has found the files still named.
	condemn := func(tx *lead.Tx) {
		for subject, lost := range gone.files {
			files.Doom{Sender: subject, IsNew: stage.IsNew}.Put(tx, lost)
		}
		if torn != 0 && s.Cluster.Require(tornGate) == nil {
			erase.NoteTorn(tx, torn)
		}
		erase.NoteRewrite(tx)
		tx.Seal()
	}
	err = s.do(condemn)
	for some := range slices.Chunk(kept, keptAtOnce) {
		if err != nil {
			break
		}
		err = s.do(func(tx *lead.Tx) {
			for _, position := range some {
				if edit := decide.KeptAt(tx.View, position); edit != nil {
					gone.blankKept(tx, edit)
				}
			}
			erase.NoteRewrite(tx)
		})
	}
	if err == nil {
		err = s.blankLog(logged, blank)
	}
	if err != nil {
		return err
	}
	return s.do(condemn)
}

// blankLog rewrites the entries that have some ascending positions, the newest first. Devices read the log meanwhile, and one
// that has missed a job's create or arrival must not then be sent those of its children.
func (s *site) blankLog(positions []uint64, blank func(*wire.Change, space.Notes) bool) error {
	for len(positions) > 0 {
		from, through, err := s.rewriteEntry(positions[len(positions)-1], blank)
		if err != nil {
			return err
		}
		positions = slices.DeleteFunc(positions, func(position uint64) bool { return from <= position && position <= through })
	}
	return nil
}

// rewriteEntry blanks the changes in the log's entry that has a position, and returns the positions that it has dealt with.
//
// A change that is blanked loses its notes in the same step, since no later search could tell that they have erased values.
// A fold needs those notes, so it must come first.
func (s *site) rewriteEntry(position uint64, blank func(*wire.Change, space.Notes) bool) (from, through uint64, _ error) {
	for {
		var unfolded uint64
		err := s.do(func(tx *lead.Tx) {
			from = position
			through = tx.RewriteLog(position-1, 1, func(change *wire.Change, notes *space.Notes) bool {
				from = min(from, change.Position)
				blanked := *change
				if !blank(&blanked, *notes) {
					return false
				} else if len(*notes) > 0 && change.Last() > tx.Folded() {
					unfolded = change.Last()
					return false
				}
				*change, *notes = blanked, nil
				return true
			})
			tx.DropMemos()
			erase.NoteRewrite(tx)
		})
		if err != nil || unfolded == 0 {
			return from, through, err
		} else if err := s.fold(unfolded); err != nil {
			return 0, 0, err
		}
	}
}
