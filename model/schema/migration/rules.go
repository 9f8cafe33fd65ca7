package migration

import (
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/expr/cel"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Rules compiles a rules file, which spec/rules.md defines, into the entry that replaces the catalog's rules.
// It reports no change if those are the same rules. The name is for error messages.
func Rules(c *schema.Catalog, name string, data []byte) (entry schema.Entry, changed bool, err error) {
	defer catch(&err, name)
	if at := strings.IndexRune(string(data), utf8.RuneError); at >= 0 { // which is what other encodings become on the way here
		(&node{line: 1 + strings.Count(string(data[:at]), "\n")}).fail("save it as UTF-8", "the file is not UTF-8 text")
	}
	root := parseDocument(data)
	root.allow("version", "rules", "scopes", "hide")
	number := root.need("version: 2", "version")
	v := c.Version(number.number(1))
	if v == nil {
		number.fail("publish its migration first", "version %s is not published", number.text)
	}
	rules, bytes := &schema.Rules{Version: v.Number, List: []schema.Rule{}}, 0
	list := &node{kind: sequence, line: root.line}
	if !root.mentions("scopes", "hide") || root.get("rules") != nil {
		list = root.need(`rules: [{name: depth, collection: jobs, valid: "depth >= 0"}]`, "rules").expect(sequence)
	}
	if len(list.items) > schema.MaxRules {
		list.fail("join some of them with &&", "a file has at most %d rules", schema.MaxRules)
	}
	for _, n := range list.items {
		rc := ruleCompiler{catalog: c, version: v}
		if bytes += len(rc.compile(n).text); bytes > MaxExpressionBytes {
			n.fail("shorten them", "a file has at most %d bytes of expressions", MaxExpressionBytes)
		}
		if slices.ContainsFunc(rules.List, func(r schema.Rule) bool { return r.Name == rc.Name }) {
			n.fail("give each rule its own name", "there are two rules named %q", rc.Name)
		}
		rules.List = append(rules.List, rc.Rule)
	}
	scopes := scopeCompiler{c, v, rules, bytes}
	scopes.compile(root)
	scopes.checkLeaks(root, list)
	checkReach(c, rules, list)
	present, _ := json.Marshal(c.Rules()) // both hold only what JSON can
	if proposed, _ := json.Marshal(rules); string(present) == string(proposed) {
		return schema.Entry{}, false, nil
	}
	return checked(c, schema.Entry{Kind: schema.SetRules, Number: v.Number, Rules: rules, Source: string(data)})
}

// A ruleCompiler builds one rule.
type ruleCompiler struct {
	schema.Rule
	catalog *schema.Catalog
	version *schema.Version
	table   *schema.Table

	// All that the rule's test could read.
	names   []cel.Input
	sources []schema.RuleInput
}

// compile returns the node of the rule's test.
func (c *ruleCompiler) compile(n *node) (test *node) {
	n.allow("name", "collection", "on", "fields", "allow", "valid", "message", "former_holders")
	name := n.need("name: own-jobs", "name")
	if c.Name = name.string(); !schema.RuleName.MatchString(c.Name) {
		name.fail("use up to 64 letters, digits, dots, dashes and underscores", "%q cannot be the name of a rule", c.Name)
	}
	if message := n.get("message"); message != nil {
		if c.Message = message.string(); len(c.Message) > schema.MaxMessageBytes {
			message.fail("shorten it", "a message has at most %d bytes", schema.MaxMessageBytes)
		}
	}
	c.findTable(n.need("collection: jobs", "collection"))
	test, c.Valid = n.need("allow: before.owner == auth.sub", "allow", "valid"), n.get("valid") != nil
	c.compileTest(test)
	if c.Valid {
		n.refuse("on", "a valid rule holds whenever its fields are written")
		n.refuse("fields", "a valid rule holds whenever the fields that it reads are written")
		for _, in := range c.Inputs {
			if in.From == schema.FromAfter {
				c.Fields = append(c.Fields, in.Slot)
			}
		}
	} else if fields := n.get("fields"); fields != nil {
		for _, field := range fields.list() {
			c.addField(field)
		}
	}
	if former := n.get("former_holders"); former != nil {
		c.compileFormerHolders(former)
	}
	c.findActions(n, test)
	return test
}

func (c *ruleCompiler) findTable(n *node) {
	if c.table = c.version.Table(n.string()); c.table == nil {
		var names, sources []string
		for _, t := range c.version.Tables {
			if names = append(names, t.Name); t.Collection() == n.text {
				sources = append(sources, t.Name)
			}
		}
		if len(sources) > 0 {
			n.fail("write the rule for "+strings.Join(sources, " and for "), "%s is not stored, but made from other records", n.text)
		}
		n.fail(suggest(n.text, names), "version %d has no collection %q", c.version.Number, n.text)
	}
	c.Table = c.table.Identity()
}

func (c *ruleCompiler) findActions(n, test *node) {
	if c.On = schema.Actions; c.Valid || len(c.Fields) > 0 {
		c.On = []schema.Action{schema.OnCreate, schema.OnUpdate}
	}
	if on := n.get("on"); on != nil {
		var chosen []schema.Action
		for _, item := range on.list() {
			action := schema.Action(item.string())
			if chosen = append(chosen, action); !slices.Contains(c.On, action) && (action != schema.OnMove || len(c.Fields) > 0) {
				item.fail("use create, update, delete or move; a rule with fields can be on only the first two", "a rule cannot be on %q", item.text)
			}
		}
		if c.On = chosen; len(chosen) == 0 {
			on.fail("write create, update or delete", "the rule is on nothing")
		}
	}
	// A test that reads only a side which is all null for one of its actions is nearly always a mistake.
	reads := func(from schema.RuleSource) bool {
		return slices.ContainsFunc(c.Inputs, func(in schema.RuleInput) bool { return in.From == from })
	}
	switch before, after := reads(schema.FromBefore), reads(schema.FromAfter); {
	case n.get("on") != nil:
	case before && !after:
		test.fail("say when the rule holds, as in `on: [update, delete]`", "a record that is being created has nothing before")
	case after && !before && slices.Contains(c.On, schema.OnDelete):
		test.fail("say when the rule holds, as in `on: [create, update]`", "a record that is being deleted has nothing after")
	}
}

// addField adds the field or the list at a path, or all those in the object there.
func (c *ruleCompiler) addField(n *node) {
	var paths []string
	count := len(c.Fields)
	offer := func(path string, slot schema.Slot) {
		if paths = append(paths, path); path == n.string() || strings.HasPrefix(path, n.text+".") {
			c.Fields = append(c.Fields, slot)
		}
	}
	for _, f := range c.table.Fields {
		offer(f.Path, f.Slot)
	}
	for _, list := range c.version.ListsOf(c.table) {
		offer(list.List.Path, list.Slot)
	}
	if len(c.Fields) == count {
		n.fail(suggest(n.text, paths), "%s has no field %q in version %d", c.table.Name, n.text, c.version.Number)
	}
}

func (c *ruleCompiler) offer(name string, typ expr.Type, source schema.RuleInput) {
	if !slices.ContainsFunc(c.names, func(in cel.Input) bool { return in.Name == name }) {
		c.names, c.sources = append(c.names, cel.Input{Name: name, Type: typ}), append(c.sources, source)
	}
}

func (c *ruleCompiler) offerFields(prefix string, of *schema.Table, from schema.RuleSource) {
	for _, f := range of.Fields {
		c.offer(join(prefix, f.Path), expressionType(c.catalog.Slot(f.Slot).Type), schema.RuleInput{From: from, Slot: f.Slot})
	}
}

func (c *ruleCompiler) compileTest(n *node) {
	c.offer("id", expr.String, schema.RuleInput{From: schema.FromRecordID})
	if c.Valid {
		c.offerFields("", c.table, schema.FromAfter)
	} else {
		c.offer("auth", expr.Dyn, schema.RuleInput{From: schema.FromToken})
		c.offerFields("before", c.table, schema.FromBefore)
		c.offerFields("after", c.table, schema.FromAfter)
	}
	if parent := c.version.ParentOf(c.table); parent != nil {
		c.offerFields("parent", parent, schema.FromParent)
	}
	tree := compileExpression(n.expect(scalar), c.names, operand{Input: cel.Input{Name: c.Name, Type: expr.Bool}})
	read := tree.Inputs()
	c.Inputs = make([]schema.RuleInput, len(read))
	for i, index := range read {
		if c.Inputs[i] = c.sources[index]; c.Inputs[i].From == schema.FromToken {
			c.Claims = tree.KeysOf(index)
		}
	}
	c.Test = tree.Inside(0, func(i int) *expr.Node { return expr.Input(slices.Index(read, i)) })
}
