package lens

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Composite is a collection that is computed from other collections when it is read, such as the union of two: see
// [schema.Source]. So it needs no storage, and no merge rule of its own. This file reads a composite, and package lower
// writes to one.
type Composite struct {
	Name    string
	Kind    schema.SourceKind
	Sources []*Shape
	// referrers are, for an entity, the collections that refer to it, and the fields that do.
	referrers map[*Shape][]*Field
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

	Index   int    // of an item
	born    uint64 // of the stored record
	bytes   int    // roughly, in memory
	deleted bool
}

func compileComposites(v *schema.Version, shapes map[schema.Slot]*Shape) map[string]*Composite {
	all := map[string]*Composite{}
	for i := range v.Tables {
		if sh := shapes[v.Tables[i].Identity()]; sh.Source != nil {
			if all[sh.Collection()] == nil {
				all[sh.Collection()] = &Composite{Name: sh.Collection(), Kind: sh.Source.Kind, referrers: map[*Shape][]*Field{}}
			}
			sh.composite = all[sh.Collection()]
			sh.composite.Sources = append(sh.composite.Sources, sh)
		}
	}
	for i := range v.Tables {
		sh := shapes[v.Tables[i].Identity()]
		for _, ref := range sh.Refs {
			if c := shapes[ref.Table].composite; c != nil && c.Kind == schema.Entity && sh.List == nil {
				c.referrers[sh], sh.implies = append(c.referrers[sh], sh.BySlot[ref.Slot]), append(sh.implies, c)
			}
		}
	}
	return all
}

// Composite returns the composite that has this name in a version, or nil.
func (t *Translator) Composite(version uint32, name string) *Composite {
	if v := t.version(version); v != nil {
		return v.composites[name]
	}
	return nil
}

// Row returns one record of a composite. Unless the id says where that is, it reads all of the sources.
func (t *Translator) Row(version uint32, collection, id string, src Space) (Row, bool) {
	if c := t.Composite(version, collection); c != nil {
		return t.RowOf(c, id, src)
	}
	return Row{}, false
}

// RowOf is [Translator.Row] for a composite that is at hand.
func (t *Translator) RowOf(c *Composite, id string, src Space) (Row, bool) {
	record := id
	if c.Kind == schema.Items {
		record = id[:max(strings.LastIndex(id, DerivedMark), 0)]
	}
	direct := c.Sources
	if c.Kind == schema.Union && slices.ContainsFunc(direct, func(sh *Shape) bool { return strings.HasSuffix(id, sh.PlaceMark()) }) {
		direct = nil // a record may have this very id, and yet an older one be shown under it
	}
	for _, sh := range direct {
		for _, row := range t.rowsOf(sh, Subject{record, src.Record(sh.Slot, record), src}) {
			if row.ID == id && (c.Kind != schema.Items || row.derived()) {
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

// DerivedMark starts an id that no app chose. Such an id is unique only within
// its record, so the row's id starts with that of the record.
const DerivedMark = "~"

// IsDerived reports whether the id of an item was derived, and not chosen.
func IsDerived(id string) bool { return strings.LastIndex(id, DerivedMark) == 0 }

// IsDerivedIn reports whether the id of an item's row is one that was derived in some record, and not chosen.
func IsDerivedIn(record, id string) bool {
	rest, ok := strings.CutPrefix(id, record)
	return ok && IsDerived(rest)
}

func (r *Row) derived() bool {
	return r.Table.Source.Kind == schema.Items && IsDerivedIn(r.Record, r.ID)
}

// rowsOf returns the rows that one record of a source gives.
func (t *Translator) rowsOf(sh *Shape, of Subject) []Row {
	if !t.visible(sh, of) {
		return nil
	}
	return t.AsRows(sh, of)
}

// deletedRowsOf returns the rows that a record of a source would give if it, or its parent, were restored.
func (t *Translator) deletedRowsOf(sh *Shape, of Subject) []Row {
	if !t.IsDeleted(sh, of) {
		return nil
	}
	rows := t.AsRows(sh, of)
	for i := range rows {
		rows[i].deleted = true
	}
	return rows
}

// RowsIn returns the rows that a record of a composite's source holds, whether or not it shows.
func (t *Translator) RowsIn(version uint32, table schema.Slot, id string, r *Record, src Source) []Row {
	return t.AsRows(t.Shape(version, table), Subject{id, r, src})
}

// AsRows returns the rows that one record of a source stands for.
func (t *Translator) AsRows(sh *Shape, of Subject) []Row {
	doc, untranslated := t.DocumentOf(sh, of)
	if sh.Source.Kind == schema.Items {
		rows := sh.itemRows(of.ID, doc[schema.ItemsField])
		for _, u := range untranslated {
			index, field, inItem := strings.Cut(strings.TrimPrefix(u.Field, schema.ItemsField+"."), ".")
			if i, _ := strconv.Atoi(index); inItem && i < len(rows) {
				rows[i].Untranslated = append(rows[i].Untranslated, Untranslated{field, u.Written})
			}
		}
		return rows
	}
	doc["id"] = sh.rowID(of)
	return []Row{{ID: sh.rowID(of), Document: doc, Untranslated: untranslated, Table: sh.Table, Record: of.ID}}
}

// rowID returns the id under which a record of a union shows. The oldest record that has an id keeps
// it, even while it is deleted, so that an edit which names a row cannot hit a newcomer.
func (sh *Shape) rowID(of Subject) string {
	if of.Src != nil && sh.composite.Kind == schema.Union && cmp.Or(sh.composite.Holder(of.ID, of.Src), sh) != sh {
		return of.ID + sh.PlaceMark()
	}
	return of.ID
}

// Holder returns the source that has the oldest record with an id, or nil.
func (c *Composite) Holder(id string, src Source) (oldest *Shape) {
	var born uint64
	for _, sh := range c.Sources {
		if r := src.Record(sh.Slot, id); r.Exists() && (oldest == nil || r.Born < born) {
			oldest, born = sh, r.Born
		}
	}
	return oldest
}

// PlaceMark ends the id of a union's row from this source, where an older record of another has the plain id.
func (sh *Shape) PlaceMark() string { return "@" + (&Row{Table: sh.Table}).place() }

func (sh *Shape) itemRows(record string, array any) (rows []Row) {
	shown, _ := array.([]any)
	for i := range shown {
		item, _ := shown[i].(items.Item)
		id := items.RowID(record, text(item["id"]))
		doc := map[string]any{sh.Source.Parent: record}
		for name := range sh.Shown[0].Def.Type.Of.Fields {
			doc[name] = item[name]
		}
		if doc["id"] = id; sh.Source.Position != "" {
			doc[sh.Source.Position] = float64(i)
		}
		rows = append(rows, Row{ID: id, Document: doc, Table: sh.Table, Record: record, Index: i})
	}
	return rows
}
