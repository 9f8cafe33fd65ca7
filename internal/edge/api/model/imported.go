package model

import "strings"

// IsMadeID reports whether an id is like those that an import makes for rows that have none.
func IsMadeID(id string) bool {
	return len(id) == 2*MarkDigits && strings.Trim(id, "0123456789abcdef") == ""
}

// Imported answers [IDs] with what imports have written. It leaves out a record that nobody else has written to, or that the space lacks.
type Imported struct {
	Records map[string]ImportedRecord `json:"records"`
	// Gone answers a question with no ids. It counts the records that have moved away or been erased, and whose ids an import may have made.
	Gone int `json:"gone,omitempty"`
}

// An ImportedRecord is a record as the writes of imports alone would leave it.
type ImportedRecord struct {
	// Values is nil if no import has written to the record.
	Values Document `json:"values"`
	// Displaced says that somebody else has deleted the record, or given it another parent.
	Displaced bool `json:"displaced,omitempty"`
}
