package expiry

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// keptDeletes is how many of a space's latest deletes never expire, however old they are.
	keptDeletes = 1000
	// A conflict stays open, however old it is, until its space has had conflictsEdits later edits.
	conflictsEdits = 1_000_000
	// stepRecords is how many records, or rejected edits, one transaction looks at. The space's writers wait for it.
	stepRecords = 64
	// maxEntryEffects bounds one entry of the log.
	maxEntryEffects = 1024
)

// A sweep expires all that is due in one space. It finds that in a snapshot, while the space goes on taking edits, and then looks
// again at each record in the transaction that drops it. Each step is safe to repeat.
type sweep struct {
	*keeper
	ctx           context.Context
	shard         uint32
	name          string
	horizon, head uint64
	// The conflicts that were opened at or before conflictsThrough expire.
	conflictsThrough uint64
}

func (s *sweep) do(work func(*lead.Tx)) error {
	return s.Leader.Do(s.ctx, s.shard, s.name, func(tx *lead.Tx) error { work(tx); return nil })
}

func (s *sweep) run() error {
	deleted, conflicted, err := s.find()
	if err != nil {
		return err
	} else if err := s.noteFormer(); err != nil {
		return err
	}
	if err := s.announce(conflicted, s.closeConflicts); err != nil {
		return err
	}
	if err := s.do(func(tx *lead.Tx) { tx.RaiseHistoryFloor(s.horizon) }); err != nil {
		return err
	} else if err := s.announce(deleted, s.drop); err != nil {
		return err
	}
	notices := func(tx *lead.Tx, _ uint64, most int) bool { return notice.Expire(tx, s.conflictsThrough, most) }
	for _, expire := range [...]func(tx *lead.Tx, through uint64, most int) bool{decide.ExpireKept, move.Expire, notices} {
		for isDone := false; !isDone; {
			if err := s.do(func(tx *lead.Tx) { isDone = expire(tx, s.horizon, stepRecords) }); err != nil {
				return err
			}
		}
	}
	for after, more := "", true; more; more = after != "" {
		from := after
		if err := s.do(func(tx *lead.Tx) { after = decide.ExpireReceipts(tx, s.horizon, from, stepRecords) }); err != nil {
			return err
		}
	}
	// The fold takes what has been dropped out of the pages, and puts the histories of a quiet space in them.
	if err := s.Upkeep.Fold(s.ctx, s.Leader, s.shard, s.name); err != nil {
		return err
	}
	var awaited []lens.Key
	if err := s.do(func(tx *lead.Tx) { awaited = s.awaitedRecords(tx.View) }); err != nil {
		return err
	}
	return s.Upkeep.ExpireHistories(s.ctx, s.Leader, s.shard, s.name, s.horizon, awaited...)
}

// awaitedRecords returns those that edits name which have been held for longer than the retention. Such an edit must give way to the
// ops that have come since, and a removal leaves no trace but in its record's history.
func (s *sweep) awaitedRecords(v *space.View) (keys []lens.Key) {
	for position := range decide.Held(v, 0) {
		if position > s.horizon {
			break
		} else if kept := decide.KeptAt(v, position); kept != nil {
			targets, _ := program.TargetsOf(v.Translator(), kept)
			for _, target := range targets {
				keys = append(keys, lens.Key{Table: target.Table, ID: strings.Clone(target.ID)})
			}
		}
	}
	return keys
}

// find returns the deleted records that are old enough, and the records that have conflicts which are.
func (s *sweep) find() (deleted, conflicted []lens.Key, err error) {
	type deletion struct {
		lens.Key
		position uint64
	}
	var deletions []deletion
	err = s.Leader.Replica(s.shard).ReadSpace(s.name, func(r *space.Reader) error {
		v := r.Space(s.name)
		s.head, s.conflictsThrough = v.Head(), min(s.horizon, v.Head()-min(s.conflictsEdits, v.Head()))
		for k := range v.Keys(lens.Key{}) {
			record := v.Record(k.Table, k.ID)
			if record.Deleted() {
				deletions = append(deletions, deletion{clone(k), record.Last(lens.DeletedSlot).Position})
			}
			if s.conflictsThrough > 0 && len(resolve.ExpiredConflicts(&lens.Record{Conflicts: v.Conflicts(k)}, s.conflictsThrough)) > 0 {
				conflicted = append(conflicted, clone(k))
			}
		}
		return nil
	})
	slices.SortFunc(deletions, func(a, b deletion) int { return cmp.Compare(a.position, b.position) })
	for _, d := range deletions[:max(len(deletions)-s.keptDeletes, 0)] {
		if d.position <= s.horizon {
			deleted = append(deleted, d.Key)
		}
	}
	slices.SortFunc(deleted, lens.Key.Compare) // so that a transaction reads few pages
	return deleted, conflicted, err
}

// clone returns a key that does not keep its page in memory.
func clone(k lens.Key) lens.Key { return lens.Key{Table: k.Table, ID: strings.Clone(k.ID)} }

// announce logs the effects that a function gives for each of some records. Devices hold what expires, so they must hear of it.
func (s *sweep) announce(records []lens.Key, effectsOn func(*space.View, *family, lens.Key) []lens.Effect) error {
	for some := range slices.Chunk(records, stepRecords) {
		err := s.do(func(tx *lead.Tx) {
			var effects []lens.Effect
			tables := familyOf(tx.Translator())
			for _, k := range some {
				effects = append(effects, effectsOn(tx.View, tables, k)...)
			}
			for i := range effects {
				if effects[i].Kind == lens.Drop {
					bequeath(tx, effects[i].Record.Key)
					keepImportedID(tx, effects[i].Record.Key)
				}
			}
			for part := range slices.Chunk(effects, maxEntryEffects) {
				tx.Append(new(wire.OwnChange(part...)))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sweep) closeConflicts(v *space.View, _ *family, k lens.Key) []lens.Effect {
	record := v.Whole(k)
	ids := resolve.ExpiredConflicts(&record.Record, s.conflictsThrough)
	if len(ids) == 0 || record.Frozen != 0 {
		return nil
	}
	return []lens.Effect{{Record: lens.Address{Key: k}, Closed: ids}}
}

// keepImportedID keeps the id taken of a record that is about to go, if an import has written it and somebody else has deleted it.
// The source may still have its row.
func keepImportedID(tx *lead.Tx, k lens.Key) {
	record := tx.Whole(k)
	if !record.Deleted() || record.Last(lens.DeletedSlot).IsImport() || record.Last(lens.DeletedSlot).IsRevert() {
		return
	} else if resolve.Imported(tx.Translator(), k.Table, record).Record != nil {
		own := seat.Read(tx.View, k).Of(record.Home)
		own.Bound = true
		seat.Put(tx, k, own)
	}
}

// drop returns the effects that drop a deleted record with all that goes with it, children first, or nil if it must stay.
func (s *sweep) drop(v *space.View, tables *family, k lens.Key) (effects []lens.Effect) {
	var goes func(lens.Key) bool
	goes = func(k lens.Key) bool {
		record := v.Whole(k)
		hidesWork := slices.ContainsFunc(record.Conflicts, func(c lens.Conflict) bool { return c.Kind == lens.Hidden })
		if hidesWork || record.Frozen != 0 || max(record.LastChange(), record.Arrived) > s.horizon || tables.showsThrough(v, k) {
			return false
		}
		for _, link := range v.Translator().Below(k.Table) {
			for id := range v.Children(link.Table, link.Slot, k.ID) {
				if !tables.owned[link] || !goes(lens.Key{Table: link.Table, ID: id}) {
					return false
				}
			}
		}
		effects = append(effects, lens.Effect{Kind: lens.Drop, Record: lens.Address{Key: k}})
		return true
	}
	if !v.Record(k.Table, k.ID).Deleted() || !goes(k) {
		return nil
	}
	return effects
}
