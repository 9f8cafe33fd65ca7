package wire

import (
	"encoding/binary"
	"fmt"
)

// Protocol is the number of this protocol. It grows by new frames, new last fields and [Capabilities], so this number stays.
// Lower ones are those of release 0.1 and before, which are told to upgrade.
const Protocol = 8

// Capabilities are bits, each for a feature that one end may use only if the other has it.
type Capabilities uint64

// CanAskTogether says that a node answers [Questions].
const CanAskTogether Capabilities = 1

// CanKeepScopesApart says that a device shows a part of a space only to the user whose part it is. No other device is sent one.
const CanKeepScopesApart Capabilities = 2

// CanWeave says that a node reads the [Weave] of a push.
const CanWeave Capabilities = 4

// NodeCapabilities are those of this release's server.
const NodeCapabilities = CanAskTogether | CanKeepScopesApart | CanWeave

// OurCapabilities are those of this release's Go client.
const OurCapabilities Capabilities = CanAskTogether | CanKeepScopesApart | CanWeave

// Path is where a node accepts devices.
const Path = "/v1/sync"

// DirectProtocol is a name in TLS's negotiation of protocols (ALPN). It is HTTP/1.1, but a device may send its frames right behind the request
// that opens a WebSocket. Only a node chooses it, so no proxy is in between that might drop them.
const DirectProtocol = "shapeshift"

// Limits that both ends know.
const (
	MaxEditBytes          = 1 << 20  // the body of one edit
	MaxPushEdits          = 8192     // edits in one push
	MaxRunBytes           = 64 << 10 // the packed bodies of a run that is stored and forwarded as it came, unless it has only one
	MaxPushes             = 4        // pushes on one connection that have no verdicts yet
	MaxPushRuns           = 1024     // runs and stretches in one push
	MaxDeviceMessageBytes = 2 << 20  // a WebSocket message or a frame from a device, and a push once it is unpacked
	MaxServerMessageBytes = 64 << 20 // a WebSocket message or a frame to a device
	MaxFollows            = 256      // spaces followed on one connection
	MaxSpaceBytes         = 128      // the name of a space
	MaxAuthorBytes        = 128      // the id of a device or of an HTTP writer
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
	kindReport
	kindQuestions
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
	kindPace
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
	kindReport:      func() Frame { return new(Report) },
	kindQuestions:   func() Frame { return new(Questions) },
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
	kindPace:        func() Frame { return new(Pace) },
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

// AppendFrame is like [Change.AppendFrame].
func (f *ShortChange) AppendFrame(b []byte) []byte {
	return setLength(f.append(append(b, kindShortChange, 0)), len(b)+2, 1)
}

// Unknown stands for a frame of a later release, which its receiver ignores.
type Unknown struct{ Kind uint64 }

func (f *Unknown) kind() byte           { return byte(f.Kind) }
func (*Unknown) append(b []byte) []byte { return b }
func (*Unknown) read(*Reader)           {}

// NextFrame decodes the frame at the front of message, and returns what follows it. It ignores any fields after those that it knows.
func NextFrame(message string) (f Frame, rest string, err error) {
	outer := NewReader(message)
	kind, body := outer.Uint(), NewReader(outer.Text())
	if outer.failed {
		return nil, "", fmt.Errorf("%w: a frame is cut short", ErrMalformed)
	}
	newFrame, ok := frames[kind]
	if !ok {
		return &Unknown{Kind: kind}, outer.rest, nil
	}
	f = newFrame()
	f.read(&body)
	if err := body.Err(); err != nil {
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

// IsChange reports whether an encoded frame is a [Change].
func IsChange(frame string) bool { return frame != "" && frame[0] == kindChange }

// IsPart reports whether an encoded frame is a [Part].
func IsPart(frame string) bool { return frame != "" && frame[0] == kindPart }

// IsSnapshot reports whether an encoded frame is a [Snapshot].
func IsSnapshot(frame string) bool { return frame != "" && frame[0] == kindSnapshot }

// EndsDownload reports whether an encoded frame is the last step of a download.
func EndsDownload(frame string) bool {
	if !IsSnapshot(frame) {
		return false
	}
	f, _, err := NextFrame(frame)
	return err == nil && f.(*Snapshot).Resume == ""
}

// NextDeviceFrame is NextFrame for a server. It does not decode the frames that only a server sends,
// whose lists have no limits.
func NextDeviceFrame(message string) (f Frame, rest string, err error) {
	if message != "" && message[0] >= kindWelcome {
		return nil, "", fmt.Errorf("%w: a device may not send a frame of kind %d", ErrMalformed, message[0])
	}
	return NextFrame(message)
}

// DecodeChange is NextFrame for a frame that must be a change. It allocates nothing.
func DecodeChange(message string, c *Change) (rest string, err error) {
	outer := NewReader(message)
	kind, body := outer.Uint(), NewReader(outer.Text())
	c.read(&body)
	if kind != kindChange {
		body.Fail()
	}
	return outer.rest, body.Err()
}
