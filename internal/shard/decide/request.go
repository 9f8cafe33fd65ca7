package decide

import (
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Caller is who sends edits.
type Caller struct {
	Subject, Author string
	// Claims are those of the token, for the rules. An Admin is bound only by the rules about values.
	Claims value.Raw
	Admin  bool
}

func (c *Caller) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendString(wire.AppendString(wire.AppendString(b, c.Subject), c.Author), c.Claims), c.Admin)
}

func (c *Caller) read(r *wire.Reader) { *c = Caller{r.Text(), r.Text(), value.Raw(r.Text()), r.Bool()} }

// A Run is consecutive edits of one writer to one space, as they arrived, with what the receiving node knows of them.
type Run struct {
	wire.Run
	// Forbidden says that the subject may not write to the space. Edits that were decided earlier keep their verdicts.
	Forbidden bool
	// Drafts, unless it is empty, stands for Edits. The run is then a program's, and its numbers may have no gaps.
	Drafts []Draft
	// Redo is nil unless the run is one kept edit, which is decided again: see [Kept.Again].
	Redo *Redo
	// Before, unless it is nil, is the verdict that another space has just given the edit before the run. The run's own space keeps
	// it, so that a run which is sent again need not follow each of its edits again. If no edit follows that one, it may be the run itself.
	Before *wire.Verdict
	// Carried are more such verdicts, on earlier edits, in order.
	Carried []wire.Verdict
	// Visits is empty unless the run is late: see late.go. It then has one for each edit.
	Visits []Visit
	// Whole is empty unless the run is the first stretch of a longer one in a [wire.Weave]. It then has that one's edits, as its device packed them.
	// No other edit of the request has the space, writer and number of one of those. So runs with their numbers have their bodies.
	Whole wire.Edits
}

// A Redo says which kept edit a run decides again.
type Redo struct {
	// Position is where the run's space keeps it, and Epoch that in which it was rejected.
	Position, Epoch uint64
	// Held says that it is released, and is decided as of that position. Otherwise an admin applies it again, as a new edit would be.
	Held bool
	// Via is the space to which its author sent it, if that is not the run's.
	Via string
	// Decided is nil unless another space has decided it, and only the kept edit is left to bring up to date.
	Decided *wire.Verdict
	// Revision is that of the catalog when its release began. No shard with an older one judges it, and it counts as tried at no newer one.
	// All the runs of a request have the same. It is 0 if the edit is not released, or a node of release 0.4 carries it.
	Revision uint64
	// WasRefused says that it is released, and that a rule other than the guard of scopes had refused it. A node of release 0.4 never says so.
	WasRefused bool
}

func (redo *Redo) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, redo.Position), redo.Epoch), redo.Held)
	return appendDecided(wire.AppendString(b, redo.Via), redo.Decided)
}

func (redo *Redo) read(r *wire.Reader) {
	*redo = Redo{Position: r.Uint(), Epoch: r.Uint(), Held: r.Bool(), Via: r.Text(), Decided: readDecided(r)}
}

func appendDecided(b []byte, v *wire.Verdict) []byte {
	if b = wire.AppendBool(b, v != nil); v != nil {
		b = v.Append(b)
	}
	return b
}

func readDecided(r *wire.Reader) (v *wire.Verdict) {
	if r.Bool() {
		v = new(wire.Verdict)
		v.Read(r)
	}
	return v
}

// A Draft is an edit of a program, such as an HTTP writer, which the leader turns into ops: see [Lowerer].
type Draft struct {
	// Text is the edit in the program's own terms. It is kept if the edit is rejected.
	Text string
	// Digest identifies the edit's content, so that one number cannot be used for two edits.
	Digest uint64
	// Decided is nil unless another space has decided the edit, and only its own is left to hear of that.
	Decided *wire.Verdict
}

// Count returns the number of edits.
func (run *Run) Count() int { return max(run.Edits.Count, len(run.Drafts)) }

// Slice returns the edits from one index up to another as a run of their own.
func (run *Run) Slice(from, to int) (Run, error) {
	part := *run
	part.Before, part.Carried, part.Visits, part.Whole = nil, nil, nil, wire.Edits{}
	if part.Seq += uint64(from); len(run.Drafts) > 0 {
		part.Drafts = run.Drafts[from:to]
		return part, nil
	}
	rest, err := run.Edits.After(from)
	rows := wire.NewReader(rest.Joined())
	for range to - from {
		rows.Text()
	}
	part.Edits = wire.EditsOf(to-from, rest.Joined()[:len(rest.Joined())-len(rows.Rest())])
	return part, err
}

func (run *Run) append(b []byte) []byte {
	b = wire.AppendList(wire.AppendBool(run.Run.Append(b), run.Forbidden), run.Drafts, func(d *Draft, b []byte) []byte {
		return appendDecided(appendDigest(wire.AppendString(b, d.Text), d.Digest), d.Decided)
	})
	if b = wire.AppendBool(b, run.Redo != nil); run.Redo != nil {
		b = run.Redo.append(b)
	}
	return appendDecided(b, run.Before)
}

func (run *Run) read(r *wire.Reader) {
	run.Run.Read(r)
	run.Forbidden = r.Bool()
	run.Drafts = wire.ReadList(r, func(d *Draft, r *wire.Reader) { *d = Draft{r.Text(), readDigest(r), readDecided(r)} })
	if r.Bool() {
		run.Redo = new(Redo)
		run.Redo.read(r)
	}
	if run.Before = readDecided(r); run.Before != nil && (run.Seq-run.Before.Seq > 1 || run.Before.Count != 1) {
		r.Fail()
	}
	if run.Count() == 0 || run.Redo != nil && run.Count() > 1 || run.Seq == 0 || run.Seq > value.MaxSafeInt-uint64(run.Count()) || run.Writer == 0 {
		r.Fail()
	}
}

// A digest takes two numbers, since one holds only 53 bits.
func appendDigest(b []byte, digest uint64) []byte {
	return wire.AppendUint(wire.AppendUint(b, uint32(digest>>32)), uint32(digest))
}

func readDigest(r *wire.Reader) uint64 { return uint64(r.Uint32())<<32 | uint64(r.Uint32()) }

// A Request asks a shard's leader for verdicts on runs of one author, in order.
type Request struct {
	Caller
	// AppVersion is the version of the app that sends the edits. It must not be retired.
	AppVersion uint32
	// Unmetered says that the subject has no daily quota.
	Unmetered bool
	// OnlyNew is for an import. It rejects an edit that creates an id which is taken, and holds none, since its id may be
	// taken by the time that the rules can judge it.
	OnlyNew bool
	Runs    []Run
	// Backlog is 0, or about how many edits a device has come back with, of which these are some. It only sets the order of work.
	Backlog uint32
	// IsPatient says that the request is one of a burst: see [lead.Leader.DoPatiently].
	IsPatient bool
	// Visit is nil unless the request is one edit whose records the sender has looked for.
	Visit *Visit
	// Moved answers the last [MustMove] or [MustAsk].
	Moved Moved
}

// A Visit takes an edit to the seat of its first op's record.
type Visit struct {
	// Space is where that seat was found, and Stay the position at which it had arrived there.
	Space string
	Stay  uint64
	// Apart says that some record of the edit was found in yet another space.
	Apart bool
	// Allowed says that the edit may be applied where its records were found.
	Allowed bool
	// Overtaken says that the edit's own space, asked after the seat was found, had a verdict on a later number.
	Overtaken bool
	// IsPart says that the run has only those ops of a torn edit that this space has lost.
	IsPart bool
	// IsTurnedAway says that the seat's space has refused the edit, and has kept nothing of it. Space is then the edit's own, which is to keep it.
	IsTurnedAway bool
	// Named is that of the [Search].
	Named []lens.Address
	// Held is empty unless the edit is a program's.
	Held []HeldElsewhere
	// Erased are those of Named whose seats were found to be erased.
	Erased []ErasedSeat
	// Renumbered is empty unless release 0.1 has moved the edit's records. For each op it then has 0, or its cursor as a position of Space.
	Renumbered []uint64
	// IsNewWriter says that the edit's own space has no receipt of its writer under this subject.
	IsNewWriter bool
	// Left is the position at which the first of the edit's records left the edit's own space. A carrier of release 0.4 gives 0.
	Left uint64
	// Testimonies are those of the [Search].
	Testimonies Testimonies
}

// These are the tags of later fields, which a node of release 0.2 ignores.
const (
	renumberedTag  = 1  // [Visit.Renumbered]
	newWriterTag   = 2  // [Visit.IsNewWriter]
	lateTag        = 3  // [Run.Visits] and [Run.Carried], which wait for [lead.Leader.MayBatch]
	backlogTag     = 7  // [Request.Backlog]
	patientTag     = 8  // [Request.IsPatient]
	movedTag       = 4  // [Request.Moved]
	wholesTag      = 9  // [Run.Whole]
	revisionTag    = 10 // [Redo.Revision]
	leftTag        = 12 // [Visit.Left]
	refusedTag     = 16 // [Redo.WasRefused], once for each such run
	inheritedTag   = 1  // [Reply.IsInherited]
	triedTag       = 2  // [Reply.Tried]
	parentsTag     = 3  // [Search.Parents], in a [Reply] or a [Survey]
	testimoniesTag = 24 // all [Testimonies], in a [Request] after lateTag, in a [Reply] or in a [Survey]
)

// appendFlag appends an empty later field if a flag is set.
func appendFlag(b []byte, tag uint64, isSet bool) []byte {
	if isSet {
		b = wire.AppendString(wire.AppendUint(b, tag), "")
	}
	return b
}

// Encode returns the request for [Method].
func (q *Request) Encode() []byte {
	size := 256 + len(q.Claims)
	for i := range q.Runs {
		size += 256 + q.Runs[i].Edits.PackedSize() + q.Runs[i].Whole.PackedSize()
	}
	b := wire.AppendUint(q.Caller.append(make([]byte, 0, size)), q.AppVersion)
	b = wire.AppendList(wire.AppendBool(wire.AppendBool(b, q.Unmetered), q.OnlyNew), q.Runs, (*Run).append)
	b = wire.AppendBool(b, q.Visit != nil)
	if v := q.Visit; v != nil {
		b = v.append(b)
		if len(v.Renumbered) > 0 {
			b = wire.AppendString(wire.AppendUint(b, renumberedTag), wire.Freeze(seat.AppendNumbers(nil, v.Renumbered)))
		}
		if b = appendFlag(b, newWriterTag, v.IsNewWriter); v.Left > 0 {
			b = wire.AppendString(wire.AppendUint(b, leftTag), wire.Freeze(wire.AppendUint(nil, v.Left)))
		}
	}
	if q.Backlog > 0 {
		b = wire.AppendString(wire.AppendUint(b, backlogTag), wire.Freeze(wire.AppendUint(nil, q.Backlog)))
	}
	if len(q.Runs) > 0 && q.Runs[0].Redo != nil {
		b = wire.AppendString(wire.AppendUint(b, revisionTag), wire.Freeze(wire.AppendUint(nil, q.Runs[0].Redo.Revision)))
	}
	for i := range q.Runs {
		if redo := q.Runs[i].Redo; redo != nil && redo.WasRefused {
			b = wire.AppendString(wire.AppendUint(b, refusedTag), wire.Freeze(wire.AppendUint(nil, uint64(i))))
		}
	}
	b = appendFlag(b, patientTag, q.IsPatient)
	return appendMoved(appendTestimonies(appendLate(appendWholes(b, q.Runs), q.Runs), q.testimonies()...), &q.Moved)
}

// append appends all but the later fields.
func (v *Visit) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBool(wire.AppendUint(wire.AppendString(b, v.Space), v.Stay), v.Apart), v.IsPart)
	b = wire.AppendBool(b, v.IsTurnedAway)
	b = wire.AppendList(wire.AppendBool(wire.AppendBool(b, v.Allowed), v.Overtaken), v.Named, wire.AppendAddress)
	return wire.AppendList(wire.AppendList(b, v.Held, (*HeldElsewhere).append), v.Erased, (*ErasedSeat).append)
}

func (v *Visit) read(r *wire.Reader) {
	*v = Visit{
		Space: r.Text(), Stay: r.Uint(), Apart: r.Bool(), IsPart: r.Bool(), IsTurnedAway: r.Bool(),
		Allowed: r.Bool(), Overtaken: r.Bool(), Named: wire.ReadList(r, readAddress), Held: wire.ReadList(r, (*HeldElsewhere).read),
		Erased: wire.ReadList(r, (*ErasedSeat).read),
	}
}

func (q *Request) decode(encoded []byte) error {
	r := wire.NewReader(wire.Freeze(encoded))
	q.Caller.read(&r)
	q.AppVersion, q.Unmetered, q.OnlyNew, q.Runs = r.Uint32(), r.Bool(), r.Bool(), wire.ReadList(&r, (*Run).read)
	if r.Bool() {
		q.Visit = new(Visit)
		if q.Visit.read(&r); len(q.Runs) != 1 || q.Runs[0].Count() != 1 {
			r.Fail()
		}
	}
	for later := r; later.More(); {
		switch tag, field := later.Uint(), later.Text(); {
		case tag == renumberedTag && q.Visit != nil:
			q.Visit.Renumbered = seat.ReadNumbers(new(wire.NewReader(field)))
		case tag == newWriterTag && q.Visit != nil:
			q.Visit.IsNewWriter = true
		case tag == leftTag && q.Visit != nil:
			q.Visit.Left = new(wire.NewReader(field)).Uint()
		case tag == backlogTag:
			q.Backlog = new(wire.NewReader(field)).Uint32()
		case tag == revisionTag:
			for _, run := range q.Runs {
				if run.Redo != nil {
					run.Redo.Revision = new(wire.NewReader(field)).Uint()
				}
			}
		case tag == refusedTag:
			if i := new(wire.NewReader(field)).Uint(); i < uint64(len(q.Runs)) && q.Runs[i].Redo != nil {
				q.Runs[i].Redo.WasRefused = true
			}
		case tag == patientTag:
			q.IsPatient = true
		case tag == movedTag:
			q.Moved = readMoved(field)
		case tag == lateTag && q.readLate(field) != nil, tag == wholesTag && q.readWholes(field) != nil,
			tag == testimoniesTag && readTestimonies(field, q.testimonies()...) != nil:
			r.Fail()
		}
	}
	return r.End()
}

// A Stop is a reason for which a leader has not decided an edit, nor any after it. It is never a verdict.
type Stop uint32

// The reasons to stop.
const (
	NotStopped  Stop = iota
	Behind           // the shard has not heard of the edit's version, or of the rules for which it is released
	Retired          // the app's version is retired
	Spent            // the subject has no room for another rejected edit, or has sent twice its daily quota
	Elsewhere        // some record of the edit has its seat in another space: see [Reply.Search]
	Moving           // a record of the edit is frozen, or has moved since it was found
	Gap              // a program has left out a number
	NumberUsed       // a program has used the number before, for a different edit
	WriterTaken      // another subject's program has this name
	NotKept          // the edit to decide again has been applied already, or is no longer kept or held
	Malformed        // a run cannot be unpacked
	Quarantined      // the space is out of service
	Restoring        // the shard is taking in a backup
	ShardSplit       // the space has gone to another shard
	Full             // the transaction has as many results as it should hold, and another can decide the rest
	Alone            // the next edit of a late run must be carried by itself
	MustMove         // the edit asks for a move of the record in [Reply.Search]: see transfer.go
	MustAsk          // such an edit is to be held, if its token allows the move
	MustAudit        // a restore may have lost a program's edits from other spaces: see audit.go
)

// A Reply answers a [Request].
type Reply struct {
	// Outcomes are those of the first runs, and of at least one. If there is a Stop, the last lacks some of its verdicts, or all.
	Outcomes []wire.Outcome
	Stop     Stop
	// Search is set if Stop is [Elsewhere] or [MustMove]. The latter puts the record to move in front, and release 0.4 gives no more.
	Search Search
	// Work is what the sender could not price from the edits' sizes: their ops beyond the first, their results, and the time for which they held their spaces.
	Work time.Duration
	// IsInherited says that a visitor's verdict is the one that it has had under another user of its device.
	IsInherited bool
	// Tried is the position after which a [MustMove] tried its edit, if the rules judged that. It is 0 from a leader of release 0.4.
	Tried uint64
}

// A Search is what the carrier of an edit must find before the edit can be decided. Its addresses all name their homes.
type Search struct {
	// Named are the edit's records, beginning with that of its first op.
	Named []lens.Address
	// Births are the records that it creates.
	Births []Birth
	// Doubted are the records that it writes, if a recovery may have left it on only some of them.
	Doubted []Target
	// Parents are the other records that have left, and below which it would put one. They need not be where its own are.
	Parents []lens.Address
	// Testimonies are about some of those, and of Named.
	Testimonies Testimonies
}

// Sought returns Named, followed by Parents.
func (s *Search) Sought() []lens.Address { return append(slices.Clip(s.Named), s.Parents...) }

// A Birth is a create of a record. One with no parent stands for its own.
type Birth struct{ Child, Parent lens.Address }

func readAddress(a *lens.Address, r *wire.Reader) { *a = wire.ReadAddress(r) }

func (s *Search) append(b []byte) []byte {
	b = wire.AppendList(b, s.Doubted, (*Target).append)
	return wire.AppendList(wire.AppendList(b, s.Named, wire.AppendAddress), s.Births, func(birth *Birth, b []byte) []byte {
		return wire.AppendAddress(&birth.Parent, wire.AppendAddress(&birth.Child, b))
	})
}

func (s *Search) read(r *wire.Reader) {
	s.Doubted, s.Named = wire.ReadList(r, (*Target).read), wire.ReadList(r, readAddress)
	s.Births = wire.ReadList(r, func(birth *Birth, r *wire.Reader) { *birth = Birth{wire.ReadAddress(r), wire.ReadAddress(r)} })
}

func (a *Reply) encode() []byte {
	b := wire.AppendList(make([]byte, 0, 64), a.Outcomes, (*wire.Outcome).Append)
	b = a.Search.append(wire.AppendUint(wire.AppendUint(b, a.Stop), a.Work.Microseconds()))
	if b = appendFlag(b, inheritedTag, a.IsInherited); a.Tried > 0 {
		b = wire.AppendString(wire.AppendUint(b, triedTag), wire.Freeze(wire.AppendUint(nil, a.Tried)))
	}
	if len(a.Search.Parents) > 0 {
		b = wire.AppendString(wire.AppendUint(b, parentsTag), wire.Freeze(wire.AppendList(nil, a.Search.Parents, wire.AppendAddress)))
	}
	return appendTestimonies(b, &a.Search.Testimonies)
}

// DecodeReply decodes the answer of [Method], and keeps the bytes.
func DecodeReply(encoded []byte) (a Reply, _ error) {
	r := wire.NewReader(wire.Freeze(encoded))
	a.Outcomes, a.Stop, a.Work = wire.ReadList(&r, (*wire.Outcome).Read), Stop(r.Uint32()), time.Duration(r.Uint32())*time.Microsecond
	a.Search.read(&r)
	for later := r; later.More(); {
		switch tag, field := later.Uint(), later.Text(); tag {
		case inheritedTag:
			a.IsInherited = true
		case triedTag:
			a.Tried = new(wire.NewReader(field)).Uint()
		case parentsTag:
			a.Search.Parents = wire.ReadList(new(wire.NewReader(field)), readAddress)
		case testimoniesTag:
			if err := readTestimonies(field, &a.Search.Testimonies); err != nil {
				return a, err
			}
		}
	}
	return a, r.End()
}

// isNeverHeld reports whether an edit that a rule cannot judge is refused. An import reports its row as bad, and sends it again.
func (q *Request) isNeverHeld() bool { return q.OnlyNew || lens.IsImport(q.Author) }
