package migration

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// checkLeaks fails if a file's scopes are unclear, or it gives away what it hides. Package rules fails closed on each of these,
// since a later migration can bring one about, and release 0.4 has stored such files.
func (c *scopeCompiler) checkLeaks(root, rules *node) {
	if !c.rules.HasScopes() {
		return
	}
	c.checkParents(root.get("scopes"))
	for i, n := range itemsOf(root.get("hide")) {
		h := &c.rules.Hide[i]
		hidden := c.catalog.HiddenWith(c.rules, h)
		for _, field := range h.Fields {
			c.checkInputs(n, field, hidden)
		}
		for j := range c.rules.List {
			c.checkVerdicts(rules.items[j], &c.rules.List[j], hidden)
		}
	}
}

func (c *scopeCompiler) checkParents(scopes *node) {
	inheritances, unclear := c.catalog.Inheritances(c.rules)
	for _, slot := range unclear {
		if table := c.version.TableBySlot(slot); table != nil {
			paths := parentPaths(table)
			scopes.fail(fmt.Sprintf("name one, as in `- {collection: %s, with: %s}`", table.Name, paths[0]),
				"%s could go with any of %s, which have different readers", table.Name, strings.Join(paths, ", "))
		}
	}
	for _, in := range inheritances {
		if table := c.version.TableBySlot(in.Table); table != nil && table.List == nil && c.version.IsEntity(in.Parent.Table) {
			scopes.fail(fmt.Sprintf("give %s a scope of its own, which may match %s", table.Name, table.PathOf(in.Parent.Slot)),
				"%s cannot go with %s, since an entity is not stored until somebody writes to it", table.Name, c.version.TableBySlot(in.Parent.Table).Collection())
		}
	}
}

// checkInputs fails if a device could compute a hidden field from others that the file is able to name.
func (c *scopeCompiler) checkInputs(n *node, field schema.Slot, hidden []schema.Slot) {
	var paths []string
	for _, input := range c.catalog.Exposing(c.version, []schema.Slot{field}, hidden) {
		if path := c.catalog.FullPathOf(c.version, input); path != "" {
			paths = append(paths, path)
		}
	}
	if len(paths) > 0 {
		n.fail("hide one of its inputs too, from the same users", "%s starts from %s, so a device would compute it", c.catalog.Slot(field).Name, strings.Join(paths, " and "))
	}
}

// checkVerdicts fails if a rule could judge no edit by somebody from whom some slots are hidden. One that reads the token may tell those users apart.
func (c *scopeCompiler) checkVerdicts(n *node, r *schema.Rule, hidden []schema.Slot) {
	probed := c.catalog.Probed(r, hidden)
	if probed == nil || slices.ContainsFunc(r.Inputs, func(in schema.RuleInput) bool { return in.From == schema.FromToken }) {
		return
	}
	isOwnValue := slices.Equal(r.On, []schema.Action{schema.OnCreate}) && !slices.ContainsFunc(r.Inputs, func(in schema.RuleInput) bool {
		return in.From == schema.FromParent && slices.Contains(hidden, in.Slot)
	})
	if !isOwnValue {
		n.fail("write an `allow` rule that passes or refuses those users by their claims alone",
			"rule %s compares the hidden %s with what a user writes, so its verdicts would give that away", r.Name, c.catalog.FullPathOf(c.version, probed.Slot))
	}
}
