package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Shape is a table as one version sees it. Callers must not change it.
type Shape struct {
	*schema.Table
	graph *graph
	Shown []*Field
	// BySlot is all that the version may write: the fields, a list's link and order, and whatever a
	// create may need in order to meet a condition.
	BySlot   map[schema.Slot]*Field
	shown    slotSet    // the slots of fields, and those that a read needs beside them
	formulas []*formula // those on which the fields may depend
	needed   []*Field   // what a create must set
	fills    []Write    // what a create writes to the slots that it leaves out

	conditions []schema.Condition
	tests      *reading // of their slots

	Parent   *Shape   // set if Link is
	Lists    []*Shape // those that appear inside this table's records
	ties     []tie    // the link first
	Siblings []*Shape // all the version's tables of the same records, the whole first
	Whole    *Shape   // the sibling by whose link the server judges an edit

	composite *Composite   // of which it is a source
	implies   []*Composite // the entities to which it refers
}

// A Field is a slot under the name that one version gives it. Callers must not change it.
type Field struct {
	*Slot
	Path   string
	keys   []string         // path, split at its dots
	Merge  schema.MergeRule // the setting that its own version gives it
	hidden bool             // the table does not show it
}

// What a list's link and order are called in a [NamedOp] and in messages.
const (
	parentName   = "parent"
	positionName = "position"
)

func (t *Translator) compileShapes(v *schema.Version) map[schema.Slot]*Shape {
	shapes, siblings := make(map[schema.Slot]*Shape, len(v.Tables)), map[schema.Slot][]*Shape{}
	for i := range v.Tables {
		sh := t.compileShape(v, &v.Tables[i], t.graph(v.Tables[i].Slot))
		shapes[sh.Identity()], siblings[sh.Slot] = sh, append(siblings[sh.Slot], sh)
	}
	for stored, all := range siblings {
		whole := shapes[v.TableBySlot(stored).Identity()]
		shapes[stored], siblings[stored] = whole, append([]*Shape{whole}, slices.DeleteFunc(all, func(sh *Shape) bool { return sh == whole })...)
	}
	for i := range v.Tables {
		sh := shapes[v.Tables[i].Identity()]
		sh.Siblings, sh.Whole = siblings[sh.Slot], shapes[sh.Slot]
		for _, parent := range sh.Parents() {
			sh.ties = append(sh.ties, tie{parent.Slot, shapes[parent.Table]})
			t.addLink(v.Number, sh.Slot, parent)
		}
		if sh.Link != nil {
			sh.Parent = shapes[v.ParentOf(sh.Table).Identity()]
		}
		if sh.List != nil {
			sh.Parent.Lists = append(sh.Parent.Lists, sh)
		}
	}
	return shapes
}

// addLink notes that a version puts the records of a table below others.
func (t *Translator) addLink(version uint32, table schema.Slot, parent schema.Link) {
	s := t.Slot(parent.Slot)
	if !s.IsParentAsOf(version) {
		s.link, s.ties, s.tiedSince = true, true, version
	}
	relate(t.below, parent.Table, schema.Link{Table: table, Slot: parent.Slot})
}

func (t *Translator) compileShape(v *schema.Version, table *schema.Table, g *graph) *Shape {
	sh := &Shape{Table: table, graph: g, BySlot: map[schema.Slot]*Field{}, conditions: t.catalog.Conditions(v, table)}
	var tested, shown []*Slot
	for _, condition := range sh.conditions {
		tested = append(tested, t.Slot(condition.Slot))
	}
	for _, condition := range slices.Backward(table.Where) {
		sh.meet(t.catalog.Formula(condition.Slot), condition.Is)
	}
	for _, f := range table.Fields {
		s := t.Slot(f.Slot)
		sh.Shown, shown = append(sh.Shown, sh.allow(s, f.Path)), append(shown, s)
		s.origin.ruled = s.origin.ruled || f.Merge != ""
		settings := t.versions[v.Number].settings
		sh.BySlot[s.ID].Merge = f.Merge
		settings[s.origin] = append(settings[s.origin], setting{s, f.Merge})
	}
	if table.List != nil {
		sh.allow(t.Slot(table.Link.Slot), parentName)
		if order := sh.allow(t.Slot(table.List.Order), positionName); !order.IsOrderAsOf(v.Number) {
			order.order, order.orderSince = true, v.Number
		}
	}
	if len(table.Where) > 0 {
		sh.allowHidden(v, t.catalog.Slot(table.Slot).Name)
	}
	for _, f := range sh.Shown {
		for _, a := range f.approaches { // a read looks for gaps there
			shown = append(shown, a.From[0], a.To[0])
		}
	}
	all := g.newReading(shown...)
	sh.shown, sh.formulas, sh.tests = all.wanted, all.formulas, g.newReading(tested...)
	t.pin(sh)
	return sh
}

// meet has a create write what makes a condition true, or false.
func (sh *Shape) meet(f *schema.Formula, is bool) {
	constants := f.Else
	if is {
		constants = f.Then
	}
	for _, constant := range constants {
		sh.fills = append(sh.fills, Write{Set: Set{constant.Slot, Encoded(constant.Value)}})
	}
}

// allow lets the version write s, under this path.
func (sh *Shape) allow(s *Slot, path string) *Field {
	f := &Field{Slot: s, Path: path, keys: strings.Split(path, ".")}
	sh.BySlot[s.ID] = f
	if s.Def.Required && s.Def.Default == nil || sh.isListLink(s.ID) {
		sh.needed = append(sh.needed, f)
	} else if sh.Part == nil && s.fills() {
		sh.fills = append(sh.fills, Write{Set: Set{s.ID, s.Fallback}, Fill: true})
	}
	return f
}

// allowHidden lets the version write every other slot that the table had by then. A create needs
// only those that meet the conditions, but an amendment can change which those are, and must not
// make an edit invalid that a device has already made.
func (sh *Shape) allowHidden(v *schema.Version, table string) {
	for _, s := range sh.graph.slots {
		if s.ID.Version() <= v.Number && sh.BySlot[s.ID] == nil {
			path := strings.TrimPrefix(s.Def.Name, table+".")
			sh.BySlot[s.ID] = &Field{Slot: s, Path: path, keys: strings.Split(path, "."), hidden: true}
		}
	}
}

func (sh *Shape) isListLink(id schema.Slot) bool  { return sh.List != nil && id == sh.Link.Slot }
func (sh *Shape) isListOrder(id schema.Slot) bool { return sh.List != nil && id == sh.List.Order }
