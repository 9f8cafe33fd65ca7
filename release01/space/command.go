package space

import (
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// The first byte of a command.
const (
	commandBatch = iota + 1
	commandCatalog
	commandSightings
	commandImport
	commandQuarantine
	commandTick
	commandExpire
	commandHandOver
	commandBeginMove
	commandArrive
	commandFinish
	commandMeet
	commandHold
	commandFiles
	commandErase
	commandPin
	commandTrail
	commandPrepare
	commandMarks
	commandRecovered
)

// A Writer identifies a source of edits, which numbers its edits to each space. The subject is part of its identity,
// so no subject can use up another's numbers.
type Writer struct {
	Subject string
	Author  string
	Launch  uint64 // 0 for an HTTP writer, which names itself
}

// A Batch is the command that decides edits: runs of one author, for spaces of one shard, in order.
type Batch struct {
	Subject, Author string
	Caller          uint32 // the version of the app, which must not be retired
	Time            uint64 // Unix milliseconds; it orders nothing
	Runs            []Run
	Skip            bool // the writer gives up the numbers that the shard lacks before the first run
	Heavy           bool // it takes long to apply: see [IsHeavy]
	Trimmed         bool // see [wire.Push]
	// OnlyNew is for an import. It rejects an edit that creates an id which is taken, and holds none, since its id may be
	// taken by the time that the rules can judge it.
	OnlyNew bool
	Quotas  Quotas
	// Measured is of the first run's space, if the shard has asked for that.
	Measured *Measurement
	// Search is likewise of the first run's drafts.
	Search *Search
	// Brought is likewise of the items that its edits move between spaces, or has come with edits that were passed on.
	Brought []brought
	// Finish, unless it is empty, is the command that finishes the delivery of the first run's earlier edits. It is
	// carried out first, which saves a commit.
	Finish string

	// The rest is for the rules. Excerpts and Prepaid are for the first run, if the shard has asked for them.
	Writer   Caller
	Excerpts []Excerpt
	Prepaid  bool
	// Retry, unless it is 0, says that each run is a held edit, which takes the writer's next number and the claims that it
	// was held with. It is the revision at which they were found to be due. Under any other, earlier ones are due first.
	Retry uint64

	Forwarded // zero unless another space has passed the edits on
}

// A Run is consecutive edits of one writer that have been through validation.
type Run struct {
	Space   string
	Launch  uint64
	Seq     uint64
	Version uint32
	Edits   wire.Edits
	// Bodies, unless it is empty, is Edits unpacked. It is no part of the command: see [Vetted].
	Bodies wire.Edits
	// Refused has the verdict, in order, on each edit whose body is empty.
	Refused []wire.Rejection
	// Drafts has what each of those edits held, to be kept beside the log. A run of one edit that is not refused
	// may have one too, to be kept in place of a body that holds values from another space.
	Drafts []Draft
	// Again is the position of the kept edit that this run, of one edit, applies again; or else 0.
	Again uint64
	// Overtaken is, for a held edit, what has become of its writes to texts.
	Overtaken Overtaken
	// Forbidden says that the subject may not write to the space. Edits decided earlier keep their verdicts.
	Forbidden bool
	// Digests, if given, identify the content of each edit, so that a number cannot be used for two.
	Digests []uint64
}

// Command encodes b for a proposal. Its result is a [Result].
func (b *Batch) Command() []byte {
	size := 256
	for i := range b.Runs {
		size += 64 + b.Runs[i].Edits.PackedSize()
	}
	out := wire.AppendBool(append(make([]byte, 0, size), commandBatch), b.Heavy)
	out = wire.AppendString(wire.AppendString(out, b.Subject), b.Author)
	out = wire.AppendUint(wire.AppendUint(out, b.Caller), b.Time)
	out = b.Quotas.append(wire.AppendBool(wire.AppendList(out, b.Runs, (*Run).append), b.Skip))
	out = wire.AppendList(b.Writer.append(out), b.Excerpts, (*Excerpt).append)
	out = wire.AppendUint(wire.AppendUint(wire.AppendBool(out, b.Prepaid), b.Retry), b.flags())
	out = b.Forwarded.append(wire.AppendString(out, b.Finish))
	if b.Search != nil {
		out = b.Search.append(out)
	}
	if len(b.Brought) > 0 {
		out = wire.AppendList(out, b.Brought, (*brought).append)
	}
	if b.Measured != nil {
		out = b.Measured.append(out)
	}
	return out
}

const (
	flagTrimmed = 1 << iota
	flagOnlyNew
	flagSearch
	flagBrought
)

func (b *Batch) flags() (flags uint64) {
	if b.Trimmed {
		flags |= flagTrimmed
	}
	if b.OnlyNew {
		flags |= flagOnlyNew
	}
	if b.Search != nil {
		flags |= flagSearch
	}
	if len(b.Brought) > 0 {
		flags |= flagBrought
	}
	return flags
}

func (b *Batch) read(r *wire.Reader) {
	b.Heavy, b.Subject, b.Author = r.Bool(), r.Text(), r.Text()
	b.Caller, b.Time = r.Uint32(), r.Uint()
	b.Runs = wire.ReadList(r, (*Run).read)
	b.Skip = r.Bool()
	b.Quotas.read(r)
	b.Writer.read(r)
	b.Excerpts, b.Prepaid, b.Retry = wire.ReadList(r, (*Excerpt).read), r.Bool(), r.Uint()
	flags := r.Uint()
	if flags&flagSearch != 0 {
		b.Search = new(Search)
	}
	if b.Trimmed, b.OnlyNew, b.Finish = flags&flagTrimmed != 0, flags&flagOnlyNew != 0, r.Text(); flags&^flagBrought != b.flags() {
		r.Fail()
	}
	if b.Forwarded.read(r); b.Via != "" && len(b.Runs) != 1 {
		r.Fail()
	}
	if b.Search != nil {
		b.Search.read(r)
	}
	if flags&flagBrought != 0 {
		if b.Brought = wire.ReadList(r, (*brought).read); len(b.Brought) == 0 {
			r.Fail()
		}
	}
	if r.More() {
		b.Measured = new(Measurement)
		b.Measured.read(r)
	}
}

// isHeld reports whether the run applies a held edit again, in the space that holds it.
func (run *Run) isHeld() bool { return run.Launch == RetryLaunch && run.Again != 0 }

func (run *Run) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendString(b, run.Space), run.Launch), run.Seq)
	b = run.Edits.Append(wire.AppendUint(b, run.Version))
	b = wire.AppendBool(wire.AppendList(b, run.Refused, (*wire.Rejection).Append), run.Forbidden)
	b = wire.AppendUint(wire.AppendList(b, run.Drafts, (*Draft).append), run.Again)
	if run.isHeld() {
		b = run.Overtaken.append(b)
	}
	return wire.AppendList(b, run.Digests, appendDigest)
}

func (run *Run) read(r *wire.Reader) {
	run.Space, run.Launch, run.Seq, run.Version = r.Text(), r.Uint(), r.Uint(), r.Uint32()
	run.Edits.Read(r)
	run.Refused, run.Forbidden = wire.ReadList(r, (*wire.Rejection).Read), r.Bool()
	run.Drafts, run.Again = wire.ReadList(r, (*Draft).read), r.Uint()
	if run.isHeld() {
		run.Overtaken.read(r)
	}
	run.Digests = wire.ReadList(r, readDigest)
	if n := len(run.Digests); run.Edits.Count == 0 || run.Seq == 0 || n != 0 && n != run.Edits.Count {
		r.Fail()
	}
}

// A digest takes two numbers, since one holds only 53 bits.
func appendDigest(d *uint64, b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, uint32(*d>>32)), uint32(*d))
}

func readDigest(d *uint64, r *wire.Reader) { *d = uint64(r.Uint32())<<32 | uint64(r.Uint32()) }

// A Refusal is a reason for a shard not to decide a run. It is never a verdict.
type Refusal uint32

// The refusals.
const (
	NotRefused   Refusal = iota
	Behind               // the shard has not heard of a version in the batch
	Retired              // the caller's version is retired
	WriterTaken          // another subject's HTTP writer has this name
	OtherContent         // a number was used before, for a different edit
	Restoring            // the shard is taking in a backup
	Occupied             // an import met other data
	Unmeasured           // the run's space must be measured first: see [Quotas]
	Quarantined          // see [ErrQuarantined]
	Spent                // the shard will keep no more verdicts for the subject for now
	NotKept              // the edit to apply again has been applied already, or has expired
	Unfinished           // more of the space is due to expire
	Moved                // see [ErrMoved]
	Unclaimed            // the rules need the claims of the writer's token
	Unread               // the rules need the excerpts that the result names: see [ReadExcerpts]
	Costly               // the rules, or an item that has moved, need more than the run has paid for; its first edits may have been decided
	Leaving              // the space must finish its move first; the run's first edits may have been decided
	Forwarding           // the writer's [Delivery] must be finished first; the run's first edits may have been decided
	Changed              // the record is not as it was when it was asked to move, or when its held edit was read

	// These four are the refusals of a [FileCommand].
	SpaceFilesFull
	SubjectFilesFull
	FileErased
	Outrun

	Faulted    // see [ErrFault]; the first runs of a batch may have been decided, but have no outcomes
	Unsearched // the run's large drafts must be searched first: see [SearchDrafts]
	Untraced   // an edit moves items out of records that have left: see [Batch.Trace]; the run's first edits may have been decided
)

// A Result is what became of a command.
type Result struct {
	Revision uint64 // of the shard's catalog
	// Outcomes are those of the first runs. The last may be a gap, or may have met Refusal.
	Outcomes []wire.Outcome
	Refusal  Refusal
	Unread   []rules.Key
	Reply    string // see [DecodeReply], [Batch.Trace], [Delivery.Pinned] and [Delivery.Laid]
}
