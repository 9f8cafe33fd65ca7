package model

import "github.com/shapeshift-sync/shapeshift/model/lens"

// Review is a page of the edits that were made while a wrong lens was in use.
type Review struct {
	Edits []Suspect `json:"edits"`
	// Trimmed names spaces whose logs may no longer hold all such edits.
	Trimmed []string `json:"trimmed,omitempty"`
	Next    *string  `json:"next"`
}

// A Suspect is an edit that a wrong lens may have misled.
type Suspect struct {
	Space string `json:"space"`
	Logged
	Why Suspicion `json:"why"`
	// Late says that it arrived after the amendment, from a device that may not have had that yet.
	Late bool `json:"late"`
}

// A Suspicion is a reason to review an edit.
type Suspicion string

// The suspicions.
const (
	Wrote Suspicion = "wrote" // a version with the lens wrote one of its fields
	Saw   Suspicion = "saw"   // a version with the lens changed something else in a record that has its fields
	Older Suspicion = "older" // a version without the lens changed one of its fields, perhaps to correct it
)

// UntranslatedRecords is a page of the records of a space in which a lens fails.
type UntranslatedRecords struct {
	Records []UntranslatedRecord `json:"records"`
	Next    *string              `json:"next"`
}

// An UntranslatedRecord is a record, or an item of a list, and its untranslated fields.
type UntranslatedRecord struct {
	Collection string              `json:"collection"`
	ID         string              `json:"id"`
	Fields     []lens.Untranslated `json:"fields"`
}
