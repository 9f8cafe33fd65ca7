package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Ana changes a city from Leeds to York, over Bo's unseen Hull, and then back to Leeds. As one cell her two writes
// would leave the city alone, so Hull would return, although her write is the last and Bo has been told that he lost.
// Only a lens knows the parts of a value, and applying an edit runs none. So two writes become one cell only if the
// second plainly takes back nothing of the first.

// takesBack reports whether a contested cell, which goes from middle to last, must stay apart from its author's last one, which
// started at first. Where rules merge all of it, the two are better as one: to type a word and delete it again should leave alone
// a colleague's unseen copy. But a member that is put back into a set must be there, even if a colleague has removed it too.
// So must a word, which the record may never have held if it first came from a rejected edit.
func (t *Translator) takesBack(c *Cell, first, middle, last any) bool {
	kind, isSet, isWords := t.slot(c.Slot).def.Type.Kind, false, false
	hasIDs := func(k Contest) bool { return t.slot(k.Slot) != nil && t.slot(k.Slot).def.Type.Keyed }
	if slices.ContainsFunc(c.Merge.Contested, hasIDs) && replacesItem(first, middle, last) {
		return true
	}
	for _, k := range c.Merge.Contested {
		if k.Slot != c.Slot && c.ownRule() != Last {
			continue
		} else if s := t.slot(k.Slot); k.Rule == Last || k.Rule == rebasing || s == nil || s.def.Type.Keyed {
			return mayTakeBack(kind, first, middle, last)
		}
		isSet, isWords = isSet || k.Rule == Members || k.Rule == List, isWords || k.Rule == Text
	}
	return isSet && !onlyRemoves(middle, last) && mayTakeBack(kind, first, middle, last) || isWords && putsBack(text(first), text(middle), text(last))
}

// cutsOwnAddition reports whether the write removes a word or a member that its author's last cell added, and no colleague
// can have added that too. The record may have had that piece all along, if an edit that removed it was rejected, and one cell for both writes would
// leave it there. To type on or back within a word does not count, or each key would keep a cell.
func (w *write) cutsOwnAddition(cells []Cell) bool {
	rule, i := w.cell.ownRule(), w.lastOverwritten(cells, w.slot)
	if rule != Text && rule != Members || w.slot.def.Type.Keyed || i < 0 || cells[i].Slot != w.slot.id || !cells[i].contested() {
		return false
	}
	middle, last := w.cell.Base.Apply(w.cell.Value).Decode(), w.cell.Value.Decode()
	first, had, added := count(cells[i].Base.Apply(cells[i].Value).Decode()), count(middle), rewordingOf(text(middle), text(last)).added
	for key := range removedBy(&w.cell.Set) {
		isTyping := func(word string) bool {
			return strings.HasPrefix(word, text(key)) || strings.HasPrefix(text(key), word)
		}
		if had[key] > first[key] && !slices.ContainsFunc(added, isTyping) && !w.mayBeColleagues(cells, key, first[key]) {
			return true
		}
	}
	return false
}

// mayBeColleagues reports whether a colleague may have added a piece, of which the write's author began with so many copies. None has if
// the write has missed nothing. Nor has one if the last cell that it has missed may have more copies, and no unseen share accounts for them.
// If a lens spells a colleague's piece otherwise, that goes too, and she is told: see [write.listRespelled].
// A share that a merge has given to both sides shows only that both had the piece. After a stray, so does a forgotten addition, whose author is told.
func (w *write) mayBeColleagues(cells []Cell, key any, copies int) bool {
	i := len(cells) - 1
	for i >= 0 && cells[i].Position > w.from.Seen && !w.misses(&cells[i]) {
		i--
	}
	if i < 0 || !w.misses(&cells[i]) {
		return false
	}
	c := &cells[i]
	isTelling := !c.contested() && !w.mayRespell(c.Slot) && len(c.Value) <= allowanceBytes+allowanceFactor*len(w.cell.Value)
	if isTelling && count(c.Value.Decode())[key] <= copies {
		return true
	}
	return slices.ContainsFunc(w.shares, func(s Share) bool {
		if w.saw(&s.Stamp) || s.isAddition() != (w.cell.ownRule() == Text) {
			return false
		}
		pieces := count(s.Pieces.Decode())
		return (len(pieces) == 0 && w.stray == nil || pieces[key] > 0) &&
			!slices.ContainsFunc(cells, func(c Cell) bool { return c.Position == s.Position && c.Slot != s.Slot && w.overwrites(&c) })
	})
}

// putsBack reports whether the second of two changes to a text adds a word that the first removed.
func putsBack(first, middle, last string) bool {
	removed := rewordingOf(first, middle).removed
	return slices.ContainsFunc(rewordingOf(middle, last).added, func(word string) bool { return removed[word] > 0 })
}

// onlyRemoves reports whether a change adds no item to an array, or cuts one piece out of a text.
func onlyRemoves(was, now any) bool {
	if items, ok := was.([]any); ok {
		left, _ := now.([]any)
		return len(without(left, items)) == 0
	}
	left, _, _ := differences(text(now), text(was), text(was))
	return isText(was, now) && left == ""
}

// mayTakeBack reports whether a write from middle to last may put some part back as it was in first.
func mayTakeBack(kind schema.Kind, first, middle, last any) bool {
	switch kind {
	case schema.Array, schema.Map, schema.Object:
	case schema.String:
		if a, b, c := text(first), text(middle), text(last); a != b && b != c && a != c {
			return !isTyping(a, b, c)
		}
	default: // a time in seconds has parts, and so has a status that becomes two flags
		return !same(first, middle) && !same(middle, last)
	}
	return restores([]any{first}, middle, last)
}

// replacesItem reports whether one of two changes to an array adds an item with no id, and the other removes a different one.
// As one change they would look like a correction, and a colleague's change to the removed item would go to the new one.
func replacesItem(first, middle, last any) bool {
	a, _ := first.([]any)
	b, _ := middle.([]any)
	c, _ := last.([]any)
	lacksID := func(item any) bool { object, ok := item.(map[string]any); return ok && object["id"] == nil }
	return (len(b)-len(a))*(len(c)-len(b)) < 0 && slices.ContainsFunc(without(a, c), lacksID) && slices.ContainsFunc(without(c, a), lacksID)
}

// isText reports whether each value is a string or null.
func isText(values ...any) bool {
	return !slices.ContainsFunc(values, func(v any) bool { _, ok := v.(string); return !ok && v != nil })
}

// isTyping reports whether two changes to a text insert more and more in one place, or twice replace one word among others
// and bring back none of its characters. A word may have parts too, as "10x20x30" has.
func isTyping(first, middle, last string) bool {
	a, b, c := differences(first, middle, last)
	isWord := len(a) < len(first) && strings.Trim(a+b+c, wordCharacters) == ""
	return a == "" && strings.HasPrefix(c, b) || isWord && !strings.ContainsFunc(wordCharacters, func(r rune) bool { return strings.ContainsRune(a, r) && strings.ContainsRune(c, r) })
}

const wordCharacters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"

// differences returns three texts without the characters that all share at the start, and then at the end.
func differences(first, middle, last string) (_, _, _ string) {
	a, b, c := []rune(first), []rune(middle), []rune(last)
	for min(len(a), len(b), len(c)) > 0 && a[0] == b[0] && b[0] == c[0] {
		a, b, c = a[1:], b[1:], c[1:]
	}
	for min(len(a), len(b), len(c)) > 0 && a[len(a)-1] == b[len(b)-1] && b[len(b)-1] == c[len(c)-1] {
		a, b, c = a[:len(a)-1], b[:len(b)-1], c[:len(c)-1]
	}
	return string(a), string(b), string(c)
}

// restores reports whether a change from was to now may bring back one of some earlier values, or an item or a member of one.
func restores(earlier []any, was, now any) bool {
	if earlier = without(earlier, []any{was}); len(earlier) == 0 || same(was, now) {
		return false
	} else if len(without([]any{now}, earlier)) == 0 {
		return true
	}
	switch was := was.(type) {
	case map[string]any:
		now, _ := now.(map[string]any)
		return restoresMember(earlier, was, now)
	case []any:
		now, _ := now.([]any)
		return restoresItem(earlier, was, now)
	}
	return false
}

func restoresMember(earlier []any, was, now map[string]any) bool {
	members := map[string][]any{}
	for _, v := range earlier {
		object, _ := v.(map[string]any)
		for key, member := range object {
			members[key] = append(members[key], member)
		}
	}
	keys := map[string]any{}
	maps.Copy(keys, was)
	maps.Copy(keys, now)
	for key := range keys {
		if len(members[key]) < len(earlier) {
			members[key] = append(members[key], nil) // one of them lacks it
		}
		if restores(members[key], was[key], now[key]) {
			return true
		}
	}
	return false
}

func restoresItem(earlier, was, now []any) bool {
	var gone []any
	for _, v := range earlier {
		items, _ := v.([]any)
		gone = append(gone, items...)
	}
	gone, removed, added := without(gone, was), without(was, now), without(now, was)
	switch {
	case len(gone) == 0 || len(added) == 0:
		return false
	case len(removed) == 0:
		return len(without(added, gone)) < len(added)
	}
	return len(removed) > 1 || len(added) > 1 || restores(gone, removed[0], added[0])
}

// without returns the items that are not among others.
func without(items, others []any) []any {
	encode := func(item any) value.Raw { raw, _ := value.Encode(item); return raw } // it came from a cell
	known := make(map[value.Raw]bool, len(others))
	for _, item := range others {
		known[encode(item)] = true
	}
	return slices.DeleteFunc(slices.Clone(items), func(item any) bool { return known[encode(item)] })
}
