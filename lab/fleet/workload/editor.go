package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// seedEditBytes is about how large one edit of the seed is.
	seedEditBytes  = 24 << 10
	maxSeedRecords = 64 // in one edit
	// maxRecordGrowth is the most that a record exceeds the mean size by, so that an edit of the seed fits.
	maxRecordGrowth = 32
	// pickTries bounds the search for a record that the device does not know to be deleted.
	pickTries = 8
	// revisit is the chance that an update is to the record that the device has just created.
	revisit = 0.5
)

// Edition rises whenever a space's first records come to be made differently.
const Edition = 2

var deletion = lens.Write{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.True}, Base: value.MakeDiff(lens.False, lens.True)}

// An Editor makes edits. It reuses its memory, so it serves one goroutine, and each edit is good
// until the next.
type Editor struct {
	Rand *rand.Rand

	source *rand.PCG
	// spare is for draws that depend on what a device sees, so that those change no later edit.
	spare   *rand.Rand
	edit    wire.Edit
	cursor  lens.Cursor // of its ops
	writes  []lens.Write
	scratch []byte // ids and values

	seeder *Editor // makes first records again
	record lens.Record
	cells  []byte // of that record
	needed []schema.Slot
}

// NewEditor returns an editor.
func NewEditor() *Editor {
	source := new(rand.PCG)
	return &Editor{Rand: rand.New(source), source: source, spare: rand.New(rand.NewPCG(0, 0))}
}

// Reseed makes what follows depend on these two numbers alone.
func (e *Editor) Reseed(seed, stream uint64) {
	e.source.Seed(seed, stream)
	e.spare = rand.New(rand.NewPCG(^seed, stream))
}

// Next makes one edit of the model's mix. The version must be one that [Model.CanEdit].
func (e *Editor) Next(h *Hand) *wire.Edit {
	e.begin(h)
	mix, s := h.Model.mix, h.Model.shapes[h.version]
	switch roll := e.Rand.Float64(); {
	case roll < mix.Create || len(s.stocked) == 0:
		e.createFresh(h, s.creatable[e.Rand.IntN(len(s.creatable))])
	case roll < mix.Create+mix.Delete:
		t := s.stocked[s.bySize.Pick(e.Rand)]
		id := e.pick(h, t.slot, func() int { return e.Rand.IntN(t.stock.count) })
		e.writes = append(e.writes, deletion)
		e.add(t, id, 0)
		e.ground(h, nil, 0)
	case roll < mix.Create+mix.Delete+mix.Items && len(s.arrays) > 0 && h.Memory != nil:
		e.editItem(h, s.arrays[e.Rand.IntN(len(s.arrays))])
	case h.created != nil && e.Rand.Float64() < revisit:
		e.update(h, h.created.table, h.created.id)
		e.ground(h, h.created, mix.Corrections)
		h.created = nil
	default:
		t := s.stocked[s.bySize.Pick(e.Rand)]
		e.update(h, t, e.pick(h, t.slot, func() int { return e.choose(h, t.stock) }))
		e.ground(h, nil, mix.Corrections)
	}
	return &e.edit
}

// Invalid makes an update that sets a field to a value of the wrong type, if the mix has such edits
// and this is to be one. Otherwise it returns nil.
func (e *Editor) Invalid(h *Hand) *wire.Edit {
	s := h.Model.shapes[h.version]
	if share := h.Model.mix.Invalid; share == 0 || len(s.stocked) == 0 || e.Rand.Float64() >= share {
		return nil
	}
	e.reset()
	e.cursor = h.cursor
	t := s.stocked[s.bySize.Pick(e.Rand)]
	e.update(h, t, e.seededID(e.Rand.IntN(t.stock.count)))
	var wrong any = true
	switch h.Model.catalog.Slot(e.writes[0].Slot).Type.Kind {
	case schema.Bool:
		wrong = "yes"
	case schema.JSON: // no value is wrong for it
		return nil
	}
	e.writes[0].Value = e.value(func(b []byte, _ *rand.Rand) []byte {
		b, _ = value.Append(b, wrong) // both are values
		return b
	})
	e.count(h)
	return &e.edit
}

// Attach makes an update that writes a file's reference: to a field of type file if the version has one, and
// otherwise to a filler. It returns nil if the version has neither.
func (e *Editor) Attach(h *Hand, ref string) *wire.Edit {
	var t *table
	var f *field
	for _, each := range h.Model.shapes[h.version].stocked {
		for _, candidate := range slices.Concat(each.plain, each.lensed) {
			if h.Model.catalog.Slot(candidate.slot).Type.Kind == schema.File || f == nil && candidate == each.filler {
				t, f = each, candidate
			}
		}
	}
	if f == nil {
		return nil
	}
	e.begin(h)
	id := e.pick(h, t.slot, func() int { return e.Rand.IntN(t.stock.count) })
	text := e.value(func(b []byte, _ *rand.Rand) []byte { return frameText(append(b, ref...), len(b)) })
	e.writes = append(e.writes, lens.Write{Set: lens.Set{Slot: f.slot, Value: text}})
	e.add(t, id, 0)
	e.ground(h, nil, 0)
	return &e.edit
}

// MainTable returns the first table that starts with records, as the seeder sees it.
func (m *Model) MainTable() *schema.Table {
	return m.Seeder.TableBySlot(m.shapes[m.Seeder.Number].stocked[0].slot)
}

// Overwrite makes an update to a record of the main table of which the hand knows no values. It returns nil if the version has no field for that.
func (e *Editor) Overwrite(h *Hand, id string) *wire.Edit {
	t := h.Model.shapes[h.version].tables[h.Model.MainTable().Slot]
	if t == nil || len(t.plain) == 0 {
		return nil
	}
	f := t.plain[e.Rand.IntN(len(t.plain))]
	e.begin(h)
	e.writes = append(e.writes, lens.Write{Set: lens.Set{Slot: f.slot, Value: e.value(f.value)}})
	e.add(t, id, 0)
	return &e.edit
}

// SeedEdits is how many edits write the first records of a space.
func (m *Model) SeedEdits() uint64 {
	return uint64((m.Records + m.perSeedEdit() - 1) / m.perSeedEdit())
}

// SeededBy returns how many records the first few edits of the seed write.
func (m *Model) SeededBy(edits uint64) int { return min(int(edits)*m.perSeedEdit(), m.Records) }

func (m *Model) perSeedEdit() int {
	return min(max(seedEditBytes/max(m.data.RecordBytes, 1), 1), maxSeedRecords)
}

// Seed makes edit number seq of the seed of a space, counting from 1. Parents come before their children.
func (e *Editor) Seed(m *Model, space string, seq uint64) *wire.Edit {
	e.reset()
	index := int(seq-1) * m.perSeedEdit()
	for _, t := range m.shapes[m.Seeder.Number].creatable {
		if t.stock == nil {
			continue
		}
		for ; index < t.stock.count && len(e.edit.Ops) < m.perSeedEdit(); index++ {
			e.seedRecord(m, xxh3.HashString(space), t, index, nil)
		}
		if index -= t.stock.count; index < 0 {
			break
		}
	}
	return &e.edit
}

// seedRecord adds the create of one of a space's first records. It depends on nothing but its arguments.
// Each field has random numbers of its own, so the create can be limited to some slots, unless those are nil.
func (e *Editor) seedRecord(m *Model, space uint64, t *table, index int, only []schema.Slot) {
	e.create(m, t, e.seededID(index), only, func(f *field) string {
		if e.source.Seed(space+uint64(f.slot)*golden, uint64(index+1)*golden); f.parent == 0 {
			return ""
		}
		return e.seededID(index % m.stocks[f.parent].count)
	})
}

func (e *Editor) reset() {
	e.edit.Time, e.edit.Ops, e.cursor, e.writes, e.scratch = 0, e.edit.Ops[:0], lens.Cursor{}, e.writes[:0], e.scratch[:0]
}

// begin starts a device's next edit.
func (e *Editor) begin(h *Hand) {
	e.reset()
	e.cursor = h.cursor
	e.count(h)
}

// count gives the edit its number and its time.
func (e *Editor) count(h *Hand) {
	h.made, h.last.Seq, e.edit.Time = h.made+1, h.last.Seq+1, uint64(time.Now().UnixMilli())
}

// add adds an op, whose writes are those from first on.
func (e *Editor) add(t *table, id string, first int) *lens.Op {
	key := lens.Key{Table: t.slot, ID: id}
	e.edit.Ops = append(e.edit.Ops, lens.Op{Address: lens.Address{Key: key}, Writes: e.writes[first:], Seen: lens.Sight{Cursor: e.cursor}})
	return &e.edit.Ops[len(e.edit.Ops)-1]
}

func (e *Editor) choose(h *Hand, from *stock) int {
	if h.Model.mix.InTurn {
		h.turn++
		return h.turn % from.count
	}
	return from.popularity.Pick(e.Rand)
}

func (e *Editor) pick(h *Hand, table schema.Slot, index func() int) (id string) {
	for range pickTries {
		if id = e.seededID(index()); !h.Gone(lens.Key{Table: table, ID: id}) {
			break
		}
	}
	return id
}

func (e *Editor) seededID(index int) string {
	e.scratch = appendSeededID(e.scratch, index)
	return wire.Freeze(e.scratch[len(e.scratch)-idBytes:])
}

// value returns what a maker appends to the scratch.
func (e *Editor) value(next maker) value.Raw {
	start := len(e.scratch)
	e.scratch = next(e.scratch, e.Rand)
	return value.Raw(wire.Freeze(e.scratch[start:]))
}

func (e *Editor) update(h *Hand, t *table, id string) {
	mix := h.Model.mix
	from := t.plain
	// Every create touches lenses too, so updates make up only the rest of the share.
	if len(from) == 0 || len(t.lensed) > 0 && e.Rand.Float64()*(1-mix.Create-mix.Delete-mix.Items) < mix.Lensed-mix.Create {
		from = t.lensed
	}
	first := e.Rand.IntN(len(from))
	for i := range min(mix.Fields, len(from)) {
		f := from[(first+i)%len(from)]
		e.writes = append(e.writes, lens.Write{Set: lens.Set{Slot: f.slot, Value: e.value(f.value)}})
	}
	slices.SortFunc(e.writes, func(a, b lens.Write) int { return cmp.Compare(a.Slot, b.Slot) })
	e.add(t, id, 0)
}

func (e *Editor) createFresh(h *Hand, t *table) {
	id := string(appendHex([]byte{createdMark}, rand.Uint64(), idBytes-1)) // not seeded: each run's are new
	e.create(h.Model, t, id, nil, func(f *field) string {
		if f.parent == 0 {
			return ""
		}
		return e.pick(h, f.parent, func() int { return e.choose(h, h.Model.stocks[f.parent]) })
	})
	// Only a record with no parent is revisited.
	updatable := len(t.lensed) + len(t.plain)
	if h.created = nil; updatable > 0 && updatable+len(t.arrays) == len(t.fields) {
		key := lens.OpKey{Writer: h.last.Writer, Seq: h.last.Seq}
		h.created = &creation{table: t, id: id, key: key, index: h.made - 1, cursor: h.cursor}
		for _, w := range e.writes {
			h.created.writes = append(h.created.writes, lens.Write{Set: cloneSet(w.Set)})
		}
	}
}

// create adds a create, with only some slots unless those are nil. It calls begin before each field, which returns the parent for a link.
func (e *Editor) create(m *Model, t *table, id string, only []schema.Slot, begin func(*field) (parent string)) {
	wants := func(f *field) bool { return only == nil || slices.Contains(only, f.slot) }
	fills := t.filler != nil && wants(t.filler) // which takes the sizes of all the others
	first, size, filler := len(e.writes), len(id), -1
	for _, f := range t.fields {
		if f.asRows || !fills && !wants(f) {
			continue
		}
		set := lens.Set{Slot: f.slot}
		switch parent := begin(f); {
		case f.parent != 0:
			set.Value = e.value(func(b []byte, _ *rand.Rand) []byte { return frameText(append(b, parent...), len(b)) })
		case f == t.filler:
			filler = len(e.writes)
		default:
			set.Value = e.value(f.value)
		}
		if size += len(set.Value); !wants(f) {
			continue
		}
		if s := m.translator.Slot(f.slot); s.HasItems() {
			set.Value = encode(items.Derive(s.Def.Type, set.Value.Decode()))
		}
		e.writes = append(e.writes, lens.Write{Set: set})
	}
	if filler >= 0 {
		begin(t.filler)
		e.writes[filler].Value = e.value(func(b []byte, rng *rand.Rand) []byte {
			start, total := len(b), m.recordBytes(rng)
			for b = word(b, rng); len(b)-start < total-size; {
				b = word(append(b, ' '), rng)
			}
			return frameText(b, start)
		})
	}
	e.add(t, id, first).Create = true
}

// recordBytes draws the size of a record.
func (m *Model) recordBytes(rng *rand.Rand) int {
	if m.data.RecordBytesSpread == 0 {
		return m.data.RecordBytes
	}
	return int(float64(m.data.RecordBytes) * min(scenario.LogNormal(rng, m.data.RecordBytesSpread), maxRecordGrowth))
}
