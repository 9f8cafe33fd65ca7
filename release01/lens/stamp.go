package lens

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A Stamp says which edit made a write.
type Stamp struct {
	Position uint64 // of the edit in its space's log, from 1
	Version  uint32
	Subject  string // of the writer's token
	Author   string // the device, or the HTTP writer; the same across launches
	Launch   uint64 // 0 for an HTTP writer
	Seq      uint64 // the edit's number within its launch: see [Retag] if it was sent to another space
	// Time is when the edit was made, in Unix milliseconds by the device's clock. It is for display
	// only: no decision depends on it.
	Time uint64
}

// lastTime is the last millisecond of the year 9999, after which RFC 3339 cannot write a time.
const lastTime = 253_402_300_799_999

// When returns Time for display. It is the zero time if the stamp has none that makes sense.
func (s *Stamp) When() time.Time {
	if s.Time == 0 || s.Time > lastTime {
		return time.Time{}
	}
	return time.UnixMilli(int64(s.Time)).UTC()
}

// An Origin is all that applying an edit needs to know of it besides its ops.
type Origin struct {
	Stamp
	Seen     uint64 // the last position that its author had seen
	Revision uint64 // of the catalog, at the edit's place in the log
}

// saw reports whether the author of an op had seen a write: it had reached the device from the
// server, or it was one of the device's own pending edits.
//
// A device's id alone cannot show the second, because a copy of the device's storage has the same
// id. A launch's earlier edits to the same space are surely its own, and the op names those of any other launch or tab.
//
// It also names those that went to another space. Suppose that Ana adds a part to a job in its old space, and then adds
// one in its new space, whose copy on her tablet does not show the first. The second write must not replace the first.
func (o *Origin) saw(write *Stamp, follows Follows) bool {
	if write.Position <= o.Seen {
		return true
	}
	if write.Subject != o.Subject || write.Author != o.Author {
		return false
	}
	for e := range follows.All {
		if e == stale && o.Launch == 0 {
			return write.Position == o.Position
		} else if e.Launch != 0 && e.Launch == write.Launch && e.Seq >= write.Seq && e.Seq/seqSpan == write.Seq/seqSpan {
			return true
		}
	}
	return write.Launch == o.Launch && (o.Launch == 0 || write.Seq/seqSpan == o.Seq/seqSpan)
}

// An HTTP writer may serve many forms at once, so its name does not show that a write has seen its earlier ones. Only the base can.

// stale is what a write follows if its base shows that it has not. No op is logged with it, but a chained conflict keeps it.
var stale = Followed{Seq: seqSpan - 1}

// isStale reports whether an HTTP writer's set has another base than what that writer last wrote there, after its cursor. The write
// then counts as another writer's would. One that follows an edit has said for itself what it saw.
func (t *Translator) isStale(cells []Cell, op *Op, set *Set, from *Origin) bool {
	if from.Launch != 0 || set.Base == "" || op.Follows != "" {
		return false
	}
	s := t.slot(set.Slot)
	for i := len(cells) - 1; i >= 0 && cells[i].Position > from.Seen; i-- {
		if c := &cells[i]; c.Launch == 0 && c.Subject == from.Subject && c.Author == from.Author && s.sets(t.slot(c.Slot)) {
			return c.Position != from.Position && (c.Slot != s.id || c.Value != set.Base.Apply(set.Value))
		}
	}
	return false
}

// MaxFollows is how many pending edits one op may name.
const MaxFollows = 256

// Followed names one of a device's pending edits, which a later op of the device was made on top of.
type Followed struct {
	Launch uint64 // 0 stands for the launch of the later op
	Seq    uint64
	// Shown says that the op's bases include what this edit wrote: see [write.isOnTop].
	Shown bool
}

// An edit may say that its author had seen less than its device had, so that it meets a write which was never on the screen. It
// is still for the records that then had its ids. So each of its ops also follows the device's cursor.

// AtCursor returns the entry that holds a device's cursor. No edit of an op's own launch has so high a number.
func AtCursor(cursor uint64) Followed { return Followed{Seq: seqSpan + cursor} }

// IsCursor reports whether the entry holds a device's cursor, and names no edit.
func (e Followed) IsCursor() bool { return e.Launch == 0 && e.Seq >= seqSpan }

// Cursor returns the device's cursor, if the op has it, or 0.
func (op *Op) Cursor() uint64 {
	for e := range op.Follows.All {
		if e.IsCursor() && op.Kind != Erase {
			return e.Seq - seqSpan
		}
	}
	return 0
}

// Follows is a list of [Followed], as it is on the wire: for each, the launch, and twice the number
// plus one if it was shown.
type Follows string

// MakeFollows encodes a list.
func MakeFollows(edits ...Followed) Follows {
	var b []byte
	for _, e := range edits {
		number := 2 * e.Seq
		if e.Shown {
			number++
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, e.Launch), number)
	}
	return Follows(b)
}

// All ranges over the edits, as far as they are well formed.
func (f Follows) All(yield func(Followed) bool) {
	for f != "" {
		e, rest, ok := f.cut()
		if f = rest; !ok || !yield(e) {
			return
		}
	}
}

func (f Follows) cut() (_ Followed, rest Follows, ok bool) {
	launch, m := value.Uvarint(string(f))
	number, n := value.Uvarint(string(f[m:]))
	return Followed{launch, number / 2, number%2 == 1}, f[m+n:], m > 0 && n > 0
}

// Valid reports whether f is well formed, and no longer than MaxFollows.
func (f Follows) Valid() bool {
	ok := true
	for n := 0; ok && f != ""; n++ {
		_, f, ok = f.cut()
		ok = ok && n < MaxFollows
	}
	return ok
}

// MarshalJSON writes a list of [launch, number, shown], which is how the TypeScript SDK holds one.
func (f Follows) MarshalJSON() ([]byte, error) {
	list := [][]any{}
	for e := range f.All {
		list = append(list, []any{e.Launch, e.Seq, e.Shown})
	}
	return json.Marshal(list)
}
