package upkeep

import (
	"context"
	"iter"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Records' histories usually expire with the retention. In a very busy space they would long before that fill its quota, and make
// every fold rewrite gigabytes. So once a space's ledgers are over a limit, its oldest history expires early. No value changes.
// journal/leader-folds.md has the measurements.
const (
	// ledgerBytes is that limit, which is about two million edits. It is where folds can no longer grow rarer: see [Upkeep.interval].
	ledgerBytes = maxFoldBytes * foldShare * space.LedgerDiscount
	// A large space may have ledgersPerRecords times the size of its records.
	ledgersPerRecords = 4
)

// ExpireHistories has the records that a space has folded forget their ops through a position, except some that are spared.
// The node must lead the shard.
func (u *Upkeep) ExpireHistories(ctx context.Context, leader *lead.Leader, shard uint32, name string, through uint64, spared ...lens.Key) error {
	return u.dropHistories(ctx, leader, shard, name, through, dropper{(*resolve.Resolver).Expire, marks.KeepOnlyTail}, spared...)
}

// TrimHistories is [Upkeep.ExpireHistories] for ops that are still within the retention: see [resolve.Resolver.Trim].
func (u *Upkeep) TrimHistories(ctx context.Context, leader *lead.Leader, shard uint32, name string, through uint64) error {
	return u.dropHistories(ctx, leader, shard, name, through, dropper{(*resolve.Resolver).Trim, marks.OutlastTrim})
}

// A dropper is a way to drop ops from a record's history, with what the leader must then forget.
type dropper struct {
	ops   func(*resolve.Resolver, schema.Slot, *resolve.Record, uint64) bool
	memos func(*lead.Tx)
}

func (u *Upkeep) dropHistories(ctx context.Context, leader *lead.Leader, shard uint32, name string, through uint64, drop dropper, spared ...lens.Key) error {
	err := leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
		tx.RaiseHistoryFloor(through)
		return nil
	})
	if err != nil {
		return err
	}
	d := dropping{isSpared: lens.SetOf(spared)}
	rewrites := func(v *space.View) iter.Seq[*space.Rewrite] {
		return d.each(v.Revise(u.config.RewriteBytes, d.reviser(v, func(table schema.Slot, r *resolve.Record) bool {
			return drop.ops(v.Facts().Resolver, table, r, through)
		})))
	}
	return install(ctx, leader, shard, name, rewrites, func(tx *lead.Tx) {
		d.note(tx)
		drop.memos(tx)
	})
}

// A dropping gathers the files that the dropped parts of histories have named, so that an erasure can still find them.
type dropping struct {
	unnoted  []erase.FormerFile
	isSpared map[lens.Key]bool
}

func (d *dropping) reviser(v *space.View, drop func(schema.Slot, *resolve.Record) bool) space.Reviser {
	hasFiles := sync.OnceValue(func() bool { return files.ReadTotals(v).Bytes > 0 })
	return func(k lens.Key, r *resolve.Record) bool {
		if r.Frozen != 0 || d.isSpared[k] {
			return false
		}
		var named []erase.FormerFile
		if hasFiles() {
			named = files.FormerOf(v, k, r, false)
		}
		if !drop(k.Table, r) {
			return false
		}
		d.unnoted = append(d.unnoted, named...)
		return true
	}
}

// each ranges over some rewrites, and lets go of the notes of each once it has been installed.
func (d *dropping) each(rewrites iter.Seq[*space.Rewrite]) iter.Seq[*space.Rewrite] {
	return func(yield func(*space.Rewrite) bool) {
		for rewrite := range rewrites {
			if !yield(rewrite) {
				return
			}
			d.unnoted = nil
		}
	}
}

// note belongs in the transaction that installs a rewrite.
func (d *dropping) note(tx *lead.Tx) {
	for _, f := range d.unnoted {
		f.Put(tx)
	}
}

// shortenHistories expires the older half of a space's history, again and again until its ledgers are a quarter below their limit.
// Some of a ledger never expires, so it does not try again until the log has grown by a good part of the limit.
func (u *Upkeep) shortenHistories(ctx context.Context, leader *lead.Leader, shard uint32, name string) error {
	for begun := false; ; begun = true {
		var l space.Layout
		var last space.HistoryFloor
		err := leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error {
			l, last = r.Space(name).Layout(), r.Space(name).HistoryFloor()
			return nil
		})
		limit := max(uint64(u.config.LedgerBytes), ledgersPerRecords*l.RecordBytes)
		isDue := begun && l.LedgerBytes > limit-limit/4 || l.LedgerBytes > limit && l.FoldedEnd >= last.End+limit/8
		if err != nil || !isDue || last.Through+1 >= l.Folded {
			return err
		}
		if err := u.TrimHistories(ctx, leader, shard, name, last.Through+(l.Folded-last.Through)/2); err != nil {
			return err
		}
	}
}
