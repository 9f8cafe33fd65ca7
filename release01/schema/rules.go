package schema

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// Limits on the rules of a catalog.
const (
	MaxRules        = 256
	MaxMessageBytes = 200
)

// Rules is one rules file, compiled. It replaces all the rules before it. Package rules evaluates it.
type Rules struct {
	// Version is the one whose collections and fields the rules name. They hold for edits of every version.
	Version uint32 `json:"version"`
	List    []Rule `json:"list"`
}

// An Action is what an op does to a record, as the rules' version sees it.
type Action string

// The actions. To restore a record is to create it.
const (
	OnCreate Action = "create"
	OnUpdate Action = "update"
	OnDelete Action = "delete"
	// OnMove is not an op. A move to another space is judged as a delete, unless its collection has a rule on this.
	OnMove Action = "move"
)

// A Rule is a test that some ops on one collection or list must pass.
type Rule struct {
	Name    string   `json:"name"`
	Message string   `json:"message,omitempty"` // for the author of an edit that it refuses
	Table   Slot     `json:"table"`             // an identity: see [Table.Identity]
	On      []Action `json:"on"`
	// Fields, if there are any, limit the rule to ops that change one of them. A list is named by its table.
	Fields []Slot `json:"fields,omitempty"`
	// Valid marks a rule about values, and not about who writes them. It binds admins too.
	Valid  bool        `json:"valid,omitempty"`
	Inputs []RuleInput `json:"inputs"`
	// Claims are those of the token that Test reads by name.
	Claims []string   `json:"claims,omitempty"`
	Test   *expr.Node `json:"test"`
}

// A RuleInput is one input of a rule's test.
type RuleInput struct {
	From RuleSource `json:"from"`
	Slot Slot       `json:"slot,omitempty"`
}

// RuleSource says where the value of a rule's input is.
type RuleSource string

// The sources of a rule's input.
const (
	FromToken    RuleSource = "auth"   // all the claims of the writer's token
	FromRecordID RuleSource = "id"     // the record's id
	FromBefore   RuleSource = "before" // Slot, before the op
	FromAfter    RuleSource = "after"  // Slot, after the op
	FromParent   RuleSource = "parent" // Slot, in the record that this one belongs to
)

// RuleName matches the names that a rule may have.
var RuleName = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

// Rules returns the rules that were published last, or nil if none ever were.
func (c *Catalog) Rules() *Rules { return c.rules }

func (c *Catalog) setRules(number uint32, rules *Rules) error {
	if rules.Version != number || len(rules.List) > MaxRules {
		return errors.New("the rules are for another version, or too many")
	}
	for i := range rules.List {
		if err := checkRule(c.Version(number), &rules.List[i]); err != nil {
			return fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	c.rules = rules
	return nil
}

func checkRule(v *Version, r *Rule) error {
	table := v.TableBySlot(r.Table)
	if table == nil || table.Identity() != r.Table || !RuleName.MatchString(r.Name) || len(r.Message) > MaxMessageBytes {
		return errors.New("its collection, name or message is malformed")
	}
	for _, slot := range r.Fields {
		if table.PathOf(slot) == "" && !slices.ContainsFunc(v.ListsOf(table), func(list *Table) bool { return list.Slot == slot }) {
			return fmt.Errorf("%s has no field %d", table.Name, slot)
		}
	}
	for _, in := range r.Inputs {
		var ok bool
		switch in.From {
		case FromToken, FromRecordID:
			ok = in.Slot == 0
		case FromBefore, FromAfter:
			ok = table.PathOf(in.Slot) != ""
		case FromParent:
			ok = table.Link != nil && v.ParentOf(table).PathOf(in.Slot) != ""
		}
		if !ok {
			return errors.New("an input is malformed")
		}
	}
	return checkExpressions([]*expr.Node{r.Test}, len(r.Inputs), 1, expr.Level)
}

// PathOf returns the path at which t shows a slot, or "".
func (t *Table) PathOf(slot Slot) string {
	for _, f := range t.Fields {
		if f.Slot == slot {
			return f.Path
		}
	}
	return ""
}
