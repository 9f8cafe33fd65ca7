// Package story reads and plays stories: short texts in which one version writes and another reads.
// The specification's vectors, the cookbook's recipes and the examples in migration files are all
// stories, and spec/README.md explains their lines.
//
// A story compiles to a [Script], which is in slots and carries its compiled catalog, so that another
// implementation can play it without a migration compiler.
package story

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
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

	Ops      []lens.Op `json:"ops,omitempty"`
	Position uint64    `json:"position,omitempty"`
	Author   string    `json:"author,omitempty"`
	Seen     uint64    `json:"seen,omitempty"`
	Launch   uint64    `json:"launch,omitempty"`
	Revision uint64    `json:"revision,omitempty"`

	// Named and Offline describe an edit for a player that drives whole devices: its ops as the story
	// spells them, and whether its author has gone offline.
	Named   []lens.NamedOp `json:"named,omitempty"`
	Offline bool           `json:"offline,omitempty"`

	line int // of the story
}

// Verb says what a step does.
type Verb string

// The verbs, with their answers.
const (
	Migrate   Verb = "migrate"   // null
	Edit      Verb = "edit"      // "applied", or a code
	Reads     Verb = "reads"     // a document, or null
	Flags     Verb = "flags"     // for each untranslated field, what was written
	Lists     Verb = "lists"     // the ids of a collection's visible records
	Keeps     Verb = "keeps"     // a record's surviving cells
	Conflicts Verb = "conflicts" // of the last edit, as written, but for those that merged
	Compares  Verb = "compares"  // the same, as a version sees them
)

// Applied is the answer to an edit that is not rejected.
const Applied = "applied"

// Origin returns the origin of an edit.
func (s *Step) Origin() *lens.Origin {
	stamp := lens.Stamp{Position: s.Position, Version: s.Version, Author: s.Author, Launch: s.Launch, Seq: s.Position}
	return &lens.Origin{Stamp: stamp, Seen: s.Seen, Revision: s.Revision}
}

// A Player plays steps on the Go implementation. Its zero value is ready.
type Player struct {
	// Tamper and Trim, if set, are given each new translator and each record that an edit changed.
	// They let a test swap the lens functions, or plant a bug to show that it would be caught.
	Tamper func(*lens.Translator)
	Trim   func(*lens.Record)

	State     *lens.State
	Conflicts []lens.Conflict // of the last edit

	reason string // why the last edit was rejected
	// shown is what Conflicts stand for, once that has been asked. To find out folds whole chains, and every version asks.
	shown []lens.Conflict
}

// Play plays a script, and returns an error for the first wrong answer.
func (p *Player) Play(script Script) error {
	for i, step := range script.Steps {
		got, err := p.Do(step)
		if err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
		if got, want := plain(got), plain(step.Want); !reflect.DeepEqual(got, want) {
			return fmt.Errorf("step %d, v%d %s:\n got %s\nwant %s", i+1, step.Version, step.Do, Show(got), Show(want))
		}
	}
	return nil
}

// Do plays one step and returns its answer.
func (p *Player) Do(step Step) (any, error) {
	switch step.Do {
	case Migrate:
		p.shown = nil
		return nil, p.migrate(*step.Entry)
	case Edit:
		p.shown = nil
		return p.edit(step), nil
	case Conflicts:
		return p.conflicts(step), nil
	}
	version := p.State.Translator().Catalog().Version(step.Version)
	if version == nil {
		return nil, fmt.Errorf("there is no version %d", step.Version)
	} else if step.Do == Compares {
		return p.conflicts(step), nil
	}
	table := append(version.Sources(step.Collection), version.Table(step.Collection))[0]
	if table == nil {
		return nil, fmt.Errorf("version %d has no %s", step.Version, step.Collection)
	}
	switch step.Do {
	case Reads:
		doc, _ := p.State.Get(step.Version, step.Collection, step.ID)
		return pick(doc, step.Only), nil
	case Flags:
		_, untranslated := p.State.Get(step.Version, step.Collection, step.ID)
		return flags(untranslated), nil
	case Lists:
		return expr.MapItems(p.State.List(step.Version, step.Collection), func(doc map[string]any) any { return doc["id"] }), nil
	case Keeps:
		return expr.MapItems(p.State.Record(table.Slot, step.ID).Clone().Cells, p.label), nil
	}
	return nil, fmt.Errorf("unknown verb %q", step.Do)
}

func (p *Player) migrate(e schema.Entry) error {
	c := schema.NewCatalog()
	if p.State != nil {
		c = p.State.Translator().Catalog()
	}
	c, err := c.Apply(e)
	if err != nil {
		return err
	}
	t, err := lens.New(c)
	if err != nil {
		return err
	}
	if p.Tamper != nil {
		p.Tamper(t)
	}
	if p.State == nil {
		p.State = lens.NewState(t)
	}
	p.State.SetTranslator(t)
	return nil
}

func (p *Player) edit(step Step) string {
	var kept []lens.Op
	if t := p.State.Translator(); t.Validate(step.Version, step.Ops) == nil {
		kept, _, _ = lens.Decide(t.Catalog().Version(step.Version), step.Ops, p.State)
	}
	var err error
	p.Conflicts, err = p.State.Edit(step.Ops, step.Origin())
	if rejection, ok := errors.AsType[*lens.Error](err); ok {
		p.reason = rejection.Reason
		return string(rejection.Code)
	}
	for i := 0; p.Trim != nil && i < len(kept); i++ {
		p.Trim(p.State.Record(kept[i].Table, kept[i].ID))
	}
	return Applied
}

func (p *Player) expand() []lens.Conflict {
	t, shown := p.State.Translator(), []lens.Conflict{}
	for _, c := range p.Conflicts {
		for c := range t.Expand(c, p.State) {
			if !t.Merged(&c) {
				shown = append(shown, c)
			}
		}
	}
	return shown
}

func (p *Player) conflicts(step Step) []any {
	if p.shown == nil {
		p.shown = p.expand()
	}
	t := p.State.Translator()
	summarized := t.Summaries(p.State)
	return expr.MapItems(p.shown, func(c lens.Conflict) any {
		if step.Do == Conflicts && c.Kind == lens.Burial {
			lost := lens.Cell{Stamp: c.Lost.Stamp, Set: c.Work[0].Sets[0]}
			return fmt.Sprintf("v%d delete over %s", c.Won.Version, p.label(lost))
		} else if step.Do == Conflicts {
			return fmt.Sprintf("%s over %s", p.label(c.Won), p.label(c.Lost))
		}
		named, ok := t.TranslateConflict(summarized(c.Table, c.ID), c, step.Version)
		if !ok {
			return nil
		}
		return map[string]any{"lost": named.Lost.Set, "won": named.Won.Set}
	})
}

func (p *Player) label(c lens.Cell) any { return label(p.State.Translator().Write(c)) }

// label names a write by its version and its field: "v1 address".
func label(w lens.Write) string { return fmt.Sprintf("v%d %s", w.Version, w.Field) }

func flags(untranslated []lens.Untranslated) map[string]any {
	flagged := map[string]any{}
	for _, u := range untranslated {
		flagged[u.Field] = expr.MapItems(u.Written, func(w lens.Write) any { return map[string]any{label(w): w.Value} })
	}
	return flagged
}

// pick returns the part of doc that has these keys, or all of it if there are none.
func pick(doc map[string]any, keys []string) map[string]any {
	if doc == nil || len(keys) == 0 {
		return doc
	}
	picked := map[string]any{}
	for _, key := range keys {
		if v, ok := doc[key]; ok {
			picked[key] = v
		}
	}
	return picked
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
