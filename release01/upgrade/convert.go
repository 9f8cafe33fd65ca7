// Package upgrade converts what release 0.1 stored. An upgrade is a backup taken offline, and then a restore: each old shard becomes
// a part of a backup in the present format, so no other package ever reads an old byte. docs/upgrading.md is the guide.
//
// convert.go converts a space. records.go, claims.go and package cells do its records, log.go its retained log, kept.go its rejected
// edits and receipts, and moves.go, traces.go, erased.go and files.go the rest. Work that was under way becomes this release's own unfinished work.
// check.go compares the result with what the old code reads.
//
// shards.go converts many spaces at once, for backup.go or for a stopped node in directory.go. join.go fills the new cluster from such nodes.
package upgrade

import (
	"context"
	"errors"
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// ErrDiffers says that the conversion has failed its own check.
var ErrDiffers = errors.New("it would not read as it does in release 0.1")

// heldBytes is the unpacked size of the largest space whose records are held in memory. A larger one is read again for each pass.
var heldBytes uint64 = 16 << 20

// A converter converts one space.
type converter struct {
	cells.Converter
	resolver *resolve.Resolver
	name     string
	report   Report

	view *oldspace.View
	// was gives the old records, and all ranges over them in order of key.
	was           oldlens.Space
	all           iter.Seq2[oldwire.Key, *oldlens.Record]
	tenures       map[oldwire.Key][]oldspace.Tenure
	bornElsewhere map[oldwire.Key]oldspace.Tenure

	// These are gathered for the records, which are converted last. tickets are those of the edits that must not be applied again.
	conflicts map[oldwire.Key][]oldlens.Conflict
	tickets   map[oldwire.Key][]lens.OpKey
	// traces has what other spaces may ask about the records that have come or gone.
	traces map[oldwire.Key]*seat.Trace
	// erasing has the addresses whose erasure is under way.
	erasing map[lens.Address]bool
	// sources has the spaces from which each file that has yet to arrive may come.
	sources map[string][]string
}

// convertSpace writes an old space into a scratch shard, and checks it.
func convertSpace(ctx context.Context, old *oldlens.Translator, name string, view *oldspace.View, shard *scratchShard) (Report, error) {
	c := &converter{name: name, view: view, was: view, all: view.Records(), tenures: view.Tenures(), bornElsewhere: view.BornElsewhere()}
	c.Converter = cells.Converter{Old: old, Epoch: shard.epoch, Program: func(subject, author string) uint64 { return writerOf(subject, author, 0, name) }}
	if view.Bytes() <= heldBytes {
		c.hold()
	}
	for i, step := range []func(*lead.Tx) error{c.convert, c.resume, func(tx *lead.Tx) error { tx.Seal(); return nil }} {
		err := shard.leader.DoRegardless(ctx, 0, name, step)
		if err == nil && i == 0 {
			err = shard.Replica(0).ReadSpace(name, func(r *space.Reader) error { return c.check(r.Space(name)) })
		}
		if err != nil {
			return Report{}, err
		}
	}
	return c.report, nil
}

// hold reads the old records into memory.
func (c *converter) hold() {
	var keys []oldwire.Key
	state := oldlens.NewState(c.Old)
	for key, record := range c.all {
		state.Put(key.Table, key.ID, record)
		keys = append(keys, key)
	}
	c.was, c.all = state, func(yield func(oldwire.Key, *oldlens.Record) bool) {
		for i := 0; i < len(keys) && yield(keys[i], state.Record(keys[i].Table, keys[i].ID)); i++ {
		}
	}
}

func (c *converter) convert(tx *lead.Tx) error {
	c.New, c.resolver, c.report = tx.Translator(), tx.Facts().Resolver, Report{Spaces: 1}
	c.erasures(tx)
	c.gatherTickets()
	c.gatherWays()
	c.gatherConflicts()
	c.gatherAwaitedFiles()
	tx.BeginAfter(c.view.Floor())
	tx.SetQuarantined(c.view.Quarantined())
	if err := c.log(func(change *wire.Change) { tx.AppendAsOf(change) }); err != nil {
		return err
	}
	c.verdicts(tx)
	c.seats(tx)
	c.putTraces(tx)
	c.putRenumberings(tx)
	if c.files(tx); tx.Head() == 0 {
		return nil
	}
	var usage []space.Usage
	for _, u := range c.view.Usage() {
		usage = append(usage, space.Usage(u))
	}
	tx.Adopt(func(yield func(lens.Key, *resolve.Record) bool) {
		for old, was := range c.all {
			r := c.wholeRecord(old, was, c.homeNow(cells.Key(old)))
			if resolve.AdoptTickets(r, c.tickets[old], lens.Cursor{Epoch: c.Epoch, Position: c.view.Head()}); !yield(cells.Key(old), r) {
				return
			}
		}
	}, usage)
	return nil
}

// resume begins again, in this release's way, the erasures and the move that were under way.
func (c *converter) resume(tx *lead.Tx) error {
	c.resumeErasures(tx)
	c.resumeMove(tx)
	return nil
}
