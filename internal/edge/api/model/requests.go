package model

// A Document is a record as one version sees it, with its id and its lists.
type Document = map[string]any

// Reapply is a request to apply a rejected edit again.
type Reapply struct {
	// Restore first brings back the deleted records that it writes to.
	Restore bool `json:"restore,omitempty"`
}

// Reapplied answers [Reapply] with the position of the new edit.
type Reapplied struct {
	Position uint64 `json:"position"`
}

// Quarantine is a request to set a space aside, or to release it, and also its answer.
type Quarantine struct {
	Quarantined bool `json:"quarantined"`
}

// Move is a request to move a record to another space.
type Move struct {
	To string `json:"to"`
	// CutOff rejects the later edits of those who may write to the record's old space, and not to its new one.
	CutOff bool `json:"cutOff,omitempty"`
}

// Moved answers [Move] with where the record left the log of one space, and where it arrived in the other's.
type Moved struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Left    Cursor `json:"left"`
	Arrived Cursor `json:"arrived"`
	// CutOff repeats that of the request. A server that cannot cut writers off leaves it out.
	CutOff bool `json:"cutOff,omitempty"`
}

// An Upload says how far the upload of a file has got.
type Upload struct {
	// Ref is what to write in a field of type file.
	Ref      string `json:"ref"`
	Received int64  `json:"received"`
	// Stored says that the whole file has been checked, and is durable.
	Stored bool `json:"stored"`
}
