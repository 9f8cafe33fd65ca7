package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Suppose that Bo, underground, copies a photo's reference into a new job, and that Ana meanwhile replaces the photo.
// Nothing on the server names it now, but Bo's edit will, and he does not have the bytes. So a file goes only after
// a whole retention in which nothing named it, and no device that could have seen it was absent. A device is absent
// once it has not synced for half the retention, so the wait can never run out before its absence is noticed.
//
// A tablet that is lost for good therefore keeps the files of its day for good, and no later ones.

const (
	sweepsPerRetention = 30
	// maxSweepEvery bounds the wait for a sweep, or nodes that are restarted daily would never make one.
	maxSweepEvery = 12 * time.Hour
	// sweepRest is the pause between two spaces, which leaves the shard to its writers.
	sweepRest = 10 * time.Millisecond
	// rowsAtOnce is how many rows one transaction changes. The space's writers wait for it.
	rowsAtOnce = 512
)

var errOutrun = errors.New("the space's log was trimmed during a search for its files")

// A Sweep is one search for unused files.
//
// An unused file ages by the time since its space was last swept, but by no more than Elapsed, which is from a monotonic clock. So
// neither a wall clock that jumps nor several leaders in turn can make it age too fast.
type Sweep struct {
	Now                time.Time
	Elapsed, Retention time.Duration
}

// Collect removes unused files from the shards that this node leads, until ctx ends.
func (s *Service) Collect(ctx context.Context, retention time.Duration) {
	for every := min(retention/sweepsPerRetention, maxSweepEvery); s.Store != nil && pause.For(ctx, every); {
		if err := s.Sweep(ctx, Sweep{time.Now(), every, retention}); err != nil && ctx.Err() == nil {
			s.Logger.Warn("some unused files are left until the next sweep", "error", err)
		}
	}
}

// Sweep goes once through the files of the shards that this node leads.
func (s *Service) Sweep(ctx context.Context, sweep Sweep) error {
	absent := sync.OnceValues(func() (presence.Absences, error) {
		ctx, cancel := context.WithTimeout(ctx, shardTimeout)
		defer cancel()
		return presence.AbsentSince(ctx, s.Shards, sweep.Now.Add(-sweep.Retention/2))
	})
	return s.eachSpace(ctx, rows.Rows, func(shard uint32, name string) error {
		absences, err := absent()
		if err != nil {
			return err
		}
		// A device may have seen the files that were offered, or named by an edit, up to this time. Either can come first.
		heldThrough := absences.Latest(name).Add(sweep.Retention / 2).UnixMilli()
		return cmp.Or(s.sweepSpace(ctx, shard, name, sweep, uint64(max(heldThrough, 0))), s.fetchProofs(ctx, shard, name))
	})
}

// eachSpace does work for the spaces that this node leads, and that have a kind of row. One that fails holds up no other.
func (s *Service) eachSpace(ctx context.Context, kind space.Kind, work func(shard uint32, name string) error) (failure error) {
	for shard := range uint32(s.Shards.Count()) {
		names, err := s.Leader.SpacesWith(shard, kind)
		for failure = cmp.Or(failure, err); len(names) > 0 && s.Leader.Leads(shard); names = names[1:] {
			if failure = cmp.Or(failure, work(shard, names[0])); !pause.For(ctx, sweepRest) {
				return ctx.Err()
			}
		}
	}
	return failure
}

func (s *Service) sweepSpace(ctx context.Context, shard uint32, name string, sweep Sweep, heldThrough uint64) error {
	now := uint64(max(sweep.Now.UnixMilli(), 0))
	var aged uint64
	var hashes []string
	wasIdle := map[string]bool{}
	err := s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
		totals := rows.ReadTotals(tx.View)
		aged, totals.Swept = min(now-min(totals.Swept, now), uint64(sweep.Elapsed.Milliseconds())), now
		totals.Put(tx)
		return nil
	})
	if err == nil {
		err = s.Leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error {
			for f := range rows.After(r.Space(name), "") {
				if f.Generation != 0 {
					hashes, wasIdle[f.Hash] = append(hashes, f.Hash), f.Idle != 0
				}
			}
			return nil
		})
	}
	if err != nil || len(hashes) == 0 {
		return err
	}
	found, err := s.search(shard, name, "", hashes, heldThrough)
	changing := slices.DeleteFunc(hashes, func(hash string) bool { return found.named[hash] && !wasIdle[hash] })
	for some := range slices.Chunk(changing, rowsAtOnce) {
		if err != nil {
			break
		}
		err = s.Leader.Do(ctx, shard, name, func(tx *lead.Tx) error {
			if err := found.catchUp(tx.View); err != nil {
				return err
			}
			for _, hash := range some {
				if f := rows.Read(tx.View, hash); f.Generation != 0 {
					rows.Put(tx, age(f, found.named[hash] || isSignpost(f) || f.Offered <= heldThrough, aged, sweep.Retention))
				}
			}
			return nil
		})
	}
	return err
}

// isSignpost reports whether a row still waits for bytes from another space. A record that has moved on finds them only through it.
func isSignpost(f rows.File) bool { return f.IsWanted() && !f.IsGuess }

// age returns a row as it is after a sweep.
func age(f rows.File, isUsed bool, by uint64, retention time.Duration) rows.File {
	switch {
	case isUsed:
		f.Idle = 0
	case f.Idle == 0:
		f.Idle = 1
	case f.Idle+by > uint64(retention.Milliseconds()):
		return rows.File{Hash: f.Hash}
	default:
		f.Idle += by
	}
	return f
}
