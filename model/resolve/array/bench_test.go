package array_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A backlog is some edits to a list of 150 items, which are to be decided in order.
type backlog struct {
	*world
	key   lens.Key
	edits []*resolve.Edit
	sent  []byte
}

// newBacklog has each of some tablets tick items and write remarks. With one tablet, no edit is contested.
func newBacklog(tb testing.TB, versions []string, tablets, edits int) *backlog {
	r, texts := rand.New(rand.NewPCG(1, 1)), make([]string, 150)
	for i := range texts {
		texts[i] = fmt.Sprint([]string{"Check the valve", "Test the seal", "Read the meter"}[i%3], " of line ", i)
	}
	b := &backlog{world: newWorld(tb, setting{versions, tasks(texts...)}, false)}
	b.key = lens.Key{Table: b.Translator().Catalog().Version(1).Table("jobs").Slot, ID: "j"}
	crew, popular := make([]*tablet, tablets), rand.NewZipf(r, 1.1, 10, 149)
	for i := range crew {
		crew[i] = b.tablet(min(uint32(1+i%2), uint32(len(versions))))
	}
	for n := range edits {
		t, i := crew[n%tablets], int(popular.Uint64())
		t.draft("j", func(job object) {
			if item := itemsOf(job)[i].(object); n%3 == 2 {
				item["remark"] = fmt.Sprint("reading ", r.IntN(1000), " of ", n)
			} else {
				item["done"] = item["done"] == false
			}
		})
		b.add(t.Name, t.Edits[len(t.Edits)-1])
	}
	return b
}

func (b *backlog) add(author string, e *pending.Edit) {
	stamp := lens.Stamp{Epoch: 1, Position: b.Head().Position + 1 + uint64(len(b.edits)), Version: e.Version, Author: author, Op: e.Key(0)}
	b.edits, b.sent = append(b.edits, &resolve.Edit{Stamp: stamp, Ops: e.Ops}), append(b.sent, e.Body()...)
}

// decide decides some of the edits, and returns their effects.
func (b *backlog) decide(space records, edits []*resolve.Edit) (effects []lens.Effect) {
	for _, e := range edits {
		out := b.Resolver().Decide(space, e)
		space.all[b.key], effects = out.Changed[0].Record, append(effects, out.Effects...)
	}
	return effects
}

func (b *backlog) start() records {
	r := *b.Record(b.key.Table, b.key.ID)
	return records{map[lens.Key]*resolve.Record{b.key: must.Get(resolve.Open(*r.Clone(), b.Resolver().Pack(b.key.Table, &r)))}, b.Public}
}

func packed(bytes []byte) float64 {
	return float64(len(must.Get(zstd.NewWriter(nil)).EncodeAll(bytes, nil)))
}

// BenchmarkEditsToOneArray reports, for each edit, the time to decide it and its bytes: as they are, and compressed together.
func BenchmarkEditsToOneArray(b *testing.B) {
	for _, c := range []struct {
		name           string
		versions       []string
		tablets, edits int
	}{
		{"one version, uncontested", checklist[:1], 1, 200},
		{"three versions, uncontested", checklist, 1, 200},
		{"three versions, 200 racing", checklist, 10, 200},
		{"three versions, 2,000 racing", checklist, 10, 2000},
	} {
		b.Run(c.name, func(b *testing.B) {
			work := newBacklog(b, c.versions, c.tablets, c.edits)
			var space records
			var effects []lens.Effect
			for b.Loop() {
				space = work.start()
				effects = work.decide(space, work.edits)
			}
			r, results := space.all[work.key], wire.AppendList(nil, effects, wire.AppendEffect)
			ledger := work.Resolver().Pack(work.key.Table, r)
			for unit, total := range map[string]float64{
				"µs": float64(b.Elapsed().Microseconds()) / float64(b.N), "conflicts": float64(len(r.Conflicts)),
				"sent-B": float64(len(work.sent)), "sent-zB": packed(work.sent),
				"result-B": float64(len(results)), "result-zB": packed(results),
				"ledger-B": float64(len(ledger)), "ledger-zB": packed([]byte(ledger)),
			} {
				b.ReportMetric(total/float64(c.edits), unit+"/edit")
			}
		})
	}
}
