package importer

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// historiesAtOnce is how many histories are read side by side in each space.
const historiesAtOnce = 4

// findDeparted finds the rows whose items have left the space. A space does not remember the ids of an array's items,
// so the record that each new row names is asked instead.
func (r *run) findDeparted(ctx context.Context, space string, rows []*item) error {
	if r.shape.source == nil {
		return nil
	}
	byHolder := map[string][]*item{}
	for _, it := range rows {
		if holder, _ := it.row.values[r.shape.source.Parent].(string); holder != "" && !it.exists && it.err == nil {
			byHolder[holder] = append(byHolder[holder], it)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(historiesAtOnce)
	for holder, rows := range byHolder {
		group.Go(func() error {
			departed, now, err := r.departedFrom(ctx, space, holder, rows)
			for _, it := range rows {
				if r.takeID(it, departed); it.exists && now != space && !it.hasMadeID() {
					it.movedTo = now
				}
			}
			return err
		})
	}
	return group.Wait()
}

// departedFrom returns the items that a record has given to others, or else those of some rows that it has taken to another space.
// It also returns the space that the record is in now.
func (r *run) departedFrom(ctx context.Context, space, holder string, rows []*item) (map[recordID]bool, string, error) {
	key, departed := recordID{r.version.Sources(r.Collection)[0].Name, holder}, map[recordID]bool{}
	for visited := map[string]bool{}; !visited[space]; {
		visited[space] = true
		err := r.readHistory(ctx, r.Version, space, key, func(event *model.Event) {
			if to := event.Written.Set[r.shape.source.Parent]; event.Written.Collection == r.Collection && to != nil && to != holder {
				departed[recordID{r.Collection, event.Written.ID}] = true
			}
		})
		if problem, is := errors.AsType[*model.Problem](err); is && problem.MovedTo != "" {
			space = problem.MovedTo
			departed, err = r.heldBy(ctx, space, holder, rows)
		}
		if admin.Is(err, model.NoRecord) || admin.Is(err, model.NoCollection) || admin.Is(err, model.Forbidden) { // the shard judges the rows
			return nil, "", nil
		} else if err != nil {
			return nil, "", err
		}
	}
	return departed, space, nil
}

// heldBy returns the items of some rows that a record has, or that an upsert's base gives it. Another record's item with such an id is no row's.
func (r *run) heldBy(ctx context.Context, space, holder string, rows []*item) (map[recordID]bool, error) {
	held, err := r.taken(ctx, space, rows)
	for key := range held {
		stored, _, err := r.Client.Record(ctx, space, key.collection, key.id, r.Version)
		if err != nil {
			return nil, err
		}
		held[key] = stored[r.shape.source.Parent] == holder
	}
	bases := map[recordID]base{}
	for some := range slices.Chunk(rows, model.MaxIDs) {
		if err == nil && r.Upsert {
			err = r.askBases(ctx, space, r.shape, model.AskImported{IDs: rowIDs(some), Own: true}, bases, nil)
		}
	}
	for key, found := range bases {
		held[key] = held[key] || found.node != nil && found.values[r.shape.source.Parent] == holder
	}
	return held, err
}

// readDepartedBase gives a row the base that has left the space with the row's holder, after somebody gave its item to another record.
// It does so only if the row is unchanged, since a change could not reach that base.
func (r *run) readDepartedBase(ctx context.Context, it *item) error {
	if r.shape.source == nil || it.baseOfRecord() != nil {
		return nil
	}
	holder, _ := it.row.values[r.shape.source.Parent].(string)
	if holder == "" || holder == it.record.values[r.shape.source.Parent] {
		return nil
	}
	bases := map[recordID]base{}
	_, now, _, err := r.Client.Locate(ctx, it.space, r.version.Sources(r.Collection)[0].Name, holder, r.Version)
	if err == nil && now != it.space {
		err = r.askBases(ctx, now, r.shape, model.AskImported{IDs: []string{it.row.id}, Own: true}, bases, nil)
	}
	if admin.Is(err, model.Forbidden) { // the shard judges the row
		return nil
	}
	r.fillItem(it)
	if found := bases[it.row.key()]; found.node != nil && it.row.agrees(found.node) {
		it.bases[it.row.key()] = found
	}
	return err
}
