package sim

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A client can split real shards, back them up and restore them. It proposes the commands that package routing does, in the same
// order, and changes the world's own map of ranges where that would ask the directory.

// A backup is the rows of some shards.
type backup []command.Item

// execute has a shard apply some commands, with a pause before each.
func (c *client) execute(shard uint32, commands ...[]byte) {
	for _, next := range commands {
		c.wait(c.between(0, 50*time.Millisecond))
		encoded := sure(c.atLeader(shard, func(p *process) ([]byte, error) { return c.request(p, shard, next, true) }))
		result := sure(command.DecodeResult(encoded))
		c.must(result.Refusal == command.NotRefused, "shard %d refuses a command for reason %d", shard, result.Refusal)
	}
}

// copyOf returns the rows of the spaces that a shard has within some hashes, with all that it has acknowledged.
func (c *client) copyOf(shard uint32, start, end uint64) (items backup) {
	applied := sure(routing.Ask(context.Background(), c.mover.Client, shard, query.Holds, struct{}{})).Applied
	stream := sure(c.atLeader(shard, func(p *process) ([]byte, error) {
		var written bytes.Buffer
		if p.machines.(shards).Backup(shard, applied, &written) != nil {
			return nil, cluster.ErrBusy
		}
		return written.Bytes(), nil
	}))
	sure(machine.ReadBackup(bytes.NewReader(stream), func(item command.Item) error {
		if hash := uint64(space.Hash(item.Space)); item.Space != space.Own && start <= hash && hash < end {
			items = append(items, item)
		}
		return nil
	}))
	return items
}

func (c *client) fill(shard uint32, items backup) {
	const id = command.Backup("copy")
	c.execute(shard, slices.Concat([][]byte{id.Restart()}, id.Items(items), [][]byte{id.End(c.lineage)})...)
}

// splitShard gives the upper half of a shard's range to an empty one.
func (c *client) splitShard(parent, child uint32) {
	i := slices.IndexFunc(c.ranges, func(r placement.Range) bool { return r.Shard == parent })
	lower, upper := c.ranges[i], c.ranges[i]
	lower.End = (lower.Start + lower.End) / 2
	upper.Shard, upper.Start = child, lower.End
	handOver := func(stage command.Stage) {
		c.execute(parent, (&command.HandOver{Stage: stage, From: uint32(upper.Start)}).Encode())
	}
	handOver(command.Frozen)
	c.fill(child, c.copyOf(parent, upper.Start, upper.End))
	handOver(command.Closed)
	c.ranges = slices.Replace(slices.Clone(c.ranges), i, i+1, lower, upper)
	handOver(command.Purged)
}

// backUp copies each shard at a moment of its own.
func (c *client) backUp() (all backup) {
	for _, i := range c.random.Perm(len(c.ranges)) {
		all = append(all, c.copyOf(c.ranges[i].Shard, c.ranges[i].Start, c.ranges[i].End)...)
		c.wait(c.between(0, 10*time.Millisecond))
	}
	return all
}

// restore gives a backup to empty shards, which then serve in a new epoch. No other client may be at work.
func (c *client) restore(all backup, ranges placement.Ranges) {
	for _, r := range ranges {
		c.fill(r.Shard, slices.DeleteFunc(slices.Clone(all), func(item command.Item) bool { return ranges.Of(uint64(space.Hash(item.Space))) != r }))
	}
	c.ranges, c.known, c.lineage = ranges, ranges, append(c.lineage, c.lineage[len(c.lineage)-1]+1)
	c.leading.SetGate(func(uint32, uint64) bool { return true }) // no move was under way, so none needs repair
}
