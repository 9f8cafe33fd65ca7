package lens

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// figures are what a field or an entry was on a form, what that very form is known to have saved, the base with which its save is
// compared, and what it is now saved as. Each is decoded from its canonical form.
type figures struct{ was, own, base, is any }

func (v figures) each(part func(any) any) figures {
	return figures{part(v.was), part(v.own), part(v.base), part(v.is)}
}

// WithRepeatedSums returns what a form showed of a field, with the new figures that its save leaves unwritten because a base has them
// already. It leaves out those that the form itself has saved, and reports whether there are any others.
func (t *Translator) WithRepeatedSums(version uint32, f *Saved, own, base any) (any, bool) {
	v := figures{f.Base.Decode(), own, base, f.Value.Decode()}
	if f.list != nil {
		return t.repeatedIn(version, f.list, v)
	}
	return v.is, f.Rule == schema.MergeSum && v.isRepeat()
}

func (v figures) isRepeat() bool {
	return reflect.DeepEqual(v.base, v.is) && !reflect.DeepEqual(v.was, v.is) && !reflect.DeepEqual(v.own, v.is) && v.is != nil
}

// repeatedIn does the same for a list or one of its entries.
func (t *Translator) repeatedIn(version uint32, list *Shape, v figures) (_ any, isFound bool) {
	if entries, ok := v.was.([]any); ok {
		entries = slices.Clone(entries)
		for at, entry := range entries {
			if with, ok := t.repeatedIn(version, list, v.each(func(all any) any { return entryLike(all, entry, at) })); ok {
				entries[at], isFound = with, true
			}
		}
		return entries, isFound
	}
	entry, isEntry := v.was.(map[string]any)
	if !isEntry {
		return v.was, false
	}
	at := func(path string) figures {
		return v.each(func(each any) any { object, _ := each.(map[string]any); return ValueAt(object, path) })
	}
	for _, f := range list.Shown {
		if t.MergeRule(f.Slot, version) == schema.MergeSum && at(f.Path).isRepeat() {
			entry, isFound = WithValue(entry, f.Path, at(f.Path).is), true
		}
	}
	for _, inner := range list.Lists {
		if with, ok := t.repeatedIn(version, inner, at(inner.List.Path)); ok {
			entry, isFound = WithValue(entry, inner.List.Path, with), true
		}
	}
	return entry, isFound
}

// entryLike returns the entry of a list that has the id of another, or else its place if that has none.
func entryLike(list, other any, at int) any {
	idOf := func(entry any) string {
		object, _ := entry.(map[string]any)
		id, _ := object["id"].(string)
		return id
	}
	entries, _ := list.([]any)
	if id := idOf(other); id != "" {
		at = slices.IndexFunc(entries, func(entry any) bool { return idOf(entry) == id })
	}
	if at < 0 || at >= len(entries) {
		return nil
	}
	return entries[at]
}
