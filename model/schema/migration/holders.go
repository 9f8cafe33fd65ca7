package migration

import (
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// compileFormerHolders reads a rule's `former_holders`. The rule's test has been compiled.
func (c *ruleCompiler) compileFormerHolders(n *node) {
	if c.Valid {
		n.fail("use it in a rule with `allow`", "a valid rule holds whoever writes")
	}
	n.allow("by", "for", "cut_off")
	former, by := &schema.FormerHolders{}, n.need("by: assignee", "by")
	for i, field := range by.list() {
		slot, isOfParent := c.holderField(field)
		isRead := func(in schema.RuleInput) bool { return in.Slot == slot && (in.From == schema.FromParent) == isOfParent }
		if i > 0 && isOfParent != former.OfParent {
			field.fail("write one rule for each", "the fields must all be the record's own, or all its parent's")
		} else if !slices.ContainsFunc(c.Inputs, isRead) {
			field.fail("name the fields by which the test tells who holds the record", "the rule's test does not read %s", field.text)
		}
		former.By, former.OfParent = append(former.By, slot), isOfParent
	}
	if len(former.By) == 0 {
		by.fail("write it as in `by: assignee`", "no field says who holds the record")
	}
	limit := n.need("for: 168h", "for")
	span, err := time.ParseDuration(limit.text)
	if err != nil || span < time.Second || span > schema.MaxHoldingSeconds*time.Second {
		limit.fail("write a time from 1s to 2160h, such as 168h for a week", "%q is no time for which a former holder can be allowed", limit.text)
	}
	former.Seconds = uint32(span / time.Second)
	if cut := n.get("cut_off"); cut != nil {
		slot, isOfParent := c.holderField(cut)
		if former.CutOff = slot; isOfParent != former.OfParent || slices.Contains(former.By, slot) {
			cut.fail("name another field of the same record as `by`", "%s cannot cut off the former holders", cut.text)
		}
	}
	c.FormerHolders = former
}

// holderField finds a field of the rule's record, or as in `parent.assignee` of its parent.
func (c *ruleCompiler) holderField(n *node) (_ schema.Slot, isOfParent bool) {
	var names []string
	for i, in := range c.sources {
		if name := strings.TrimPrefix(c.names[i].Name, "before."); in.From == schema.FromBefore || in.From == schema.FromParent {
			if names = append(names, name); name == n.string() {
				return in.Slot, in.From == schema.FromParent
			}
		}
	}
	n.fail(suggest(n.text, names), "%s has no field %q in version %d", c.table.Name, n.text, c.version.Number)
	return 0, false
}
