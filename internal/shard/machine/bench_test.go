package machine_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A crewLoad writes to a space as a crew of five does: one field at a time, mostly of a few records, and a fifth with a conflict.
type crewLoad struct {
	*shardtest.Shard
	rand      *rand.Rand
	records   int
	head, seq uint64
	shipped   int // bytes of proposals
}

var vocabulary = strings.Fields("the pump valve seal gauge was is leaking replaced checked north tank pressure low high within limits and " +
	"customer asked for return visit next week corrosion on flange bolts tightened meter reads steady access gate locked")

func newCrewLoad(t shardtest.T, records int, config shardtest.Config) *crewLoad {
	config.Store.CacheBytes = 256 << 20
	c := &crewLoad{Shard: shardtest.New(t, translator().Catalog(), config), rand: rand.New(rand.NewPCG(1, 1)), records: records}
	c.Intercept = func(proposal []byte) ([]byte, error) {
		c.shipped += len(proposal)
		return c.Propose(proposal)
	}
	for first := 0; first < records; first += 1000 {
		c.append(c.change(min(1000, records-first), func(i int, op *lens.Op) bool {
			op.ID, op.Create = c.id(first+i), true
			for _, slot := range fernhollow().texts {
				op.Writes = append(op.Writes, lens.Write{Set: lens.Set{Slot: slot, Value: c.sentence(22)}})
			}
			return false
		}))
	}
	c.Fold(crew)
	return c
}

func (c *crewLoad) id(i int) string { return fmt.Sprintf("%016x", rand.NewPCG(uint64(i), 7).Uint64()) }

func (c *crewLoad) sentence(words int) value.Raw {
	var b strings.Builder
	for range 1 + c.rand.IntN(2*words) {
		b.WriteString(vocabulary[c.rand.IntN(len(vocabulary))] + " ")
	}
	return text(b.String())
}

func (c *crewLoad) change(edits int, fill func(i int, op *lens.Op) (overwrites bool)) *wire.Change {
	var bodies []string
	var results wire.ResultWriter
	for i := range edits {
		op := lens.Op{Address: lens.Address{Key: lens.Key{Table: fernhollow().inspections}}}
		op.Seen.Cursor = lens.Cursor{Epoch: shardtest.FirstEpoch, Position: c.head}
		if fill(i, &op) {
			results.Add(&wire.Result{Index: i, Effects: []lens.Effect{{Overwrote: []schema.Slot{op.Writes[0].Slot}}}})
		}
		bodies = append(bodies, string((&wire.Edit{Time: shardtest.FirstEpoch + 7000*(c.head+uint64(i)), Ops: []lens.Op{op}}).Append(nil)))
	}
	device := c.rand.Uint64N(5)
	change := &wire.Change{
		Subject: fmt.Sprint("technician-", device), Author: c.id(-int(device) - 1), Writer: 1<<50 + device, Seq: c.seq + 1, Version: 1,
		Edits: wire.MakeEdits(bodies...).Pack(), Results: results.Take(),
	}
	c.head, c.seq = c.head+uint64(edits), c.seq+uint64(edits)
	return change
}

func (c *crewLoad) updates(edits int) *wire.Change {
	return c.change(edits, func(_ int, op *lens.Op) bool {
		op.ID = c.id(c.rand.IntN(1 + c.rand.IntN(c.records)))
		op.Writes = []lens.Write{{Set: lens.Set{Slot: fernhollow().texts[c.rand.IntN(3)], Value: c.sentence(5)}}}
		return c.rand.IntN(5) == 0
	})
}

func (c *crewLoad) append(change *wire.Change) {
	c.Do(crew, func(tx *lead.Tx) {
		tx.Get(testRows, change.Author)
		tx.Put(testRows, change.Author, "a receipt of about the usual size")
		tx.Append(change)
	})
}

// The cost of a fold for each edit stays level while one record's history and conflicts grow several times over.
func TestAHotRecordDoesNotMakeFoldsQuadratic(t *testing.T) {
	c := newCrewLoad(t, 20, shardtest.Config{})
	c.records = 1
	perEdit := func(edits int) int {
		c.shipped = 0
		for range edits / 500 {
			c.append(c.updates(500))
			c.Settle()
		}
		return c.shipped / edits
	}
	perEdit(10_000)
	if early, _, late := perEdit(10_000), perEdit(20_000), perEdit(40_000); late > early*3/2 {
		t.Errorf("an edit ships %d bytes at first, and %d later", early, late)
	}
}

func TestTheOldestHistoryGivesWayOnceLedgersAreOverTheirLimit(t *testing.T) {
	const limit = 400 << 10
	limited, unlimited := newCrewLoad(t, 20, shardtest.Config{Replicas: 2, Store: machine.Config{LedgerBytes: limit}}), newCrewLoad(t, 20, shardtest.Config{})
	var records [2][]*lens.Record
	for i, c := range []*crewLoad{limited, unlimited} {
		for range 40 {
			change := c.updates(200)
			change.Time = 1
			c.append(change)
			c.Settle()
		}
		c.Digest(crew)
		c.View(crew, func(v *space.View) {
			for id, record := range v.Scan(fernhollow().inspections, "") {
				record.Conflicts = v.Conflicts(lens.Key{Table: fernhollow().inspections, ID: id})
				records[i] = append(records[i], record)
			}
			if size := v.Layout().LedgerBytes; (size <= limit) != (c == limited) || size < limit/4 {
				t.Errorf("the ledgers have %d bytes", size)
			}
		})
	}
	if !reflect.DeepEqual(records[0], records[1]) {
		t.Error("records or conflicts differ")
	}
}

func BenchmarkLiveEditOnThreeReplicas(b *testing.B) {
	c := newCrewLoad(b, 5000, shardtest.Config{Replicas: 3})
	var changes []*wire.Change
	for range 1000 {
		changes = append(changes, c.updates(1))
	}
	c.shipped = 0
	for i := 0; b.Loop(); i++ {
		c.append(new(*changes[i%len(changes)]))
	}
	b.ReportMetric(float64(c.shipped)/float64(b.N), "shipped-B/op")
}

// BenchmarkFolds times the folds that some thousands of edits bring about in a space of 5,000 records.
func BenchmarkFolds(b *testing.B) {
	const edits = 1000
	for _, size := range [][2]int{{30, 5000}, {200, 5000}, {200, 1}} {
		runs, records := size[0], size[1]
		b.Run(fmt.Sprintf("%d edits to %d records", runs*edits, records), func(b *testing.B) {
			shipped := 0
			for range b.N {
				b.StopTimer()
				c := newCrewLoad(b, 5000, shardtest.Config{})
				c.records = records
				for range runs {
					c.append(c.updates(edits))
					c.shipped = 0
					b.StartTimer()
					c.Settle()
					b.StopTimer()
					shipped += c.shipped
				}
				c.View(crew, func(v *space.View) { b.Logf("%+v", v.Layout().Sizes) })
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*runs*edits), "ns/edit")
			b.ReportMetric(float64(shipped)/float64(b.N*runs*edits), "shipped-B/edit")
		})
	}
}

func BenchmarkDownload(b *testing.B) {
	c := newCrewLoad(b, 5000, shardtest.Config{})
	for range 40 {
		c.append(c.updates(1000))
		c.Settle()
	}
	must.Do(b, c.Leading().Machine.Sync())
	bytes := 0
	for b.Loop() {
		pull := query.Pull{Space: crew, Author: c.id(-1), Snapshot: true}
		for bytes = 0; bytes == 0 || pull.Resume != ""; {
			pulled := must.Get(c.Leading().Pull(pull))
			pull.Resume, bytes = pulled.Resume, bytes+len(pulled.Frames)
		}
	}
	b.ReportMetric(float64(bytes), "sent-B/op")
}

func BenchmarkReadRecord(b *testing.B) {
	c := newCrewLoad(b, 5000, shardtest.Config{})
	for range 5 {
		c.append(c.updates(1000))
	}
	for i := 0; b.Loop(); i++ {
		c.View(crew, func(v *space.View) { v.Record(fernhollow().inspections, c.id(i%5000)) })
	}
}
