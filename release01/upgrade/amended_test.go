package upgrade

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
)

// Each state whose catalog ends with an amendment is converted without that, and then amended by this release.
func TestAConvertedRecordIsRepairedAsInTheOldReleaseOrListed(t *testing.T) {
	count := 0
	for name, c := range recorded {
		right, repairer, entries := c.Converter, c.resolver, c.Old.Catalog().Entries()
		if repairer.LastAmendment() != uint64(len(entries)) {
			continue
		}
		c.Old = must.Get(oldlens.New(must.Get(oldschema.Replay(entries[:len(entries)-1]))))
		c.New = must.Get(cells.Translator(c.Old))
		c.resolver = resolve.New(c.New, resolve.Lineage{1})
		now, isListed := lens.NewState(right.New), map[string]bool{}
		for old, was := range c.all {
			key, r := cells.Key(old), c.wholeRecord(old, was, "")
			for range r.Outlived() {
				isListed[key.ID] = true
			}
			if now.Put(key, &r.Record); repairer.NeedsRepair(key.Table, r) {
				now.Put(key, repairer.Repair(key, r, 0, func(lens.Key) *resolve.Record { return nil }).Effects[0].Whole)
			}
		}
		for _, v := range right.New.Catalog().Versions() {
			for _, collection := range v.Collections() {
				was := slices.DeleteFunc(right.Old.Rows(v.Number, collection, c.was), func(row oldlens.Row) bool { return isListed[row.Record] })
				is := slices.DeleteFunc(right.New.Rows(v.Number, collection, now), func(row lens.Row) bool { return isListed[row.Record] })
				if !slices.EqualFunc(was, is, func(a oldlens.Row, b lens.Row) bool { return reflect.DeepEqual(a.Document, b.Document) }) {
					t.Errorf("%s: the rows of %s at version %d would be %v, and are %v", name, collection, v.Number, was, is)
				}
			}
		}
		count++
	}
	if t.Logf("%d states", count); count < 50 {
		t.Errorf("only %d states have an amendment", count)
	}
}
