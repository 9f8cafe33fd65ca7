package source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A candidate is a record as it now is, with all that decides what is written to its row.
type candidate struct {
	key
	admin.Sighting
	table  *table
	lead   lead
	shadow *shadow
	zone   *time.Location
	// home is the space to which the source has sent its row, or its first ancestor's. It is empty if there is no such row.
	home string
	// listedIn is the parent in whose list the record has been seen, if that was in question.
	listedIn string
	// neighbour has the locators of another row in the record's space, if that can be read in several ways.
	neighbour map[string]*string
	fate      fate // if there is no record
	// lost has the values in the row's line of the kind restored, and isListed says that it has one of the kind no_row.
	lost     values
	isListed bool
	// isEarly says that the feed may yet tell of a restore, and isUndecided that the cluster has yet to decide an edit of the source's to the record.
	isEarly, isUndecided bool
	// unread is why the record cannot be read now, and namesake a space that has another record with its id.
	unread   error
	namesake string
}

// readCandidates returns the records that some leads are to, parents first.
func (r *session) readCandidates(ctx context.Context, found leads) (candidates []*candidate, _ error) {
	if len(found) == 0 {
		return nil, nil
	}
	keys, all, lines := slices.Collect(maps.Keys(found)), shadows{}, map[problemKind]map[key]string{}
	err := r.loadShadows(ctx, all, keys)
	if err == nil {
		err = r.loadAncestors(ctx, all, func(k key) values { return all[k].known() })
	}
	for _, kind := range []problemKind{restored, undecided, noRow, deleted} {
		if err == nil {
			lines[kind], err = r.details(ctx, kind, keys)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, k := range keys {
		c := &candidate{key: k, table: r.tables.named(k.table), lead: found[k], shadow: all[k], zone: r.Zone, isEarly: !r.back.knowsLosses}
		c.home = all.homeOf(c.table, k.id)
		_, c.isUndecided = lines[undecided][k]
		_, c.isListed = lines[noRow][k]
		if detail, isLost := lines[restored][k]; isLost {
			_ = json.Unmarshal([]byte(detail), &c.lost) // an operator may have spoiled it, which is as good as deleting it
		}
		candidates = append(candidates, c)
	}
	slices.SortFunc(candidates, func(a, b *candidate) int { return a.table.depth() - b.table.depth() })
	if err := inParallel(ctx, candidates, func(ctx context.Context, c *candidate) error { return c.setAside(r.readRecord(ctx, c)) }); err != nil {
		return nil, err
	}
	fates := fates{session: r, rows: all, leads: found, listed: lines[deleted], parents: map[key]admin.Sighting{}}
	for _, c := range candidates {
		if c.unread != nil {
			continue
		} else if c.Record != nil {
			err = r.findNeighbour(ctx, c)
		} else if c.shadow.Values[lifeOf] == live {
			c.fate, err = fates.of(ctx, c.table, c.id, c.Sighting)
		}
		if err := c.setAside(err); err != nil {
			return nil, err
		}
	}
	return candidates, nil
}

func (all shadows) homeOf(t *table, id string) string {
	known := all[key{t.name, id}].known()
	if known[lifeOf] != live {
		return ""
	} else if t.parent == nil {
		return known.text(spaceOf)
	}
	return all.homeOf(t.parentIn(known))
}

// setAside keeps a space that cannot be read from stopping the others.
func (c *candidate) setAside(err error) error {
	if admin.Is(err, model.Quarantined) || admin.Is(err, model.Forbidden) {
		c.unread = err
		return nil
	}
	return err
}

func (r *session) look(ctx context.Context, space string, t *table, id string) (admin.Sighting, error) {
	seen, err := r.Client.Look(ctx, space, t.shape.Name, id, r.Version)
	if err == nil && seen.At.Cursor.Epoch != r.state.Epoch {
		err = errRestored
	}
	return seen, err
}

func (r *session) readRecord(ctx context.Context, c *candidate) (err error) {
	t, known := c.table, c.shadow.known()
	if c.Sighting, err = r.look(ctx, c.lead.Space, t, c.id); err != nil {
		return err
	} else if c.home != "" && c.home != c.Space { // the lead may be from before a restore, or be to another record with this id
		own, err := r.look(ctx, c.home, t, c.id)
		if err != nil {
			return err
		} else if own.Record != nil && c.Record != nil && own.Space != c.Space {
			c.namesake = c.Space
		}
		if own.Record != nil || c.Absence == admin.Missing {
			c.Sighting = own
		}
	}
	for i := 0; c.Record == nil && c.home == "" && i < len(c.lead.Former); i++ { // with no row, only the leads say where it may be
		if other, err := r.look(ctx, c.lead.Former[i], t, c.id); err != nil {
			return err
		} else if other.Record != nil {
			c.Sighting = other
		}
	}
	if c.Record == nil || t.shape.List == nil {
		return nil
	}
	parent := cmp.Or(c.lead.Parent, known.text(parentOf))
	if parent == "" || parent == known[parentOf] && known[lifeOf] == live && c.lost == nil {
		return nil
	}
	record, _, err := r.Client.Record(ctx, c.Space, t.parent.shape.Name, parent, r.Version)
	if itemsIn(record, t)[c.id] != nil {
		c.listedIn = parent
	}
	return err
}

func (r *session) findNeighbour(ctx context.Context, c *candidate) error {
	if t := c.table; t.parent != nil || c.shadow.Values[spaceOf] == c.Space || len(t.space.readings(c.Space)) < 2 {
		return nil
	}
	keys, err := r.queryKeys(ctx, `SELECT "table", id FROM @.shadows WHERE "table" = $1 AND parent = $2 AND strpos(data, '"locators":{') > 0 LIMIT 1`, c.table.name, c.Space)
	if err != nil || len(keys) == 0 {
		return err
	}
	found := shadows{}
	err = r.loadShadows(ctx, found, keys)
	c.neighbour = found[keys[0]].Locators
	return err
}

// isUntranslated reports whether the record may have a stand-in for a column's field.
func (c *candidate) isUntranslated(column *column) bool {
	return len(c.Untranslated) >= admin.MaxUntranslated ||
		slices.ContainsFunc(c.Untranslated, func(path string) bool { return isWithin(path, column.path) || isWithin(column.path, path) })
}

func (c *candidate) whyUntranslated(column *column) string {
	return fmt.Sprintf("a lens fails on %s, so the source's version cannot show what was entered. The record's history has that. Mend the value, or the lens", column.path)
}

func valueAt(record map[string]any, path string) any {
	var v any = record
	for name := range strings.SplitSeq(path, ".") {
		object, _ := v.(map[string]any)
		v = object[name]
	}
	return v
}
