package lens

import (
	"fmt"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Translator is a catalog, compiled for reading and writing. What it computes never changes, and it is safe for
// concurrent use.
type Translator struct {
	catalog *schema.Catalog
	// versions is indexed by number. With maps instead, finding a slot got slower as the catalog grew.
	versions []*version
	graphs   map[schema.Slot]*graph        // by stored table
	below    map[schema.Slot][]schema.Link // see [Translator.Below]
	bonds    bonds
	head     uint32
	earlier  sync.Map // by revision: see [Translator.At]
}

// A version is a [schema.Version], compiled.
type version struct {
	slots []*Slot // those that it introduces, by ordinal; nil for a table's
	// shapes has each table under its identity, and the first of a stored table's under that too.
	shapes     map[schema.Slot]*Shape
	composites map[string]*Composite
	parent     uint32
	settings   map[*Slot][]setting // by origin, for every field that it shows
}

// New compiles the routes and shapes of a catalog.
func New(c *schema.Catalog) (*Translator, error) {
	t := &Translator{
		catalog: c, versions: make([]*version, c.Latest()+1), head: c.Head(), bonds: bondsOf(c),
		graphs: map[schema.Slot]*graph{}, below: map[schema.Slot][]schema.Link{},
	}
	for _, v := range c.Versions() {
		if err := t.addSlots(v); err != nil {
			return nil, fmt.Errorf("version %d: %w", v.Number, err)
		}
	}
	for _, g := range t.graphs {
		g.compile()
	}
	for _, v := range c.Versions() {
		for i := range v.Formulas {
			if err := t.addFormula(&v.Formulas[i]); err != nil {
				return nil, fmt.Errorf("version %d: %w", v.Number, err)
			}
		}
	}
	for _, v := range c.Versions() {
		t.versions[v.Number].shapes = t.compileShapes(v)
		t.versions[v.Number].composites = compileComposites(v, t.versions[v.Number].shapes)
	}
	t.findUses()
	return t, nil
}

// Catalog returns the catalog that t was compiled from.
func (t *Translator) Catalog() *schema.Catalog { return t.catalog }

// IsLink reports whether some version ties records to their parents by this slot.
func (t *Translator) IsLink(id schema.Slot) bool {
	s := t.Slot(id)
	return s != nil && s.link
}

// IsStructure reports whether a slot only says where its record stands: in which parent, or in what order.
func (t *Translator) IsStructure(id schema.Slot) bool {
	s := t.Slot(id)
	return s != nil && (s.ties || s.order)
}

// Below returns the ways in which any version puts records below those of a stored table. Each has the
// children's table, and the slot that holds their parent's id. [Translator.BoundBelow] has those that still bind.
func (t *Translator) Below(table schema.Slot) []schema.Link { return t.below[table] }

// IsPublished reports whether the catalog has a version.
func (t *Translator) IsPublished(version uint32) bool { return t.version(version) != nil }

// version returns a version, or nil if it is not published.
func (t *Translator) version(number uint32) *version {
	if number >= uint32(len(t.versions)) {
		return nil
	}
	return t.versions[number]
}

// Slot returns a slot, or nil if the catalog has no such field.
func (t *Translator) Slot(id schema.Slot) *Slot {
	if v := t.version(id.Version()); v != nil && id.Ordinal() < len(v.slots) {
		return v.slots[id.Ordinal()]
	}
	return nil
}

// Slots returns every slot that the records of a stored table have had, by [Slot.Index]. The caller must not change the result.
func (t *Translator) Slots(table schema.Slot) []*Slot {
	if g := t.graphs[table]; g != nil {
		return g.slots
	}
	return nil
}

// Shape returns a table as a version sees it, or nil.
func (t *Translator) Shape(version uint32, table schema.Slot) *Shape {
	if v := t.version(version); v != nil {
		return v.shapes[table]
	}
	return nil
}

// shapesOf returns all the tables in which a version shows the records stored under a slot.
func (t *Translator) shapesOf(version uint32, stored schema.Slot) []*Shape {
	if sh := t.Shape(version, stored); sh != nil {
		return sh.Siblings
	}
	return nil
}

// ShapeNamed returns the table that has this name in a version, or nil.
func (t *Translator) ShapeNamed(version uint32, name string) *Shape {
	if v := t.catalog.Version(version); v != nil {
		if table := v.Table(name); table != nil {
			return t.Shape(version, table.Identity())
		}
	}
	return nil
}

// addSlots adds the slots and the lenses that v introduces to the graphs of their tables.
func (t *Translator) addSlots(v *schema.Version) error {
	slots := make([]*Slot, len(v.Slots))
	t.versions[v.Number] = &version{slots: slots, parent: v.Parent, settings: map[*Slot][]setting{}}
	for i := range v.Slots {
		def := &v.Slots[i]
		if def.Type.Kind == schema.TableKind {
			t.graph(schema.MakeSlot(v.Number, i))
			continue
		}
		s, err := t.graph(def.Table).addSlot(t.catalog, schema.MakeSlot(v.Number, i), def)
		if err != nil {
			return fmt.Errorf("the default of %s: %w", def.Name, err)
		}
		slots[i] = s
	}
	for i := range v.Lenses {
		l := &v.Lenses[i]
		consumed, introduced := t.lookUp(l.Consumes), t.lookUp(l.Introduces)
		up, down := &Hop{Lens: l, Up: true, From: consumed, To: introduced}, &Hop{Lens: l, From: introduced, To: consumed}
		if err := compileHops(l, up, down); err != nil {
			return fmt.Errorf("lens %d: %w", i+1, err)
		}
		up.findReads(l.Up)
		down.findReads(l.Down)
		consumed[0].graph.addLens(up, down)
		introduced[0].altered = l.Kind == schema.Alter
		for _, s := range introduced {
			s.amendable = l.Kind != schema.Alter || consumed[0].amendable
		}
	}
	return nil
}

// graph returns the graph of a stored table, which it adds if t has none yet.
func (t *Translator) graph(table schema.Slot) *graph {
	if t.graphs[table] == nil {
		t.graphs[table] = &graph{}
	}
	return t.graphs[table]
}

func (t *Translator) lookUp(ids []schema.Slot) []*Slot {
	slots := make([]*Slot, len(ids))
	for i, id := range ids {
		slots[i] = t.Slot(id)
	}
	return slots
}
