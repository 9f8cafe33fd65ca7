package array

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// maxItemConflicts is about how many items two ops may conflict separately. Beyond that they have one conflict about the whole value.
const maxItemConflicts = 16

// A loss is something that one op did, and that the record does not show because of another.
type loss struct {
	kind      lens.ConflictKind
	lost, won *field.Actor
	form      int
	path      path
	// lostItem and wonItem are the item as each side would have it, with only the fields in question. One is nil if it lacks the item.
	lostItem, wonItem any
	// relist is set instead if the loss is about the list in which the path ends. It returns a list as the loser would have it.
	relist func(now any) any
	// outer is set instead if the loser wrote a slot outside the family.
	outer *lens.Set
}

func (r *resolution) lose(lost, won *field.Actor, form int, p path, lostItem, wonItem any) {
	r.losses = append(r.losses, loss{kind: lens.Overwrite, lost: lost, won: won, form: form, path: p, lostItem: lostItem, wonItem: wonItem})
}

func (r *resolution) doubt(other *field.Actor, p path) {
	r.losses = append(r.losses, loss{kind: lens.Guess, lost: other, won: r.by, form: r.form, path: p})
}

// report turns the losses into conflicts: one for each pair of ops, kind and outermost item.
func (r *resolution) report(after forms) {
	type pair struct{ lost, won lens.OpKey }
	type pairAndItem struct {
		pair
		id string
	}
	if len(r.losses) == 0 || r.Wants == OnlyBook {
		r.losses = nil
		return
	}
	r.joinAuthors()
	var pairs []pair
	byPair, isTold := map[pair][]loss{}, map[pairAndItem]bool{}
	for _, l := range r.losses {
		if (l.kind == lens.Overwrite || l.kind == lens.Hidden) && l.outer == nil { // two lists may come out equal, and are then no conflict
			isTold[pairAndItem{pair{l.lost.Op, l.won.Op}, l.path.top()}] = true
			isTold[pairAndItem{pair{l.won.Op, l.lost.Op}, l.path.top()}] = true
		}
	}
	for _, l := range r.losses {
		p := pair{l.lost.Op, l.won.Op}
		if l.kind == lens.Guess && isTold[pairAndItem{p, l.path.top()}] {
			continue
		} else if byPair[p] == nil {
			pairs = append(pairs, p)
		}
		byPair[p] = append(byPair[p], l)
	}
	for _, p := range pairs {
		r.reportPair(byPair[p], after)
	}
	r.losses = nil
}

// joinAuthors gives to one op all of a colleague's losses that one settlement undoes: the work in a removed item, the work that a guess
// crosses, or a list with the items that it had. Otherwise each of the colleague's ops would have a conflict of its own.
func (r *resolution) joinAuthors() {
	type subject struct {
		author, id string
		kind       lens.ConflictKind
	}
	subjectOf := func(l *loss) subject {
		if l.kind == lens.Relisted {
			return subject{l.lost.Author, "", l.kind}
		}
		return subject{l.lost.Author, l.path.top(), l.kind}
	}
	last := map[subject]*field.Actor{}
	for i := range r.losses {
		if l := &r.losses[i]; l.won == r.by && l.kind != lens.Overwrite && l.kind != lens.Stray {
			if other := last[subjectOf(l)]; other == nil || other.First.Before(l.lost.First) {
				last[subjectOf(l)] = l.lost
			}
		}
	}
	for i := range r.losses {
		if l := &r.losses[i]; l.won == r.by && l.kind != lens.Overwrite && l.kind != lens.Stray {
			author, id := l.lost.Author, l.path.top()
			l.lost = cmp.Or(last[subject{author, "", lens.Relisted}], last[subject{author, id, lens.Hidden}], last[subjectOf(l)])
		}
	}
}

func (r *resolution) reportPair(losses []loss, after forms) {
	var ids []lens.ConflictID
	groups, whole := map[lens.ConflictID][]loss{}, lens.ConflictID{Kind: lens.Guess}
	ownItems, isRelisted := map[string]bool{}, false
	for _, l := range losses {
		if l.outer != nil {
			r.open(lens.Conflict{Lost: lens.Side{Stamp: l.lost.Stamp, Sets: []lens.Set{*l.outer}},
				Won: lens.Side{Stamp: l.won.Stamp, Sets: []lens.Set{r.set(r.form, after[r.form])}}})
			losses = slices.DeleteFunc(losses, func(l loss) bool { return l.kind != lens.Stray })
			break
		}
	}
	for _, l := range losses {
		if isRelisted = isRelisted || l.kind == lens.Relisted; l.kind != lens.Stray {
			ownItems[l.path.top()] = true
		}
		if l.kind != lens.Guess && l.kind != lens.Stray {
			whole.Kind = lens.Overwrite
		}
	}
	if isRelisted {
		whole.Kind = lens.Relisted
	}
	for _, l := range losses {
		id := lens.ConflictID{Kind: l.kind, Item: l.path.top()}
		isShown := l.kind != lens.Overwrite || l.relist != nil || r.at(after[l.form], l.path) != nil // a whole value has no removed items
		if l.relist != nil || l.kind != lens.Stray && isShown && (isRelisted || len(ownItems) > maxItemConflicts) {
			id = whole
		}
		if groups[id] == nil {
			ids = append(ids, id)
		}
		groups[id] = append(groups[id], l)
	}
	for _, id := range ids {
		r.reportGroup(id, groups[id], after)
	}
}

// reportGroup opens one conflict. If it names no item, its sides are whole values.
func (r *resolution) reportGroup(id lens.ConflictID, losses []loss, after forms) {
	c := lens.Conflict{Kind: id.Kind, Item: id.Item, Lost: lens.Side{Stamp: losses[0].lost.Stamp}, Won: lens.Side{Stamp: losses[0].won.Stamp}}
	if id.Kind == lens.Guess {
		r.reportGuess(c, after)
		return
	}
	if id.Kind == lens.Stray {
		c.LeftFor = r.book.get(r.keyOf(id.Item)).leftFor
	}
	for form := range r.nForms {
		t := r.typeOf(form)
		var lost, won any
		if id.Item == "" {
			lost, won = after[form], after[form]
		}
		patch := r.patch(lost)
		for _, l := range losses {
			if l.form == form && l.relist != nil {
				lost = r.replaceWith(patch.setChild, lost, l.path, l.relist)
			}
		}
		var ofItems []loss
		lostParts, wonParts := []any{lost}, []any{won}
		for _, l := range losses {
			switch {
			case l.form != form || l.relist != nil || l.kind == lens.Guess:
			case id.Item != "":
				lostParts, wonParts = append(lostParts, part(t, l.path, l.lostItem)), append(wonParts, part(t, l.path, l.wonItem))
			default:
				ofItems = append(ofItems, l)
			}
		}
		if lost, won = r.asLost(t, unionOf(t, lostParts), ofItems), unionOf(t, wonParts); id.Item != "" && lost != nil || id.Item == "" && !items.Equal(t, lost, won) {
			c.Lost.Sets, c.Won.Sets = append(c.Lost.Sets, r.set(form, lost)), append(c.Won.Sets, r.set(form, won))
		}
	}
	if len(c.Lost.Sets) > 0 {
		r.open(c)
	} else if slices.ContainsFunc(losses, func(l loss) bool { return l.kind == lens.Guess }) {
		c.Kind = lens.Guess
		r.reportGuess(c, after)
	}
}

// asLost returns a whole value with the items of some losses as their loser would have them. Each outermost item is changed apart from
// the others, so that the value is copied only once.
func (r *resolution) asLost(t schema.Type, whole any, losses []loss) any {
	if len(losses) == 0 {
		return whole
	}
	keys, alone, isNull := keysOf(whole), map[string]any{}, whole == nil
	for _, l := range losses {
		v, ok := alone[l.path.top()]
		if !ok {
			if v = r.spine(whole, l.path[:1]); v == nil {
				keys = append(keys, l.path.top())
			}
		}
		if l.lostItem == nil {
			v = r.replaceHolder(v, l.path, func(holder any) any { return without(holder, l.path.last().key) })
		} else if l.kind != lens.Hidden || r.at(v, l.path) == nil {
			v, isNull = union(t, v, part(t, l.path, l.lostItem)), false
		}
		alone[l.path.top()] = v
	}
	array, entries := []any{}, map[string]any{}
	for _, key := range keys {
		holder, ok := alone[key]
		if !ok {
			holder = whole
		}
		if item := r.child(holder, key); item != nil {
			array, entries[key] = append(array, item), item
		}
	}
	if isNull {
		return nil
	} else if t.Kind == schema.Map {
		return entries
	}
	return array
}

// reportGuess opens a conflict whose lost side is the item as it was before the write, so that a wrong guess can be undone.
// It has no values if the write has changed nothing on show.
func (r *resolution) reportGuess(c lens.Conflict, after forms) {
	for form := range r.nForms {
		lost, won := r.before[form], after[form]
		if p := (path{{key: c.Item}}); c.Item != "" {
			lost, won = part(r.typeOf(form), p, r.at(lost, p)), part(r.typeOf(form), p, r.at(won, p))
		}
		set := r.set(form, withNulls(r.typeOf(form), lost, won))
		isRepeated := slices.ContainsFunc(c.Lost.Sets, func(other lens.Set) bool { return other.Value == set.Value })
		if !isRepeated && !items.Equal(r.typeOf(form), lost, won) {
			c.Lost.Sets, c.Won.Sets = append(c.Lost.Sets, set), append(c.Won.Sets, r.set(form, won))
		}
	}
	c.Lost.Omitted, c.Won.Omitted = c.Lost.Sets == nil, c.Lost.Sets == nil
	r.open(c)
}

// withNulls returns a value whose items spell out as null each field that only those of another have, since a side leaves out what is not in question.
func withNulls(t schema.Type, v, other any) any {
	switch {
	case v == nil || other == nil:
	case items.IsList(t):
		find := newFinder()
		return expr.MapItems(list(v), func(item any) any { return withNulls(*t.Of, item, find.child(other, items.ID(item))) })
	case items.IsCut(t) || t.Kind == schema.Object:
		spelled := maps.Clone(items.Open(v))
		for name, inner := range items.Open(other) {
			if t.Kind == schema.Object || spelled[name] != nil {
				spelled[name] = withNulls(items.TypeAt(t, name), spelled[name], inner)
			}
		}
		return spelled
	}
	return v
}

func without(holder any, key string) any {
	if items.Open(holder) != nil {
		return items.With(holder, key, nil)
	}
	rest, _ := items.Take(holder, key)
	return rest
}

func (f *Family) set(form int, v any) lens.Set {
	return lens.Set{Slot: f.slots[form].ID, Value: encode(v)}
}

// encode returns the bytes of something that is made of values.
func encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}

func (s *session) open(c lens.Conflict) { s.result.Opened = append(s.result.Opened, c) }

// HidesOutermost reports whether a conflict is about the removal of the item that it names, and not of one inside that.
func HidesOutermost(c *lens.Conflict) bool {
	return c.Kind == lens.Hidden && len(c.Won.Sets) > 0 && len(keysOf(c.Won.Sets[0].Value.Decode())) == 0
}
