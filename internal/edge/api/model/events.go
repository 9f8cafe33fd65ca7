package model

import "time"

// Follow is a request for every edit of many spaces. Its cursors are those of [Cursor], and its default spaces are all that the token may read.
type Follow struct {
	Feed
	// Heads asks only for a cursor at the end of each log, from which a later request can follow.
	Heads bool `json:"heads,omitempty"`
}

// MaxPatterns is how many patterns of spaces a [Follow] may have.
const MaxPatterns = 100

// A FeedEvent is a line of the feed of edits. It has the shape that Standard Webhooks recommends for a payload.
type FeedEvent[T any] struct {
	Type string `json:"type"`
	// ID is an idempotency key. That of an edit is the same at every version, and after a restore that keeps the edit.
	ID        string    `json:"id,omitempty"`
	Timestamp time.Time `json:"timestamp,omitzero"`
	Space     string    `json:"space,omitempty"`
	Cursor    string    `json:"cursor,omitempty"` // from which to resume the space
	Data      T         `json:"data,omitempty"`
}

// The types of event.
const (
	EventEdit     = "edit"     // an applied edit, whose data is a [Change]
	EventGap      = "gap"      // the space does not go on from its last cursor, and a [Problem] says why
	EventCursor   = "cursor"   // the cursor has moved, with nothing to tell
	EventProblem  = "problem"  // the space waits, and a [Problem] says why
	EventProgress = "progress" // the timestamp is [FeedProgress.AsOf]
)
