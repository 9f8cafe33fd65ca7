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

// maxUnrepaired is how many records a shard lists.
const maxUnrepaired = 100

// MayHaveOutlived reports whether a version's wrong lenses have been in use for longer than histories are kept. Only then can
// an amendment find a value that they have merged, and no longer know the writes from which it came.
func MayHaveOutlived(t *lens.Translator, version uint32, retention time.Duration) bool {
	in := incidentOf(t, version)
	published := time.UnixMilli(t.Catalog().Entries()[in.published-1].Time)
	return len(in.wrong) > 0 && time.Since(published) > retention
}

// Unrepaired lists the records with a value that a wrong lens of a version has merged, and that has outlived its history.
// [Review] says which lenses are wrong. It reads every ledger of the tables that those are in.
var Unrepaired = query.Read[uint32, []model.Unrepaired]{Name: "unrepaired", Run: func(r *space.Reader, version uint32) (all []model.Unrepaired, _ error) {
	in, catalog := incidentOf(r.Translator(), version), r.Translator().Catalog()
	var tables []schema.Slot
	for _, f := range in.wrong {
		tables = append(tables, catalog.Slot(f.slots[0]).Table)
	}
	slices.Sort(tables)
	for name := range r.Spaces("") {
		for _, table := range slices.Compact(slices.Clone(tables)) {
			for id := range in.unrepaired(r.Space(name), table) {
				collection := catalog.Version(table.Version()).TableBySlot(table).Name
				if all = append(all, model.Unrepaired{Space: name, Collection: collection, ID: strings.Clone(id)}); len(all) == maxUnrepaired {
					return all, nil
				}
			}
		}
	}
	return all, nil
}}

func (in *incident) unrepaired(v *space.View, table schema.Slot) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key := range v.Keys(lens.Key{Table: table}) {
			if key.Table != table {
				return
			} else if record := v.Whole(key); record.IsLive() && in.hasMerged(record) && !yield(key.ID) {
				return
			}
		}
	}
}

// hasMerged reports whether ops that a record's history no longer has may have been resolved with a wrong lens.
func (in *incident) hasMerged(record *resolve.Record) bool {
	for slot, revision := range record.Outlived() {
		sharesField := func(f function) bool { return slices.Contains(in.t.Slot(slot).Field(), in.t.Slot(f.slots[0])) }
		if revision >= in.published && revision < in.amended && slices.ContainsFunc(in.wrong, sharesField) {
			return true
		}
	}
	return false
}
