package importer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A row's base is its record as the writes of imports alone would leave it. The cluster keeps that with the record.
// Only a record or an item that somebody else has written to has one, since any other is its own base.

// A base is what imports have written to a record or an item.
type base struct {
	// node is nil if they have written nothing.
	*node
	// isDisplaced says that somebody else has deleted the item, or given it another parent.
	isDisplaced bool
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
		ids := make([]string, len(some))
		for i, it := range some {
			ids[i] = it.row.id
		}
		bases, err := r.askBases(ctx, space.name, r.shape, ids)
		if err != nil {
			return err
		}
		for _, it := range some {
			if found, isShared := bases[it.row.key()]; isShared {
				it.bases = map[recordID]base{it.row.key(): found}
			}
		}
	}
	return nil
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
		bases, err := r.askBases(ctx, it.space, r.shape.named(collection), ids)
		if err != nil {
			return err
		} else if it.bases == nil {
			it.bases = map[recordID]base{}
		}
		maps.Copy(it.bases, bases)
	}
	return nil
}

// judgeDifference notes whether a row that differs from its record has changed since the last import, or may have.
// One such row decides the run, so no further base is read.
func (r *run) judgeDifference(ctx context.Context, it *item, taken map[recordID]bool) error {
	if len(it.differs) == 0 || r.hasUnwritten.Load() {
		return nil
	}
	hasChanged, err := r.hasChanged(ctx, *it, taken)
	if hasChanged || errors.Is(err, errNoBases) {
		r.hasUnwritten.Store(true)
		return nil
	}
	return err
}

// hasChanged reports whether an upsert of a row would change its record, or be refused.
func (r *run) hasChanged(ctx context.Context, it item, taken map[recordID]bool) (_ bool, err error) {
	if it.bases, err = r.askBases(ctx, it.space, r.shape, []string{it.row.id}); err != nil {
		return false, err
	} else if err := r.readItemBases(ctx, &it, taken); err != nil {
		return false, err
	}
	p := r.makePlan(ctx, &it)
	return len(it.differs) > 0 || p.refusal != nil, p.failure
}

var errNoBases = errors.New("what earlier imports have written cannot be read until every node runs release 0.4: finish the upgrade first")

// baseOfRecord returns what imports have written to a row's record, or nil.
func (it *item) baseOfRecord() *node {
	if found, isShared := it.bases[it.row.key()]; isShared {
		return found.node
	}
	return it.record
}

// askBases returns the bases of some records or items. It asks for fewer at a time if they are too many or too large.
func (r *run) askBases(ctx context.Context, space string, of *shape, ids []string) (map[recordID]base, error) {
	answer, err := r.askImported(ctx, space, of.name, ids)
	bases := map[recordID]base{}
	switch {
	case admin.IsTooLarge(err) && len(ids) > 1:
		for half := range slices.Chunk(ids, (len(ids)+1)/2) {
			some, err := r.askBases(ctx, space, of, half)
			if err != nil {
				return nil, err
			}
			maps.Copy(bases, some)
		}
		return bases, nil
	case err != nil:
		return nil, err
	}
	for id, record := range answer.Records {
		found := base{isDisplaced: record.Displaced}
		if record.Values != nil {
			if found.node, err = of.read(id, record.Values); err != nil {
				return nil, err
			}
		}
		bases[recordID{of.name, id}] = found
	}
	return bases, nil
}

func (r *run) askImported(ctx context.Context, space, collection string, ids []string) (model.Imported, error) {
	answer, err := r.Client.Imported(ctx, space, collection, r.Version, ids)
	if admin.Is(err, model.NoRoute) || admin.Is(err, model.Refused) {
		return answer, errNoBases
	}
	return answer, err
}
