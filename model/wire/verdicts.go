package wire

import "github.com/shapeshift-sync/shapeshift/model/lens"

// Verdicts answers a [Push], with an outcome for each of its first runs. Runs that have none are
// not known to be decided, and the device sends them again after Wait.
type Verdicts struct {
	Outcomes []Outcome
	Wait     uint64 // milliseconds, already jittered
}

func (*Verdicts) kind() byte { return kindVerdicts }

func (f *Verdicts) append(b []byte) []byte {
	return AppendUint(appendPacked(b, Freeze(AppendList(nil, f.Outcomes, (*Outcome).Append))), f.Wait)
}

func (f *Verdicts) read(r *Reader) {
	outcomes := NewReader(readUnpacked(r))
	f.Outcomes = ReadList(&outcomes, (*Outcome).Read)
	if f.Wait = r.Uint(); outcomes.failed {
		r.Fail()
	}
}

// Status says whether a run was decided. No run after one that was not is looked at.
// A device takes a status that it does not know to mean "not decided".
type Status uint32

// The statuses.
const (
	// Decided: each edit of the run has a verdict.
	Decided Status = iota
	// Gap: the shard expects an earlier number. Only an HTTP writer is told so, since a device's numbers may have gaps.
	Gap
	// Unpublished: the run's version is not in the catalog yet.
	Unpublished
	// Incomplete: the push came in parts, and the server has lost the earlier ones.
	Incomplete
)

// An Outcome is what became of a [Run].
type Outcome struct {
	Status Status
	// Next is the number after the last of the writer's that has a verdict.
	Next uint64
	// Verdicts are in order of number, and cover every edit of a run that is decided.
	Verdicts []Verdict
}

// Append appends o.
func (o *Outcome) Append(b []byte) []byte {
	return AppendList(AppendUint(AppendUint(b, o.Status), o.Next), o.Verdicts, (*Verdict).Append)
}

// Read reads what Append wrote.
func (o *Outcome) Read(r *Reader) {
	o.Status, o.Next, o.Verdicts = Status(r.Uint32()), r.Uint(), ReadList(r, (*Verdict).Read)
}

// Through returns the last position that the outcome gives in the run's own space, or 0.
func (o *Outcome) Through() (position uint64) {
	for i := range o.Verdicts {
		if v := &o.Verdicts[i]; v.Space == "" && v.At.Position != 0 {
			position = max(position, v.At.Position+v.Count-1)
		}
	}
	return position
}

// A Verdict is what became of Count edits, numbered from Seq, which have consecutive positions.
type Verdict struct {
	Seq, Count uint64
	// At is where the first was decided. It is zero for rejected edits that took no position. For an edit that was applied longer ago
	// than the retention, it may be a later place.
	At lens.Cursor
	// Code and Reason are empty unless the edits were rejected.
	Code   lens.Code
	Reason string
	// Space is where the edits were decided, if they followed their records out of the run's space.
	Space string
	// Stray says that a change found no item, so nobody has seen it. Count is then 1.
	Stray bool
	// Earlier is empty unless a record already had one of the edit's ops. It then says where each op was applied. Count is then 1.
	Earlier []lens.Cursor
	// Inexact says that At may be later than the edits' own place, so their records may have left the space by then.
	Inexact bool
}

// The fields of a verdict's details.
const (
	verdictCode tag = iota + 1
	verdictReason
	verdictSpace
	verdictStray
	verdictEarlier
	verdictInexact
)

// Append appends v.
func (v *Verdict) Append(b []byte) []byte {
	b, start := begin(AppendCursor(&v.At, AppendUint(AppendUint(b, v.Seq), v.Count)))
	b = appendTextField(appendTextField(b, verdictCode, string(v.Code)), verdictReason, v.Reason)
	if b = appendTextField(b, verdictSpace, v.Space); v.Stray {
		b = append(b, byte(verdictStray), 0)
	}
	if b = appendFields(b, verdictEarlier, v.Earlier, AppendCursor); v.Inexact {
		b = append(b, byte(verdictInexact), 0)
	}
	return end(b, start)
}

// Read reads what Append wrote.
func (v *Verdict) Read(r *Reader) {
	*v = Verdict{Seq: r.Uint(), Count: r.Uint(), At: ReadCursor(r)}
	readDetails(r, r.Text(), func(t tag, r *Reader) bool {
		switch t {
		case verdictCode:
			v.Code = lens.Code(r.Rest())
		case verdictReason:
			v.Reason = r.Rest()
		case verdictSpace:
			v.Space = r.Rest()
		case verdictStray:
			v.Stray = true
		case verdictInexact:
			v.Inexact = true
		case verdictEarlier:
			v.Earlier = append(v.Earlier, ReadCursor(r))
		}
		return true
	})
}

// Of returns the verdict on one of the edits that v covers.
func (v Verdict) Of(seq uint64) Verdict {
	if v.At.Position != 0 {
		v.At.Position += seq - v.Seq
	}
	v.Seq, v.Count = seq, 1
	return v
}

// Each ranges over the verdict on each edit of the outcome, in order.
func (o *Outcome) Each(yield func(Verdict) bool) {
	for _, v := range o.Verdicts {
		for i := range min(v.Count, MaxPushEdits) {
			if !yield(v.Of(v.Seq + i)) {
				return
			}
		}
	}
}

// AddVerdict appends v to a list, or lengthens the last one if v continues it.
func AddVerdict(all []Verdict, v Verdict) []Verdict {
	if len(all) > 0 {
		last := &all[len(all)-1]
		if next := last.Of(last.Seq + last.Count); next.Seq == v.Seq && next.At == v.At && next.Code == v.Code && next.Reason == v.Reason &&
			next.Space == v.Space && next.Inexact == v.Inexact && !next.Stray && !v.Stray && next.Earlier == nil && v.Earlier == nil {
			last.Count += v.Count
			return all
		}
	}
	return append(all, v)
}
