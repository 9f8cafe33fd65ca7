package schema

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// MaxMatches is how many matches one scope may have.
const MaxMatches = 16

// A Scope says which tokens may read the records of one collection, with all that is below them, in a space of which they hold a part.
type Scope struct {
	Table Slot `json:"table"` // an identity: see [Table.Identity]
	// All says that every such token may. Otherwise any one of Matches is enough.
	All     bool    `json:"all,omitempty"`
	Matches []Match `json:"matches,omitempty"`
	// Until, unless it is nil, gives the time at which a record leaves devices, or null.
	Until *Term `json:"until,omitempty"`
	// LookUp lets every such token read any one record of the collection online.
	LookUp bool `json:"lookUp,omitempty"`
	// With, unless it is 0, is the cascading reference whose record the collection goes with. The scope then has nothing else,
	// so a release that does not know this gives the collection to nobody.
	With Slot `json:"with,omitempty"`
}

// A Match holds if its two sides give a value in common. The only input of Token is the token's claims.
type Match struct {
	Record Term       `json:"record"`
	Token  *expr.Node `json:"token"`
}

// A Term is an expression over the fields of one record.
type Term struct {
	// Inputs are the slots that it reads. 0 stands for the record's id.
	Inputs []Slot     `json:"inputs"`
	Value  *expr.Node `json:"value"`
}

// A Hiding keeps some fields of one collection or list from the tokens that hold a part of a space.
type Hiding struct {
	Table  Slot   `json:"table"` // an identity
	Fields []Slot `json:"fields"`
	// Unless, if it is not nil, is true of the claims of a token that sees them all the same.
	Unless *expr.Node `json:"unless,omitempty"`
}

// HasScopes reports whether the rules, which may be nil, say anything about parts of spaces.
func (r *Rules) HasScopes() bool { return r != nil && len(r.Scopes)+len(r.Hide) > 0 }

// Terms returns all of a scope's expressions over records.
func (s *Scope) Terms() (terms []*Term) {
	for i := range s.Matches {
		terms = append(terms, &s.Matches[i].Record)
	}
	if s.Until != nil {
		terms = append(terms, s.Until)
	}
	return terms
}

func checkScopes(v *Version, rules *Rules) error {
	if len(rules.Scopes) > MaxRules || len(rules.Hide) > MaxRules {
		return errors.New("there are too many scopes or hidden fields")
	}
	for i := range rules.Scopes {
		if err := checkScope(v, &rules.Scopes[i]); err != nil {
			return fmt.Errorf("scope %d: %w", i+1, err)
		}
	}
	for i := range rules.Hide {
		if err := checkHiding(v, &rules.Hide[i]); err != nil {
			return fmt.Errorf("hide %d: %w", i+1, err)
		}
	}
	return nil
}

func checkScope(v *Version, s *Scope) error {
	table := v.TableBySlot(s.Table)
	if table == nil || table.Identity() != s.Table || table.List != nil || table.Part != nil {
		return errors.New("its collection is malformed")
	} else if len(s.Matches) > MaxMatches || s.All && len(s.Matches) > 0 {
		return errors.New("it has too many matches")
	} else if _, isParent := table.ParentBy(s.With); s.With != 0 && !isParent {
		return errors.New("its parent is malformed")
	}
	for _, term := range s.Terms() {
		if slices.ContainsFunc(term.Inputs, func(slot Slot) bool { return slot != 0 && table.PathOf(slot) == "" }) {
			return errors.New("an input is malformed")
		} else if err := checkExpressions([]*expr.Node{term.Value}, len(term.Inputs), 1, expr.Level); err != nil {
			return err
		}
	}
	for _, m := range s.Matches {
		if err := checkExpressions([]*expr.Node{m.Token}, 1, 1, expr.Level); err != nil {
			return err
		}
	}
	return nil
}

func checkHiding(v *Version, h *Hiding) error {
	table := v.TableBySlot(h.Table)
	if table == nil || len(h.Fields) == 0 || slices.ContainsFunc(h.Fields, func(slot Slot) bool { return table.PathOf(slot) == "" }) {
		return errors.New("its collection or fields are malformed")
	} else if h.Unless == nil {
		return nil
	}
	return checkExpressions([]*expr.Node{h.Unless}, 1, 1, expr.Level)
}
