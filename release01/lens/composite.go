package lens

import (
	"cmp"
	"iter"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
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
