package pending

import (
	"reflect"
	"slices"
	"weak"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A save is compared with its Base. So a second save from the same Base cannot take back what the first has changed, and would add
// its new items again.

// recentSaves is how many of the fields that forms have changed a space remembers.
const recentSaves = 256

// A savedField is one that an edit has changed from a Base.
type savedField struct {
	lens.Saved
	form   weak.Pointer[byte]
	record lens.Name
	by     *Edit
}

func isSame(a, b any) bool {
	x, _ := value.Encode(a)
	y, _ := value.Encode(b)
	return x == y
}

func (s *Space) noteSave(e *Edit, n *lens.NamedOp) {
	if n.Base == nil {
		return
	}
	for _, f := range s.device.t.SavedBy(e.Version, n) {
		if f.Value != f.Base {
			s.saved = append(s.saved[max(0, len(s.saved)+1-recentSaves):], savedField{f, weak.Make(identityOf(n.Base)), lens.Name{Collection: n.Collection, ID: n.ID}, e})
		}
	}
}

// checkResave refuses an op that would not leave a field as it gives it, because an earlier save from that very map has changed it.
func (s *Space) checkResave(version uint32, n *lens.NamedOp) error {
	last := map[string]lens.Saved{}
	for _, f := range s.saved {
		if n.Base != nil && f.record == (lens.Name{Collection: n.Collection, ID: n.ID}) && f.form.Value() == identityOf(n.Base) && (f.by.Verdict == nil || f.by.Verdict.Code == "") {
			last[f.Path] = f.Saved
		}
	}
	if len(last) == 0 {
		return nil
	}
	present, isMet := *n, map[string]bool{}
	present.Base, _ = s.device.t.Get(version, n.Collection, n.ID, s)
	for _, f := range s.device.t.SavedBy(version, &present) {
		isMet[f.Path] = f.Value == f.Base
	}
	for _, f := range s.device.t.SavedBy(version, n) {
		earlier, isSaved := last[f.Path]
		if !isSaved || earlier.Base != f.Base || isMet[f.Path] && f.Value == f.Base { // the app may have put its saved values in the map
			continue
		} else if !goesOn(f.Base.Decode(), earlier.Value.Decode(), f.Value.Decode(), f.Doubles) {
			return &lens.Error{Code: lens.Invalid, Reason: "a save from this Base has changed the record, so pass the values that were saved in its place"}
		}
	}
	return nil
}

// goesOn reports whether a later value takes back nothing of a saved one, and adds no item again where that doubles it.
func goesOn(base, saved, later any, doubles bool) bool {
	if isSame(saved, base) || isSame(later, base) {
		return isSame(saved, base)
	} else if later == nil && base != nil { // it clears the whole
		return true
	}
	switch saved := saved.(type) {
	case map[string]any:
		was, _ := base.(map[string]any)
		is, _ := later.(map[string]any)
		for _, members := range []map[string]any{was, saved} {
			for key := range members {
				if !goesOn(was[key], saved[key], is[key], doubles) {
					return false
				}
			}
		}
	case []any:
		was, _ := base.([]any)
		is, _ := later.([]any)
		return itemsGoOn(was, saved, is, doubles)
	}
	return true
}

func itemsGoOn(base, saved, later []any, doubles bool) bool {
	if len(base) == len(saved) && len(base) == len(later) && slices.ContainsFunc(base, isObject) { // they have been changed in place
		for i := range base {
			if !goesOn(base[i], saved[i], later[i], doubles) {
				return false
			}
		}
		return true
	}
	inBase, inSaved, inLater := countItems(base), countItems(saved), countItems(later)
	for item, count := range inBase {
		if inSaved[item] < min(count, inLater[item]) {
			return false
		}
	}
	for item, count := range inSaved {
		if count > inBase[item] && (inLater[item] < count || doubles && item.id == "") {
			return false
		}
	}
	return true
}

func isObject(v any) bool { return reflect.ValueOf(v).Kind() == reflect.Map }

// An item is known by its id, or else by its value.
type item struct {
	id    string
	value value.Raw
}

func countItems(array []any) map[item]int {
	counts := map[item]int{}
	for _, v := range array {
		var it item
		members, _ := v.(map[string]any)
		if it.id, _ = members["id"].(string); it.id == "" {
			it.value, _ = value.Encode(v)
		}
		counts[it]++
	}
	return counts
}
