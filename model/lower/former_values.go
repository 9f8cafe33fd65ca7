package lower

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// MayDependOnLenses reports whether it may matter that a program had read through some former lenses, and not the present ones.
// That is so if its ops have a value that only those showed, in whichever item. It is also so if such a value has been written since,
// because the corrected figure is then either sent back or typed over that write.
func MayDependOnLenses(t *lens.Translator, former *lens.Translator, author *Author, named []lens.NamedOp) bool {
	if !former.IsPublished(author.Version) {
		return false
	}
	wrong := formerValues{}
	for _, n := range named {
		shown, _ := former.Get(author.Version, n.Collection, n.ID, author.Past.Space)
		corrected, _ := t.Get(author.Version, n.Collection, n.ID, author.Past.Space)
		present, _ := t.Get(author.Version, n.Collection, n.ID, author.Space)
		if !wrong.note("", shown, corrected, present) {
			return true
		}
	}
	return slices.ContainsFunc(named, func(n lens.NamedOp) bool { return wrong.areIn("", n.Set) })
}

// formerValues has those that an amendment has changed. All the items of a list have one path.
type formerValues map[valueAtPath]bool

type valueAtPath struct {
	path string
	raw  value.Raw
}

// note adds the values in which a former view differs from the corrected one. It reports false if any of those has changed since,
// or if the views differ in more than plain values, as when the former lacked one, which a save sends back by leaving it out.
func (f formerValues) note(path string, shown, corrected, present any) (ok bool) {
	if equal(shown, corrected) {
		return true
	}
	switch shown := shown.(type) {
	case nil:
		return false
	case map[string]any:
		corrected, _ := corrected.(map[string]any)
		present, _ := present.(map[string]any)
		keys := map[string]any{}
		maps.Copy(keys, shown)
		maps.Copy(keys, corrected)
		for key := range keys {
			if !f.note(path+"."+key, shown[key], corrected[key], present[key]) {
				return false
			}
		}
		return true
	case []any:
		corrected, _ := corrected.([]any)
		present, _ := present.([]any)
		ok = len(shown) == len(corrected) && len(shown) == len(present)
		for i := 0; ok && i < len(shown); i++ {
			ok = f.note(path, shown[i], corrected[i], present[i])
		}
		return ok
	}
	f[valueAtPath{path, lens.Encoded(shown)}] = true
	return equal(corrected, present)
}

func (f formerValues) areIn(path string, sent any) bool {
	switch sent := sent.(type) {
	case map[string]any:
		for key, inner := range sent {
			if f.areIn(path+"."+key, inner) {
				return true
			}
		}
		return false
	case []any:
		return slices.ContainsFunc(sent, func(item any) bool { return f.areIn(path, item) })
	}
	return f[valueAtPath{path, lens.Encoded(sent)}]
}
