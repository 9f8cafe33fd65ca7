// Package history records what clients sent and got back, and checks the record against every
// promise that Shapeshift makes.
//
// A history is a stream of [Event]s, one JSON object a line, compressed with zstd if the file's
// name ends in .zst. Several processes may each write a part. Times are compared only within one
// part, so no two clocks need agree.
//
// The checker does not search for an order of the edits. A [Witness] copies each space's log, and
// the checker treats that copy as a claim: it must hold exactly the edits that clients made, in an
// order that fits what they saw and when. To install it, as a device does, must give every read and
// every conflict that was recorded. Package judge holds each of its decisions to what the authors meant.
// A server that lies about its log therefore fails as surely as one that loses an edit.
package history

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Time is nanoseconds since a [Recorder] started, by a monotonic clock. Zero means unknown.
type Time int64

// An Event is one line of a history. Exactly one field is set.
type Event struct {
	Edit    *Edit    `json:"edit,omitempty"`
	Verdict *Verdict `json:"verdict,omitempty"`
	Read    *Read    `json:"read,omitempty"`
	Launch  *Launch  `json:"launch,omitempty"`
	Refusal *Refusal `json:"refusal,omitempty"`
	Settled *Settled `json:"settled,omitempty"`
	Catalog *Catalog `json:"catalog,omitempty"`
	Logged  *Logged  `json:"logged,omitempty"`
	Audit   *Audit   `json:"audit,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	// Case is a whole space of a fleet, whose run has made every check but the judge's.
	Case *judge.Case `json:"case,omitempty"`
}

// An EditID names an edit as the protocol does. An HTTP writer's launch is 0.
type EditID struct {
	Space  string `json:"space"`
	Author string `json:"author"`
	Launch uint64 `json:"launch,omitempty"`
	Seq    uint64 `json:"seq"`
}

// Writer returns id without its number, which names all the edits that are numbered with it.
func (id EditID) Writer() EditID {
	id.Seq = 0
	return id
}

// An Op is an op as the HTTP interface spells it. Keys of Set may nest, or be dotted paths.
type Op = lens.NamedOp

// An Edit is an edit that a client made. One author's edits are recorded in the order it made them.
type Edit struct {
	EditID
	Version uint32 `json:"version"`
	Ops     []Op   `json:"ops"` // as its user asked for them
	// Body is the bytes that a device has made of those, with their bases and what it had seen.
	Body []byte `json:"body,omitempty"`
	// Starts are what the device keeps beside those bytes. How a pending figure shows depends on them.
	Starts []pending.Start `json:"starts,omitempty"`
	Start  Time            `json:"start"` // before the edit could have left the client
	// Unsure is set if the device died or failed while saving the edit, so that it may not exist.
	Unsure bool `json:"unsure,omitempty"`
	// Expect is the ground on which the client provoked a rejection, where the ops do not show it:
	// "forbidden" or "too_large".
	Expect string `json:"expect,omitempty"`
}

// A Verdict is what a client was told of Count edits, numbered from Seq. It may be told twice.
type Verdict struct {
	EditID
	Count  int    `json:"count,omitempty"` // 0 means 1
	Code   string `json:"code,omitempty"`  // empty if applied
	Reason string `json:"reason,omitempty"`
	Time   Time   `json:"time"` // after the client was told
}

// A Read is one record, or a whole collection, as a client saw it. A device makes no edit while it
// reads, so the edits that it may show are those recorded before the read.
type Read struct {
	Space      string `json:"space"`
	Author     string `json:"author,omitempty"` // the device; empty over HTTP
	Version    uint32 `json:"version"`
	Collection string `json:"collection,omitempty"` // empty if only the cursor was read
	ID         string `json:"id,omitempty"`         // empty for the whole collection
	// Records are documents with their "id", in any order. A record that was not found is left out.
	Records []map[string]any `json:"records"`

	// Cursor is the position that the answer claims to be as of: the one that came with it over
	// HTTP, or a device's cursor before the read.
	Cursor uint64 `json:"cursor"`
	// CursorAfter is set if a device's cursor moved during the read, which may then be as of any
	// position up to it. Each is tried in turn, so such reads should be few.
	CursorAfter uint64 `json:"cursorAfter,omitempty"`

	// Others has the device's cursors in its other spaces, if records move. None of them moved during the read.
	Others map[string]uint64 `json:"others,omitempty"`
	// Local is set for a device's read that follows no sync of its own, and so may be stale.
	// Otherwise Start is from before the request, or the sync, began.
	Local bool `json:"local,omitempty"`
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// A Launch says that a device opened its store, perhaps with a newer app.
type Launch struct {
	Author  string `json:"author"`
	Version uint32 `json:"version"`
	Time    Time   `json:"time"`
	// Backup is when the copy was taken, if the device was put back to one.
	Backup Time `json:"backup,omitempty"`
}

// A Refusal says that a client was told to upgrade.
type Refusal struct {
	Author  string `json:"author"`
	Version uint32 `json:"version"`
	Time    Time   `json:"time"`
}

// Settled says that all edits have stopped, and that a device has synced and emptied its queue.
type Settled struct {
	Author string `json:"author"`
	Time   Time   `json:"time"`
	// Kept, if set, is everything that the device holds for the app, which dismissed nothing.
	Kept *Kept `json:"kept,omitempty"`
}

// Kept is the rejected edits and the conflicts that a device can show.
type Kept struct {
	Rejected  []EditID   `json:"rejected"`
	Conflicts []Conflict `json:"conflicts"`
}

// A Conflict says that the edit at position Won overwrote Value, which the one at Lost had written.
// Or it says that Won deleted the record, and so hid that edit's work.
type Conflict struct {
	Space  string `json:"space"`
	ID     string `json:"id"`
	Lost   uint64 `json:"lost"`
	Won    uint64 `json:"won"`
	Value  any    `json:"value"`
	Delete bool   `json:"delete,omitempty"`
	// Omitted is set instead of Value, if that is not given.
	Omitted bool `json:"omitted,omitempty"`
}

// ConflictOf converts a conflict as the client and the HTTP interface report it.
func ConflictOf(space string, c lens.NamedConflict) Conflict {
	found := Conflict{Space: space, ID: cmp.Or(c.Record, c.ID), Lost: c.Lost.Position, Won: c.Won.Position, Delete: c.Kind == "delete"}
	if !found.Delete {
		found.Value, found.Omitted = c.Lost.Value, c.Lost.Omitted
	}
	return found
}

// Catalog is one catalog entry. Whoever made it gives the times around the command; a witness,
// which only finds it, gives none.
type Catalog struct {
	Entry schema.Entry `json:"entry"`
	Start Time         `json:"start,omitempty"`
	End   Time         `json:"end,omitempty"`
}

// Logged is one place in a space's log, as a witness was shown it.
type Logged struct {
	// Frame is the entry as a device is sent it: a change of one edit.
	Frame []byte `json:"frame,omitempty"`
	Time  Time   `json:"time"` // after the witness was shown it
}

// An Audit is how a space stood once all edits had stopped.
type Audit struct {
	Space string `json:"space"`
	Head  uint64 `json:"head"`
	// Revision is the last catalog entry in the log of the space's shard.
	Revision uint64 `json:"revision"`
	// Conflicts are all that the server lists, as Version sees them.
	Version   uint32     `json:"version"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
	Time      Time       `json:"time"`
}

// A Fault is something done to the system. No check depends on it: it is there for the reader.
type Fault struct {
	Kind   string `json:"kind"`
	Target string `json:"target,omitempty"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
}
