package model

import (
	"encoding/json"
	"time"
)

// Feed is a request to follow many spaces at one version.
type Feed struct {
	Version     uint32 `json:"version"`
	Fingerprint string `json:"fingerprint,omitempty"`
	// Spaces are patterns, in which * stands for any text. The default is every space.
	Spaces []string `json:"spaces,omitempty"`
	// Cursors has the last cursor that the caller was sent for each space.
	Cursors map[string]string `json:"cursors,omitempty"`
	// Once ends the feed when it has sent all that was acknowledged before the request.
	Once bool `json:"once,omitempty"`
}

// CopyAgain is a cursor from which a feed sends the whole of a space.
const CopyAgain = "0.0.0"

// A FeedLine has changes to a space, or a problem with one, or both; or else progress.
type FeedLine struct {
	Space    string        `json:"space,omitempty"`
	Cursor   string        `json:"cursor,omitempty"`
	Changes  []FeedChange  `json:"changes,omitempty"`
	Problem  *Problem      `json:"problem,omitempty"` // why some or all of the space is left as it is for now
	Progress *FeedProgress `json:"progress,omitempty"`
	// LastErasure comes with changes, if anything has been erased in the space.
	LastErasure time.Time `json:"lastErasure,omitzero"`
}

// A FeedChange brings a copy of one collection of one space up to date.
type FeedChange struct {
	Collection string `json:"collection"`
	// Range, if it is set, says that Records are all the records whose ids are in it.
	Range   *IDRange          `json:"range,omitempty"`
	Records []json.RawMessage `json:"records,omitempty"` // each a whole [Document]
	Removed []string          `json:"removed,omitempty"`
}

// An IDRange is the ids after one, and up to another or else to the end, in the order of their bytes.
type IDRange struct {
	After   string  `json:"after"`
	Through *string `json:"through"`
}

// Holds reports whether id is in the range.
func (r *IDRange) Holds(id string) bool {
	return id > r.After && (r.Through == nil || id <= *r.Through)
}

// FeedProgress says how far the lines before it have got.
type FeedProgress struct {
	// AsOf is a time, by the node's clock. Every edit that was acknowledged before it has been sent.
	AsOf time.Time `json:"asOf,omitzero"`
	// Copied is about how many stored records have been sent, out of the ToCopy of the spaces that need copying.
	Copied uint64 `json:"copied"`
	ToCopy uint64 `json:"toCopy"`
}

// IDs is a request to tell which of some ids are taken, and also its answer.
type IDs struct {
	IDs []string `json:"ids"`
	// Marks each ask for the ids that begin with it and are twice as long, of records that have moved or been erased. An import makes such ids.
	// The [ListMark] of a list also gives the id of the last item that an import had written there, and that has been erased.
	Marks []string `json:"marks,omitempty"`
}

// MarkDigits is the length of a mark, in hexadecimal digits. They are too many to guess, so marks tell nobody of an erased id.
const MarkDigits = 16

// MaxIDs is how many one request may have.
const MaxIDs = 1000
