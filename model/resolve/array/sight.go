package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// A device gives one cursor for a whole array, which a pending write holds back. Ana ticks Valve, a sync brings Bo's remark on Seal,
// and she changes that remark. The array's cursor has not reached Bo's op. But her record's has, and her base has his remark,
// so she has seen it.

// A sight says how to tell what an author had seen.
type sight uint8

const (
	// byCursorOrBase is that of a write.
	byCursorOrBase sight = iota
	// byCursor is for changes whose base is not what their author had on show.
	byCursor
	// byRecord is that of a settlement, whose author had the conflict on show.
	byRecord
	// byBase is for a change that is made in another record than its cursors are of.
	byBase
)

// view returns what an op's author had seen of the field.
func (r *resolution) view(by *field.Actor) field.View {
	return by.View(r.Lineage, func(x *lens.Exception) bool {
		isOfField := x.Slot == 0 || slices.ContainsFunc(r.field.slots, func(s *lens.Slot) bool { return s.ID == x.Slot })
		return x.Record == lens.Key{} && isOfField
	})
}

// recordView returns what an op's author had read of the record, even if a pending write hid it.
func (r *resolution) recordView(by *field.Actor) field.View {
	return by.View(r.Lineage, func(x *lens.Exception) bool { return x.Record == lens.Key{} && x.Slot == 0 })
}

func topOf(paths []path) string {
	longest := paths[0]
	for _, p := range paths[1:] {
		if len(p) > len(longest) {
			longest = p
		}
	}
	return longest.top()
}

// crosses reports whether neither the author nor that of a claim had seen the other's op.
func (r *resolution) crosses(st *site, paths []path, c *claim) bool {
	return !r.saw(st, paths, c, false) && !(r.isLater(c) && r.isMeant(c))
}

// saw reports whether the author had seen a claim on the item that has these paths. hides says that the item is being removed.
func (r *resolution) saw(st *site, paths []path, c *claim, hides bool) bool {
	id := topOf(paths)
	if r.sight == byBase {
		return !c.by.IsColleague(r.by) || r.shows(st, id, paths, c, hides)
	} else if r.sight == byRecord && c.kind == wrote && !hides && c.by.IsColleague(r.by) && !r.shows(st, id, paths, c, false) {
		return false // she chose against the winning value, and not against one that another settlement has put there
	}
	array := r.view(r.by)
	if array.Saw(c.by) {
		return true
	} else if r.sight == byCursor {
		return false
	}
	record := r.recordView(r.by)
	switch {
	case r.sight == byRecord:
		return record.Saw(c.by)
	case c.by.Create && !c.by.IsColleague(r.by) && record.Saw(c.by):
		return true
	case c.kind == wrote && !c.by.IsColleague(r.by) && r.strayed == nil && r.shows(st, id, paths, c, true):
		return true // her own value may have moved here from a record that she had read further
	case c.vague && !r.by.Program || array.NoCursor || array.IsOwnProgram(c.by):
		return r.shows(st, id, paths, c, hides)
	}
	return record.Saw(c.by) && (!c.by.IsColleague(r.by) || r.shows(st, id, paths, c, false))
}

type shownKey struct {
	site   *site
	id     string
	isBare bool
}

// shows reports whether the base agrees with a claim. It agrees with one on a value that its form cannot show, unless isBare.
func (r *resolution) shows(st *site, id string, paths []path, c *claim, isBare bool) bool {
	p := paths[r.form]
	switch c.kind {
	case added:
		return p == nil && !isBare || r.at(r.base, p) != nil
	case removed:
		return r.at(r.base, p) == nil
	case guessed, guessedPlace:
		return true
	case placed:
		return p == nil || r.showsPlace(st, p)
	}
	if p != nil && r.at(r.base, p) == nil {
		return false
	}
	key, top := shownKey{st, id, isBare}, path{{key: id}}
	if r.shown[key] == nil {
		if r.shown == nil {
			r.shown = map[shownKey]forms{}
		}
		if base := r.spine(r.base, top); isBare {
			r.shown[key] = r.alone(r.form, base)
		} else {
			r.shown[key] = r.put(r.spines(st.before, top), r.form, base)
		}
	}
	return !r.ends(c, paths, st.before, r.shown[key])
}

// A listKey names one array of a site.
type listKey struct {
	site             *site
	top, name, field string
}

// orders are the ids of an array in the base and at present.
type orders struct {
	base, present []string
	agree         bool
	// passes counts those that are left for telling the place of one item.
	passes int
}

// maxPlaceSteps bounds the items that those passes go over. After that, the base shows an item's place only if it shows the whole order.
const maxPlaceSteps = 1 << 18

// showsPlace reports whether the base has an item where it now is.
func (r *resolution) showsPlace(st *site, p path) bool {
	key := listKey{site: st, field: p.last().field}
	if len(p) > 1 {
		key.top, key.name = p.top(), r.name(r.form, p.parent())
	}
	o := r.orders[key]
	if o == nil {
		o = &orders{base: keysOf(r.finder.holder(r.base, p)), present: keysOf(r.finder.holder(st.before[r.form], p))}
		o.agree, o.passes = slices.Equal(among(o.base, o.present), among(o.present, o.base)), 1+maxPlaceSteps/(1+len(o.present))
		if r.orders == nil {
			r.orders = map[listKey]*orders{}
		}
		r.orders[key] = o
	}
	if o.passes--; o.agree || o.passes < 0 {
		return o.agree
	}
	moving := []string{p.last().key}
	return slices.Equal(items.Place(o.present, moving, o.base), items.Place(o.present, moving, o.present))
}

// among returns those of some ids that are also among others.
func among(ids, others []string) []string {
	places := items.PlacesIn(others)
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !places.Has(id) })
}

func setOf(ids []string) map[string]bool {
	set := make(map[string]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// undoes reports whether a whole copy ends a colleague's claim by going back to a value that the field has held.
func (r *resolution) undoes(n *node, c *claim, paths []path, after forms) bool {
	return r.isStale(c) && slices.Contains(n.past, hashOf(c.field, r.leaf(after, paths, c)))
}

// isStale reports whether the author's copy may be older than a claim, whatever its cursor says.
func (r *resolution) isStale(c *claim) bool {
	return r.by.WholeCopy && !c.vague && c.by.IsColleague(r.by)
}

// isBystander reports whether the author keeps a side against another op than that of a colleague's claim.
// She has chosen against the winner alone, however far she has read.
func (r *resolution) isBystander(c *claim) bool {
	return !r.winner.IsZero() && c.by.Op != r.winner && c.by.IsColleague(r.by)
}

// isLater reports whether a claim must not be ended, since the author's op is the earlier: it was held, a restore lost it, or it
// settles an earlier conflict.
func (r *resolution) isLater(c *claim) bool {
	return r.mode != following && r.by.First.Before(c.by.First) && !r.by.Follows(c.by)
}

// wasOvertaken reports whether a claim was made elsewhere while the author's change waited for its item to arrive.
func (r *resolution) wasOvertaken(st *site, paths []path, c *claim) bool {
	return r.strayed != nil && r.cameAfter(c, *r.strayed) && !r.saw(st, paths, c, false)
}

// isMeant reports whether the author of a later claim had seen this op, and so meant to replace it.
func (r *resolution) isMeant(later *claim) bool {
	view := r.view(later.by)
	return !later.by.WholeCopy && view.Saw(r.by)
}
