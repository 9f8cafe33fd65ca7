package migration

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A stepKind is one verb of the format.
type stepKind struct {
	// run carries out a step. The subject is the value of the verb itself.
	run  func(c *compiler, step, subject *node)
	keys []string // what else the step may say
}

var stepKinds = map[string]stepKind{
	"create":    {(*compiler).create, []string{"fields"}},
	"drop":      {(*compiler).drop, nil},
	"add":       {(*compiler).add, append([]string{"from", "join", "key"}, specKeys...)},
	"alter":     {(*compiler).alter, alterKeys},
	"remove":    {(*compiler).remove, []string{"key"}},
	"restore":   {(*compiler).restore, []string{"from", "to"}},
	"rename":    {(*compiler).rename, []string{"to"}},
	"extract":   {(*compiler).extract, []string{"into", "parent", "position", "fields", "key", "reference"}},
	"filter":    {(*compiler).filter, []string{"where", "join", "set", "for"}},
	"partition": {(*compiler).partition, []string{"into", "where", "join", "set", "otherwise"}},
	"union":     {(*compiler).union, []string{"into", "by"}},
	"embed":     {(*compiler).embed, []string{"into", "parent"}},
	"split":     {(*compiler).split, []string{"into", "separator", "pattern", "format", "rest"}},
	"merge": {(*compiler).merge, []string{"from", "into", "separator", "pattern",
		"format", "rest", "required", "default"}},
	"enum":    {(*compiler).enum, []string{"values", "fallback", "into", "required", "default"}},
	"wrap":    {(*compiler).wrap, []string{"into", "required", "default", "merge"}},
	"unwrap":  {(*compiler).unwrap, []string{"into", "field", "required", "default", "merge"}},
	"convert": {(*compiler).convert, []string{"from", "to", "up", "down"}},
}

// A compiler runs the steps of one file.
type compiler struct {
	*shape
	catalog *schema.Catalog
	history *schema.History
	// version collects slots and lenses in the order of the steps, until finish sorts them.
	version *schema.Version
	older   map[uint32]*shape // the shapes that restore has looked at

	expressionBytes int // compiled so far
}

// Compile returns the version that f means, given the catalog that holds its parent. It does not
// ask whether that version may be published; [Publish] does.
func Compile(catalog *schema.Catalog, f File) (v *schema.Version, err error) {
	parent := catalog.Version(f.Parent)
	if parent == nil && (f.Parent != 0 || catalog.Latest() != 0 && catalog.Version(f.Version) == nil) {
		return nil, f.errorAt(f.parentLine,
			fmt.Sprintf("publish the versions in order, or write `parent: %d`", catalog.Head()),
			"its parent, version %d, is not published", f.Parent)
	}
	defer catch(&err, f.Name)
	c := &compiler{
		shape:   newShape(parent),
		catalog: catalog,
		history: catalog.History(f.Version, f.Parent),
		version: &schema.Version{Number: f.Version, Parent: f.Parent, Description: f.Description},
		older:   map[uint32]*shape{},
	}
	for i, step := range f.steps {
		c.run(i+1, step)
	}
	return c.finish(), nil
}

func (c *compiler) run(number int, step *node) {
	label := fmt.Sprintf("step %d", number)
	defer func() {
		if r := recover(); r != nil {
			if e, ok := r.(*Error); ok {
				e.Step = label
			}
			panic(r)
		}
	}()
	verb := verbOf(step)
	kind, subject := stepKinds[verb], step.need(verb+": inspections.title", verb)
	label += " (" + strings.TrimSpace(verb+" "+subject.text) + ")"
	step.allow(slices.Concat([]string{verb, "description"}, kind.keys)...)
	for _, c.focus = range c.foci(verb, subject) {
		kind.run(c, step, subject)
	}
	c.focus = nil
	if c.visits > MaxVisits {
		step.fail("spread the steps over several versions", "the steps so far are too much work for one version")
	}
}

// verbOf returns the key that says what a step does. A word can be a verb and also a key of another
// verb, and is then the key where both are present.
func verbOf(step *node) (verb string) {
	for key := range step.pairs {
		takesIt := func(other *node) bool { return other != key && slices.Contains(stepKinds[other.text].keys, key.text) }
		if _, ok := stepKinds[key.text]; !ok || slices.ContainsFunc(step.keys, takesIt) {
			continue
		} else if verb != "" {
			key.fail("start each step with a dash", "one step cannot both %s and %s", verb, key.text)
		}
		verb = key.text
	}
	if verb == "" && len(step.keys) == 0 {
		step.fail("remove it", "the step is empty")
	} else if verb == "" {
		first := step.keys[0].text
		step.fail(suggest(first, slices.Collect(maps.Keys(stepKinds))), "unknown step %q", first)
	}
	return verb
}

// place returns the place that the full path in n names. Nothing need be there yet.
func (c *compiler) place(n *node) place {
	p := c.locate(n.string())
	if p.table == nil {
		name, _, _ := strings.Cut(n.text, ".")
		var names []string
		for _, t := range c.tables {
			if !t.list {
				names = append(names, t.name)
			}
		}
		n.fail(suggest(name, names), "there is no collection %q", name)
	}
	if strings.HasSuffix(n.text, ".") {
		n.fail("remove the last dot, or put a field's name after it", "%q is not a path", n.text)
	}
	return p
}

// target returns the place for something new, which n names relative to outer or by its full path.
// Dots make objects, so `assets.depth` could quietly make an object where its author meant the
// collection assets. That is refused, unless the object is there already.
func (c *compiler) target(n *node, outer place) place {
	first, _, nested := strings.Cut(n.string(), ".")
	if !nested || c.collection(first) == nil || c.has(outer.child(first)) {
		return outer.child(n.text)
	}
	if rest, ok := strings.CutPrefix(n.text, outer.table.fullName()+"."); ok {
		return place{outer.table, rest}
	}
	n.fail(fmt.Sprintf("a field stays in its own record; for an object of that name, write %s", outer.child(n.text)),
		"%s is a collection, and %s is not in the records of %s", first, n.text, outer.table.fullName())
	return place{}
}

// existing returns p, and fails, blaming n, unless a field, an object or a list is there.
func (c *compiler) existing(n *node, p place) place {
	if p.path == "" {
		n.fail(fmt.Sprintf("name one of its fields, as in %s.title", p), "%s is a whole collection", p)
	}
	if in, _, ok := c.itemField(n.at(p.String())); ok && p.table.is(schema.Items) {
		n.fail("use add, remove, rename or convert there", "%s was extracted from an array, and is still stored in one, so this step cannot apply to %s", p.table.fullName(), p)
	} else if ok {
		n.fail("use add, remove, rename or convert there", "%s is in the items of %s, which is one value", p, in.field)
	}
	if !c.has(p) {
		n.fail(suggest(p.path, c.paths(p.table)), "%s has no field %q", p.table.fullName(), p.path)
	}
	return p
}

// newSlot introduces a slot, under a number that lasts until finish.
func (c *compiler) newSlot(n *node, def schema.SlotDef) schema.Slot {
	if len(c.version.Slots) == schema.MaxSlots {
		n.fail("spread the steps over several versions", "one version may introduce %d fields", schema.MaxSlots)
	}
	slot := schema.MakeSlot(c.version.Number, len(c.version.Slots))
	if def.Type.Kind == schema.TableKind {
		def.Table = slot
	}
	c.version.Slots = append(c.version.Slots, def)
	return slot
}

// hiddenSlot introduces a slot that no shape shows as a field. Its name cannot be a field's.
func (c *compiler) hiddenSlot(n *node, p place, role string, def schema.SlotDef) schema.Slot {
	def.Name, def.Table = fmt.Sprintf("%s (%s)", p, role), p.table.slot
	return c.newSlot(n, def)
}

// newField introduces a slot and shows it at p.
func (c *compiler) newField(n *node, p place, def schema.SlotDef) schema.Slot {
	c.claim(n, p)
	def.Name, def.Table = p.String(), p.table.slot
	p.table.fields[p.path] = c.newSlot(n, def)
	return p.table.fields[p.path]
}

func (c *compiler) isNew(slot schema.Slot) bool { return slot.Version() == c.version.Number }

func (c *compiler) def(slot schema.Slot) schema.SlotDef {
	if c.isNew(slot) {
		return c.version.Slots[slot.Ordinal()]
	}
	return *c.catalog.Slot(slot)
}

// finish puts slots, tables and lenses in orders that do not depend on how the file was laid out.
func (c *compiler) finish() *schema.Version {
	v := c.version
	renumber := c.sortSlots()
	v.Tables = c.export(renumber)
	for i := range v.Slots {
		v.Slots[i].Table = renumber(v.Slots[i].Table)
	}
	for _, l := range v.Lenses {
		for _, slots := range [][]schema.Slot{l.Consumes, l.Introduces} {
			for i := range slots {
				slots[i] = renumber(slots[i])
			}
		}
		for _, expression := range l.Expressions() {
			v.Level = max(v.Level, expression.Level())
		}
	}
	for i := range v.Formulas {
		renumberFormula(&v.Formulas[i], renumber)
		v.Level = max(v.Level, v.Formulas[i].Value.Level())
	}
	for i := range v.Narrows {
		v.Narrows[i] = renumber(v.Narrows[i])
	}
	v.Lenses = sortLenses(v.Lenses)
	v.Fingerprint = c.catalog.Fingerprint(v)
	return v
}

// sortSlots sorts the new slots by name, with [schema.Version.ItemMemories] last, and returns what that does to a slot's
// number. Two steps that introduce one name cannot be swapped, so the order of the steps may settle ties.
func (c *compiler) sortSlots() (renumber func(schema.Slot) schema.Slot) {
	defs := c.version.Slots
	order := make([]int, len(defs))
	for i := range order {
		order[i] = i
	}
	ranks := make([]int, len(defs))
	for _, memory := range c.version.ItemMemories() {
		ranks[memory.Ordinal()] = 1
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Or(ranks[a]-ranks[b], cmp.Compare(defs[a].Name, defs[b].Name)) })

	ordinals := make([]int, len(defs))
	c.version.Slots = make([]schema.SlotDef, len(defs))
	for ordinal, i := range order {
		ordinals[i], c.version.Slots[ordinal] = ordinal, defs[i]
	}
	return func(slot schema.Slot) schema.Slot {
		if c.isNew(slot) {
			return schema.MakeSlot(c.version.Number, ordinals[slot.Ordinal()])
		}
		return slot
	}
}

// sortLenses orders lenses by the longest chain of lenses that feeds each, which keeps every one
// after those it depends on, and then by the lowest slot that each introduces.
func sortLenses(lenses []schema.Lens) []schema.Lens {
	chain := map[schema.Slot]int{}
	for _, l := range lenses {
		longest := 0
		for _, slot := range l.Consumes {
			longest = max(longest, chain[slot])
		}
		for _, slot := range l.Introduces {
			chain[slot] = longest + 1
		}
	}
	sorted := append([]schema.Lens{}, lenses...) // never nil, so that its JSON is a list
	slices.SortFunc(sorted, func(a, b schema.Lens) int {
		first, second := slices.Min(a.Introduces), slices.Min(b.Introduces)
		return cmp.Or(cmp.Compare(chain[first], chain[second]), cmp.Compare(first, second))
	})
	return sorted
}
