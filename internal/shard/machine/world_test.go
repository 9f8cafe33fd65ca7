package machine_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const crew = "north:crew-12"

var (
	authors  = []string{"ana", "bo", "cy"}
	testRows = space.NewKind('Z', "rows of the tests")
)

var translator = sync.OnceValue(func() *lens.Translator {
	whole := must.Get(migration.Catalog("../../../examples/fernhollow/migrations"))
	return must.Get(lens.New(must.Get(schema.Replay(whole.Entries()[:1]))))
})

// slots are those of Fernhollow's first version.
type slots struct {
	inspections, photos, link schema.Slot
	texts                     []schema.Slot
}

var fernhollow = sync.OnceValue(func() (s slots) {
	table := translator().Catalog().Version(1).Table("inspections")
	s.inspections = table.Identity()
	for _, name := range []string{"title", "address", "status", "notes"} {
		s.texts = append(s.texts, table.Field(name).Slot)
	}
	slices.Sort(s.texts)
	below := translator().Below(s.inspections)[0]
	s.photos, s.link = below.Table, below.Slot
	return s
})

// tiny makes a few hundred edits fill many pages, segments and transactions.
var tiny = machine.Config{PageBytes: 1500, SegmentBytes: 900, RewriteBytes: 1200, PieceBytes: 700, LogBytes: 12 << 10}

// A world is a shard, and what one of its spaces should hold: every logged step, made on records that are never stored.
type world struct {
	*shardtest.Shard
	t       shardtest.T
	rand    *rand.Rand
	name    string
	ids     int
	records map[lens.Key]*resolve.Record
	rows    map[string]string
	head    uint64
	seq     uint64
	applied uint64
}

func newWorld(t shardtest.T, seed uint64, config shardtest.Config) *world {
	return &world{
		Shard: shardtest.New(t, translator().Catalog(), config), t: t, rand: rand.New(rand.NewPCG(seed, 1)),
		name: crew, ids: 60, records: map[lens.Key]*resolve.Record{}, rows: map[string]string{},
	}
}

// in returns a world for another space of the same shard.
func (w *world) in(name string) *world {
	return &world{Shard: w.Shard, t: w.t, rand: w.rand, name: name, ids: w.ids, records: map[lens.Key]*resolve.Record{}, rows: map[string]string{}}
}

func text(s string) value.Raw { return must.Get(value.Encode(s)) }

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

// key favours a few records.
func (w *world) key() lens.Key {
	table := fernhollow().inspections
	if w.oneIn(4) {
		table = fernhollow().photos
	}
	return lens.Key{Table: table, ID: fmt.Sprint("r", w.rand.IntN(1+w.rand.IntN(w.ids)))}
}

func (w *world) words() value.Raw {
	var b strings.Builder
	for n := 1 + w.rand.IntN(6); n > 0 || w.oneIn(2); n-- {
		fmt.Fprintf(&b, "%x ", w.rand.Uint32())
	}
	if w.oneIn(200) {
		for range 400 {
			fmt.Fprintf(&b, "%x", w.rand.Uint32())
		}
	}
	return text(b.String())
}

// op returns a create or an update, and perhaps an effect that opens or closes conflicts.
func (w *world) op(k lens.Key, index int) (op lens.Op, effects []lens.Effect) {
	f, record := fernhollow(), w.records[k].Public()
	op = lens.Op{Address: lens.Address{Key: k}, Create: record == nil}
	if k.Table == f.photos {
		op.Writes = []lens.Write{{Set: lens.Set{Slot: f.link, Value: text(fmt.Sprint("r", w.rand.IntN(5)))}}}
		return op, nil
	}
	slot := f.texts[w.rand.IntN(len(f.texts))]
	op.Writes = []lens.Write{{Set: lens.Set{Slot: slot, Value: w.words()}}}
	switch {
	case record == nil:
	case len(record.Conflicts) > 0 && w.oneIn(12):
		effects = []lens.Effect{{Op: index, Closed: []lens.ConflictID{record.Conflicts[w.rand.IntN(len(record.Conflicts))].ID()}}}
	case w.oneIn(3):
		effects = []lens.Effect{{Op: index, Overwrote: []schema.Slot{slot}}}
	}
	return op, effects
}

// change returns a change of so many edits, which the world has taken in.
func (w *world) change(edits int) *wire.Change {
	c := &wire.Change{
		Position: w.head + 1, Epoch: shardtest.FirstEpoch, Time: 1000 + w.head, Author: authors[w.rand.IntN(len(authors))],
		Writer: 9, Seq: w.seq + 1, Version: 1,
	}
	var bodies []string
	var results wire.ResultWriter
	for i := range edits {
		var edit wire.Edit
		result := wire.Result{Index: i}
		for touched := map[lens.Key]bool{}; len(edit.Ops) == 0 || w.oneIn(5); {
			if k := w.key(); !touched[k] {
				op, effects := w.op(k, len(edit.Ops))
				edit.Ops, result.Effects, touched[k] = append(edit.Ops, op), append(result.Effects, effects...), true
			}
		}
		if w.head, w.seq = w.head+1, w.seq+1; w.oneIn(15) {
			result.Code, result.Effects = lens.RuleRefused, nil
		} else {
			w.applied++
			w.install(edit.Ops, result.Effects, lens.Stamp{
				Epoch: c.Epoch, Position: w.head, Version: 1, Author: c.Author, Op: lens.OpKey{Writer: 9, Seq: w.seq}, Time: c.Time,
			}, "")
		}
		if bodies = append(bodies, string(edit.Append(nil))); result.Code != "" || result.Effects != nil {
			results.Add(&result)
		}
	}
	c.Edits, c.Results = wire.MakeEdits(bodies...), results.Take()
	return c
}

func (w *world) install(ops []lens.Op, effects []lens.Effect, stamp lens.Stamp, note string) {
	for step := range lens.Steps(ops, effects, stamp) {
		w.records[step.Key] = cmp.Or(w.records[step.Key], new(resolve.Record))
		if resolve.Install(w.records[step.Key], step, 1, note); !w.records[step.Key].Exists() {
			delete(w.records, step.Key)
		}
	}
}

// edit commits a change of so many edits, with a write to a row.
func (w *world) edit(edits int) {
	change, row := w.change(edits), fmt.Sprint(w.rand.IntN(20))
	if w.rows[row] = fmt.Sprint(w.head); w.oneIn(3) {
		delete(w.rows, row)
	}
	w.Do(w.name, func(tx *lead.Tx) {
		if tx.Append(change); w.rows[row] == "" {
			tx.Delete(testRows, row)
		} else {
			tx.Put(testRows, row, w.rows[row])
		}
	})
}

// own commits an entry of the server's own, after a jump in the log.
func (w *world) own(note string, effects ...lens.Effect) {
	w.head += 1 + uint64(w.rand.IntN(50))
	change := wire.OwnChange(effects...)
	change.Position, change.Time = w.head, 1000+w.head
	w.install(nil, effects, lens.Stamp{Epoch: shardtest.FirstEpoch, Position: w.head, Time: change.Time}, note)
	w.Do(w.name, func(tx *lead.Tx) { tx.Append(&change, space.Note{Text: note}) })
}

func (w *world) keys() []lens.Key { return slices.SortedFunc(maps.Keys(w.records), lens.Key.Compare) }

// dropSome drops a run of neighbouring records, so that pages shrink.
func (w *world) dropSome() {
	keys := w.keys()
	first := w.rand.IntN(len(keys) + 1)
	var effects []lens.Effect
	for _, k := range keys[first:min(first+w.rand.IntN(15), len(keys))] {
		effects = append(effects, lens.Effect{Kind: lens.Drop, Record: lens.Address{Key: k}})
	}
	w.own("", effects...)
}

// arrive puts a copy of some record, with its ledger, under another id.
func (w *world) arrive() {
	if from, to := w.key(), w.key(); w.records[from] != nil && from.Table == to.Table {
		note := resolve.New(translator(), []uint64{shardtest.FirstEpoch}).Pack(from.Table, w.records[from])
		w.own(note, lens.Effect{Kind: lens.Put, Record: lens.Address{Key: to}, Whole: w.records[from].Clone()})
	}
}

// write makes some random change to the space.
func (w *world) write() {
	switch n := w.rand.IntN(40); n {
	case 0:
		w.dropSome()
	case 1, 2:
		w.arrive()
	case 3:
		w.edit(60 + w.rand.IntN(60))
	default:
		w.edit(1 + w.rand.IntN(3))
	}
}

// shown is what a copy of a record must agree on. An author sees only its own conflicts.
func shown(k lens.Key, r *lens.Record, author string) (s lens.Record) {
	if !r.Exists() {
		return s
	}
	s = *r.Clone()
	s.Cells = translator().Prune(k.Table, s.Cells)
	s.Conflicts = slices.DeleteFunc(s.Conflicts, func(c lens.Conflict) bool { return author != "" && !c.Concerns(author) })
	if len(s.Conflicts) == 0 {
		s.Conflicts = nil
	}
	return s
}

func (w *world) expect(what string, got, want any) {
	if w.t.Helper(); !reflect.DeepEqual(got, want) {
		w.t.Fatalf("%s at %d:\n got %+v\nwant %+v", what, w.head, got, want)
	}
}

func claims(res *resolve.Resolver, k lens.Key, r *resolve.Record) (all []string) {
	for slot, stamp := range res.Claims(k.Table, r) {
		all = append(all, fmt.Sprint(slot, *stamp))
	}
	slices.Sort(all)
	return all
}

// verify compares every way of reading the space with the world.
func (w *world) verify(v *space.View) {
	f := fernhollow()
	w.expect("the head", v.Head(), w.head)
	w.expect("the count", v.Count(), uint64(len(w.records)))
	w.expect("the rows", maps.Collect(v.Rows(testRows, "", "")), w.rows)
	if w.applied > 0 {
		w.expect("the usage", v.Usage(), []space.Usage{{Version: 1, Edits: w.applied}})
	}
	var scanned []lens.Key
	children := map[string][]string{}
	for _, table := range slices.Sorted(slices.Values([]schema.Slot{f.inspections, f.photos})) {
		for id, record := range v.Scan(table, "") {
			k := lens.Key{Table: table, ID: id}
			scanned, record.Conflicts = append(scanned, k), v.Conflicts(k)
			want := w.records[k]
			w.expect("record "+id, shown(k, record, ""), shown(k, want.Public(), ""))
			whole, res := v.Whole(k), v.Facts().Resolver
			w.expect("the whole of "+id, shown(k, whole.Public(), ""), shown(k, want.Public(), ""))
			w.expect("the claims on "+id, claims(res, k, whole), claims(res, k, want))
			w.expect("the last change to "+id, whole.LastChange(), want.LastChange())
			if table == f.photos {
				children[want.Text(f.link)] = append(children[want.Text(f.link)], id)
			}
		}
	}
	w.expect("the keys", scanned, w.keys())
	for i := range 5 {
		var ids []string
		for id := range v.Children(f.photos, f.link, fmt.Sprint("r", i)) {
			ids = append(ids, id)
		}
		w.expect("the children", ids, children[fmt.Sprint("r", i)])
	}
	w.verifyLayout(v)
}

// verifyLayout adds up the log and the pages.
func (w *world) verifyLayout(v *space.View) {
	previous, l := v.Floor(), v.Layout()
	for change := range v.Log(0) {
		w.expect("the position before a change", change.Previous(), previous)
		previous = change.Last()
	}
	w.expect("the end of the log", previous, v.Head())
	var stored, records, pageBytes uint64
	for e := range v.Entries(0) {
		if !e.Loose {
			stored += uint64(len(e.Frame) + len(e.Note))
		}
	}
	for p := range v.Pages(lens.Key{}) {
		if records += uint64(p.Count); p.AsOf > 0 {
			pageBytes += uint64(len(p.Encoded()))
		}
	}
	w.expect("the sizes", []uint64{l.LogBytes, l.Records, l.PageBytes}, []uint64{stored, records, pageBytes})
}

// verifyAll verifies every replica.
func (w *world) verifyAll(replicas int) {
	w.t.Helper()
	w.Digest(w.name)
	for i := range replicas {
		w.expect("the error of a read", w.Node(i).View(w.name, w.verify), nil)
	}
}
