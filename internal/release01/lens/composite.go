package lens

import (
	"cmp"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
)

// A composite is a collection that is computed from other collections when it is read, such as the union of two: see
// [schema.Source]. So it needs no storage, and no merge rule of its own. This file reads a composite, and lower.go
// writes to one.
type composite struct {
	name    string
	kind    schema.SourceKind
	sources []*shape
	// referrers are, for an entity, the collections that refer to it, and the fields that do.
	referrers map[*shape][]*field
}

// A Space is a [Source] that can also list a table.
type Space interface {
	Source
	// Scan ranges, in order of id, over the records of a table whose ids follow after.
	Scan(table schema.Slot, after string) iter.Seq2[string, *Record]
}

// A Row is one record of a composite.
type Row struct {
	ID           string
	Document     map[string]any
	Untranslated []Untranslated
	// Table and Record name the stored record that the row is, or is an item of.
	Table  *schema.Table
	Record string

	index   int    // of an item
	born    uint64 // of the stored record
	bytes   int    // roughly, in memory
	deleted bool
}

func compileComposites(v *schema.Version, shapes map[schema.Slot]*shape) map[string]*composite {
	all := map[string]*composite{}
	for i := range v.Tables {
		if sh := shapes[v.Tables[i].Identity()]; sh.Source != nil {
			if all[sh.Collection()] == nil {
				all[sh.Collection()] = &composite{name: sh.Collection(), kind: sh.Source.Kind, referrers: map[*shape][]*field{}}
			}
			sh.composite = all[sh.Collection()]
			sh.composite.sources = append(sh.composite.sources, sh)
		}
	}
	for i := range v.Tables {
		sh := shapes[v.Tables[i].Identity()]
		for _, ref := range sh.Refs {
			if c := shapes[ref.Table].composite; c != nil && c.kind == schema.Entity && sh.List == nil {
				c.referrers[sh], sh.implies = append(c.referrers[sh], sh.bySlot[ref.Slot]), append(sh.implies, c)
			}
		}
	}
	return all
}

func (t *Translator) composite(version uint32, name string) *composite {
	if v := t.version(version); v != nil {
		return v.composites[name]
	}
	return nil
}

// Row returns one record of a composite. Unless the id says where that is, it reads all of the sources.
func (t *Translator) Row(version uint32, collection, id string, src Space) (Row, bool) {
	if c := t.composite(version, collection); c != nil {
		return t.row(c, id, src)
	}
	return Row{}, false
}

func (t *Translator) row(c *composite, id string, src Space) (Row, bool) {
	record := id
	if c.kind == schema.Items {
		record = id[:max(strings.LastIndex(id, derivedMark), 0)]
	}
	direct := c.sources
	if c.kind == schema.Union && slices.ContainsFunc(direct, func(sh *shape) bool { return strings.HasSuffix(id, sh.placeMark()) }) {
		direct = nil // a record may have this very id, and yet an older one be shown under it
	}
	for _, sh := range direct {
		for _, row := range t.rowsOf(sh, subject{record, src.Record(sh.Slot, record), src}) {
			if row.ID == id && (c.kind != schema.Items || row.derived()) {
				return row, true
			}
		}
	}
	row, ok := t.rows(c, src, &selection{wants: func(prefix string) bool { return strings.HasPrefix(id, prefix) }})[id]
	return row, ok
}

// place names where a row is, among the places that its composite has rows from.
func (r *Row) place() string {
	if r.Table.Source.Kind == schema.Items {
		return r.Record
	}
	return strings.TrimPrefix(r.Table.Name, r.Table.Collection()+".")
}

// derivedMark starts an id that was made from an item's content. Such an id is unique only within
// its array, so the row's id starts with that of the record.
const derivedMark = "~"

func isDerived(id string) bool { return strings.LastIndex(id, derivedMark) == 0 }

// HoldersNamedBy returns the records that the id of an item's row says that it is in, or began in.
func HoldersNamedBy(id string) (records []string) {
	if i := strings.LastIndex(id, derivedMark); i > 0 {
		records = append(records, id[:i])
	}
	if i := strings.LastIndex(id, "@"); i > 0 {
		records = append(records, id[i+1:])
	}
	return records
}

// IsDerivedIn reports whether the id of an item's row is one that was derived in some record, and not chosen.
func IsDerivedIn(record, id string) bool {
	rest, ok := strings.CutPrefix(id, record)
	return ok && isDerived(rest)
}

func (r *Row) derived() bool {
	return r.Table.Source.Kind == schema.Items && IsDerivedIn(r.Record, r.ID)
}

// rowsOf returns the rows that one record of a source gives.
func (t *Translator) rowsOf(sh *shape, of subject) []Row {
	if !t.visible(sh, of) {
		return nil
	}
	return t.asRows(sh, of)
}

// deletedRowsOf returns the rows that a record of a source would give if it, or its parent, were restored.
func (t *Translator) deletedRowsOf(sh *shape, of subject) []Row {
	if !t.isDeleted(sh, of) {
		return nil
	}
	rows := t.asRows(sh, of)
	for i := range rows {
		rows[i].deleted = true
	}
	return rows
}

// RowsIn returns the rows that a record of a composite's source holds, whether or not it shows.
func (t *Translator) RowsIn(version uint32, table schema.Slot, id string, r *Record, src Source) []Row {
	return t.asRows(t.shape(version, table), subject{id, r, src})
}

func (t *Translator) asRows(sh *shape, of subject) []Row {
	doc, untranslated := t.document(sh, of)
	if sh.Source.Kind == schema.Items {
		rows := sh.itemRows(of.id, doc[schema.ItemsField])
		for _, u := range untranslated {
			index, field, inItem := strings.Cut(strings.TrimPrefix(u.Field, schema.ItemsField+"."), ".")
			if i, _ := strconv.Atoi(index); inItem && i < len(rows) {
				rows[i].Untranslated = append(rows[i].Untranslated, Untranslated{field, u.Written})
			}
		}
		return rows
	}
	doc["id"] = sh.rowID(of)
	return []Row{{ID: sh.rowID(of), Document: doc, Untranslated: untranslated, Table: sh.Table, Record: of.id}}
}

// rowID returns the id under which a record of a union shows. The oldest record that has an id keeps
// it, even while it is deleted, so that an edit which names a row cannot hit a newcomer.
func (sh *shape) rowID(of subject) string {
	if of.src != nil && sh.composite.kind == schema.Union && cmp.Or(sh.composite.holder(of.id, of.src), sh) != sh {
		return of.id + sh.placeMark()
	}
	return of.id
}

// holder returns the source that has the oldest record with an id, or nil.
func (c *composite) holder(id string, src Source) (oldest *shape) {
	var born uint64
	for _, sh := range c.sources {
		if r := src.Record(sh.Slot, id); r.Status() != Missing && (oldest == nil || r.Born < born) {
			oldest, born = sh, r.Born
		}
	}
	return oldest
}

func (sh *shape) placeMark() string { return "@" + (&Row{Table: sh.Table}).place() }

func (sh *shape) itemRows(record string, array any) (rows []Row) {
	taken := map[string]bool{}
	for i, item := range keyed(array) {
		id := rowID(record, item)
		for taken[id] { // an item that has moved away and back has its row's id, which a newcomer can derive again
			id += "+"
		}
		taken[id] = true
		doc := map[string]any{sh.Source.Parent: record}
		for name := range sh.fields[0].def.Type.Of.Fields {
			doc[name] = item[name]
		}
		if doc["id"] = id; sh.Source.Position != "" {
			doc[sh.Source.Position] = float64(i)
		}
		rows = append(rows, Row{ID: id, Document: doc, Table: sh.Table, Record: record, index: i})
	}
	return rows
}

// implied returns the entities to which a record refers by these fields, if nobody has written them, or if they were deleted
// before it came to refer to them. An old app cannot know that a customer was deleted, and its new order must have one.
func (t *Translator) implied(c *composite, sh *shape, fields []*field, of subject) (rows []Row) {
	if !t.visible(sh, of) {
		return nil
	}
	doc, _ := t.view(sh, of)
	for _, f := range fields {
		id, _ := lookUp(doc, f.path)
		if text(id) == "" {
			continue
		}
		entity := of.src.Record(c.sources[0].Slot, text(id))
		if entity.isUnwritten() {
			entity = &Record{Born: 1, Cells: cmp.Or(entity, &Record{}).Cells} // a device may have pending writes to it
		} else if entity.Deleted && t.lastSet(of.Record, f) > entity.Deletion.Position {
			entity = &Record{Born: cmp.Or(entity.Born, 1), Cells: entity.Cells}
		} else {
			continue
		}
		rows = append(rows, t.rowsOf(c.sources[0], subject{text(id), entity, of.src})...)
	}
	return rows
}

// isUnwritten reports whether a record is missing, and has no pending delete either, as it may on a device after a restore.
func (r *Record) isUnwritten() bool { return r == nil || r.Born == 0 && !r.Deleted }

// lastSet returns the position at which a field of a record was last set, or at which the record came into its space if that is later.
func (t *Translator) lastSet(r *Record, f *field) uint64 {
	position := max(r.Born/MaxOps, r.Arrived)
	for i := range r.Cells {
		if t.sets(r.Cells[i].Set, f) {
			position = max(position, r.Cells[i].Position)
		}
	}
	return position
}

// referrersInUse ranges over the collections that refer to an entity, with the fields that do. Those of the asker's version come first,
// and then those of each other that is neither withdrawn nor retired, since the entity would go on showing there.
func (t *Translator) referrersInUse(version uint32, collection string) iter.Seq2[*shape, []*field] {
	own := t.composite(version, collection)
	all := []*composite{own}
	for _, v := range t.catalog.Versions() {
		if sh := t.shape(v.Number, own.sources[0].Slot); sh != nil && sh.composite != nil && !t.catalog.Withdrawn(v.Number) && !t.catalog.Retired(v.Number) {
			all = append(all, sh.composite)
		}
	}
	return func(yield func(*shape, []*field) bool) {
		for _, c := range all {
			for sh, fields := range c.referrers {
				if !yield(sh, fields) {
					return
				}
			}
		}
	}
}

// Referrer returns a record that refers to an entity, if there is one. Such an entity shows even if nothing is stored for it.
// A record that is deleted, hidden or filtered out counts, since to bring it back would bring back the entity.
func (t *Translator) Referrer(version uint32, collection, id string, src Space) (_ Name, found bool) {
	searched := map[schema.Slot]bool{}
	for sh, fields := range t.referrersInUse(version, collection) {
		if !slices.ContainsFunc(fields, func(f *field) bool { return !searched[f.id] }) {
			continue
		}
		for referrer, r := range sweep(src, sh.Slot) {
			of := subject{referrer, r, src}
			doc, _ := t.view(sh, of)
			if slices.ContainsFunc(fields, func(f *field) bool { v, _ := lookUp(doc, f.path); return text(v) == id }) {
				at := slices.IndexFunc(sh.siblings, func(side *shape) bool { return side.Part == nil && t.meets(side, of) })
				return Name{sh.siblings[max(at, 0)].Collection(), referrer}, true
			}
		}
		for _, f := range fields {
			searched[f.id] = true
		}
	}
	return Name{}, false
}

// LeftBehind returns a collection whose records may refer to an entity, and would not move with it, or else "".
func (t *Translator) LeftBehind(version uint32, collection string) string {
	c, binding := t.composite(version, collection), t.catalog.BindingLinks()
	for sh := range t.referrersInUse(version, collection) {
		for _, ref := range sh.Refs {
			goesAlong := ref.Cascade || c.referrers[sh] == nil && slices.Contains(binding[sh.Slot], schema.Link{Table: ref.Table, Slot: ref.Slot})
			if ref.Table == c.sources[0].Slot && !goesAlong {
				return sh.Collection()
			}
		}
	}
	return ""
}

// compose turns what a source sees of an op into what its composite does.
func (t *Translator) compose(sh *shape, c Change, was, is subject) (changes []Change) {
	if sh.Source.Kind != schema.Items {
		c.Collection, c.ID = sh.Collection(), sh.rowID(is)
		return []Change{c}
	}
	rowsIn := func(of subject) []Row {
		view, _ := t.view(sh, of)
		return sh.itemRows(of.id, view[schema.ItemsField])
	}
	before, after := map[string]map[string]any{}, []Row(nil)
	if c.Op == Update.String() || c.Op == Delete.String() || c.Op == Create.String() && was.Born != 0 && t.meets(sh, was) {
		for _, row := range rowsIn(was) {
			before[row.ID] = row.Document
		}
	}
	if c.Op != Delete.String() {
		after = rowsIn(is)
	}
	change := func(kind OpKind, id string, set map[string]any) {
		changes = append(changes, Change{NamedOp: NamedOp{Op: kind.String(), Collection: sh.Collection(), ID: id, Set: set}})
	}
	for _, row := range after {
		old, existed := before[row.ID]
		delete(before, row.ID)
		maps.DeleteFunc(row.Document, func(name string, v any) bool {
			return name == "id" || existed && reflect.DeepEqual(v, old[name])
		})
		if !existed {
			change(Create, row.ID, row.Document)
		} else if len(row.Document) > 0 {
			change(Update, row.ID, row.Document)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(before)) {
		change(Delete, id, nil)
	}
	return changes
}

// impliedBy returns a create for each entity that shows only because a change refers to it.
func (t *Translator) impliedBy(sh *shape, c Change, is subject) (changes []Change) {
	for _, entity := range slices.Compact(slices.Clone(sh.implies)) {
		fields := slices.DeleteFunc(slices.Clone(entity.referrers[sh]), func(f *field) bool {
			_, set := lookUp(c.Set, f.path)
			return !set || is.src == nil
		})
		for i := range fields {
			for _, row := range t.implied(entity, sh, fields[i:i+1], is) {
				delete(row.Document, "id")
				changes = append(changes, Change{NamedOp: NamedOp{
					Op: Create.String(), Collection: entity.name, ID: row.ID, Set: row.Document,
				}})
			}
		}
	}
	return changes
}

// ComposeConflict turns what a source sees of a conflict into what its composite does. It leaves any other as it is. One over
// items keeps its names unless its sides differ in just one item that both have, since no one row could then say what was lost.
func (t *Translator) ComposeConflict(c NamedConflict, version uint32, src Source) NamedConflict {
	collection, _, _ := strings.Cut(c.Collection, ".")
	composite := t.composite(version, collection)
	if composite == nil {
		return c
	}
	i := slices.IndexFunc(composite.sources, func(sh *shape) bool { return sh.Name == c.Collection })
	if i < 0 {
		return c
	}
	c.Record = c.ID
	sh, shown := composite.sources[i], c
	if shown.Collection = collection; composite.kind != schema.Items {
		shown.ID = sh.rowID(subject{c.ID, nil, src})
	} else if !sh.narrowToItem(&shown) {
		return c
	}
	return shown
}

// narrowToItem makes a conflict over an array name the one item, and those of its fields, in which the sides differ.
func (sh *shape) narrowToItem(c *NamedConflict) bool {
	lost, won := sh.itemRows(c.ID, c.Lost.Set[schema.ItemsField]), sh.itemRows(c.ID, c.Won.Set[schema.ItemsField])
	if c.Kind != "overwrite" || !slices.EqualFunc(lost, won, func(a, b Row) bool { return a.ID == b.ID }) {
		return false
	}
	c.Fields, c.Lost.Set, c.Won.Set = nil, map[string]any{}, map[string]any{}
	for i, row := range lost {
		if same(row.Document, won[i].Document) {
			continue
		} else if c.Fields != nil {
			return false
		}
		for _, name := range slices.Sorted(maps.Keys(row.Document)) {
			if was, is := row.Document[name], won[i].Document[name]; !same(was, is) {
				c.ID, c.Fields, c.Lost.Set[name], c.Won.Set[name] = row.ID, append(c.Fields, name), was, is
			}
		}
	}
	return c.Fields != nil
}
