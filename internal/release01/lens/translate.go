package lens

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
)

// A Change is an op as some version sees it.
type Change struct {
	NamedOp
	Untranslated []Untranslated `json:"untranslated,omitempty"`
}

// A NamedConflict is a conflict as some version sees it.
type NamedConflict struct {
	// Kind is "overwrite" if one write overwrote another, and "delete" if Won deleted the record.
	Kind       string `json:"kind"`
	Collection string `json:"collection"`
	ID         string `json:"id"`
	// Record is the id of the stored record, if the collection is made from others. For an item, it is that of the record which holds it.
	Record string `json:"record,omitempty"`
	// Fields are those of the reader that both writes set, or that the edit which lost to a delete
	// set in this record. There may be none.
	Fields []string     `json:"fields"`
	Lost   ConflictSide `json:"lost"`
	Won    ConflictSide `json:"won"`
	// Work is what the edit that lost to a delete wrote, in the words of its own version. It may be to
	// records below the deleted one.
	Work []NamedOp `json:"work,omitempty"`
	// Rejected says that the delete came first, so that restoring the record does not bring Work back.
	Rejected bool `json:"rejected,omitempty"`
}

// A ConflictSide is one of the two writes of a conflict.
type ConflictSide struct {
	Write
	// Set is what the contested fields would read if this side were kept now.
	Set map[string]any `json:"set"`
	// Omitted says that the value is large, and a much smaller write clashed with it. Value and Set are then empty.
	Omitted bool `json:"omitted,omitempty"`
}

// Describe returns an op as its writer, at this version, would spell it. It leaves out whatever that
// version cannot name, so it is safe on an op that was rejected as invalid.
func (t *Translator) Describe(version uint32, op *Op) NamedOp {
	if op.Kind == Restore && t.shape(version, op.Table) == nil { // a shard has restored an entity to which the edit refers
		version = op.Table.Version()
	}
	return describe(t.writerOf(version, op), op)
}

func describe(sh *shape, op *Op) NamedOp {
	n := NamedOp{Op: op.Kind.String(), ID: op.ID}
	if sh == nil {
		return n
	}
	n.Collection = sh.Name
	for _, set := range op.Sets {
		f := sh.bySlot[set.Slot]
		switch {
		case f == nil || f.condition != nil || set.Value.Check() != nil:
		case sh.isListLink(f.id):
			n.Parent = set.Value.Text()
		case sh.isListOrder(f.id):
			n.Position = set.Value.Text()
		default:
			if n.Set == nil {
				n.Set = map[string]any{}
			}
			put(n.Set, f.keys, set.Value.Decode())
		}
	}
	return n
}

// Bases returns the values that the author of a valid op saw, shaped like the op's Set. It returns nil
// if the op has none.
func (t *Translator) Bases(version uint32, op *Op) map[string]any {
	saw := Op{Table: op.Table}
	for _, set := range op.Sets {
		if set.Base != "" {
			saw.Sets = append(saw.Sets, Set{Slot: set.Slot, Value: set.Base.Apply(set.Value)})
		}
	}
	return describe(t.writerOf(version, op), &saw).Set
}

// writerOf returns the table through which an op was most likely written, or nil. Where several show
// the same records, that is the one which shows, or fills in, the most of what the op sets.
func (t *Translator) writerOf(version uint32, op *Op) *shape {
	best, most := t.shape(version, op.Table), 0
	for _, sh := range t.shapesOf(version, op.Table) {
		count := 0
		for _, set := range op.Sets {
			if f := sh.bySlot[set.Slot]; f != nil && !f.hidden {
				count++
			}
			if slices.ContainsFunc(sh.fills, func(fill Set) bool { return fill.Slot == set.Slot && fill.Value == set.Value }) {
				count++
			}
		}
		if count > most {
			best, most = sh, count
		}
	}
	return best
}

// Translate returns an applied op as version to sees it, in each table that sees anything of it: the
// fields that it sets there, with their values after it. The op that makes a record also shows the
// fields that start with a value, and an item always shows its parent. An op after which a record
// meets a table's conditions, or no longer does, is a create or a delete there. So replaying the
// changes of a log rebuilds that version's views. Likewise a record that arrives from another space is
// a create, and one that leaves is a delete.
//
// before and after are the record on each side of op; the first may be nil. src, which may be nil, has
// the other records that formulas read.
func (t *Translator) Translate(before, after *Record, op *Op, to uint32, src Source) (changes []Change) {
	was, is := subject{op.ID, cmp.Or(before, new(Record)), src}, subject{op.ID, after, src}
	switch {
	case op.Kind == Forward:
		return nil
	case op.Kind == Arrive && after.Deleted:
		live, deletion := after.Clone(), Op{Kind: Delete, Table: op.Table, ID: op.ID}
		live.Deleted = false
		return append(t.Translate(nil, live, op, to, src), t.Translate(live, after, &deletion, to, src)...)
	case op.Kind == Arrive:
		was.Record = new(Record)
	}
	for _, sh := range t.shapesOf(to, op.Table) {
		c, shown := t.translate(sh, op, was, is)
		if shown && sh.composite != nil {
			changes = append(changes, t.compose(sh, c, was, is)...)
		} else if shown {
			changes = append(append(changes, t.impliedBy(sh, c, is)...), c)
		}
	}
	return changes
}

func (t *Translator) translate(sh *shape, op *Op, was, is subject) (Change, bool) {
	c := Change{NamedOp: NamedOp{Op: op.Kind.String(), Collection: sh.Name, ID: op.ID}}
	makes := op.Kind == Create && was.Status() == Missing
	met, meets := !makes && op.Kind != Arrive && t.meets(sh, was), t.meets(sh, is)
	if sh.List != nil {
		c.Parent = is.Text(sh.Link.Slot)
	}
	if op.Kind == Purge { // what it was may no longer be known
		if c.Op = Delete.String(); sh.List != nil {
			c.Parent = was.Text(sh.Link.Slot)
		}
		return c, true
	} else if !meets {
		c.Op = Delete.String()
		return c, met
	}
	enters, moved := !met && !makes, t.movedByFormulas(sh, was, is)
	fields := sh.filter(func(f *field) bool {
		starts := makes && (f.initial != value.Null || f.def.Required || f.id == sh.Position || len(sh.formulas) > 0)
		return enters || starts || moved(f) || slices.ContainsFunc(op.Sets, func(set Set) bool { return t.sets(set, f) })
	})
	if len(fields) > 0 {
		c.Set = map[string]any{}
		c.Untranslated = t.read(sh, is, fields, c.Set)
	}
	if !met && sh.Part != nil && sh.Part.Owner != "" {
		c.Set = set(c.Set, sh.Part.Owner, op.ID)
	}
	placed := false
	if sh.List != nil {
		_, relinked := op.find(sh.Link.Slot)
		position, ordered := op.find(sh.List.Order)
		if c.Position, placed = position.Text(), relinked || ordered; enters {
			c.Position = is.Position(sh.List.Order)
		}
	}
	if enters {
		c.Op = Create.String()
	}
	return c, op.Kind != Update || enters || len(fields) > 0 || placed
}

func set(object map[string]any, key string, v any) map[string]any {
	if object == nil {
		object = map[string]any{}
	}
	object[key] = v
	return object
}

// movedByFormulas returns a test for the fields that change without being written.
func (t *Translator) movedByFormulas(sh *shape, was, is subject) func(*field) bool {
	if len(sh.formulas) == 0 {
		return func(*field) bool { return false }
	}
	all := &reading{shape: sh, formulas: sh.formulas}
	for _, f := range sh.fields {
		all.slots = append(all.slots, f.slot)
	}
	before, after := t.values(all, was), t.values(all, is)
	return func(f *field) bool {
		i := slices.Index(sh.fields, f)
		return !reflect.DeepEqual(before[i], after[i])
	}
}

// showing returns the table in which a version best shows a record that had a write to a slot: one
// that sees the write and whose conditions the record meets, as far as there is one.
func (t *Translator) showing(version uint32, table schema.Slot, written Set, of subject) *shape {
	best, most := t.shape(version, table), 0
	for _, sh := range t.shapesOf(version, table) {
		score := 0
		if slices.ContainsFunc(sh.fields, func(f *field) bool { return t.sets(written, f) }) {
			score += 2
		}
		if sh.Part == nil && t.meets(sh, of) {
			score++
		}
		if score > most {
			best, most = sh, score
		}
	}
	return best
}

// TranslateConflict returns a conflict as version to sees it, given its record as it is now, which
// may be nil. It returns false if the version has no such table, or if the writes merged. A Deletion
// must first be turned into its [Translator.Expand].
func (t *Translator) TranslateConflict(now *Record, c Conflict, to uint32) (NamedConflict, bool) {
	written := c.Won.Set
	if len(c.Work) > 0 && len(c.Work[0].Sets) > 0 {
		written = c.Work[0].Sets[0]
	}
	sh := t.showing(to, c.Table, written, subject{c.ID, now.Clone(), nil})
	if sh == nil || c.Kind == Deletion || t.Merged(&c) {
		return NamedConflict{}, false
	}
	named := NamedConflict{Kind: "overwrite", Collection: sh.Name, ID: c.ID, Fields: []string{}}
	named.Lost = ConflictSide{Write: t.Write(c.Lost), Set: map[string]any{}}
	named.Won = ConflictSide{Write: t.Write(c.Won), Set: map[string]any{}}
	var fields []*field
	show := func(side *ConflictSide, sets ...Set) {
		cells := now.Clone().Cells
		for _, set := range sets {
			cells = t.rewritten(cells, &Cell{Set: set})
		}
		t.read(sh, subject{c.ID, &Record{Cells: cells}, nil}, fields, side.Set)
	}
	showKept := func(side *ConflictSide, cell *Cell) {
		if side.Omitted = cell.Value == ""; !side.Omitted {
			show(side, t.keeping(now.Clone().Cells, &c, cell)...)
		}
	}
	if c.Kind == Overwrite {
		fields = sh.filter(func(f *field) bool { return t.sets(c.Lost.Set, f) && t.sets(c.Won.Set, f) })
		showKept(&named.Lost, &c.Lost)
		showKept(&named.Won, &c.Won)
	} else if own := t.nameWork(&named, &c); len(own) > 0 {
		fields = sh.filter(func(f *field) bool { return slices.ContainsFunc(own, func(set Set) bool { return t.sets(set, f) }) })
		show(&named.Lost, own...)
	}
	for _, f := range fields {
		named.Fields = append(named.Fields, f.path)
	}
	return named, true
}

// nameWork fills in what only a conflict with a delete has. The loser's field and value are the first
// that it wrote. nameWork returns the sets that were to the deleted record itself.
func (t *Translator) nameWork(named *NamedConflict, c *Conflict) (own []Set) {
	named.Kind, named.Rejected = "delete", c.Kind == Refusal
	for i := range c.Work {
		op := &c.Work[i]
		named.Work = append(named.Work, t.Describe(c.Lost.Version, op))
		if op.Table == c.Table && op.ID == c.ID {
			own = append(own, op.Sets...)
		}
		for _, set := range op.Sets {
			if named.Lost.Field == "" && !t.IsStructure(set.Slot) {
				named.Lost.Write = t.Write(Cell{Stamp: c.Lost.Stamp, Set: set})
			}
		}
	}
	return own
}

func (t *Translator) sets(set Set, f *field) bool {
	s := t.slot(set.Slot)
	return s != nil && s.sets(f.slot)
}

func (sh *shape) filter(keep func(*field) bool) (kept []*field) {
	for _, f := range sh.fields {
		if keep(f) {
			kept = append(kept, f)
		}
	}
	return kept
}
