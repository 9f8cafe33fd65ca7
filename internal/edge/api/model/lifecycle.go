package model

import "time"

// Census counts devices by the version of the app that each was last seen with.
type Census struct {
	Versions []Cohort `json:"versions"`
}

// A Cohort is the devices on one version.
type Cohort struct {
	Version  uint32    `json:"version"`
	Devices  uint64    `json:"devices"`
	Refused  uint64    `json:"refused"` // the last time that they tried
	LastSeen time.Time `json:"lastSeen,omitzero"`
	// How many were seen within the last hour, day and week.
	Hour uint64 `json:"hour"`
	Day  uint64 `json:"day"`
	Week uint64 `json:"week"`

	Unsent Unsent `json:"unsent"`
}

// Of returns the cohort of a version, which may be empty.
func (c Census) Of(version uint32) Cohort {
	for _, cohort := range c.Versions {
		if cohort.Version == version {
			return cohort
		}
	}
	return Cohort{Version: version}
}

// Impact is what amending or rolling back a version touches.
type Impact struct {
	Versions []Usage `json:"versions"` // the version, and its descendants
	// Only has the fields that no other version in use can see.
	Only []Held `json:"only"`
	// Records is how many were looked at to count their values: all, unless Sampled.
	Records uint64 `json:"records"`
	Sampled bool   `json:"sampled"`
	// Unrepaired has records that an amendment of the version cannot repair: the first page of each shard.
	Unrepaired []Unrepaired `json:"unrepaired,omitempty"`
	// MoreUnrepaired says that some shard has further pages. [UnrepairedRecords] has them all.
	MoreUnrepaired bool `json:"moreUnrepaired,omitempty"`
	// Complete is false if some shard did not answer in time. The counts are then too low.
	Complete bool `json:"complete"`
}

// UnrepairedRecords is a page of the records that an amendment of a version cannot repair.
type UnrepairedRecords struct {
	Unrepaired []Unrepaired `json:"unrepaired"`
	Next       *string      `json:"next"`
}

// Unrepaired names a record with a write that was decided with a wrong lens, and that its history no longer has or a revert made.
type Unrepaired struct {
	Space      string `json:"space"`
	Collection string `json:"collection"`
	ID         string `json:"id"`
}

// Usage is how much one version has been used.
type Usage struct {
	Version uint32 `json:"version"`
	Edits   uint64 `json:"edits"` // that were applied
	Devices uint64 `json:"devices"`
}

// Held counts the values in one field.
type Held struct {
	Field  string `json:"field"`
	Values uint64 `json:"values"`
	// Partly says that other versions see a part of each value, such as the first of several.
	Partly bool `json:"partly,omitempty"`
}

// Live is what the whole cluster did in one second.
type Live struct {
	Time  time.Time   `json:"time"`
	Total Pulse       `json:"total"`
	Nodes []NodePulse `json:"nodes"`
}

// A Pulse is what a node did in one second.
type Pulse struct {
	Connections       float64 `json:"connections"`
	CatchingUp        float64 `json:"catchingUp"` // feeds that are behind their logs
	EditsPerSecond    float64 `json:"editsPerSecond"`
	RejectedPerSecond float64 `json:"rejectedPerSecond"`
	// These are of devices' live pushes, and 0 if there were none.
	AckP50Ms float64 `json:"ackP50Ms"`
	AckP99Ms float64 `json:"ackP99Ms"`
}

// A NodePulse is one node's part of [Live].
type NodePulse struct {
	Address  string `json:"address"`
	Answered bool   `json:"answered"`
	Pulse
}
