package pending

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Elsewhere is the error of [Space.Keep] for a stray whose item has left the space, where no settlement can reach it.
// The caller makes the change with [Space.Redo], and then settles the conflict for its winner.
type Elsewhere struct {
	// Space is the one to which the change is sent. If it is the stray's own, the server redirects the change.
	Space    string
	holder   lens.Address
	record   lens.Key
	conflict lens.Conflict
}

func (e *Elsewhere) Error() string {
	return fmt.Sprintf("the item is now in %q, in another space", e.holder.ID)
}

// elsewhere looks for the item of a stray that the space does not show. It returns nil unless that has left the space.
func (s *Space) elsewhere(record lens.Key, c lens.Conflict) *Elsewhere {
	for _, name := range slices.Sorted(maps.Keys(s.device.spaces)) {
		if other := s.device.spaces[name]; other != s && name != away {
			if holder, ok := s.device.t.HolderOf(record, c.Item, other); ok {
				return &Elsewhere{name, lens.Address{Key: holder, Home: other.sightOf(nil, holder).home}, record, c}
			}
		}
	}
	if c.LeftFor.ID != "" && !s.Record(c.LeftFor.Table, c.LeftFor.ID).Exists() {
		return &Elsewhere{s.name, c.LeftFor, record, c}
	}
	return nil
}

// Redo gives a new edit the change of a stray, as a write to the record that has its item. The write's base has only the item, as the
// stray's author saw it, and it has no cursor, so it is a conflict if it replaces any other value. The error is a [*lens.Error].
func (s *Space) Redo(e *Edit, stray *Elsewhere) error {
	t, c, holder := s.device.t, &stray.conflict, stray.holder
	written, slot := t.Slot(c.Lost.Sets[0].Slot), (*lens.Slot)(nil)
	for _, table := range t.Catalog().Version(e.Version).Tables {
		for _, f := range table.Fields {
			if form := t.Slot(f.Slot); written.Sets(form) && items.IsList(form.Def.Type) {
				slot = form
			}
		}
	}
	if slot == nil || c.Lost.Sets[0] == c.Won.Sets[0] { // the last is so of a move
		return &lens.Error{Code: lens.Parted, Reason: stray.Error() + ", where this change cannot be made"}
	}
	there := func(side *lens.Side) []any {
		alone, _ := t.FoldField(slot, []lens.Cell{{Set: side.Sets[0]}})[slot.Index].Value.([]any)
		if _, item := items.Take(alone, c.Item); item != nil {
			return []any{items.Moved(slot.Def.Type, item, stray.record.ID, holder.ID)}
		}
		return []any{}
	}
	base, v := there(&c.Won), there(&c.Lost)
	before, _ := value.Encode(base)
	after, _ := value.Encode(v)
	w := lens.Write{Set: lens.Set{Slot: slot.ID, Value: after}, Base: value.MakeDiff(before, after)}
	if len(base) == 0 {
		w.Items = &lens.ItemNotes{Returned: items.IDs(v)}
	}
	e.Space, e.Ops = s.name, []lens.Op{{Address: holder, Writes: []lens.Write{w}, Seen: lens.Sight{Except: []lens.Exception{{Slot: slot.ID, NoCursor: true}}}}}
	saving{s, map[lens.Key]sight{}}.complete(queued{e, 0}, nil)
	e.Ops[0].Address = relative(holder, s.name) // the device may have no copy from which to know its home
	return t.Validate(e.Version, e.Ops)
}
