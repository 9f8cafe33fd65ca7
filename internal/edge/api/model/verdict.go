package model

import "github.com/shapeshift-sync/shapeshift/model/lens"

// Verdicts answers [Edits], with one verdict for each edit.
type Verdicts struct {
	Verdicts []Verdict `json:"verdicts"`
}

// The statuses of an edit.
const (
	Applied  = "applied"
	Rejected = "rejected"
)

// A Code is a ground on which an edit is rejected.
type Code = lens.Code

// A Verdict is what became of an edit.
type Verdict struct {
	Seq    uint64 `json:"seq"`
	Status string `json:"status"`
	Code   Code   `json:"code,omitempty"`
	Reason string `json:"reason,omitempty"`
	Rule   string `json:"rule,omitempty"` // the one that stopped the edit, if a rule did
	// At is where the edit was decided, and Space is set if it followed its records to another space. See [Edits.Places].
	At    *Cursor `json:"at,omitempty"`
	Space string  `json:"space,omitempty"`
	// Rejected names the records whose ops were rejected, if the code is partly_applied. The edit's other ops are applied.
	Rejected []RejectedPart `json:"rejected,omitempty"`
}

// A RejectedPart is the ops on one record, of an edit that was partly applied.
type RejectedPart struct {
	Collection string `json:"collection"`
	ID         string `json:"id"`
	Code       Code   `json:"code"`
}
