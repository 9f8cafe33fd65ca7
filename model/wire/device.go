package wire

import (
	"hash/crc32"
	"slices"
)

// Hello is the first frame from a device. Others may follow without waiting for [Welcome].
type Hello struct {
	Protocol    uint32
	Token       string
	Author      string // the device's id, kept across launches
	Version     uint32 // of the app
	Fingerprint string
	Level       uint32 // the highest level of the expression language that the SDK runs
	Cluster     uint64 // the permanent id of the cluster that the device's data comes from; 0 if it has none
	Epoch       uint64 // that the device's cursors and catalog come from; 0 if it has none
	Revision    uint64 // the last catalog entry that the device holds
	// Home, unless empty, is the space that the device uses most, and says that the device would
	// move to the node that leads its shard. See [Moved].
	Home string
	// Digest is that of the entry at Revision, or 0 if it came with none. It tells the device's entries
	// from others that took their place after all disks were put back to older copies.
	Digest uint64
	// If Pinned is set, a token for any other than Subject is refused. It lets a device that cannot
	// read its token push before Welcome, with no risk of sending one user's edits as another's.
	Pinned  bool
	Subject string
	// SDK names the device's library and its release, such as "js/0.2.0", for operators.
	SDK string
	Can Capabilities
}

// oldestKnownHello is the first protocol whose Hello starts as today's does.
const oldestKnownHello = 3

func (*Hello) kind() byte { return kindHello }

func (f *Hello) append(b []byte) []byte {
	b = AppendString(AppendString(AppendUint(b, f.Protocol), f.Token), f.Author)
	b = AppendUint(AppendString(AppendUint(b, f.Version), f.Fingerprint), f.Level)
	b = AppendUint(AppendUint(b, f.Cluster), f.Epoch)
	b = AppendUint(AppendString(AppendUint(b, f.Revision), f.Home), f.Digest)
	return AppendUint(AppendString(AppendString(AppendBool(b, f.Pinned), f.Subject), f.SDK), uint64(f.Can))
}

// read takes from the Hello of another protocol what it can, so that the device is told to upgrade and the operator sees it.
func (f *Hello) read(r *Reader) {
	if f.Protocol = r.Uint32(); f.Protocol < oldestKnownHello || f.Protocol > Protocol {
		return
	}
	f.Token, f.Author = r.Text(), r.Text()
	f.Version, f.Fingerprint, f.Level = r.Uint32(), r.Text(), r.Uint32()
	f.Cluster, f.Epoch = r.Uint(), r.Uint()
	f.Revision, f.Home, f.Digest = r.Uint(), r.Text(), r.Uint()
	if f.Protocol == Protocol {
		f.Pinned, f.Subject, f.SDK, f.Can = r.Bool(), r.Text(), r.Text(), Capabilities(r.Uint())
	}
}

// Brief comes directly behind [Hello] from a device whose last connection ended before it had heard much. The server
// then starts with very small parts, and remembers the token, so that a later Hello can have its ticket instead.
type Brief struct {
	Ticket bool // the Hello has [TicketOf] a token, and not the token
}

// IsPreamble reports whether a message starts with a [Brief], a [Report] or a [Holding].
func IsPreamble(message string) bool {
	return message != "" && (message[0] == kindBrief || message[0] == kindReport || message[0] == kindHolding)
}

// TicketBytes is the length of a ticket. That much of a JWT's signature cannot be guessed.
const TicketBytes = 24

// TicketOf returns the end of a token, which stands for it once a server has been offered the whole.
func TicketOf(token string) string { return token[max(len(token)-TicketBytes, 0):] }

func (*Brief) kind() byte               { return kindBrief }
func (f *Brief) append(b []byte) []byte { return AppendBool(b, f.Ticket) }
func (f *Brief) read(r *Reader)         { f.Ticket = r.Bool() }

// Follow asks for everything in a space after Cursor, and then for its changes as they happen.
type Follow struct {
	Space  string
	Cursor uint64 // the last position that the device holds; 0 asks for a snapshot
	Resume string // from the last page of an unfinished snapshot that the device has kept
	Tail   bool   // start at the end of the log, for a follower that keeps no records
	// Time is that of the change at Cursor, or 0. It tells that change from one that took its place
	// after all disks were put back to older copies.
	Time uint64
	// Replaces says that the device shows a copy, although Cursor is 0. Release 0.2 neither sends nor reads it.
	Replaces bool
}

// BeforeFirstChange is the time of position 0, which the snapshot of a space with no log ends with. It tells a device
// whose empty copy is right, and which can go on from the log, from one that has no copy.
const BeforeFirstChange = 1

func (*Follow) kind() byte { return kindFollow }

func (f *Follow) append(b []byte) []byte {
	b = AppendBool(AppendString(AppendUint(AppendString(b, f.Space), f.Cursor), f.Resume), f.Tail)
	if b = AppendUint(b, f.Time); f.Replaces {
		b = AppendBool(b, true)
	}
	return b
}

func (f *Follow) read(r *Reader) {
	f.Space, f.Cursor, f.Resume, f.Tail, f.Time = r.Text(), r.Uint(), r.Text(), r.Bool(), r.Uint()
	f.Replaces = r.More() && r.Uint() == 1
}

// Cursor says how far a device has read a space that it holds and is not following, as [Follow] would. The cluster
// compares it with its log before it decides a push to that space, or any push if it has one replica.
type Cursor struct {
	Space          string
	Position, Time uint64
}

func (*Cursor) kind() byte { return kindCursor }

func (f *Cursor) append(b []byte) []byte {
	return AppendUint(AppendUint(AppendString(b, f.Space), f.Position), f.Time)
}

func (f *Cursor) read(r *Reader) { f.Space, f.Position, f.Time = r.Text(), r.Uint(), r.Uint() }

// Leave ends the feed of a space.
type Leave struct{ Space string }

func (*Leave) kind() byte               { return kindLeave }
func (f *Leave) append(b []byte) []byte { return AppendString(b, f.Space) }
func (f *Leave) read(r *Reader)         { f.Space = r.Text() }

// Push carries the next edits of a device's queue, in order. The server decides a connection's pushes
// one after another, and answers each with [Verdicts]. If it leaves any run undecided, it ignores every
// later push until the device sends [Rewind], so no edit is ever decided before an earlier one.
type Push struct {
	Runs []Run
	// Weave has the edits that follow those, if there are any. A node that lacks [CanWeave] ignores it, and takes the push for
	// wholly decided. So no push may follow this one until the connection's Welcome has had that bit.
	Weave Weave
}

func (*Push) kind() byte { return kindPush }

// AllRuns returns the runs as they were packed: its own, and then those of its weave.
func (f *Push) AllRuns() []Run {
	if len(f.Weave.Runs) == 0 {
		return f.Runs
	}
	return slices.Concat(f.Runs, f.Weave.Runs)
}

func (f *Push) append(b []byte) []byte {
	if b = AppendList(b, f.Runs, (*Run).Append); len(f.Weave.Runs) > 0 {
		b = f.Weave.append(AppendBool(b, true))
	}
	return b
}

func (f *Push) read(r *Reader) {
	f.Runs = readAtMost(r, MaxPushRuns, (*Run).Read)
	if r.More() && r.Uint() == 1 {
		f.Weave.read(r, MaxPushRuns-len(f.Runs))
	}
}

// Rewind says that the next [Push] starts at the front of the device's queue.
type Rewind struct{}

func (*Rewind) kind() byte             { return kindRewind }
func (*Rewind) append(b []byte) []byte { return b }
func (*Rewind) read(*Reader)           {}

// Kept lists runs that the device pushed on earlier connections and still has, by [Run.Digest]. If its
// feeds reach one of them, it needs only an [Echo].
type Kept struct{ Digests []uint64 }

// MaxKept is how many runs one connection remembers for the sake of an [Echo].
const MaxKept = 256

func (*Kept) kind() byte { return kindKept }

func (f *Kept) append(b []byte) []byte {
	return AppendList(b, f.Digests, appendNumber)
}

func (f *Kept) read(r *Reader) {
	f.Digests = readAtMost(r, MaxKept, readNumber)
}

// A Run is consecutive edits of one writer, made under one version.
type Run struct {
	Space       string
	Writer      uint64 // random and not 0; a device picks one for each launch and space
	Seq         uint64 // the number of the first edit; a writer's edits count from 1
	Version     uint32
	Fingerprint string
	Edits       Edits
}

// Digest tells a run from the device's others, and from one with the same numbers but other bytes. It is the CRC-32
// of the run's fields, followed by the last 16 bits of the sum of its writer and its number. So the runs of one writer
// differ for certain, and those of two writers, which are random, in 48 bits. It leaves out the fingerprint,
// so a [Change] that was made from the run has the same.
func (run *Run) Digest() uint64 {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	b := AppendString((*buffer)[:0], run.Space)
	b = AppendUint(AppendUint(AppendUint(b, run.Writer), run.Seq), run.Version)
	*buffer = run.Edits.Append(b)
	return uint64(crc32.ChecksumIEEE(*buffer))<<16 | uint64(uint16(run.Writer+run.Seq))
}

// Append appends the run.
func (run *Run) Append(b []byte) []byte {
	b = AppendUint(AppendUint(AppendString(b, run.Space), run.Writer), run.Seq)
	return run.Edits.Append(AppendString(AppendUint(b, run.Version), run.Fingerprint))
}

// Read reads what Append wrote.
func (run *Run) Read(r *Reader) {
	run.Space, run.Writer, run.Seq = r.Text(), r.Uint(), r.Uint()
	run.Version, run.Fingerprint = r.Uint32(), r.Text()
	run.Edits.Read(r)
}

// Token replaces the connection's token with a new one for the same subject.
type Token struct{ Token string }

func (*Token) kind() byte               { return kindToken }
func (f *Token) append(b []byte) []byte { return AppendString(b, f.Token) }
func (f *Token) read(r *Reader)         { f.Token = r.Text() }

// Sync asks for [Synced] once the device has been sent all that was acknowledged, to anyone, in the
// spaces that it follows before this frame arrived. IDs ascend, and an answer covers earlier ones.
type Sync struct {
	ID uint64
	// Spaces, if there are any, asks for an early answer too, as soon as none of these holds the Sync up.
	Spaces []string
}

func (*Sync) kind() byte { return kindSync }

func (f *Sync) append(b []byte) []byte { return AppendList(AppendUint(b, f.ID), f.Spaces, appendText) }
func (f *Sync) read(r *Reader)         { f.ID, f.Spaces = r.Uint(), ReadList(r, readText) }
