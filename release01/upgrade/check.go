package upgrade

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
)

// check compares the space, as it has been stored, with what release 0.1 reads. Its errors name records and never quote their values.
func (c *converter) check(stored *space.View) error {
	if stored.Head() != c.view.Head() || stored.Count() != uint64(c.report.Records) {
		return fmt.Errorf("%w: it would have %d records through position %d, and has %d through %d",
			ErrDiffers, stored.Count(), stored.Head(), c.report.Records, c.view.Head())
	} else if c.view.Bytes() > heldBytes {
		return c.compare(stored)
	}
	now := lens.NewState(c.New)
	for key := range stored.Keys(lens.Key{}) {
		now.Put(key, stored.Record(key.Table, key.ID))
	}
	return c.compare(now)
}

// compare reads each record at every version.
func (c *converter) compare(now lens.Source) error {
	for old, was := range c.all {
		key := cells.Key(old)
		is := now.Record(key.Table, key.ID)
		for _, v := range c.New.Catalog().Versions() {
			for i := range v.Tables {
				if table := &v.Tables[i]; !is.Exists() || was.Deleted != is.Deleted() || table.Slot == key.Table && !c.readsAlike(v.Number, table, key.ID, was, is, now) {
					return fmt.Errorf("%w: the record %q of %s, at version %d", ErrDiffers, key.ID, c.New.Catalog().Slot(key.Table).Name, v.Number)
				}
			}
		}
	}
	return nil
}

func (c *converter) readsAlike(version uint32, table *schema.Table, id string, was *oldlens.Record, is *lens.Record, now lens.Source) bool {
	shape, oldShape := table.Identity(), oldschema.Slot(table.Identity())
	before, failed := c.Old.View(version, oldShape, id, was, c.was)
	after, fails := c.New.View(version, shape, id, is, now)
	if !cells.ReadsAlike(id, before, after) || c.Old.Visible(version, oldShape, id, was, c.was) != c.New.Visible(version, shape, id, is, now) {
		return false
	}
	// The row of an item that now shows an id of its own has that id.
	taken := map[string]bool{}
	isSameRow := func(a oldlens.Row, b lens.Row) bool {
		isOwn := !taken[b.ID]
		taken[b.ID] = true
		return isOwn && (a.ID == b.ID || lens.IsDerivedIn(id, a.ID) && !reflect.DeepEqual(before, after))
	}
	if table.Source != nil && !slices.EqualFunc(c.Old.RowsIn(version, oldShape, id, was, c.was), c.New.RowsIn(version, shape, id, is, now), isSameRow) {
		return false
	}
	var marked, marks []string
	for _, mark := range failed {
		marked = append(marked, mark.Field)
	}
	for _, mark := range fails {
		marks = append(marks, mark.Field)
	}
	// A mark inside an item is not stored. It follows from the values, which have been compared.
	isDerived := func(path string) bool {
		return slices.ContainsFunc(table.Fields, func(f schema.Field) bool { return strings.HasPrefix(path, f.Path+".") })
	}
	return slices.Equal(slices.DeleteFunc(marked, isDerived), slices.DeleteFunc(marks, isDerived))
}
