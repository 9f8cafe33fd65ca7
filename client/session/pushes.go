package session

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// A push holds this many windows of edits before they are compressed, which is a few seconds of a slow
	// link. Smaller pushes would compress worse, for the device and for everyone who follows its spaces.
	windowsPerPush = 16
	maxPushBytes   = 256 << 10
	// maxLosses is how often the size of a push is halved at most, which leaves a single part.
	maxLosses = 8
	// A push has a weave if that leaves it at least minRunsSaved fewer runs.
	minRunsSaved = 8
)

// pushes are a device's pushes that have no verdicts. They outlive a connection, so that the next one continues
// each from the last byte that was acknowledged. They have no clock, lock or socket.
type pushes struct {
	flights []*flight
	// losses rises when a server has lost the start of a push, and falls with each push that is decided.
	// Pushes shrink with it until one fits in a connection, so progress never depends on a server's memory.
	losses int
	// hasLost says that one has been lost since the last was decided. The first does not count, since any restart of a node causes one.
	hasLost bool

	decided Amount // of the present backlog
	// avoidsWeaves says that the last Welcome was from a node that does not read them.
	avoidsWeaves bool

	// These are of the present connection.
	rewind  bool         // the next push must be announced as the front of the queue
	current *flight      // that the last Begin named
	drops   []wire.Frame // still to be sent
	pongs   int
	// readsWeaves says that its Welcome has come, from a node that does.
	readsWeaves bool
}

// A flight is one push.
type flight struct {
	push  wire.Push
	runs  []wire.Run // one for each outcome; a stretch has no bodies
	edits int
	last  map[writer]uint64 // the highest number of each writer; nil unless more of the queue may follow at once
	flow.Transfer
	inParts bool
	begun   bool // on this connection

	acked       int    // bytes that a server is known to hold
	holder      uint64 // that server's node
	checkpoints []checkpoint
}

// A checkpoint says how much of a push the Pong with this number acknowledges.
type checkpoint struct{ pong, bytes int }

// restart is for a new connection, or one whose server has been ignoring pushes.
func (p *pushes) restart() {
	p.current = nil
	for _, f := range p.flights {
		f.Sent, f.begun, f.checkpoints = f.acked, false, nil
	}
}

func (p *pushes) reconnect() {
	p.rewind, p.drops, p.pongs, p.readsWeaves = false, nil, 0, false
	p.restart()
}

func (p *pushes) welcome(can wire.Capabilities) {
	p.readsWeaves = can&wire.CanWeave != 0
	p.avoidsWeaves = !p.readsWeaves
}

// isHeldUp reports whether this connection has sent a weave that its node may ignore. It would then decide the next push too early (P5).
func (p *pushes) isHeldUp() bool {
	return !p.readsWeaves && slices.ContainsFunc(p.flights, func(f *flight) bool { return f.isSent() && len(f.push.Weave.Runs) > 0 })
}

func (f *flight) isSent() bool { return f.begun && f.Done() }

// pack makes the flight's frame from some unpacked runs. The first is never in a weave, so any node decides something.
func (f *flight) pack(runs []wire.Run, mayWeave bool) {
	f.push.Runs, f.runs = runs, runs
	if mayWeave && len(runs) > minRunsSaved {
		if weave := wire.WeaveOf(runs[1:], runBytes); len(weave.Stretches)-len(weave.Runs) >= minRunsSaved {
			f.push = wire.Push{Runs: runs[:1], Weave: weave}
			copy(runs[1:], weave.Heads())
		}
	}
	for _, some := range [][]wire.Run{f.push.Runs, f.push.Weave.Runs} {
		for i := range some {
			some[i].Edits = some[i].Edits.Pack()
		}
	}
	f.Frame = wire.Freeze(wire.AppendFrame(nil, &f.push))
}

// build adds the next push, if there should be one. A backlog is sent as several at once. But edits that are
// made while a small push is in flight wait for its verdicts, and then share the next.
func (p *pushes) build(window *flow.Window, fill func(*Batch)) *flight {
	n := len(p.flights)
	if n == wire.MaxPushes || n > 0 && p.flights[n-1].last == nil {
		return nil
	}
	batch := Batch{limit: min(windowsPerPush*window.Size(), maxPushBytes>>p.losses), ahead: p.flights}
	if fill(&batch); batch.edits == 0 {
		return nil
	}
	f := &flight{edits: batch.edits}
	if f.pack(batch.runs, !p.avoidsWeaves); batch.full {
		f.last = map[writer]uint64{}
		for _, run := range f.runs {
			f.last[writerOf(&run)] = run.Seq + uint64(run.Edits.Count) - 1
		}
	}
	p.flights = append(p.flights, f)
	return f
}

// unsent returns the first push that this connection has not wholly sent, or nil.
func (p *pushes) unsent() *flight {
	if i := slices.IndexFunc(p.flights, func(f *flight) bool { return !f.isSent() }); i >= 0 {
		return p.flights[i]
	}
	return nil
}

// append adds a push, or as much of it as the message has room for.
func (p *pushes) append(message []byte, f *flight, window *flow.Window) []byte {
	if p.rewind {
		message, p.rewind = wire.AppendFrame(message, &wire.Rewind{}), false
	}
	if f.begun = true; !f.inParts && len(f.Frame) <= window.Cut() {
		f.Sent = len(f.Frame)
		return append(message, f.Frame...)
	}
	if !f.inParts {
		f.inParts, f.Name = true, wire.NameOf(f.Frame)
	}
	room := window.Cut() - len(message)
	if p.current != f {
		p.current, message = f, f.AppendBegin(message, f.holder)
	}
	message = f.AppendPart(message, max(room, 1))
	f.checkpoints = append(f.checkpoints, checkpoint{p.pongs + window.Pings() + 1, f.Sent})
	return message
}

// pong notes what a node has acknowledged.
func (p *pushes) pong(node uint64) {
	p.pongs++
	for _, f := range p.flights {
		for ; len(f.checkpoints) > 0 && f.checkpoints[0].pong <= p.pongs; f.checkpoints = f.checkpoints[1:] {
			f.acked, f.holder = max(f.acked, f.checkpoints[0].bytes), node
		}
	}
}

// holding skips what a node says that it has, which is what arrived but was never acknowledged.
func (p *pushes) holding(h *wire.Holding, node uint64) {
	for _, f := range p.flights {
		if !f.inParts || f.Name != h.Name {
			continue
		}
		if f.acked, f.holder = int(min(h.Bytes, uint64(len(f.Frame)))), node; f.acked > f.Sent {
			f.Sent, f.begun, p.current = f.acked, false, nil
		}
	}
}

// forget has all pushes built anew, once the server is ignoring them.
func (p *pushes) forget() { p.flights, p.current, p.rewind = nil, nil, true }

// answered takes the outcomes of the first push. Unless they decide all of it, the server ignores the
// pushes behind it, and they all go again.
func (p *pushes) answered(outcomes []wire.Outcome) {
	if len(outcomes) == 0 { // the server still has their bytes
		p.rewind = true
		p.restart()
		return
	}
	status := outcomes[len(outcomes)-1].Status
	if status == wire.Incomplete {
		if p.hasLost {
			p.losses = min(p.losses+2, maxLosses)
		}
		p.hasLost = true
	}
	first := p.flights[0]
	if status != wire.Decided || len(outcomes) < len(first.runs) {
		p.forget()
		return
	}
	if first.inParts {
		p.drops = append(p.drops, &wire.Drop{Name: first.Name})
	}
	p.flights, p.losses, p.hasLost = slices.Delete(p.flights, 0, 1), max(p.losses-1, 0), false
	if p.decided = p.decided.plus(Amount{first.edits, len(first.Frame)}); first.last == nil {
		p.decided = Amount{}
	}
	if p.current == first {
		p.current = nil
	}
}
