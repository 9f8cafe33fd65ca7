package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// A node may serve nobody until it knows the catalog and the revocations, which are lists in the directory. But after a power
// cut the directory waits for all of its voters, while most shards do not need the one that is missing. So every node keeps
// a mirror of the lists on its disk, and the mirrors stand in for the directory:
//
//  1. A mirror has all the lists as they were at one moment, and counts only in its epoch. Within an epoch, lists only grow.
//  2. [Node.Append] returns once the item is in the mirrors of a majority of the holders, the nodes that have a replica.
//     It is sent to every node, so it is nearly always in all.
//  3. A node that has started, and cannot read the directory, takes the longest mirror that it can find. It must hear from so
//     many holders that two of them are in any majority, so that one old disk hides nothing.
//
// journal/serving-without-the-directory.md has the designs that lost.

const (
	// mirrorInterval is how often a node reads the lists unasked, in case it has missed an announcement.
	mirrorInterval = 5 * time.Second
	// mirrorRetry is the pause after a failure to read them, or to have another node do so.
	mirrorRetry = 200 * time.Millisecond
	// mirrorPatience is how long the directory may take to answer before it counts as down.
	mirrorPatience = time.Second
)

var mirrorGate = Gate{Name: "the mirrors of the directory's lists", Protocol: 21}

// A mirror is never changed once it is shared.
type mirror struct {
	Epoch uint64              `json:"epoch"`
	Lists map[string][][]byte `json:"lists"`
}

func (m mirror) lengths() map[string]uint64 {
	lengths := map[string]uint64{}
	for name, items := range m.Lists {
		lengths[name] = uint64(len(items))
	}
	return lengths
}

func (m mirror) size() (items int) {
	for _, list := range m.Lists {
		items += len(list)
	}
	return items
}

// extended returns the mirror with the items that follow its own.
func (m mirror) extended(tails map[string][][]byte) mirror {
	lists := map[string][][]byte{}
	maps.Copy(lists, m.Lists)
	for name, tail := range tails {
		lists[name] = slices.Concat(lists[name], tail)
	}
	return mirror{m.Epoch, lists}
}

// mirroring is a node's mirror, and how far that can be trusted.
type mirroring struct {
	asked signal // for a read of the directory
	// nextRead is closed once the disk has the result of a read that has yet to begin.
	nextRead atomic.Pointer[chan struct{}]
	storing  sync.Mutex // orders the writes of the file

	mu     sync.Mutex
	stored mirror
	// vouched is the epoch in which this process has found the mirror to lack nothing, by the directory or by rule 3.
	vouched uint64
	// isOrphaned says that a read of the directory is overdue.
	isOrphaned bool
	changed    chan struct{} // closed when any of those next changes
}

func (m *mirroring) init() {
	m.asked, m.changed = newSignal(), make(chan struct{})
	m.nextRead.Store(new(make(chan struct{})))
}

func (m *mirroring) get() (stored mirror, vouched uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored, m.vouched
}

func (m *mirroring) set(stored mirror, vouched uint64, isOrphaned bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if stored.size() != m.stored.size() || vouched != m.vouched || isOrphaned != m.isOrphaned {
		close(m.changed)
		m.changed = make(chan struct{})
	}
	m.stored, m.vouched, m.isOrphaned = stored, vouched, isOrphaned
}

// ListsChanged returns a channel that is closed when the node next hears of a new item in any list. It may miss some for seconds.
func (n *Node) ListsChanged() <-chan struct{} {
	n.mirror.mu.Lock()
	defer n.mirror.mu.Unlock()
	return n.mirror.changed
}

// standIn returns the mirror, and whether it is to answer for the directory.
func (n *Node) standIn() (mirror, bool) {
	n.mirror.mu.Lock()
	defer n.mirror.mu.Unlock()
	return n.mirror.stored, n.mirror.isOrphaned && n.mirror.vouched == n.Identity().Epoch
}

// Recall is [Node.List] for a caller that must get on while the directory is down. The answer then has every item that was appended
// before this process began, and those of which it has heard since.
func (n *Node) Recall(ctx context.Context, list string, after uint64) ([][]byte, error) {
	for {
		changed := n.ListsChanged()
		if m, ok := n.standIn(); ok {
			items := m.Lists[list]
			return items[min(after, uint64(len(items))):], nil
		}
		try, cancel := context.WithCancel(ctx)
		go func() {
			select {
			case <-changed:
				cancel()
			case <-try.Done():
			}
		}()
		items, err := n.List(try, list, after)
		cancel()
		if err == nil || ctx.Err() != nil || !isClosed(changed) {
			return items, err
		}
	}
}

// hasMirrors is false with one replica, where no disk may be old, and the directory waits for no other node.
func (n *Node) hasMirrors() bool { return n.Require(mirrorGate) == nil && n.Identity().Replicas > 1 }

// loadMirror reads the mirror's file. One that is damaged is as good as none.
func (n *Node) loadMirror() {
	var content []byte
	file, err := n.config.FS.Open(n.config.path(mirrorFile))
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(file)
	}
	var stored mirror
	if line, _, _ := bytes.Cut(content, []byte("\n")); bytes.Equal(content, sealed(line)) && json.Unmarshal(line, &stored) == nil {
		n.mirror.set(stored, 0, false)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("the mirror of the directory's lists cannot be read, and will be fetched again", "error", err)
	}
}

// storeMirror replaces the mirror with one that lacks nothing. The caller holds the lock for storing.
func (n *Node) storeMirror(next mirror, isOrphaned bool) error {
	if last, _ := n.mirror.get(); !next.equal(last) {
		line, err := json.Marshal(next)
		if err == nil {
			err = writeFile(n.config.FS, n.config.path(mirrorFile), sealed(line))
		}
		if err != nil {
			n.fail(fmt.Errorf("the mirror of the directory's lists: %w", err))
			return err
		}
	}
	n.mirror.set(next, next.Epoch, isOrphaned)
	return nil
}

func (m mirror) equal(other mirror) bool {
	sameItems := func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
	return m.Epoch == other.Epoch && maps.EqualFunc(m.Lists, other.Lists, sameItems)
}

// keepMirror reads the directory's lists at intervals, and whenever it is asked to.
func (n *Node) keepMirror() {
	for !n.hasMirrors() {
		if !pause.Until(n.ctx, mirrorPatience, n.mirror.asked) {
			return
		}
	}
	// A directory that starts cold first listens for a newer map.
	patience := replica.ListeningTicks*replica.TickInterval + mirrorPatience
	for live := true; live; live = pause.Until(n.ctx, mirrorInterval, n.mirror.asked) {
		read := *n.mirror.nextRead.Swap(new(make(chan struct{})))
		wait := patience
		n.workers.Go(func() { n.watchRead(read, wait) })
		for n.updateMirror(read) != nil && pause.For(n.ctx, mirrorRetry) {
		}
		patience = mirrorPatience
	}
}

// updateMirror brings the mirror level with the directory, however long that is down, and then closes read.
// The first read of each process and epoch takes nothing on trust.
func (n *Node) updateMirror(read chan struct{}) error {
	epoch := n.Identity().Epoch
	base, vouched := n.mirror.get()
	if vouched != epoch {
		base = mirror{Epoch: epoch}
	}
	answer, err := n.queryDirectory(n.ctx, directory.Query{All: true, Lengths: base.lengths()})
	if err != nil {
		return err
	} else if epoch != n.Identity().Epoch {
		return errNewEpoch
	} else if answer.Whole {
		base.Lists = nil
	}
	n.mirror.storing.Lock()
	defer n.mirror.storing.Unlock()
	if err := n.storeMirror(base.extended(answer.Tails), false); err != nil {
		return err
	}
	close(read)
	return nil
}

// answerUpdateMirror returns once the disk has all that the directory had before the call.
func (n *Node) answerUpdateMirror(ctx context.Context, _ struct{}) (struct{}, error) {
	read := *n.mirror.nextRead.Load()
	n.mirror.asked.raise()
	select {
	case <-read:
		return struct{}{}, nil
	case <-ctx.Done():
		return struct{}{}, ctx.Err()
	}
}

// watchRead lets the mirror stand in if a read of the directory takes too long, as soon as rule 3 allows that.
func (n *Node) watchRead(read chan struct{}, patience time.Duration) {
	for ; pause.Until(n.ctx, patience, read) && !isClosed(read); patience = mirrorRetry {
		longest, vouched := n.mirror.get()
		if vouched != n.Identity().Epoch {
			var ok bool
			if longest, ok = n.gatherMirrors(); !ok {
				continue
			}
			n.logger.Warn("the directory does not answer, so the node serves on the nodes' mirrors of its lists")
		}
		n.mirror.storing.Lock()
		if !isClosed(read) && n.ctx.Err() == nil {
			_ = n.storeMirror(longest, true) // a failure stops the node
		}
		n.mirror.storing.Unlock()
	}
}

// A mirrorSummary says what a node's mirror has.
type mirrorSummary struct {
	Epoch, MapRevision uint64
	Size               int
}

func (n *Node) answerMirrorSummary(context.Context, struct{}) (mirrorSummary, error) {
	stored, _ := n.mirror.get()
	return mirrorSummary{stored.Epoch, n.layout.Load().Revision, stored.size()}, nil
}

func (n *Node) answerMirror(context.Context, struct{}) (mirror, error) {
	stored, _ := n.mirror.get()
	return stored, nil
}

// gatherMirrors applies rule 3.
func (n *Node) gatherMirrors() (longest mirror, ok bool) {
	// An old map names the wrong holders. A shard that has a leader has passed the fence, which waits for any newer map.
	if n.Serving() != nil {
		return longest, false
	}
	m, epoch := n.layout.Load(), n.Identity().Epoch
	holders, witnesses, best := m.Holders(), 0, ""
	summaries := callAll[mirrorSummary](n.ctx, n.peers, holders, methodMirrorSummary, struct{}{})
	for addr, s := range summaries {
		if s.MapRevision > m.Revision {
			n.pullMap(n.ctx, addr)
			return longest, false
		} else if s.Epoch != epoch {
			continue
		}
		if witnesses++; best == "" || s.Size > summaries[best].Size {
			best = addr
		}
	}
	if witnesses+majority(len(holders)) < len(holders)+2 {
		return longest, false
	}
	longest, err := callJSON[mirror](n.ctx, n.peers, best, methodMirror, struct{}{})
	if own, _ := n.mirror.get(); own.Epoch == epoch && own.size() > longest.size() {
		longest = own
	}
	return longest, err == nil && longest.Epoch == epoch && longest.size() >= summaries[best].Size
}

func majority(of int) int { return of/2 + 1 }

// spreadLists has every node update its mirror, and waits as rule 2 says.
func (n *Node) spreadLists(ctx context.Context) error {
	for n.hasMirrors() {
		addrs, holders := n.addresses(), n.layout.Load().Holders()
		counts := make(chan bool, len(addrs))
		for _, addr := range addrs {
			go func() { // it goes on once a majority has answered
				_, err := callJSON[struct{}](n.ctx, n.peers, addr, methodUpdateMirror, struct{}{})
				counts <- err == nil && slices.Contains(holders, addr)
			}()
		}
		stored := 0
		for range addrs {
			if <-counts {
				stored++
			}
			if stored >= majority(len(holders)) {
				return nil
			}
		}
		if !pause.For(ctx, mirrorRetry) || n.ctx.Err() != nil {
			return fmt.Errorf("the directory has the change, but only %d of %d nodes have stored it: %w", stored, len(holders), errors.Join(ctx.Err(), n.Err()))
		}
	}
	return nil
}
