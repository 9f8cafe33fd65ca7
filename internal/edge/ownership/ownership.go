// Package ownership ties a file store to one cluster.
//
// A cluster that is restored from a backup names the same objects as the original, so with one store between them, either
// would delete the other's files. And a node whose store is not the others', as when a mount is missing, would confirm
// uploads that nobody else can read.
//
// So the first node to see the store puts a mark in it, whose name is the cluster's id and a random word, and records
// that name in the cluster's directory. A node stores or deletes a file only if its store has the mark that was recorded last,
// and, unless it is alone, two nodes have recorded that they see that mark.
//
// A copy of the store has the mark too. So the node must also have just written something that most nodes can see (proof.go).
package ownership

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	// Folder is where a store has the marks of the clusters that have claimed it.
	Folder   = "owner"
	listName = "file store"

	// witnesses is how many nodes must see a mark. A check waits so long for them, and looks this often.
	witnesses   = 2
	witnessWait = 5 * time.Second
	witnessPoll = 50 * time.Millisecond

	pollEvery   = 2 * time.Second
	pollTimeout = 30 * time.Second
)

// A Refusal says why a node must not write to its store. Any other error is a delay.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// The refusals.
const (
	ErrForeign Refusal = "the file store belongs to another cluster. Give this one --files of its own or, " +
		"if the other is gone for good, run `shapeshift cluster adopt-files`"
	ErrNotShared Refusal = "this node's file store is not the cluster's. Check its --files and its mounts or, " +
		"if the cluster's store has been lost or replaced, run `shapeshift cluster adopt-files` at this node"
	ErrUnproven Refusal = "no other node has seen this node's file store. Give every node the same bucket, or a directory that they all mount"
	ErrCopy     Refusal = "this node's file store has the cluster's mark, but too few nodes see what it writes there, so it may be a copy. " +
		"Check every node's --files and mounts"
)

// A Store is what is needed of a file store.
type Store interface {
	Put(ctx context.Context, name string, r io.Reader, size int64, hash string) error
	List(ctx context.Context, folder string) ([]string, error)
	Remove(ctx context.Context, folder string, names ...string) error
	HasFiles(ctx context.Context) (bool, error)
}

// A Cluster is what is needed of a [cluster.Node].
type Cluster interface {
	FoundingID() uint64
	Self() cluster.NodeInfo
	Nodes() []cluster.NodeInfo
	Recall(ctx context.Context, list string, after uint64) ([][]byte, error)
	Append(ctx context.Context, list string, after uint64, item []byte) error
}

// A Guard is one node's check of its store. It is safe for concurrent use. A nil Guard allows everything.
type Guard struct {
	Store   Store
	Cluster Cluster
	// KnowsFiles reports whether the cluster has a record of any file. If not, files in a store with no mark are another's.
	KnowsFiles func(context.Context) (bool, error)
	// Ask calls [Guard.Answer] on another node.
	Ask func(ctx context.Context, address string, question []byte) ([]byte, error)

	mark    atomic.Pointer[string] // the last that was read from the directory, if it has its witnesses
	proof   atomic.Pointer[proof]  // the last that succeeded
	proving singleflight.Group
}

// Check returns nil if the store is the cluster's. It claims a store that is nobody's, unless the cluster has one.
func (g *Guard) Check(ctx context.Context) error {
	if g == nil {
		return nil
	}
	if known := g.mark.Load(); known != nil { // so the directory need not be up
		if marks, err := g.Store.List(ctx, Folder); err != nil {
			return err
		} else if slices.Contains(marks, *known) {
			return g.prove(ctx, *known, marks)
		}
	}
	for deadline := time.Now().Add(witnessWait); ; {
		err := g.checkOrClaim(ctx)
		isEarly := errors.Is(err, ErrUnproven) && time.Now().Before(deadline) && pause.For(ctx, witnessPoll)
		if !isEarly && !errors.Is(err, cluster.ErrConflict) {
			return err
		}
	}
}

// CheckMark returns nil if the store has any mark of the cluster's. It needs no other node.
func (g *Guard) CheckMark(ctx context.Context) error {
	if g == nil {
		return nil
	}
	marks, err := g.Store.List(ctx, Folder)
	if err == nil && len(slices.DeleteFunc(marks, g.isForeign)) == 0 {
		return ErrNotShared
	}
	return err
}

func (g *Guard) checkOrClaim(ctx context.Context) error {
	recorded, err := g.refresh(ctx)
	if err != nil {
		return err
	}
	marks, err := g.Store.List(ctx, Folder)
	switch {
	case err != nil:
		return err
	case slices.Contains(marks, recorded.mark):
		return g.witness(ctx, recorded, marks)
	case slices.ContainsFunc(marks, g.isForeign):
		return ErrForeign
	case recorded.items > 0:
		return ErrNotShared
	case len(marks) == 0:
		if foreign, err := g.hasOthersFiles(ctx); err != nil {
			return err
		} else if foreign {
			return ErrForeign
		}
	}
	if err := g.claim(ctx, 0, false); err != nil {
		return err
	}
	return g.checkOrClaim(ctx)
}

// witness records that this node sees the mark, if that is still wanted. It returns nil if enough nodes do, and the store is no copy.
func (g *Guard) witness(ctx context.Context, recorded record, marks []string) error {
	self := g.Cluster.Self().Address
	switch {
	case len(recorded.seenBy) >= witnesses || len(g.Cluster.Nodes()) == 1:
		return g.prove(ctx, recorded.mark, marks)
	case slices.Contains(recorded.seenBy, self):
		return ErrUnproven
	}
	if err := g.Cluster.Append(ctx, listName, recorded.items, []byte(recorded.mark+" "+self)); err != nil {
		return err
	}
	return g.checkOrClaim(ctx)
}

// hasOthersFiles asks the store first: a file of this cluster is known to it before it is stored.
func (g *Guard) hasOthersFiles(ctx context.Context) (bool, error) {
	if has, err := g.Store.HasFiles(ctx); err != nil || !has {
		return false, err
	}
	knows, err := g.KnowsFiles(ctx)
	return !knows, err
}

// Adopt makes this node's store the cluster's, whoever owned it. A former owner then stores and deletes nothing there.
func (g *Guard) Adopt(ctx context.Context) error {
	if g == nil {
		return nil
	}
	recorded, err := g.refresh(ctx)
	if err != nil {
		return err
	}
	return g.claim(ctx, recorded.items, true)
}

// claim marks the store, provided that the directory's list has so many items.
func (g *Guard) claim(ctx context.Context, items uint64, fromOthers bool) error {
	mark, err := g.putMark(ctx)
	if err != nil {
		return err
	}
	marks, err := g.Store.List(ctx, Folder)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(marks, func(other string) bool { return !g.isForeign(other) })
	if len(others) > 0 && !fromOthers { // two clusters have claimed it at once
		return errors.Join(ErrForeign, g.Store.Remove(ctx, Folder, mark))
	} else if len(others) > 0 {
		if err := g.Store.Remove(ctx, Folder, others...); err != nil {
			return err
		}
	}
	if err = g.Cluster.Append(ctx, listName, items, []byte(mark)); errors.Is(err, cluster.ErrConflict) {
		return errors.Join(err, g.Store.Remove(ctx, Folder, mark))
	}
	g.mark.Store(nil)
	return err
}

func (g *Guard) putMark(ctx context.Context) (string, error) {
	mark := g.prefix() + strings.ToLower(rand.Text())
	return mark, g.put(ctx, mark, "The name of this file says which Shapeshift cluster owns the store. Keep it with the other files.\n")
}

func (g *Guard) put(ctx context.Context, name, note string) error {
	return g.Store.Put(ctx, Folder+"/"+name, strings.NewReader(note), int64(len(note)), fmt.Sprintf("%x", sha256.Sum256([]byte(note))))
}

func (g *Guard) prefix() string { return prefixOf(g.Cluster.FoundingID()) }

func prefixOf(foundingID uint64) string { return fmt.Sprintf("%d-", foundingID) }

func (g *Guard) isForeign(mark string) bool { return !strings.HasPrefix(mark, g.prefix()) }

// HasForeign reports whether any of a store's marks is not that of a cluster.
func HasForeign(marks []string, foundingID uint64) bool {
	return slices.ContainsFunc(marks, func(mark string) bool { return !strings.HasPrefix(mark, prefixOf(foundingID)) })
}

// A record is what the directory says. Each item of its list is the mark of a new store, or else the same
// store's latest mark and a node that has seen it.
type record struct {
	items  uint64
	mark   string // the last
	seenBy []string
}

func (g *Guard) refresh(ctx context.Context) (r record, _ error) {
	items, err := g.Cluster.Recall(ctx, listName, 0)
	if err != nil {
		return r, err
	}
	for _, item := range items {
		if mark, node, seen := strings.Cut(string(item), " "); seen {
			r.mark, r.seenBy = mark, append(r.seenBy, node)
		} else {
			r.mark, r.seenBy = mark, nil
		}
	}
	if r.items = uint64(len(items)); len(r.seenBy) >= witnesses {
		g.mark.Store(&r.mark)
	} else {
		g.mark.Store(nil)
	}
	return r, nil
}

// Run claims or checks the store, and logs a refusal. Until ctx ends, it checks again whenever the directory's record changes.
func (g *Guard) Run(ctx context.Context, logger *slog.Logger) {
	var passed record
	var logged Refusal
	for more := g != nil; more; more = pause.For(ctx, pollEvery) {
		poll, cancel := context.WithTimeout(ctx, pollTimeout)
		recorded, err := g.refresh(poll)
		if err == nil && (passed.items == 0 || recorded.items != passed.items) {
			if err = g.Check(poll); err == nil {
				passed = recorded
			}
		}
		if refusal, ok := errors.AsType[Refusal](err); ok && refusal != logged {
			logged = refusal
			logger.Error("this node takes no uploads, and deletes no files", "error", refusal)
		}
		cancel()
	}
}
