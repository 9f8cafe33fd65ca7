package reference

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file says when a write may take back part of the one before it, as section 8.2 of the spec does.

func (t *Translator) takesBack(c *cell, first any) bool {
	deciding, kind := c.starts()[1:], t.slot(c.slot).Type.Kind
	if slices.ContainsFunc(slices.Collect(maps.Keys(c.contested)), func(s schema.Slot) bool { return t.slot(s).Type.Keyed }) && replacesItem(first, c.base, c.value) {
		return true
	} else if c.contested[c.slot] != "" {
		deciding = []schema.Slot{c.slot}
	}
	if slices.ContainsFunc(deciding, func(s schema.Slot) bool {
		return c.contested[s] == "" || c.contested[s] == rebasing || t.slot(s).Type.Keyed
	}) {
		return mayTakeBack(kind, first, c.base, c.value)
	}
	isSet := func(s schema.Slot) bool {
		return c.contested[s] == schema.MergeSet || c.contested[s] == schema.MergeList
	}
	cut := characters(c.value, c.base, c.base)
	onlyRemoves := len(cut) == 3 && differences(cut[0], cut[1], cut[2])[0] == ""
	if was, ok := c.base.([]any); ok {
		now, _ := c.value.([]any)
		onlyRemoves = len(lacking(now, was)) == 0
	}
	if last, ok := c.value.(string); ok && slices.ContainsFunc(deciding, func(s schema.Slot) bool { return c.contested[s] == schema.MergeText }) {
		had, has := pieces(first), pieces(c.base)
		for word, n := range pieces(last) {
			if has[word] < min(n, had[word]) {
				return true
			}
		}
	}
	return slices.ContainsFunc(deciding, isSet) && !onlyRemoves && mayTakeBack(kind, first, c.base, c.value)
}

// replacesItem reports whether one of two changes lengthens an array and the other shortens it, so that an object with no id has gone and another has come.
func replacesItem(first, middle, last any) bool {
	was, _ := first.([]any)
	between, _ := middle.([]any)
	now, _ := last.([]any)
	hasStranger := func(items []any) bool {
		return slices.ContainsFunc(items, func(item any) bool { fields, ok := item.(map[string]any); return ok && fields["id"] == nil })
	}
	turns := len(between) > max(len(was), len(now)) || len(between) < min(len(was), len(now))
	return turns && hasStranger(lacking(was, now)) && hasStranger(lacking(now, was))
}

// heldLaunch is the launch under which a server applies held edits.
const heldLaunch = 1<<53 - 1

// mayBeColleagues returns a test of whether a colleague may have added a piece, of which the author of c began with so many copies.
func (r *record) mayBeColleagues(t *Translator, c *cell, met []*cell, from *Origin) func(piece string, copies int) bool {
	return func(piece string, copies int) bool {
		for _, m := range slices.Backward(met) {
			if m.Position > from.Seen && (!from.Saw(m.Stamp) || m.with != nil && !from.Saw(*m.withFor(from))) {
				isTelling := m.contested == nil && !t.mayRespell(m.slot, c.slot, from) && sizeOf(m.value) <= 2048+8*sizeOf(c.value)
				return isTelling && pieces(m.value)[piece] <= copies || r.addedUnseen(t, c, piece, from)
			}
		}
		return false
	}
}

// addedUnseen reports whether a write that the author of c had not seen has added a piece, given as JSON.
func (r *record) addedUnseen(t *Translator, c *cell, piece string, from *Origin) bool {
	counts := func(stamp Stamp, slot schema.Slot) bool {
		return !from.Saw(stamp) && slices.Contains(t.marks(c.slot), slot) && !slices.ContainsFunc(r.alive, func(other *cell) bool {
			return other.Position == stamp.Position && other.slot != slot && slices.Contains(t.marks(c.slot), other.slot)
		})
	}
	if c.contested[c.slot] == schema.MergeText {
		return slices.ContainsFunc(r.additions, func(a addition) bool {
			return (a.words == nil && r.strayFor(t, c, from) == nil || a.words[piece] > 0) && counts(a.Stamp, a.slot)
		})
	}
	return slices.ContainsFunc(r.shares, func(s share) bool { return s.piece == piece && counts(s.Stamp, s.slot) })
}

// cutsOwnAddition reports whether a write removes a piece which an earlier cell added and no colleague did, other than by typing within it.
func (t *Translator) cutsOwnAddition(c, earlier *cell, isColleagues func(piece string, copies int) bool) bool {
	if rule := c.contested[c.slot]; rule != schema.MergeText && rule != schema.MergeSet || t.slot(c.slot).Type.Keyed {
		return false
	}
	first, middle, last := pieces(earlier.base), pieces(c.base), pieces(c.value)
	for cut, n := range middle {
		isTyping := false
		for word, m := range last {
			a, b := strings.TrimSuffix(cut, `"`), strings.TrimSuffix(word, `"`)
			isTyping = isTyping || c.contested[c.slot] == schema.MergeText && m > middle[word] && (strings.HasPrefix(a, b) || strings.HasPrefix(b, a))
		}
		if n > first[cut] && n > last[cut] && !isTyping && !isColleagues(cut, first[cut]) {
			return true
		}
	}
	return false
}

// characters cuts up those of some values that are strings or null.
func characters(values ...any) (texts [][]string) {
	for _, v := range values {
		if text, ok := v.(string); ok || v == nil {
			texts = append(texts, strings.Split(text, ""))
		}
	}
	return texts
}

var oneWord = regexp.MustCompile(`^[A-Za-z0-9]*$`)

func mayTakeBack(kind schema.Kind, first, middle, last any) bool {
	if !slices.Contains([]schema.Kind{schema.String, schema.Array, schema.Map, schema.Object}, kind) {
		return !reflect.DeepEqual(first, middle) && !reflect.DeepEqual(middle, last)
	}
	texts := characters(first, middle, last)
	if len(texts) < 3 || slices.Equal(texts[0], texts[1]) || slices.Equal(texts[1], texts[2]) || slices.Equal(texts[0], texts[2]) {
		return restores([]any{first}, middle, last)
	}
	whole := strings.Join(texts[0], "")
	d := differences(texts[0], texts[1], texts[2])
	typesOn := d[0] == "" && strings.HasPrefix(d[2], d[1])
	return !typesOn && (d[0] == whole || !oneWord.MatchString(d[0]+d[1]+d[2]) || strings.ContainsAny(d[0], d[2]))
}

func differences(a, b, c []string) [3]string {
	for range 2 { // the start, and then the end
		for len(a) > 0 && len(b) > 0 && len(c) > 0 && a[0] == b[0] && a[0] == c[0] {
			a, b, c = a[1:], b[1:], c[1:]
		}
		slices.Reverse(a)
		slices.Reverse(b)
		slices.Reverse(c)
	}
	return [3]string{strings.Join(a, ""), strings.Join(b, ""), strings.Join(c, "")}
}

func restores(earlier []any, was, now any) bool {
	if earlier = lacking(earlier, []any{was}); len(earlier) == 0 || reflect.DeepEqual(was, now) {
		return false
	} else if has(earlier, now) {
		return true
	}
	member := func(v any, key string) any { object, _ := v.(map[string]any); return object[key] }
	items := func(v any) []any { array, _ := v.([]any); return array }
	if object, ok := was.(map[string]any); ok {
		other, _ := now.(map[string]any)
		return slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(object)), maps.Keys(other)), func(key string) bool {
			var members []any
			for _, v := range earlier {
				members = append(members, member(v, key))
			}
			return restores(members, object[key], other[key])
		})
	} else if _, ok := was.([]any); !ok {
		return false
	}
	var gone []any
	for _, v := range earlier {
		gone = append(gone, lacking(items(v), items(was))...)
	}
	removed, added := lacking(items(was), items(now)), lacking(items(now), items(was))
	if len(gone) == 0 || len(added) == 0 || len(removed) == 0 {
		return slices.ContainsFunc(added, func(item any) bool { return has(gone, item) })
	}
	return len(removed) > 1 || len(added) > 1 || restores(gone, removed[0], added[0])
}

func lacking(items, others []any) []any {
	return slices.DeleteFunc(slices.Clone(items), func(item any) bool { return has(others, item) })
}
