package source

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A comparison finds the records of one space that differ from their shadows, and the shadows whose records are not there.
// It only gives leads. Write-back reads each record again, so the two sides may go on changing meanwhile.
type comparison struct {
	*session
	name  string // of the space
	leads leads
	// lines keep the rows that are in doubt. Only a comparison that ends a copy, or keeps all that differ, has any.
	lines               []problem
	endsACopy, keepsAll bool
	// changed has the shadows that are to be saved with the leads.
	changed shadows
	// left has the tables that it has yet to read, and after says how far it has read the first. It has seen some ids of each.
	left  mapping
	after string
	seen  map[*table]map[string]bool
	// doubts is the space's count when it began.
	doubts int
}

func (r *session) newComparison(space string) *comparison {
	collections := slices.DeleteFunc(slices.Clone(r.tables), func(t *table) bool { return t.shape.List != nil })
	return &comparison{session: r, name: space, leads: leads{}, changed: shadows{}, left: collections, seen: map[*table]map[string]bool{}, doubts: r.space(space).doubts}
}

// doubt has a space compared.
func (r *session) doubt(name string) {
	s := r.space(name)
	s.IsInDoubt = true
	s.doubts++
}

// compareDoubted goes on with the spaces that are in doubt, for a share of the time.
func (r *session) compareDoubted(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < tick/4; {
		if r.comparing == nil {
			if r.comparing = r.nextComparison(); r.comparing == nil {
				return nil
			}
		}
		c := r.comparing
		if err := c.step(ctx); admin.Is(err, model.Quarantined) {
			r.Observer.Trouble(fmt.Errorf("%s is not being compared: %w", c.name, err))
			r.comparing = nil
			return nil
		} else if err != nil {
			return err
		} else if len(c.left) == 0 {
			r.comparing = nil
		}
	}
	return nil
}

// nextComparison takes the spaces in turn, so that a busy one keeps no other waiting. It returns nil if none is in doubt.
func (r *session) nextComparison() *comparison {
	var names []string
	for name, s := range r.spaces {
		if s.IsInDoubt {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	at, _ := slices.BinarySearch(names, r.lastCompared+"\x00")
	r.lastCompared = names[at%len(names)]
	return r.newComparison(r.lastCompared)
}

// compareAfterCopy compares some spaces at once, before write-back can act on a record that should be listed instead.
func (r *session) compareAfterCopy(ctx context.Context, spaces []string) error {
	for _, name := range spaces {
		c := r.newComparison(name)
		for c.endsACopy = true; len(c.left) > 0; {
			if err := c.step(ctx); r.mayPassOver(err) {
				r.doubt(name)
				break
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// step compares a page, and stores what it has found.
func (c *comparison) step(ctx context.Context) error {
	t := c.left[0]
	page, _, err := c.Client.Records(ctx, c.name, t.shape.Name, c.Version, c.after)
	if err != nil {
		return err
	} else if c.seen[t] == nil {
		c.seen[t] = map[string]bool{}
	}
	var records []shown
	for _, record := range page.Records {
		id := values(record).text("id")
		records, c.seen[t][id] = append(records, shown{id: id, place: c.name, record: record, untranslated: page.Untranslated[id]}), true
	}
	if err := c.compareRecords(ctx, t, records); err != nil {
		return err
	} else if page.Next != nil {
		c.after = *page.Next
		return c.save(ctx)
	}
	places := []string{c.name}
	if t.parent != nil {
		places = t.placesBelow(c.seen)
	}
	if err := c.findAbsent(ctx, t, places, c.seen[t]); err != nil {
		return err
	}
	c.left, c.after = c.left[1:], ""
	return c.save(ctx)
}

func (c *comparison) save(ctx context.Context) error {
	waits, err := c.waitsFor(ctx, c.leads)
	if err != nil {
		return err
	}
	writes := c.begin()
	c.report(writes, waits)
	c.keep(writes, c.name, c.lines)
	c.saveChanged(writes)
	if s := c.space(c.name); len(c.left) == 0 && s.IsInDoubt && s.doubts == c.doubts {
		s.IsInDoubt = false
		writes.saveSpaces([]string{c.name})
	}
	c.leads, c.lines = leads{}, nil
	return writes.do(ctx)
}

// waitsFor returns the problems that give some leads to a later round, along with those that the rows have already.
func (r *session) waitsFor(ctx context.Context, found leads) (waits []problem, _ error) {
	earlier, err := r.details(ctx, toDatabase, slices.Collect(maps.Keys(found)))
	for k, l := range found {
		waits = append(waits, problem{key: k, kind: toDatabase, detail: encode(decodeLead(earlier[k]).then(l))})
	}
	return waits, err
}

// A shown is a record, or an item of a list, with its space or its parent. The record is nil if it has gone.
type shown struct {
	id, place string
	record    model.Document
	// untranslated is that of the outermost record, if a page has said.
	untranslated []lens.Untranslated
}

func (c *comparison) compareRecords(ctx context.Context, t *table, records []shown) error {
	var keys []key
	for _, s := range records {
		keys = append(keys, key{t.name, s.id})
	}
	rows := shadows{}
	if err := c.loadShadows(ctx, rows, keys); err != nil {
		return err
	}
	var waiting map[key]string
	if c.endsACopy {
		var err error
		if waiting, err = c.details(ctx, toDatabase, keys); err != nil {
			return err
		}
	}
	for i, s := range records {
		k, row := keys[i], rows[keys[i]]
		_, isWaiting := waiting[k]
		if c.endsACopy {
			c.shareEmptySums(k, row, s)
		}
		switch hasNoRow := row.Values[lifeOf] == nil; {
		case hasNoRow && c.endsACopy && !isWaiting && c.isNewToWriteBack(t):
			c.lines = append(c.lines, t.lackOfRow(k))
		case !t.writesBack() && !row.OwesDelete || !c.differs(t, row, s):
		case c.keepsAll:
			c.lines = append(c.lines, t.lossOf(k, row))
		case c.endsACopy && !isWaiting && c.mayHaveOldLosses():
			if err := c.noteFalls(ctx, t, row, s); err != nil {
				return err
			}
			c.lines = append(c.lines, t.lossOf(k, row))
		case t.shape.List != nil:
			c.leads.add(k, lead{Space: c.name, Parent: s.place})
		default:
			c.leads.add(k, lead{Space: c.name})
		}
	}
	return c.compareLists(ctx, t, records)
}

func (c *comparison) differs(t *table, row *shadow, s shown) bool {
	known := row.known()
	isElsewhere := (t.parent == nil || t.shape.List != nil) && known[t.placeName()] != s.place
	return known[lifeOf] != live || isElsewhere || len(s.untranslated) > 0 || slices.ContainsFunc(t.used, func(column *column) bool {
		return column.isWrittenBack && !column.isSame(known[column.path], valueAt(s.record, column.path), c.Zone)
	})
}

// isNewToWriteBack reports whether the source cannot tell of a table's records with no row whether they were made in the field, or their
// rows were deleted. That is so at its first copy, and whenever it begins to write a table back.
func (c *comparison) isNewToWriteBack(t *table) bool {
	if c.state.Signature == "" {
		return c.spaces[c.name].IsOlder
	}
	return t.writesBack() && !slices.Contains(c.state.WrittenBack, t.shape.Name)
}

// mayHaveOldLosses reports whether a row may have the only copy of work that a restore has lost, and no line that says so.
// Release 0.4 left such a row alone once its line was deleted.
func (r *session) mayHaveOldLosses() bool {
	return r.state.Signature != "" && len(r.state.WrittenBack) == 0 && r.state.Epoch != r.catalog.FirstEpoch()
}

func (t *table) lackOfRow(k key) problem {
	reason := "its record had no row when the source began. If the row has been deleted, delete the record"
	if t.writesBack() {
		reason += ". If the record was made in the field, delete this line, and it becomes a row"
	}
	return problem{key: k, kind: noRow, reason: reason}
}

// compareLists compares the items of some records with the shadows that have those for parents.
func (c *comparison) compareLists(ctx context.Context, t *table, records []shown) error {
	for _, list := range c.tables {
		if list.parent != t || list.shape.List == nil || len(records) == 0 {
			continue
		}
		var items []shown
		var parents []string
		seen := map[string]bool{}
		for _, s := range records {
			parents = append(parents, s.id)
			for id, item := range itemsIn(s.record, list) {
				items, seen[id] = append(items, shown{id: id, place: s.id, record: item, untranslated: s.untranslated}), true
			}
		}
		if err := c.compareRecords(ctx, list, items); err != nil {
			return err
		} else if err := c.findAbsent(ctx, list, parents, seen); err != nil {
			return err
		}
	}
	return nil
}

// findAbsent gives leads to the rows of some spaces or parents whose records have not been seen. That includes the rows that shadows keep
// for deleted records, since those may have been erased.
func (c *comparison) findAbsent(ctx context.Context, t *table, places []string, seen map[string]bool) error {
	for some := range slices.Chunk(places, batchRows) {
		for i := range some {
			some[i] = c.charset.storedID(some[i])
		}
		keys, err := c.queryKeys(ctx, `SELECT "table", id FROM @.shadows WHERE "table" = $1 AND parent = ANY($2) AND (strpos(data, $3) > 0 OR strpos(data, '"removed":{') > 0)`,
			t.name, some, liveInJSON)
		if err != nil {
			return err
		}
		for _, k := range keys {
			if !seen[k.id] {
				c.leads.add(k, lead{Space: c.name, MayBeOlder: c.endsACopy && c.isNewToWriteBack(t)})
			}
		}
	}
	return nil
}

// itemsIn returns one of a record's lists, by id.
func itemsIn(record model.Document, list *table) map[string]model.Document {
	items, _ := valueAt(record, list.shape.List.Path).([]any)
	byID := make(map[string]model.Document, len(items))
	for _, item := range items {
		fields, _ := item.(map[string]any)
		byID[values(fields).text("id")] = fields
	}
	return byID
}
