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
//  4. For as long as a node cannot read the directory, it asks the others for a longer mirror than its own.
//  5. A node acts on what it has heard at once. Only its answer under rule 2 waits for its disk, which may be full.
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
	asked    signal // for a read of the directory
	unstored signal // for a write of the file
	// nextRead is closed once the disk has the result of a read that has yet to begin.
	nextRead atomic.Pointer[chan struct{}]

	mu    sync.Mutex
	known mirror // the file may lag behind it
	// vouched is the epoch in which this process has found the mirror to lack nothing, by the directory or by rule 3.
	vouched uint64
	// isOrphaned says that a read of the directory is overdue.
	isOrphaned bool
	changed    chan struct{} // closed when any of those next changes
	// awaited are the former values of nextRead whose results known has, and the file may lack.
	awaited []chan struct{}
}

// A mirrorRead is one read of the directory's lists.
type mirrorRead struct {
	// answered is closed once the node has its result, and stored once the disk has.
	answered, stored chan struct{}
}

func (m *mirroring) init() {
	m.asked, m.unstored, m.changed = newSignal(), newSignal(), make(chan struct{})
	m.nextRead.Store(new(make(chan struct{})))
}

func (m *mirroring) get() (known mirror, vouched uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.known, m.vouched
}

// takeAnswer ends a read with the directory's lists. Unless isWhole, they extend a mirror that a peer's may since have replaced.
func (m *mirroring) takeAnswer(read mirrorRead, next mirror, isWhole bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !isWhole && m.vouched == next.Epoch && m.known.size() > next.size() {
		next = m.known
	}
	m.awaited = append(m.awaited, read.stored)
	m.vouch(next, false)
	close(read.answered)
}

// takeStandIn has a mirror stand in for a read, unless the directory has answered that meanwhile.
func (m *mirroring) takeStandIn(read mirrorRead, next mirror) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !isClosed(read.answered) {
		m.vouch(next, true)
	}
}

// vouch replaces the mirror with one that lacks nothing. The caller holds m.mu.
func (m *mirroring) vouch(next mirror, isOrphaned bool) {
	if next.size() != m.known.size() || next.Epoch != m.vouched || isOrphaned != m.isOrphaned {
		close(m.changed)
		m.changed = make(chan struct{})
	}
	m.known, m.vouched, m.isOrphaned = next, next.Epoch, isOrphaned
	m.unstored.raise()
}

// takeUnstored returns the mirror, and the channels to close once the disk has it.
func (m *mirroring) takeUnstored() (known mirror, awaited []chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	awaited, m.awaited = m.awaited, nil
	return m.known, awaited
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
	return n.mirror.known, n.mirror.isOrphaned && n.mirror.vouched == n.Identity().Epoch
}

// Recall is [Node.List] for a caller that must get on while the directory is down. The answer then has every item that was appended
// before this process began, and those of which it has heard since.
func (n *Node) Recall(ctx context.Context, list string, after uint64) ([][]byte, error) {
	overdue := time.AfterFunc(mirrorPatience, n.mirror.asked.raise) // or the mirror would stand in only after its next interval
	defer overdue.Stop()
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

// loadMirror reads the mirror's file. One that is damaged is as good as none. It comes before anything else uses the mirror.
func (n *Node) loadMirror() {
	var content []byte
	file, err := n.config.FS.Open(n.config.path(mirrorFile))
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(file)
	}
	var stored mirror
	if line, _, _ := bytes.Cut(content, []byte("\n")); bytes.Equal(content, sealed(line)) && json.Unmarshal(line, &stored) == nil {
		n.mirror.known = stored
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("the mirror of the directory's lists cannot be read, and will be fetched again", "error", err)
	}
}

// storeMirrors keeps the file level with the mirror. It is given what the file has.
func (n *Node) storeMirrors(stored mirror) {
	for {
		select {
		case <-n.mirror.unstored:
		case <-n.ctx.Done():
			return
		}
		next, awaited := n.mirror.takeUnstored()
		if !next.equal(stored) {
			line, err := json.Marshal(next)
			if err == nil {
				err = writeFile(n.config.FS, n.config.path(mirrorFile), sealed(line))
			}
			if err != nil {
				n.fail(fmt.Errorf("the mirror of the directory's lists: %w", err))
				return
			}
		}
		stored = next
		for _, done := range awaited {
			close(done)
		}
	}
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
	loaded, _ := n.mirror.get()
	n.workers.Go(func() { n.storeMirrors(loaded) })
	// A directory that starts cold first listens for a newer map.
	patience := replica.ListeningTicks*replica.TickInterval + mirrorPatience
	for live := true; live; live = pause.Until(n.ctx, mirrorInterval, n.mirror.asked) {
		read := mirrorRead{answered: make(chan struct{}), stored: *n.mirror.nextRead.Swap(new(make(chan struct{})))}
		wait := patience
		n.workers.Go(func() { n.watchRead(read, wait) })
		for n.updateMirror(read) != nil && pause.For(n.ctx, mirrorRetry) {
		}
		patience = mirrorPatience
	}
}

// updateMirror brings the mirror level with the directory, however long that is down.
// The first read of each process and epoch takes nothing on trust.
func (n *Node) updateMirror(read mirrorRead) error {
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
	n.mirror.takeAnswer(read, base.extended(answer.Tails), answer.Whole)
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

// watchRead lets the mirror stand in if a read of the directory takes too long, as soon as rule 3 allows that, and then applies rule 4.
func (n *Node) watchRead(read mirrorRead, patience time.Duration) {
	for pause.Until(n.ctx, patience, read.answered) && !isClosed(read.answered) {
		longest, vouched := n.mirror.get()
		if vouched != n.Identity().Epoch {
			var ok bool
			if longest, ok = n.gatherMirrors(); !ok {
				patience = mirrorRetry
				continue
			}
			n.logger.Warn("the directory does not answer, so the node serves on the nodes' mirrors of its lists")
		}
		n.mirror.takeStandIn(read, longest)
		n.mirror.takeStandIn(read, n.longestMirror(longest))
		patience = mirrorPatience
	}
}

// longestMirror returns the longest of a mirror and those of its epoch that other nodes offer promptly. Lists only grow, so it needs no quorum.
func (n *Node) longestMirror(own mirror) mirror {
	prompt, cancel := context.WithTimeout(n.ctx, mirrorPatience)
	defer cancel()
	best, size := "", own.size()
	for addr, s := range callAll[mirrorSummary](prompt, n.peers, n.addresses(), methodMirrorSummary, struct{}{}) {
		if s.Epoch == own.Epoch && s.Size > size {
			best, size = addr, s.Size
		}
	}
	if best == "" {
		return own
	}
	theirs, err := callJSON[mirror](n.ctx, n.peers, best, methodMirror, struct{}{})
	if err != nil || theirs.Epoch != own.Epoch || theirs.size() < size {
		return own
	}
	return theirs
}

// A mirrorSummary says what a node's mirror has.
type mirrorSummary struct {
	Epoch, MapRevision uint64
	Size               int
}

func (n *Node) answerMirrorSummary(context.Context, struct{}) (mirrorSummary, error) {
	known, _ := n.mirror.get()
	return mirrorSummary{known.Epoch, n.layout.Load().Revision, known.size()}, nil
}

func (n *Node) answerMirror(context.Context, struct{}) (mirror, error) {
	known, _ := n.mirror.get()
	return known, nil
}

// gatherMirrors applies rule 3.
func (n *Node) gatherMirrors() (longest mirror, ok bool) {
	// An old map names the wrong holders. A shard that has a leader has passed the fence, which waits for any newer map.
	if !n.hearsALeader() {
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

// SpreadLists has every node update its mirror, and waits as rule 2 says. It finishes a [Node.Append] that failed after the directory had its item.
func (n *Node) SpreadLists(ctx context.Context) error {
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
