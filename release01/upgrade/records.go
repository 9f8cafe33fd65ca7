package upgrade

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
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

// wholeRecord converts a record with its claims and its conflicts.
func (c *converter) wholeRecord(old oldwire.Key, was *oldlens.Record, home string) *resolve.Record {
	key := cells.Key(old)
	r := c.record(key, was, home)
	for i := range c.conflicts[old] {
		// An older one is from an earlier stay in the space, and the record has brought a copy of it back.
		if conflict := &c.conflicts[old][i]; conflict.Position() >= was.Born/lens.MaxOps && c.Open(conflict, was, &r.Record) {
			c.report.Conflicts++
		}
	}
	for _, field := range c.unrepairable(was) {
		c.resolver.AdoptOutlived(r, field.ID)
	}
	c.resolver.Attribute(key.Table, r, c.attributions(was, &r.Record))
	c.report.Records++
	return r
}

// unrepairable returns the arrays of a record that have been changed behind a lens which converts their items. Release 0.1 told such items
// apart by their converted values, and so has the upgrade. If the lens is wrong, so may their hidden ids be, and no amendment changes those.
func (c *converter) unrepairable(old *oldlens.Record) (fields []*lens.Slot) {
	for _, cell := range old.Cells {
		s := c.New.Slot(schema.Slot(cell.Slot))
		if s != nil && cell.Position != old.Born/lens.MaxOps && !slices.Contains(fields, s.Field()[0]) && s.ConvertsItems() {
			fields = append(fields, s.Field()[0])
		}
	}
	return fields
}

// gatherConflicts finds each conflict that release 0.1 lists. Its server never heard that one was settled.
func (c *converter) gatherConflicts() {
	c.conflicts = map[oldwire.Key][]oldlens.Conflict{}
	reader := c.Old.NewConflictReader()
	for stored := range c.view.Conflicts(0) {
		for _, loss := range reader.Losses(stored) {
			for conflict := range c.Old.Expand(loss, c.was) {
				if lost := &conflict.Lost; conflict.Kind == oldlens.Refusal {
					conflict.Work = slices.Clone(conflict.Work)
					for i := range conflict.Work {
						op := &conflict.Work[i]
						c.skipRetried(cmp.Or(op.Repeats(), oldlens.Ticket(c.name, lost.Launch, lost.Seq, lost.Position)), op)
					}
				}
				if key := (oldwire.Key{Table: conflict.Table, ID: conflict.ID}); !c.Old.Merged(&conflict) {
					c.conflicts[key] = append(c.conflicts[key], conflict)
				}
			}
		}
	}
}
