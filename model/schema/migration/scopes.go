package migration

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/expr/cel"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A scopeCompiler builds the `scopes` and `hide` of a rules file.
type scopeCompiler struct {
	catalog *schema.Catalog
	version *schema.Version
	rules   *schema.Rules
	bytes   int // of the file's expressions so far
}

func (c *scopeCompiler) compile(root *node) {
	for _, n := range itemsOf(root.get("scopes")) {
		c.rules.Scopes = append(c.rules.Scopes, c.scope(n))
	}
	for _, n := range itemsOf(root.get("hide")) {
		if len(c.rules.Scopes) == 0 {
			n.fail("add `scopes`; `match: all` gives a whole collection", "fields are hidden only in a part of a space, and the file has no scopes")
		}
		c.rules.Hide = append(c.rules.Hide, c.hiding(n))
	}
}

// itemsOf returns the items of a list, which may be absent.
func itemsOf(list *node) []*node {
	if list == nil {
		return nil
	} else if len(list.expect(sequence).items) > schema.MaxRules {
		list.fail("join some of them", "the list has more than %d items", schema.MaxRules)
	}
	return list.items
}

func (c *scopeCompiler) collection(n *node) *ruleCompiler {
	named := &ruleCompiler{catalog: c.catalog, version: c.version}
	named.findTable(n.need("collection: jobs", "collection"))
	return named
}

func (c *scopeCompiler) scope(n *node) schema.Scope {
	n.allow("collection", "match", "until", "lookup", "with")
	table := c.collection(n).table
	s := schema.Scope{Table: table.Identity()}
	switch {
	case table.List != nil:
		n.fail("write the scope for "+c.version.ParentOf(table).Name, "%s is a list, whose items go with the record that holds them", table.Name)
	case table.Part != nil:
		n.fail("write the scope for "+c.version.TableBySlot(table.Slot).Name, "%s is a part of other records, and goes with them", table.Name)
	case slices.ContainsFunc(c.rules.Scopes, func(other schema.Scope) bool { return other.Table == s.Table }):
		n.fail("list all its matches in one", "%s has two scopes", table.Name)
	}
	if with := n.get("with"); with != nil {
		for _, key := range []string{"match", "until", "lookup"} {
			n.refuse(key, "a collection that goes with its parent has that one's scope")
		}
		s.With = parentNamed(with, table)
		return s
	}
	for _, condition := range c.catalog.Conditions(c.version, table) {
		c.refuseJoins(n, condition.Slot)
	}
	if lookUp := n.get("lookup"); lookUp != nil {
		s.LookUp = lookUp.bool()
	}
	if until := n.get("until"); until != nil {
		s.Until = new(c.term(until, table, "until", expr.Timestamp))
	}
	const example = "match: [{record: assignee, token: auth.sub}]"
	match := n.need(example, "match")
	if s.All = match.kind == scalar && match.text == "all"; s.All {
		return s
	} else if match.kind != sequence {
		match.fail("write `match: all`, or a list as in `"+example+"`", "match is neither all nor a list")
	} else if len(match.items) > schema.MaxMatches || len(match.items) == 0 && !s.LookUp {
		match.fail("a side may give a list of values", "a scope has from 1 to %d matches", schema.MaxMatches)
	}
	for _, item := range match.items {
		item.allow("record", "token")
		record := c.term(item.need("record: assignee", "record"), table, "record", expr.Dyn)
		s.Matches = append(s.Matches, schema.Match{Record: record, Token: c.overClaims(item.need("token: auth.sub", "token"), "token", expr.Dyn)})
	}
	return s
}

// parentNamed returns the slot of a table's cascading reference.
func parentNamed(n *node, table *schema.Table) schema.Slot {
	if field := table.Field(n.string()); field != nil {
		if _, ok := table.ParentBy(field.Slot); ok {
			return field.Slot
		}
	}
	n.fail(suggest(n.text, parentPaths(table)), "%s has no reference %q that cascades from another collection", table.Name, n.text)
	return 0
}

func parentPaths(table *schema.Table) (paths []string) {
	for _, field := range table.Fields {
		if _, ok := table.ParentBy(field.Slot); ok {
			paths = append(paths, field.Path)
		}
	}
	return paths
}

func (c *scopeCompiler) expression(n *node, inputs []cel.Input, name string, result expr.Type) *expr.Node {
	if c.bytes += len(n.expect(scalar).text); c.bytes > MaxExpressionBytes {
		n.fail("shorten them", "a file has at most %d bytes of expressions", MaxExpressionBytes)
	}
	return compileExpression(n, inputs, operand{Input: cel.Input{Name: name, Type: result}})
}

func (c *scopeCompiler) overClaims(n *node, name string, result expr.Type) *expr.Node {
	return c.expression(n, []cel.Input{{Name: "auth", Type: expr.Dyn}}, name, result)
}

func (c *scopeCompiler) term(n *node, table *schema.Table, name string, result expr.Type) schema.Term {
	fields := ruleCompiler{catalog: c.catalog}
	fields.offer("id", expr.String, schema.RuleInput{})
	fields.offerFields("", table, schema.FromAfter)
	tree := c.expression(n, fields.names, name, result)
	read := tree.Inputs()
	term := schema.Term{Inputs: []schema.Slot{}, Value: tree.Inside(0, func(i int) *expr.Node { return expr.Input(slices.Index(read, i)) })}
	for _, index := range read {
		term.Inputs = append(term.Inputs, fields.sources[index].Slot)
		c.refuseJoins(n, fields.sources[index].Slot)
	}
	return term
}

func (c *scopeCompiler) refuseJoins(n *node, slot schema.Slot) {
	if slot != 0 && c.catalog.ReadsOtherRecords(slot) {
		n.fail("use a field that the record itself holds", "%s is computed from other records, which a scope cannot read", c.catalog.Slot(slot).Name)
	}
}

func (c *scopeCompiler) hiding(n *node) schema.Hiding {
	n.allow("collection", "fields", "unless")
	named, fields := c.collection(n), n.need("fields: [price]", "fields")
	for _, field := range fields.list() {
		first := len(named.Fields)
		named.addField(field)
		for _, slot := range named.Fields[first:] {
			c.checkHideable(field, named.table, slot)
		}
	}
	if len(named.Fields) == 0 {
		fields.fail("name some, as in `fields: [price]`", "no field is hidden")
	}
	h := schema.Hiding{Table: named.table.Identity(), Fields: named.Fields}
	if unless := n.get("unless"); unless != nil {
		h.Unless = c.overClaims(unless, "unless", expr.Bool)
	}
	return h
}

func (c *scopeCompiler) checkHideable(n *node, table *schema.Table, slot schema.Slot) {
	if table.PathOf(slot) == "" {
		list := c.version.TableBySlot(slot).Name
		n.fail("hide the fields of its items, with `collection: "+list+"`", "%s is a list, which cannot be hidden whole", list)
	} else if need := c.catalog.NeedOf(c.catalog.Revealing(slot)); need != "" {
		n.fail("keep the secret in a field of its own", "%s cannot be hidden, since %s", table.PathOf(slot), need)
	}
}
