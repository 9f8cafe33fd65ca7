package lens

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// Untranslated names a field that a version cannot show because a lens failed, and gives what was written.
type Untranslated struct {
	Field   string  `json:"field"`   // its path; in a list, "photos.0.url"
	Written []Write `json:"written"` // the cells that the field depends on, in log order
}

// A Write is a cell as its writer's version names it.
type Write struct {
	Position   uint64    `json:"position,omitempty"`
	Version    uint32    `json:"version"`
	Subject    string    `json:"subject,omitempty"`
	Author     string    `json:"author,omitempty"`
	DeviceTime time.Time `json:"deviceTime,omitzero"` // by the writer's clock, which may be wrong
	Field      string    `json:"field"`
	Value      any       `json:"value"`
}

// A Source holds the records of one space.
type Source interface {
	// Record returns a record, or nil.
	Record(table schema.Slot, id string) *Record
	// Children ranges, in any order, over the records of table whose link slot holds parent. It may
	// yield others of the table too.
	Children(table, link schema.Slot, parent string) iter.Seq2[string, *Record]
}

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
	f := t.fold(sh, cells)
	defer f.release()
	for _, field := range fields {
		got := f.states[field.index]
		if got.value == nil && field.def.Required {
			got.value = field.def.Type.Zero()
		} else if got.value == nil && field.id == sh.Position && of.Born != 0 {
			got.value = BornKey(of.Born)
		}
		put(into, field.keys, got.value)
		if !got.untranslated {
			untranslated = append(untranslated, t.gaps(field, f, cells)...)
			continue
		}
		if written := t.blame(field.slot, of.Cells); written != nil { // else nobody wrote what failed
			untranslated = append(untranslated, Untranslated{field.path, written})
		}
	}
	return untranslated
}

// blame returns the writes on which a slot depends.
func (t *Translator) blame(target *slot, cells []Cell) (written []Write) {
	for _, c := range t.dependencies([]*slot{target}, cells) {
		written = append(written, t.Write(c))
	}
	return written
}

// Write names a cell as its writer did.
func (t *Translator) Write(c Cell) Write {
	w := Write{Position: c.Position, Version: c.Version, Subject: c.Subject, Author: c.Author, DeviceTime: c.When()}
	if c.Value != "" {
		w.Value = c.Value.Decode()
	}
	if s := t.slot(c.Slot); s != nil {
		// The lost side of a conflict over a share is in the winner's slot, which its own version may not have.
		w.Field = cmp.Or(t.pathIn(c.Version, s), t.pathIn(s.id.Version(), s))
	}
	return w
}

// pathIn returns the path that a version gives a slot, or "".
func (t *Translator) pathIn(version uint32, s *slot) (path string) {
	for _, sh := range t.shapesOf(version, s.def.Table) {
		if f := sh.bySlot[s.id]; f != nil && !f.hidden {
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

// isDeleted reports whether a record would be in a collection, but for its own delete or a parent's.
func (t *Translator) isDeleted(sh *shape, of subject) bool {
	r := of.Record
	return r.Status() != Missing && t.meets(sh, of) &&
		(r.Deleted || sh.hiddenByParents(r, of.src) || sh.Part != nil && sh.whole.hiddenByParents(r, of.src))
}

func (t *Translator) document(sh *shape, of subject) (map[string]any, []Untranslated) {
	doc, untranslated := t.view(sh, of)
	for _, list := range sh.lists {
		values := []any{}
		items := t.items(list, of.id, of.src)
		if list.List.Form == schema.AsFirst {
			items = items[:min(len(items), 1)]
		}
		for i, item := range items {
			fields, inner := t.document(list, item.subject)
			if list.List.Scalar {
				values = append(values, fields[list.fields[0].path])
			} else {
				values = append(values, fields)
			}
			for _, u := range inner {
				untranslated = append(untranslated, Untranslated{itemPath(list.List, i, u.Field), u.Written})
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

func itemPath(list *schema.List, index int, field string) string {
	path := list.Path
	if list.Form != schema.AsFirst {
		path += "." + strconv.Itoa(index)
	}
	if list.Scalar {
		return path
	}
	return path + "." + field
}

type item struct {
	subject
	position string
}

// items returns the items that one parent's list shows, in order.
func (t *Translator) items(list *shape, parent string, src Source) []item {
	var found []item
	for id, r := range src.Children(list.Slot, list.Link.Slot, parent) {
		of := subject{id, r, src}
		if r.Status() == Live && r.Text(list.Link.Slot) == parent && t.meets(list, of) && !list.hiddenByRefs(r, src) {
			found = append(found, item{of, r.Position(list.List.Order)})
		}
	}
	slices.SortFunc(found, func(a, b item) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.id, b.id))
	})
	return found
}
