package reference

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const spaces = "\t\n\v\f\r "

func split(l *schema.TextLens, whole string, parts []any) {
	if l.Pattern != nil {
		copy(parts, splitByPattern(l, whole))
		return
	}
	pieces := strings.Split(whole, l.Separator)
	if surplus := len(pieces) - len(parts); surplus > 0 {
		end := l.Rest + surplus + 1
		pieces = slices.Replace(pieces, l.Rest, end, strings.Join(pieces[l.Rest:end], l.Separator))
	}
	for i, piece := range pieces {
		if piece != "" || i == len(pieces)-1 {
			parts[i] = piece
		}
	}
}

func splitByPattern(l *schema.TextLens, whole string) []any {
	parts := make([]any, len(l.Groups))
	if match := l.Pattern.Match(whole); match != nil {
		for i, name := range l.Groups {
			if group := slices.Index(l.Pattern.Names(), name); match[2*group] < match[2*group+1] {
				parts[i] = whole[match[2*group]:match[2*group+1]]
			}
		}
		if keepsText(whole, format(l, parts)) {
			return parts
		}
	}
	clear(parts)
	parts[l.Rest] = whole
	return parts
}

// keepsText reports whether joined has every character of whole but spaces, in order.
func keepsText(whole, joined string) (kept bool) {
	for _, r := range whole {
		if strings.ContainsRune(spaces, r) {
			continue
		}
		if _, joined, kept = strings.Cut(joined, string(r)); !kept {
			return false
		}
	}
	return true
}

func join(l *schema.TextLens, parts []any) string {
	if l.Pattern == nil {
		return strings.Join(texts(leading(parts)), l.Separator)
	}
	for _, short := range []string{texts(parts)[l.Rest], prefix(l, leading(parts))} {
		if slices.Contains(parts, nil) && slices.Equal(splitByPattern(l, short), parts) {
			return short
		}
	}
	return format(l, parts)
}

func format(l *schema.TextLens, parts []any) string { return prefix(l, parts) + l.Literals[len(parts)] }

func prefix(l *schema.TextLens, parts []any) (whole string) {
	for i, text := range texts(parts) {
		whole += l.Literals[i] + text
	}
	return whole
}

// leading returns the parts up to the last that is not null.
func leading(parts []any) []any {
	for len(parts) > 0 && parts[len(parts)-1] == nil {
		parts = parts[:len(parts)-1]
	}
	return parts
}

// texts returns the parts, with "" for null.
func texts(parts []any) []string {
	all := make([]string, len(parts))
	for i, part := range parts {
		all[i], _ = part.(string)
	}
	return all
}

// writeBase writes a contested cell's base. Each whole is cut to agree with the parts in s.
func (t *Translator) writeBase(s slots, c *cell) slots {
	s = maps.Clone(s)
	s[c.slot] = held{value: c.base}
	t.carry(c.slot, func(l lens, up bool) {
		if l.version <= c.horizon && isCut(l, up) {
			t.recut(l, up, s, true)
		} else if l.version <= c.horizon {
			t.runAfresh(l, up, s)
		}
	})
	return s
}

func isCut(l lens, up bool) bool {
	return up && l.Kind == schema.Split || !up && l.Kind == schema.Merge
}

// recut runs a lens that cuts a whole. The result agrees with the parts in s, always or only if those are odd.
func (t *Translator) recut(l lens, up bool, s slots, always bool) {
	from, to := l.sides(up)
	like, best := make([]any, len(to)), make([]any, len(to))
	for i, slot := range to {
		like[i] = s[slot].value
	}
	t.run(l, up, s)
	split(l.Text, join(l.Text, like), best)
	whole, ok := s[from[0]].value.(string)
	isOdd := len(leading(like)) > 0 && !slices.Equal(best, like)
	goesBack := s[from[0]].by == l.Lens && s[from[0]].up != up
	if !ok || goesBack || !always && !isOdd {
		return
	}
	agreed := func(parts []any) (score int) {
		for i := range parts {
			if parts[i] != nil && parts[i] == like[i] {
				score += len(parts) + 1
			} else if isOdd && parts[i] != nil && like[i] != nil && separators(l.Text, parts[i]) == separators(l.Text, like[i]) {
				score++
			}
		}
		return score
	}
	clear(best)
	split(l.Text, whole, best)
	for _, cut := range cuts(l.Text, whole, len(to)) {
		if agreed(cut) > agreed(best) && join(l.Text, cut) == whole {
			best = cut
		}
	}
	for i, slot := range to {
		h := held{value: best[i], untranslated: s[from[0]].untranslated}
		if best[i] != nil && !holds(t.slot(slot).Type, best[i]) {
			h = held{untranslated: true}
		}
		if h.untranslated {
			h.by, h.up, h.inputs = l.Lens, up, []held{s[from[0]]}
		}
		t.set(s, slot, h)
	}
}

// separators counts the occurrences, in a value, of what a lens puts between its parts.
func separators(l *schema.TextLens, v any) (count int) {
	between := []string{l.Separator}
	if l.Pattern != nil {
		between = l.Literals[1 : len(l.Literals)-1]
	}
	for _, literal := range between {
		if text, ok := v.(string); ok && literal != "" {
			count += strings.Count(text, literal)
		}
	}
	return count
}

// trackWhole makes a plain write of a text a tracked one if a part holds the separator, or has been written and the text does not match.
// It returns the earlier cell whose place it then takes, or nil.
func (t *Translator) trackWhole(c *cell, met []*cell, horizon uint32) (earlier *cell) {
	if t.slot(c.slot).Type.Kind != schema.String || c.value == nil || c.with != nil {
		return nil
	}
	origin := func(slot schema.Slot) schema.Slot { return slices.Min(t.lineage(slot)) }
	t.carry(c.slot, func(l lens, up bool) {
		whole, parts := l.sides(up)
		for i := 0; isCut(l, up) && l.version <= horizon && i < len(parts) && c.contested == nil; i++ {
			var written any
			isUnmatched := false
			for _, other := range met {
				if origin(other.slot) == origin(parts[i]) {
					written = other.value
					isUnmatched = l.Text.Pattern != nil && origin(whole[0]) == origin(c.slot) && l.Text.Pattern.Match(c.value.(string)) == nil
				}
			}
			if separators(l.Text, written) == 0 && !isUnmatched || l.Text.Pattern == nil && i == l.Text.Rest {
				continue
			}
			c.contested, c.horizon = map[schema.Slot]schema.MergeRule{c.slot: tracking}, horizon
			if last := met[len(met)-1]; last.slot == c.slot && last.tracked() && separators(l.Text, last.value) == separators(l.Text, c.value) {
				earlier = last
			}
		}
	})
	return earlier
}

// cuts returns the first 256 ways to cut a whole into so many parts.
func cuts(l *schema.TextLens, whole string, count int) (all [][]any) {
	literals := l.Literals
	if l.Pattern == nil {
		literals = slices.Concat([]string{""}, slices.Repeat([]string{l.Separator}, count-1), []string{""})
	}
	var from func(start []any, rest string)
	from = func(start []any, rest string) {
		next, isLast := literals[len(start)+1], len(start)+1 == count
		if isLast {
			rest = strings.TrimSuffix(rest, next)
		}
		last := []any{rest}
		if rest == "" && l.Pattern != nil {
			last[0] = nil
		}
		all = append(all, slices.Concat(start, last, make([]any, count-len(start)-1)))
		pieces := strings.Split(rest, next)
		for n := 1; n < len(pieces) && !isLast && next != "" && len(all) < 256; n++ {
			var part any
			if text := strings.Join(pieces[:n], next); text != "" {
				part = text
			}
			from(append(slices.Clip(start), part), strings.Join(pieces[n:], next))
		}
	}
	from(nil, strings.TrimPrefix(whole, literals[0]))
	return all
}
