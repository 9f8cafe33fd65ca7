package resolve

import (
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An upsert compares each row with what its subject's imports last said of the record, and so finds what the source has changed.
// The history has that, since an import logs even a cell that it need not write. When ops leave the history, keyEntries keep the
// writes of imports, unless the cells show them. They are the only ones with a revision, which is really the position through which
// they have them. One with no stamp has those of all imports, and comes last. Any other has the subject and the start of an ownBase.

// maxSources is how many subjects keep a base of their own in one record. The one that has been silent longest loses it.
const maxSources = 8

// A Base is a record as the writes of imports alone would leave it, each as it was written.
type Base struct {
	// Record is nil if there were none.
	*lens.Record
	// IsAll says that it is the record as it stands: nobody else has written to it, and no write has been merged.
	IsAll bool
	// IsBorrowed says that only the imports of other subjects have written it. Otherwise it has none of theirs from after Since.
	IsBorrowed bool
	Since      uint64
}

// Imported returns the base that all imports share.
func Imported(t *lens.Translator, table schema.Slot, r *Record) Base {
	return r.baseOf(t, table, nil)
}

// ImportedBy returns a subject's base. That is the shared one up to the subject's first write, followed by its own writes.
func ImportedBy(t *lens.Translator, table schema.Slot, r *Record, subject string) Base {
	return r.baseOf(t, table, &subject)
}

func (r *Record) baseOf(t *lens.Translator, table schema.Slot, subject *string) Base {
	if r.Public() == nil {
		return Base{IsAll: true}
	} else if r.isAllImported(subject) && r.standsAsWritten() {
		return Base{Record: r.Public(), IsAll: true, Since: r.Born}
	}
	all := r.importBases(t, table, math.MaxUint64)
	if len(all.shared) == 0 && !r.wasCreatedByImport() {
		return Base{}
	}
	base := Base{Record: &lens.Record{Home: r.Home, Born: r.Born, FirstBorn: r.FirstBorn, Cells: all.shared}, Since: r.Born}
	switch {
	case subject == nil || len(all.shared) == 0:
	case all.own == nil:
		base.IsBorrowed = all.shared[0].Subject != *subject
	case all.indexOf(*subject) < 0:
		base.IsBorrowed = true
	default:
		own := all.own[all.indexOf(*subject)]
		base.Cells, base.Since = own.cells, own.since
	}
	return base
}

// onlySays reports whether a write is an import's that changes nothing, and is there for the import's base.
func (s *step) onlySays(w *lens.Write) bool {
	return w.Base != "" && !s.writesFromNote() && strings.HasPrefix(s.by.Author, lens.SayingPrefix) && s.by.IsImport() && w.Base.Apply(w.Value) == w.Value
}

// importBases are the cells of a record's bases.
type importBases struct {
	born   uint64
	shared []lens.Cell
	// own is nil until a second subject writes. The latest writer's is last.
	own []ownBase
}

type ownBase struct {
	subject string
	since   uint64
	cells   []lens.Cell
}

func (b *importBases) indexOf(subject string) int {
	return slices.IndexFunc(b.own, func(own ownBase) bool { return own.subject == subject })
}

// write makes an import's change in the shared base and in its subject's.
func (b *importBases) write(by *lens.Stamp, change func([]lens.Cell) []lens.Cell) {
	if b.own == nil && len(b.shared) > 0 && b.shared[0].Subject != by.Subject {
		b.own = []ownBase{{b.shared[0].Subject, b.born, slices.Clone(b.shared)}}
	}
	if b.own != nil {
		own := ownBase{by.Subject, by.Position, slices.Clone(b.shared)}
		if i := b.indexOf(by.Subject); i >= 0 {
			own = b.own[i]
			b.own = slices.Delete(b.own, i, i+1)
		}
		own.cells = change(own.cells)
		b.own = append(b.own[max(len(b.own)+1-maxSources, 0):], own)
	}
	b.shared = change(b.shared)
}

func (b *importBases) add(c lens.Cell) {
	b.write(&c.Stamp, func(cells []lens.Cell) []lens.Cell { return append(cells, c) })
}

// load takes in an entry that keeps a base. Release 0.4 kept only the shared one, whatever the subjects of its cells.
func (b *importBases) load(e *entry) {
	switch {
	case e.stamp.Position != 0:
		b.own = append(b.own, ownBase{e.stamp.Subject, e.stamp.Position, e.effect.Cells})
	case b.own != nil:
		b.shared = e.effect.Cells
	default:
		for _, c := range e.effect.Cells {
			b.add(c)
		}
	}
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

// isAllImported reports whether only imports have written to the record, and only those of a subject unless that is nil.
func (r *Record) isAllImported(subject *string) bool {
	isOthers := func(by *lens.Stamp) bool { return !by.IsImport() || subject != nil && by.Subject != *subject }
	for _, raw := range r.entries(0) {
		e, _ := raw.head()
		isOp := e.kind == stepEntry || e.kind == birthEntry
		if isOp && isOthers(&e.stamp) || e.keepsImports() {
			return false
		}
	}
	return !slices.ContainsFunc(r.start(), func(c lens.Cell) bool { return isOthers(&c.Stamp) })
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

// importBases returns the writes of imports up to a position.
func (r *Record) importBases(t *lens.Translator, table schema.Slot, through uint64) *importBases {
	bases := &importBases{born: r.Born}
	var last, kept uint64 // the position of the last step of an import, and that through which an entry keeps their writes
	for _, raw := range r.entries(0) {
		if e, _ := raw.head(); e.kind == stepEntry && e.stamp.IsImport() {
			last = max(last, e.stamp.Position)
		} else if e.keepsImports() {
			bases.load(raw.decode())
			kept = e.revision
		}
	}
	logged := r.start()
	for _, c := range logged { // release 0.3 expires ops without bringing the kept writes up to date
		if c.IsImport() && c.Position > kept {
			bases.add(c)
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
			bases.write(&e.stamp, func(cells []lens.Cell) []lens.Cell {
				return t.Prune(table, append(cells, e.ownCells(t, cells, logged)...))
			})
		}
		logged = t.Prune(table, e.cellsAfter(logged))
	}
	return bases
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

// keepImports adds the entries for some bases, unless the cells from which the history now starts show them.
func (r *Record) keepImports(bases *importBases, start []lens.Cell) {
	isSame := func(a, b lens.Cell) bool { // a merged cell has the import's stamp, and may have others' values beside its own
		return a.Stamp == b.Stamp && a.Set == b.Set && reflect.DeepEqual(a.Wide, b.Wide)
	}
	if bases.own == nil && slices.EqualFunc(bases.shared, slices.DeleteFunc(slices.Clone(start), isNoImport), isSame) {
		return
	}
	through := uint64(1)
	for _, c := range start {
		through = max(through, c.Position)
	}
	for _, own := range bases.own {
		r.append(&entry{kind: keyEntry, revision: through, stamp: lens.Stamp{Subject: own.subject, Position: own.since}, effect: lens.Effect{Cells: own.cells}})
	}
	r.append(&entry{kind: keyEntry, revision: through, effect: lens.Effect{Cells: bases.shared}})
}
