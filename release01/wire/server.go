package wire

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
)

// Welcome accepts a [Hello] or a [Token].
type Welcome struct {
	Cluster   uint64 // never changes, even in a restore
	Epoch     uint64 // changes whenever acknowledged edits may have been lost
	Subject   string
	ExpiresIn uint64 // milliseconds until the token expires, by the server's clock; 0 for never
	Node      uint64 // identifies the node, for [Begin]
}

func (*Welcome) kind() byte { return kindWelcome }

func (f *Welcome) append(b []byte) []byte {
	b = AppendString(AppendUint(AppendUint(b, f.Cluster), f.Epoch), f.Subject)
	return AppendUint(AppendUint(b, f.ExpiresIn), f.Node)
}

func (f *Welcome) read(r *Reader) {
	f.Cluster, f.Epoch, f.Subject, f.ExpiresIn, f.Node = r.Uint(), r.Uint(), r.Text(), r.Uint(), r.Uint()
}

// Catalog carries the device's next catalog entry. It comes before any frame that needs it.
type Catalog struct {
	Entry string // a schema.Entry, as JSON
}

func (*Catalog) kind() byte               { return kindCatalog }
func (f *Catalog) append(b []byte) []byte { return appendPacked(b, f.Entry) }
func (f *Catalog) read(r *Reader)         { f.Entry = readUnpacked(r) }

// A Change is a stretch of a space's log: consecutive edits of one writer, as they were written.
// Edit i has position Position+i and number Seq+i.
type Change struct {
	Space    string
	Position uint64
	Revision uint64 // of the shard's catalog when the edits were decided
	Time     uint64 // Unix milliseconds by some node's clock, which orders nothing
	Subject  string
	Author   string
	Launch   uint64 // 0 for an HTTP writer
	Seq      uint64
	Version  uint32
	Edits    Edits
	// Via is another space, if the change has to do with one. A writer's edit was sent there, and has
	// followed its record here: Seq is its number in that space (see [lens.Retag]). Otherwise the change is a move.
	Via string
}

// Last returns the position of the last edit.
func (f *Change) Last() uint64 { return f.Position + uint64(f.Edits.Count) - 1 }

// IsPurge reports whether the server wrote the change, to drop records that have expired or to erase something. No writer
// has an empty name.
func (f *Change) IsPurge() bool { return f.Author == "" && f.Via == "" }

// IsMove reports whether the server wrote the change, because Subject moved a record. Its last edit has
// the ops by which records arrive from Via, or else those that purge the records which have gone there.
// Any edits before that have no ops: each is the place of an arriving edit, whose position in Via is its Seen.
func (f *Change) IsMove() bool { return f.Author == "" && f.Via != "" }

// Origin returns the origin of edit i, which the caller has decoded. An edit that came with no time
// of its own takes the server's.
func (f *Change) Origin(i int, edit *Edit) *lens.Origin {
	return &lens.Origin{Seen: edit.Seen, Revision: f.Revision, Stamp: lens.Stamp{
		Position: f.Position + uint64(i), Version: f.Version, Subject: f.Subject, Author: f.Author,
		Launch: f.Launch, Seq: f.Seq + uint64(i), Time: cmp.Or(edit.Time, f.Time),
	}}
}

func (*Change) kind() byte { return kindChange }

func (f *Change) append(b []byte) []byte {
	b = AppendUint(AppendUint(AppendUint(AppendString(b, f.Space), f.Position), f.Revision), f.Time)
	b = AppendUint(AppendString(AppendString(b, f.Subject), f.Author), f.Launch)
	if b = f.Edits.Append(AppendUint(AppendUint(b, f.Seq), f.Version)); f.Via != "" {
		b = AppendString(b, f.Via)
	}
	return b
}

func (f *Change) read(r *Reader) {
	f.Space, f.Position, f.Revision, f.Time = r.Text(), r.Uint(), r.Uint(), r.Uint()
	f.Subject, f.Author, f.Launch = r.Text(), r.Text(), r.Uint()
	f.Seq, f.Version, f.Via = r.Uint(), r.Uint32(), ""
	if f.Edits.Read(r); r.More() {
		f.Via = r.Text()
	}
}

// ShortChange stands for a [Change] whose space, revision, writer and version are those of an earlier one
// on the same connection. Both ends keep these for the last [RememberedChanges] that were sent whole, in a ring.
type ShortChange struct {
	Index               uint64 // in the ring
	Position, Time, Seq uint64
	Edits               Edits
}

func (*ShortChange) kind() byte { return kindShortChange }

func (f *ShortChange) append(b []byte) []byte {
	return f.Edits.Append(AppendUint(AppendUint(AppendUint(AppendUint(b, f.Index), f.Position), f.Time), f.Seq))
}

func (f *ShortChange) read(r *Reader) {
	f.Index, f.Position, f.Time, f.Seq = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	f.Edits.Read(r)
}

// Echo stands for a [Change] that is a run of the device's own, which it still has. It says where the log
// put the run, and what the shard changed in it.
type Echo struct {
	Space                    string
	Position, Revision, Time uint64
	Digest                   uint64 // see [Run.Digest]
	Patches                  Patches
}

func (*Echo) kind() byte { return kindEcho }

func (f *Echo) append(b []byte) []byte {
	b = AppendUint(AppendUint(AppendUint(AppendString(b, f.Space), f.Position), f.Revision), f.Time)
	return AppendString(AppendUint(b, f.Digest), f.Patches)
}

func (f *Echo) read(r *Reader) {
	f.Space, f.Position, f.Revision, f.Time = r.Text(), r.Uint(), r.Uint(), r.Uint()
	f.Digest, f.Patches = r.Uint(), Patches(r.Text())
}

// Behind says how far a space's log has reached, when it will take a while to send. It is only for
// showing progress.
type Behind struct {
	Space string
	Head  uint64
	// Moving says that a move out of the space is under way, so that to reach Head would not pass a barrier.
	Moving bool
}

func (*Behind) kind() byte { return kindBehind }

func (f *Behind) append(b []byte) []byte {
	return appendIfSet(AppendUint(AppendString(b, f.Space), f.Head), f.Moving)
}

func (f *Behind) read(r *Reader) {
	f.Space, f.Head, f.Moving = r.Text(), r.Uint(), r.More() && r.Bool()
}

func appendIfSet(b []byte, flag bool) []byte {
	if flag {
		return AppendBool(b, flag)
	}
	return b
}

// Snapshot is one step of a download. The device builds a new copy of the space beside the one that
// it shows, first from pages and then from the log, and with the last step swaps the two.
//
// Pages may come from different nodes, and be as of different positions. So the device applies an op
// from the log to a record only if the last page that covered the record is as of an earlier position.
type Snapshot struct {
	Space string
	// First begins the download, and discards any other. The new copy starts empty or, with Keep,
	// as the device's present one: only the pages that have changed since its cursor will come.
	First, Keep bool
	Total       uint64 // roughly how many records the space has, to show progress

	// Page, for [DecodePage], replaces all that the new copy has in its range. A page that is too large
	// for one frame comes in pieces, and is whole once Offset+len(Page) reaches PageBytes.
	Page              string
	Offset, PageBytes uint64
	// Log is frames for [EachChange]. Its edits after Cursor are applied to the new copy.
	Log    string
	Cursor uint64
	// Through, unless it is zero, limits Log to the records up to this key. The pages of the others are still to come.
	Through Key

	Conflicts []lens.Conflict // that the device won or lost, and cannot find in the log that it is sent
	// A sender may instead give them one after another, as [AppendConflict] made them, and packed. They arrive as Conflicts.
	PackedConflicts Packed
	Resume          string // continues after this step; empty on the last

	// On the last step, Cursor is where the new copy stands, and Marks say which of the device's own
	// edits it holds.
	Marks []Mark
	Time  uint64 // of the change at Cursor, for a [Follow]; 0 if the server will not check it
	// Forgotten stands for the marks of the device's launches that the server no longer remembers one by one.
	Forgotten Forgotten
	// Shared has the marks of the device's other users, whose queued edits the new copy may hold too.
	Shared []SharedMark
	// Restored has, in order, where the log ended in each backup that was restored, if the download is from cursor 0.
	Restored []uint64
}

// Forgotten says that a device's forgotten launches wrote nothing after a position, nor later by its own clock than Made.
type Forgotten struct{ Through, Made uint64 }

// A SharedMark is a [Mark] of a subject other than the connection's. Anybody can claim a device's id, so it
// counts only for the edits that were made under that subject.
type SharedMark struct {
	Subject string
	Mark
}

// A Mark says that a launch's edits numbered below Next are decided, and in the snapshot.
type Mark struct{ Launch, Next uint64 }

func (*Snapshot) kind() byte { return kindSnapshot }

func (f *Snapshot) append(b []byte) []byte {
	b = AppendUint(AppendBool(AppendBool(AppendString(b, f.Space), f.First), f.Keep), f.Total)
	b = AppendUint(AppendUint(AppendString(b, f.Page), f.Offset), f.PageBytes)
	var plain []byte
	for i := range f.Conflicts {
		plain = AppendConflict(&f.Conflicts[i], plain)
	}
	conflicts := cmp.Or(f.PackedConflicts, Packed{Data: Freeze(plain)})
	b = conflicts.Append(AppendUint(AppendString(b, f.Log), f.Cursor))
	b = AppendList(AppendString(b, f.Resume), f.Marks, (*Mark).append)
	if f.Forgotten == (Forgotten{}) && len(f.Shared) == 0 && f.Through == (Key{}) && len(f.Restored) == 0 {
		return appendOptional(b, f.Time)
	}
	b = AppendUint(AppendUint(AppendUint(b, f.Time), f.Forgotten.Through), f.Forgotten.Made)
	if b = AppendList(b, f.Shared, (*SharedMark).append); f.Through != (Key{}) || len(f.Restored) > 0 {
		b = f.Through.Append(b)
	}
	if len(f.Restored) > 0 {
		b = AppendList(b, f.Restored, func(point *uint64, b []byte) []byte { return AppendUint(b, *point) })
	}
	return b
}

func (f *Snapshot) read(r *Reader) {
	f.Space, f.First, f.Keep, f.Total = r.Text(), r.Bool(), r.Bool(), r.Uint()
	f.Page, f.Offset, f.PageBytes = r.Text(), r.Uint(), r.Uint()
	f.Log, f.Cursor, f.Conflicts = r.Text(), r.Uint(), nil
	conflicts := NewReader(readUnpacked(r))
	for conflicts.More() {
		f.Conflicts = append(f.Conflicts, lens.Conflict{})
		ReadConflict(&f.Conflicts[len(f.Conflicts)-1], &conflicts)
	}
	if conflicts.failed {
		r.Fail()
	}
	f.Resume, f.Marks, f.Time = r.Text(), ReadList(r, (*Mark).read), readOptional(r)
	if f.Forgotten, f.Shared = (Forgotten{}), nil; r.More() {
		f.Forgotten, f.Shared = Forgotten{Through: r.Uint(), Made: r.Uint()}, ReadList(r, (*SharedMark).read)
	}
	if f.Through = (Key{}); r.More() {
		f.Through = ReadKey(r)
	}
	if f.Restored = nil; r.More() {
		f.Restored = ReadList(r, func(point *uint64, r *Reader) { *point = r.Uint() })
	}
}

func (m *SharedMark) append(b []byte) []byte { return m.Mark.append(AppendString(b, m.Subject)) }
func (m *SharedMark) read(r *Reader)         { m.Subject = r.Text(); m.Mark.read(r) }

func (m *Mark) append(b []byte) []byte { return AppendUint(AppendUint(b, m.Launch), m.Next) }
func (m *Mark) read(r *Reader)         { m.Launch, m.Next = r.Uint(), r.Uint() }

// CaughtUp says that the device has been sent all that was acknowledged in a space before its
// [Follow] arrived.
type CaughtUp struct {
	Space  string
	Cursor uint64
	Moving bool // as in [Behind]
}

func (*CaughtUp) kind() byte { return kindCaughtUp }

func (f *CaughtUp) append(b []byte) []byte {
	return appendIfSet(AppendUint(AppendString(b, f.Space), f.Cursor), f.Moving)
}

func (f *CaughtUp) read(r *Reader) {
	f.Space, f.Cursor, f.Moving = r.Text(), r.Uint(), r.More() && r.Bool()
}

// Erased goes both ways. A device that keeps edits or conflicts of a space which it does not follow lists their
// records. The server answers, under the same ID, with those that have been erased, and with each erased field as
// a key that has its slot for a table and no id.
type Erased struct {
	ID    uint64
	Space string
	Keys  []Key
	// Since has, in an answer, a position for each record's key. A key comes once for each position of its [Spared], or
	// else once with 0.
	Since []uint64
	// Last is, in an answer to one who may read the space, the position of its last erasure. A device whose copy
	// is from before that follows the space until it is not.
	Last uint64
	// Stays has, in an answer, those of each record's key, where that first comes.
	Stays []lens.Stays
}

func (*Erased) kind() byte { return kindErased }

func (f *Erased) append(b []byte) []byte {
	b = AppendList(AppendString(AppendUint(b, f.ID), f.Space), f.Keys, (*Key).Append)
	if b = AppendList(b, f.Since, func(n *uint64, b []byte) []byte { return AppendUint(b, *n) }); f.Last != 0 || len(f.Stays) > 0 {
		b = AppendUint(b, f.Last)
	}
	if len(f.Stays) > 0 {
		b = AppendList(b, f.Stays, func(all *lens.Stays, b []byte) []byte { return AppendString(b, all.Meant()) })
	}
	return b
}

func (f *Erased) read(r *Reader) {
	f.ID, f.Space, f.Keys = r.Uint(), r.Text(), ReadList(r, func(k *Key, r *Reader) { *k = ReadKey(r) })
	if f.Since = ReadList(r, func(n *uint64, r *Reader) { *n = r.Uint() }); r.More() {
		f.Last = r.Uint()
	}
	if f.Stays = nil; r.More() {
		f.Stays = ReadList(r, func(all *lens.Stays, r *Reader) { *all = ReadMeant(r).Stays() })
	}
}

// Spared says which edits to an erased id are for other records that have had it, and so keep their values. It is
// positions in ascending order. An edit is spared if an odd number of them are after what its author had seen.
type Spared []uint64

// FarPosition is later than any in a log, and twice it is still a safe integer.
const FarPosition = 1 << 50

// Follows returns the positions as an op of kind [lens.Erase] has them.
func (s Spared) Follows() (f lens.Follows) {
	for _, position := range s {
		f += lens.MakeFollows(lens.Followed{Seq: position})
	}
	return f
}

// Verdicts answers a [Push], with an outcome for each of its first runs. Runs that have none are
// not known to be decided, and the device sends them again after Wait.
type Verdicts struct {
	Outcomes []Outcome
	Wait     uint64 // milliseconds, already jittered
}

func (*Verdicts) kind() byte { return kindVerdicts }

func (f *Verdicts) append(b []byte) []byte {
	outcomes := AppendList(nil, f.Outcomes, func(o *Outcome, b []byte) []byte { return o.append(b, (*Rejection).appendGrounds) })
	b = AppendUint(appendPacked(b, Freeze(outcomes)), f.Wait)
	anyTaken := false
	for j := range f.rejections {
		b, anyTaken = j.appendParts(b), anyTaken || len(j.Taken) > 0
	}
	for j := range f.rejections {
		if anyTaken {
			b = j.appendTaken(b)
		}
	}
	return b
}

func (f *Verdicts) read(r *Reader) {
	outcomes := NewReader(readUnpacked(r))
	f.Outcomes = ReadList(&outcomes, func(o *Outcome, r *Reader) { o.read(r, (*Rejection).readGrounds) })
	if f.Wait = r.Uint(); outcomes.Done() != nil {
		r.Fail()
	}
	for j := range f.rejections {
		j.readParts(r)
	}
	for j := range f.rejections {
		if r.More() {
			j.readTaken(r)
		}
	}
}

func (f *Verdicts) rejections(yield func(*Rejection) bool) {
	for _, o := range f.Outcomes {
		for i := range o.Rejections {
			if !yield(&o.Rejections[i]) {
				return
			}
		}
	}
}

// Status says whether a run was decided. No run after one that was not is looked at.
type Status uint32

// The statuses.
const (
	// Decided: every edit of the run is applied, except those among the rejections.
	Decided Status = iota
	// Gap: the shard expects an earlier number, as it may after a restore from backup.
	Gap
	// Unpublished: the run's version is not in the catalog yet.
	Unpublished
	// Incomplete: the push came in parts, and the server has lost the earlier ones.
	Incomplete
	// NeedsBases: the push was trimmed, and one of the run's edits lacks a base that may be needed. Those before it may be decided.
	NeedsBases
)

// An Outcome is what became of a [Run].
type Outcome struct {
	Status     Status
	Next       uint64 // the number that the shard expects next from this writer
	Through    uint64 // the space's log holds the run's applied edits at or before this position
	Rejections []Rejection
}

func (o *Outcome) append(b []byte, rejection func(*Rejection, []byte) []byte) []byte {
	b = AppendUint(AppendUint(AppendUint(b, o.Status), o.Next), o.Through)
	return AppendList(b, o.Rejections, rejection)
}

func (o *Outcome) read(r *Reader, rejection func(*Rejection, *Reader)) {
	o.Status, o.Next, o.Through = Status(r.Uint32()), r.Uint(), r.Uint()
	o.Rejections = ReadList(r, rejection)
}

// A Rejection is the verdict on Count edits, numbered from Seq.
type Rejection struct {
	Seq, Count uint64
	Code       lens.Code
	Reason     string
	Parts      []RejectedPart // only if the code is [lens.PartlyApplied]
	Taken      []Key          // only if it is [lens.IDTaken]: the records that were in the way of a device's creates
}

// A RejectedPart is the ops on one record, of an edit that was partly applied.
type RejectedPart struct {
	Key
	Code lens.Code
}

// Append appends j.
func (j *Rejection) Append(b []byte) []byte { return j.appendTaken(j.appendParts(j.appendGrounds(b))) }

// Read reads what Append wrote.
func (j *Rejection) Read(r *Reader) {
	j.readGrounds(r)
	j.readParts(r)
	j.readTaken(r)
}

func (j *Rejection) appendGrounds(b []byte) []byte {
	return AppendString(AppendString(AppendUint(AppendUint(b, j.Seq), j.Count), j.Code), j.Reason)
}

func (j *Rejection) readGrounds(r *Reader) {
	j.Seq, j.Count, j.Code, j.Reason = r.Uint(), r.Uint(), lens.Code(r.Text()), r.Text()
}

func (j *Rejection) appendParts(b []byte) []byte {
	if j.Code != lens.PartlyApplied {
		return b
	}
	return AppendList(b, j.Parts, func(p *RejectedPart, b []byte) []byte { return AppendString(p.Key.Append(b), p.Code) })
}

func (j *Rejection) appendTaken(b []byte) []byte {
	if j.Code != lens.IDTaken {
		return b
	}
	return AppendList(b, j.Taken, (*Key).Append)
}

func (j *Rejection) readTaken(r *Reader) {
	if j.Code == lens.IDTaken {
		j.Taken = ReadList(r, func(k *Key, r *Reader) { *k = ReadKey(r) })
	}
}

func (j *Rejection) readParts(r *Reader) {
	if j.Code == lens.PartlyApplied {
		j.Parts = ReadList(r, func(p *RejectedPart, r *Reader) { p.Key, p.Code = ReadKey(r), lens.Code(r.Text()) })
	}
}

// Rejections are one writer's, in order of number.
type Rejections []Rejection

// Seek returns the rejection that covers an edit, or nil. It drops those before it, so asking about
// each edit of a run in turn takes one pass.
func (js *Rejections) Seek(seq uint64) *Rejection {
	for ; len(*js) > 0 && (*js)[0].Seq <= seq; *js = (*js)[1:] {
		if j := &(*js)[0]; seq < j.Seq+j.Count {
			return j
		}
	}
	return nil
}

// Denied refuses or ends the feed of a space that the token may not read.
type Denied struct{ Space, Reason string }

func (*Denied) kind() byte               { return kindDenied }
func (f *Denied) append(b []byte) []byte { return AppendString(AppendString(b, f.Space), f.Reason) }
func (f *Denied) read(r *Reader)         { f.Space, f.Reason = r.Text(), r.Text() }

// Synced answers [Sync].
type Synced struct {
	ID uint64
	// Early says that it answers this one Sync alone, and only for the spaces that the Sync listed.
	Early bool
}

func (*Synced) kind() byte { return kindSynced }

func (f *Synced) append(b []byte) []byte {
	if b = AppendUint(b, f.ID); f.Early {
		b = AppendBool(b, true)
	}
	return b
}

func (f *Synced) read(r *Reader) {
	f.ID = r.Uint()
	f.Early = r.More() && r.Bool()
}

// Cause says why a server is closing a connection. None of them is a verdict.
type Cause string

// Close is the last frame from a server.
type Close struct {
	Cause  Cause
	Reason string
	Wait   uint64 // milliseconds before the next attempt, already jittered
	URL    string // for Moved: the base URL of another node
	Epoch  uint64 // for Restored
}

// Error lets a Close be the reason that a connection ended.
func (f *Close) Error() string { return string(f.Cause) + ": " + f.Reason }

func (*Close) kind() byte { return kindClose }

func (f *Close) append(b []byte) []byte {
	b = AppendUint(AppendString(AppendString(b, f.Cause), f.Reason), f.Wait)
	return AppendUint(AppendString(b, f.URL), f.Epoch)
}

func (f *Close) read(r *Reader) {
	f.Cause, f.Reason, f.Wait, f.URL, f.Epoch = Cause(r.Text()), r.Text(), r.Uint(), r.Text(), r.Uint()
}
