package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A part may hold the separator. The street "Flat 2, 5 High St", Leeds and LS1 make an address that the lens would cut
// elsewhere, into "Flat 2", "5 High St" and "Leeds, LS1". To merge those pieces with the record's parts would drop some text.
// So a merge cuts a whole in the way that agrees best with the parts that it is compared with.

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

// recut replaces the parts of a whole by the first cut that has the most in common with some others, if that has more.
func (c *cutter) recut(whole string, parts, like []any) {
	agreed := func(cut []any) (count int) {
		for i, part := range cut {
			if part != nil && part == like[i] {
				count++
			}
		}
		return count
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

// writeLike is write for the cell's own slot. It cuts each whole to agree with the parts in w, or only with those that are odd.
func (t *trial) writeLike(w world, v any, onlyOdd bool) world {
	t.load(w)
	t.f.states[t.own.index] = state{value: v}
	for _, h := range t.own.route {
		if !t.within(h) {
			continue
		} else if h.cutter == nil || len(t.others) == 0 {
			t.run(h)
			continue
		}
		like := make([]any, len(h.to))
		for i, part := range h.to {
			like[i] = t.f.states[part.index].value
		}
		t.f.runBy(h, func(in, out []any) {
			if h.run(in, out); in[0] != nil && (!onlyOdd || h.cutter.isOdd(like)) {
				h.cutter.recut(text(in[0]), out, like)
			}
		})
	}
	return t.save()
}
