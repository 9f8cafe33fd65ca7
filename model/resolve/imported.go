package resolve

import (
	"math"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An upsert compares each row with what imports last wrote to its record, and so finds what the source has changed. That follows
// from the history. When ops leave the history, a keyEntry keeps the writes of imports, unless the cells show them.
// It has no stamp, and is the only one with a revision, which is really the position through which it has them.

// Imported returns a record as the writes of imports alone would leave it, each as it was written, or nil if there were none.
// isAll says that it is the record as it stands: nobody else has written to it, and no write has been merged.
func Imported(t *lens.Translator, table schema.Slot, r *Record) (imported *lens.Record, isAll bool) {
	if r.Public() == nil || r.isAllImported() && r.standsAsWritten() {
		return r.Public(), true
	}
	cells := r.importedCells(t, table, math.MaxUint64)
	if len(cells) == 0 && !r.wasCreatedByImport() {
		return nil, false
	}
	return &lens.Record{Home: r.Home, Born: r.Born, FirstBorn: r.FirstBorn, Cells: cells}, false
}

// standsAsWritten reports whether no step of the record's history has logged other cells than its writes.
func (r *Record) standsAsWritten() bool {
	peek := peeks.Get().(*wire.Edit)
	defer peeks.Put(peek)
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry {
			continue
		} else if _, _, hasEffect := raw.peekAll(peek); hasEffect {
			return false
		}
	}
	return true
}

func (r *Record) isAllImported() bool {
	for _, raw := range r.entries(0) {
		e, _ := raw.head()
		isOp := e.kind == stepEntry || e.kind == birthEntry
		if isOp && !e.stamp.IsImport() || e.keepsImports() {
			return false
		}
	}
	return !slices.ContainsFunc(r.start(), isNoImport)
}

func (r *Record) wasCreatedByImport() bool {
	for _, raw := range r.entries(0) {
		if e, _ := raw.head(); e.kind == birthEntry {
			return e.stamp.IsImport()
		}
	}
	return false
}

func isNoImport(c lens.Cell) bool { return !c.IsImport() }

func (e *entry) keepsImports() bool { return e.kind == keyEntry && e.revision != 0 }

// importedCells returns the writes of imports up to a position.
func (r *Record) importedCells(t *lens.Translator, table schema.Slot, through uint64) []lens.Cell {
	var imported []lens.Cell
	var last, kept uint64 // the position of the last step of an import, and that through which an entry keeps their writes
	for _, raw := range r.entries(0) {
		if e, _ := raw.head(); e.kind == stepEntry && e.stamp.IsImport() {
			last = max(last, e.stamp.Position)
		} else if e.keepsImports() {
			imported, kept = raw.decode().effect.Cells, e.revision
		}
	}
	logged := r.start()
	for _, c := range logged { // release 0.3 expires ops without bringing the kept writes up to date
		if c.IsImport() && c.Position > kept {
			imported = append(imported, c)
		}
	}
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry {
			continue
		}
		e := raw.decode()
		if e.stamp.Position > min(through, last) {
			break
		} else if e.stamp.IsImport() {
			imported = t.Prune(table, append(imported, e.ownCells(t, imported, logged)...))
		}
		logged = t.Prune(table, e.cellsAfter(logged))
	}
	return imported
}

// ownCells returns the cells that an entry would have added had there been only its kind of writers, who have left some cells.
// logged are those that the record had.
func (e *entry) ownCells(t *lens.Translator, own, logged []lens.Cell) (added []lens.Cell) {
	valueOf := func(s *lens.Slot, cells []lens.Cell) any { return t.FoldField(s, cells)[s.Index].Value }
	lay := func(s *lens.Slot, before, after any) {
		array := layItems(s.Def.Type, before, after, valueOf(s, own))
		added = append(added, lens.Cell{Stamp: e.stamp, Set: lens.Set{Slot: s.ID, Value: encode(array)}})
	}
	if e.op == nil || e.op.Move != nil {
		for _, c := range e.effect.Cells {
			if s := t.Slot(c.Slot); s != nil && items.IsList(s.Def.Type) {
				lay(s, valueOf(s, logged), valueOf(s, e.cellsAfter(logged)))
			}
		}
		return added
	}
	for _, w := range e.op.Writes {
		// A change to an array also has what others had put in the items. A write that changes nothing has just what its row has.
		isChange := w.Base != "" && w.Base.Apply(w.Value) != w.Value
		if s := t.Slot(w.Slot); s != nil && isChange && items.IsCut(s.Def.Type) {
			lay(s, w.Base.Apply(w.Value).Decode(), w.Value.Decode())
		} else {
			added = append(added, lens.Cell{Stamp: e.stamp, Set: w.Set, Fill: w.Fill && !w.Retyped})
		}
	}
	return added
}

// layItems makes the changes between two arrays in a third, which first gains each changed item that it lacks.
func layItems(t schema.Type, before, after, onto any) any {
	if !items.IsList(t) {
		return items.Lay(t, before, after, onto)
	}
	for _, c := range items.Cut(t, before, after) {
		isChanged := c.Old != nil && c.New != nil && !items.Equal(*t.Of, c.Old, c.New)
		if isChanged && items.Index(onto, c.ID) < 0 {
			onto = items.Insert(onto, items.Open(c.Old), items.IDs(before))
		}
	}
	return items.Lay(t, before, after, onto)
}

// keepImports adds the entry for some writes of imports, unless the cells from which the history now starts show them.
func (r *Record) keepImports(imported, start []lens.Cell) {
	isSame := func(a, b lens.Cell) bool { // a merged cell has the import's stamp, and may have others' values beside its own
		return a.Stamp == b.Stamp && a.Set == b.Set && reflect.DeepEqual(a.Wide, b.Wide)
	}
	if !slices.EqualFunc(imported, slices.DeleteFunc(slices.Clone(start), isNoImport), isSame) {
		through := uint64(1)
		for _, c := range start {
			through = max(through, c.Position)
		}
		r.append(&entry{kind: keyEntry, revision: through, effect: lens.Effect{Cells: imported}})
	}
}
