package pending

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Elsewhere is the error of [Space.Keep] for a stray whose item shows in another space, which no settlement can reach.
// The caller makes the change there with [Space.Redo], and then settles the conflict for its winner.
type Elsewhere struct {
	Space    string
	record   lens.Key
	conflict lens.Conflict
}

func (e *Elsewhere) Error() string { return "the item is now in the space " + e.Space }

// elsewhere returns the other space that shows an item of a record, or nil.
func (s *Space) elsewhere(record lens.Key, item string) *Space {
	for _, name := range slices.Sorted(maps.Keys(s.device.spaces)) {
		if other := s.device.spaces[name]; other != s {
			if _, ok := s.device.t.HolderOf(record, item, other); ok {
				return other
			}
		}
	}
	return nil
}

// Redo gives a new edit the change of a stray, as a write to the record that has its item. The write's base has the item as the
// stray's author saw it, and it has no cursor, so it is a conflict if it replaces any other value. The error is a [*lens.Error].
func (s *Space) Redo(e *Edit, stray *Elsewhere) error {
	t, c := s.device.t, &stray.conflict
	holder, isThere := t.HolderOf(stray.record, c.Item, s)
	written, slot := t.Slot(c.Lost.Sets[0].Slot), (*lens.Slot)(nil)
	for _, table := range t.Catalog().Version(e.Version).Tables {
		for _, f := range table.Fields {
			if form := t.Slot(f.Slot); written.Sets(form) && items.IsList(form.Def.Type) {
				slot = form
			}
		}
	}
	if !isThere || slot == nil || c.Lost.Sets[0] == c.Won.Sets[0] { // the last is so of a move
		return &lens.Error{Code: lens.Parted, Reason: stray.Error() + ", where this change cannot be made"}
	}
	present, _ := t.FoldField(slot, t.Started(slot, holder.ID, s.Record(holder.Table, holder.ID), s))[slot.Index].Value.([]any)
	at := items.Index(present, items.Rehome(c.Item, stray.record.ID, holder.ID))
	with := func(side *lens.Side) []any {
		alone := t.FoldField(slot, []lens.Cell{{Set: side.Sets[0]}})[slot.Index].Value
		if _, item := items.Take(alone, c.Item); item != nil && at >= 0 {
			return slices.Replace(slices.Clone(present), at, at+1, any(items.Moved(slot.Def.Type, item, stray.record.ID, holder.ID)))
		}
		return slices.Delete(slices.Clone(present), max(at, 0), at+1)
	}
	op := lens.Op{Address: lens.Address{Key: holder}, Seen: lens.Sight{Except: []lens.Exception{{Slot: slot.ID, NoCursor: true}}}}
	if base, v := with(&c.Won), with(&c.Lost); len(v) <= len(base) { // an item that was to be put back is there already
		before, _ := value.Encode(base)
		after, _ := value.Encode(v)
		op.Writes = []lens.Write{{Set: lens.Set{Slot: slot.ID, Value: after}, Base: value.MakeDiff(before, after)}}
	}
	e.Space, e.Ops = s.name, []lens.Op{op}
	saving{s, map[lens.Key]sight{}}.complete(queued{e, 0}, nil)
	return t.Validate(e.Version, e.Ops)
}
