package lens

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Untranslated names a field that a version cannot show because a lens failed, and gives what was written.
type Untranslated struct {
	Field   string       `json:"field"`   // its path; in a list, "photos.0.url"
	Written []NamedWrite `json:"written"` // the cells that the field depends on, in log order
}

// A Source holds the records of one space.
type Source interface {
	// Record returns a record, or nil.
	Record(table schema.Slot, id string) *Record
	// Children ranges, in any order, over the records of table whose link slot holds parent. It may
	// yield others of the table too.
	Children(table, link schema.Slot, parent string) iter.Seq2[string, *Record]
}

// withIDs is a space whose views keep the hidden ids of their items.
type withIDs struct{ Space }

// WithIDs returns a space whose documents keep the hidden ids of their items, as a draft needs them. Rows never do.
func WithIDs(src Space) Space { return withIDs{src} }

// View returns the fields of one record as a version sees them, with its id but without its lists.
// It returns nil if the version has no such table. Here and below, a table is given by its
// [schema.Table.Identity]. src may be nil, and a formula then finds no other records.
func (t *Translator) View(
	version uint32, table schema.Slot, id string, r *Record, src Source,
) (map[string]any, []Untranslated) {
	sh := t.Shape(version, table)
	if sh == nil {
		return nil, nil
	}
	return t.ViewOf(sh, Subject{id, r, src})
}

// ViewOf returns the fields of a record, without its lists.
func (t *Translator) ViewOf(sh *Shape, of Subject) (map[string]any, []Untranslated) {
	fields := make(map[string]any, 1+len(sh.Shown)+len(sh.Lists))
	fields["id"] = of.ID
	if sh.Part != nil && sh.Part.Owner != "" {
		fields[sh.Part.Owner] = of.ID
	}
	return fields, t.read(sh, of, sh.Shown, fields)
}

// read folds a record, and puts some of the fields of sh into an object.
func (t *Translator) read(sh *Shape, of Subject, fields []*Field, into map[string]any) (untranslated []Untranslated) {
	cells := t.started(sh.formulas, of)
	f := t.fold(sh.graph, sh.shown, cells)
	defer f.release()
	for _, field := range fields {
		got := f.values[field.Index]
		got.Value = sh.Display(field, got.Value, of.Born)
		if _, keeps := of.Src.(withIDs); !keeps || sh.holdsRows() {
			got.Value = field.Bare(got.Value)
		}
		put(into, field.keys, got.Value)
		if !got.Untranslated {
			untranslated = append(untranslated, t.gaps(field, f, cells)...)
			continue
		}
		if written := t.blame(field.Slot, of.Cells); written != nil { // else nobody wrote what failed
			untranslated = append(untranslated, Untranslated{field.Path, written})
		}
	}
	return untranslated
}

// Display returns what a field shows when its slot holds v. A stand-in for null is only shown, and no lens receives it.
func (sh *Shape) Display(f *Field, v any, born uint64) any {
	if v == nil && f.Def.Required {
		return f.Def.Type.Zero()
	} else if v == nil && f.ID == sh.Position && born != 0 {
		return BornKey(born)
	}
	return v
}

// blame returns the writes on which a slot depends.
func (t *Translator) blame(target *Slot, cells []Cell) (written []NamedWrite) {
	for _, c := range t.dependencies(target, cells) {
		written = append(written, t.NameWrite(&c.Stamp, c.Set))
	}
	return written
}

// NameWrite names a write as its writer did. Its value may be empty.
func (t *Translator) NameWrite(by *Stamp, set Set) NamedWrite {
	w := NamedWrite{Position: by.Position, Version: by.Version, Subject: by.Subject, Author: by.Author, DeviceTime: by.When()}
	if s := t.Slot(set.Slot); s != nil {
		// A merged value may be in a slot that its writer's version does not have.
		if w.Field = cmp.Or(t.pathIn(by.Version, s), t.pathIn(s.ID.Version(), s)); set.Value != "" {
			w.Value = s.Bare(set.Value.Decode())
		}
	}
	return w
}

// pathIn returns the path that a version gives a slot, or "".
func (t *Translator) pathIn(version uint32, s *Slot) (path string) {
	for _, sh := range t.shapesOf(version, s.Def.Table) {
		if f := sh.BySlot[s.ID]; f != nil && !f.hidden {
			return f.Path
		} else if f != nil {
			path = f.Path
		}
	}
	return path
}

// put sets a path in an object, making the objects on the way.
func put(object map[string]any, keys []string, v any) {
	for _, key := range keys[:len(keys)-1] {
		inner, ok := object[key].(map[string]any)
		if !ok {
			inner = map[string]any{}
			object[key] = inner
		}
		object = inner
	}
	object[keys[len(keys)-1]] = v
}

// Document returns a record as a version sees it, with its lists, or nil unless it is visible.
func (t *Translator) Document(
	version uint32, table schema.Slot, id string, r *Record, src Source,
) (map[string]any, []Untranslated) {
	if !t.Visible(version, table, id, r, src) {
		return nil, nil
	}
	return t.DocumentOf(t.Shape(version, table), Subject{id, r, src})
}

// DeletedDocument returns a record as a version would see it once it was restored. It returns nil
// unless the record is deleted, or hidden by one that is.
func (t *Translator) DeletedDocument(
	version uint32, table schema.Slot, id string, r *Record, src Source,
) (map[string]any, []Untranslated) {
	sh, of := t.Shape(version, table), Subject{id, r, src}
	if sh == nil || !t.IsDeleted(sh, of) {
		return nil, nil
	}
	return t.DocumentOf(sh, of)
}

// IsDeleted reports whether a record would be in a collection, but for its own delete or a parent's.
func (t *Translator) IsDeleted(sh *Shape, of Subject) bool {
	r := of.Record
	return r.Exists() && t.Meets(sh, of) &&
		(r.Deleted() || sh.hiddenByParents(r, of.Src) || sh.Part != nil && sh.Whole.hiddenByParents(r, of.Src))
}

// DocumentOf returns the fields of a record, with its lists.
func (t *Translator) DocumentOf(sh *Shape, of Subject) (map[string]any, []Untranslated) {
	doc, untranslated := t.ViewOf(sh, of)
	for _, list := range sh.Lists {
		values := []any{}
		entries := t.Entries(list, of.ID, of.Src)
		if list.List.Form == schema.AsFirst {
			entries = entries[:min(len(entries), 1)]
		}
		for i, e := range entries {
			fields, inner := t.DocumentOf(list, e.Subject)
			if list.List.Scalar {
				values = append(values, fields[list.Shown[0].Path])
			} else {
				values = append(values, fields)
			}
			for _, u := range inner {
				untranslated = append(untranslated, Untranslated{entryPath(list.List, i, u.Field), u.Written})
			}
		}
		var shown any = values
		if list.List.Form == schema.AsFirst {
			shown = append(values, nil)[0]
		}
		put(doc, strings.Split(list.List.Path, "."), shown)
	}
	return doc, untranslated
}

func entryPath(list *schema.List, index int, field string) string {
	path := list.Path
	if list.Form != schema.AsFirst {
		path += "." + strconv.Itoa(index)
	}
	if list.Scalar {
		return path
	}
	return path + "." + field
}

// An Entry is one record of a list.
type Entry struct {
	Subject
	Order string
}

// Entries returns the entries that one parent's list shows, in order.
func (t *Translator) Entries(list *Shape, parent string, src Source) []Entry {
	var found []Entry
	for id, r := range src.Children(list.Slot, list.Link.Slot, parent) {
		of := Subject{id, r, src}
		if r.IsLive() && r.Text(list.Link.Slot) == parent && t.Meets(list, of) && !list.hiddenByRefs(r, src) {
			found = append(found, Entry{of, r.Position(list.List.Order)})
		}
	}
	slices.SortFunc(found, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.ID, b.ID))
	})
	return found
}
