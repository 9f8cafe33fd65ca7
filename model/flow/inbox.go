package flow

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An Inbox undoes what an [Outbox] does: it joins parts, and turns short changes and echoes back into
// changes. It outlives a connection, since what it holds is what the next one need not be sent.
type Inbox struct {
	partial []*partial // the most recent last
	kept    []keptRun

	// These are of the present connection.
	current *partial
	headers []header
	count   int // of the writers that have ever been remembered
}

// A partial is the start of a frame.
type partial struct {
	name wire.Name
	size int
	data []byte
	old  bool // it is from an earlier connection
}

// A keptRun is a run that the device has pushed, and that its feed has not reached.
type keptRun struct {
	wire.Run
	digest  uint64
	through uint64 // from its outcome; the largest number until then
}

// briefKept is how many runs are listed on a brief connection, where the list could crowd out all else.
const briefKept = 8

// briefHoldings is the same for unfinished frames. The older ones will most likely never be sent again.
const briefHoldings = 2

// Reconnect forgets the last connection, and returns the frames that tell the next what the device has.
func (in *Inbox) Reconnect(brief bool) (frames []wire.Frame) {
	in.current, in.headers, in.count = nil, nil, 0
	for i, p := range in.partial {
		if p.old = true; !brief || i >= len(in.partial)-briefHoldings {
			frames = append(frames, &wire.Holding{Name: p.name, Bytes: uint64(len(p.data))})
		}
	}
	if len(in.kept) == 0 {
		return frames
	}
	kept, most := new(wire.Kept), wire.MaxKept
	if brief {
		most = briefKept
	}
	for _, run := range in.kept[:min(len(in.kept), most)] {
		kept.Digests = append(kept.Digests, run.digest)
	}
	return append(frames, kept)
}

// Settled lets go of what earlier connections left unfinished, once the server owes the device nothing.
func (in *Inbox) Settled() {
	in.partial = slices.DeleteFunc(in.partial, func(p *partial) bool { return p.old })
}

// Begin starts or continues a frame in parts. Like Part, it returns the frame if it is now whole.
func (in *Inbox) Begin(f *wire.Begin) (string, error) {
	p := &partial{name: f.Name, size: int(f.Size)}
	if i := slices.IndexFunc(in.partial, func(p *partial) bool { return p.name == f.Name }); i >= 0 {
		p = in.partial[i]
		in.partial = slices.Delete(in.partial, i, i+1)
	}
	if f.Size > wire.MaxServerMessageBytes || f.Size != uint64(p.size) || f.Offset > uint64(len(p.data)) {
		return "", errors.New("a frame is continued past what the device holds")
	}
	if len(in.partial) == wire.MaxHoldings {
		in.partial = slices.Delete(in.partial, 0, 1)
	}
	p.old = false
	p.data, in.current, in.partial = p.data[:f.Offset], p, append(in.partial, p)
	return in.Part(&wire.Part{})
}

// A frame gets room for growth times what has come of it, so that it is seldom copied, and its stated size alone takes little memory.
const growth, minRoom = 8, 64 << 10

// Part adds to the frame that the last Begin named, and returns that frame if it is now whole.
func (in *Inbox) Part(f *wire.Part) (string, error) {
	p := in.current
	if p == nil || len(p.data)+len(f.Data) > p.size {
		return "", errors.New("a part belongs to no frame")
	}
	if len(p.data)+len(f.Data) > cap(p.data) {
		p.data = slices.Grow(p.data, min(p.size-len(p.data), max(growth*(len(p.data)+len(f.Data)), minRoom)))
	}
	if p.data = append(p.data, f.Data...); len(p.data) < p.size {
		return "", nil
	}
	in.current, in.partial = nil, slices.Delete(in.partial, len(in.partial)-1, len(in.partial))
	if frame := wire.Freeze(p.data); p.name.Fits(frame) {
		return frame, nil
	}
	return "", errors.New("the parts of a frame do not have its checksum")
}

// Remember takes note of a change that came whole, and not in parts.
func (in *Inbox) Remember(c *wire.Change) {
	if len(in.headers) < wire.RememberedChanges {
		in.headers = append(in.headers, header{})
	}
	w := headerOf(c)
	names := wire.Freeze(append(append(append(make([]byte, 0, len(w.space)+len(w.subject)+len(w.author)), w.space...), w.subject...), w.author...))
	w.space, names = names[:len(w.space)], names[len(w.space):]
	w.subject, w.author = names[:len(w.subject)], names[len(w.subject):]
	in.headers[in.count%wire.RememberedChanges] = w
	in.count++
}

// Lengthen returns the change that a short one stands for.
func (in *Inbox) Lengthen(f *wire.ShortChange) (wire.Change, error) {
	if f.Index >= uint64(len(in.headers)) {
		return wire.Change{}, fmt.Errorf("a short change refers to change %d, of %d", f.Index, len(in.headers))
	}
	w := in.headers[f.Index]
	return wire.Change{
		Space: w.space, Position: f.Position, Epoch: w.epoch, Revision: w.revision, Time: f.Time,
		Subject: w.subject, Author: w.author, Writer: w.writer, Seq: f.Seq, Version: w.version, Edits: f.Edits, Results: f.Results,
	}, nil
}

// Keep holds on to a run that is being pushed, until its echo comes or its feed has passed it.
func (in *Inbox) Keep(run *wire.Run) {
	digest := run.Digest()
	if !slices.ContainsFunc(in.kept, func(k keptRun) bool { return k.digest == digest }) {
		in.kept = append(in.kept, keptRun{*run, digest, math.MaxUint64})
	}
}

// Decided notes that the log holds a run at or before a position, if it holds it at all. That goes too for
// any other run with the same edits, which the device cut differently before it had to rewind.
func (in *Inbox) Decided(run *wire.Run, through uint64) {
	for i := range in.kept {
		if k := &in.kept[i]; k.Space == run.Space && k.Writer == run.Writer &&
			k.Seq+uint64(k.Edits.Count) <= run.Seq+uint64(run.Edits.Count) {
			k.through = min(k.through, through)
		}
	}
}

// Reached lets go of the decided runs that a space's feed can no longer bring, now that it has reached a position.
func (in *Inbox) Reached(space string, position uint64) {
	in.kept = slices.DeleteFunc(in.kept, func(k keptRun) bool {
		return k.Space == space && k.through <= position && k.through != math.MaxUint64
	})
	if len(in.kept) == 0 {
		in.kept = nil
	}
}

// Echoed returns the change that an echo stands for, all but its epoch, subject and author, if the run is kept.
func (in *Inbox) Echoed(f *wire.Echo) (wire.Change, bool) {
	i := slices.IndexFunc(in.kept, func(k keptRun) bool { return k.digest == f.Digest && k.Space == f.Space })
	if i < 0 {
		return wire.Change{}, false
	}
	run := in.kept[i]
	in.kept = slices.Delete(in.kept, i, i+1)
	return wire.Change{
		Space: run.Space, Position: f.Position, Revision: f.Revision, Time: f.Time,
		Writer: run.Writer, Seq: run.Seq, Version: run.Version, Edits: run.Edits, Results: f.Results,
	}, true
}
