package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// This file finds what a space has of each row, and so whether the row is new, is there already, or changes its record.

// A storedRecord is kept as JSON, which is several times smaller than its maps.
type storedRecord struct {
	data []byte
	seen *model.Cursor
}

// taken returns which of the ids of some rows, and of their items, a space has or has had.
func (r *run) taken(ctx context.Context, space string, items []*item) (map[recordID]bool, error) {
	asked, taken := map[string][]string{}, map[recordID]bool{}
	for _, it := range items {
		asked[r.Collection] = append(append(asked[r.Collection], it.row.id), it.otherIDs...)
		for _, record := range append(it.listed(), r.doubtfulReferences(it)...) {
			asked[record.collection] = append(asked[record.collection], record.id)
		}
	}
	for collection, ids := range asked {
		known, err := r.known(ctx, space, collection, ids)
		if err != nil {
			return nil, err
		}
		for _, id := range known {
			taken[recordID{collection, id}] = true
		}
	}
	for _, it := range items {
		if it.inSource != nil {
			taken[it.row.key()] = true
		}
	}
	return taken, nil
}

// known returns those of some ids that a collection has or has had.
func (r *run) known(ctx context.Context, space, collection string, ids []string) (all []string, _ error) {
	for some := range slices.Chunk(ids, model.MaxIDs) {
		known, err := r.Client.Known(ctx, space, collection, r.Version, some)
		if err != nil {
			return nil, err
		}
		all = append(all, known...)
	}
	return all, nil
}

// lookUp finds what a space has of some rows.
func (r *run) lookUp(ctx context.Context, space *spaceState, rows []*item) error {
	taken, err := r.taken(ctx, space.name, rows)
	if err == nil {
		err = r.seekTwins(ctx, space, rows)
	}
	if err == nil {
		err = r.readBases(ctx, space, rows, taken)
	}
	for _, it := range rows {
		if admin.Is(err, model.Forbidden) && it.hasFollowed && !r.Upsert {
			it.exists = true
		} else if admin.Is(err, model.Forbidden) && it.hasFollowed {
			if it.exists, it.ops = true, nil; it.leftBehind == nil || !it.agreesWith(it.leftBehind) {
				it.err = fmt.Errorf("its record has moved to %s: %w", space.name, err)
			}
		} else if admin.Is(err, model.Forbidden) && space.name != r.Space {
			it.err = err
		} else if err != nil {
			return err
		} else if err := r.lookUpRow(ctx, space, it, taken); err != nil {
			return err
		} else if !it.exists || len(it.differs)+len(it.claims) > 0 {
			it.err = cmp.Or(it.err, r.checkReferences(it, taken))
			if err := cmp.Or(r.checkNewParents(ctx, it), r.checkNewFiles(ctx, it)); err != nil {
				return err
			}
		}
	}
	return r.findDeparted(ctx, space.name, rows)
}

// takeID notes that a row is there already, if any id that it may have is taken.
func (r *run) takeID(it *item, taken map[recordID]bool) {
	for _, id := range append(slices.Clone(it.otherIDs), it.row.id) {
		if taken[recordID{r.Collection, id}] {
			it.row.id, it.exists, it.ops = id, true, nil
		}
	}
}

func (r *run) lookUpRow(ctx context.Context, space *spaceState, it *item, taken map[recordID]bool) error {
	if r.takeID(it, taken); it.exists && slices.Contains(it.doubtedIDs, it.row.id) {
		it.err = fmt.Errorf("another version reads it as the row that made the record %q: give --twins %s if they are one record, or --twins %s", it.row.id, SameRecord, NewRecord)
		return nil
	} else if err := r.readRecord(ctx, space, it); err != nil {
		return err
	}
	r.noteTwins(space, it)
	if r.Upsert && it.record != nil {
		if err := r.completeBases(ctx, space, it, taken); err != nil {
			return err
		} else if err := r.compare(ctx, it); err != nil {
			return err
		}
	}
	has := map[recordID]bool{}
	for item := range it.record.below() {
		has[item.key()] = true
	}
	for _, id := range it.listed() {
		if !has[id] && taken[id] {
			it.claims = append(it.claims, id)
		} else if !has[id] {
			it.newcomers = append(it.newcomers, id)
		}
	}
	switch {
	case !it.exists && it.hasFollowed && it.baseOfRecord() == nil:
		it.err = fmt.Errorf("its record has moved to %s, which does not have it yet: run the import again", it.space)
	case !it.exists && len(it.claims) > 0:
		_, err := r.readDeleted(ctx, it, it.claims[0])
		it.err = cmp.Or(it.err, errItemTaken(it.claims[0]))
		return err
	case !it.exists && it.baseOfRecord() != nil: // somebody has deleted an array's item
		it.exists, it.ops = true, nil
		if !it.agreesWith(it.baseOfRecord()) {
			it.err = errGone(it.row.key())
		}
	case !it.exists:
		it.err = it.unfit
	case it.record == nil:
		it.claims = nil
		return r.seekAbsent(ctx, space, it, taken)
	case it.hasMadeID(): // a row whose id is made from its values cannot have changed
	case !r.Upsert:
		return cmp.Or(r.compare(ctx, it), r.judgeDifference(ctx, space, it, taken))
	case len(it.claims) > 0: // the comparison has found what it drops. It is judged once it has the items that it claims
		it.err = nil
	}
	return nil
}

// readRecord gives a row its record, if the collection shows one.
func (r *run) readRecord(ctx context.Context, space *spaceState, it *item) (err error) {
	if !it.exists {
		return nil
	} else if err := r.load(ctx, space); err != nil {
		return err
	}
	stored := space.records[it.row.id]
	if stored.data == nil {
		return nil
	}
	space.records[it.row.id] = storedRecord{} // no other row needs its values
	var record map[string]any
	if err := json.Unmarshal(stored.data, &record); err != nil {
		return err
	}
	it.record, err = it.row.shape.read(it.row.id, record)
	it.seen, it.compared = *stored.seen, *stored.seen
	return err
}

// load reads a space's whole collection, once.
func (r *run) load(ctx context.Context, space *spaceState) error {
	if space.records != nil {
		return nil
	}
	records := map[string]storedRecord{}
	for after := new(string); after != nil; {
		page, at, err := r.Client.Records(ctx, space.name, r.Collection, r.Version, *after)
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			id, _ := record["id"].(string)
			data, _ := json.Marshal(record) // it has come from JSON
			records[id] = storedRecord{data, &at.Cursor}
		}
		after = page.Next
	}
	space.records = records
	return nil
}
