package drafts

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A fitter cuts edits down to what a catalog can take.
type fitter struct {
	epoch      uint64 // of the new cluster
	catalog    *schema.Catalog
	translator *lens.Translator
	left       map[string]int // how often each thing has been left out
}

// caller returns a version in whose name requests are taken.
func (f *fitter) caller() uint32 {
	for _, v := range f.catalog.Versions() {
		if !f.catalog.Retired(v.Number) {
			return v.Number
		}
	}
	return f.catalog.Head()
}

// fit returns what is left of an edit. If its version is gone, it is made at the nearest before that.
func (f *fitter) fit(e edit) model.Edit {
	v := nearest(f.catalog, e.Version)
	fitted := model.Edit{Version: v.Number, Seen: model.Cursor{Position: e.Seen, Epoch: f.epoch}, Ops: []lens.NamedOp{}}
	for _, op := range e.Ops {
		t := v.Table(op.Collection)
		if isLeftOut(op) {
			continue
		} else if t == nil {
			f.left["writes to "+op.Collection]++
			continue
		}
		set, base := map[string]any{}, map[string]any{}
		for path, written := range flatten(t, "", op.Set) {
			if f.holds(t, path, written) {
				set[path] = written
			} else if written != nil {
				f.left["values of "+t.Name+"."+path]++
			}
		}
		for path, seen := range flatten(t, "", op.Base) {
			if seen == nil || f.holds(t, path, seen) {
				base[path] = seen
			}
		}
		if op.Set, op.Base = set, base; op.Op != lens.Update.String() || len(set) > 0 || op.Parent != "" || op.Position != "" {
			f.translator.FillRequired(v.Number, &op)
			fitted.Ops = append(fitted.Ops, op)
		}
	}
	return fitted
}

// nearest returns a version, or else the nearest before it, or else the first.
func nearest(c *schema.Catalog, number uint32) *schema.Version {
	v := c.Versions()[0]
	for _, later := range c.Versions() {
		if later.Number <= number {
			v = later
		}
	}
	return v
}

// dropErased takes the values of erased fields out of some edits. The logs have lost them, but an earlier rewrite may have saved them.
func dropErased(c *schema.Catalog, edits []edit) {
	for _, e := range edits {
		for i := range e.Ops {
			op := &e.Ops[i]
			t := nearest(c, e.Version).Table(op.Collection)
			if t == nil {
				continue
			}
			isErased := func(path string, v any) bool {
				for _, f := range c.ErasedItemFields() {
					if t.Field(path) != nil && t.Field(path).Slot == f.Slot {
						schema.Remove(v, f.Path)
					}
				}
				return t.Field(path) != nil && slices.Contains(c.Erased(), t.Field(path).Slot)
			}
			op.Set, op.Base = flatten(t, "", op.Set), flatten(t, "", op.Base)
			maps.DeleteFunc(op.Set, isErased)
			maps.DeleteFunc(op.Base, isErased)
		}
	}
}

// counterparts returns the slots of a new draft that have the versions and the names of some old ones.
func counterparts(slots []schema.Slot, old, new *schema.Catalog) (found []schema.Slot) {
	for _, v := range new.Versions() {
		for i, def := range v.Slots {
			if slices.ContainsFunc(slots, func(s schema.Slot) bool { return s.Version() == v.Number && old.Slot(s).Name == def.Name }) {
				found = append(found, schema.MakeSlot(v.Number, i))
			}
		}
	}
	return found
}

func (f *fitter) holds(t *schema.Table, path string, v any) bool {
	field := t.Field(path)
	if field == nil {
		return false
	}
	def := f.catalog.Slot(field.Slot)
	raw, err := value.Encode(v)
	return err == nil && (def.Type.Holds(raw) || v == nil && def.Nullable())
}

// flatten returns the values of an op by their dotted paths, as far down as t has fields.
func flatten(t *schema.Table, prefix string, object map[string]any) map[string]any {
	flat := map[string]any{}
	for key, v := range object {
		path := prefix + key
		inner, nests := v.(map[string]any)
		if nests && slices.ContainsFunc(t.Fields, func(f schema.Field) bool { return strings.HasPrefix(f.Path, path+".") }) {
			maps.Copy(flat, flatten(t, path+".", inner))
		} else {
			flat[path] = v
		}
	}
	return flat
}

// renames says, for each version and each of its old tables, what things are called in the new draft.
type renames map[uint32]map[string]renamed

type renamed struct {
	old     *schema.Table
	name    string
	fields  map[string]string
	guessed []string
}

// A named is a table or a field, and the slot that it shows.
type named struct {
	name string
	slot schema.Slot
}

func findRenames(old, new *schema.Catalog) renames {
	all := renames{}
	for _, was := range old.Versions() {
		is := new.Version(was.Number)
		if is == nil {
			continue
		}
		all[was.Number] = map[string]renamed{}
		tables, guessed := pairUp(old, new, tablesOf(was), tablesOf(is))
		for i := range was.Tables {
			t := &was.Tables[i]
			name, ok := tables[t.Name]
			if t.List != nil && !ok { // a list follows its parent
				name = all[was.Number][was.ParentOf(t).Name].name + "." + t.List.Path
			}
			if is.Table(name) == nil {
				continue
			}
			r := renamed{old: t, name: name}
			if slices.Contains(guessed, t.Name) {
				r.guessed = append(r.guessed, fmt.Sprintf("%s is taken to be %s", t.Name, name))
			}
			var respelt []string
			r.fields, respelt = pairUp(old, new, fieldsOf(t), fieldsOf(is.Table(name)))
			for _, path := range respelt {
				r.guessed = append(r.guessed, fmt.Sprintf("%s.%s is taken to be %[1]s.%[3]s", name, path, r.fields[path]))
			}
			all[was.Number][t.Name] = r
		}
	}
	return all
}

func tablesOf(v *schema.Version) (all []named) {
	for _, t := range v.Tables {
		all = append(all, named{t.Name, t.Identity()})
	}
	return all
}

func fieldsOf(t *schema.Table) (all []named) {
	for _, f := range t.Fields {
		all = append(all, named{f.Path, f.Slot})
	}
	return all
}

// pairUp returns the new name of each thing that has one: where the same step introduced both, or else
// the same name, or else a name that corrects a misspelling. It lists the old names of the last kind.
// A lens's field is never guessed at, since depth_m that becomes depth_mm means something else.
func pairUp(old, new *schema.Catalog, was, is []named) (names map[string]string, guessed []string) {
	computed := func(c *schema.Catalog, slot schema.Slot) bool {
		return slices.ContainsFunc(c.Version(slot.Version()).Lenses, func(l schema.Lens) bool { return slices.Contains(l.Introduces, slot) })
	}
	rules := []func(a, b named) bool{
		func(a, b named) bool {
			return a.slot.Version() == b.slot.Version() && old.Slot(a.slot).Name == new.Slot(b.slot).Name
		},
		func(a, b named) bool { return a.name == b.name },
		func(a, b named) bool {
			return a.slot.Version() == b.slot.Version() && !computed(old, a.slot) && !computed(new, b.slot) &&
				old.Slot(a.slot).Type.Kind == new.Slot(b.slot).Type.Kind && migration.Nearest(a.name, []string{b.name}) != ""
		},
	}
	names = map[string]string{}
	for i, matches := range rules {
		was = slices.DeleteFunc(was, func(a named) bool {
			at := slices.IndexFunc(is, func(b named) bool { return matches(a, b) })
			if at < 0 {
				return false
			} else if i == len(rules)-1 {
				guessed = append(guessed, a.name)
			}
			names[a.name] = is[at].name
			is = slices.Delete(is, at, at+1)
			return true
		})
	}
	return names, guessed
}

// apply puts edits into the new names. Whatever has none keeps its own.
func (all renames) apply(edits []edit) {
	for _, e := range edits {
		for i := range e.Ops {
			op := &e.Ops[i]
			if r, ok := all[e.Version][op.Collection]; ok {
				op.Collection, op.Set, op.Base = r.name, r.respell(op.Set), r.respell(op.Base)
			}
		}
	}
}

func (r renamed) respell(object map[string]any) map[string]any {
	flat := flatten(r.old, "", object)
	respelt := maps.Clone(flat)
	maps.DeleteFunc(respelt, func(path string, _ any) bool { return r.fields[path] != "" })
	for old, new := range r.fields {
		if v, ok := flat[old]; ok {
			respelt[new] = v
		}
	}
	return respelt
}

// guesses says in words which names were taken for corrections.
func (all renames) guesses() (lines []string) {
	for _, tables := range all {
		for _, r := range tables {
			lines = append(lines, r.guessed...)
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
