package check

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxUnrepaired is how many records a page lists.
const maxUnrepaired = 100

// HasWrongLenses reports whether a version has any functions that are wrong, as [Review] takes them to be.
func HasWrongLenses(t *lens.Translator, version uint32) bool {
	return len(incidentOf(t, version).wrong) > 0
}

// Listed is a page of [Unrepaired]. Next is nil at the end of the shard.
type Listed struct {
	Records []model.Unrepaired
	Next    *Place
}

// Unrepaired lists the records with a write that was decided with a wrong lens of a version, and that has since left the record's
// history. [Review] says which lenses are wrong. No clock can rule that out, since a busy space drops its histories early.
var Unrepaired = query.Read[Inquiry, Listed]{Name: "unrepaired", Run: func(r *space.Reader, q Inquiry) (page Listed, _ error) {
	in, catalog, deadline := incidentOf(r.Translator(), q.Version), r.Translator().Catalog(), time.Now().Add(maxSweep)
	var tables []schema.Slot
	for _, f := range in.wrong {
		tables = append(tables, catalog.Slot(f.slots[0]).Table)
	}
	for name := range r.Spaces("") {
		var after lens.Key
		if name < q.After.Space || len(tables) == 0 {
			continue
		} else if name == q.After.Space {
			after = lens.Key{Table: q.After.Table, ID: q.After.ID}
		}
		v := r.Space(name)
		for key := range mayLackHistory(v, after) {
			if slices.Contains(tables, key.Table) && in.hasDecided(v.Whole(key)) {
				collection := catalog.Version(key.Table.Version()).TableBySlot(key.Table).Name
				page.Records = append(page.Records, model.Unrepaired{Space: name, Collection: collection, ID: strings.Clone(key.ID)})
			}
			if len(page.Records) == maxUnrepaired || time.Now().After(deadline) {
				page.Next = &Place{Shard: q.After.Shard, Space: name, Table: key.Table, ID: strings.Clone(key.ID)}
				return page, nil
			}
		}
	}
	return page, nil
}}

// mayLackHistory ranges in order over the records after one that may have lost part of their history. Unless a space has dropped any,
// or comes from release 0.1, those are the records that have come from another.
func mayLackHistory(v *space.View, after lens.Key) iter.Seq[lens.Key] {
	if upkeep.HistoryFloor(v) > 0 || v.Layout().Converted > 0 {
		return func(yield func(lens.Key) bool) {
			v.Keys(after)(func(key lens.Key, _ *space.Page) bool { return yield(key) })
		}
	}
	var moved []lens.Key
	for key := range seat.All(v) {
		if key.Compare(after) > 0 {
			moved = append(moved, key)
		}
	}
	slices.SortFunc(moved, lens.Key.Compare)
	return slices.Values(moved)
}

// hasDecided reports whether ops that a live record's history no longer has may have been resolved with a wrong lens.
func (in *incident) hasDecided(record *resolve.Record) bool {
	if !record.Public().IsLive() {
		return false
	}
	for slot, revision := range record.Outlived() {
		sharesField := func(f function) bool { return slices.Contains(in.t.Slot(slot).Field(), in.t.Slot(f.slots[0])) }
		if revision >= in.published && revision < in.amended && slices.ContainsFunc(in.wrong, sharesField) {
			return true
		}
	}
	return false
}
