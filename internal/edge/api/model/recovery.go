package model

import "time"

// A Recover request asks how an unsafe recovery stands.
type Recover struct {
	// Without has the shards that are to begin again empty. It has no effect unless it names all that are lacking.
	Without []uint32 `json:"without,omitempty"`
}

// A Recovery says how the cluster's last unsafe recovery stands, and what it has found.
type Recovery struct {
	// Open says that devices and programs are served. Until then, Waiting says what is under way.
	Open    bool   `json:"open"`
	Waiting string `json:"waiting,omitempty"`

	// Each of these three needs the operator. Lacking are the shards that have missed a restore or a split.
	Lacking      []uint32 `json:"lacking,omitempty"`
	Restoring    bool     `json:"restoring,omitempty"`
	StoreProblem string   `json:"storeProblem,omitempty"`
	// Backup is the id of the backup from which the cluster was restored, if the directory knows of one.
	Backup string `json:"backup,omitempty"`

	// Emptied are the shards that this request has had begin again. Empty are those that the recovery has left with no space.
	Emptied []uint32 `json:"emptied,omitempty"`
	Empty   []uint32 `json:"empty,omitempty"`
	// Listed says that a file store had every revocation and erasure: what the cluster knew when it sealed it, and all since ListedSince.
	Listed      bool      `json:"listed,omitempty"`
	ListedSince time.Time `json:"listedSince,omitzero"`
	// Confirmed is when the cluster had last found that store to be whole. No disk knew of a later time.
	Confirmed time.Time `json:"confirmed,omitzero"`
	// Unerased says why some of the listed erasures are not in force.
	Unerased string `json:"unerased,omitempty"`
	// ChecksTokens is false if the node takes requests with no token.
	ChecksTokens bool `json:"checksTokens,omitempty"`
	// DamagedNote says that a note in the store could not be read, so that every token was revoked.
	DamagedNote bool `json:"damagedNote,omitempty"`
}

// Adopted is the answer to the adoption of a file store.
type Adopted struct {
	// EndedWait says that an unsafe recovery was waiting for the cluster's store, and goes on without the lists in that.
	EndedWait bool `json:"endedWait,omitempty"`
	// RevokedTokens says that every token but the caller's was revoked for that reason.
	RevokedTokens bool `json:"revokedTokens,omitempty"`
}
