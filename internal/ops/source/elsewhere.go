package source

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A row's key is unique in its table, so a record with that id is the row's own in whichever space it is. A copy may meet a row
// whose record has never been in the row's space, as when its crew changed while no source ran. To create that would make a second.

// findRecords notes where the records of the tables that have no parent are, unless the source has a shadow of them.
func (r *session) findRecords(ctx context.Context, spaces []string) error {
	r.found = map[key][]string{}
	for _, space := range spaces {
		for _, t := range r.tables {
			if t.parent != nil || !t.space.canName(space) {
				continue
			} else if err := r.findRecordsIn(ctx, space, t); err != nil && !r.mayPassOver(err) {
				return err
			}
		}
	}
	return nil
}

func (r *session) findRecordsIn(ctx context.Context, space string, t *table) error {
	for after := new(string); after != nil; {
		page, _, err := r.Client.Records(ctx, space, t.shape.Name, r.Version, *after)
		if err != nil {
			return err
		}
		keys, known := t.keysOf(page.Records), shadows{}
		if err := r.loadShadows(ctx, known, keys); err != nil {
			return err
		}
		for _, k := range keys {
			if known[k].known()[lifeOf] == nil {
				r.found[k] = append(r.found[k], space)
			}
		}
		after = page.Next
	}
	return nil
}

func (t *table) keysOf(records []model.Document) (keys []key) {
	for _, record := range records {
		keys = append(keys, key{t.name, values(record).text("id")})
	}
	return keys
}

// adoptRecordsElsewhere has each new row whose record is only in another space written over it there, and the record then moved.
func (p *planning) adoptRecordsElsewhere() {
	for _, row := range p.touched {
		spaces, before, after := p.found[row.key], p.before[row.key], p.shadows[row.key].Values
		isNew := before[lifeOf] == nil && after[lifeOf] == live
		if isNew && len(spaces) > 0 && !slices.Contains(spaces, after.text(spaceOf)) {
			before[lifeOf], before[spaceOf] = taken, spaces[0]
		}
	}
}
