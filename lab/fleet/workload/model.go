// Package workload makes records and edits for any schema.
//
// Values come from each slot's type, from the lenses that will read it, and from a scenario's hints.
// Every space starts with the same ids, each of which spells its record's index, and a child's
// parent follows from that index. So a device can edit a space that it has never downloaded.
package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Model is the records that one kind of space starts with, and the ways in which each version
// can edit them. It never changes.
type Model struct {
	// Seeder is the version that writes the first records.
	Seeder  *schema.Version
	Records int

	data       scenario.Data
	mix        scenario.Edits
	catalog    *schema.Catalog
	translator *lens.Translator
	stocks     map[schema.Slot]*stock
	links      map[schema.Slot]schema.Slot // the parent's table, for every link of every version
	lensed     map[schema.Slot]bool
	texts      map[schema.Slot]template
	inputs     map[schema.Slot][]schema.Slot // see [Model.inputsOf]
	shapes     map[uint32]*shape
}

// A stock is the records that a table starts with.
type stock struct {
	count      int
	popularity scenario.Choice
}

// A shape is what one version can do.
type shape struct {
	tables    map[schema.Slot]*table
	creatable []*table
	stocked   []*table // those with records, and a field to update
	bySize    scenario.Choice
	arrays    []array // in the stocked tables, if the mix edits items
}

type table struct {
	slot          schema.Slot
	stock         *stock   // nil if it starts empty
	fields        []*field // what a create sets, by slot
	lensed, plain []*field // what an update may set
	arrays        []*field // whose items are edited one by one instead
	filler        *field
}

func (t *table) field(slot schema.Slot) *field {
	return t.fields[slices.IndexFunc(t.fields, func(f *field) bool { return f.slot == slot })]
}

type field struct {
	slot   schema.Slot
	value  maker
	asRows bool        // the version shows its items as a collection, so a create does not set it
	parent schema.Slot // for a link, in place of value: the parent's table
}

// NewModel returns the model of a space with this many records. The catalog must have every
// version that will write.
func NewModel(catalog *schema.Catalog, data scenario.Data, mix scenario.Edits, records int) (*Model, error) {
	m := &Model{
		data: data, mix: mix, catalog: catalog, Seeder: catalog.Version(data.Version),
		stocks: map[schema.Slot]*stock{}, links: map[schema.Slot]schema.Slot{}, lensed: map[schema.Slot]bool{},
		texts: map[schema.Slot]template{}, shapes: map[uint32]*shape{}, inputs: map[schema.Slot][]schema.Slot{},
	}
	if m.Seeder == nil {
		return nil, fmt.Errorf("data.version: version %d is not published", data.Version)
	}
	for _, v := range catalog.Versions() {
		m.study(v)
	}
	var err error
	m.translator, err = lens.New(catalog)
	if err := cmp.Or(err, m.readHints(), m.share(records)); err != nil {
		return nil, err
	}
	for _, v := range catalog.Versions() {
		m.shapes[v.Number] = m.shapeOf(v)
		for _, t := range m.shapes[v.Number].tables {
			for _, f := range t.fields {
				m.inputs[f.slot] = m.inputsOf(f.slot)
			}
		}
	}
	for slot := range m.stocks {
		if m.shapes[data.Version].tables[slot] == nil {
			return nil, fmt.Errorf("data.collections: %s has records, and its parent has none",
				m.Seeder.TableBySlot(slot).Name)
		}
	}
	return m, nil
}

// CanEdit reports whether a version has anything to create or update.
func (m *Model) CanEdit(version uint32) bool {
	return m.shapes[version] != nil && len(m.shapes[version].creatable) > 0
}

func (m *Model) study(v *schema.Version) {
	for _, t := range v.Tables {
		if t.Link != nil {
			m.links[t.Link.Slot] = t.Link.Table
		}
	}
	for i, l := range v.Lenses {
		for _, slot := range slices.Concat(l.Consumes, l.Introduces) {
			m.lensed[slot] = true
			if m.texts[slot] == nil {
				m.texts[slot] = textFor(slot, &v.Lenses[i])
			}
		}
	}
}

// named returns the slots that any version shows at a path.
func (m *Model) named(path string) (slots []schema.Slot) {
	for _, v := range m.catalog.Versions() {
		for _, t := range v.Tables {
			for _, f := range t.Fields {
				if t.Name+"."+f.Path == path && !slices.Contains(slots, f.Slot) {
					slots = append(slots, f.Slot)
				}
			}
		}
	}
	return slots
}

// readHints ignores a hint that names no field, since it may be for a version not published here.
func (m *Model) readHints() error {
	for _, path := range slices.Sorted(maps.Keys(m.data.Hints)) {
		hint, err := parseTemplate(m.data.Hints[path])
		for _, slot := range m.named(path) {
			if err == nil {
				m.texts[slot], err = hint, suits(hint, m.catalog.Slot(slot).Type)
			}
		}
		if err != nil {
			return fmt.Errorf("the hint for %s: %w", path, err)
		}
	}
	return nil
}

func (m *Model) share(records int) error {
	weights, total := m.data.Collections, 0.0
	if len(weights) == 0 {
		weights = scenario.Weights[string]{}
		for _, t := range m.Seeder.Tables {
			weights[t.Name] = 1
		}
	}
	names := slices.Sorted(maps.Keys(weights))
	for _, name := range names {
		total += weights[name]
	}
	for _, name := range names {
		t := m.Seeder.Table(name)
		if t == nil {
			return fmt.Errorf("data.collections: version %d has no %s", m.Seeder.Number, name)
		}
		popularity := make([]float64, max(1, int(math.Round(float64(records)*weights[name]/total))))
		for rank := range popularity {
			popularity[rank] = math.Pow(float64(rank+1), -m.mix.Zipf)
		}
		m.stocks[t.Slot] = &stock{len(popularity), scenario.NewChoice(popularity)}
		m.Records += len(popularity)
	}
	return nil
}

func (m *Model) shapeOf(v *schema.Version) *shape {
	s := &shape{tables: map[schema.Slot]*table{}}
	var sizes []float64
	for i := range v.Tables {
		t := m.tableOf(v, &v.Tables[i])
		if t == nil {
			continue
		}
		s.tables[t.slot], s.creatable = t, append(s.creatable, t)
		if t.stock != nil && len(t.lensed)+len(t.plain) > 0 {
			s.stocked, sizes = append(s.stocked, t), append(sizes, float64(t.stock.count))
			for _, f := range t.arrays {
				s.arrays = append(s.arrays, array{t, f.slot, itemMaker(m.catalog.Slot(f.slot).Type)})
			}
		}
	}
	s.bySize = scenario.NewChoice(sizes)
	return s
}

// tableOf returns nil for a table whose records would have no parent to belong to. It does so too for the items of an
// extracted array, since a write to one of those is a write to the array, in the record that has it.
func (m *Model) tableOf(v *schema.Version, def *schema.Table) *table {
	if holdsRows(def) {
		return nil
	}
	t := &table{slot: def.Slot, stock: m.stocks[def.Slot]}
	extracted := extractedFrom(v, def.Slot)
	slots := slices.Clone(extracted)
	for _, f := range def.Fields {
		slots = append(slots, f.Slot)
	}
	if def.Link != nil {
		slots = append(slots, def.Link.Slot)
	}
	slices.Sort(slots)
	fillers := m.named(m.data.Filler)
	for _, slot := range slices.Compact(slots) {
		f, kind := &field{slot: slot, parent: m.links[slot], asRows: slices.Contains(extracted, slot)}, m.catalog.Slot(slot).Type
		if f.parent != 0 && m.stocks[f.parent] == nil {
			if def.Link != nil && def.Link.Slot == slot {
				return nil
			}
			f.parent = 0 // only another version takes it for a link, so here it is any text
		}
		if t.fields = append(t.fields, f); f.parent != 0 {
			continue
		}
		if f.value = makerOf(kind, m.texts[slot]); m.mix.Items > 0 && items.IsList(kind) {
			t.arrays = append(t.arrays, f)
		} else if m.lensed[slot] {
			t.lensed = append(t.lensed, f)
		} else {
			t.plain = append(t.plain, f)
		}
		spare := m.data.Filler == "" && t.filler == nil && !m.lensed[slot] && m.texts[slot] == nil
		if kind.Kind == schema.String && (spare || slices.Contains(fillers, slot)) {
			t.filler = f
		}
	}
	return t
}

// An id is a letter for how the record came to be, a hash that scatters it, and its index.
const (
	seededMark, createdMark = 's', 'c'
	hashDigits, indexDigits = 9, 6
	idBytes                 = 1 + hashDigits + indexDigits
)

// golden scatters small numbers that are multiplied by it.
const golden = 0x9e3779b97f4a7c15

func seededIndex(id string) int {
	index, _ := strconv.ParseInt(id[1+hashDigits:], 16, 64) // it is a seeded id
	return int(index)
}

func appendSeededID(b []byte, index int) []byte {
	b = appendHex(append(b, seededMark), uint64(index+1)*golden>>(64-4*hashDigits), hashDigits)
	return appendHex(b, uint64(index), indexDigits)
}

func isSeeded(id string) bool { return len(id) == idBytes && id[0] == seededMark }
