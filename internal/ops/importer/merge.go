package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Where somebody else has written to a record, its row is cut down to what the source has changed since the last import. The rest
// is left as it is stored. The changes are then sent with their bases and no cursor, so the shard merges them or opens a conflict.

// A merger makes the row that a record is to equal, from the source's row, its base and the record.
type merger struct {
	*plan
	stored, imported map[recordID]placed
}

// A change is what a merged row knows of the changes to one record or item.
type change struct {
	// bases has, by path, what a value replaces. One that has none replaces whatever is stored, as a conflict.
	bases map[string]any
	// rebased has the values with items as they are to be, and arrays has them as the source alone would leave them.
	rebased, arrays map[string]any
	// entries has the ops for the plain lists that are written entry by entry.
	entries map[string][]lens.NamedOp
	// restated has the paths to write even if they are stored already, so that the next import has them as its base.
	restated map[string]bool
	// said has the cells that need no write, and that the base lacks.
	said map[string]any
	// isOrdered has the lists whose order is to be written, and isPlaced says that of the item's parent.
	isOrdered map[string]bool
	isPlaced  bool
}

// merge replaces a row with what its record is to become.
func (p *plan) merge() {
	it := p.it
	if len(it.bases) == 0 {
		p.pinUnsaid(it.row, it.record)
		return
	}
	m := merger{p, it.record.addPlaces(map[recordID]placed{}), it.baseOfRecord().addPlaces(map[recordID]placed{})}
	for key, brought := range it.brought {
		m.stored[key] = placed{brought.node, m.stored[key].parent}
		brought.addPlaces(m.stored)
	}
	it.unmerged = cmp.Or(it.unmerged, it.row)
	it.row = m.node(it.unmerged, it.baseOfRecord(), it.record)
}

// node merges a record or an item. Its base is nil if no import has written it, and stored is nil if it is new or yet to be brought.
func (m merger) node(given, base, stored *node) *node {
	merged := given.newNode(given.id)
	merged.nulls, merged.defaulted = given.nulls, given.defaulted
	merged.change = change{
		bases: map[string]any{}, rebased: map[string]any{}, arrays: map[string]any{},
		entries: map[string][]lens.NamedOp{}, restated: map[string]bool{}, isOrdered: map[string]bool{}, said: map[string]any{},
	}
	if stored == nil {
		maps.Copy(merged.values, given.values)
		base, stored = given.newNode(""), given.newNode("")
	} else {
		for path := range given.values {
			m.field(path, merged, given, base, stored)
		}
		m.keepFollowers(merged, given, stored)
	}
	m.say(merged, merged.said)
	for _, path := range slices.Sorted(maps.Keys(given.items)) {
		m.list(path, merged, given.items[path], cmp.Or(base, new(node)).items[path], stored)
	}
	return merged
}

func (m merger) field(path string, merged, given, base, stored *node) {
	f, v, have := given.fields[path], given.values[path], stored.values[path]
	was, isStored := f.fallback, f.has(have, v)
	if base != nil {
		was = base.values[path]
	}
	if f.list != nil && !showsFirst(f.list) {
		was, v = m.plainList(path, merged, stored, was, v)
	}
	if merged.entries[path] != nil {
		return
	}
	// Where no import has written, a row's value is a change even if it is the default.
	isUnsaid := base != nil && m.it.isUnsaid(given, path)
	isNew := base == nil || isUnsaid && m.it.unsaid[given.key()].Sure && !f.readsOthers
	isUnchanged := f.has(was, v) && (!isNew || v == nil || isStored || f.list != nil)
	if v == nil && !given.nulls[path] && !isStored { // an empty cell is the same whatever the default has become
		isUnchanged = isUnchanged || isUnsaid || f.wasDefault(was) && !same(f.Type, was, have)
	}
	needsNoWrite := isUnchanged || isStored
	followsFormula := isStored && f.isComputed()
	isNews := !isUnchanged && (v != nil || !followsFormula) || v != nil && (base == nil || m.it.lacks(given, path))
	isSaid := needsNoWrite && isNews && given.canSay(path)
	if isSaid && followsFormula && !isUnchanged {
		m.pin(stored, path)
	} else if isSaid && (!followsFormula || !f.readsOthers) {
		merged.said[path], m.hasNews = f.wanted(was, v, nil), m.hasNews || !isUnchanged
	}
	switch {
	case isStored && (isUnchanged || isSaid):
		merged.values[path] = v
	case isUnchanged:
		m.it.isKept = m.it.isKept || !same(f.Type, was, have)
	case items.IsCut(f.Type) && f.list == nil:
		m.array(path, merged, f.wanted(was, v, &m.refusal), was, have)
	case slices.Contains(given.implied, path):
		merged.values[path] = v
	default:
		isCovered := !isStored && slices.Contains(m.it.unsaid[given.key()].Covered, path)
		isOthers := isCovered || !same(f.Type, was, have)
		merged.values[path], m.it.isContested = v, m.it.isContested || isOthers && !isStored
		// A figure in a source is a count, and no difference to add to what others have counted.
		isRecount := isOthers && f.slot != nil && m.t.MergeRule(f.slot, m.Version) == schema.MergeSum
		if !isRecount && !isCovered && (!isNew || isStored || f.list != nil) {
			merged.bases[path] = was
		}
		if isStored && f.list == nil {
			merged.restated[path] = true
		}
	}
}

// array merges a value that has items.
func (m merger) array(path string, merged *node, wanted, base, stored any) {
	f := merged.fields[path]
	result := f.overlay(nil).rebase(f.Type, base, wanted, stored)
	if result.losesOrder {
		m.refuseOrder(path)
	} else if result.changesRemoved {
		m.refusal = cmp.Or(m.refusal, fmt.Errorf("it changes an item of %s which somebody has removed: put the item back, or take it out of the source", path))
	}
	merged.arrays[path], merged.restated[path] = wanted, true
	if !same(f.Type, result.value, stored) {
		merged.rebased[path], merged.bases[path] = result.value, result.claimed
		m.it.isContested = m.it.isContested || !same(f.Type, result.claimed, stored)
	}
}

// has reports whether a field's value is as a row gives it.
func (f *field) has(have, given any) bool { return same(f.Type, have, f.wanted(have, given, nil)) }

// list merges the items of one list. Those that others have added stay, and those that others have taken away stay away.
func (m merger) list(path string, merged *node, given, imported []*node, parent *node) {
	stored, parentID := parent.items[path], parent.storedKey().id
	ids := m.identify(merged.lists[path], given, imported, stored)
	isImported, isListed := map[string]bool{}, map[string]bool{}
	for _, item := range imported {
		isImported[item.id] = true
	}
	listed := []*node{}
	for i, item := range given {
		named := *item
		named.id = ids[i]
		found := m.stored[named.key()]
		was := m.baseOf(named.key(), imported)
		isHere := slices.Contains(stored, found.node)
		if !isHere && (was.isDisplaced || isImported[named.id]) {
			m.leaveAway(&named, was.node, isImported[named.id] || m.imported[named.key()].node == nil && cmp.Or(was.parent, parentID) == parentID)
			continue
		}
		next := m.node(&named, was.node, found.node)
		next.isPlaced, isListed[next.id] = isHere && !isImported[next.id], true
		listed = append(listed, next)
		if next.isPlaced || len(next.restated) > 0 {
			merged.restated[path] = true
		}
	}
	for _, item := range imported {
		if found := m.stored[item.key()]; !isListed[item.id] && found.node != nil {
			found.base = item
		} else if found.node == nil && !slices.Contains(ids, item.id) {
			m.restateDrop(item.key())
		}
	}
	isOthers := func(item *node) bool { return !isListed[item.id] && !isImported[item.id] }
	m.it.isKept = m.it.isKept || slices.ContainsFunc(stored, isOthers)
	if m.keepsOrder(listed, imported) {
		merged.items[path] = inStoredOrder(listed, stored, isOthers)
	} else if losesOrder(idsOf(imported), idsOf(listed), idsOf(stored)) {
		m.refuseOrder(path)
	} else {
		merged.items[path], merged.isOrdered[path], merged.restated[path] = withOthers(listed, stored, isOthers), true, true
	}
}

// identify returns the id of each of a row's items, or "" for a new one. One that has none is sought among those that imports
// have written, and then among those that others have added.
func (m merger) identify(list *shape, given, imported, stored []*node) []string {
	ids, isNamed := make([]string, len(given)), map[recordID]*node{}
	for item := range m.it.unmerged.below() {
		isNamed[item.key()] = nil
	}
	others := slices.DeleteFunc(slices.Clone(stored), func(item *node) bool {
		return slices.ContainsFunc(imported, func(was *node) bool { return was.id == item.id })
	})
	seeker := plan{run: m.run, ctx: m.ctx, it: m.it, listed: isNamed}
	var rest []*node
	var places []int
	for i, found := range seeker.find(list, given, imported) {
		if ids[i] = cmp.Or(found, given[i]).id; ids[i] == "" {
			rest, places = append(rest, given[i]), append(places, i)
		}
	}
	m.refusal = cmp.Or(m.refusal, seeker.refusal) // the second search replaces nothing
	for i, found := range seeker.find(list, rest, others) {
		ids[places[i]] = cmp.Or(found, rest[i]).id
	}
	m.failure = cmp.Or(m.failure, seeker.failure)
	return ids
}

// baseOf returns the base of an item. One that the cluster has not named has only been written by imports.
func (m merger) baseOf(key recordID, imported []*node) base {
	if found, isShared := m.it.bases[key]; isShared {
		return found
	} else if at := slices.IndexFunc(imported, func(item *node) bool { return item.id == key.id }); at >= 0 {
		return base{node: imported[at]}
	}
	found := m.stored[key]
	if _, isBrought := m.it.brought[key]; m.imported[key].node != nil || !isBrought {
		return base{node: m.imported[key].node}
	}
	return base{node: found.node}
}

// leaveAway leaves out an item that somebody has taken from where imports had put it. The row is bad if it changes that item.
func (m merger) leaveAway(item, base *node, isInPlace bool) {
	if m.it.isKept = true; base == nil || !isInPlace || !item.agrees(base) {
		m.refusal = cmp.Or(m.refusal, fmt.Errorf("it changes the item %.60q of %s, which somebody has deleted, moved or hidden: "+
			"put the item back, or take it out of the source", item.id, item.name))
	}
}

// restateDrop is restateDelete for an item of a row. It is put off like any drop, since another row may list the item.
func (m merger) restateDrop(item recordID) {
	if m.isAllRead && m.lines[keyOf(m.it.space, item)] != 0 {
		return
	}
	before := len(m.restating)
	m.restateDelete(item)
	m.it.restatesDrop = m.it.restatesDrop || len(m.restating) > before
}

// restateDelete has the import delete an item that its row has dropped, if somebody else has deleted it already.
// That changes nothing but the base, in which the item would otherwise be dropped again if she restored it.
func (m merger) restateDelete(item recordID) {
	deleted, err := m.Client.DeletedRecord(m.ctx, m.it.space, item.collection, item.id, m.Version)
	if err == nil { // an edit that names only deleted records is rejected, so this one names the row's too
		again := lens.NamedOp{Op: lens.Delete.String(), Collection: item.collection, ID: item.id, Base: deleted}
		m.restating = append(m.restating, m.it.record.op(lens.Update), again)
	} else if !admin.Is(err, model.NoRecord) {
		m.failure = cmp.Or(m.failure, err)
	}
}

// keepsOrder reports whether a row has its items in the order of its base, followed by any that are new.
func (m merger) keepsOrder(listed, imported []*node) bool {
	last := 0
	for _, item := range listed {
		at := slices.IndexFunc(imported, func(was *node) bool { return was.id == item.id })
		if at < 0 && m.stored[item.key()].node == nil {
			at = len(imported)
		}
		if at < last {
			return false
		}
		last = at
	}
	return true
}

func idsOf(items []*node) []string {
	ids := make([]string, len(items))
	for i, item := range items {
		ids[i] = item.id
	}
	return ids
}

// losesOrder reports whether somebody has reordered the members that a row and its base share with a record, and not as the row has them.
func losesOrder[T comparable](base, row, stored []T) bool {
	base, row, stored = among(base, row, stored), among(row, base, stored), among(stored, base, row)
	return !slices.Equal(stored, base) && !slices.Equal(stored, row)
}

// among returns the members of a sequence that all of some others have too.
func among[T comparable](members []T, others ...[]T) []T {
	members = slices.Clone(members)
	for _, other := range others {
		has := lens.SetOf(other)
		members = slices.DeleteFunc(members, func(member T) bool { return !has[member] })
	}
	return members
}

// refuseOrder makes a row bad that would replace somebody's order. No conflict can hold the order of a list.
func (m merger) refuseOrder(path string) {
	m.refusal = cmp.Or(m.refusal, fmt.Errorf("it changes the order of %s, which somebody has changed too: give the row and the record one order", path))
}

// inStoredOrder returns the items of a row and those of others as the record has them, and then the row's new ones.
func inStoredOrder(listed, stored []*node, isOthers func(*node) bool) []*node {
	all := []*node{}
	for _, item := range stored {
		if at := slices.IndexFunc(listed, func(other *node) bool { return other.id == item.id }); at >= 0 {
			all, listed = append(all, listed[at]), slices.Delete(listed, at, at+1)
		} else if isOthers(item) {
			all = append(all, item.newNode(item.id))
		}
	}
	return append(all, listed...)
}

// withOthers returns the items of a row in its own order, with each of the others' behind the item that it follows now.
func withOthers(listed, stored []*node, isOthers func(*node) bool) []*node {
	var staying []*node
	for _, item := range stored {
		if at := slices.IndexFunc(listed, func(other *node) bool { return other.id == item.id }); at >= 0 {
			staying = append(staying, listed[at])
		} else if isOthers(item) {
			staying = append(staying, item.newNode(item.id))
		}
	}
	return interleave(listed, staying)
}
