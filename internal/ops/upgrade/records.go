package upgrade

import (
	"github.com/shapeshift-sync/shapeshift/internal/ops/upgrade/cells"
	oldlens "github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	oldwire "github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// writerOf returns the number of a writer that sent its edits to a space. That of a device is its launch.
func writerOf(subject, author string, launch uint64, space string) uint64 {
	if launch != 0 || author == "" {
		return launch
	}
	return program.Writer(subject, author, space)
}

// record converts a record, without its conflicts.
func (c *converter) record(key lens.Key, old *oldlens.Record, home string) *resolve.Record {
	originals, steps := c.History(key, old)
	r, _ := resolve.Open(lens.Record{Home: home, Born: old.Born, Arrived: old.Arrived, Cells: originals}, "") // only a ledger can be unsound
	for i := range steps {
		resolve.Install(r, &steps[i], c.New.Catalog().Revision(), "")
	}
	return r
}

func (c *converter) oldRecord(key lens.Key) *oldlens.Record {
	return c.was.Record(oldschema.Slot(key.Table), key.ID)
}

// conflicts opens, in its record, each conflict that release 0.1 lists. Its server never heard that one was settled.
func (c *converter) conflicts() {
	reader := c.Old.NewConflictReader()
	for stored := range c.view.Conflicts(0) {
		for _, loss := range reader.Losses(stored) {
			for each := range c.Old.Expand(loss, c.was) {
				if !c.Old.Merged(&each) {
					c.open(&each)
				}
			}
		}
	}
}

func (c *converter) open(old *oldlens.Conflict) {
	r, was := c.records[cells.KeyOf(old.Table, old.ID)], c.was.Record(old.Table, old.ID)
	if r == nil || old.Position() < was.Born/lens.MaxOps { // a record that has moved has taken its conflicts along
		c.report.ConflictsWithoutRecords++
	} else if c.Open(old, was, &r.Record) {
		c.report.Conflicts++
	}
}

func newConverter(both cells.Converter, resolver *resolve.Resolver) *converter {
	return &converter{Converter: both, resolver: resolver, report: new(Report), was: oldlens.NewState(both.Old), records: map[lens.Key]*resolve.Record{}}
}

// add converts the next of the space's records.
func (c *converter) add(old oldwire.Key, record *oldlens.Record, home string) {
	key := cells.Key(old)
	c.was.Put(old.Table, old.ID, record)
	c.keys, c.records[key] = append(c.keys, key), c.record(key, record, home)
}
