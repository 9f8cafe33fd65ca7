package field

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Plain returns the state that a reader has after a cell of one slot.
func (g *Graph) Plain(state State, slot int, v any) State {
	next := slices.Clone(state)
	next[slot] = lens.Value{Value: v}
	for _, h := range g.slots[slot].route {
		h.run(next)
	}
	return next
}

// alone returns the state of a field that has only ever had this value.
func (g *Graph) alone(slot int, v any) State { return g.Plain(g.initial, slot, v) }

// put is like [Graph.Plain], but changes as little as it can. A part that comes out as it was goes no further, so finer values
// behind it stay, and a text is cut where the present parts are.
func (g *Graph) put(state State, slot int, v any) State {
	if !state[slot].Untranslated && g.equal(slot, state[slot].Value, v) {
		return state
	}
	next := slices.Clone(state)
	next[slot] = lens.Value{Value: v}
	isTouched := append(make([]bool, 0, 16), make([]bool, len(state))...)
	isTouched[slot] = true
	for _, h := range g.slots[slot].route {
		if !slices.ContainsFunc(h.from, func(s int) bool { return isTouched[s] }) {
			continue
		}
		if h.run(next); g.isOdd(h, state) {
			g.cutLike(h, next, state)
		} else if h.fansOut && len(h.from) > 1 {
			g.keepUnaffected(h, state, next)
		}
		for _, s := range h.to {
			if !h.fansOut || !g.same(s, next, state) {
				isTouched[s] = true
			}
		}
	}
	return next
}

// keepUnaffected gives each output of a hop its former value, if the change of the inputs has had no effect on it.
func (g *Graph) keepUnaffected(h *hop, state, next State) {
	rerun := slices.Clone(state)
	h.run(rerun)
	for _, s := range h.to {
		if g.same(s, rerun, next) {
			next[s] = state[s]
		}
	}
}

// A part may hold the separator. The street "Flat 2, 5 High St", Leeds and LS1 make an address that the lens would cut into
// "Flat 2", "5 High St" and "Leeds, LS1". So a whole with as many pieces as the present parts have is cut where they are.

// literalsOf returns the text around so many parts, or nil if a lens puts nothing between two of them.
func literalsOf(l *schema.TextLens, parts int) []string {
	if l == nil {
		return nil
	}
	literals := l.Literals
	if l.Pattern == nil {
		literals = slices.Concat([]string{""}, slices.Repeat([]string{l.Separator}, parts-1), []string{""})
	}
	if len(literals) != parts+1 || slices.Contains(literals[1:parts], "") {
		return nil
	}
	return literals
}

// separators counts, in one part, the text that ends it. For the last part it counts the text that starts it.
func (h *hop) separators(part int, v any) int {
	return strings.Count(text(v), h.literals[min(part+1, len(h.to)-1)])
}

// hasSurplus reports whether any of a state's parts holds a separator, so that its whole can be cut in several ways.
func (h *hop) hasSurplus(state State) bool {
	for i := 0; h.literals != nil && i < len(h.to); i++ {
		if h.separators(i, state[h.to[i]].Value) > 0 {
			return true
		}
	}
	return false
}

// isOdd reports whether the parts of a state might not be those into which a hop would cut their whole.
func (g *Graph) isOdd(h *hop, state State) bool {
	if h.literals == nil || h.def.Text.Pattern == nil {
		return h.hasSurplus(state)
	}
	rerun := slices.Clone(state)
	h.run(rerun)
	return !g.agree(h.to, rerun, state)
}

// pieces returns what each part of a state holds: the encoded items of an array, or the texts between separators.
func (h *hop) pieces(state State) [][]string {
	pieces := make([][]string, len(h.to))
	for i, s := range h.to {
		switch v := state[s].Value; {
		case h.wraps() && i > 0:
			pieces[i] = membersOf(v)
		case h.wraps() && v != nil:
			pieces[i] = []string{string(encode(v))}
		case text(v) != "":
			pieces[i] = strings.Split(text(v), h.literals[min(i+1, len(h.to)-1)])
		}
	}
	return pieces
}

func count(pieces [][]string) (n int) {
	for _, part := range pieces {
		n += len(part)
	}
	return n
}

// inPlace counts the pieces that two cuts have in the same part.
func inPlace(a, b [][]string) (n int) {
	for i := range a {
		n += len(a[i]) - len(surplus(a[i], b[i], true))
	}
	return n
}

// cutLike gives a state, whose whole its lens has cut, the cut that leaves the most pieces in the parts where another has them.
// It reports whether the cut follows the other's.
func (g *Graph) cutLike(h *hop, state, like State) bool {
	whole := text(state[h.from[0]].Value)
	if h.literals == nil || state[h.from[0]].Untranslated || whole == "" {
		return false
	}
	gained := 0
	if l := h.def.Text; l.Pattern == nil {
		separators := strings.Count(whole, l.Separator)
		if gained = separators - strings.Count(text(like[h.from[0]].Value), l.Separator); !h.hasSurplus(like) {
			return gained == 0 || separators == len(h.to)-1 // the lens has cut it there already
		}
	}
	former, best := h.pieces(like), State(nil)
	most := inPlace(h.pieces(state), former)
	for grown := len(h.to) - 1; grown >= 0; grown-- {
		if cut := g.cutAt(h, state, like, grown, gained); cut != nil {
			if n := inPlace(h.pieces(cut), former); n > most || n == most && gained == 0 {
				best, most = cut, n
			}
		}
		if gained == 0 {
			break
		}
	}
	for i := 0; best != nil && i < len(h.to); i++ {
		state[h.to[i]] = best[h.to[i]]
	}
	return best != nil
}

// cutAt cuts the whole of a state into parts with as many pieces as those of another, but for one that has gained some.
// It returns nil if those parts would not give the whole back.
func (g *Graph) cutAt(h *hop, state, like State, grown, gained int) State {
	whole, cut, last := state[h.from[0]].Value, slices.Clone(state), len(h.to)-1
	rest := strings.TrimSuffix(strings.TrimPrefix(text(whole), h.literals[0]), h.literals[last+1])
	for i, s := range h.to {
		part, count := rest, h.separators(i, like[s].Value)
		if i == grown {
			count = max(len(h.pieces(like)[i])+gained-1, 0)
		}
		if rest = ""; i < last {
			if pieces := strings.SplitN(part, h.literals[i+1], count+2); len(pieces) == count+2 {
				part, rest = strings.Join(pieces[:count+1], h.literals[i+1]), pieces[count+1]
			} else if h.def.Text.Pattern != nil {
				return nil
			}
		} else if (part != "" || h.def.Text.Pattern != nil) && h.separators(i, part) != count {
			return nil
		}
		if cut[s] = (lens.Value{}); part != "" {
			cut[s].Value = part
		} else if cut[s].Value = g.initial[s].Value; cut[s].Value != nil {
			return nil // the part has a default, which only the lens may give it
		}
	}
	if h.back.run(cut); cut[h.from[0]].Value != whole {
		return nil
	}
	return cut
}

// text returns the string that v holds, or "" for anything else.
func text(v any) string {
	s, _ := v.(string)
	return s
}

// number returns the number that v holds, or 0 for anything else.
func number(v any) float64 {
	n, _ := v.(float64)
	return n
}
