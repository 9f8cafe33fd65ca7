// Package story reads and plays stories: short texts in which one version writes and another reads.
// The specification's vectors, the cookbook's recipes and the examples in migration files are all
// stories, and spec/README.md explains their lines.
//
// A story compiles to a [Script], which a [Player] plays on a server and some devices in memory. They run the product's own
// resolver and device logic. The player also notes what the server logged, so that another reader can play the script too.
package story

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Script is a sequence of steps on one space, which starts empty and with an empty catalog.
type Script struct {
	Name  string `json:"name"`
	Steps []Step `json:"steps"`
}

// A Step does something or asks something, and says what the answer must be.
type Step struct {
	Do   Verb `json:"do"`
	Want any  `json:"want"`

	Entry *schema.Entry `json:"entry,omitempty"`

	Version    uint32   `json:"version,omitempty"`
	Collection string   `json:"collection,omitempty"`
	ID         string   `json:"id,omitempty"`
	Only       []string `json:"only,omitempty"` // the fields that a read compares; all if empty

	Author string         `json:"author,omitempty"`
	Named  []lens.NamedOp `json:"named,omitempty"`

	// Log is set by [Player.Record]. It has a frame for each change that the step added to the log. After a restore it has the whole log.
	Log [][]byte `json:"log,omitempty"`

	// Line is the step's line in its story.
	Line int `json:"-"`
}

// Verb says what a step does.
type Verb string

// The verbs that make an edit. Their answer is "applied", or a code.
const (
	Edit     Verb = "edit"
	Copy     Verb = "copy" // the edit is a whole copy
	Post     Verb = "post" // its author is an HTTP writer
	Retry    Verb = "retry"
	KeepLost Verb = "keepLost" // settles the oldest conflict that the author has on show
	KeepWon  Verb = "keepWon"
)

// The other verbs that do something. Their answer is null.
const (
	Migrate    Verb = "migrate"
	Disconnect Verb = "disconnect" // the author hears nothing more, though its edits still arrive
	Reconnect  Verb = "reconnect"
	BackUp     Verb = "backUp"
	Restore    Verb = "restore"
	Expire     Verb = "expire"
)

// The verbs that ask something, with their answers.
const (
	Reads     Verb = "reads"     // a document, or null
	Flags     Verb = "flags"     // for each untranslated field, what was written
	Lists     Verb = "lists"     // the ids of a collection's visible records
	Keeps     Verb = "keeps"     // a record's surviving cells
	Conflicts Verb = "conflicts" // those that the last edit opened, by the writes of their sides
	Compares  Verb = "compares"  // the same, as a version sees them
	Open      Verb = "open"      // all that are open, by the writes of their sides
)

// ErrNoConflict is the error of a step that settles a conflict, if its author has none on show.
var ErrNoConflict = errors.New("that author has no conflict on show")

// Applied is the answer to an edit that is not rejected.
const Applied = "applied"

// IsEdit reports whether the verb makes an edit.
func (v Verb) IsEdit() bool {
	return slices.Contains([]Verb{Edit, Copy, Post, Retry, KeepLost, KeepWon}, v)
}

// A Player plays steps. Its zero value is ready.
type Player struct {
	Space *Space

	devices  map[string]*Device
	offline  map[string]bool
	rejected map[string]*pending.Edit // each author's last
	backup   *Backup
	lastEdit uint64 // its position, or 0 if it never reached the server
	reason   string // why it was rejected
}

// Play plays a script, and returns an error for each wrong answer.
func (p *Player) Play(script Script) error {
	var wrong []error
	for _, step := range script.Steps {
		got, err := p.Do(step)
		if err != nil {
			return errors.Join(append(wrong, fmt.Errorf("line %d: %w", step.Line, err))...)
		} else if !reflect.DeepEqual(plain(got), plain(step.Want)) {
			wrong = append(wrong, fmt.Errorf("line %d, %s: %s\n got %s\nwant %s", step.Line, step.Do, p.reason, Show(got), Show(step.Want)))
		}
	}
	return errors.Join(wrong...)
}

// Record plays a step, and returns it with what it logged. It also returns its answer.
func (p *Player) Record(step Step) (_ Step, answer any, err error) {
	logged := 0
	if p.Space != nil && step.Do != Restore {
		logged = len(p.Space.Log)
	}
	if answer, err = p.Do(step); err == nil {
		for _, e := range p.Space.Log[logged:] {
			step.Log = append(step.Log, wire.AppendFrame(nil, &e.Change))
		}
	}
	return step, answer, err
}

// Do plays one step and returns its answer.
func (p *Player) Do(step Step) (any, error) {
	if p.Space == nil {
		t, err := lens.New(schema.NewCatalog())
		if err != nil {
			return nil, err
		}
		p.Space = NewSpace(t)
	}
	if p.reason = ""; p.devices == nil {
		p.devices, p.offline, p.rejected = map[string]*Device{}, map[string]bool{}, map[string]*pending.Edit{}
	}
	switch {
	case step.Do.IsEdit():
		return p.edit(step)
	case step.Do == Migrate:
		return nil, p.Space.Migrate(*step.Entry)
	case step.Do == Disconnect, step.Do == Reconnect:
		p.offline[step.Author] = false
		p.device(step.Author)
		p.offline[step.Author] = step.Do == Disconnect
	case step.Do == BackUp:
		p.backup = p.Space.BackUp()
	case step.Do == Restore && p.backup == nil:
		return nil, errors.New("there is no backup")
	case step.Do == Restore:
		p.Space.Restore(p.backup)
	case step.Do == Expire:
		p.Space.Expire(p.Space.Head().Position)
	default:
		return p.ask(step)
	}
	return nil, nil
}

// device returns an author's device, which has synced unless it is offline. It always has the server's catalog.
func (p *Player) device(author string) *Device {
	d := p.devices[author]
	if d == nil {
		d = p.Space.NewDevice(author)
		p.devices[author] = d
	}
	if d.PullCatalog(); !p.offline[author] {
		resends := d.Unsent() != nil
		if d.Sync(); resends {
			p.lastEdit = p.Space.Head().Position
		}
	}
	return d
}

func (p *Player) edit(step Step) (any, error) {
	d := p.device(step.Author)
	var e *pending.Edit
	var verdict wire.Verdict
	var err error
	switch step.Do {
	case Post:
		verdict, err = d.Post(step.Version, step.Named)
	case Retry:
		if p.rejected[step.Author] == nil {
			return nil, errors.New("that author has no rejected edit")
		}
		e = d.Retry(p.rejected[step.Author], 1)
	case KeepLost, KeepWon:
		open := conflictsIn(d.Conflicts)
		if len(open) == 0 {
			return nil, ErrNoConflict
		}
		e, err = d.Settle(p.Space.Translator().Catalog().Head(), open[0].Record, open[0].ID(), step.Do == KeepLost)
	default:
		e, err = d.Edit(step.Version, step.Named, step.Do == Copy)
	}
	if refusal, ok := errors.AsType[*lens.Error](err); ok {
		verdict = wire.Verdict{Code: refusal.Code, Reason: refusal.Reason}
	} else if err != nil {
		return nil, err
	}
	for e != nil && d.Unsent() != nil {
		verdict = d.Send(d.Unsent(), "")
	}
	if p.lastEdit, p.reason = verdict.At.Position, verdict.Reason; verdict.Code == "" {
		return Applied, nil
	}
	p.rejected[step.Author] = e
	return string(verdict.Code), nil
}

// plain returns v as JSON would deliver it.
func plain(v any) (out any) {
	if err := json.Unmarshal([]byte(Show(v)), &out); err != nil {
		panic(err)
	}
	return out
}

// Show returns a value as JSON.
func Show(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("%v is not JSON: %v", v, err))
	}
	return string(text)
}
