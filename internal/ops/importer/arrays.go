package importer

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// To the shard an array of objects is mostly one value, so it would replace all that others have written in its items.
// The import therefore makes the source's changes in the stored array itself.

// A rebased is a stored value with the changes that a source has made to its base.
type rebased struct {
	value any
	// claimed is the stored value, but with the base wherever the changes replace what others have written.
	// As the base of the write, it makes that a conflict.
	claimed any
	clashes
}

// clashes are what no conflict could hold, and so makes a row bad.
type clashes struct {
	// losesOrder says that the changes replace an order that somebody else has given to some items.
	losesOrder bool
	// changesRemoved says that they change an item that somebody else has removed.
	changesRemoved bool
}

func (c *clashes) add(more clashes) {
	c.losesOrder, c.changesRemoved = c.losesOrder || more.losesOrder, c.changesRemoved || more.changesRemoved
}

// rebase makes the changes from base to wanted in a stored value.
func (o overlay) rebase(t schema.Type, base, wanted, stored any) rebased {
	switch {
	case same(t, base, wanted):
		return rebased{value: stored, claimed: stored}
	case same(t, base, stored):
		return rebased{value: wanted, claimed: stored}
	case items.IsList(t):
		return o.rebaseItems(t, base, wanted, stored)
	case items.IsCut(t) && wanted != nil && stored != nil:
		return o.rebaseMembers(t, base, wanted, stored)
	case same(t, wanted, stored):
		return rebased{value: stored, claimed: stored}
	}
	return rebased{value: wanted, claimed: base}
}

func (o overlay) rebaseMembers(t schema.Type, base, wanted, stored any) rebased {
	value, claimed, found := maps.Clone(membersOf(stored)), maps.Clone(membersOf(stored)), clashes{}
	put := func(members map[string]any, name string, v any) {
		if members[name] = v; v == nil {
			delete(members, name)
		}
	}
	for _, name := range items.Differing(t, base, wanted) {
		inner := o
		if t.Kind == schema.Object {
			inner.route = append(slices.Clip(o.route), name)
		}
		member := inner.rebase(items.TypeAt(t, name), membersOf(base)[name], membersOf(wanted)[name], membersOf(stored)[name])
		put(value, name, member.value)
		put(claimed, name, member.claimed)
		found.add(member.clashes)
	}
	return rebased{value, claimed, found}
}

func (o overlay) rebaseItems(t schema.Type, base, wanted, stored any) rebased {
	was, _ := base.([]any)
	want, _ := wanted.([]any)
	have, _ := stored.([]any)
	inBase, _ := o.pair(t, was, want)
	baseInStored, _ := o.pair(t, have, was)
	inStored := o.findInStored(t, want, have, inBase, baseInStored)

	// value has the stored items, and then those that are added. listed has the source's, as indexes of that.
	value, claimed, found := slices.Clone(have), slices.Clone(have), clashes{}
	var listed []int
	for i, item := range want {
		at := inStored[i]
		switch {
		case at >= 0 && inBase[i] >= 0:
			merged := o.rebaseMembers(*t.Of, was[inBase[i]], item, have[at])
			value[at], claimed[at] = merged.value, merged.claimed
			found.add(merged.clashes)
		case at >= 0: // somebody else has added it, so it has no base
			value[at] = o.value(*t.Of, have[at], item)
			claimed[at] = without(have[at], items.Differing(*t.Of, have[at], value[at]))
		case inBase[i] >= 0: // somebody has removed it
			found.add(clashes{changesRemoved: !same(*t.Of, was[inBase[i]], item)})
			continue
		default:
			at, value = len(value), append(value, item)
		}
		listed = append(listed, at)
	}
	var staying []int
	for at := range have {
		if from := slices.Index(baseInStored, at); from >= 0 && !slices.Contains(inBase, from) {
			claimed[at] = was[from]
		} else {
			staying = append(staying, at)
		}
	}
	order := interleave(staying, listed)
	if isReordered := !slices.Equal(among(baseInStored, listed), among(listed, baseInStored)); isReordered {
		order = interleave(listed, staying)
		found.add(clashes{losesOrder: losesOrder(baseInStored, listed, staying)})
	}
	if len(order) == 0 && wanted == nil {
		return rebased{claimed: orNull(claimed, stored), clashes: found}
	}
	ordered := make([]any, len(order))
	for i, at := range order {
		ordered[i] = value[at]
	}
	return rebased{ordered, orNull(claimed, stored), found}
}

// findInStored returns which stored item each of a source's is, or a negative number. One that is new to the source may be one
// that somebody else has added.
func (o overlay) findInStored(t schema.Type, want, have []any, inBase, baseInStored []int) []int {
	var added, others []any
	var addedAt, othersAt []int
	inStored := slices.Repeat([]int{items.Unpaired}, len(want))
	for i, from := range inBase {
		if from >= 0 {
			inStored[i] = baseInStored[from]
		} else {
			added, addedAt = append(added, want[i]), append(addedAt, i)
		}
	}
	for at, item := range have {
		if !slices.Contains(baseInStored, at) {
			others, othersAt = append(others, item), append(othersAt, at)
		}
	}
	pairs, _ := o.pair(t, others, added)
	for i, at := range pairs {
		if at >= 0 {
			inStored[addedAt[i]] = othersAt[at]
		}
	}
	return inStored
}

// interleave returns one sequence in its own order, with each member that only another has behind the one that it follows there.
func interleave[T comparable](leading, other []T) []T {
	all, next := slices.Clone(leading), 0
	for _, member := range other {
		if at := slices.Index(all, member); at >= 0 {
			next = at + 1
		} else {
			all, next = slices.Insert(all, next, member), next+1
		}
	}
	return all
}

func without(item any, names []string) any {
	members := maps.Clone(membersOf(item))
	maps.DeleteFunc(members, func(name string, _ any) bool { return slices.Contains(names, name) })
	return members
}

// orNull returns an array, or null if it is empty and the stored value is null.
func orNull(array []any, stored any) any {
	if len(array) == 0 && stored == nil {
		return nil
	}
	return array
}
