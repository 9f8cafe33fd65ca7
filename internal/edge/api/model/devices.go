package model

import "time"

// Devices is a page of the devices on one version.
type Devices struct {
	Devices []Device `json:"devices"`
	Next    *string  `json:"next"`
}

// SubjectDevices is all the devices of one subject, the last to be heard of first.
type SubjectDevices struct {
	Devices []Device `json:"devices"`
	// Complete is false if some shard did not answer in time, so that devices may be missing.
	Complete bool `json:"complete"`
}

// ForgetDevices asks for a subject's devices to be forgotten.
type ForgetDevices struct {
	Subject string `json:"subject"`
}

// ForgottenDevices says how many were.
type ForgottenDevices struct {
	Devices int `json:"devices"`
}

// A DeviceState is how a device stands, as far as the cluster can tell.
type DeviceState string

// The states of a device.
const (
	DeviceSynced  DeviceState = "synced"
	DeviceSyncing DeviceState = "syncing" // it is connected, and has not said that it is synced
	DeviceOffline DeviceState = "offline"
	DeviceRefused DeviceState = "refused" // the last time that it tried
)

// A Device is the last that was seen of one device under one subject.
type Device struct {
	Author   string    `json:"author"`
	Subject  string    `json:"subject,omitempty"`
	Version  uint32    `json:"version"`
	LastSeen time.Time `json:"lastSeen"`
	Refused  string    `json:"refused,omitempty"` // why, if that is its state
	SDK      string    `json:"sdk,omitempty"`

	State DeviceState `json:"state"`
	// Unverified says that it has never shown a good token for the subject, so that anybody could have made it up.
	Unverified    bool          `json:"unverified,omitempty"`
	LastConnected time.Time     `json:"lastConnected,omitzero"`
	LastSynced    time.Time     `json:"lastSynced,omitzero"`
	LastRefusal   DeviceRefusal `json:"lastRefusal,omitzero"`
	Work          DeviceWork    `json:"work,omitzero"`
}

// LastHeard returns when the device last reached the cluster, with any token.
func (d *Device) LastHeard() time.Time {
	if d.LastRefusal.Time.After(d.LastSeen) {
		return d.LastRefusal.Time
	}
	return d.LastSeen
}

// A DeviceRefusal is an occasion on which a device was turned away, or denied a space.
type DeviceRefusal struct {
	Time       time.Time `json:"time"`
	Cause      string    `json:"cause"`
	Reason     string    `json:"reason"`
	Unverified bool      `json:"unverified,omitempty"` // the subject is from a token that failed its check
}

// DeviceWork is what a device held when it last reported.
type DeviceWork struct {
	Reported   time.Time `json:"reported"`
	Unverified bool      `json:"unverified,omitempty"` // some of it came with a token that failed its check
	Pending    WorkTally `json:"pending"`
	Rejected   WorkTally `json:"rejected"`
	Files      WorkTally `json:"files"`
	// These belong to the device's other users.
	OthersPending WorkTally `json:"othersPending"`
	OthersFiles   WorkTally `json:"othersFiles"`
}

// A WorkTally is a number of edits or files, and when the oldest was made.
type WorkTally struct {
	Count  uint64    `json:"count"`
	Oldest time.Time `json:"oldest,omitzero"`
}

// Plus returns two tallies as one.
func (t WorkTally) Plus(other WorkTally) WorkTally {
	if t.Count == 0 || other.Count > 0 && other.Oldest.Before(t.Oldest) {
		t.Oldest = other.Oldest
	}
	t.Count += other.Count
	return t
}

// Unsent is the work that some devices had yet to deliver when they last reported, whichever of their users did it.
type Unsent struct {
	Edits      WorkTally `json:"edits"`
	Files      WorkTally `json:"files"`
	Devices    uint64    `json:"devices"`    // that hold any
	Unreported uint64    `json:"unreported"` // devices that have never said
}

// Unsent returns the unsent work of the device.
func (d *Device) Unsent() Unsent {
	u := Unsent{Edits: d.Work.Pending.Plus(d.Work.OthersPending), Files: d.Work.Files.Plus(d.Work.OthersFiles)}
	if d.Work.Reported.IsZero() {
		u.Unreported = 1
	}
	u.Devices = min(u.Edits.Count+u.Files.Count, 1)
	return u
}

// Plus returns the work of two sets of devices.
func (u Unsent) Plus(other Unsent) Unsent {
	return Unsent{u.Edits.Plus(other.Edits), u.Files.Plus(other.Files), u.Devices + other.Devices, u.Unreported + other.Unreported}
}

// Oldest returns when the oldest edit or file was made, or the zero time if there is none.
func (u Unsent) Oldest() time.Time { return u.Edits.Plus(u.Files).Oldest }
