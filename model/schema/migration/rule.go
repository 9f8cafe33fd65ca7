package migration

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// lastWins is what a file calls the empty [schema.MergeRule].
const lastWins = "last"

// ruleNeeds has each rule that a file may name, and the fields that it is for.
var ruleNeeds = map[string]string{
	lastWins: "any field", "text": "a string", "sum": "an int or a number", "set": "an array", "list": "an array",
}

// setRule gives a field the rule that n names, as in `merge: text`. If n is nil it does nothing.
func (c *compiler) setRule(n *node, p place) {
	if n == nil {
		return
	}
	needs, known := ruleNeeds[n.string()]
	if !known {
		n.fail(suggest(n.text, slices.Sorted(maps.Keys(ruleNeeds))), "there is no merge rule %q", n.text)
	}
	rule, slot := schema.MergeRule(n.text), p.table.fields[p.path]
	if n.text == lastWins {
		rule = ""
	}
	if slot == 0 {
		n.fail("give the rule to a field inside it", "%s is an object or a list, whose fields and items merge one by one", p)
	}
	if def := c.def(slot); !rule.Suits(&def.Type) {
		n.fail("choose another rule, or remove it", "merge: %s is for %s, and %s is of type %s", rule, needs, p, def.Type)
	}
	if rule != "" && slot == p.table.link {
		n.fail("remove it", "%s ties each record to its parent, so it cannot merge", p)
	}
	c.rules[slot] = rule
}

// carryRule keeps a field's rule through a lens from one field to one other, such as a change of
// units, unless the step gives another or the new type cannot have it.
func (c *compiler) carryRule(l schema.Lens) {
	if len(l.Consumes) != 1 || len(l.Introduces) != 1 {
		return
	}
	rule, def := c.rules[l.Consumes[0]], c.def(l.Introduces[0])
	if _, given := c.rules[l.Introduces[0]]; !given && rule.Suits(&def.Type) {
		c.rules[l.Introduces[0]] = rule
	}
}
