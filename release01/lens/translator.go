package lens

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A Translator is a catalog, compiled for reading and writing. What it computes never changes, and it is safe for
// concurrent use.
type Translator struct {
	catalog *schema.Catalog
	// versions is indexed by number. With maps instead, finding a slot got slower as the catalog grew.
	versions  []*version
	extracted []*slot                     // see [Translator.itemSources]
	eras      []era                       // by revision
	below     map[schema.Slot][]childLink // by the parent's table
}

// A version is a [schema.Version], compiled.
type version struct {
	slots []*slot // those that it introduces, by ordinal; nil for a table's
	// shapes has each table under its identity, and the first of a stored table's under that too.
	shapes     map[schema.Slot]*shape
	composites map[string]*composite
	chained    map[schema.Slot]bool // see [Translator.MayChain]
	hides      bool                 // see [Translator.Hides]
	parent     uint32
	rules      map[*slot][]ruling // by origin, for every field that it shows
}

// New compiles the routes and shapes of a catalog.
func New(c *schema.Catalog) (*Translator, error) {
	t := &Translator{catalog: c, versions: make([]*version, c.Latest()+1), eras: erasOf(c, c.Entries()), below: map[schema.Slot][]childLink{}}
	graphs := graphs{}
	for _, v := range c.Versions() {
		if err := t.addSlots(v, graphs); err != nil {
			return nil, fmt.Errorf("version %d: %w", v.Number, err)
		}
	}
	for _, g := range graphs {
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
		t.versions[v.Number].shapes = t.compileShapes(v, graphs)
		t.versions[v.Number].composites = compileComposites(v, t.versions[v.Number].shapes)
		t.versions[v.Number].chained = chainedTables(v)
		t.versions[v.Number].hides = slices.ContainsFunc(slices.Collect(maps.Values(t.versions[v.Number].shapes)), (*shape).hides)
	}
	t.extracted = t.itemSources()
	return t, nil
}

// Catalog returns the catalog that t was compiled from.
func (t *Translator) Catalog() *schema.Catalog { return t.catalog }

// IsLink reports whether some version ties records to their parents by this slot.
func (t *Translator) IsLink(id schema.Slot) bool {
	s := t.slot(id)
	return s != nil && s.link
}

// IsStructure reports whether a slot only says where its record stands: in which parent, or in what order.
func (t *Translator) IsStructure(id schema.Slot) bool {
	s := t.slot(id)
	return s != nil && (s.ties || s.order)
}

// version returns a version, or nil if it is not published.
func (t *Translator) version(number uint32) *version {
	if number >= uint32(len(t.versions)) {
		return nil
	}
	return t.versions[number]
}

// slot returns a slot, or nil if the catalog has no such field.
func (t *Translator) slot(id schema.Slot) *slot {
	if v := t.version(id.Version()); v != nil && id.Ordinal() < len(v.slots) {
		return v.slots[id.Ordinal()]
	}
	return nil
}

// shape returns a table as a version sees it, or nil.
func (t *Translator) shape(version uint32, table schema.Slot) *shape {
	if v := t.version(version); v != nil {
		return v.shapes[table]
	}
	return nil
}

// shapesOf returns all the tables in which a version shows the records stored under a slot.
func (t *Translator) shapesOf(version uint32, stored schema.Slot) []*shape {
	if sh := t.shape(version, stored); sh != nil {
		return sh.siblings
	}
	return nil
}

// addSlots adds the slots and the lenses that v introduces to the graphs of their tables.
func (t *Translator) addSlots(v *schema.Version, graphs graphs) error {
	slots := make([]*slot, len(v.Slots))
	t.versions[v.Number] = &version{slots: slots, parent: v.Parent, rules: map[*slot][]ruling{}}
	for i := range v.Slots {
		def := &v.Slots[i]
		if def.Type.Kind == schema.TableKind {
			continue
		}
		s, err := graphs.of(def.Table).addSlot(schema.MakeSlot(v.Number, i), def)
		if err != nil {
			return fmt.Errorf("the default of %s: %w", def.Name, err)
		}
		slots[i] = s
	}
	for i := range v.Lenses {
		l := &v.Lenses[i]
		consumed, introduced := t.lookUp(l.Consumes), t.lookUp(l.Introduces)
		up, down := &hop{from: consumed, to: introduced}, &hop{from: introduced, to: consumed}
		if err := compileHops(l, up, down); err != nil {
			return fmt.Errorf("lens %d: %w", i+1, err)
		} else if err := t.compileFormer(v.Number, l, up, down); err != nil {
			return fmt.Errorf("lens %d, before an amendment: %w", i+1, err)
		}
		up.findSources(l.Up)
		down.findSources(l.Down)
		consumed[0].graph.addLens(up, down)
		introduced[0].altered = l.Kind == schema.Alter
		for _, s := range introduced {
			s.amendable = l.Kind != schema.Alter || consumed[0].amendable
		}
	}
	return nil
}

func (t *Translator) lookUp(ids []schema.Slot) []*slot {
	slots := make([]*slot, len(ids))
	for i, id := range ids {
		slots[i] = t.slot(id)
	}
	return slots
}
