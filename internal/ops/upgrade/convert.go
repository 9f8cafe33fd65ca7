// Package upgrade converts what release 0.1 stored. An upgrade is a backup taken offline, and then a restore: each old shard becomes
// a part of a backup in the present format, so no other package ever reads an old byte. docs/upgrading.md is the guide.
//
// convert.go converts a shard, one space at a time. cells.go, items.go and conflicts.go do its records, log.go its retained log,
// and rows.go and erased.go the rest. check.go compares the result with what the old code reads.
//
// backup.go converts a backup. directory.go converts a stopped node, and join.go fills the new cluster from such nodes.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/ops/upgrade/cells"
	"github.com/shapeshift-sync/shapeshift/internal/release01"
	oldlens "github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	oldspace "github.com/shapeshift-sync/shapeshift/internal/release01/space"
	oldwire "github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The reasons for which a conversion stops.
var (
	ErrDiffers     = errors.New("it would not read as it does in release 0.1")
	ErrUnsupported = errors.New("this release cannot convert that")
)

// A Report counts what has been converted.
type Report struct {
	Shards, OfShards                      int
	Spaces, Records, Conflicts, KeptEdits int
	// ConflictsWithoutRecords were left out, because their records have expired or have taken them to other spaces.
	ConflictsWithoutRecords int
}

// A converter converts one space, which it holds in memory.
type converter struct {
	cells.Converter
	resolver *resolve.Resolver
	name     string
	// now is the time in Unix milliseconds.
	now    uint64
	report *Report

	view    *oldspace.View
	tenures map[oldwire.Key][]oldspace.Tenure
	was     *oldlens.State
	keys    []lens.Key // in order
	records map[lens.Key]*resolve.Record
}

// convertShard writes an old shard as a part of a backup. It works in the directory scratch, which it makes and removes.
func convertShard(ctx context.Context, old release01.Shard, epoch uint64, scratch string, part io.Writer, report *Report) (err error) {
	shard, err := openScratch(scratch, epoch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, shard.close(), os.RemoveAll(scratch)) }()
	t, err := cells.Translator(old.Translator())
	if err != nil {
		return err
	}
	for _, entry := range t.Catalog().Entries() {
		proposal, err := command.CatalogEntry(entry)
		if err == nil {
			_, err = shard.ProposeHere(ctx, 0, epoch, proposal)
		}
		if err != nil {
			return fmt.Errorf("revision %d of the catalog: %w", entry.Revision, err)
		}
	}
	for _, name := range old.Names() {
		if obstacle := old.Obstacle(name); obstacle != "" {
			return fmt.Errorf("space %s: %s: %w", name, obstacle, ErrUnsupported)
		}
		program := func(subject, author string) uint64 { return writerOf(subject, author, 0, name) }
		c := &converter{Converter: cells.Converter{Old: old.Translator(), Epoch: epoch, Program: program}, name: name, now: uint64(time.Now().UnixMilli()), report: report, view: old.Space(name)}
		err := shard.leader.Do(ctx, 0, name, c.convert)
		if err == nil {
			err = shard.leader.Do(ctx, 0, name, func(tx *lead.Tx) error { tx.Seal(); return nil })
		}
		if err == nil {
			err = shard.Replica(0).ReadSpace(name, func(r *space.Reader) error { return c.check(r.Space(name)) })
		}
		if err != nil {
			return fmt.Errorf("space %s: %w", name, err)
		}
		report.Spaces, report.Records = report.Spaces+1, report.Records+len(c.keys)
	}
	err = shard.leader.Do(ctx, 0, space.Own, func(tx *lead.Tx) error {
		for _, sighting := range old.Devices() {
			census.Adopt(tx, census.Sighting(sighting))
		}
		return nil
	})
	if err != nil {
		return err
	}
	const windowBytes = 1 << 20
	packer, err := zstd.NewWriter(part, zstd.WithWindowSize(windowBytes), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	return errors.Join(shard.Backup(0, 0, packer), packer.Close())
}

func (c *converter) convert(tx *lead.Tx) error {
	c.New, c.resolver, c.tenures = tx.Translator(), tx.Facts().Resolver, c.view.Tenures()
	c.was, c.keys, c.records = oldlens.NewState(c.Old), nil, map[lens.Key]*resolve.Record{}
	for old, record := range c.view.Records() {
		key := cells.Key(old)
		c.was.Put(old.Table, key.ID, record)
		c.keys, c.records[key] = append(c.keys, key), c.record(key, record, c.homeAt(key, c.view.Head()+1))
	}
	c.conflicts()
	tx.BeginAfter(c.view.Floor())
	tx.SetQuarantined(c.view.Quarantined())
	if err := c.log(func(change *wire.Change) { tx.AppendAsOf(change) }); err != nil {
		return err
	}
	reapplied, err := c.keptEdits(tx)
	if err != nil {
		return err
	}
	c.writers(tx, reapplied)
	c.seats(tx)
	c.erasures(tx)
	if err := c.files(tx); err != nil || tx.Head() == 0 {
		return err
	}
	var usage []space.Usage
	for _, u := range c.view.Usage() {
		usage = append(usage, space.Usage(u))
	}
	tx.Adopt(func(yield func(lens.Key, *resolve.Record) bool) {
		for i := 0; i < len(c.keys) && yield(c.keys[i], c.records[c.keys[i]]); i++ {
		}
	}, usage)
	return nil
}

// A scratchShard is one replica of shard 0 that is its own cluster. It implements [lead.Cluster].
type scratchShard struct {
	*machine.Store
	replica      cluster.Machine
	leader       *lead.Leader
	epoch, index uint64
}

func openScratch(dir string, epoch uint64) (*scratchShard, error) {
	store, err := machine.Open(machine.Config{Dir: dir})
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
	s.index++
	entries := []cluster.Entry{{Index: s.index, Command: proposal}}
	err := s.replica.Apply(entries)
	return entries[0].Result, err
}
