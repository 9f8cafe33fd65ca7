package lens

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Describe returns an op as its writer, at this version, would spell it, without its bases. It leaves out whatever that
// version cannot name, so it is safe on an op that was rejected as invalid. A settlement is an update that sets nothing.
func (t *Translator) Describe(version uint32, op *Op) NamedOp {
	if op.Kind() == Restore && t.Shape(version, op.Table) == nil { // a shard has restored an entity to which the edit refers
		version = op.Table.Version()
	}
	if op.Move != nil {
		return t.describeMove(version, op)
	}
	return describe(t.writerOf(version, op), op)
}

func describe(sh *Shape, op *Op) NamedOp {
	n := NamedOp{Op: op.Kind().String(), ID: op.ID}
	if op.Transfer != nil {
		n.To = op.Transfer.To
	}
	if sh == nil {
		return n
	}
	n.Collection = sh.Name
	for _, w := range op.Writes {
		f := sh.BySlot[w.Slot]
		switch {
		case f == nil || f.condition != nil || w.Value.Check() != nil:
		case sh.isListLink(f.ID):
			n.Parent = w.Value.Text()
		case sh.isListOrder(f.ID):
			n.Position = w.Value.Text()
		default:
			if n.Set == nil {
				n.Set = map[string]any{}
			}
			put(n.Set, f.keys, f.Bare(w.Value.Decode()))
		}
	}
	return n
}

// describeMove spells the move of an item as an update of its row.
func (t *Translator) describeMove(version uint32, op *Op) NamedOp {
	for _, sh := range t.shapesOf(version, op.Table) {
		if m := op.Move; sh.holdsRows() && sh.Shown[0].ID == m.Slot && m.Value.Check() == nil {
			id := items.RowID(op.ID, cmp.Or(items.ShownIDs([]any{m.Value.Decode()})[0], m.Item))
			return NamedOp{Op: Update.String(), Collection: sh.Collection(), ID: id, Set: map[string]any{sh.Source.Parent: m.To.ID}}
		}
	}
	return describe(t.Shape(version, op.Table), op)
}

func (sh *Shape) holdsRows() bool { return sh.Source != nil && sh.Source.Kind == schema.Items }

// Bases returns the values that the author of an op saw, shaped like the op's Set. It returns nil if the op has none.
func (t *Translator) Bases(version uint32, op *Op) map[string]any {
	var saw Op
	for _, w := range op.Writes {
		if w.Base != "" && w.Value.Check() == nil && w.Base.Check(w.Value) == nil {
			saw.Writes = append(saw.Writes, Write{Set: Set{w.Slot, w.Base.Apply(w.Value)}})
		}
	}
	return describe(t.writerOf(version, op), &saw).Set
}

// writerOf returns the table through which an op was most likely written, or nil. Where several show
// the same records, that is the one which shows, or fills in, the most of what the op sets.
func (t *Translator) writerOf(version uint32, op *Op) *Shape {
	best, most := t.Shape(version, op.Table), 0
	for _, sh := range t.shapesOf(version, op.Table) {
		count := 0
		for _, w := range op.Writes {
			if sh.shows(w.Slot) {
				count++
			}
			if sh.fillsIn(w.Set) {
				count++
			}
		}
		if count > most {
			best, most = sh, count
		}
	}
	return best
}

// A NamedConflict is a conflict as some version sees it.
type NamedConflict struct {
	// Kind is "delete" if Won deleted the record or removed an item, and otherwise "overwrite".
	Kind       string `json:"kind"`
	Collection string `json:"collection"`
	ID         string `json:"id"`
	// Record is the id of the stored record, if the collection is made from others. For an item, it is that of the record which holds it.
	Record string `json:"record,omitempty"`
	// Fields are those of the reader that the conflict is about. There may be none.
	Fields []string     `json:"fields"`
	Lost   ConflictSide `json:"lost"`
	Won    ConflictSide `json:"won"`
	// Current is set if the fields of an overwrite no longer read as Won.Set, and is what they read now. To keep either side
	// leaves that later work standing. It is empty if the conflict's item has left the record.
	Current map[string]any `json:"current,omitzero"`
	// Work is what the edit that lost to a delete wrote, in the words of its own version. Of work on a record below
	// the deleted one, it names only that record.
	Work []NamedOp `json:"work,omitempty"`
	// Rejected says that the lost change has not been made, since the record did not have its item, or release 0.1 rejected it.
	Rejected bool `json:"rejected,omitempty"`
}

// A ConflictSide is one of the two writes of a conflict.
type ConflictSide struct {
	NamedWrite
	// Set is what the contested fields would read if this side were kept now, unless [NamedConflict.Current] is set.
	Set map[string]any `json:"set"`
	// Omitted says that the side has values which are not given. Value and Set are then empty.
	Omitted bool `json:"omitted,omitempty"`
}

// TranslateConflict returns a conflict of a record as version to sees it. now is the record as it is, and src its space;
// either may be nil. It returns false if the version has no such table.
func (t *Translator) TranslateConflict(key Key, now *Record, c *Conflict, to uint32, src Source) (NamedConflict, bool) {
	of, sets := Subject{key.ID, now.Clone(), src}, slices.Concat(c.Lost.Sets, c.Won.Sets)
	touches := func(f *Field) bool {
		return slices.ContainsFunc(sets, func(set Set) bool { return t.Moves(set.Slot, f.ID) })
	}
	sh := t.showing(to, key.Table, touches, of)
	if sh == nil {
		return NamedConflict{}, false
	}
	named := NamedConflict{Kind: "overwrite", Collection: sh.Name, ID: key.ID, Fields: []string{}, Rejected: c.Kind == Stray || c.Unapplied}
	fields := sh.filter(touches)
	for _, f := range fields {
		named.Fields = append(named.Fields, f.Path)
	}
	named.Lost, named.Won = t.nameSide(sh, of, fields, c, &c.Lost), t.nameSide(sh, of, fields, c, &c.Won)
	if c.Kind == Hidden && (c.Item == "" || sh.holdsRows()) {
		named.Kind, named.Work = "delete", []NamedOp{t.describeWork(key, of, c)}
	}
	hasWinningValue := named.Kind == "overwrite" && !named.Rejected && !c.Won.Omitted
	if hasWinningValue && of.Exists() {
		named.Current = map[string]any{}
		t.read(sh, of, fields, named.Current)
	}
	if sh.composite != nil {
		named = t.composeConflict(sh, t.showing(to, key.Table, func(*Field) bool { return false }, of), of, c, named)
	}
	if Same(named.Current, named.Won.Set) {
		named.Current = nil
	}
	return named, true
}

func (t *Translator) nameSide(sh *Shape, of Subject, fields []*Field, c *Conflict, side *Side) ConflictSide {
	named := ConflictSide{NamedWrite: t.NameWrite(&side.Stamp, Set{}), Set: map[string]any{}, Omitted: side.Omitted}
	sets := slices.DeleteFunc(slices.Clone(side.Sets), func(set Set) bool { return set.Slot == DeletedSlot })
	if i := slices.IndexFunc(sets, func(set Set) bool { return !t.IsStructure(set.Slot) }); i >= 0 || len(sets) > 0 {
		named.NamedWrite = t.NameWrite(&side.Stamp, t.asWritten(of, c, side, sets[max(i, 0)]))
	}
	if named.Omitted {
		named.Value = nil
	} else if len(sets) > 0 || c.Kind != Hidden || c.Item != "" {
		t.read(sh, Subject{of.ID, &Record{Born: of.Born, Cells: t.withSide(of.Cells, c, side, side.Stamp)}, of.Src}, fields, named.Set)
	}
	return named
}

// asWritten returns a set of one side in a slot of its writer's version. A conflict keeps only the part that clashed,
// and that version may have just the whole.
func (t *Translator) asWritten(of Subject, c *Conflict, side *Side, set Set) Set {
	s := t.Slot(set.Slot)
	if s == nil || c.Item != "" || t.pathIn(side.Version, s) != "" {
		return set
	}
	for _, sh := range t.shapesOf(side.Version, s.Def.Table) {
		if i := slices.IndexFunc(sh.Shown, func(f *Field) bool { return t.Moves(set.Slot, f.ID) }); i >= 0 {
			whole := sh.Shown[i]
			return Set{whole.ID, Encoded(t.FoldField(whole.Slot, t.withSide(of.Cells, c, side, side.Stamp))[whole.Index].Value)}
		}
	}
	return set
}

func (t *Translator) describeWork(key Key, of Subject, c *Conflict) NamedOp {
	work := Op{Address: Address{Key: cmp.Or(c.Below, key)}}
	for _, set := range c.Lost.Sets {
		if set.Slot != DeletedSlot && !c.Lost.Omitted {
			work.Writes = append(work.Writes, Write{Set: set})
		}
	}
	named := t.Describe(c.Lost.Version, &work)
	if sh := t.writerOf(c.Lost.Version, &work); sh != nil && c.Item == "" && !c.Lost.Omitted {
		// A lens may have cut a write into slots that its writer's version lacks.
		cut := sh.filter(func(f *Field) bool {
			return work.Find(f.ID) == nil && slices.ContainsFunc(work.Writes, func(w Write) bool { return sh.BySlot[w.Slot] == nil && t.Moves(w.Slot, f.ID) })
		})
		if len(cut) > 0 {
			whole := t.nameSide(sh, of, cut, c, &c.Lost).Set
			for _, f := range cut {
				v, _ := LookUp(whole, f.Path)
				if named.Set == nil {
					named.Set = map[string]any{}
				}
				put(named.Set, f.keys, v)
			}
		}
	}
	return named
}

// showing returns the table in which a version best shows a record that had some writes: one
// that sees them and whose conditions the record meets, as far as there is one.
func (t *Translator) showing(version uint32, table schema.Slot, touches func(*Field) bool, of Subject) *Shape {
	best, most := t.Shape(version, table), 0
	for _, sh := range t.shapesOf(version, table) {
		score := 0
		if slices.ContainsFunc(sh.Shown, touches) {
			score += 2
		}
		if sh.Part == nil && t.Meets(sh, of) {
			score++
		}
		if score > most {
			best, most = sh, score
		}
	}
	return best
}

// composeConflict turns what a source sees of a conflict into what its composite does. One over a whole array names the
// record that holds it, with the collection of its rows as the field, since no one row could say what was lost.
func (t *Translator) composeConflict(sh, holder *Shape, of Subject, c *Conflict, named NamedConflict) NamedConflict {
	if named.Record = of.ID; !sh.holdsRows() {
		named.Collection, named.ID = sh.Collection(), sh.rowID(of)
		return named
	} else if c.Item == "" {
		if !holder.holdsRows() {
			named.Collection, named.Fields = holder.Name, []string{sh.Collection()}
			if holder.composite != nil {
				named.Collection, named.ID = holder.Collection(), holder.rowID(of)
			}
			for _, set := range []map[string]any{named.Lost.Set, named.Won.Set, named.Current} {
				if array, ok := set[schema.ItemsField]; ok {
					delete(set, schema.ItemsField)
					set[sh.Collection()] = array
				}
			}
		}
		return named
	}
	f, id := sh.Shown[0], c.Item
	for _, side := range []*Side{&c.Won, &c.Lost} { // the record may not have the item
		if array := t.FoldField(f.Slot, t.withSide(of.Cells, c, side, side.Stamp))[f.Index].Value; items.Index(array, c.Item) >= 0 {
			id = items.ShownIDs(array)[items.Index(array, c.Item)]
		}
	}
	named.Collection, named.ID, named.Fields = sh.Collection(), items.RowID(of.ID, id), []string{}
	takeRow := func(set map[string]any) (doc map[string]any) {
		for _, row := range sh.itemRows(of.ID, set[schema.ItemsField]) {
			if row.ID == named.ID {
				doc = row.Document
			}
		}
		clear(set)
		return doc
	}
	lost, won, current := takeRow(named.Lost.Set), takeRow(named.Won.Set), takeRow(named.Current)
	if src, ok := of.Src.(Space); ok && !IsDerived(id) { // another record's item may have the same id
		if row, isMarked := t.RowOf(sh.composite, named.ID+"@"+of.ID, src); isMarked && row.Record == of.ID {
			named.ID = row.ID
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lost)) {
		if name == "id" || Same(lost[name], won[name]) || won == nil && (name == sh.Source.Parent || name == sh.Source.Position) {
			continue
		}
		if named.Fields, named.Lost.Set[name] = append(named.Fields, name), lost[name]; won != nil {
			named.Won.Set[name] = won[name]
		}
		if current != nil {
			named.Current[name] = current[name]
		}
	}
	return named
}
