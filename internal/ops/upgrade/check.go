package upgrade

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"sync"

	oldlens "github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// check compares the space, as it has been stored, with what release 0.1 reads: each record at every version, and each row of a
// collection that is made from others. Its errors name records and never quote their values.
func (c *converter) check(stored *space.View) error {
	now := lens.NewState(c.New)
	for key := range stored.Keys(lens.Key{}) {
		now.Put(key, stored.Record(key.Table, key.ID))
	}
	if stored.Head() != c.view.Head() || stored.Count() != uint64(len(c.keys)) {
		return fmt.Errorf("%w: it would have %d records through position %d, and has %d through %d",
			ErrDiffers, stored.Count(), stored.Head(), len(c.keys), c.view.Head())
	}
	return c.compare(now)
}

// compare takes the versions at once, since it is most of an upgrade's work. It reports the first of them that differs.
func (c *converter) compare(now *lens.State) error {
	versions := c.New.Catalog().Versions()
	differences := make([]error, len(versions))
	var all sync.WaitGroup
	for i, v := range versions {
		all.Go(func() { differences[i] = c.compareAt(v, now) })
	}
	all.Wait()
	return cmp.Or(differences...)
}

func (c *converter) compareAt(v *schema.Version, now *lens.State) error {
	for _, key := range c.keys {
		if !c.readsAlike(v, key, now) {
			return fmt.Errorf("%w: the record %q of %s, at version %d", ErrDiffers, key.ID, c.New.Catalog().Slot(key.Table).Name, v.Number)
		}
	}
	for _, collection := range v.Collections() {
		was, is := c.Old.Rows(v.Number, collection, c.was), c.New.Rows(v.Number, collection, now)
		for i := range max(len(was), len(is)) {
			if i >= len(was) || i >= len(is) || !reflect.DeepEqual(was[i].Document, is[i].Document) {
				return fmt.Errorf("%w: row %d of %s, at version %d", ErrDiffers, i+1, collection, v.Number)
			}
		}
	}
	return nil
}

func (c *converter) readsAlike(v *schema.Version, key lens.Key, now *lens.State) bool {
	was, is := c.oldRecord(key), now.Record(key.Table, key.ID)
	if !is.Exists() || was.Deleted != is.Deleted() {
		return false
	}
	for i := range v.Tables {
		table := &v.Tables[i]
		if table.Slot != key.Table {
			continue
		}
		before, failed := c.Old.View(v.Number, oldschema.Slot(table.Identity()), key.ID, was, c.was)
		after, fails := c.New.View(v.Number, table.Identity(), key.ID, is, now)
		isSameField := func(a oldlens.Untranslated, b lens.Untranslated) bool { return a.Field == b.Field }
		if !reflect.DeepEqual(before, after) || !slices.EqualFunc(failed, fails, isSameField) ||
			c.Old.Visible(v.Number, oldschema.Slot(table.Identity()), key.ID, was, c.was) != c.New.Visible(v.Number, table.Identity(), key.ID, is, now) {
			return false
		}
	}
	return true
}
