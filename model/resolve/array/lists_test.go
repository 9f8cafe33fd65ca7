package array_test

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A listChange is what an author did to which items a list has, and to their order.
type listChange struct {
	edit        *edit
	key         string // of the list in a snapshot
	base, value []string
}

// flips returns the pairs of items that two lists have in different orders.
func flips(a, b []string) (pairs [][2]string) {
	for i, x := range a {
		for _, y := range a[i+1:] {
			if slices.Contains(b, x) && slices.Contains(b, y) && slices.Index(b, x) > slices.Index(b, y) {
				pairs = append(pairs, [2]string{x, y})
			}
		}
	}
	return pairs
}

// want notes that an author has put some items where a list has them.
func (j *judge) want(op lens.OpKey, list, placed []string) {
	j.saved[op] = append(j.saved[op], list)
	for i, x := range list {
		for _, y := range list[i+1:] {
			if slices.Contains(placed, x) || slices.Contains(placed, y) {
				j.wanted[[2]string{x, y}] = true
			}
		}
	}
}

// isWanted reports whether authors have put one item of a list before another, perhaps by way of those between them.
func (j *judge) isWanted(first, second string, list []string) bool {
	followers := []string{first}
	for _, id := range list[slices.Index(list, first):] {
		if slices.ContainsFunc(followers, func(other string) bool { return j.wanted[[2]string{other, id}] }) {
			followers = append(followers, id)
		}
	}
	return slices.Contains(followers, second)
}

// isSettled reports whether one of two items was added on its side of the other, and neither has been placed since, or before it arrived.
func (j *judge) isSettled(pair [2]string) bool {
	isBeside := slices.ContainsFunc(slices.Concat(j.truths[pair[0]].owners["added"], j.truths[pair[1]].owners["added"]), func(o owner) bool {
		return slices.ContainsFunc(j.saved[o.key], func(list []string) bool { return len(flips([]string{pair[1], pair[0]}, list)) > 0 })
	})
	return isBeside && !j.wanted[[2]string{pair[1], pair[0]}] && !slices.ContainsFunc(pair[:], func(id string) bool {
		return len(j.truths[id].owners["placed"]) > 1 || len(j.truths[id].owners["added"]) > 1
	})
}

// offers returns the pairs that a conflict's lost side has in one order, and a list now has in the other.
func (t *trial) offers(c conflict, key string) (pairs [][2]string) {
	for _, set := range c.Lost.Sets {
		lists := map[string][]string{}
		flatten(c.record.ID, set.Value.Decode(), lists)
		pairs = append(pairs, flips(lists[key], t.after.lists[key])...)
	}
	return pairs
}

// isOffered reports whether a new conflict can bring back the order of a pair.
func (t *trial) isOffered(key string, pair [2]string) bool {
	return slices.ContainsFunc(t.opened(), func(c conflict) bool { return slices.Contains(t.offers(c, key), pair) })
}

// allowOrders allows each conflict that offers a pair which its loser had saved, and which this op has reversed or failed to bring about.
func (t *trial) allowOrders(by *actor) {
	for _, c := range t.opened() {
		for key := range t.after.lists {
			if c.Kind == lens.Overwrite && c.Item == "" && slices.ContainsFunc(t.offers(c, key), func(pair [2]string) bool {
				has := func(list []string) bool { return len(flips([]string{pair[1], pair[0]}, list)) > 0 }
				return slices.ContainsFunc(t.saved[c.Lost.Op], has) && (has(t.now.lists[key]) || t.wanted[pair] && (c.Lost.Op == by.key || len(flips(pair[:], t.now.lists[key])) == 0))
			}) {
				t.may[[2]lens.OpKey{c.Lost.Op, c.Won.Op}] = true
			}
		}
	}
}

// allowFormerRemovers allows an op that brings an item back to tell each remover who was told when it last came back.
func (t *trial) allowFormerRemovers(by *actor) {
	for id, x := range t.truths {
		if !x.isLive || t.now.items[id] != nil || t.now.items[topOf(id)] == nil && topOf(id) != id && !t.entered[id] {
			continue
		}
		for _, key := range x.overruled {
			t.may[[2]lens.OpKey{key, by.key}] = true
		}
		x.overruled = nil
		for _, r := range x.removals {
			if slices.ContainsFunc(t.opened(), func(c conflict) bool { return c.Lost.Author == r.author && c.Won.Op == by.key }) {
				x.overruled = append(x.overruled, r.key)
			}
		}
	}
}

// checkLists checks which items have come and gone, and their order, and then takes both over from the server.
func (t *trial) checkLists(by *actor) {
	isRelisted := slices.ContainsFunc(t.opened(), func(c conflict) bool { return c.Kind == lens.Relisted })
	for _, id := range slices.Sorted(maps.Keys(t.truths)) {
		x, isShown := t.truths[id], t.after.items[id] != nil
		if top := topOf(id); top != id && t.after.items[top] == nil || x.isLive == isShown {
			continue
		}
		isUnknown := topOf(id) != id && t.now.items[topOf(id)] == nil // it changed out of sight
		law(isRelisted || isUnknown || !t.isCalm && (t.entered[id] || t.left[id]), "an item comes or goes unasked", id, isShown)
		t.count("items overruled")
		e := &edit{trial: t, by: by, job: x.job}
		if x.isLive = isShown; isShown {
			for _, o := range x.owners["removed"] {
				t.allow(by, o)
			}
			x.owners["removed"], x.takenOut, x.owners["added"] = nil, map[string]any{}, append(x.owners["added"], e.owner(id))
		} else {
			for _, o := range e.workOn(id) {
				t.allow(by, o)
			}
			x.owners["removed"], x.removals = []owner{e.owner(id)}, append(x.removals, removal{actor: by})
		}
		t.made[change{by.key, id}] = true
	}
	for _, l := range t.lists {
		t.checkList(l, isRelisted)
	}
	t.allowOrders(by)
	t.allowFormerRemovers(by)
	for key, was := range t.now.lists {
		isWritten := slices.ContainsFunc(t.lists, func(l listChange) bool { return l.key == key })
		law(isWritten || !t.isSimple || len(flips(was, t.after.lists[key])) == 0, "the order changes unasked", key)
	}
}

func (t *trial) checkList(l listChange, isRelisted bool) {
	by, was, is := l.edit.by, t.now.lists[l.key], t.after.lists[l.key]
	var moved []string
	for _, pair := range flips(l.base, l.value) {
		moved = append(moved, pair[:]...)
	}
	for _, id := range l.value {
		if !slices.Contains(l.base, id) {
			moved = append(moved, id)
		}
	}
	t.want(by.key, l.value, moved)
	addsOrRemoves := !slices.Equal(slices.Sorted(slices.Values(l.base)), slices.Sorted(slices.Values(l.value)))
	changesList := len(moved) > 0 || addsOrRemoves
	for _, id := range slices.Concat(was, l.value) {
		x := l.edit.truthOf(id)
		if x == nil || !changesList {
			continue
		}
		for _, o := range x.owners["placed"] {
			if t.allow(by, o); o.first > by.first {
				t.may[[2]lens.OpKey{by.key, o.key}] = true
			}
		}
		if slices.Contains(moved, id) || isRelisted {
			x.owners["placed"], t.made[change{by.key, id}] = append(x.owners["placed"], l.edit.owner(id)), true
		}
	}
	placedIn := l.value
	if l.edit.undoes && len(placedIn) == 1 { // a side has only its own item
		placedIn = is
	}
	for _, id := range moved {
		for _, x := range t.beside(placedIn, id) {
			for _, o := range x.owners["guessed"] {
				t.allow(by, o)
			}
		}
	}
	isLate := by.first < t.stamp.Position
	for _, id := range l.base {
		isTold := slices.ContainsFunc(t.opened(), func(c conflict) bool { return c.Lost.Op == by.key })
		if t.isSimple && !slices.Contains(l.value, id) && slices.Contains(is, id) {
			isTakenBack := slices.ContainsFunc(t.truths[id].owners["added"], func(o owner) bool { // she has put it back since she first made this op
				return t.isRetried[by.key] && o.author == by.author && o.first > by.first && (o.key.Writer != by.key.Writer || o.key.Seq > by.key.Seq)
			})
			law(isLate && (isTold || isTakenBack || !t.isCalm), "a removal does nothing", id)
		}
	}
	if !t.isSimple || l.edit.undoes {
		return
	}
	// A conflict excuses no order if the list was just as its author saw it, and her op has come in its turn.
	mayLose := isLate || by.isOdd || !slices.Equal(was, l.base)
	isMended := slices.ContainsFunc(flips(was, is), func(pair [2]string) bool { return t.isWanted(pair[1], pair[0], is) })
	for _, pair := range flips(was, is) {
		t.count("pairs reordered")
		law(isRelisted || slices.Contains(moved, pair[0]) || slices.Contains(moved, pair[1]) || isMended && !t.isSettled(pair) || mayLose && t.isOffered(l.key, pair), "the order changes unasked", pair)
	}
	if len(was) > 0 && !isLate && !l.edit.creates && len(flips(was, l.base)) == 0 {
		isUnasked := func(pair [2]string) bool { // others may have built on a retried op
			return (!by.isOdd || !t.isWanted(pair[0], pair[1], is)) && !(mayLose && t.isOffered(l.key, [2]string{pair[1], pair[0]}))
		}
		law(!slices.ContainsFunc(flips(is, l.value), isUnasked), "the order is not its author's", is, l.value)
	}
	reversed := slices.DeleteFunc(flips(l.value, l.base), func(pair [2]string) bool { return !slices.Contains(is, pair[0]) || !slices.Contains(is, pair[1]) })
	missed := slices.DeleteFunc(slices.Clone(reversed), func(pair [2]string) bool { return len(flips(pair[:], is)) == 0 })
	if len(missed) > 0 && len(missed) == len(reversed) && !isLate && !by.isOdd {
		t.count("reorderings with no effect")
		law(slices.ContainsFunc(missed, func(pair [2]string) bool { return t.isOffered(l.key, pair) }), "a reordering vanishes in silence", missed)
	}
	if t.isCalm && len(moved) > 0 && len(missed) == 0 && slices.Equal(was, is) {
		law(!slices.ContainsFunc(t.opened(), func(c conflict) bool {
			return c.Kind == lens.Overwrite && c.Item == "" && c.Lost.Sets[0].Slot != t.hours && l.key == l.edit.job
		}), "an order that changed nothing is a conflict")
	}
	if isPlain := l.key != l.edit.job || !t.hadRows; !isPlain || !addsOrRemoves || isLate || by.isVague || l.edit.creates {
		return
	}
	for _, id := range is {
		adders := t.truths[id].owners["added"]
		isStranger := len(adders) > 0 && !slices.ContainsFunc(adders, func(o owner) bool { return t.couldSee(by, o) || o.isShared })
		law(slices.Contains(l.value, id) || !isStranger || !slices.Contains(was, id), "two plain lists are mixed", id)
	}
}
