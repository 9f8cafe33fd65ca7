package model

import "time"

// Erase asks for a record to be erased. It may be left out.
type Erase struct {
	// Reserve erases an id even if the space has no trace of it, so that no late edit can create the record.
	// It also erases what has been written to an entity that other records go on implying, and a record whose items
	// are also in the history of another. The answer to that is still an error, which says what is left.
	Reserve bool `json:"reserve,omitempty"`
	// Now erases the record although devices may have yet to send again the edits that a restore has lost.
	Now bool `json:"now,omitempty"`
	// Home is that of an [Erasure]. With it, the erasure spares any other record that has the id in the space.
	Home string `json:"home,omitempty"`
	// Succeeds is that of an [Erasure].
	Succeeds string `json:"succeeds,omitempty"`
	// Childless refuses the erasure while the record has a child, so that it takes no record but this one.
	Childless bool `json:"childless,omitempty"`
	// Spared is that of an [Erasure]. Those items count as children.
	Spared []string `json:"spared,omitempty"`
	// Epoch and Inferred are those of an [Erasure]. A lost record of that epoch is not erased for having once been a child of this one.
	Epoch    uint64 `json:"epoch,omitempty"`
	Inferred bool   `json:"inferred,omitempty"`
}

// ErasedRecord answers a request to erase a record.
type ErasedRecord struct {
	// Spaces are those in which this request found something to erase. A repeat finds none.
	Spaces []string `json:"spaces"`
	// FormerStores are those that the node has used as its file store, and from which it erases nothing.
	FormerStores []string `json:"formerStores,omitempty"`
}

// EraseField asks for the values of a field to be erased in every space.
type EraseField struct {
	Version uint32 `json:"version"` // one that had the field
	Field   string `json:"field"`   // with its collection, as in "inspections.phone"
	// Again says that the request repeats an [Erasure], and so spares the files that are held for that.
	// It must be given while any file is held.
	Again *bool `json:"again,omitempty"`
}

// An Erasure is a record or a field that has been erased, named so that it can be erased again after a restore.
type Erasure struct {
	Version    uint32    `json:"version"`
	Field      string    `json:"field,omitempty"`
	Space      string    `json:"space,omitempty"`
	Home       string    `json:"home,omitempty"` // the space to which the record's create was sent
	Collection string    `json:"collection,omitempty"`
	ID         string    `json:"id,omitempty"`
	Subject    string    `json:"subject,omitempty"` // who asked for it
	Time       time.Time `json:"time"`
	// Spared has a hash of the id of each item that the record had given to another. A restore may give one back.
	Spared []string `json:"spared,omitempty"`
	// Epoch names the history in which the record was first erased. The list has all the children that it had there.
	Epoch uint64 `json:"epoch,omitempty"`
	// Succeeds is the home of a record that had the same id in the space, until release 0.1 moved it. A restore may bring it back.
	Succeeds string `json:"succeeds,omitempty"`
	// Inferred says that the record was missing, and had last been seen below an erased parent.
	Inferred bool `json:"inferred,omitempty"`
	// File is the hash of a file that an erasure took from the space, or else Kept there since something still named it.
	File string `json:"file,omitempty"`
	Kept bool   `json:"kept,omitempty"`
}

// A FileAgain is one step by which the erasures of a list are repeated for a file.
type FileAgain struct {
	Space string `json:"space"`
	File  string `json:"file"`
	Step  string `json:"step"`
}

// The steps. No repeated erasure takes a file while it is held, and EraseFile takes one only if nothing names it.
const (
	HoldFile    = "hold"
	ReleaseFile = "release"
	EraseFile   = "erase"
)

// Erasures is a page of a cluster's erasures.
type Erasures struct {
	Erasures []Erasure `json:"erasures"`
	Next     *string   `json:"next"`
}
