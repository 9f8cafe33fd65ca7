package array

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An id that a device has given may not be the one that its item has. That happens if a colleague has added an item with the same key,
// a whole copy has brought back a removed item, a convert has computed the item, or a settlement has added it. The book keeps such an id
// as an alias, since the device's later edits may name it.

// identify returns a base and a value whose items have the ids that the record knows them by.
func (r *resolution) identify(t schema.Type, base, value any) (_, _ any) {
	if r.book.hasAliases && r.mode != following && (!r.settles() || r.mode == adopting) {
		base, value = r.resolveAliases(t, nil, "", base, value)
	}
	if items.IsList(t) && r.mode == adopting {
		return r.adopt(t, base, value)
	} else if !items.IsList(t) || r.settles() {
		return base, value
	}
	if r.by.Program && r.mode != following {
		found := r.recognise(t, base)
		base, value = renamed(base, found), renamed(value, found)
		r.doubtMatches(t, base, value)
	}
	var fresh []any
	for i, item := range list(value) {
		id := items.ID(item)
		if i < len(list(base)) && items.ID(list(base)[i]) == id {
			continue
		} else if r.child(base, id) == nil && !r.returned[id] && r.child(r.before[r.form], id) == nil && !r.hasGhost(path{{key: id}}) {
			fresh = append(fresh, item)
		}
	}
	if len(fresh) == 0 {
		return base, value
	}
	found := map[string]string{}
	if r.merges() && r.mode != following {
		r.findTwins(t, base, value, fresh, found)
	}
	if len(found) > 0 {
		twins := setOf(slices.Collect(maps.Values(found)))
		base, value = withoutAll(base, twins), withoutAll(value, twins)
	}
	if r.revives {
		r.findRemoved(t, value, slices.DeleteFunc(fresh, func(item any) bool { return found[items.ID(item)] != "" }), found)
	}
	for alias, id := range found {
		r.noteAlias(path{{key: alias}}, id)
	}
	return base, renamed(value, found)
}

// recognise finds the items in a program's base that could not be matched with the present ones. Each is the only item, present or
// removed, that has held all of its values. A change to any other is a stray.
func (r *resolution) recognise(t schema.Type, base any) map[string]string {
	unknown := slices.DeleteFunc(slices.Clone(list(base)), func(item any) bool { return r.isKnown(items.ID(item)) })
	if len(unknown) == 0 {
		return nil
	}
	others := slices.DeleteFunc(slices.Concat(list(r.before[r.form]), r.ghosts(func(*node) bool { return true })), func(item any) bool {
		return r.child(base, items.ID(item)) != nil || r.peek(r.form, path{{key: items.ID(item)}}) == nil
	})
	holders, found, isTaken, budget := r.holdersOfValues(*t.Of, others), map[string]string{}, map[string]bool{}, maxRecognitions
	for _, item := range unknown {
		candidates, like := others, []string(nil)
		for _, hash := range valuesOf(*t.Of, item) {
			if len(holders[hash]) < len(candidates) {
				candidates = holders[hash]
			}
		}
		for ; len(candidates) > 0 && len(like) < 2 && budget > 0; candidates, budget = candidates[1:], budget-1 {
			if id := items.ID(candidates[0]); !isTaken[id] && r.hasHeld(*t.Of, candidates[0], item) {
				like = append(like, id)
			}
		}
		if len(like) == 1 && len(candidates) == 0 {
			found[items.ID(item)], isTaken[like[0]] = like[0], true
		}
	}
	return found
}

// maxRecognitions bounds the pairs of items that one write compares to recognise its base. Only items that share every value with many
// others use it up.
const maxRecognitions = 1 << 18

// holdersOfValues returns, by the hash of a value, those of some outermost items that have held it.
func (r *resolution) holdersOfValues(t schema.Type, all []any) map[uint64][]any {
	holders := map[uint64][]any{}
	for _, item := range all {
		held := append(valuesOf(t, item), r.peek(r.form, path{{key: items.ID(item)}}).past...)
		slices.Sort(held)
		for _, hash := range slices.Compact(held) {
			holders[hash] = append(holders[hash], item)
		}
	}
	return holders
}

// valuesOf returns the hash of each field of an item that is one value.
func valuesOf(t schema.Type, item any) (hashes []uint64) {
	for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
		if !items.IsCut(t.Fields[name]) {
			hashes = append(hashes, hashOf(name, items.Field(item, name)))
		}
	}
	return hashes
}

// hasHeld reports whether an outermost item has held each of the values that another has.
func (r *resolution) hasHeld(t schema.Type, item, other any) bool {
	return r.peek(r.form, path{{key: items.ID(item)}}).hasHeld(t, item, other)
}

// hasHeld reports the same of the item of a node, which may be nil.
func (n *node) hasHeld(t schema.Type, item, other any) bool {
	return !slices.ContainsFunc(items.Differing(t, item, other), func(name string) bool {
		return name != items.IDKey && !items.IsCut(t.Fields[name]) && (n == nil || !slices.Contains(n.past, hashOf(name, items.Field(other, name))))
	})
}

// doubtMatches takes a program's change to an item as a guess, if only a label has matched its base with an item that was never like that.
func (r *resolution) doubtMatches(t schema.Type, base, value any) {
	if t.Keyed || r.keys[r.form]().At(t, nil) != "" {
		return
	}
	for _, c := range items.Cut(t, base, value) {
		if item := r.child(r.before[r.form], c.ID); c.Old != nil && item != nil && !r.hasHeld(*t.Of, item, c.Old) {
			r.guessed[c.ID] = true
		}
	}
}

// adopt gives a new id to the item of a stray that is out of reach, and is to be added. The item may still be somewhere else.
func (r *resolution) adopt(t schema.Type, base, value any) (_, _ any) {
	if len(list(value)) != 1 || r.isKnown(items.ID(list(value)[0])) {
		return base, value
	}
	id, fresh := items.ID(list(value)[0]), adoptedID(t, r.by.Op)
	r.noteAlias(path{{key: id}}, fresh)
	if r.child(r.logged, fresh) == nil { // release 0.3 left the removals waiting, and what it has logged stands
		r.adopted = id
	}
	return renamed(base, map[string]string{id: fresh}), renamed(value, map[string]string{id: fresh})
}

// isKnown reports whether the record has an outermost item, even as a removed one, or knows where that went.
func (r *resolution) isKnown(id string) bool {
	return r.hasItem(r.before, r.form, path{{key: id}}) || r.book.get(r.keyOf(id)).hasLeft()
}

// seedOf returns a number from which an op may make ids.
func seedOf(op lens.OpKey) uint64 {
	return xxh3.HashString(fmt.Sprint("server", op.Writer, op.Seq, op.Index))
}

// adoptedID returns the id of the item that an op adds for a stray.
func adoptedID(t schema.Type, op lens.OpKey) string {
	given, _ := items.Give(t, nil, []any{items.Item{}}, items.Save{Seed: seedOf(op)})
	return items.ID(list(given)[0])
}

func (r *resolution) noteAlias(p path, id string) {
	e := r.book.entry(r.keyOf(p.top()))
	if e.aliases == nil {
		e.aliases = map[string]string{}
	}
	e.aliases[r.name(r.form, p)], r.book.hasAliases = id, true
}

// renamed returns an array in which some items have other ids.
func renamed(array any, ids map[string]string) any {
	if len(ids) == 0 || array == nil {
		return array
	}
	return expr.MapItems(list(array), func(item any) any {
		if id, ok := ids[items.ID(item)]; ok {
			return items.With(item, items.IDKey, id)
		}
		return item
	})
}

// resolveAliases replaces the aliases in an array or a map, at any depth.
func (r *resolution) resolveAliases(t schema.Type, parent path, name string, base, value any) (_, _ any) {
	base, value = r.renameAliases(t, func(id string) path { return parent.to(name, id) }, base, value)
	bases, values := r.patch(base), r.patch(value)
	for i, keys := 0, keysOf(base); len(parent)+1 < r.depth && i < len(keys); i++ {
		p, old, new := parent.to(name, keys[i]), r.child(base, keys[i]), r.child(value, keys[i])
		if new == nil || items.Equal(*t.Of, old, new) {
			continue
		} else if t.Of.Of != nil {
			old, new = r.resolveAliases(*t.Of, p, "", old, new)
		}
		for field, inner := range t.Of.Fields {
			if items.IsCut(inner) {
				was, is := r.resolveAliases(inner, p, field, items.Field(old, field), items.Field(new, field))
				old, new = items.With(old, field, was), items.With(new, field, is)
			}
		}
		base, value = bases.setChild(base, keys[i], old), values.setChild(value, keys[i], new)
	}
	return base, value
}

// renameAliases replaces the aliases in one array. While an addition is pending, a device may show its item under several ids.
// The one that its author has changed, or else reordered, or else kept, stands for the item. So to remove only one removes nothing.
func (r *resolution) renameAliases(t schema.Type, pathOf func(string) path, base, value any) (_, _ any) {
	names, aliases := map[string][]string{}, map[string]bool{}
	for _, item := range slices.Concat(list(base), list(value)) {
		alias := items.ID(item)
		p := pathOf(alias)
		e := r.book.get(r.keyOf(p.top()))
		if e == nil || e.aliases == nil || r.mayMeanGhost(p, base) {
			continue
		}
		id := e.aliases[r.name(r.form, p)]
		isLike := func(p path) bool {
			other := r.at(r.before[r.form], p)
			return other != nil && items.Content(*t.Of, items.Open(other)) == items.Content(*t.Of, items.Open(item))
		}
		// An id from content may be both an alias and the id of another item, which once had that content.
		isAlias := r.at(r.before[r.form], p) == nil || r.child(base, id) == nil && r.child(value, id) == nil && !isLike(p) && isLike(pathOf(id))
		if id != "" && isAlias && !slices.Contains(names[id], alias) {
			names[id], aliases[alias] = append(names[id], alias), true
		}
	}
	if len(names) == 0 {
		return base, value
	}
	was, is := indexesOf(among(keysOf(base), keysOf(value))), indexesOf(among(keysOf(value), keysOf(base)))
	const absent, dropped, kept, shifted, changed = 0, 1, 2, 3, 4
	fate := func(name string) int {
		switch old, new := r.child(base, name), r.child(value, name); {
		case old == nil && new == nil:
			return absent
		case new == nil:
			return dropped
		case old == nil:
		case !items.Equal(*t.Of, old, new):
			return changed
		case was[name] != is[name]:
			return shifted
		}
		return kept
	}
	found, surplus := map[string]string{}, map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(names)) {
		all := names[id]
		if !aliases[id] { // or else the device means another item by it
			all = append([]string{id}, all...)
		}
		chosen := slices.MaxFunc(all, func(a, b string) int { return fate(a) - fate(b) })
		for _, other := range all {
			if other != chosen && fate(other) != changed { // a second change is a stray
				surplus[other] = true
			}
		}
		if chosen != id {
			found[chosen], r.guessed[id], r.returned[id] = id, r.guessed[chosen], r.child(base, chosen) == nil
			r.presumed[id] = r.presumed[chosen]
		}
	}
	return renamed(withoutAll(base, surplus), found), renamed(withoutAll(value, surplus), found)
}

// mayMeanGhost reports whether an id may stand for the removed item that has it. It cannot if the author had it on show in a base
// although she knew of that removal, as when she has added an equal value again.
func (r *resolution) mayMeanGhost(p path, base any) bool {
	if !r.hasGhost(p) {
		return false
	}
	view := r.view(r.by)
	return r.child(base, p.last().key) == nil ||
		!slices.ContainsFunc(r.node(r.form, p).claims, func(c claim) bool { return c.kind == removed && view.Saw(c.by) })
}

// findTwins finds the new items that a colleague has added too: those with the key, or the chosen id, of an item which the author
// did not have on show. In a set that has no key, that is the whole content.
func (r *resolution) findTwins(t schema.Type, base, value any, fresh []any, found map[string]string) {
	key := r.keys[r.form]().At(t, nil)
	var freshMarks [2][]string
	for _, item := range fresh {
		for kind, mark := range r.marksOf(t, key, item) {
			if mark != "" {
				freshMarks[kind] = append(freshMarks[kind], mark)
			}
		}
	}
	if freshMarks[0] == nil && freshMarks[1] == nil {
		return
	}
	isFresh := [...]items.Places{items.PlacesIn(freshMarks[0]), items.PlacesIn(freshMarks[1])}
	var unseen [2]map[string]string
	for _, item := range slices.Backward(list(r.before[r.form])) {
		for kind, mark := range r.marksOf(t, key, item) {
			if id := items.ID(item); isFresh[kind].Has(mark) && r.wasUnseen(*t.Of, id, base, value) && !r.wasAddedKnowingly(id) {
				unseen[kind] = orNew(unseen[kind])
				unseen[kind][mark] = id
			}
		}
	}
	taken := map[string]bool{"": true}
	for i := 0; len(unseen[0])+len(unseen[1]) > 0 && i < len(fresh); i++ {
		for kind, mark := range r.marksOf(t, key, fresh[i]) {
			if id := unseen[kind][mark]; !taken[id] {
				found[items.ID(fresh[i])], taken[id] = id, true
				break
			}
		}
	}
}

// marksOf returns what an item shares with its twin: its id, and then its key or its content. A mark that it lacks is empty.
func (r *resolution) marksOf(t schema.Type, key string, item any) (marks [2]string) {
	if id, ok := items.Field(item, "id").(string); ok && r.isKeyed {
		marks[0] = cmp.Or(id, emptyID)
	} else if t.Keyed {
		marks[0] = cmp.Or(items.ID(item), emptyID)
	}
	if v := items.Field(item, key); v != nil && v != "" {
		marks[1] = "key " + expr.ToJSON(items.Strip(t.Of.Fields[key], v))
	} else if r.rule == schema.MergeSet && !r.isKeyed {
		marks[1] = "content " + items.Content(*t.Of, items.Open(item))
	}
	return marks
}

// emptyID is the mark of an id that is empty. No text has that byte.
const emptyID = "\xff"

// wasUnseen reports whether the author did not have a present item on show. The base of a program may be the present value, so its cursor speaks.
func (r *resolution) wasUnseen(t schema.Type, id string, base, value any) bool {
	old, new, view := r.child(base, id), r.child(value, id), r.view(r.by)
	if old == nil || new == nil || !r.by.Program || view.NoCursor || !items.Equal(t, old, new) {
		return old == nil && new == nil
	}
	adders := r.addersOf(id)
	return len(adders) > 0 && !slices.ContainsFunc(adders, func(by *field.Actor) bool { return view.Saw(by) || view.IsOwnProgram(by) })
}

// wasAddedKnowingly reports whether a present item was added beside those of this op, which has come late, by somebody who had seen them.
func (r *resolution) wasAddedKnowingly(id string) bool {
	return r.by.IsLate() && slices.ContainsFunc(r.node(r.form, path{{key: id}}).claims, func(c claim) bool {
		return c.kind == added && c.by.IsColleague(r.by) && r.isLater(&c) && r.isMeant(&c)
	})
}

func (r *resolution) addersOf(id string) (adders []*field.Actor) {
	for _, c := range r.node(r.form, path{{key: id}}).claims {
		if c.kind == added {
			adders = append(adders, c.by)
		}
	}
	return adders
}

// findRemoved finds the new items that are surely removed ones, which the value does not have under their own ids.
func (r *resolution) findRemoved(t schema.Type, value any, fresh []any, found map[string]string) {
	ghosts := r.ghosts(func(n *node) bool { return r.child(value, n.path.top()) == nil })
	if len(ghosts) == 0 {
		return
	}
	given, notes := items.Give(t, ghosts, bare(t, fresh), items.Save{Keys: r.keys[r.form]()})
	for i, item := range list(given) {
		if id := items.ID(item); r.child(ghosts, id) != nil && !slices.Contains(notes.Guessed, id) {
			found[items.ID(fresh[i])] = id
		}
	}
}

// ghosts returns some of the outermost items that are removed, in the author's form.
func (r *resolution) ghosts(isWanted func(*node) bool) (all []any) {
	for key, e := range r.book.entries() {
		if n := e.nodes.own; key.family == r.slots[0].ID && n != nil && n.ghost != nil && r.at(r.before[r.form], n.path) == nil && isWanted(n) {
			all = append(all, list(r.load(n.ghost)[r.form])...)
		}
	}
	return all
}

// bare returns a value without its hidden ids, and with only the ids that apps chose.
func bare(t schema.Type, v any) any {
	t.Keyed = false
	return items.Strip(t, v)
}
