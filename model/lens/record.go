package lens

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Stamp says which op made a write, and where that was applied.
type Stamp struct {
	Epoch, Position uint64
	Version         uint32
	Subject         string // of the writer's token
	Author          string // the device, or the HTTP writer's name; the same across launches
	Op              OpKey
	// Time is when the edit was made, in Unix milliseconds by the device's clock. No decision depends on it.
	Time uint64
}

// RevertPrefix starts the name of each writer that undoes somebody's work.
const RevertPrefix = "revert."

// SourcePrefix starts the name of a PostgreSQL source's writer. Twelve random characters of base 32 follow.
const SourcePrefix = "source-"

// IsRevert reports whether the op undoes somebody's work.
func (s *Stamp) IsRevert() bool { return strings.HasPrefix(s.Author, RevertPrefix) }

// lastTime is the last millisecond of the year 9999, after which RFC 3339 cannot write a time.
const lastTime = 253_402_300_799_999

// When returns Time for display. It is the zero time if the stamp has none that makes sense.
func (s *Stamp) When() time.Time {
	if s.Time == 0 || s.Time > lastTime {
		return time.Time{}
	}
	return time.UnixMilli(int64(s.Time)).UTC()
}

// Of returns the stamp of an op of the edit that s describes, whose writer and number are in s.Op.
func (s Stamp) Of(op *Op, index int) Stamp {
	if s.Op.Index = uint32(index); op.Again != nil {
		s.Op = op.Again.Key
	}
	return s
}

// A Cell sets one slot, or rarely several slots of one field. It has no base, and reading it merges nothing.
type Cell struct {
	Stamp
	Set
	// Fill says that it came from a [Write.Fill] that was not retyped.
	Fill bool
	// Wide is nil unless the cell sets further slots, or has untranslated ones. It is never changed in place.
	Wide *Wide
}

// Wide is the rest of a cell of several slots. No lens is run whose slots the cell all sets.
type Wide struct {
	// Sets follow the cell's own, in ascending order of slot.
	Sets []Set
	// Untranslated are those of all the cell's slots that a lens could not fill.
	Untranslated []Failure
}

// A Failure marks a slot as untranslated.
type Failure struct {
	Slot schema.Slot
	// Offer is what was written on the other side of the lens.
	Offer []Set
}

// A Record is the cells that still matter, in log order, and the conflicts that are open. A list's entry is a record too.
type Record struct {
	// Home is that of the record's [Address].
	Home string
	// Born orders the children that a formula reads, and the entries of a list that nobody has placed. It is 0 while the record is missing.
	// It starts as the position of the edit that created the record, times MaxOps, plus the index of the op.
	Born uint64
	// FirstBorn is 0 unless the leader has changed Born, to put the record in its turn. It is then what Born started as.
	FirstBorn uint64
	// Arrived is the position at which the record last moved into its space, or 0 if it has never moved.
	Arrived uint64
	// Frozen is the position at which it began to move out, or 0. A frozen copy is current only up to there.
	Frozen uint64
	// Writers says which ops it holds.
	Writers Writers
	// Superseded says that a device shows it as missing only because another space has had a newer copy. Its children here are
	// as old, so it hides them. It is never stored or sent.
	Superseded bool
	Cells      []Cell
	// Conflicts are in the order in which they were opened. A device has only those that concern it.
	Conflicts []Conflict
}

// Exists reports whether r has been created. It may be nil.
func (r *Record) Exists() bool { return r != nil && r.Born != 0 }

// Birth returns what Born started as, which says which op created the record.
func (r *Record) Birth() uint64 { return cmp.Or(r.FirstBorn, r.Born) }

// CreatedAt returns the position of the edit that created the record.
func (r *Record) CreatedAt() uint64 { return r.Birth() / MaxOps }

// Deleted reports whether r itself is deleted, whatever has become of its ancestors. It may be nil.
func (r *Record) Deleted() bool {
	c := r.Last(DeletedSlot)
	return c != nil && c.Value == True
}

// Last returns the last cell of a slot that no lens touches, or nil. The record may be nil.
func (r *Record) Last(slot schema.Slot) *Cell {
	if r == nil {
		return nil
	}
	for i := len(r.Cells) - 1; i >= 0; i-- {
		if r.Cells[i].Slot == slot {
			return &r.Cells[i]
		}
	}
	return nil
}

// Text returns the text in a slot that no lens touches, such as a link, or "" if there is none. The record may be nil.
func (r *Record) Text(slot schema.Slot) string {
	if c := r.Last(slot); c != nil {
		return c.Value.Text()
	}
	return ""
}

// Clone returns a copy of r that shares nothing that can change. Of nil, it is a missing record.
func (r *Record) Clone() *Record {
	if r == nil {
		return &Record{}
	}
	clone := *r
	clone.Cells, clone.Conflicts = slices.Clone(r.Cells), slices.Clone(r.Conflicts)
	return &clone
}
