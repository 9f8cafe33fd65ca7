package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A part may hold the separator. The street "Flat 2, 5 High St", Leeds and LS1 make an address that the lens would cut
// elsewhere, into "Flat 2", "5 High St" and "Leeds, LS1". To merge those pieces with the record's parts would drop some text.
// So a merge cuts a whole in the way that agrees best with the parts that it is compared with. A write of the whole that
// merges with nothing needs those parts too, or the city would become "5 High St". So it is tracked: see track.go.

// maxCuts bounds how many ways to cut one whole are looked at.
const maxCuts = 256

// A cutter knows the other ways in which a split could have cut a whole.
type cutter struct {
	splitter
	*schema.TextLens
}

// isOdd reports whether the lens would not cut the whole of some parts into those parts.
func (c *cutter) isOdd(parts []any) bool {
	if allNull(parts) {
		return false
	}
	again := make([]any, len(parts))
	c.split(c.join(parts), again)
	return !slices.Equal(again, parts)
}

// literal returns the text that comes before a part, or after the last of so many.
func (c *cutter) literal(i, count int) string {
	if c.Pattern != nil {
		return c.Literals[i]
	} else if i == 0 || i == count {
		return ""
	}
	return c.Separator
}

// separators counts, in a text, what a lens puts between its parts.
func separators(l *schema.TextLens, s string) (count int) {
	if l.Pattern == nil {
		return strings.Count(s, l.Separator)
	}
	for _, literal := range l.Literals[1 : len(l.Literals)-1] {
		if literal != "" {
			count += strings.Count(s, literal)
		}
	}
	return count
}

// recut replaces the parts of a whole by the first cut that has the most in common with some others, if that has more.
// If those are odd, a part that has changed counts a little for having as many separators as it had.
func (c *cutter) recut(whole string, parts, like []any, isOdd bool) {
	agreed := func(cut []any) (score int) {
		for i, part := range cut {
			if part == nil || like[i] == nil {
				continue
			} else if part == like[i] {
				score += len(cut) + 1
			} else if isOdd && separators(c.TextLens, text(part)) == separators(c.TextLens, text(like[i])) {
				score++
			}
		}
		return score
	}
	cut, left := make([]any, len(parts)), maxCuts
	var from func(i int, rest string)
	from = func(i int, rest string) {
		left--
		next, isLast := c.literal(i+1, len(cut)), i+1 == len(cut)
		if cut[i] = rest; isLast {
			cut[i] = strings.TrimSuffix(rest, next)
		}
		if cut[i] == "" && c.Pattern != nil {
			cut[i] = nil
		}
		if clear(cut[i+1:]); agreed(cut) > agreed(parts) && c.join(cut) == whole {
			copy(parts, cut)
		}
		for at := 0; !isLast && next != "" && left > 0; at += len(next) {
			n := strings.Index(rest[at:], next)
			if n < 0 {
				return
			} else if at += n; at == 0 {
				cut[i] = nil
			} else {
				cut[i] = rest[:at]
			}
			from(i+1, rest[at+len(next):])
		}
	}
	from(0, strings.TrimPrefix(whole, c.literal(0, len(cut))))
}

// cut runs a hop that cuts a whole. It agrees with the present parts if those are odd, or if the whole is the cell's base.
func (t *trial) cut(h *hop) {
	like := make([]any, len(h.to))
	for i, part := range h.to {
		like[i] = t.f.states[part.index].value
	}
	isOdd := h.cutter.isOdd(like)
	t.f.runBy(h, func(in, out []any) {
		if h.run(in, out); in[0] != nil && (isOdd || t.writesBase) {
			h.cutter.recut(text(in[0]), out, like, isOdd)
		}
	})
}

// withTexts returns some lenses that split or merge, by the first slot that each introduces, with those of a version that has been published or amended.
func withTexts(earlier map[schema.Slot]*schema.TextLens, v *schema.Version) map[schema.Slot]*schema.TextLens {
	all := map[schema.Slot]*schema.TextLens{}
	maps.Copy(all, earlier)
	for _, l := range v.Lenses {
		if all[slices.Min(l.Introduces)] = l.Text; l.Text == nil {
			delete(all, slices.Min(l.Introduces))
		}
	}
	return all
}

// trackWhole makes a plain write of a text a tracked one, if its route cuts it into parts, and the last cell of one of those
// holds the separator. If the text does not match a pattern, any part that has been written may be why. It goes by the lens as that stood at the edit's place in the log.
func (w *write) trackWhole(cells []Cell) {
	s, era := w.slot, w.era(&w.from)
	if s.def.Type.Kind != schema.String || w.cell.Value == value.Null {
		return
	}
	for _, h := range s.route {
		if len(h.from) > 1 || len(h.to) < 2 {
			continue
		}
		l := era.texts[h.lens]
		mayBeUnmatched := l != nil && l.Pattern != nil && h.from[0].origin == s.origin
		for i := 0; l != nil && i < len(h.to); i++ {
			at := len(cells) - 1
			for at >= 0 && !(w.overwrites(&cells[at]) && w.Translator.slot(cells[at].Slot).origin == h.to[i].origin) {
				at--
			}
			if at < 0 || l.Pattern == nil && i == l.Rest {
				continue
			} else if separators(l, text(cells[at].Value.Decode())) == 0 && !(mayBeUnmatched && l.Pattern.Match(w.cell.Value.Text()) == nil) {
				mayBeUnmatched = false
				continue
			}
			// With the earlier value as its base, it takes that cell's place.
			base, last := value.Null, &cells[w.lastOverwritten(cells, s)]
			if last.Slot == s.id && last.tracked() && separators(l, last.Value.Text()) == separators(l, w.cell.Value.Text()) {
				base = last.Value
			}
			w.cell.Base, w.cell.Merge = value.MakeDiff(base, w.cell.Value), &Merge{Contested: []Contest{{s.id, tracking}}, Horizon: w.horizon()}
			return
		}
	}
}
