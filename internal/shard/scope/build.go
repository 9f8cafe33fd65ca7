package scope

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxBuilders is how many pages one build reads at a time. The space's devices are all waiting for it.
const maxBuilders = 8

// A builder fills an index from the pages of its space.
type builder struct {
	*Index
	ctx     context.Context
	view    *space.View
	options *space.Options
	// conflicts has those of each record that has any, encoded.
	conflicts map[lens.Key][]byte
	// room is how many more bytes of bodies may be kept.
	room atomic.Int64
}

// build returns the index of a space as a view has it, with at most so many bytes of bodies.
func build(ctx context.Context, v *space.View, options *space.Options, tuning *Tuning, bodyBytes int64) (*Index, error) {
	scopes, err := rules.NewScopes(v.Translator())
	if err != nil {
		return nil, err
	}
	layout := v.Layout()
	x := &Index{
		origin: originOf(v), revision: v.Facts().Revision(), scopes: scopes, tuning: tuning,
		floor: layout.Newest, through: layout.Folded, written: v.TimeAt(layout.Folded),
		erased: erase.ReadState(v).Last, noticed: layout.Folded, otherBytes: indexBytes,
		rows: map[lens.Key]*row{}, labels: map[rules.Label]*label{}, authors: map[string]*author{},
		keys: make(map[uint32]bool, layout.Records), sleepers: sleepers{last: map[uint64]uint32{}},
	}
	x.now = int64(x.written)
	b := &builder{Index: x, ctx: ctx, view: v, options: options, conflicts: map[lens.Key][]byte{}}
	b.room.Store(bodyBytes)
	b.readConflicts()
	for _, table := range scopes.Tables() {
		if err := b.readTable(table); err != nil {
			return nil, err
		}
	}
	if x.keepsBodies = b.room.Load() > 0; !x.keepsBodies {
		x.shedBodies()
	}
	x.replay(v, 0)
	x.news.floor = x.through
	return x, cmp.Or(v.Err(), ctx.Err())
}

func (b *builder) readConflicts() {
	if b.view.Layout().ConflictBytes == 0 {
		return
	}
	for page := range b.view.Pages(lens.Key{}) {
		page.EachConflict(func(c *wire.KeyedConflict) {
			b.noteConflict(c.Record, &c.Conflict)
			b.conflicts[c.Record] = wire.AppendConflict(&c.Conflict, b.conflicts[c.Record])
		})
	}
}

// A harvest is what one page has of one table.
type harvest struct {
	keys []uint32
	// rows have no labels yet. Those of roots are to be the same element of labels.
	rows   []*row
	labels [][]rules.Label
	// The other children have their ids one after another.
	sleepers []foundSleeper
	ids      []byte
}

type foundSleeper struct {
	parent uint64
	end    int
}

// readTable adds the records of a table whose parents, if it has any, have been added.
func (b *builder) readTable(table schema.Slot) error {
	var harvests []*harvest
	group, ctx := errgroup.WithContext(b.ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxBuilders))
	for page := range b.view.Pages(lens.Key{Table: table}) {
		h, encoded := new(harvest), strings.Clone(page.Encoded())
		harvests = append(harvests, h)
		group.Go(func() (err error) {
			defer b.options.Contain(&err)
			return b.readPage(table, encoded, h)
		})
		if page.Through.Table > table || ctx.Err() != nil {
			break
		}
	}
	if b.view.Unreadable(group.Wait()); b.view.Err() != nil || b.ctx.Err() != nil {
		return cmp.Or(b.view.Err(), b.ctx.Err())
	}
	for _, h := range harvests {
		b.gather(table, h)
	}
	return nil
}

// readPage runs beside others, and changes nothing of the index.
func (b *builder) readPage(table schema.Slot, encoded string, h *harvest) error {
	page, err := wire.DecodePage(encoded)
	if err != nil {
		return err
	}
	arena := wire.NewArena()
	defer arena.Release()
	records, err := page.UnpackIn(arena)
	if err != nil {
		return err
	}
	var record lens.Record
	link, hasParent := b.scopes.Parent(table)
	h.keys = make([]uint32, 0, len(records))
	for _, stored := range records {
		if stored.Table != table {
			continue
		} else if err := wire.DecodeRecord(stored.Body, &record); err != nil {
			return err
		}
		h.keys = append(h.keys, uint32(hashOf(stored.Key)))
		if hasParent {
			b.harvestChild(h, stored, page.AsOf, lens.Key{Table: link.Table, ID: record.Text(link.Slot)})
		} else {
			b.harvestRoot(h, stored, page.AsOf, &record)
		}
	}
	return nil
}

func (b *builder) harvestRoot(h *harvest, stored wire.KeyedRecord, asOf uint64, record *lens.Record) {
	labels, until := b.scopes.Place(nil, stored.Key, record, b.now)
	if len(labels) == 0 {
		return
	}
	for i := range labels {
		labels[i].Value = strings.Clone(labels[i].Value)
	}
	r := b.newRow(stored, asOf)
	r.until, h.rows, h.labels = until, append(h.rows, r), append(h.labels, labels)
}

func (b *builder) harvestChild(h *harvest, stored wire.KeyedRecord, asOf uint64, parent lens.Key) {
	if above := b.rows[parent]; above != nil {
		r := b.newRow(stored, asOf)
		r.parent, h.rows = above, append(h.rows, r)
	} else if parent.ID != "" {
		h.ids = append(h.ids, stored.ID...)
		h.sleepers = append(h.sleepers, foundSleeper{hashOf(parent), len(h.ids)})
	}
}

func (b *builder) newRow(stored wire.KeyedRecord, asOf uint64) *row {
	r := &row{key: cloneKey(stored.Key), asOf: asOf, size: len(stored.Body)}
	if b.room.Add(-int64(r.size)) > 0 {
		r.body, r.conflicts = strings.Clone(stored.Body), string(b.conflicts[r.key])
	}
	return r
}

func (b *builder) gather(table schema.Slot, h *harvest) {
	for _, hash := range h.keys {
		b.keys[hash] = false
	}
	b.otherBytes += keyBytes * len(h.keys)
	for i, r := range h.rows {
		if b.add(r); r.parent != nil {
			r.parent.children = append(r.parent.children, r)
			b.relabel(r, r.parent.labels, 0)
			continue
		}
		until := r.until
		r.until = 0
		b.setUntil(r, until)
		b.relabel(r, b.labelsNamed(h.labels[i]), 0)
	}
	b.sleepers.all, b.sleepers.ids = slices.Grow(b.sleepers.all, len(h.sleepers)), slices.Grow(b.sleepers.ids, len(h.ids))
	ids, start := wire.Freeze(h.ids), 0
	for _, s := range h.sleepers {
		b.otherBytes += b.sleepers.add(s.parent, lens.Key{Table: table, ID: ids[start:s.end]})
		start = s.end
	}
}
