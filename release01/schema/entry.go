package schema

// EntryKind says what a catalog entry does.
type EntryKind string

// The kinds of entry.
const (
	Publish  EntryKind = "publish"  // adds Version
	Amend    EntryKind = "amend"    // replaces the lens functions of Number with those of Version
	Rollback EntryKind = "rollback" // withdraws Number and its descendants, amending it too if Version is set
	Retire   EntryKind = "retire"   // refuses apps at Number
	SetRules EntryKind = "rules"    // replaces the rules with Rules, which name the fields of Number
	Erase    EntryKind = "erase"    // erases the values of Slots, which held a field of Number
)

// An Entry is one change to the catalog.
type Entry struct {
	Revision uint64    `json:"revision"` // 1 for the first entry
	Kind     EntryKind `json:"kind"`
	Number   uint32    `json:"number"`
	Version  *Version  `json:"version,omitempty"`
	Rules    *Rules    `json:"rules,omitempty"`
	Slots    []Slot    `json:"slots,omitempty"`
	// Cluster is set only in the first entry: see [Catalog.Cluster].
	Cluster uint64 `json:"cluster,omitempty"`
	// Epoch is set only in the first entry: see [Catalog.FirstEpoch].
	Epoch uint64 `json:"epoch,omitempty"`
	// Replaced is set if the version was published together with a later one that replaces it. Its rollback is then
	// decided already, and anybody who publishes those files may finish it. It is not sent to devices.
	Replaced bool `json:"replaced,omitempty"`
	// Digest is set only in what a device is sent. It stands for this entry and all before it.
	Digest uint64 `json:"digest,omitempty"`

	// The rest is for people, and is not sent to devices.
	Source string `json:"source,omitempty"` // the migration file, the rules file, or the path of the erased field
	Time   int64  `json:"time,omitempty"`   // Unix milliseconds
	By     string `json:"by,omitempty"`
}
