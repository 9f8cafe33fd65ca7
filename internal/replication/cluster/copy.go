package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A replica that is new, damaged or far behind copies the state of another, as in Raft's snapshot transfer. It opens
// a stream to a node that has the state, and sends its group and the index that the state must have reached. It is
// sent a replica.Base, the state in compressed chunks, and then an empty message if all of that was sound. It
// acknowledges each chunk once it has taken it in.
//
// The sender may go on from a later state: see [Resumable]. It then first sends laterBase, and the replica.Base of that state.

// laterBase is the first byte of no chunk, since it would say that the chunk is empty.
const laterBase = 0

const (
	// copyWindow is how many chunks may be on their way.
	copyWindow = 16
	// copyBytesPerSecond paces one copy, to leave the network and the disk to live traffic. If either end is
	// under pressure, it slows down towards pressedBytesPerSecond.
	copyBytesPerSecond    = 64 << 20
	pressedBytesPerSecond = 16 << 20
	// renewPause is the pause before a sender asks its replica again for a later state.
	renewPause = 100 * time.Millisecond
	// A sender looks every pacePause whether its copy is outpaced. If so, the leader holds commands back for holdFor, so a hold ends with its sender.
	pacePause = 100 * time.Millisecond
	holdFor   = time.Second
	// offerTimeout bounds the wait for a copy to begin, and chunkTimeout each wait after that.
	offerTimeout = 5 * time.Second
	chunkTimeout = time.Minute
)

// copyTime returns the least time that this node takes over so many bytes of a copy.
func (n *Node) copyTime(bytes int) time.Duration {
	rate := copyBytesPerSecond - n.config.Pressure()*(copyBytesPerSecond-pressedBytesPerSecond)
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func receiveWithin(ctx context.Context, stream *peer.Stream, limit time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	message, err := stream.Recv(ctx)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return message, err
}

// A copier is the receiving end of one copy.
type copier struct {
	node          *Node
	group         uint64
	replica       *replica.Replica
	base          replica.Base
	stream        *peer.Stream
	chunk, unread []byte
	ended         bool
	due           time.Time // when it may take the next chunk
}

func (c *copier) fetch(t replica.Task) (base replica.Base, _ io.Reader, err error) {
	if c.stream, err = c.node.peers.Open(c.node.ctx, t.Source, methodCopy); err != nil {
		return base, nil, err
	}
	if err := c.stream.Send(wire.AppendUint(wire.AppendUint(nil, t.Replica.Group), t.Index)); err != nil {
		return base, nil, err
	}
	offer, err := receiveWithin(c.node.ctx, c.stream, offerTimeout)
	if err != nil {
		return base, nil, err
	}
	c.replica, err = t.Replica, c.readBase(offer)
	return c.base, c, err
}

func (c *copier) readBase(encoded []byte) error {
	r := wire.NewReader(wire.Freeze(encoded))
	c.base = replica.ReadBase(&r)
	return r.End()
}

func (c *copier) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		if c.ended {
			return 0, io.EOF
		}
		if c.node.room.Load() == full && c.group != placement.Directory {
			return 0, errNoRoomToCopy
		}
		pause.For(c.node.ctx, time.Until(c.due))
		packed, err := receiveWithin(c.node.ctx, c.stream, chunkTimeout)
		if c.ended = err == nil && len(packed) == 0; c.ended {
			continue
		} else if err == nil && packed[0] == laterBase {
			if err := c.readBase(packed[1:]); err != nil {
				return 0, err
			}
			index := c.base.Index
			c.node.loop.soon(func() { c.replica.RefillAdvanced(index) })
			continue
		}
		if err == nil {
			c.chunk, err = s2.Decode(c.chunk[:cap(c.chunk)], packed)
		}
		if err != nil {
			return 0, err
		}
		c.unread, c.due = c.chunk, time.Now().Add(c.node.copyTime(len(c.chunk)))
		_ = c.stream.Send(nil) // the sender may have finished
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *copier) close() {
	if c.stream != nil {
		_ = c.stream.Close()
	}
}

func (n *Node) serveCopy(ctx context.Context, stream *peer.Stream) {
	asked, err := receiveWithin(ctx, stream, offerTimeout)
	r := wire.NewReader(wire.Freeze(asked))
	group, index := r.Uint(), r.Uint()
	if err != nil || r.End() != nil {
		return
	}
	sent := make(chan struct{})
	// The state is captured between two tasks, and sent beside the later ones.
	send := func(w *worker, base replica.Base) {
		snapshot, err := w.applier.snapshot()
		write := w.applier.writerOf(snapshot, func() (later Snapshot, err error) {
			if later, base, err = n.laterState(ctx, w, base.Index); err == nil {
				n.logger.Info("a copy goes on from a later state, so that it keeps no erased values", "group", group, "index", base.Index)
				_ = stream.Send(base.Append([]byte{laterBase})) // if this fails, so does the next chunk
			}
			return later, err
		})
		n.workers.Go(func() {
			defer close(sent)
			if resumable, ok := snapshot.(Resumable); ok && err == nil {
				pacing, stop := context.WithCancel(ctx)
				defer stop()
				n.workers.Go(func() { n.paceCommands(pacing, group, resumable) })
			}
			if err == nil {
				_ = stream.Send(base.Append(nil)) // if this fails, so does the first chunk
				err = write(&chunkWriter{node: n, ctx: ctx, stream: stream})
			}
			if err == nil {
				_ = stream.Send(nil)
			} else if w.applier.Damage() != nil {
				w.reportDamage()
			}
		})
	}
	n.loop.soon(func() {
		if r := n.loop.core.Replica(group); r == nil {
			close(sent)
		} else if base, err := r.Offer(index); err != nil {
			close(sent)
		} else {
			w := n.loop.worker(group)
			w.enqueue(job{run: func() { send(w, base) }})
		}
	})
	select {
	case <-sent:
	case <-ctx.Done():
	}
}

// paceCommands has a group's leader hold commands back whenever they outpace a copy, until ctx ends.
func (n *Node) paceCommands(ctx context.Context, group uint64, copied Resumable) {
	for told := false; pause.For(ctx, pacePause); {
		if !copied.IsOutpaced() {
			continue
		} else if !told {
			n.logger.Warn("a shard changes faster than it can be copied, so its edits are slowed until the copy ends", "group", group)
			told = true
		}
		_ = n.HoldBack(ctx, uint32(group-1)) // it is asked again after the pause
	}
}

func (w *worker) hold(context.Context, []byte) ([]byte, error) {
	if !w.node.groups[w.group].view.Load().leads() {
		return nil, replica.ErrNotHere
	}
	w.node.groups[w.group].heldUntil.Store(new(time.Now().Add(holdFor)))
	return nil, nil
}

func (w *worker) holdsBack(cmd []byte) bool {
	mayWait := w.node.config.MayWait
	return w.node.groups[w.group].isHeld() && mayWait != nil && mayWait(cmd)
}

func (g *group) isHeld() bool {
	until := g.heldUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// HoldBack has a shard's leader hold back the commands that [Config.MayWait] picks out, for holdFor.
func (n *Node) HoldBack(ctx context.Context, shard uint32) error {
	_, err := n.atLeader(ctx, n.peers.Era(), uint64(shard)+1, methodHold, (*worker).hold, nil)
	return err
}

// HoldsBack reports whether this node is doing that.
func (n *Node) HoldsBack(shard uint32) bool {
	group, ok := n.groupOf(shard)
	return ok && n.groups[group].isHeld()
}

// laterState captures the state of a worker's replica again, between two tasks, provided that it has reached an index.
func (n *Node) laterState(ctx context.Context, w *worker, index uint64) (Snapshot, replica.Base, error) {
	type captured struct {
		state Snapshot
		base  replica.Base
		err   error
	}
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	done := make(chan captured)
	capture := func(base replica.Base) {
		state, err := w.applier.snapshot()
		select {
		case done <- captured{state, base, err}:
		case <-ctx.Done():
			if err == nil {
				_ = state.Close()
			}
		}
	}
	for offered := false; !offered; {
		err := n.loop.do(func() {
			if r := n.loop.core.Replica(w.group); r != nil && n.loop.worker(w.group) == w {
				base, err := r.Offer(index)
				if offered = err == nil; offered {
					w.enqueue(job{run: func() { capture(base) }})
				}
			}
		})
		if err != nil || !offered && !pause.For(ctx, renewPause) {
			return nil, replica.Base{}, replica.ErrNotHere
		}
	}
	select {
	case c := <-done:
		return c.state, c.base, c.err
	case <-ctx.Done():
		return nil, replica.Base{}, ctx.Err()
	}
}

// A chunkWriter is the sending end of one copy.
type chunkWriter struct {
	node       *Node
	ctx        context.Context
	stream     *peer.Stream
	packed     []byte
	unanswered int
}

func (w *chunkWriter) Write(p []byte) (int, error) {
	due := time.Now().Add(w.node.copyTime(len(p)))
	if w.unanswered++; w.unanswered > copyWindow {
		if _, err := receiveWithin(w.ctx, w.stream, chunkTimeout); err != nil {
			return 0, err
		}
		w.unanswered--
	}
	w.packed = s2.Encode(w.packed[:cap(w.packed)], p)
	if err := w.stream.Send(w.packed); err != nil {
		return 0, err
	}
	pause.For(w.ctx, time.Until(due))
	return len(p), nil
}

// setLogAside copies to a file the commands of a log that is about to be given up, since nobody could take it.
// Each is a string, as package wire writes them.
func (n *Node) setLogAside(t replica.Task) error {
	c, group, last := n.config, t.Replica.Group, t.Base.Position
	if err := n.storage.store(nil); err != nil {
		return err
	}
	var content []byte
	for next := t.Index + 1; next <= last.Index; {
		entries := n.storage.log.Entries(group, next, last.Index+1, MaxCommandBytes)
		if len(entries) == 0 {
			break // a leader has replaced the rest meanwhile
		}
		for _, e := range entries {
			if next++; e.Type == replica.EntryCommand {
				content = wire.AppendString(content, wire.Freeze(e.Data))
			}
		}
	}
	if err := errors.Join(n.storage.log.Err(), c.FS.MkdirAll(c.path(abandonedDir), 0o755), syncDir(c.FS, c.Dir)); err != nil {
		return err
	}
	path := c.FS.PathJoin(c.path(abandonedDir), fmt.Sprintf("group-%d-term-%d-index-%d", group, last.Term, last.Index))
	n.logger.Error("giving up a log that may hold the only copy of some edits, as the operator allowed", "kept_as", path)
	return writeFile(c.FS, path, content)
}

// AbandonedCommands returns the commands in a file of the directory log.abandoned.
func AbandonedCommands(content []byte) (commands [][]byte, err error) {
	r := wire.NewReader(wire.Freeze(content))
	for r.More() {
		commands = append(commands, []byte(r.Text()))
	}
	return commands, r.Err()
}
