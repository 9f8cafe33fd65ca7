package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// Wishes can contradict each other, so no way of arranging a list meets them all. The comparison here knows nothing of how
// an order was found. It sets the result against what people asked for, and whoever has not got that is told.

// A comparison is that of one list's final order with its authors' wishes.
type comparison struct {
	arrangement
	// before has the indexes in the list as it stood, and once the op's own items were placed.
	before [2]map[string]int
	result items.Places
	unmet  []*unmet
}

// An unmet is the items that do not stand as a wish has them, because of an op.
type unmet struct {
	*wish
	won *field.Actor
	ids []string
}

// compare returns the losses of those whose order the result does not keep. asked is the list as it stood, with the op's own items placed.
func (a arrangement) compare(own *wish, placed map[string]bool, asked, result []string) (losses []loss) {
	c := &comparison{arrangement: a, result: items.PlacesIn(result)}
	c.findVoid(own, placed)
	if !slices.Equal(asked, result) {
		c.before = [...]map[string]int{indexesOf(a.stood), indexesOf(asked)}
		for _, id := range asked {
			c.findReversed(own, id)
			if w := c.placementOf(id).wish; w != nil && w.by != own.by {
				c.findReversed(w, id)
			}
		}
	}
	for _, u := range c.unmet {
		losses = append(losses, loss{kind: lens.Overwrite, lost: u.by, won: u.won, form: a.form, path: a.pathOf(""), relist: func(now any) any {
			return a.pick(items.Place(keysOf(now), among(u.ids, keysOf(now)), u.wanted), now)
		}})
	}
	return losses
}

// findVoid finds the items that the op has reordered to no effect, since they have passed none of those that they were taken past.
func (c *comparison) findVoid(own *wish, placed map[string]bool) {
	shown := items.PlacesIn(own.shown)
	for _, id := range own.shown {
		if _, ok := placed[id]; !ok {
			continue
		}
		passed := slices.DeleteFunc(c.pairsOf(own, id), func(p [2]string) bool {
			second, wasShown := shown.Of(p[1])
			return !wasShown || shown.At(p[0]) <= second
		})
		if !slices.ContainsFunc(passed, c.holds) {
			for _, p := range passed {
				c.miss(own, p)
			}
		}
	}
}

// findReversed finds the pairs with one item that were as a wish has them, and are so no longer.
func (c *comparison) findReversed(w *wish, id string) {
	for _, p := range c.pairsOf(w, id) {
		lacks := func(order map[string]int) bool { second, ok := order[p[1]]; return ok && second < order[p[0]] }
		if !c.holds(p) && !slices.ContainsFunc(c.before[:], lacks) {
			c.miss(w, p)
		}
	}
}

// miss notes that a pair is not as a wish has it, unless somebody who knew of the wish has since reordered one of the two, or added it so.
// A wish that has placed neither also yields to anybody who has chosen the other order.
func (c *comparison) miss(w *wish, p [2]string) {
	placements, won := []placement{c.placementOf(p[0]), c.placementOf(p[1])}, c.by
	hasPlaced := slices.ContainsFunc(placements, func(other placement) bool { return other.wish != nil && other.by == w.by })
	for _, other := range placements {
		if other.wish == nil || other.by == w.by {
			continue
		}
		wanted, view := &c.indexOf(other.wish).wanted, c.recordView(other.by)
		second, ok := wanted.Of(p[1])
		if isChosen := ok && second < wanted.At(p[0]); isChosen && (!hasPlaced || view.Saw(w.by)) || !other.isBirth && c.follows(other.by, w.by) {
			return
		} else if w.by == c.by {
			won = other.by
		}
	}
	i := slices.IndexFunc(c.unmet, func(u *unmet) bool { return u.wish == w })
	if i < 0 {
		i, c.unmet = len(c.unmet), append(c.unmet, &unmet{wish: w, won: won})
	}
	c.unmet[i].ids = append(c.unmet[i].ids, p[:]...)
}

func (c *comparison) holds(p [2]string) bool { return c.result.At(p[0]) < c.result.At(p[1]) }

// pairsOf returns the pairs that an item forms with the present ones near it in a wish, each in the wish's order.
func (c *comparison) pairsOf(w *wish, id string) (pairs [][2]string) {
	at, isWanted := c.indexOf(w).wanted.Of(id)
	if !isWanted || !c.result.Has(id) {
		return nil
	}
	for i := max(at-reach, 0); i < min(at+reach+1, len(w.wanted)); i++ {
		if i != at && c.result.Has(w.wanted[i]) {
			pairs = append(pairs, [2]string{w.wanted[min(i, at)], w.wanted[max(i, at)]})
		}
	}
	return pairs
}
