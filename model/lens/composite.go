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

// A composite is a collection that is computed from other collections when it is read, such as the union of two: see
// [schema.Source]. So it needs no storage, and no merge rule of its own. This file reads a composite, and lower_rows.go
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

// derivedMark starts an id that no app chose. Such an id is unique only within
// its record, so the row's id starts with that of the record.
const derivedMark = "~"

func isDerived(id string) bool { return strings.LastIndex(id, derivedMark) == 0 }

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
		if r := src.Record(sh.Slot, id); r.Exists() && (oldest == nil || r.Born < born) {
			oldest, born = sh, r.Born
		}
	}
	return oldest
}

func (sh *shape) placeMark() string { return "@" + (&Row{Table: sh.Table}).place() }

func (sh *shape) itemRows(record string, array any) (rows []Row) {
	shown, _ := array.([]any)
	for i := range shown {
		item, _ := shown[i].(items.Item)
		id := items.RowID(record, text(item["id"]))
		doc := map[string]any{sh.Source.Parent: record}
		for name := range sh.fields[0].Def.Type.Of.Fields {
			doc[name] = item[name]
		}
		if doc["id"] = id; sh.Source.Position != "" {
			doc[sh.Source.Position] = float64(i)
		}
		rows = append(rows, Row{ID: id, Document: doc, Table: sh.Table, Record: record, index: i})
	}
	return rows
}
