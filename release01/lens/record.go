package lens

import (
	"fmt"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// OpKind says what an op does to its record.
type OpKind uint8

// The kinds of op.
const (
	Create OpKind = iota + 1
	Update
	Delete
	Restore
	// Refuse holds, in the log, the place of an edit that was rejected because the op's record had
	// been deleted. It changes nothing, and only tells whoever deleted it. Only a server writes one.
	Refuse
	// Purge drops a record that has expired or has moved away, which is then missing. Only a server writes one.
	Purge
	// Arrive puts in place a whole record that has moved here from another space. Only a server writes one.
	Arrive
	// Forward holds, in the log, the place of an op that has followed its record to another space. It
	// changes nothing. Only a server writes one, and it comes before the edit's other ops.
	Forward
	// Erase tells devices to forget every value that they hold of a record, which has been purged before. With no ID
	// it names a field by its slot, in Table. With no Table it names a file by its hash, in ID. It changes no record by
	// itself. Only a server writes one.
	Erase
)

var opNames = [...]string{
	Create: "create", Update: "update", Delete: "delete", Restore: "restore", Purge: "purge", Arrive: "arrive", Forward: "forward",
	Erase: "erase",
}

// String returns the word for k in a [NamedOp].
func (k OpKind) String() string {
	if int(k) >= len(opNames) || opNames[k] == "" {
		return fmt.Sprintf("op(%d)", uint8(k))
	}
	return opNames[k]
}

// Limits on one edit.
const (
	MaxOps     = 4096
	MaxIDBytes = 256
)

// An Op is one change to one record, in slots. An edit is an atomic list of them.
type Op struct {
	Kind  OpKind      `json:"kind"`
	Table schema.Slot `json:"table"`
	ID    string      `json:"id"`
	Sets  []Set       `json:"sets,omitempty"` // in ascending order of slot; empty for Delete and Restore
	// Follows names the device's own pending edits whose writes the record showed to the op's author.
	Follows Follows `json:"follows,omitempty"`
	// Meant says which of the records that have had their ids the op is for.
	Meant Meant `json:"meant,omitempty"`
	// Refused is, in an op of kind Refuse, the ops of the edit that was rejected.
	Refused []Op `json:"refused,omitempty"`
	// Carried is, in an op of kind Arrive, what has arrived.
	Carried *Carried `json:"-"`
}

// Carried is a record that moves between spaces, with the conflicts that it has had.
type Carried struct {
	Record
	Conflicts []Conflict
}

// Parents ranges over those of some links in which op sets an id, each with that id.
func (op *Op) Parents(links []schema.Link) iter.Seq2[schema.Link, string] {
	return func(yield func(schema.Link, string) bool) {
		for _, link := range links {
			i := slices.IndexFunc(op.Sets, func(set Set) bool { return set.Slot == link.Slot })
			if i >= 0 && op.Sets[i].Value.Text() != "" && !yield(link, op.Sets[i].Value.Text()) {
				return
			}
		}
	}
}

// A Set writes one slot.
type Set struct {
	Slot  schema.Slot `json:"slot"`
	Value value.Raw   `json:"value"`
	// Base is the value that the author saw in the slot, as a difference from Value. It may be empty.
	Base value.Diff `json:"base,omitempty"`
}

// A Cell is one slot's value as some edit wrote it. It keeps the base only if it is contested.
type Cell struct {
	Stamp
	Set
	// Reported says that the cell has lost a conflict, which therefore holds its value.
	Reported bool
	// Apart says, of the winner of a conflict, that it has not continued its author's last cell: see [write.cutsOwnAddition].
	Apart bool
	// Merge is nil unless the write met others that its author had not seen. It is never changed.
	Merge *Merge
	// Shares is nil unless this is the last cell of a set, a text or an array whose items have ids: see [Share].
	Shares *Shares
}

// A Record is the cells that still matter, in log order. A list item is a record too.
type Record struct {
	// Born is the position of the edit that created the record, times MaxOps, plus the index of the
	// op. It orders list items that nobody has placed. It is 0 until the record is created.
	Born uint64
	// Arrived is the position at which the record moved into its space, or 0 if it was created there.
	Arrived uint64
	// Origin is its [Record.Identity], if its create gave it one or it has moved.
	Origin uint64
	// Aliases are the identities of the later creates that it has taken in. They are never changed in place.
	Aliases []uint64
	// Remade is set if it takes the edits to a record with its id that a restore has lost. See [RemadeAfter] and [Successor].
	Remade  uint64
	Deleted bool
	// Deletion is the stamp of the delete, for as long as the record is deleted.
	Deletion Stamp
	Cells    []Cell

	survey *survey // saves work in a long edit of a long chain
}

// Status says whether a record exists, whatever has become of its ancestors.
type Status uint8

// The states of a record.
const (
	Missing Status = iota
	Live
	Deleted
	// Expired is a record that was deleted and then purged. Only a server's [Index] can tell it from a missing one.
	Expired
)

// Status returns the state of r, which may be nil.
func (r *Record) Status() Status {
	switch {
	case r == nil || r.Born == 0:
		return Missing
	case r.Deleted:
		return Deleted
	}
	return Live
}

// Clone returns a copy of r that shares nothing that can change. Of nil, it is an empty record.
func (r *Record) Clone() *Record {
	if r == nil {
		return &Record{}
	}
	clone := *r
	clone.Cells, clone.survey = slices.Clone(r.Cells), nil
	return &clone
}

// cellWeight is about what a cell takes besides its value, and contestWeight what it takes more if it is merged at each read.
const cellWeight, contestWeight = 32, 256

// Weight returns roughly how many bytes it takes to read r, which may be nil.
func (r *Record) Weight() (bytes int) {
	if r == nil {
		return 0
	}
	var contested, largest int
	for i := range r.Cells {
		c := &r.Cells[i]
		if bytes += cellWeight; c.Value != "" { // a cell that has been erased has none
			bytes, largest = bytes+c.Value.Weight(), max(largest, len(c.Value))
		}
		if c.contested() {
			contested++
		}
	}
	return bytes + contested*(contestWeight+largest/mergedShare)
}

// Text returns the text last written to a slot that no lens touches, such as a link, or "" if there
// is none. r may be nil.
func (r *Record) Text(slot schema.Slot) string {
	if r == nil {
		return ""
	}
	for i := len(r.Cells) - 1; i >= 0; i-- {
		if r.Cells[i].Slot == slot {
			return r.Cells[i].Value.Text()
		}
	}
	return ""
}

// Position returns the key that places r in its list, whose order slot is given.
func (r *Record) Position(order schema.Slot) string {
	if placed := r.Text(order); placed != "" {
		return placed
	}
	return BornKey(r.Born)
}

const (
	bornDigits   = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	bornKeyBytes = 10
)

// BornKey returns the position of an item that nobody has placed. It has a fixed width, so such
// items stand in log order, and it is a fractional index, so others can be placed around it.
func BornKey(born uint64) string {
	key := [bornKeyBytes]byte{'i'} // in a fractional index, 'i' announces nine digits
	for i := len(key) - 1; i > 0; i-- {
		key[i] = bornDigits[born%uint64(len(bornDigits))]
		born /= uint64(len(bornDigits))
	}
	return string(key[:])
}

// Code is one of the few grounds on which an edit may be rejected. A lens is never one.
type Code string

// The grounds for rejection.
const (
	Invalid       Code = "invalid"
	RecordMissing Code = "record_missing"
	RecordDeleted Code = "record_deleted"
	RecordErased  Code = "record_erased"
	Forbidden     Code = "forbidden"
	TooLarge      Code = "too_large"
	Forgotten     Code = "writer_forgotten"
	Overtaken     Code = "overtaken"
	QuotaExceeded Code = "quota_exceeded"
	IDTaken       Code = "id_taken" // by a record that the collection does not show, or by any if an HTTP writer asks for that
	RuleRefused   Code = "rule_refused"
	// RuleUndecided rejects an edit only for now. The server holds it, and applies it once the rules can allow it.
	RuleUndecided Code = "rule_undecided"
	// PartlyApplied rejects the ops on some of an edit's records, which had moved to other spaces. The others are applied.
	PartlyApplied Code = "partly_applied"
)

// An Error is the rejection of an edit.
type Error struct {
	Code   Code
	Reason string
}

func (e *Error) Error() string { return e.Reason }

func invalid(format string, args ...any) *Error {
	return &Error{Invalid, fmt.Sprintf(format, args...)}
}
