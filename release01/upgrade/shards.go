package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	oldspace "github.com/shapeshift-sync/shapeshift/release01/space"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
)

// Each core converts one space at a time. They are taken from so many shards at once, so that no core waits while a shard is opened or written.
const shardsAtOnce = 4

// A Report counts what has been converted.
type Report struct {
	Shards, OfShards                      int
	Spaces, Records, Conflicts, KeptEdits int
}

// A conversion is that of all the shards of one node or backup.
type conversion struct {
	epoch uint64
	out   string // the folder for the parts
	cores chan struct{}

	mu       sync.Mutex
	report   Report
	erased   []model.Erasure
	progress func(Report)
}

// convertShards writes each of some old shards into the folder out, as a part of a backup. read calls f with one of them.
// It returns the erasures of records that they hold.
func convertShards(
	ctx context.Context, shards []int, epoch uint64, out string, progress func(Report), read func(shard int, f func(oldspace.Replica) error) error,
) ([]model.Erasure, error) {
	all := &conversion{epoch: epoch, out: out, cores: make(chan struct{}, runtime.GOMAXPROCS(0)), report: Report{OfShards: len(shards)}, progress: progress}
	err := each(ctx, shards, shardsAtOnce, "shard", func(ctx context.Context, shard int) error {
		err := backup.WriteDurably(backup.PartPath(out, shard), func(part io.Writer) error {
			return read(shard, func(old oldspace.Replica) error { return all.shard(ctx, shard, old, part) })
		})
		if err == nil {
			all.count(Report{Shards: 1})
		}
		return err
	})
	return all.erased, err
}

// each works on so many things at once, and stops at the first error, in which it names the thing.
func each[T any](ctx context.Context, things []T, atOnce int, noun string, work func(context.Context, T) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < len(things) && working.Err() == nil; i++ {
		group.Go(func() error {
			if err := work(working, things[i]); err != nil {
				return fmt.Errorf("%s %v: %w", noun, things[i], err)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (all *conversion) count(more Report) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := &all.report
	r.Shards, r.Spaces, r.Records = r.Shards+more.Shards, r.Spaces+more.Spaces, r.Records+more.Records
	r.Conflicts, r.KeptEdits = r.Conflicts+more.Conflicts, r.KeptEdits+more.KeptEdits
	all.progress(*r)
}

func (all *conversion) shard(ctx context.Context, number int, old oldspace.Replica, part io.Writer) (err error) {
	scratch := filepath.Join(all.out, fmt.Sprint("new-", number))
	shard, err := openScratch(scratch, all.epoch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, shard.close(), os.RemoveAll(scratch)) }()
	if !old.IsImporting() { // or else it is being split from another, which still has everything
		if err := all.fill(ctx, shard, old); err != nil {
			return err
		} else if err := shard.Replica(0).Read(all.listErasures); err != nil {
			return err
		}
	}
	const windowBytes = 1 << 20
	packer, err := zstd.NewWriter(part, zstd.WithWindowSize(windowBytes), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	return errors.Join(shard.Backup(0, 0, packer), packer.Close())
}

func (all *conversion) listErasures(shard *space.Reader) error {
	erased, err := erasure.RecordsIn(shard)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.erased = append(all.erased, erased...)
	return err
}

func (all *conversion) fill(ctx context.Context, shard *scratchShard, old oldspace.Replica) error {
	t, err := cells.Translator(old.Translator())
	if err != nil {
		return err
	}
	for _, entry := range t.Catalog().Entries() {
		proposal, err := command.CatalogEntry(entry)
		if err == nil {
			_, err = shard.ProposeHere(ctx, 0, all.epoch, proposal)
		}
		if err != nil {
			return fmt.Errorf("revision %d of the catalog: %w", entry.Revision, err)
		}
	}
	names, err := old.Names()
	devices, failure := old.Devices()
	if err := cmp.Or(err, failure); err != nil {
		return err
	}
	err = each(ctx, names, cap(all.cores), "space", func(ctx context.Context, name string) error {
		all.cores <- struct{}{}
		defer func() { <-all.cores }()
		return old.Read(name, func(view *oldspace.View) error {
			report, err := convertSpace(context.WithoutCancel(ctx), old.Translator(), name, view, shard) // the view must outlast the work
			all.count(report)
			return err
		})
	})
	if err != nil {
		return err
	}
	return shard.leader.Do(ctx, 0, space.Own, func(tx *lead.Tx) error {
		for _, sighting := range devices {
			census.Adopt(tx, census.Sighting{
				Author: sighting.Author, Subject: sighting.Subject, Version: sighting.Version,
				Time: sighting.Time, Refused: sighting.Refused, Spaces: sighting.Spaces,
			})
		}
		return nil
	})
}

// A scratchShard is one replica of shard 0 that is its own cluster. It implements [lead.Cluster].
type scratchShard struct {
	*machine.Store
	replica cluster.Machine
	leader  *lead.Leader
	epoch   uint64

	mu    sync.Mutex
	index uint64
}

func openScratch(dir string, epoch uint64) (*scratchShard, error) {
	store, err := machine.Open(machine.Config{Dir: dir, CacheBytes: 16 << 20})
	if err != nil {
		return nil, err
	}
	s := &scratchShard{Store: store, replica: store.Machine(0), epoch: epoch}
	if _, err := s.replica.Open(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	s.leader = lead.New(lead.Config{Cluster: s, Replicas: store})
	return s, nil
}

func (s *scratchShard) close() error {
	s.leader.Close()
	return errors.Join(s.replica.Close(), s.Close())
}

func (s *scratchShard) Leads(uint32) bool                    { return true }
func (s *scratchShard) Epochs() []uint64                     { return []uint64{s.epoch} }
func (s *scratchShard) HandleAtLeader(cluster.LeaderHandler) {}

func (s *scratchShard) CallLeader(context.Context, uint32, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (s *scratchShard) ProposeHere(_ context.Context, _ uint32, _ uint64, proposal []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index++
	entries := []cluster.Entry{{Index: s.index, Command: proposal}}
	err := s.replica.Apply(entries)
	return entries[0].Result, err
}
