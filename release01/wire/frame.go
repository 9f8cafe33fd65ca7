package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// Protocol is the number of this protocol. Any change to the bytes needs a new one. Earlier ones
// were never released. Only those from [PushOnlyProtocol] on are served at all.
const Protocol = 7

// PushOnlyProtocol is the first of those of SDKs whose edits mean the same as today's, but which merge them otherwise. Such a
// device may deliver its edits. It may follow no space, since it would show other values than everybody else.
const PushOnlyProtocol = 3

// Limits that both ends know.
const (
	MaxEditBytes          = 1 << 20  // the body of one edit
	MaxRunBytes           = 64 << 10 // the bodies of a run that is stored and forwarded as it came, unless it has only one
	MaxPushRuns           = 1024     // runs in one push
	MaxDeviceMessageBytes = 2 << 20  // a WebSocket message or a frame from a device, and a push once it is unpacked
	MaxServerMessageBytes = 64 << 20 // a WebSocket message or a frame to a device
	MaxFollows            = 256      // spaces followed on one connection
	MaxSpaceBytes         = 128      // the name of a space
)

// A Frame is one unit of the protocol. A WebSocket message holds one or more.
type Frame interface {
	kind() byte
	append(b []byte) []byte
	read(r *Reader)
}

// The kinds of frame. Those that only a server sends have bit 6 set.
const (
	kindHello = iota + 1
	kindFollow
	kindLeave
	kindPush
	kindToken
	kindSync
	kindRewind
	kindDrop
	kindKept
	kindCursor
	kindBrief
)

const (
	kindPing = iota + 32
	kindPong
	kindBegin
	kindPart
	kindHolding
	kindErased
)

const (
	kindWelcome = iota + 65
	kindCatalog
	kindChange
	kindSnapshot
	kindCaughtUp
	kindVerdicts
	kindDenied
	kindSynced
	kindBehind
	kindClose
	kindEcho
	kindShortChange
	kindSegment = 80
)

var frames = map[uint64]func() Frame{
	kindHello:       func() Frame { return new(Hello) },
	kindFollow:      func() Frame { return new(Follow) },
	kindLeave:       func() Frame { return new(Leave) },
	kindPush:        func() Frame { return new(Push) },
	kindToken:       func() Frame { return new(Token) },
	kindSync:        func() Frame { return new(Sync) },
	kindPing:        func() Frame { return new(Ping) },
	kindBrief:       func() Frame { return new(Brief) },
	kindRewind:      func() Frame { return new(Rewind) },
	kindDrop:        func() Frame { return new(Drop) },
	kindKept:        func() Frame { return new(Kept) },
	kindCursor:      func() Frame { return new(Cursor) },
	kindBegin:       func() Frame { return new(Begin) },
	kindPart:        func() Frame { return new(Part) },
	kindHolding:     func() Frame { return new(Holding) },
	kindErased:      func() Frame { return new(Erased) },
	kindBehind:      func() Frame { return new(Behind) },
	kindEcho:        func() Frame { return new(Echo) },
	kindShortChange: func() Frame { return new(ShortChange) },
	kindWelcome:     func() Frame { return new(Welcome) },
	kindCatalog:     func() Frame { return new(Catalog) },
	kindChange:      func() Frame { return new(Change) },
	kindSnapshot:    func() Frame { return new(Snapshot) },
	kindCaughtUp:    func() Frame { return new(CaughtUp) },
	kindVerdicts:    func() Frame { return new(Verdicts) },
	kindDenied:      func() Frame { return new(Denied) },
	kindSynced:      func() Frame { return new(Synced) },
	kindPong:        func() Frame { return new(Pong) },
	kindSegment:     func() Frame { return new(Segment) },
	kindClose:       func() Frame { return new(Close) },
}

// AppendFrame appends f: its kind, its length and its fields.
func AppendFrame(b []byte, f Frame) []byte {
	var room [binary.MaxVarintLen64]byte
	length := AppendUint(room[:0], leastBytes(f))
	return setLength(f.append(append(append(b, f.kind()), length...)), len(b)+1+len(length), len(length))
}

// leastBytes returns no more than the length of a frame. If that takes as many digits, the fields need not be moved to make room for it.
func leastBytes(f Frame) int {
	switch f := f.(type) {
	case *Snapshot:
		return len(f.Page) + len(f.Log)
	case *Part:
		return len(f.Data)
	}
	return 0
}

// AppendFrame is [AppendFrame] without an interface, so that the change can stay on the stack.
func (f *Change) AppendFrame(b []byte) []byte {
	return setLength(f.append(append(b, kindChange, 0)), len(b)+2, 1)
}

// NextFrame decodes the frame at the front of message, and returns what follows it.
func NextFrame(message string) (f Frame, rest string, err error) {
	outer := NewReader(message)
	kind, body := outer.Uint(), NewReader(outer.Text())
	if outer.failed {
		return nil, "", fmt.Errorf("%w: a frame is cut short", ErrMalformed)
	}
	newFrame, ok := frames[kind]
	if !ok {
		return nil, "", fmt.Errorf("%w: no frame has kind %d", ErrMalformed, kind)
	}
	f = newFrame()
	f.read(&body)
	if err := body.Done(); err != nil {
		return nil, "", fmt.Errorf("%w in a frame of kind %d", err, kind)
	}
	return f, outer.rest, nil
}

// CutFrame splits the frame at the front of message from what follows it, without decoding it.
func CutFrame(message string) (frame, rest string, err error) {
	r := NewReader(message)
	r.Uint()
	r.Text()
	return message[:len(message)-len(r.rest)], r.rest, r.Err()
}

// DecodeChange is NextFrame for a frame that must be a change. It allocates nothing.
func DecodeChange(message string, c *Change) (rest string, err error) {
	outer := NewReader(message)
	kind, body := outer.Uint(), NewReader(outer.Text())
	c.read(&body)
	if kind != kindChange {
		body.Fail()
	}
	return outer.rest, body.Done()
}

// appendOptional appends the last field of a frame, unless it is 0.
func appendOptional(b []byte, n uint64) []byte {
	if n == 0 {
		return b
	}
	return AppendUint(b, n)
}

func readOptional(r *Reader) uint64 {
	if !r.More() {
		return 0
	}
	return r.Uint()
}

// CheckSpace returns an error unless name can name a space.
func CheckSpace(name string) error {
	group, rest, _ := strings.Cut(name, ":")
	if group == "" || rest == "" {
		return errors.New(`a space is named "group:name", such as "north:crew-12"`)
	}
	if len(name) > MaxSpaceBytes {
		return fmt.Errorf("the name of a space has at most %d bytes", MaxSpaceBytes)
	}
	for _, c := range []byte(name) {
		alphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !alphanumeric && strings.IndexByte("-_.:@+=~", c) < 0 {
			return errors.New("the name of a space has only ASCII letters, digits and -_.:@+=~")
		}
	}
	return nil
}

// Group returns the group of a space. The spaces of one group share a shard.
func Group(space string) string {
	group, _, _ := strings.Cut(space, ":")
	return group
}
