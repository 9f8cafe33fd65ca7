package routing

import (
	"context"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

// After an unsafe recovery, no shard takes an edit until each has been filled. One that has missed its split is filled from an
// ancestor, by the split's own code. One that is lacking waits for the operator, who runs the restore again or goes on without it.

// The ways to fill a shard after a recovery, in the order in which they outrank each other's unfinished attempts.
const (
	fromAncestor = 'a' + iota
	fromBackup
	withNothing
)

// refillID outranks the ids of backups, of ordinary splits, which are hexadecimal too, and of earlier epochs.
func refillID(epoch uint64, way rune) command.Backup {
	return command.Backup(fmt.Sprintf("r%016x%c", epoch, way))
}

// refill fills the shards that have missed their split, and then has each drop what it has beyond its range.
func (c *Client) refill(ctx context.Context) error {
	epoch := c.node.Identity().Epoch
	in, err := c.TakeInventory(ctx)
	if err != nil {
		return err
	} else if len(in.Lacking) > 0 {
		return fmt.Errorf("the shards %v have missed a restore or a split: `shapeshift cluster abandon` says what to do", in.Lacking)
	}
	ranges := c.node.Ranges()
	for _, split := range in.splits {
		if err := c.fill(ctx, split, epoch); err != nil {
			return err
		}
	}
	for i, r := range ranges[:len(ranges)-1] {
		if int(ranges[i+1].Shard) < c.FirstCount() {
			continue
		} else if err := c.importInto(ctx, r.Shard, handOver(command.Purged, r.End)); err != nil {
			return err
		}
	}
	return nil
}

// An intake is the shards that a restore is to fill, and the id under which they import.
type intake struct {
	id     command.Backup
	shards []uint32
	// list is the directory's list of the parts that are in.
	list string
}

// intakeOf returns every shard, or after an unsafe recovery those that are lacking.
func (c *Client) intakeOf(ctx context.Context, backup string) (intake, error) {
	epoch, list := c.node.Identity().Epoch, c.partsList()
	if list == restoreList {
		return intake{command.Backup(backup), c.allShards(), list}, nil
	}
	in, err := c.TakeInventory(ctx)
	return intake{refillID(epoch, fromBackup), in.Lacking, list}, err
}

// partsList names the list of the parts that are in. A recovery may have lost any, so each has a list of its own.
func (c *Client) partsList() string {
	if !c.node.Overridden() {
		return restoreList
	}
	return fmt.Sprint(restoreList, " in ", c.node.Identity().Epoch)
}

// begin returns the command that closes a shard. One that is lacking may have the catalog, or a part of an earlier attempt.
func (in intake) begin() []byte {
	if in.list == restoreList {
		return in.id.Begin()
	}
	return in.id.Restart()
}

// FinishRefill opens the shards that were lacking, once a restore that has been run again has given them every part.
func (c *Client) FinishRefill(ctx context.Context, backup string) error {
	in, err := c.intakeOf(ctx, backup)
	if err != nil {
		return err
	}
	r, err := c.restore(ctx)
	if err != nil || len(in.shards) == 0 {
		return err
	} else if r.Backup != backup || !r.Finished || len(r.Imported) < r.Parts || !c.node.Overridden() {
		return ErrOutOfOrder
	}
	return c.endRefill(ctx, in.id, in.shards, r)
}

// GoOnWithout has the shards that are lacking begin again empty. It does nothing unless all of them are named, or during a restore.
func (c *Client) GoOnWithout(ctx context.Context, named []uint32) (emptied []uint32, _ error) {
	id := refillID(c.node.Identity().Epoch, withNothing)
	in, err := c.TakeInventory(ctx)
	if err != nil {
		return nil, err
	}
	r, err := c.restore(ctx)
	isUnnamed := func(shard uint32) bool { return !slices.Contains(named, shard) }
	if err != nil || r.isUnderWay() || slices.ContainsFunc(in.Lacking, isUnnamed) {
		return nil, err
	}
	for _, shard := range in.Lacking {
		if err := c.importInto(ctx, shard, id.Restart()); err != nil {
			return nil, err
		}
	}
	return in.Lacking, c.endRefill(ctx, id, in.Lacking, r)
}

// endRefill opens children before their parents, which would otherwise pass for having their spaces.
func (c *Client) endRefill(ctx context.Context, id command.Backup, shards []uint32, r Restore) error {
	if err := c.step(ctx, c.Refresh); err != nil {
		return err
	}
	commands, err := catalogCommands(c.Translator().Catalog().Entries())
	if err != nil {
		return err
	}
	commands = append(commands, id.End(r.Epochs))
	for _, shard := range slices.Backward(shards) {
		if err := c.importInto(ctx, shard, commands...); err != nil {
			return err
		}
	}
	return nil
}
