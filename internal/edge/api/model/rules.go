package model

import (
	"encoding/json"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Rules is the rules in force, and the edits that they hold.
type Rules struct {
	Version uint32 `json:"version"` // whose fields they name; 0 if none were ever published
	Source  string `json:"source"`
	Rules   []Rule `json:"rules"`
	// Scopes names the collections that have one. ScopeNotes says what does not fit in those, or may surprise their author.
	Scopes     []string `json:"scopes,omitempty"`
	ScopeNotes []string `json:"scopeNotes,omitempty"`
	// Held counts, by space, the edits that wait for a rule to be mended.
	Held     map[string]int `json:"held"`
	Complete bool           `json:"complete"` // every held edit was counted
}

// A Rule is one of the [Rules].
type Rule struct {
	Name       string   `json:"name"`
	Collection string   `json:"collection"`
	On         []string `json:"on"`
	Misfit     string   `json:"misfit,omitempty"` // why it does not fit the newest version
}

// PublishRules is a request to replace the rules with those in a file.
type PublishRules struct {
	File File `json:"file"`
}

// TryRules is a request to try a rules file on the edits that were applied lately.
type TryRules struct {
	File  File   `json:"file"`
	Space string `json:"space,omitempty"` // only this one
	// Claims gives, by subject, the claims that its token has. The log records only the subject.
	Claims map[string]map[string]any `json:"claims,omitempty"`
	// Admins are the subjects whose tokens are admins'.
	Admins []string `json:"admins,omitempty"`
}

// maxExamples is how many edits a [Trial] shows for each rule.
const maxExamples = 3

// A Trial is what some rules would have made of recent edits, each judged against its record as it was then.
type Trial struct {
	Spaces   int         `json:"spaces"`
	Edits    int         `json:"edits"`
	Rules    []TriedRule `json:"rules"`    // those that would have stopped any
	Complete bool        `json:"complete"` // every shard answered
}

// A TriedRule counts the edits that one rule would have stopped. An edit counts for the first rule that does.
type TriedRule struct {
	Name    string `json:"name"`
	Refused int    `json:"refused"`
	Held    int    `json:"held"`
	// Unknown counts those whose verdict depends on a claim that the request did not give.
	Unknown  int       `json:"unknown"`
	Examples []Stopped `json:"examples"`
}

// Stopped is an edit that a rule would have stopped.
type Stopped struct {
	Space    string    `json:"space"`
	Position uint64    `json:"position"`
	Subject  string    `json:"subject"`
	Version  uint32    `json:"version"`
	Code     lens.Code `json:"code"`
	Reason   string    `json:"reason"`
}

// Count adds to the figures of a rule.
func (t *Trial) Count(more TriedRule) {
	i := slices.IndexFunc(t.Rules, func(r TriedRule) bool { return r.Name == more.Name })
	if i < 0 {
		i, t.Rules = len(t.Rules), append(t.Rules, TriedRule{Name: more.Name, Examples: []Stopped{}})
	}
	r := &t.Rules[i]
	r.Refused, r.Held, r.Unknown = r.Refused+more.Refused, r.Held+more.Held, r.Unknown+more.Unknown
	r.Examples = append(r.Examples, more.Examples[:min(len(more.Examples), maxExamples-len(r.Examples))]...)
}

// AskWhy is a request to explain why a user has or lacks a record.
type AskWhy struct {
	// Claims are those of the user's token. If they list no spaces, it is taken to hold a part of this one.
	Claims json.RawMessage `json:"claims"`
}

// Why is that explanation.
type Why struct {
	Holds     bool     `json:"holds"` // the user's devices do, once they have synced
	MayLookUp bool     `json:"mayLookUp"`
	Reasons   []string `json:"reasons"`
	Hidden    []string `json:"hidden"` // the record's fields that the user does not see, as the newest version names them
}
