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
	sh := t.shape(version, table)
	if sh == nil {
		return nil, nil
	}
	return t.view(sh, subject{id, r, src})
}

func (t *Translator) view(sh *shape, of subject) (map[string]any, []Untranslated) {
	fields := make(map[string]any, 1+len(sh.fields)+len(sh.lists))
	fields["id"] = of.id
	if sh.Part != nil && sh.Part.Owner != "" {
		fields[sh.Part.Owner] = of.id
	}
	return fields, t.read(sh, of, sh.fields, fields)
}

// read folds a record, and puts some of the fields of sh into an object.
func (t *Translator) read(sh *shape, of subject, fields []*field, into map[string]any) (untranslated []Untranslated) {
	cells := t.started(sh.formulas, of)
	f := t.fold(sh.graph, sh.shown, cells)
	defer f.release()
	for _, field := range fields {
		got := f.values[field.Index]
		got.Value = sh.display(field, got.Value, of.Born)
		if _, keeps := of.src.(withIDs); !keeps || sh.holdsRows() {
			got.Value = field.Bare(got.Value)
		}
		put(into, field.keys, got.Value)
		if !got.Untranslated {
			untranslated = append(untranslated, t.gaps(field, f, cells)...)
			continue
		}
		if written := t.blame(field.Slot, of.Cells); written != nil { // else nobody wrote what failed
			untranslated = append(untranslated, Untranslated{field.path, written})
		}
	}
	return untranslated
}

// display returns what a field shows when its slot holds v. A stand-in for null is only shown, and no lens receives it.
func (sh *shape) display(f *field, v any, born uint64) any {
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
		if f := sh.bySlot[s.ID]; f != nil && !f.hidden {
			return f.path
		} else if f != nil {
			path = f.path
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
	return t.document(t.shape(version, table), subject{id, r, src})
}

// DeletedDocument returns a record as a version would see it once it was restored. It returns nil
// unless the record is deleted, or hidden by one that is.
func (t *Translator) DeletedDocument(
	version uint32, table schema.Slot, id string, r *Record, src Source,
) (map[string]any, []Untranslated) {
	sh, of := t.shape(version, table), subject{id, r, src}
	if sh == nil || !t.isDeleted(sh, of) {
		return nil, nil
	}
	return t.document(sh, of)
}

// isDeleted reports whether a record would be in a collection, but for its own delete or a parent's.
func (t *Translator) isDeleted(sh *shape, of subject) bool {
	r := of.Record
	return r.Exists() && t.meets(sh, of) &&
		(r.Deleted() || sh.hiddenByParents(r, of.src) || sh.Part != nil && sh.whole.hiddenByParents(r, of.src))
}

func (t *Translator) document(sh *shape, of subject) (map[string]any, []Untranslated) {
	doc, untranslated := t.view(sh, of)
	for _, list := range sh.lists {
		values := []any{}
		entries := t.entries(list, of.id, of.src)
		if list.List.Form == schema.AsFirst {
			entries = entries[:min(len(entries), 1)]
		}
		for i, e := range entries {
			fields, inner := t.document(list, e.subject)
			if list.List.Scalar {
				values = append(values, fields[list.fields[0].path])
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

// An entry is one record of a list.
type entry struct {
	subject
	position string
}

// entries returns the entries that one parent's list shows, in order.
func (t *Translator) entries(list *shape, parent string, src Source) []entry {
	var found []entry
	for id, r := range src.Children(list.Slot, list.Link.Slot, parent) {
		of := subject{id, r, src}
		if r.IsLive() && r.Text(list.Link.Slot) == parent && t.meets(list, of) && !list.hiddenByRefs(r, src) {
			found = append(found, entry{of, r.Position(list.List.Order)})
		}
	}
	slices.SortFunc(found, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.id, b.id))
	})
	return found
}
