package model

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// ListMark returns the mark of the items that a record has in a list.
func ListMark(list schema.Slot, parent string) string {
	return fmt.Sprintf("%0*x", MarkDigits, xxh3.HashString(fmt.Sprint(list, " ", parent)))
}

// IsMadeID reports whether an id is like those that an import makes for rows that have none.
func IsMadeID(id string) bool {
	return len(id) == 2*MarkDigits && strings.Trim(id, "0123456789abcdef") == ""
}

// AskImported asks what imports have written to some records.
type AskImported struct {
	IDs []string `json:"ids"`
	// Own asks for the bases of the token's subject, and not for those that all imports share. With no ids, it asks for the items of a
	// list that somebody has given to another parent.
	Own bool `json:"own,omitempty"`
	// Marks, with no ids, asks for [Imported.Marked].
	Marks []string `json:"marks,omitempty"`
}

// Imported answers [AskImported] with what imports have written. It leaves out a record that nobody else has written to, or that the space lacks.
type Imported struct {
	Records map[string]ImportedRecord `json:"records"`
	// Unsaid answers a question about the subject's own bases, for those records and their items. It is left out where there is none.
	Unsaid []Unsaid `json:"unsaid,omitempty"`
	// FormerSpaces answers that question too. It has, by id, the other spaces that each record has been in.
	FormerSpaces map[string][]string `json:"formerSpaces,omitempty"`
	// Gone answers a question with no ids. It counts the records that have moved away or been erased, and whose ids an import may have made.
	Gone int `json:"gone,omitempty"`
	// Marked has the made ids of the stored records that begin with any of some marks. It is given only if AllMarked, which says that
	// every such id begins with the mark that its record's first values have at this version.
	Marked    []string `json:"marked,omitempty"`
	AllMarked bool     `json:"allMarked,omitempty"`
}

// An ImportedRecord is a record as the writes of imports alone would leave it.
type ImportedRecord struct {
	// Values is nil if no import has written to the record.
	Values Document `json:"values"`
	// Displaced says that somebody else has deleted the record, or given it another parent.
	Displaced bool `json:"displaced,omitempty"`
	// Parent is the record to which imports last gave an item that is displaced.
	Parent string `json:"parent,omitempty"`
}

// Unsaid tells what the subject's rows have not said of a record or an item.
type Unsaid struct {
	Collection string `json:"collection"`
	ID         string `json:"id"`
	// Paths are those of the fields whose values in the base come from defaults or formulas.
	Paths []string `json:"paths,omitempty"`
	// Sure says that no row has had a value for those. Release 0.4 left no trace of a cell whose value was on show.
	Sure bool `json:"sure,omitempty"`
	// Covered are the paths of the fields whose values in the base and in the record look alike in this version, and differ in another.
	Covered []string `json:"covered,omitempty"`
	// Following are the paths of the fields that still follow their formulas, although a row has said their values.
	Following []string `json:"following,omitempty"`
	// Borrowed says that the whole base is from the imports of other subjects.
	Borrowed bool `json:"borrowed,omitempty"`
}
