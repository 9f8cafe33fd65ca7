package model

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Catalog is the versions, and the entries that made them. [schema.Replay] takes the entries.
type Catalog struct {
	Revision uint64         `json:"revision"`
	Head     uint32         `json:"head"` // the newest version that is not withdrawn
	Versions []Version      `json:"versions"`
	Entries  []schema.Entry `json:"entries,omitempty"`
}

// A Version is the standing of one published version.
type Version struct {
	Version     uint32 `json:"version"`
	Parent      uint32 `json:"parent"`
	Description string `json:"description"`
	Fingerprint string `json:"fingerprint"`
	Amended     bool   `json:"amended"`
	Withdrawn   bool   `json:"withdrawn"`
	Retired     bool   `json:"retired"`
}

// A File is a migration file.
type File struct {
	Name   string `json:"name"`
	Source string `json:"source"`
}

// Publish is a request to publish files, oldest first. Those already published are passed over.
type Publish struct {
	Files []File `json:"files"`
	// AllowLoss, here and below, accepts a lens that the check takes for a mistake.
	AllowLoss bool `json:"allowLoss,omitempty"`
}

// Amend is a request to replace a version's lens functions with those in a file.
type Amend struct {
	File      File `json:"file"`
	AllowLoss bool `json:"allowLoss,omitempty"`
	// Force, here and below, amends although some entities may not be repaired.
	Force bool `json:"force,omitempty"`
}

// Rollback is a request to withdraw a version and its descendants, and perhaps to amend it.
type Rollback struct {
	Version   uint32 `json:"version"`
	Amend     *File  `json:"amend,omitempty"`
	AllowLoss bool   `json:"allowLoss,omitempty"`
	Force     bool   `json:"force,omitempty"`
}

// Retire is a request to refuse apps at a version.
type Retire struct {
	Version uint32 `json:"version"`
}

// Evolved answers a request to change the catalog. Every shard has the change by then.
type Evolved struct {
	Revision uint64   `json:"revision"`
	Results  []Result `json:"results"`
	// Warnings names each rule that does not fit the catalog as it now is.
	Warnings []string `json:"warnings,omitempty"`
}

// A Result says what was done about one version.
type Result struct {
	Version uint32 `json:"version"`
	Changed bool   `json:"changed"`
	Note    string `json:"note"`
	// MayMissItems says that an amendment may have left some values as they were. [UnrepairedRecords] lists any such records.
	MayMissItems bool `json:"mayMissItems,omitempty"`
	// FormerStores is that of [ErasedRecord], for the erasure of a field.
	FormerStores []string `json:"formerStores,omitempty"`
}

// Spaces is a page of the cluster's spaces, by shard and then by name.
type Spaces struct {
	Spaces []Space `json:"spaces"`
	Next   *string `json:"next"`
}

// A Space is a summary of one space.
type Space struct {
	Name        string `json:"name"`
	Shard       uint32 `json:"shard"`
	Head        uint64 `json:"head"`
	Floor       uint64 `json:"floor"`
	Records     uint64 `json:"records"` // items of lists and deleted records included
	Quarantined bool   `json:"quarantined,omitempty"`
	// MoveSteps changes whenever a record moves to or from the space.
	MoveSteps uint64 `json:"moveSteps,omitempty"`
}

// Exported is one line of an export.
type Exported struct {
	Space      string   `json:"space"`
	Collection string   `json:"collection"`
	Version    uint32   `json:"version"`
	Record     Document `json:"record"`
	// Untranslated has the fields on which a lens failed. The record has stand-ins for them.
	Untranslated []lens.Untranslated `json:"untranslated,omitempty"`
}

// Members names nodes, by their peer addresses, for a change to the cluster.
type Members struct {
	Addresses []string `json:"addresses,omitempty"`
}

// Abandon orders an unsafe recovery.
type Abandon struct {
	Members
	// KeepTokens lets tokens go on working, even if the cluster has no file store that says which were revoked.
	KeepTokens bool `json:"keepTokens,omitempty"`
	// GuardScopes asks for a recovery that serves no scope which may have been narrowed since. Every recovery of this release is one,
	// but earlier releases refuse the member.
	GuardScopes bool `json:"guardScopes,omitempty"`
}

// A Split names a shard that is to be split in two.
type Split struct {
	Shard uint32 `json:"shard"`
}

// A Revocation takes back every token that has been issued to a subject so far. The answer gives the time.
type Revocation struct {
	Subject       string    `json:"subject"`
	IssuedThrough time.Time `json:"issuedThrough,omitzero"`
}
