package routing

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const (
	// catalogList is the directory's list of catalog entries. It alone decides their order.
	catalogList = "catalog"
	// catalogPoll is how often a node looks for entries that a publisher did not live to spread.
	catalogPoll = time.Second
)

// A Catalog is the newest catalog that a node has heard of, from the directory or from any shard.
// All of them hold prefixes of one list, so the longer is always right. Only an unsafe recovery can
// break that, so in each epoch the catalog is compared with the directory's before anybody is served.
type Catalog struct {
	newest atomic.Pointer[lens.Translator]
	// confirmed is the last epoch in which the directory was seen to have all of it.
	confirmed atomic.Uint64

	mu      sync.Mutex
	changed chan struct{}
}

// NewCatalog returns an empty catalog.
func NewCatalog() (*Catalog, error) {
	t, err := lens.New(schema.NewCatalog())
	c := &Catalog{changed: make(chan struct{})}
	c.newest.Store(t)
	return c, err
}

// Translator returns the catalog, compiled.
func (c *Catalog) Translator() *lens.Translator { return c.newest.Load() }

// Revision returns the number of entries.
func (c *Catalog) Revision() uint64 { return c.Translator().Catalog().Revision() }

// Changed returns a channel that is closed at the next change.
func (c *Catalog) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed
}

// Offer takes t if it is newer.
func (c *Catalog) Offer(t *lens.Translator) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.Catalog().Revision() > c.Revision() {
		c.newest.Store(t)
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// extend takes the entries that are new to it.
func (c *Catalog) extend(entries []schema.Entry) (err error) {
	old := c.Translator().Catalog()
	catalog := old
	for _, entry := range entries {
		if entry.Revision > catalog.Revision() {
			if catalog, err = catalog.Apply(entry); err != nil {
				return err
			}
		}
	}
	if catalog == old {
		return nil
	}
	t, err := lens.New(catalog)
	if err == nil {
		c.Offer(t)
	}
	return err
}

// Reads are the reads that a Client needs every store to have.
var Reads = []query.Runner{readRepeats, readSpaceRepeats, readIsSlow, readSeats, readFollowed, readRenumbering, readTraces, readUnaudited, readReaches, readDue, readUnordered, readKept, readLeaving, readOutgoing, readRepaired, readHasSpaces, readLinks, readClaims}

// Learn brings the node's catalog up to a shard's. It does not need the directory.
func (c *Client) Learn(ctx context.Context, shard uint32) error {
	_, err := c.learn(ctx, shard)
	return err
}

func (c *Client) learn(ctx context.Context, shard uint32) (revision uint64, err error) {
	theirs, err := Ask(ctx, c, shard, query.CatalogAfter, c.Revision())
	if err != nil {
		return 0, err
	}
	return theirs.Revision, c.extend(theirs.Entries)
}

// Refresh brings the node's catalog up to the directory's. If the two differ, it stops the node.
func (c *Client) Refresh(ctx context.Context) error { return c.refresh(ctx, c.node.List) }

// Recall is [Client.Refresh], but makes do with the nodes' mirrors while the directory is down.
func (c *Client) Recall(ctx context.Context) error { return c.refresh(ctx, c.node.Recall) }

// A lister is [Node.List] or [Node.Recall].
type lister func(ctx context.Context, list string, after uint64) ([][]byte, error)

func (c *Client) refresh(ctx context.Context, list lister) error {
	epoch, after := c.node.Identity().Epoch, uint64(0)
	if c.confirmed.Load() == epoch {
		after = c.Revision()
	}
	items, err := list(ctx, catalogList, after)
	if err != nil {
		return err
	}
	ours, entries := c.Translator().Catalog().Entries()[after:], make([]schema.Entry, len(items))
	for i, item := range items {
		if err := json.Unmarshal(item, &entries[i]); err != nil {
			return err
		} else if i < len(ours) && !isSameEntry(ours[i], entries[i]) {
			err = fmt.Errorf("an unsafe recovery has given up catalog entry %d, which this node has been using: start it again", i+1)
			c.node.Fail(err)
			return err
		}
	}
	if err = c.extend(entries); err == nil && len(entries) >= len(ours) {
		c.confirmed.Store(epoch)
	}
	return err
}

func isSameEntry(a, b schema.Entry) bool {
	one, _ := json.Marshal(a) // both came from JSON
	other, _ := json.Marshal(b)
	return bytes.Equal(one, other)
}

// confirm is [Client.Recall], unless that has confirmed the catalog in this epoch.
func (c *Client) confirm(ctx context.Context) error {
	if c.confirmed.Load() == c.node.Identity().Epoch {
		return nil
	}
	return c.Recall(ctx)
}

// Evolve appends the entry that next makes of the current catalog, asking again if somebody else
// got in first, and returns once every shard has it. If next changes nothing, Evolve still makes
// sure of the shards, so a command that was interrupted is finished by running it again.
func (c *Client) Evolve(ctx context.Context, next func(*schema.Catalog) (schema.Entry, bool, error)) error {
	err := cluster.ErrConflict
	for errors.Is(err, cluster.ErrConflict) {
		err = c.tryAppend(ctx, next)
	}
	if err != nil {
		return err
	}
	revision := c.Revision()
	if err := c.AwaitSplit(ctx); err != nil {
		return err
	}
	return c.everyShard(ctx, func(ctx context.Context, shard uint32) error { return c.inform(ctx, shard, revision) })
}

// InformShards returns once every shard has the whole catalog.
func (c *Client) InformShards(ctx context.Context) error {
	return c.Evolve(ctx, func(*schema.Catalog) (_ schema.Entry, _ bool, _ error) { return })
}

func (c *Client) tryAppend(ctx context.Context, next func(*schema.Catalog) (schema.Entry, bool, error)) error {
	if err := c.refuseWhileRestoring(ctx); err != nil {
		return err
	}
	if err := errors.Join(c.gather(ctx), c.Refresh(ctx)); err != nil {
		return err
	}
	catalog := c.Translator().Catalog()
	entry, changed, err := next(catalog)
	if err != nil || !changed {
		return err
	}
	if entry.Revision == 1 {
		entry.Cluster, entry.Epoch = 1+rand.Uint64N(value.MaxSafeInt), c.node.Identity().Epoch
	}
	// An entry that a shard could not apply would stop every node, so it is tried here first, in the
	// form in which they will read it.
	item, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	var stored schema.Entry
	if err := json.Unmarshal(item, &stored); err != nil {
		return err
	}
	after, err := catalog.Apply(stored)
	if err != nil {
		return err
	}
	t, err := lens.New(after)
	if err != nil {
		return err
	}
	if err := c.node.Append(ctx, catalogList, catalog.Revision(), item); err != nil {
		return err
	}
	c.Offer(t)
	return nil
}

// gather gives the directory back the entries that an unsafe recovery has lost it and some shard still
// has. Otherwise the next entry would take a revision that is in use.
func (c *Client) gather(ctx context.Context) error {
	epoch := c.node.Identity().Epoch
	if !c.node.Overridden() || c.gathered.Load() == epoch {
		return nil
	}
	if err := c.everyShard(ctx, c.Learn); err != nil {
		return err
	}
	if err := c.confirm(ctx); err != nil {
		return err
	}
	for after, entry := range c.Translator().Catalog().Entries() {
		item, err := json.Marshal(entry)
		if err == nil {
			err = c.node.Append(ctx, catalogList, uint64(after), item)
		}
		if err != nil && !errors.Is(err, cluster.ErrConflict) { // which says that the place is filled
			return err
		}
	}
	c.gathered.Store(epoch)
	return nil
}

// A shardInEpoch is a shard for as long as it forgets nothing.
type shardInEpoch struct {
	shard uint32
	epoch uint64
}

func (c *Client) now(shard uint32) shardInEpoch { return shardInEpoch{shard, c.node.Identity().Epoch} }

// inform returns once a shard has the catalog through a revision that this node has.
func (c *Client) inform(ctx context.Context, shard uint32, revision uint64) error {
	for {
		if known, _ := c.informed.Load(c.now(shard)); revision == 0 || known != nil && known.(uint64) >= revision {
			return nil
		}
		// Many edits may find the same shard behind at once. One of them tells it.
		attempt := c.informing.DoChan(strconv.Itoa(int(shard)), func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
			defer cancel()
			return nil, c.sendEntries(ctx, shard)
		})
		select {
		case <-ctx.Done():
			return fmt.Errorf("shard %d does not have the catalog yet: %w", shard, ctx.Err())
		case done := <-attempt:
			if done.Err != nil && !errors.Is(done.Err, context.DeadlineExceeded) {
				return done.Err
			}
		}
	}
}

func (c *Client) sendEntries(ctx context.Context, shard uint32) error {
	informed := c.now(shard)
	if c.node.Overridden() { // otherwise no entry can have been given up, and the directory is not needed
		if err := c.confirm(ctx); err != nil {
			return err
		}
	}
	revision, err := c.learn(ctx, shard)
	if err != nil {
		return err
	}
	commands, err := catalogCommands(c.Translator().Catalog().Entries()[revision:])
	if err != nil {
		return err
	}
	for _, proposal := range commands {
		if result, err := c.propose(ctx, shard, proposal); err != nil {
			return err
		} else if result.Refusal == command.Restoring {
			return space.ErrRestoring
		}
		revision++
	}
	c.informed.Store(informed, revision)
	return nil
}

func catalogCommands(entries []schema.Entry) (commands [][]byte, err error) {
	commands = make([][]byte, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		commands[i], err = command.CatalogEntry(entries[i])
	}
	return commands, err
}

// Maintain keeps the node's catalog, and those of the shards that it leads, level with the
// directory's, until ctx ends. What fails in one round is tried in the next.
func (c *Client) Maintain(ctx context.Context) {
	for {
		changed := c.node.ListsChanged()
		round, cancel := context.WithTimeout(ctx, stepTimeout)
		_ = c.Recall(round)
		for shard := range uint32(c.Count()) {
			if c.node.Leads(shard) && round.Err() == nil {
				_ = c.inform(round, shard, c.Revision())
			}
		}
		_ = c.gather(round)
		cancel()
		if !pause.Until(ctx, catalogPoll, changed) {
			return
		}
	}
}
