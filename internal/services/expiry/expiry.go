// Package expiry drops what has outlived the retention, so that a space does not grow for ever: deleted records, records' histories,
// old conflicts and rejected edits. docs/reference/limits.md states the rules, and journal/expiry-at-the-leader.md says why.
//
// Age is never read from a wall clock, which may be wrong by any amount. Each shard counts the time for which it has been running,
// by its leader's monotonic clock. When it changes leaders it loses up to one tick, and things only expire later. Now and then a
// space notes its head against that count. Its horizon is the last head that it noted a whole retention ago.
package expiry

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/aging"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// DefaultRetention is how long a deleted record can be restored, and a record's history is kept.
	DefaultRetention = 90 * 24 * time.Hour
	// maxTick is the longest time between two ticks.
	maxTick = time.Hour
)

var runningRow = space.NewKind('r', "running time") // of the shard, in milliseconds

// Config describes one node's part in expiry.
type Config struct {
	Leader *lead.Leader
	Upkeep *upkeep.Upkeep
	// Retention is [DefaultRetention] if it is 0.
	Retention time.Duration
	Logger    *slog.Logger

	// These are the constants of the same names, unless a test sets them.
	keptDeletes    int
	conflictsEdits uint64
}

// A keeper keeps time for the shards that a node leads.
type keeper struct {
	Config
	tick    time.Duration
	running map[uint32]uint64 // what each shard's time was at least one tick ago
}

func newKeeper(c Config) *keeper {
	c.Retention, c.keptDeletes, c.conflictsEdits = cmp.Or(c.Retention, DefaultRetention), cmp.Or(c.keptDeletes, keptDeletes), cmp.Or(c.conflictsEdits, conflictsEdits)
	return &keeper{c, min(c.Retention/aging.Milestones, maxTick), map[uint32]uint64{}}
}

// Run goes round the shards until ctx ends.
func Run(ctx context.Context, config Config, shards func() int) {
	for k := newKeeper(config); pause.For(ctx, k.tick); {
		for shard := range uint32(shards()) {
			if !k.Leader.Leads(shard) {
				continue
			}
			if err := k.visit(ctx, shard); err != nil && ctx.Err() == nil {
				k.Logger.Warn("expiry is put off until the next tick", "shard", shard, "error", err)
			}
		}
	}
}

// visit moves a shard's time on by one tick, and expires what is due in its spaces.
func (k *keeper) visit(ctx context.Context, shard uint32) error {
	var running uint64
	err := k.Leader.Do(ctx, shard, space.Own, func(tx *lead.Tx) error {
		running = 0
		tx.Decode(runningRow, "", func(r *wire.Reader) { running = r.Uint() })
		if from, ok := k.running[shard]; ok && from == running { // otherwise another node has moved it on meanwhile
			running += uint64(k.tick.Milliseconds())
			tx.Put(runningRow, "", wire.Freeze(wire.AppendUint(nil, running)))
		}
		return nil
	})
	if errors.Is(err, space.ErrRestoring) {
		return nil
	} else if err != nil {
		return err
	}
	k.running[shard] = running
	var due []string
	err = k.Leader.Replica(shard).Read(func(r *space.Reader) error {
		for name := range r.Spaces("") {
			if a := aging.Read(r.Space(name)); a.MilestoneIsDue(running, k.retention()) || a.Unfinished {
				due = append(due, name)
			}
		}
		return nil
	})
	for i := 0; i < len(due) && ctx.Err() == nil && k.Leader.Leads(shard); i++ {
		if failure := k.visitSpace(ctx, shard, due[i], running); !errors.Is(failure, space.ErrQuarantined) && !errors.Is(failure, space.ErrMoved) {
			err = cmp.Or(err, failure) // one space's trouble must not hold up the others
		}
	}
	return err
}

func (k *keeper) retention() uint64 { return uint64(k.Retention.Milliseconds()) }

func (k *keeper) visitSpace(ctx context.Context, shard uint32, name string, running uint64) error {
	e := sweep{keeper: k, ctx: ctx, shard: shard, name: name}
	var a aging.Age
	err := e.do(func(tx *lead.Tx) {
		a = aging.Read(tx.View)
		e.horizon = a.Advance(running, k.retention(), tx.Head())
		a.Unfinished = e.horizon > 0 && (a.Unfinished || a.Swept != aging.Swept{Horizon: e.horizon, Head: tx.Head()})
		a.Save(tx)
	})
	if err != nil || !a.Unfinished {
		return err
	} else if err := e.run(); err != nil {
		return err
	}
	return e.do(func(tx *lead.Tx) {
		a = aging.Read(tx.View)
		a.Unfinished, a.Swept = false, aging.Swept{Horizon: e.horizon, Head: e.head}
		a.Save(tx)
	})
}
