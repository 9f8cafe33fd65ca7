package space

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

const (
	// pullBytes is about how much one pull returns.
	pullBytes = 512 << 10
	// shortHistoryBytes is how much of its history a device is sent, rather than pages, however small those are.
	shortHistoryBytes = 256 << 10
)

// A Pull asks for the next part of what a device has missed in a space.
type Pull struct {
	Space           string
	Subject, Author string
	Payer           string // see [PaidFor]
	Cursor          uint64
	Resume          string // continues a snapshot
	Snapshot        bool   // start a snapshot, even if the log would do
	Tail            bool   // send nothing, and move the cursor to the head
	// Lone says that the shard has one replica, so no fence would notice an older copy of its disk.
	// Cursor is then checked against Time, as in [wire.Follow], and a snapshot ends with its own.
	Lone bool
	Time uint64
	// Writes says that the subject may write to the space.
	Writes bool
	// AtLeader has the leader answer, even if this node has a replica. Only the leader keeps its tails short enough for
	// downloads. And replicas hold different pages, so a device that has half of one could not finish it at another.
	AtLeader bool
	// Sliced asks for a download in small steps. The device's connections are too short to bring a page before a fold rewrites it.
	Sliced bool
}

// Query encodes p for a shard. The answer is a [Pulled].
func (p *Pull) Query() []byte {
	b := wire.AppendString(append(make([]byte, 0, 128), queryPull), p.Space)
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, p.Subject), p.Author), p.Cursor)
	b = wire.AppendBool(wire.AppendBool(wire.AppendString(b, p.Resume), p.Snapshot), p.Tail)
	b = wire.AppendString(wire.AppendUint(wire.AppendBool(b, p.Lone), p.Time), p.Payer)
	if b = wire.AppendBool(wire.AppendBool(b, p.Writes), p.AtLeader); p.Sliced {
		b = wire.AppendBool(b, p.Sliced)
	}
	return b
}

func (p *Pull) read(r *wire.Reader) {
	p.Space, p.Subject, p.Author, p.Cursor = r.Text(), r.Text(), r.Text(), r.Uint()
	p.Resume, p.Snapshot, p.Tail = r.Text(), r.Bool(), r.Bool()
	p.Lone, p.Time, p.Payer, p.Writes, p.AtLeader = r.Bool(), r.Uint(), r.Text(), r.Bool(), r.Bool()
	p.Sliced = r.More() && r.Bool()
}

// Pulled is the answer to a [Pull].
type Pulled struct {
	Frames   string // entries of the log, or steps of a download, ready for the device
	Revision uint64 // of the catalog that the frames need
	Head     uint64
	Forked   bool // the device has seen another change at its cursor than the log holds
	// Cursor and Resume are where the device stands once it has the frames.
	Cursor uint64
	Resume string
	// Stranger says that the subject writes, and that the space has yet to meet it: see [MeetCommand].
	Stranger bool
	// AskLeader says that the device needs a download, and that a follower has therefore sent nothing.
	AskLeader bool
	// Move is the position at which the space began a move that it has yet to finish, or 0. The other space may
	// have taken edits to what is moving already.
	Move uint64
}

// appendTo ends an answer that begins with its frames, which are then never copied: it appends the
// other fields, and then the length of the frames.
func (p *Pulled) appendTo(frames []byte) []byte {
	b := wire.AppendBool(wire.AppendUint(wire.AppendUint(frames, p.Revision), p.Head), p.Forked)
	b = wire.AppendBool(wire.AppendString(wire.AppendUint(b, p.Cursor), p.Resume), p.Stranger)
	b = wire.AppendUint(wire.AppendBool(b, p.AskLeader), p.Move)
	return binary.BigEndian.AppendUint32(b, uint32(len(frames)))
}

// DecodePulled decodes the answer to a pull, which it keeps.
func DecodePulled(encoded []byte) (Pulled, error) {
	end := len(encoded) - 4
	if end < 0 || int(binary.BigEndian.Uint32(encoded[end:])) > end {
		return Pulled{}, wire.ErrMalformed
	}
	frames := encoded[:binary.BigEndian.Uint32(encoded[end:])]
	r := wire.NewReader(wire.Freeze(encoded[len(frames):end]))
	p := Pulled{wire.Freeze(frames), r.Uint(), r.Uint(), r.Bool(), r.Uint(), r.Text(), r.Bool(), r.Bool(), r.Uint()}
	return p, r.Done()
}

// gatherings holds buffers for answers whose size is not known beforehand. One that grew each time would be copied a dozen times.
var gatherings = sync.Pool{New: func() any { return new([]byte) }}

func (v *View) pull(p *Pull) []byte {
	forked, unsure := v.checkCursor(p)
	answer := Pulled{Revision: v.reader.translator.Catalog().Revision(), Head: v.head, Forked: forked, Cursor: p.Cursor}
	answer.Stranger = p.Writes && p.Subject != "" && !v.Knows(p.Subject)
	_, answer.Move = v.Leaving()
	var frames []byte
	switch whole := p.Snapshot || unsure || p.Cursor > v.head || p.Resume != ""; {
	case p.Tail:
		answer.Cursor = v.head
	case forked:
	case whole || !v.logSuits(p.Cursor):
		if answer.AskLeader = !p.AtLeader && v.reader.machine.follows.Load(); !answer.AskLeader {
			frames = v.sendDownload(p, whole || p.Cursor == 0, &answer)
		}
	default:
		gathered := gatherings.Get().(*[]byte)
		defer gatherings.Put(gathered)
		frames = (*gathered)[:0]
		for last, frame := range v.entries(p.Cursor) {
			if frames, answer.Cursor = append(frames, frame...), last; len(frames) >= pullBytes {
				break
			}
		}
		*gathered = answer.appendTo(frames)
		return bytes.Clone(*gathered)
	}
	return answer.appendTo(frames)
}

// checkCursor compares the change at a device's cursor with the one that it has seen there. It is
// unsure if the log no longer holds that change.
func (v *View) checkCursor(p *Pull) (forked, unsure bool) {
	if !p.Lone || p.Time == 0 || p.Cursor == 0 {
		return false, false
	}
	if p.Cursor <= v.floor {
		return false, true
	}
	return v.TimeAt(p.Cursor) != p.Time, false
}

// logSuits reports whether the log reaches back to cursor, and its history since then is no larger
// than the pages. The tail is sent either way.
func (v *View) logSuits(cursor uint64) bool {
	if cursor < v.floor || cursor >= v.folded {
		return cursor >= v.folded
	}
	most := max(v.pageBytes, shortHistoryBytes)
	if float64(v.historyBytes)*float64(v.folded-cursor)/float64(v.folded-v.floor) <= float64(most) {
		return true
	}
	// That takes all edits to be of one size. After an import, whose few edits are huge, it is far too much.
	// Counting reads no more than would otherwise be sent.
	var missed uint64
	for last, frame := range v.entries(cursor) {
		if missed += uint64(len(frame)); missed > most || last >= v.folded {
			break
		}
	}
	return missed <= most
}
