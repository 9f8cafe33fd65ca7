package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
)

// The frames in this file go both ways, and lie below all the others: they measure the link, and carry
// frames that are too large for it. Package flow has the rules for using them.

// Ping asks for a [Pong]. Browsers cannot see the WebSocket's own pings.
type Ping struct{}

func (*Ping) kind() byte             { return kindPing }
func (*Ping) append(b []byte) []byte { return b }
func (*Ping) read(*Reader)           {}

// Pong answers the oldest [Ping] that has no answer, and so acknowledges all that was sent before it.
type Pong struct {
	// At is when the Ping was read, in milliseconds from any fixed moment. Only differences matter.
	At uint64
}

func (*Pong) kind() byte               { return kindPong }
func (f *Pong) append(b []byte) []byte { return AppendUint(b, f.At) }
func (f *Pong) read(r *Reader)         { f.At = r.Uint() }

// Pace tells a device how to spare a busy cluster. Its times are in milliseconds, and replace those of the last.
type Pace struct {
	// Quiet is for how long the node may be silent before the device pings it or tries another. It holds until the node owes no answer.
	Quiet uint64
	// Spread bounds the random time for which the device stays away, if it has nothing to do when the connection ends.
	Spread uint64
	// Spare is the base URL of the node that would lead the device's shard if this one were lost. If that is one of the app's own,
	// the device tries it before the others, until it is named another. Release 0.4 neither sends nor reads it.
	Spare string
}

func (*Pace) kind() byte { return kindPace }

func (f *Pace) append(b []byte) []byte {
	if b = AppendUint(AppendUint(b, f.Quiet), f.Spread); f.Spare != "" {
		b = AppendString(b, f.Spare)
	}
	return b
}

func (f *Pace) read(r *Reader) {
	if *f = (Pace{Quiet: r.Uint(), Spread: r.Uint()}); r.More() {
		f.Spare = r.Text()
	}
}

// A Name identifies a frame by its content. The sender chooses how to work out the first 12 bytes. The last four
// are the frame's CRC-32, with which the receiver checks that it has joined the right parts.
type Name [16]byte

// NameOf returns the name of an encoded frame. It starts with the frame's SHA-256, because a server's frames hold
// what other people wrote, and nobody must be able to make two with one name.
func NameOf(frame string) Name {
	sum := sha256.Sum256(bytesOf(frame))
	return Name(binary.LittleEndian.AppendUint32(sum[:12], crc32.ChecksumIEEE(bytesOf(frame))))
}

// Fits reports whether a frame has the checksum that the name ends with.
func (n Name) Fits(frame string) bool {
	return binary.LittleEndian.Uint32(n[12:]) == crc32.ChecksumIEEE(bytesOf(frame))
}

func (n *Name) append(b []byte) []byte { return append(AppendUint(b, len(n)), n[:]...) }

func (n *Name) read(r *Reader) {
	if text := r.Text(); copy(n[:], text) != len(n) || len(text) != len(n) {
		r.Fail()
	}
}

// Begin says that the next [Part] frames carry another frame, from Offset on. That frame takes effect once
// they reach Size, which is at once if Offset is Size.
type Begin struct {
	Name         Name
	Size, Offset uint64
	// Holder, from a device, is the [Welcome.Node] that acknowledged the bytes before Offset, or 0.
	Holder uint64
}

func (*Begin) kind() byte { return kindBegin }

func (f *Begin) append(b []byte) []byte {
	return AppendUint(AppendUint(AppendUint(f.Name.append(b), f.Size), f.Offset), f.Holder)
}

func (f *Begin) read(r *Reader) {
	f.Name.read(r)
	if f.Size, f.Offset, f.Holder = r.Uint(), r.Uint(), r.Uint(); f.Size == 0 || f.Offset > f.Size {
		r.Fail()
	}
}

// Part is the next bytes of the frame that the last [Begin] named.
type Part struct{ Data string }

func (*Part) kind() byte               { return kindPart }
func (f *Part) append(b []byte) []byte { return append(b, f.Data...) }
func (f *Part) read(r *Reader)         { f.Data = r.Rest() }

// Holding says that the sender has the first bytes of a frame already, so the other end may skip them.
type Holding struct {
	Name  Name
	Bytes uint64
}

func (*Holding) kind() byte               { return kindHolding }
func (f *Holding) append(b []byte) []byte { return AppendUint(f.Name.append(b), f.Bytes) }

func (f *Holding) read(r *Reader) {
	f.Name.read(r)
	f.Bytes = r.Uint()
}

// MaxHoldings is how many unfinished frames a device may tell a server of.
const MaxHoldings = 16

// Drop tells a server that it need no longer keep a push that came in parts. Until then it keeps even a
// whole one, so that a device which misses the verdicts can ask again without sending it again.
type Drop struct{ Name Name }

func (*Drop) kind() byte               { return kindDrop }
func (f *Drop) append(b []byte) []byte { return f.Name.append(b) }
func (f *Drop) read(r *Reader)         { f.Name.read(r) }
