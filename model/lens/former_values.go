package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// MayRepeatFormerView reports whether some ops may send back a value that only the former lenses showed in their records in a space.
// It errs towards yes, and so does not ask which item of a list had the value.
func (t *Translator) MayRepeatFormerView(former *Translator, version uint32, named []NamedOp, src Space) bool {
	if former.version(version) == nil {
		return false
	}
	wrong := formerValues{}
	for _, n := range named {
		was, _ := former.Get(version, n.Collection, n.ID, src)
		is, _ := t.Get(version, n.Collection, n.ID, src)
		if !wrong.note("", was, is) {
			return true
		}
	}
	return slices.ContainsFunc(named, func(n NamedOp) bool { return wrong.areIn("", n.Set) })
}

// formerValues has those that an amendment has changed. All the items of a list have one path.
type formerValues map[valueAtPath]bool

type valueAtPath struct {
	path string
	raw  value.Raw
}

// note adds the values in which a former view differs from the present one. It reports false if the two differ in more than
// plain values, as when the former lacked one, which a save would send back by leaving it out.
func (f formerValues) note(path string, was, is any) (ok bool) {
	switch was := was.(type) {
	case nil:
		return is == nil
	case map[string]any:
		is, _ := is.(map[string]any)
		keys := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
		slices.Sort(keys)
		return !slices.ContainsFunc(slices.Compact(keys), func(key string) bool { return !f.note(path+"."+key, was[key], is[key]) })
	case []any:
		is, _ := is.([]any)
		ok = len(was) == len(is)
		for i := 0; ok && i < len(was); i++ {
			ok = f.note(path, was[i], is[i])
		}
		return ok
	}
	if !equal(was, is) {
		f[valueAtPath{path, encoded(was)}] = true
	}
	return true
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
	return f[valueAtPath{path, encoded(sent)}]
}
