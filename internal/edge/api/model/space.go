package model

import (
	"encoding/json"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Edits is a request to decide some of a writer's edits to one space.
type Edits struct {
	Version     uint32 `json:"version"`               // the caller's
	Fingerprint string `json:"fingerprint,omitempty"` // of that version, as the caller knows it
	Writer      string `json:"writer"`
	// OnlyNew keeps a create from ever changing a record: an edit is rejected if it creates an id that is taken, and is never held.
	OnlyNew bool `json:"onlyNew,omitempty"`
	// Places asks for each verdict's [Verdict.At] and [Verdict.Space].
	Places bool   `json:"places,omitempty"`
	Edits  []Edit `json:"edits"`
}

// An Edit is an atomic list of ops, or else the settlement of a conflict.
type Edit struct {
	Seq     uint64         `json:"seq"`
	Version uint32         `json:"version,omitempty"` // that wrote it, if not the caller's
	Seen    Cursor         `json:"seen,omitzero"`     // what its author had read, to tell conflicts
	Ops     []lens.NamedOp `json:"ops,omitzero"`
	Keep    *Keep          `json:"keep,omitempty"`
	// Former has the places, oldest first, at which the edit was applied before a restore lost it.
	Former []Cursor `json:"former,omitempty"`
	// Compared is when an upsert read the records. The edit is rejected if another import has written to them since.
	Compared Cursor `json:"compared,omitzero"`
}

// Keep settles a conflict for everybody.
type Keep struct {
	Conflict string `json:"conflict"` // the [Conflict.Key]
	Side     string `json:"side"`
}

// The sides of a conflict.
const (
	Lost = "lost"
	Won  = "won"
)

// A Conflict is an open conflict as the reader's version sees it.
type Conflict struct {
	// Key names the conflict in a [Keep].
	Key string `json:"conflict"`
	lens.NamedConflict
	// These are set in a notice for the loser. Somebody else has kept the winner, or else the record has left the space.
	Settled bool `json:"settled,omitempty"`
	Moved   bool `json:"moved,omitempty"`
}

// Records is a page of a collection, in order of id.
type Records struct {
	Records []Document `json:"records"`
	Next    *string    `json:"next"` // nil on the last page
	// Untranslated has, by id, the fields on which a lens failed.
	Untranslated map[string][]lens.Untranslated `json:"untranslated,omitempty"`
}

// Origin says where an edit is in its space's log, and who made it.
type Origin struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`     // by some node's clock, for people only
	Revision uint64    `json:"revision"` // of the catalog when it was decided
	Version  uint32    `json:"version"`  // that wrote it
	Subject  string    `json:"subject,omitempty"`
	Author   string    `json:"author"`           // a device, or an HTTP writer
	Launch   uint64    `json:"launch,omitempty"` // 0 for an HTTP writer
	Seq      uint64    `json:"seq"`
	// DeviceTime is when the edit was made, by its device's clock, which may be wrong.
	DeviceTime time.Time `json:"deviceTime,omitzero"`
	// Via is the space to which the edit was sent, if it has followed its record from there. Seq is its number there.
	Via string `json:"via,omitempty"`
	// A move has no author. In the old space it has MovedTo, and in the new one MovedFrom.
	MovedTo   string `json:"movedTo,omitempty"`
	MovedFrom string `json:"movedFrom,omitempty"`
}

// A Logged edit is one place in the log, as it was written. A rejected
// edit has no ops, but an applied one may have none too, so only Status tells them apart.
type Logged struct {
	Origin
	Status string         `json:"status"`
	Seen   uint64         `json:"seen"`
	Ops    []lens.NamedOp `json:"ops"`
	// Keep is set if the edit settles a conflict. Its op is then an update that sets nothing.
	Keep *Keep `json:"keep,omitempty"`
	// Rejection has the reason and the content of a rejected edit, for as long as those are kept.
	Rejection *Rejection `json:"rejection,omitempty"`
	// Frame, if it was asked for, is the entry as a change of the device protocol. A rejected edit has no body in it.
	Frame []byte `json:"frame,omitempty"`
}

// Log is a page of a space's log.
type Log struct {
	Edits []Logged `json:"edits"`
	Next  *Cursor  `json:"next"`
	Head  uint64   `json:"head"`  // the last position
	Floor uint64   `json:"floor"` // the log is trimmed through this position
}

// A Change is an applied edit as the reader's version sees it. It has no ops if that is nothing.
type Change struct {
	Cursor Cursor `json:"cursor"`
	Origin
	Ops []Translated `json:"ops"`
	// Stale are the records and collections that the edit may have changed in ways which Ops do not say. A follower reads them again.
	Stale []lens.Place `json:"stale,omitempty"`
	// Erased says that the ops delete records which have been erased, so a follower should keep no history of them.
	Erased bool `json:"erased,omitempty"`
}

// A Translated op is an op as the reader's version sees it.
type Translated struct {
	lens.Change
	// Inexact says that the server no longer knows all that the record held before the op.
	// Its change names the record as stale.
	Inexact bool `json:"inexact,omitempty"`
	// Omitted says that the edit is too costly to translate whole, so this op comes without its values.
	Omitted bool `json:"omitted,omitempty"`
}

// History is a page of what happened to one record and the items of its lists, oldest first.
type History struct {
	History []Event `json:"history"`
	// Conflicts are the open ones that edits up to the end of this page opened. They outlive the log.
	Conflicts []Conflict `json:"conflicts"`
	// Rejected are the edits up to there that would have changed it. They outlive the log too.
	Rejected []Rejection `json:"rejected,omitempty"`
	Next     *Cursor     `json:"next"`
	// Complete is false if the record is older than what is left of the log, or has come from another
	// space. Earlier then has the writes from before that which still matter.
	Complete bool      `json:"complete"`
	Earlier  []Written `json:"earlier,omitempty"`
	// Trimmed says that this space's log has lost some of the edits that were made here.
	Trimmed bool `json:"trimmed,omitempty"`
	// FormerSpaces are the others that the record has been in, oldest first. Each has its own part of the history.
	FormerSpaces []string `json:"formerSpaces,omitempty"`
	// MovedTo is the space for which the record has left this one, if it has.
	MovedTo string `json:"movedTo,omitempty"`
	// Untranslated has the fields on which a lens fails now.
	Untranslated []lens.Untranslated `json:"untranslated,omitempty"`
}

// An Event is one op in a record's history.
type Event struct {
	Origin
	Written    lens.NamedOp `json:"written"`
	Translated *Translated  `json:"translated"` // nil if the reader's version sees nothing of it
	// Hidden is set if the record was deleted before and after the op. It is what the reader's version would have seen otherwise.
	Hidden *Translated `json:"hidden,omitempty"`
	// Keep is set if the op settles a conflict. Written is then an update that sets nothing.
	Keep *Keep `json:"keep,omitempty"`
	// Previous is what the fields that it set at the reader's version held before.
	Previous Document `json:"previous,omitempty"`
	// Overwritten has the writes that it left with no effect at any version.
	Overwritten []Written `json:"overwritten,omitempty"`
}

// Written is part of what one edit wrote to one record, in its writer's words.
type Written struct {
	Position   uint64       `json:"position"`
	Version    uint32       `json:"version"`
	Subject    string       `json:"subject,omitempty"`
	Author     string       `json:"author"`
	DeviceTime time.Time    `json:"deviceTime,omitzero"`
	Op         lens.NamedOp `json:"written"` // always an update
}

// Conflicts is a page of a space's open conflicts, in the order in which they were opened.
type Conflicts struct {
	Conflicts []Conflict `json:"conflicts"`
	Next      *Cursor    `json:"next"`
}

// Rejections is a page of the edits that a space has rejected, in the order of its log.
type Rejections struct {
	Rejections []Rejection `json:"rejections"`
	Next       *string     `json:"next"`
}

// A Rejection is the verdict on Count edits of one writer, numbered from Seq.
type Rejection struct {
	Time    time.Time `json:"time"`
	Version uint32    `json:"version"`
	Subject string    `json:"subject,omitempty"`
	Author  string    `json:"author"`
	Launch  uint64    `json:"launch,omitempty"`
	Seq     uint64    `json:"seq"`
	Count   uint64    `json:"count"`
	Code    lens.Code `json:"code"`
	Reason  string    `json:"reason"`
	Rule    string    `json:"rule,omitempty"` // the one that stopped the edit, if a rule did
	// Position is its place in the log. Edits that were forbidden have none.
	Position uint64 `json:"position,omitempty"`
	// Ops are in its writer's words, and need not be valid. They are absent if the edit is not kept.
	Ops json.RawMessage `json:"ops,omitempty"`
	// Keep is set if the edit would have settled a conflict.
	Keep *Keep `json:"keep,omitempty"`
	// Raw is the edit as it arrived, if Ops may not show all of it.
	Raw []byte `json:"raw,omitempty"`
	// Reapplied is the position at which an admin has applied it since.
	Reapplied uint64 `json:"reapplied,omitempty"`
}
