package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A shape is a table as one version sees it.
type shape struct {
	*schema.Table
	graph  *graph
	fields []*field
	// bySlot is all that the version may write: the fields, a list's link and order, and whatever a
	// create may need in order to meet a condition.
	bySlot   map[schema.Slot]*field
	shown    slotSet    // the slots of fields, and those that a read needs beside them
	formulas []*formula // those on which the fields may depend
	needed   []*field   // what a create must set
	fills    []Set      // what a create writes to the slots that it leaves out

	conditions []schema.Condition
	tests      *reading // of their slots

	parent   *shape   // set if Link is
	lists    []*shape // those that appear inside this table's records
	ties     []tie    // the link first
	siblings []*shape // all the version's tables of the same records, the whole first
	whole    *shape   // the sibling by whose link the server judges an edit

	composite *composite   // of which it is a source
	implies   []*composite // the entities to which it refers
}

// A field is a slot under the name that one version gives it.
type field struct {
	*slot
	path   string
	keys   []string // path, split at its dots
	hidden bool     // the table does not show it
}

// What a list's link and order are called in a [NamedOp] and in messages.
const (
	parentName   = "parent"
	positionName = "position"
)

func (t *Translator) compileShapes(v *schema.Version, graphs graphs) map[schema.Slot]*shape {
	shapes, siblings := make(map[schema.Slot]*shape, len(v.Tables)), map[schema.Slot][]*shape{}
	for i := range v.Tables {
		sh := t.compileShape(v, &v.Tables[i], graphs.of(v.Tables[i].Slot))
		shapes[sh.Identity()], siblings[sh.Slot] = sh, append(siblings[sh.Slot], sh)
	}
	for stored, all := range siblings {
		whole := shapes[v.TableBySlot(stored).Identity()]
		shapes[stored], siblings[stored] = whole, append([]*shape{whole}, slices.DeleteFunc(all, func(sh *shape) bool { return sh == whole })...)
	}
	for i := range v.Tables {
		sh := shapes[v.Tables[i].Identity()]
		sh.siblings, sh.whole = siblings[sh.Slot], shapes[sh.Slot]
		for _, parent := range sh.Parents() {
			sh.ties = append(sh.ties, tie{parent.Slot, shapes[parent.Table]})
			t.addLink(sh.Slot, parent, v.Number)
		}
		if sh.Link != nil {
			sh.parent = shapes[v.ParentOf(sh.Table).Identity()]
		}
		if sh.List != nil {
			sh.parent.lists = append(sh.parent.lists, sh)
		}
	}
	return shapes
}

func (t *Translator) compileShape(v *schema.Version, table *schema.Table, g *graph) *shape {
	sh := &shape{Table: table, graph: g, bySlot: map[schema.Slot]*field{}, conditions: t.catalog.Conditions(v, table)}
	var tested, shown []*slot
	for _, condition := range sh.conditions {
		tested = append(tested, t.slot(condition.Slot))
	}
	for _, condition := range slices.Backward(table.Where) {
		sh.meet(t.catalog.Formula(condition.Slot), condition.Is)
	}
	for _, f := range table.Fields {
		s := t.slot(f.Slot)
		sh.fields, shown = append(sh.fields, sh.allow(s, f.Path)), append(shown, s)
		s.shown, s.origin.ruled = true, s.origin.ruled || f.Merge != ""
		rules := t.versions[v.Number].rules
		rules[s.origin] = append(rules[s.origin], ruling{s, ruleNamed(f.Merge)})
	}
	if table.List != nil {
		sh.allow(t.slot(table.Link.Slot), parentName)
		sh.allow(t.slot(table.List.Order), positionName).order = true
	}
	if len(table.Where) > 0 || slices.ContainsFunc(shown, (*slot).convertsStartedNumber) {
		sh.allowHidden(v, t.catalog.Slot(table.Slot).Name)
	}
	for _, f := range sh.fields {
		for _, a := range f.approaches { // a read looks for gaps there
			shown = append(shown, a[0].from[0], a[0].to[0])
		}
	}
	all := g.newReading(shown...)
	sh.shown, sh.formulas, sh.tests = all.shape.shown, all.formulas, g.newReading(tested...)
	t.pin(sh)
	return sh
}

// meet has a create write what makes a condition true, or false.
func (sh *shape) meet(f *schema.Formula, is bool) {
	constants := f.Else
	if is {
		constants = f.Then
	}
	for _, constant := range constants {
		raw, _ := value.Encode(constant.Value) // the catalog has checked it
		sh.fills = append(sh.fills, Set{Slot: constant.Slot, Value: raw})
	}
}

// allow lets the version write s, under this path.
func (sh *shape) allow(s *slot, path string) *field {
	f := &field{slot: s, path: path, keys: strings.Split(path, ".")}
	sh.bySlot[s.id] = f
	if s.def.Required && s.def.Default == nil || sh.isListLink(s.id) {
		sh.needed = append(sh.needed, f)
	} else if sh.Part == nil && s.fills() {
		sh.fills = append(sh.fills, Set{Slot: s.id, Value: s.fallback, Base: value.MakeDiff(s.fallback, s.fallback)})
	}
	return f
}

// allowHidden lets the version write every other slot that the table had by then. A create needs
// only those that meet the conditions, but an amendment can change which those are, and must not
// make an edit invalid that a device has already made. A server may also have to write a sum in its older units: see aim.go.
func (sh *shape) allowHidden(v *schema.Version, table string) {
	for _, s := range sh.graph.slots {
		if s.id.Version() <= v.Number && sh.bySlot[s.id] == nil {
			path := strings.TrimPrefix(s.def.Name, table+".")
			sh.bySlot[s.id] = &field{slot: s, path: path, keys: strings.Split(path, "."), hidden: true}
		}
	}
}

// excludes reports whether two tables are on different sides of a partition.
func (sh *shape) excludes(other *shape) bool {
	return slices.ContainsFunc(sh.Where, func(c schema.Condition) bool {
		return slices.Contains(other.Where, schema.Condition{Slot: c.Slot, Is: !c.Is})
	})
}

func (sh *shape) isListLink(id schema.Slot) bool  { return sh.List != nil && id == sh.Link.Slot }
func (sh *shape) isListOrder(id schema.Slot) bool { return sh.List != nil && id == sh.List.Order }
