package model

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Revert asks for a page of the edits that would undo a subject's work in one space.
type Revert struct {
	Subject string `json:"subject"`
	// Writer, unless it is empty, is the one device or HTTP writer of the subject whose work is meant.
	Writer string `json:"writer,omitempty"`
	// The work is that which was made from Since on, and before Until unless that is zero.
	Since time.Time `json:"since"`
	Until time.Time `json:"until,omitzero"`
	// DryRun says that the edits will only be shown, so their items need no hidden ids.
	DryRun bool `json:"dryRun,omitempty"`
	// After is empty, or the Next of the page before.
	After string `json:"after,omitempty"`
	// Only, unless it is empty, has the Key of each [Departure] to plan, in place of a page of the space's records.
	Only []string `json:"only,omitempty"`
	// LeftAfter, unless it is nil, asks for the records that have left the space after that position.
	LeftAfter *uint64 `json:"leftAfter,omitempty"`
}

// MaxOnly is how many records a [Revert] may name.
const MaxOnly = 64

// A Departure is a record that has left a space for another.
type Departure struct {
	Key string `json:"key"`
	To  string `json:"to"`
	// Position is that at which it left.
	Position uint64 `json:"position"`
}

// Check returns the problem with a request, or nil.
func (r *Revert) Check() error {
	switch {
	case r.Since.UnixMilli() <= 0:
		return BadRequest.With("since must be a time after 1970")
	case !r.Until.IsZero() && !r.Until.After(r.Since):
		return BadRequest.With("until must be later than since")
	case len(r.Only) > MaxOnly:
		return BadRequest.With("only may have at most %d keys", MaxOnly)
	}
	return nil
}

// A RevertPlan is a page of the records that a revert would change or leave alone.
type RevertPlan struct {
	Records []Reversal `json:"records"`
	// Version is the one to call as. Each edit has its own, which may be retired.
	Version uint32 `json:"version"`
	// Read counts the records that the page covers.
	Read uint64  `json:"read"`
	Next *string `json:"next"`
	// Departed are those that LeftAfter asks for, or those of Only that are elsewhere. Unplanned are those of Only that did not fit.
	Departed  []Departure `json:"departed,omitempty"`
	Unplanned []string    `json:"unplanned,omitempty"`
}

// A Reversal is what a revert does about one record.
type Reversal struct {
	Collection string `json:"collection"`
	ID         string `json:"id"`
	// Edits are to be sent in order. They lack only their numbers.
	Edits []Edit `json:"edits,omitempty"`
	// Waits says that they cannot be sent until the revert has restored a record above this one.
	Waits bool        `json:"waits,omitempty"`
	Left  []LeftAlone `json:"left,omitempty"`
}

// LeftAlone is something that a revert does not put back.
type LeftAlone struct {
	// Field is empty if the whole record is meant.
	Field string `json:"field,omitempty"`
	Why   string `json:"why"`
	// Was is what the field held before the subject first wrote it.
	Was any `json:"was,omitempty"`
	// Detail is the space to which the record has moved, or the reason for a rejection.
	Detail string `json:"detail,omitempty"`
	// Harmless says that nothing of the subject's work shows there any more.
	Harmless bool `json:"harmless,omitempty"`
}

// The reasons for leaving something alone. docs/revert.md explains each.
const (
	LeftChanged     = "changed"
	LeftDeleted     = "deleted"
	LeftInUse       = "in_use"
	LeftNoHistory   = "no_history"
	LeftErased      = "erased"
	LeftUnwritable  = "unwritable"
	LeftFormula     = "formula"
	LeftStarted     = "started"
	LeftItemMoved   = "item_moved"
	LeftMoved       = "moved"
	LeftElsewhere   = "elsewhere"
	LeftRejected    = "rejected"
	LeftQuarantined = "quarantined"
	LeftUnsettled   = "unsettled"
)

// A Selection is the edits that a revert undoes. A revert writes under a name that spells its selection, so the history of each
// field says what has already been undone there, and nothing else has to be stored.
type Selection struct {
	// Who is a hash of the subject and the writer.
	Who uint64
	// Since and Until are in Unix milliseconds.
	Since, Until uint64
}

// Selection returns the edits that r is about.
func (r *Revert) Selection() Selection {
	s := Selection{hashOfWriter(r.Subject, r.Writer), uint64(r.Since.UnixMilli()), math.MaxUint64}
	if !r.Until.IsZero() {
		s.Until = uint64(r.Until.UnixMilli())
	}
	return s
}

// hashOfWriter takes all the runs of one revert for one writer.
func hashOfWriter(subject, writer string) uint64 {
	if strings.HasPrefix(writer, lens.RevertPrefix) {
		writer, _, _ = strings.Cut(writer, "+")
	}
	return xxh3.HashStringSeed(writer, xxh3.HashString(subject))
}

// Has reports whether an edit that was made at a time, in Unix milliseconds, is selected.
func (s Selection) Has(subject, writer string, made uint64) bool {
	return s.Since <= made && made < s.Until && (s.Who == hashOfWriter(subject, "") || s.Who == hashOfWriter(subject, writer))
}

// Writer returns the name under which the selection is reverted. Each run adds "+" and a suffix of its own.
func (s Selection) Writer() string {
	return fmt.Sprintf("%s%s.%s.%s", lens.RevertPrefix, strconv.FormatUint(s.Who, 36), strconv.FormatUint(s.Since, 36), strconv.FormatUint(s.Until, 36))
}

// SelectionOf returns what a writer has reverted, if its name is that of a revert.
func SelectionOf(writer string) (s Selection, isRevert bool) {
	rest, isRevert := strings.CutPrefix(writer, lens.RevertPrefix)
	if !isRevert {
		return s, false
	}
	rest, _, _ = strings.Cut(rest, "+")
	for _, part := range []*uint64{&s.Who, &s.Since, &s.Until} {
		var digits string
		var err error
		digits, rest, _ = strings.Cut(rest, ".")
		if *part, err = strconv.ParseUint(digits, 36, 64); err != nil {
			return Selection{}, false
		}
	}
	return s, rest == ""
}
