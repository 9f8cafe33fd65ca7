package resolve_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A hotRecord is a space of one record, which many writers change from the same old cursor.
type hotRecord struct {
	res      *resolve.Resolver
	record   *resolve.Record
	table    *schema.Table
	position uint64
}

func (h *hotRecord) Record(schema.Slot, string) *resolve.Record { return h.record }
func (h *hotRecord) Children(_, _ schema.Slot, _ string) iter.Seq2[string, *resolve.Record] {
	return func(func(string, *resolve.Record) bool) {}
}

func raw(v any) value.Raw { return must.Get(value.Encode(v)) }

var firstText = strings.Repeat("The pump by the north gate leaks when the valve is shut. ", 5)

func newHotRecord(field string, first any) *hotRecord {
	t := translator(
		`{create: c, fields: {status: string, address: string, count: {type: int, merge: sum}, stock: {type: int, merge: sum},
		  notes: {type: string, merge: text}, tags: {type: array, of: string, merge: set}}}`,
		`{split: c.address, into: [street, city, postcode], separator: ", "}, {convert: c.stock, to: {boxes: int}, up: stock / 12, down: boxes * 12}`)
	h := &hotRecord{res: resolve.New(t, resolve.Lineage{1}), table: t.Catalog().Version(1).Table("c")}
	h.apply(h.edit(1, lens.Write{Set: lens.Set{Slot: h.table.Field(field).Slot, Value: raw(first)}}))
	return h
}

func (h *hotRecord) edit(writer uint64, w lens.Write) *resolve.Edit {
	h.position++
	op := lens.Op{Address: lens.Address{Key: lens.Key{Table: h.table.Slot, ID: "r"}}, Create: h.position == 1, Writes: []lens.Write{w}}
	op.Seen.Cursor = lens.Cursor{Epoch: 1, Position: 1}
	stamp := lens.Stamp{Epoch: 1, Position: h.position, Version: 1, Author: fmt.Sprint("tablet-", writer), Op: lens.OpKey{Writer: writer, Seq: h.position}}
	return &resolve.Edit{Stamp: stamp, Ops: []lens.Op{op}}
}

func (h *hotRecord) apply(e *resolve.Edit) resolve.Outcome {
	out := h.res.Decide(h, e)
	h.record = out.Changed[0].Record
	return out
}

// races are the changes that a writer makes to what it has on show.
var races = []struct {
	name, field string
	first       any
	change      func(r *rand.Rand, shown any) any
}{
	{"plain", "status", "open", func(r *rand.Rand, _ any) any { return fmt.Sprint("s", r.Int()) }},
	{"parts", "address", "12 Elm, Dover, 19901", func(r *rand.Rand, shown any) any {
		parts := strings.Split(shown.(string), ", ")
		parts[r.IntN(3)] = fmt.Sprint(r.Int32())
		return strings.Join(parts, ", ")
	}},
	{"sum", "count", 10.0, func(r *rand.Rand, shown any) any { return shown.(float64) + float64(1+r.IntN(5)) }},
	{"sum-in-two-units", "stock", 10.0, func(r *rand.Rand, shown any) any { return shown.(float64) + float64(1+r.IntN(5)) }},
	{"set", "tags", []any{}, func(r *rand.Rand, shown any) any {
		tags, tag := slices.Clone(shown.([]any)), any(fmt.Sprint("t", r.IntN(20)))
		if i := slices.Index(tags, tag); i >= 0 {
			return slices.Delete(tags, i, i+1)
		}
		return append(tags, tag)
	}},
	{"text-reworded", "notes", firstText, func(r *rand.Rand, shown any) any {
		words := strings.Fields(shown.(string))
		words[r.IntN(len(words))] = fmt.Sprint("w", r.Int32())
		return strings.Join(words, " ")
	}},
	{"text-appended", "notes", firstText, func(r *rand.Rand, shown any) any { return fmt.Sprint(shown, " w", r.Int32N(1e6)) }},
}

// BenchmarkRacingWrites gives the cost of the last 200 of some writes to one field, from 10 writers who have seen none of each other's.
func BenchmarkRacingWrites(b *testing.B) {
	const timed, writers = 200, 10
	for _, race := range races {
		for _, count := range []int{timed, 2000, 20000} {
			if race.name == "text-appended" && count > 2000 {
				continue
			}
			b.Run(fmt.Sprint(race.name, "/", count), func(b *testing.B) {
				var spent time.Duration
				var h *hotRecord
				for b.Loop() {
					h = newHotRecord(race.field, race.first)
					r, shown := rand.New(rand.NewPCG(1, 1)), slices.Repeat([]any{race.first}, writers)
					for i := range count {
						who := r.IntN(writers)
						base := raw(shown[who])
						shown[who] = race.change(r, shown[who])
						set := lens.Set{Slot: h.table.Field(race.field).Slot, Value: raw(shown[who])}
						e, start := h.edit(uint64(2+who), lens.Write{Set: set, Base: value.MakeDiff(base, set.Value)}), time.Now()
						if h.apply(e); i >= count-timed {
							spent += time.Since(start)
						}
					}
				}
				b.ReportMetric(float64(spent.Nanoseconds())/float64(b.N*timed), "ns/op")
				b.ReportMetric(float64(len(h.record.Cells[len(h.record.Cells)-1].Value)), "value-bytes")
			})
		}
	}
}

// BenchmarkInstall gives the cost of installing a write that stands as written, in a record that has just been opened, and packing that.
func BenchmarkInstall(b *testing.B) {
	h := newHotRecord("status", "open")
	ledger := h.res.Pack(h.table.Slot, h.record)
	e := h.edit(2, lens.Write{Set: lens.Set{Slot: h.table.Field("status").Slot, Value: raw("done")}, Base: value.MakeDiff(raw("open"), raw("done"))})
	step := &lens.Step{Key: e.Ops[0].Key, Op: &e.Ops[0], Stamp: e.Stamp}
	for b.Loop() {
		r := must.Get(resolve.Open(*h.record.Clone(), ledger))
		resolve.Install(r, step, 2, "")
		b.SetBytes(int64(len(h.res.Pack(h.table.Slot, r))))
	}
}
