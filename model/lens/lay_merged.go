package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// besideOthers returns the value that a pending write shows. That has the changes which the slot has had since the write's base,
// if they are plainly to other parts, words or keys. Wherever the server must decide, it is the value as it was written.
func (t *Translator) besideOthers(s *Slot, op *Op, w *Write, stamp *Stamp, cells []Cell) value.Raw {
	cut := slices.IndexFunc(s.route, func(h *Hop) bool {
		version := h.To[0].ID.Version()
		return len(h.To) > 1 && len(h.From) == 1 && s.Def.Type.Kind == schema.String &&
			(t.catalog.IsAncestor(version, t.head) || t.catalog.IsAncestor(version, stamp.Version))
	})
	isText, isMap := t.MergeRule(s, stamp.Version) == schema.MergeText, s.Def.Type.Kind == schema.Map
	if isText && w.Start != "" && w.Value != value.Null && op.Again == nil { // by the time of a retry, that text is out of date
		return Encoded(withWords(text(w.Base.Apply(w.Value).Decode()), text(w.Value.Decode()), text(w.Start.Decode())))
	}
	// Words that arrive later wait for the verdict. The device could only guess their order, and the next write would rest on that.
	if w.Base == "" || w.Value == value.Null || isText || cut < 0 && !isMap || s.hasItems {
		return w.Value
	}
	now := t.FoldField(s, cells)
	base, v, present := w.Base.Apply(w.Value).Decode(), w.Value.Decode(), now[s.Index].Value
	switch {
	case base == nil || present == nil || Same(base, present):
		return w.Value
	case !isMap:
		return t.withParts(s, s.route[cut], w, now)
	}
	if last := (&Record{Cells: cells}).Last(s.ID); last == nil || last.Op.Writer != stamp.Op.Writer {
		return w.Value // a colleague's map is replaced
	}
	return Encoded(withKeys(base, v, present))
}

// withParts returns a whole that has the parts which a write has changed, and the present ones besides.
func (t *Translator) withParts(s *Slot, cut *Hop, w *Write, now Values) value.Raw {
	was, cells := t.FoldField(s, []Cell{{Set: Set{s.ID, w.Base.Apply(w.Value)}}}), []Cell{{Set: w.Set}}
	is, theirs := t.FoldField(s, cells), t.FoldField(s, []Cell{{Set: Set{s.ID, Encoded(now[s.Index].Value)}}})
	mayClash := keepsPlaces(cut.Lens.Text, was[s.Index].Value, is[s.Index].Value) && keepsPlaces(cut.Lens.Text, was[s.Index].Value, now[s.Index].Value)
	for _, part := range cut.To {
		if old, present := was[part.Index].Value, theirs[part.Index].Value; Same(old, present) {
			continue
		} else if Same(old, is[part.Index].Value) {
			cells = append(cells, Cell{Set: Set{part.ID, Encoded(present)}})
		} else if !mayClash {
			return w.Value
		}
	}
	if merged := t.FoldField(s, cells)[s.Index]; merged.Value != nil && !Same(merged.Value, now[s.Index].Value) {
		return Encoded(merged.Value)
	}
	return w.Value
}

// keepsPlaces reports whether a text differs from a base only by new pieces in the places of old ones.
func keepsPlaces(l *schema.TextLens, base, v any) bool {
	if l == nil || l.Separator == "" {
		return false
	}
	old := strings.Split(text(base), l.Separator)
	isOld := SetOf(old)
	return slices.EqualFunc(old, strings.Split(text(v), l.Separator), func(was, is string) bool { return was == is || !isOld[is] })
}

// withWords makes both changes to a text, if a word that neither has touched lies between them.
func withWords(base, v, present string) string {
	old, sides := strings.Split(base, " "), [][]string{strings.Split(v, " "), strings.Split(present, " ")}
	for i, front := range sides {
		back, start, end := sides[1-i], 0, 0
		for start < min(len(old), len(back)) && old[start] == back[start] {
			start++
		}
		for end < min(len(old), len(front)) && old[len(old)-1-end] == front[len(front)-1-end] {
			end++
		}
		if start+end > len(old) {
			return strings.Join(slices.Concat(front[:len(front)-end], back[len(old)-end:]), " ")
		}
	}
	return v
}

// withKeys makes in a present map the changes by which v differs from base.
func withKeys(base, v, present any) map[string]any {
	entries := func(v any) map[string]any { m, _ := v.(map[string]any); return m }
	merged := maps.Collect(maps.All(entries(present)))
	for key := range entries(base) {
		if _, stays := entries(v)[key]; !stays {
			delete(merged, key)
		}
	}
	for key, is := range entries(v) {
		if was, had := entries(base)[key]; !had || !Same(was, is) {
			merged[key] = is
		}
	}
	return merged
}
