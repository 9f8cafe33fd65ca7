// Package native is the Go client as other languages see it: requests go in, and events come out.
// This file is the whole boundary. The folder lib exports its three functions to C.
//
// A port holds one device. The host writes one JSON request at a time, and reads the events as lines of JSON on a thread of its own.
// Nothing calls back into the host, and neither side frees the other's memory.
//
// Requests take effect in the order in which they were written, so a write never passes another write, a read or a change of user.
// One that waits, for a verdict, the network, a file or a change to what it watches, lets the next one begin. Each has an id of the host's choosing, and ends with exactly one event that has that id and a result or an error.
// A watch sends items before that, each after the host has asked for more. A write sends its edit as an item once that is on disk, and its result is the verdict.
//
// A bad handle, bad input or a request after close is an error. So is a panic, which ends the port with an event that has no id.
// The device's file then holds every edit that was reported, and can be opened again.
package native

import (
	"encoding/json"
	"errors"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// level is raised by any change to this file that an older host would misread.
const level = 1

// maxRequestBytes bounds one request. Large files are passed by their paths.
const maxRequestBytes = 64 << 20

// The results of [Write], and the failures of [Read].
const (
	Accepted  = 0
	NoPort    = -1 // the handle was never given out, or its port has ended
	Malformed = -2 // the request has no id of its own by which it could be answered, or the buffer is empty
)

// New returns the handle of a new port, which lasts until it has ended and [Read] has said so. No handle is used twice.
func New() int64 { return ports.add() }

// Write takes one request. It does not wait for the request's work, or keep the bytes.
func Write(handle int64, text []byte) int {
	p := ports.find(handle)
	if p == nil {
		return NoPort
	} else if len(text) > maxRequestBytes {
		return Malformed
	}
	return p.accept(text)
}

// Read waits for events, and returns how many bytes of them it has put in the buffer. It returns 0 after the last, and the handle is then spent.
func Read(handle int64, buffer []byte) int {
	p := ports.find(handle)
	if p == nil {
		return NoPort
	} else if len(buffer) == 0 {
		return Malformed
	}
	n := p.events.read(buffer)
	if n == 0 {
		ports.remove(handle)
	}
	return n
}

// A request has a verb, and those of the other fields that the verb needs.
type request struct {
	ID int64  `json:"id"` // positive, and not that of a request which has yet to end
	Do string `json:"do"`
	// Watch makes a reading verb send its result as an item, and again whenever that has changed.
	Watch bool `json:"watch"`

	Config     *config         `json:"config"`
	Space      string          `json:"space"`
	Collection string          `json:"collection"`
	Record     string          `json:"record"` // its id
	Query      json.RawMessage `json:"query"`  // as in spec/queries.md
	Ops        []op            `json:"ops"`
	To         string          `json:"to"` // a space
	Set        map[string]any  `json:"set"`
	Key        string          `json:"key"` // of an edit or a conflict, as it was listed
	Lost       bool            `json:"lost"`

	Ref       string `json:"ref"` // of a file
	Path      string `json:"path"`
	Bytes     []byte `json:"bytes"`
	MediaType string `json:"mediaType"`

	Millis  int64  `json:"millis"`
	User    string `json:"user"`
	Source  int64  `json:"source"` // as in a config
	Remove  bool   `json:"remove"`
	Token   string `json:"token"`
	Failure string `json:"failure"` // why there is no token
}

// These verbs are about the port itself. The first three have the id of what they concern, and no answer.
const (
	more   = "more"   // the watch may send its next item
	cancel = "cancel" // the request stops waiting. A write that has begun is still made
	token  = "token"  // answers an event that asks for one, with Token or Failure
	open   = "open"   // Config. It comes first, and once
	shut   = "close"  // ends the other requests, closes the device, and is answered last
)

// verbs are the requests to an open device, each with the fields that it takes.
var verbs = map[string]func(*call) (any, error){
	"get":       (*call).get,       // Space, Collection, Record: a client.Record, or null
	"find":      (*call).find,      // Space, Collection, Query, Watch: a page
	"count":     (*call).count,     // likewise: a number
	"aggregate": (*call).aggregate, // likewise: each query.Group

	"status":    listing(statusOf),    // Watch
	"pending":   listing(pendingOf),   // Watch: each edit
	"rejected":  listing(rejectedOf),  // likewise
	"aside":     listing(asideOf),     // likewise
	"conflicts": listing(conflictsOf), // Watch: each conflict

	"edit":  writing((*call).edit),  // Space, Ops
	"save":  writing((*call).save),  // Space, and Ops with one update that has Shown
	"move":  writing((*call).move),  // Space, Collection, Record, To, Set
	"retry": writing((*call).retry), // Key
	"keep":  writing((*call).keep),  // Key, Lost

	"dismiss":         (*call).dismiss,         // Key
	"resend":          (*call).resend,          // Key
	"setAside":        (*call).setAside,        // Key
	"dismissConflict": (*call).dismissConflict, // Key

	"follow":     (*call).follow, // Space
	"leave":      (*call).leave,  // Space
	"connect":    (*call).connect,
	"disconnect": (*call).disconnect,
	"sync":       (*call).sync,
	"syncOnce":   (*call).syncOnce, // Millis: a client.Left
	"setUser":    (*call).setUser,  // User, Source
	"signOut":    (*call).signOut,  // Remove: how many edits and files are unsent

	"addFile":     (*call).addFile,     // MediaType, and Path or Bytes: its reference
	"readFile":    (*call).readFile,    // Space, Ref, and perhaps the Path to write: otherwise its bytes
	"discardFile": (*call).discardFile, // Ref
	"uploads":     listing(uploadsOf),  // Watch: each upload
}

type config struct {
	Level   int      `json:"level"`
	Path    string   `json:"path"`   // of the device's file
	Bundle  string   `json:"bundle"` // what `shapeshift gen` writes to a .json file
	URLs    []string `json:"urls"`
	Spaces  []string `json:"spaces"`
	User    string   `json:"user"`
	Offline bool     `json:"offline"`
	Key     []byte   `json:"key"` // with which to encrypt the file, or none
	// Source is the host's number for the user's source of tokens, or 0 if there is none.
	Source int64 `json:"source"`
}

// An op is one part of an atomic edit.
type op struct {
	Op         string             `json:"op"` // create, update, delete or restore
	Collection string             `json:"collection"`
	ID         string             `json:"id"`
	Parent     string             `json:"parent"` // of a new entry of a list, whose path is then the collection
	Set        map[string]any     `json:"set"`
	Increment  map[string]float64 `json:"increment"`
	Recount    map[string]float64 `json:"recount"`
	// Shown is the record that the user saw, as it was given out.
	Shown *client.Record `json:"shown"`
	// Unchanged is what Set would be had the user changed nothing. The host's types may spell a value otherwise than Shown does.
	// In a create it is the whole record, with the defaults that Set leaves out.
	Unchanged map[string]any `json:"unchanged"`
}

// An event has one field besides its id.
type event struct {
	ID     int64           `json:"id,omitempty"`
	Item   json.RawMessage `json:"item,omitempty"`
	Result json.RawMessage `json:"result,omitempty"`
	Error  *failure        `json:"error,omitempty"`
	// Source asks for a token from that source. The id is then the port's own, and negative.
	Source int64 `json:"source,omitempty"`
}

// A page is a query's result. A watch leaves out the records that are as it last sent them.
type page struct {
	IDs     []string        `json:"ids"`
	Records []client.Record `json:"records"`
}

type status struct {
	State   string `json:"state"`
	Error   string `json:"error,omitempty"`
	Pending int    `json:"pending"`
	// Damage says what this launch has had to drop from the device's file.
	Damage string `json:"damage,omitempty"`
}

type edit struct {
	Key     string         `json:"key"`
	Space   string         `json:"space"`
	Version uint32         `json:"version"`
	Ops     []lens.NamedOp `json:"ops,omitempty"`
	// Verdict and Reapplied are for a rejected edit. One that is reapplied may have no verdict.
	Verdict   *client.Verdict `json:"verdict,omitempty"`
	Reapplied bool            `json:"reapplied,omitempty"`
	// Next is the record from which the form's next save starts.
	Next *client.Record `json:"next,omitempty"`
}

type upload struct {
	Space   string `json:"space"`
	Ref     string `json:"ref"`
	Refusal string `json:"refusal,omitempty"`
}

type conflict struct {
	Key     string `json:"key"`
	Space   string `json:"space"`
	Settled bool   `json:"settled,omitempty"`
	lens.NamedConflict
}

// A failure has one of the codes below, or that with which the server would reject the edit.
type failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (f *failure) Error() string { return f.Message }

const (
	badRequest      = "bad_request"
	closed          = "closed"
	cancelled       = "cancelled"
	notListed       = "not_listed" // the edit or the conflict has gone, or has changed since it was listed
	upgradeRequired = "upgrade_required"
	damaged         = "damaged"
	wrongKey        = "wrong_key"
	internal        = "internal" // a panic
	failed          = "failed"   // anything else, such as a full disk
)

// codes are those of the client's own errors.
var codes = map[error]string{client.ErrClosed: closed, client.ErrUpgradeRequired: upgradeRequired, client.ErrDamaged: damaged, client.ErrWrongKey: wrongKey}

func failureOf(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	} else if refusal, ok := errors.AsType[*lens.Error](err); ok {
		return &failure{string(refusal.Code), refusal.Reason}
	}
	for known, code := range codes {
		if errors.Is(err, known) {
			return &failure{code, err.Error()}
		}
	}
	return &failure{failed, err.Error()}
}
