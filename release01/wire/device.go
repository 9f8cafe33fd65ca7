package wire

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
	// from others that took their place after a lone node was put back to an older copy.
	Digest uint64
	// If Pinned is set, a token for any other than Subject is refused. It lets a device that cannot
	// read its token push before Welcome, with no risk of sending one user's edits as another's.
	Pinned  bool
	Subject string
}

// Understood reports whether this release speaks the device's protocol.
func (f *Hello) Understood() bool { return PushOnlyProtocol <= f.Protocol && f.Protocol <= Protocol }

func (*Hello) kind() byte { return kindHello }

func (f *Hello) append(b []byte) []byte {
	b = AppendString(AppendString(AppendUint(b, f.Protocol), f.Token), f.Author)
	b = AppendUint(AppendString(AppendUint(b, f.Version), f.Fingerprint), f.Level)
	b = AppendUint(AppendUint(b, f.Cluster), f.Epoch)
	b = AppendUint(AppendString(AppendUint(b, f.Revision), f.Home), f.Digest)
	if f.Pinned {
		b = AppendString(b, f.Subject)
	}
	return b
}

func (f *Hello) read(r *Reader) {
	if f.Protocol = r.Uint32(); !f.Understood() {
		r.Rest() // whatever follows, the device deserves to be told what is wrong
		return
	}
	f.Token, f.Author = r.Text(), r.Text()
	f.Version, f.Fingerprint, f.Level = r.Uint32(), r.Text(), r.Uint32()
	f.Cluster, f.Epoch = r.Uint(), r.Uint()
	f.Revision, f.Home, f.Digest = r.Uint(), r.Text(), r.Uint()
	if f.Pinned = r.More(); f.Pinned {
		f.Subject = r.Text()
	}
}

// Brief comes directly behind [Hello] from a device whose last connection ended before it had heard much. The server
// then starts with very small parts, and remembers the token, so that a later Hello can have its ticket instead.
type Brief struct {
	Ticket bool // the Hello has [TicketOf] a token, and not the token
}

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
	// after a lone node was put back to an older copy.
	Time uint64
}

func (*Follow) kind() byte { return kindFollow }

func (f *Follow) append(b []byte) []byte {
	b = AppendBool(AppendString(AppendUint(AppendString(b, f.Space), f.Cursor), f.Resume), f.Tail)
	return appendOptional(b, f.Time)
}

func (f *Follow) read(r *Reader) {
	f.Space, f.Cursor, f.Resume, f.Tail, f.Time = r.Text(), r.Uint(), r.Text(), r.Bool(), readOptional(r)
}

// Cursor says how far a device has read a space that it holds and is not following, as [Follow] would. A cluster
// with one replica compares it with its log before it decides any push. Any other ignores it.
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
	// Trimmed says that the device has left out bases that its catalog had no use for. See [NeedsBases].
	Trimmed bool
}

func (*Push) kind() byte { return kindPush }

func (f *Push) append(b []byte) []byte {
	if b = AppendList(b, f.Runs, (*Run).append); f.Trimmed {
		b = AppendBool(b, true)
	}
	return b
}

// read looks at the count first, since a run takes far more memory than bytes.
func (f *Push) read(r *Reader) {
	if ahead := *r; ahead.Count() > MaxPushRuns {
		r.Fail()
	}
	f.Runs = ReadList(r, (*Run).read)
	f.Trimmed = readOptional(r) != 0
}

// Rewind says that the next [Push] starts at the front of the device's queue.
type Rewind struct {
	// Skip answers a [Gap]: the device has no edit with the numbers that the shard lacks before the
	// first run of that push, and gives them up.
	Skip bool
}

func (*Rewind) kind() byte               { return kindRewind }
func (f *Rewind) append(b []byte) []byte { return AppendBool(b, f.Skip) }
func (f *Rewind) read(r *Reader)         { f.Skip = r.Bool() }

// Kept lists runs that the device pushed on earlier connections and still has, by [Run.Digest]. If its
// feeds reach one of them, it needs only an [Echo].
type Kept struct{ Digests []uint64 }

// MaxKept is how many runs one connection remembers for the sake of an [Echo].
const MaxKept = 256

func (*Kept) kind() byte { return kindKept }

func (f *Kept) append(b []byte) []byte {
	return AppendList(b, f.Digests, func(digest *uint64, b []byte) []byte { return AppendUint(b, *digest) })
}

func (f *Kept) read(r *Reader) {
	if ahead := *r; ahead.Count() > MaxKept {
		r.Fail()
	}
	f.Digests = ReadList(r, func(digest *uint64, r *Reader) { *digest = r.Uint() })
}

// A Run is consecutive edits that one launch made to one space under one version.
type Run struct {
	Space       string
	Launch      uint64 // random and not 0; with the author, it is the writer
	Seq         uint64 // the number of the first edit; a writer's edits to a space count from 1
	Version     uint32
	Fingerprint string
	Edits       Edits
}

func (run *Run) append(b []byte) []byte {
	b = AppendUint(AppendUint(AppendString(b, run.Space), run.Launch), run.Seq)
	return run.Edits.Append(AppendString(AppendUint(b, run.Version), run.Fingerprint))
}

func (run *Run) read(r *Reader) {
	run.Space, run.Launch, run.Seq = r.Text(), r.Uint(), r.Uint()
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

func (f *Sync) append(b []byte) []byte {
	if b = AppendUint(b, f.ID); len(f.Spaces) == 0 {
		return b
	}
	return AppendList(b, f.Spaces, func(space *string, b []byte) []byte { return AppendString(b, *space) })
}

func (f *Sync) read(r *Reader) {
	if f.ID = r.Uint(); r.More() {
		f.Spaces = ReadList(r, func(space *string, r *Reader) { *space = r.Text() })
	}
}
