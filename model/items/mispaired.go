package items

import (
	"fmt"
	"reflect"
	"slices"
)

// Mispairs reports whether the lenses themselves speak against the way in which [Transplant] pairs the items of two translations.
// mistranslate returns what the wrong lenses would show where the right one shows a value. It is asked about one item at a time.
// Two items that differ are no pair if the lenses cannot be asked.
func Mispairs(shown, right any, mistranslate func(any) []any) bool {
	if reflect.DeepEqual(shown, right) {
		return false
	} else if array, isArray := shown.([]any); isArray {
		return mispairsItems(array, list(right), mistranslate)
	}
	plain, nested := Item{}, Item{}
	for name, part := range Open(right) {
		if list(part) != nil || Open(part) != nil {
			nested[name] = part
		} else {
			plain[name] = part
		}
	}
	for name, part := range nested {
		mistranslatePart := func(v any) (parts []any) {
			for _, view := range mistranslate(With(plain, name, v)) {
				parts = append(parts, Field(view, name))
			}
			return parts
		}
		if Mispairs(Field(shown, name), part, mistranslatePart) {
			return true
		}
	}
	return false
}

// maxCopies bounds the arrays of one item's copies with which a lens is tried.
const maxCopies = 64

func mispairsItems(shown, right []any, mistranslate func(any) []any) bool {
	// looks has what the wrong lenses make of each right item, unless they make its partner of it.
	looks, isHidden := make([][]any, len(right)), make([]bool, len(right))
	mistranslateItem := func(item any) (views []any, isLeftOut bool) {
		// A lens that fails on one item, such as that of a pair of coordinates, may take as many copies as the array has items.
		for _, copies := range []int{1, min(len(right), maxCopies)} {
			for _, view := range mistranslate(slices.Repeat([]any{item}, copies)) {
				array, isArray := view.([]any)
				views, isLeftOut = append(views, array...), isLeftOut || isArray && len(array) == 0
			}
			if len(views) > 0 || isLeftOut {
				break
			}
		}
		return views, isLeftOut
	}
	for at, item := range right {
		looks[at], isHidden[at] = mistranslateItem(item)
	}
	unexplained := map[string]bool{}
	for i, at := range counterparts(shown, right) {
		if at == Unpaired {
			continue
		}
		content, isUnchecked := contentOf(shown[i]), isHidden[at] || len(looks[at]) == 0 && len(right) > 1
		if slices.ContainsFunc(looks[at], func(look any) bool { return contentOf(look) == content }) {
			looks[at] = nil
		} else if unexplained[content] = true; isUnchecked && content != contentOf(right[at]) {
			return true
		}
		if Mispairs(shown[i], right[at], func(item any) []any { views, _ := mistranslateItem(item); return views }) {
			return true
		}
	}
	// An item that somebody typed is explained by none. One that another item explains has the wrong partner.
	return slices.ContainsFunc(slices.Concat(looks...), func(look any) bool { return unexplained[contentOf(look)] })
}

// contentOf returns a text that is the same for items with the same leaves.
func contentOf(item any) string { return fmt.Sprint(LeavesOf(item)) }
