package rules

import (
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// If a rule says `discount <= price`, a few verdicts on discounts give the price. So such a rule cannot read what is hidden from the
// writer, just as it cannot read a value that a lens has failed on. Her edit is held, unless the rest of the test decides it.

const errHidden expr.Failure = "it reads a field that is hidden from this user"

// A Probing has the rules by which one token could search for a hidden value: see [schema.Catalog.Probed].
type Probing struct {
	audience *Audience
	rules    map[*schema.Rule]bool
}

// Probing returns that of the guard's token, or nil if it could search for none. The guard may be nil.
func (g *Guard) Probing() *Probing {
	if g == nil || len(g.Hidden) == 0 {
		return nil
	} else if g.probing == nil {
		catalog := g.scopes.t.Catalog()
		g.probing = &Probing{g.Audience, map[*schema.Rule]bool{}}
		for i := range catalog.Rules().List {
			if r := &catalog.Rules().List[i]; catalog.Probed(r, g.Hidden) != nil {
				g.probing.rules[r] = true
			}
		}
	}
	if len(g.probing.rules) == 0 {
		return nil
	}
	return g.probing
}

// withholds reports whether a rule may not read an input in a version of a record. The values of a new record are its writer's own.
func (p *Probing) withholds(r *rule, in schema.RuleInput, of version) bool {
	return p != nil && p.rules[r.Rule] && p.audience.hides(in.Slot) && !of.created
}
