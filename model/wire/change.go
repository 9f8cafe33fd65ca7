package wire

import (
	"cmp"
	"iter"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A Change is a stretch of a space's log: consecutive edits of one writer as they were written, with the leader's
// results. Edit i has position Position+i and number Seq+i.
//
// A change with no author is the server's own. Its edits have empty bodies, and all that they do is in their results.
type Change struct {
	Space    string
	Position uint64
	// Skipped is how many positions before this one no entry has. A log jumps when a record arrives from a longer one.
	Skipped  uint64
	Epoch    uint64 // in which the edits were decided
	Revision uint64 // of the shard's catalog at that time
	Time     uint64 // Unix milliseconds by the leader's clock, which orders nothing
	Subject  string
	Author   string
	Writer   uint64
	Seq      uint64
	Version  uint32
	Edits    Edits
	Results  Packed // from a [ResultWriter]
	// Via is the space to which the edits were sent, if they have followed their records here.
	// Their addresses are then relative to this space, like any others in its log.
	Via string
}

// OwnChange returns a change of the server's own, which takes one position. The caller says where and when.
func OwnChange(effects ...lens.Effect) Change {
	return Change{Edits: MakeEdits(""), Results: PackResults(Result{Effects: effects})}
}

// Previous returns the position of the entry before the change.
func (f *Change) Previous() uint64 { return f.Position - f.Skipped - 1 }

// Last returns the position of the last edit.
func (f *Change) Last() uint64 { return f.Position + uint64(f.Edits.Count) - 1 }

// IsOwn reports whether the server wrote the change. No writer has an empty name.
func (f *Change) IsOwn() bool { return f.Author == "" }

// CutThrough drops the edits at or before a position, which is before the last one. The change then follows that position.
func (f *Change) CutThrough(position uint64) error {
	if position < f.Position {
		f.Skipped = f.Position - position - 1
		return nil
	}
	var results ResultWriter
	cut := int(position + 1 - f.Position)
	err := f.EachResult(func(result *Result) {
		if result.Index -= cut; result.Index >= 0 {
			results.Add(result)
		}
	})
	if err != nil {
		return err
	}
	f.Position, f.Skipped, f.Seq, f.Results = position+1, 0, f.Seq+uint64(cut), results.Take()
	f.Edits, err = f.Edits.After(cut)
	return err
}

func (*Change) kind() byte { return kindChange }

func (f *Change) append(b []byte) []byte {
	b = AppendUint(AppendUint(AppendUint(AppendString(b, f.Space), f.Position), f.Skipped), f.Epoch)
	b = AppendString(AppendString(AppendUint(AppendUint(b, f.Revision), f.Time), f.Subject), f.Author)
	b = AppendUint(AppendUint(AppendUint(b, f.Writer), f.Seq), f.Version)
	return AppendString(f.Results.Append(f.Edits.Append(b)), f.Via)
}

func (f *Change) read(r *Reader) {
	f.Space, f.Position, f.Skipped, f.Epoch = r.Text(), r.Uint(), r.Uint(), r.Uint()
	f.Revision, f.Time, f.Subject, f.Author = r.Uint(), r.Uint(), r.Text(), r.Text()
	f.Writer, f.Seq, f.Version = r.Uint(), r.Uint(), r.Uint32()
	f.Edits.Read(r)
	f.Results.Read(r)
	if f.Via = r.Text(); f.Skipped >= f.Position {
		r.Fail()
	}
}

// An Entry is one edit of a log with its result.
type Entry struct {
	// Stamp has the edit's writer and number in its Op. An edit that came with no time of its own has the leader's.
	Stamp lens.Stamp
	// Body is the edit as it was written. Ops are empty if it was rejected.
	Body string
	Edit
	Result

	results resultReader
}

// Steps ranges over what the entry does to each record.
func (e *Entry) Steps() iter.Seq[*lens.Step] { return lens.Steps(e.Ops, e.Effects, e.Stamp) }

// Each decodes the change's edits into e in turn, reusing its memory, and calls visit with each. It stops at the first error.
// The strings in an entry stay valid afterwards, unless they are in an arena, which may be nil.
func (f *Change) Each(arena *Arena, e *Entry, visit func(*Entry) error) error {
	edits, err := f.Edits.UnpackIn(arena)
	if err != nil {
		return err
	}
	if err := e.results.open(f.Results, arena); err != nil {
		return err
	}
	bodies := NewReader(edits.Joined())
	for i := range edits.Count {
		e.Body, e.Ops, e.Time, e.Result = bodies.Text(), e.Ops[:0], 0, Result{Index: i, Effects: e.Effects[:0]}
		if e.results.next == i {
			if err := e.results.read(&e.Result); err != nil {
				return err
			}
		}
		if e.Code == "" && e.Body != "" {
			if err := e.Decode(e.Body); err != nil {
				return err
			}
		}
		e.Stamp = lens.Stamp{
			Epoch: f.Epoch, Position: f.Position + uint64(i), Version: f.Version, Subject: f.Subject, Author: f.Author,
			Op: lens.OpKey{Writer: f.Writer, Seq: f.Seq + uint64(i)}, Time: cmp.Or(e.Time, f.Time),
		}
		if err := visit(e); err != nil {
			return err
		}
	}
	if e.results.next != noResult {
		return ErrMalformed
	}
	return nil
}

// EachResult calls visit with each result that the change has, reusing its memory. It does not unpack the edits.
func (f *Change) EachResult(visit func(*Result)) error {
	if f.Results.Size == 0 {
		return nil
	}
	r, result := new(resultReader), new(Result)
	err := r.open(f.Results, nil)
	for err == nil && r.next != noResult {
		if err = r.read(result); err == nil {
			visit(result)
		}
	}
	return err
}

// MayDepart reports whether the change is the server's own, and begins by taking a record out of its space. It decodes no record.
func (f *Change) MayDepart() bool {
	var r resultReader
	if !f.IsOwn() || f.Results.Size == 0 || r.open(f.Results, nil) != nil {
		return false
	}
	_ = r.Text() // the code
	return f.Edits.Count > 1 || r.Count() > 0 && lens.EffectKind(readKind(&r.Reader)) == lens.Drop
}

// ShortChange stands for a [Change] that skips no position, and whose space, epoch, revision, writer and version are those of
// an earlier one on the same connection. Both ends keep these for the last [RememberedChanges] that were sent whole, in a ring.
type ShortChange struct {
	Index               uint64 // in the ring
	Position, Time, Seq uint64
	Edits               Edits
	Results             Packed
}

// RememberedChanges is the size of the ring that a [ShortChange] refers to.
const RememberedChanges = 32

func (*ShortChange) kind() byte { return kindShortChange }

func (f *ShortChange) append(b []byte) []byte {
	return f.Results.Append(f.Edits.Append(AppendUint(AppendUint(AppendUint(AppendUint(b, f.Index), f.Position), f.Time), f.Seq)))
}

func (f *ShortChange) read(r *Reader) {
	f.Index, f.Position, f.Time, f.Seq = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	f.Edits.Read(r)
	f.Results.Read(r)
}

// Echo stands for a [Change] of the connection's epoch that skips no position, and is a run which the device still has.
// It says where the log put the run, and what the leader decided.
type Echo struct {
	Space                    string
	Position, Revision, Time uint64
	Digest                   uint64 // see [Run.Digest]
	Results                  Packed
}

func (*Echo) kind() byte { return kindEcho }

func (f *Echo) append(b []byte) []byte {
	b = AppendUint(AppendUint(AppendUint(AppendString(b, f.Space), f.Position), f.Revision), f.Time)
	return f.Results.Append(AppendUint(b, f.Digest))
}

func (f *Echo) read(r *Reader) {
	f.Space, f.Position, f.Revision, f.Time, f.Digest = r.Text(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
	f.Results.Read(r)
}
