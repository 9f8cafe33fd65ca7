// Package lasting keeps the decisions that no recovery may undo: revocations of tokens and of scopes, erasures, and a restore's order to set lost edits aside.
//
// They are [model.Lists], which only grow, so a recovery takes the union of every copy that is left. The file store has all of them.
// Each node's disk has those that the directory holds, which is all but the erasures. A restore gathers the copies in package backup.
// After an unsafe recovery the nodes gather them here, and note in the directory that they have.
// The cluster stays closed until they have also repeated the erasures.
package lasting

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

const (
	listName   = "lasting"
	fileName   = "set-aside.json"
	copyMethod = "lasting.copy"

	// askTimeout is how long another node may take to give its copy. One that misses it gives that back by itself later.
	askTimeout = 2 * time.Second
)

// Config describes one node's part.
type Config struct {
	Cluster     *cluster.Node
	Shards      *routing.Client
	Revocations *revocation.List
	Files       *files.Service
	Eraser      *erasure.Eraser
	Dir         string
	Logger      *slog.Logger
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	Config
	isStuck  atomic.Bool
	reopened atomic.Uint64 // the last epoch whose recovery is known to be finished
	// scopesRead is the last epoch in which [Keeper.CheckScopes] has read the directory.
	scopesRead atomic.Uint64
	// proposed has the revocations that an operator's step is to bring, while that is under way.
	proposed atomic.Pointer[model.Revoked]

	witness witness
	inStore notedLists

	saving  sync.Mutex
	saved   int // how many of the orders the disk has
	mu      sync.Mutex
	orders  []model.SetAside
	settled uint64 // the epoch in which the orders are known to be final
}

// An item of the directory's list has orders to set edits aside, or the epoch of a recovery after which a step has been done.
type item struct {
	Orders   []model.SetAside `json:"orders,omitempty"`
	Gathered uint64           `json:"gathered,omitempty"`
	Erased   uint64           `json:"erased,omitempty"`
	// Counted says that Empty has the shards which the recovery has left with no space.
	Counted uint64   `json:"counted,omitempty"`
	Empty   []uint32 `json:"empty,omitempty"`
	// Tried says that the cluster has opened although Failure keeps some erasures from being in force.
	Tried   uint64 `json:"tried,omitempty"`
	Failure string `json:"failure,omitempty"`
	// Unlisted says that the recovery does without a sealed store, and Damaged that a note in the store could not be read.
	Unlisted uint64 `json:"unlisted,omitempty"`
	Damaged  uint64 `json:"damaged,omitempty"`
	// Confirmed goes with Gathered, and is when the store had last been confirmed, in Unix milliseconds.
	Confirmed int64 `json:"confirmed,omitempty"`
	// Adopted is when the cluster last adopted a store that had only the cluster's own word for its lists, in Unix milliseconds.
	// It lasts until a recovery has gathered the lists.
	Adopted int64 `json:"adopted,omitempty"`
}

func (a item) hasTried(epoch uint64) bool { return a.Erased == epoch || a.Tried == epoch }

// New returns a keeper that answers other nodes at once. It needs [Keeper.Run], [Keeper.RepeatErasures] and [Keeper.KeepSealed].
func New(config Config) *Keeper {
	k := &Keeper{Config: config}
	k.Shards.CheckRecovered = k.checkRecovered
	var stored item
	err := revocation.ReadCopy(filepath.Join(k.Dir, fileName), &stored)
	k.orders = stored.Orders
	if k.saved = len(k.orders); err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.Logger.Warn("the copy of the order to set edits aside cannot be read, and will be fetched again", "error", err)
	}
	k.Cluster.Peers().Handle(copyMethod, func(ctx context.Context, offered []byte) ([]byte, error) {
		var orders []model.SetAside
		if err := json.Unmarshal(offered, &orders); err != nil {
			return nil, err
		}
		return json.Marshal(model.Lists{Revoked: k.revoked().Revoked, Orders: k.learn(orders...)})
	})
	k.startWitness()
	k.shareNotes()
	return k
}

// SetAside is for [decide.Config]. A nil keeper does not know yet.
func (k *Keeper) SetAside() (orders []decide.SetAside, isKnown bool) {
	if k == nil {
		return nil, false
	}
	epoch := k.Cluster.Identity().Epoch
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, order := range k.orders {
		orders = append(orders, decide.SetAside(order))
	}
	return orders, k.settled == epoch && epoch != 0
}

// learn takes in some orders, and returns all that the node knows.
func (k *Keeper) learn(more ...model.SetAside) []model.SetAside {
	k.saving.Lock()
	defer k.saving.Unlock()
	orders := model.WithOrders(k.orders, more...)
	k.mu.Lock()
	k.orders = orders
	k.mu.Unlock()
	if len(orders) == k.saved {
		return orders
	} else if err := revocation.WriteCopy(filepath.Join(k.Dir, fileName), item{Orders: orders}); err != nil {
		k.Logger.Warn("the copy of the orders to set edits aside cannot be written", "error", err)
	} else {
		k.saved = len(orders)
	}
	return orders
}

// read returns the latest of each member in the directory's list, and the length of that. Each member keeps the cluster closed until
// it is there, so a mirror of the list will do.
func (k *Keeper) read(ctx context.Context) (latest item, length uint64, _ error) {
	items, err := k.Cluster.Recall(ctx, listName, 0)
	for i := 0; i < len(items) && err == nil; i++ {
		var next item
		err = json.Unmarshal(items[i], &next)
		latest = latest.with(next)
	}
	return latest, uint64(len(items)), err
}

func (a item) with(b item) item {
	if b.Counted != 0 {
		a.Counted, a.Empty = b.Counted, b.Empty
	}
	if b.Gathered != 0 {
		a.Confirmed, a.Adopted = b.Confirmed, 0
	}
	return item{
		Counted: a.Counted, Empty: a.Empty, Confirmed: a.Confirmed, Adopted: cmp.Or(b.Adopted, a.Adopted),
		Orders: model.WithOrders(a.Orders, b.Orders...), Gathered: cmp.Or(b.Gathered, a.Gathered), Erased: cmp.Or(b.Erased, a.Erased),
		Tried: cmp.Or(b.Tried, a.Tried), Failure: cmp.Or(b.Failure, a.Failure),
		Unlisted: cmp.Or(b.Unlisted, a.Unlisted), Damaged: cmp.Or(b.Damaged, a.Damaged),
	}
}

// exchange gives the directory an item and the node's orders, unless it has those, and takes in the directory's.
func (k *Keeper) exchange(ctx context.Context, next item) error {
	for {
		latest, length, err := k.read(ctx)
		next.Orders = k.learn(latest.Orders...)
		if err != nil || reflect.DeepEqual(latest.with(next), latest) {
			return err
		}
		encoded, _ := json.Marshal(next) // it has only whole numbers
		if err := k.Cluster.Append(ctx, listName, length, encoded); !errors.Is(err, cluster.ErrConflict) {
			return err
		}
	}
}

// Orders returns the last that the cluster descends from, and all that it knows.
func (k *Keeper) Orders(ctx context.Context) (last model.SetAside, all []model.SetAside, _ error) {
	restored, err := k.Shards.Restored(ctx) // which is the only place where release 0.2 puts its order
	last = model.SetAside(restored.SetAside)
	if k.learn(last); err == nil {
		err = k.exchange(ctx, item{})
	}
	return last, k.learn(), err
}

// Keep puts the revocations and the orders of a restore in force, and in all their copies.
func (k *Keeper) Keep(ctx context.Context, lists model.Lists) error {
	if len(lists.Revoked)+len(lists.Orders) == 0 {
		return nil
	} else if err := k.adopt(ctx, lists, item{}); err != nil {
		return err
	} else if err := k.Shards.Refresh(ctx); err != nil { // the catalog names the cluster's folder in the file store
		return err
	}
	k.askOthers(ctx)
	return k.Files.Note(ctx, lists)
}

func (k *Keeper) adopt(ctx context.Context, lists model.Lists, done item) error {
	k.learn(lists.Orders...)
	if err := k.Revocations.Adopt(ctx, lists.Revoked); err != nil {
		return err
	}
	return k.exchange(ctx, done)
}

// askOthers offers the node's orders to the others, and returns the copies of those that answer.
func (k *Keeper) askOthers(ctx context.Context) []model.Lists {
	offer, _ := json.Marshal(k.learn()) // it has only whole numbers
	answers := k.callOthers(ctx, copyMethod, offer)
	copies := make([]model.Lists, len(answers))
	for i, answer := range answers {
		_ = json.Unmarshal(answer, &copies[i])
	}
	return copies
}

// callOthers returns the answer of each other node, or nil.
func (k *Keeper) callOthers(ctx context.Context, method string, offer []byte) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	nodes, self := k.Cluster.Nodes(), k.Cluster.Self().Address
	answers := make([][]byte, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		if node.Address != self {
			asking.Go(func() { answers[i], _ = k.Cluster.Peers().Call(ctx, node.Address, method, offer) })
		}
	}
	asking.Wait()
	return answers
}
