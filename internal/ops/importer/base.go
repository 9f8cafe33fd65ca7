package importer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A row's base is its record as the rows of the token's subject alone would leave it. The cluster keeps that with the record.
// Only a record or an item that somebody else has written to has one, since any other is its own base.

// A base is what imports have written to a record or an item.
type base struct {
	// node is nil if they have written nothing.
	*node
	// isDisplaced says that somebody else has deleted the item, or given it another parent.
	isDisplaced bool
	// parent is the record to which imports gave an item that has another now.
	parent string
}

// A placed is an item with the id of its parent.
type placed struct {
	*node
	parent string
}

// addPlaces notes each item below n, which may be nil.
func (n *node) addPlaces(places map[recordID]placed) map[recordID]placed {
	if n == nil {
		return places
	}
	for _, items := range n.items {
		for _, item := range items {
			places[item.key()] = placed{item, n.id}
			item.addPlaces(places)
		}
	}
	return places
}

// readBases gives some rows the bases of their records. It reads the records first, so one with no base had no other writer then.
func (r *run) readBases(ctx context.Context, space *spaceState, rows []*item, taken map[recordID]bool) error {
	// The space forgets the id of an array's item when that is deleted, so only its base tells of it.
	mayHaveBase := func(it *item) bool { return r.Upsert && (taken[it.row.key()] || r.shape.source != nil) }
	rows = slices.DeleteFunc(slices.Clone(rows), func(it *item) bool { return !mayHaveBase(it) })
	if slices.ContainsFunc(rows, func(it *item) bool { return taken[it.row.key()] }) {
		if err := r.load(ctx, space); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(rows, model.MaxIDs) {
		bases, unsaid := map[recordID]base{}, map[recordID]model.Unsaid{}
		if err := r.askBases(ctx, space.name, r.shape, model.AskImported{IDs: rowIDs(some), Own: true}, bases, unsaid); err != nil {
			return err
		}
		for _, it := range some {
			it.unsaid = unsaid // the rows of a space are compared one at a time
			if found, isShared := bases[it.row.key()]; isShared {
				found.node = found.as(it.row.shape)
				it.bases = map[recordID]base{it.row.key(): found}
			}
		}
	}
	return nil
}

func rowIDs(rows []*item) []string {
	ids := make([]string, len(rows))
	for i, it := range rows {
		ids[i] = it.row.id
	}
	return ids
}

// completeBases adds to the base of a row's record those that are kept with other records.
func (r *run) completeBases(ctx context.Context, space *spaceState, it *item, taken map[recordID]bool) error {
	if err := r.readDepartedBase(ctx, it); err != nil {
		return err
	} else if err := r.readItemBases(ctx, it, taken); err != nil {
		return err
	}
	return r.readReparented(ctx, space, it)
}

// readItemBases gives a row the bases of the items that it lists, but for those that its record and its base have in one place.
func (r *run) readItemBases(ctx context.Context, it *item, taken map[recordID]bool) error {
	listed := it.listed()
	if len(listed) == 0 {
		return nil
	}
	stored, imported := it.record.addPlaces(map[recordID]placed{}), it.baseOfRecord().addPlaces(map[recordID]placed{})
	asked := map[string][]string{}
	for _, id := range listed {
		if isInPlace := stored[id].node != nil && stored[id].parent == imported[id].parent; taken[id] && !isInPlace {
			asked[id.collection] = append(asked[id.collection], id.id)
		}
	}
	for collection, ids := range asked {
		if err := r.readOwnBases(ctx, it, r.shape.named(collection), ids); err != nil {
			return err
		}
	}
	return nil
}

// readOwnBases adds the bases of some records or items to those of a row.
func (r *run) readOwnBases(ctx context.Context, it *item, of *shape, ids []string) error {
	if it.bases == nil {
		it.bases = map[recordID]base{}
	}
	if it.unsaid == nil {
		it.unsaid = map[recordID]model.Unsaid{}
	}
	return r.askBases(ctx, it.space, of, model.AskImported{IDs: ids, Own: true}, it.bases, it.unsaid)
}

// readReparented puts in a row's base the items that somebody has given to other parents, if the row may have one that its space
// cannot find by id: it has none, or the record has come from the space in which the item is.
func (r *run) readReparented(ctx context.Context, space *spaceState, it *item) error {
	lists := map[*shape]bool{}
	for item := range it.row.below() {
		lists[item.shape] = lists[item.shape] || item.id == "" || it.hasFollowed
	}
	if maps.DeleteFunc(lists, func(_ *shape, isSought bool) bool { return !isSought }); len(lists) == 0 || it.row.agrees(it.record) {
		return nil
	} else if space.reparented == nil {
		space.reparented = map[listIn]map[recordID]base{}
	}
	for list := range lists {
		for _, name := range slices.Compact([]string{it.prepared.space, it.space}) { // an item may have stayed behind when its record moved
			where := listIn{name, list.name}
			if space.reparented[where] == nil {
				space.reparented[where] = map[recordID]base{}
				if err := r.askBases(ctx, name, list, model.AskImported{IDs: []string{}, Own: true}, space.reparented[where], nil); err != nil {
					return err
				}
			}
			it.adoptReparented(list, space.reparented[where])
		}
	}
	return nil
}

// adoptReparented adds those of some items of a list that imports gave to a row's record, or to its items, to the row's base.
func (it *item) adoptReparented(list *shape, items map[recordID]base) {
	if len(items) == 0 || it.baseOfRecord() == nil {
		return
	}
	imported, path := it.baseOfRecord().clone(), list.table.List.Path
	places := imported.addPlaces(map[recordID]placed{})
	parents := map[string]*node{}
	for _, parent := range slices.AppendSeq([]*node{imported}, imported.below()) {
		if parent.lists[path] == list {
			parents[parent.storedKey().id] = parent
		}
	}
	for key, item := range items {
		if parent := parents[item.parent]; parent != nil && places[key].node == nil {
			parent.items[path] = append(parent.items[path], item.node)
			if it.bases == nil {
				it.bases = map[recordID]base{}
			}
			it.bases[key], it.bases[it.row.key()] = item, base{node: imported}
		}
	}
}

// agreesWith reports whether a row has nothing new to say, given the base of a record that it cannot be compared with.
func (it *item) agreesWith(base *node) bool {
	it.row.leaveOutEmpty(slices.DeleteFunc(it.row.paths(), func(path string) bool {
		return it.row.source == nil && !slices.Contains(it.row.computed, path) && base.values[path] != nil && !it.row.fields[path].wasDefault(base.values[path])
	})...)
	return it.row.agrees(base)
}

// judgeDifference notes whether a row that differs from its record has changed since the last import, or may have.
// One such row decides the run, so no further base is read.
func (r *run) judgeDifference(ctx context.Context, space *spaceState, it *item, taken map[recordID]bool) error {
	if len(it.differs) == 0 || r.hasUnwritten.Load() {
		return nil
	}
	hasChanged, err := r.hasChanged(ctx, space, *it, taken)
	if hasChanged || errors.Is(err, errNoBases) {
		r.hasUnwritten.Store(true)
		return nil
	}
	return err
}

// hasChanged reports whether an upsert of a row would change its record, or be refused.
func (r *run) hasChanged(ctx context.Context, space *spaceState, it item, taken map[recordID]bool) (bool, error) {
	it.bases = nil
	if err := r.readOwnBases(ctx, &it, it.row.shape, []string{it.row.id}); err != nil {
		return false, err
	} else if err := r.completeBases(ctx, space, &it, taken); err != nil {
		return false, err
	}
	p := r.makePlan(ctx, &it)
	return len(it.differs) > 0 || p.refusal != nil, p.failure
}

var errNoBases = errors.New("what earlier imports have written cannot be read until every node runs release 0.5: finish the upgrade first")

// baseOfRecord returns what imports have written to a row's record, or nil.
func (it *item) baseOfRecord() *node {
	if found, isShared := it.bases[it.row.key()]; isShared {
		return found.node
	}
	return it.record
}

// askBases adds the bases of some records or items to a map, and what is unsaid of them to another, which may be nil.
// It asks for fewer at a time if they are too many or too large.
func (r *run) askBases(ctx context.Context, space string, of *shape, q model.AskImported, bases map[recordID]base, unsaid map[recordID]model.Unsaid) error {
	answer, err := r.askImported(ctx, space, of.name, q)
	switch {
	case admin.IsTooLarge(err) && len(q.IDs) > 1:
		for half := range slices.Chunk(q.IDs, (len(q.IDs)+1)/2) {
			if err := r.askBases(ctx, space, of, model.AskImported{IDs: half, Own: q.Own}, bases, unsaid); err != nil {
				return err
			}
		}
		return nil
	case err != nil:
		return err
	}
	for id, record := range answer.Records {
		found := base{isDisplaced: record.Displaced, parent: record.Parent}
		if record.Values != nil {
			if found.node, err = of.read(id, record.Values); err != nil {
				return err
			}
		}
		bases[recordID{of.name, id}] = found
	}
	for id, spaces := range answer.FormerSpaces {
		r.formerSpaces.Store(recordIn{space, recordID{of.name, id}}, spaces)
	}
	for i := 0; unsaid != nil && i < len(answer.Unsaid); i++ {
		unsaid[recordID{answer.Unsaid[i].Collection, answer.Unsaid[i].ID}] = answer.Unsaid[i]
	}
	return nil
}

func (r *run) askImported(ctx context.Context, space, collection string, q model.AskImported) (model.Imported, error) {
	answer, err := r.Client.Imported(ctx, space, collection, r.Version, q)
	if admin.Is(err, model.NoRoute) || admin.Is(err, model.Refused) || q.Own && admin.Is(err, model.BadRequest) { // release 0.4 does not know the key
		return answer, errNoBases
	}
	return answer, err
}
