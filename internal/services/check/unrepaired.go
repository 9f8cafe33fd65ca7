package check

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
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

func (page *Listed) add(v *space.View, key lens.Key) {
	collection := v.Translator().Catalog().Version(key.Table.Version()).TableBySlot(key.Table).Collection()
	page.addOnce(model.Unrepaired{Space: v.Name(), Collection: collection, ID: strings.Clone(key.ID)})
}

func (page *Listed) addOnce(record model.Unrepaired) {
	if !slices.Contains(page.Records, record) {
		page.Records = append(page.Records, record)
	}
}

// Unrepaired lists the records with a write that was decided with a wrong lens of a version, and that has since left the record's
// history. No clock can rule that out, since a busy space drops its histories early. It also lists those in which a revert may have
// worked out a write with such a lens, and the entities that an amendment has parted from their records, which another page may repeat.
// So it does the rows that have lost their ids, each with the record that names it.
// [Review] says which lenses are wrong.
var Unrepaired = query.Read[Inquiry, Listed]{Name: "unrepaired", Run: func(r *space.Reader, q Inquiry) (Listed, error) {
	in := incidentOf(r.Translator(), q.Version)
	return in.unrepaired(r, in.spoiledTables(), q.After), nil
}}

func (in *incident) spoiledTables() (tables []schema.Slot) {
	for _, slot := range in.spoiled {
		tables = append(tables, in.t.Catalog().Slot(slot).Table)
	}
	return tables
}

// unrepaired lists the page after a place. It has the stranded entities, and those records of some tables that cannot be merged again.
func (in *incident) unrepaired(r *space.Reader, tables []schema.Slot, from Place) (page Listed) {
	if len(tables)+len(in.misdirected)+len(in.computedRows) == 0 {
		return page
	}
	deadline := time.Now().Add(maxSweep)
	for name := range r.Spaces("") {
		var after lens.Key
		if name < from.Space {
			continue
		} else if name == from.Space {
			after = lens.Key{Table: from.Table, ID: from.ID}
		}
		v := r.Space(name)
		for key := range v.Keys(after) {
			if slices.Contains(tables, key.Table) && in.hasDecided(v.Whole(key)) {
				page.add(v, key)
			}
			for _, entity := range in.strandedBy(v, key) {
				page.add(v, entity)
			}
			named := in.computedRowsNamedBy(v, key)
			if in.mayLoseRowElsewhere(v, named) {
				page.add(v, key)
			}
			for _, row := range in.lostRowsAmong(v, named) {
				page.add(v, key)
				page.addOnce(row)
			}
			if len(page.Records) >= maxUnrepaired || time.Now().After(deadline) {
				page.Next = &Place{Shard: from.Shard, Space: name, Table: key.Table, ID: strings.Clone(key.ID)}
				return page
			}
		}
	}
	return page
}

// hasDecided reports whether a wrong lens may have had a part in a record's expired ops, in a revert of it,
// or in a figure that an increment has fixed. A deleted record counts, since it may be restored.
func (in *incident) hasDecided(record *resolve.Record) bool {
	return record.Public().Exists() && (in.wasWrongFor(record.Outlived()) || in.wasWrongFor(record.RevertedAcross(in.t)) ||
		in.wasWrongFor(record.StartedForGood(in.t)))
}

// wasWrongFor reports whether the field of any of some slots had a wrong lens at the revision that comes with it.
func (in *incident) wasWrongFor(uses iter.Seq2[schema.Slot, uint64]) bool {
	for slot, revision := range uses {
		sharesField := func(other schema.Slot) bool { return slices.Contains(in.t.Slot(slot).Field(), in.t.Slot(other)) }
		if revision >= in.published && revision < in.amended && slices.ContainsFunc(in.spoiled, sharesField) {
			return true
		}
	}
	return false
}
