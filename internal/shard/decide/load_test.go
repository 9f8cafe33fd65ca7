package decide_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A load is two minutes in the life of Fernhollow's crews, with the mix of lab/scenarios/fernhollow.yaml: 5,000 records of 500 bytes,
// chosen by Zipf's law, five versions, a third of edits through lenses, and half of all texts corrected by a word.
type load struct {
	name          string
	crew          int     // its size, if that is not about 10
	returning     float64 // the share of a crew that comes back with a backlog
	backlogs      []int
	folded, tail  int     // the edits before the two minutes
	gap           float64 // the seconds between a device's live edits, or 0 for none
	isLongAway    bool    // the backlogs were made before all of those
	rarelyDeletes bool    // one edit in 10,000 is a delete, and not 50
	merges        bool    // notes merge as text, and priorities add up
	hasRules      bool    // each edit must pass a rule that reads its record
}

const crewRecords = 5000

func crewName(i int) string { return fmt.Sprint("north:crew-", i) }

func (l *load) catalog() *schema.Catalog {
	files := must.Get(migration.Load("../../../examples/fernhollow/migrations"))
	if l.merges {
		steps := `{version: 6, steps: [{alter: inspections.notes, merge: text}, {alter: inspections.priority, merge: sum}]}`
		files = append(files, must.Get(migration.Parse("6.yaml", []byte(steps))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	if must.Get(catalog, err); !l.hasRules {
		return catalog
	}
	entry, _, err := migration.Rules(catalog, "rules.yaml", []byte(`{version: 5, rules: [
		{name: own, collection: inspections, on: [update, delete], allow: 'before.inspectors != null && auth.sub in before.inspectors || auth.sub != "guest"'},
		{name: approval, collection: inspections, fields: [status], allow: 'after.status != "done" || auth.sub != "trainee"'},
		{name: depth, collection: inspections, valid: depth_cm >= 0.0}]}`))
	return must.Get(catalog.Apply(must.Get(entry, err)))
}

type push struct {
	space   string
	at      float64
	edits   int
	request []byte
}

// A crewPlay makes one crew's edits. Each base is what its author had on show.
type crewPlay struct {
	*rand.Rand
	*load
	name       string
	t          *lens.Translator
	shards     []bench
	head       uint64
	past       map[string][]pastRecord
	popularity []float64
}

type pastRecord struct {
	position uint64
	cells    []lens.Cell
}

type hand struct {
	decide.Caller
	version             uint32
	writer, seq, cursor uint64
	own                 map[string][]lens.Cell // its writes, each with at most its position
	created             lens.Op                // the last record that it has created, until it has been revisited
}

func (l *load) play(b *testing.B, timed bench, number int) (pushes []push) {
	scratch := &cleaner{B: b}
	defer func() { scratch.clean() }()
	c := &crewPlay{load: l, Rand: rand.New(rand.NewPCG(uint64(number), 2)), name: crewName(number), t: must.Get(lens.New(l.catalog())), past: map[string][]pastRecord{}}
	copied := shardtest.New(scratch, l.catalog(), shardtest.Config{})
	c.shards = []bench{{Shard: copied, decider: decide.New(decide.Config{Leader: copied.Leader})}, timed}
	for rank, total := 1, 0.0; rank <= crewRecords; rank++ {
		total += 1 / float64(rank)
		c.popularity = append(c.popularity, total)
	}
	hands := make([]*hand, cmp.Or(l.crew, max(2, int(10*math.Exp(c.NormFloat64()/2)))))
	for i := range hands {
		who := fmt.Sprintf("technician-%d-%d", number, i)
		hands[i] = &hand{Caller: decide.Caller{Subject: who, Author: who}, version: 1 + uint32(i)*3%5, writer: 1 + c.Uint64N(1<<53-1), own: map[string][]lens.Cell{}}
	}
	office := &hand{Caller: decide.Caller{Subject: "office", Author: "office"}, version: 1, writer: 1}
	for first := 0; first < crewRecords; first += 40 {
		var edit wire.Edit
		for i := range 40 {
			edit.Ops = append(edit.Ops, c.create(office, fmt.Sprintf("s%011x", (first+i)*2654435761%(1<<32))))
		}
		office.seq++
		c.send(office, string(edit.Append(nil)))
	}
	left, stayed := c.head, hands[:1]
	type event struct {
		at    float64
		by    *hand
		edits int
	}
	var events []event
	for i, h := range hands {
		at := 0.0
		if i > 0 && c.Float64() < l.returning {
			at = c.Float64() * 120
			events = append(events, event{at, h, l.backlogs[c.IntN(len(l.backlogs))]})
		} else if i > 0 {
			stayed = append(slices.Clip(stayed), h)
		}
		for at += c.ExpFloat64() * l.gap; l.gap > 0 && at < 120; at += c.ExpFloat64() * l.gap {
			events = append(events, event{at, h, 1})
		}
	}
	live := func(h *hand) []byte { // a live device is a few edits behind
		h.cursor = max(h.cursor, left, c.head-uint64(c.IntN(min(3*len(hands)+1, int(c.head)))))
		return c.send(h, c.edit(h, 0))
	}
	for i := range l.folded + l.tail + 1 {
		if i == l.folded {
			timed.Fold(c.name)
		}
		live(stayed[c.IntN(len(stayed))])
	}
	if c.shards = c.shards[:1]; !l.isLongAway {
		left = c.head
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range events {
		if e.edits == 1 {
			pushes = append(pushes, push{c.name, e.at, 1, live(e.by)})
			continue
		}
		bodies := make([]string, e.edits)
		e.by.cursor = left
		for i := range bodies {
			bodies[i] = c.edit(e.by, i)
		}
		pushes, e.by.cursor = append(pushes, push{c.name, e.at, e.edits, c.send(e.by, bodies...)}), c.head
	}
	return pushes
}

// A cleaner lets a shard be closed before its benchmark ends.
type cleaner struct {
	*testing.B
	clean func()
}

func (c *cleaner) Cleanup(f func()) { c.clean = f }

// send has the shards decide a hand's last edits, and reads the log.
func (c *crewPlay) send(h *hand, bodies ...string) []byte {
	q := decide.Request{Caller: h.Caller, AppVersion: h.version}
	if c.hasRules {
		q.Claims = must.Get(value.Encode(map[string]any{"sub": h.Subject}))
	}
	for seq := h.seq + 1 - uint64(len(bodies)); len(bodies) > 0; {
		n := 0
		for bytes := 0; n < len(bodies) && (n == 0 || bytes+len(bodies[n])+2 <= wire.MaxRunBytes); n++ {
			bytes += len(bodies[n]) + 2
		}
		run := wire.Run{Space: c.name, Writer: h.writer, Seq: seq, Version: h.version, Fingerprint: c.t.Catalog().Version(h.version).Fingerprint}
		if run.Edits = wire.MakeEdits(bodies[:n]...); len(c.shards) == 1 || n > 1 {
			run.Edits = run.Edits.Pack()
		}
		q.Runs, bodies, seq = append(q.Runs, decide.Run{Run: run}), bodies[n:], seq+uint64(n)
	}
	request := q.Encode()
	for _, shard := range c.shards {
		shard.call(request)
	}
	c.shards[0].View(c.name, func(v *space.View) {
		for change := range v.Log(c.head) {
			must.Get(0, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
				if e.Code != "" {
					return fmt.Errorf("an edit was rejected as %s", e.Code)
				}
				for step := range e.Steps() {
					record := lens.Record{Born: 1, Cells: c.cellsAt(step.Key.ID, math.MaxUint64)}
					lens.Install(&record, step)
					c.past[step.Key.ID] = append(c.past[step.Key.ID], pastRecord{e.Stamp.Position, c.t.Prune(step.Key.Table, record.Cells)})
				}
				return nil
			}))
		}
		c.head = v.Head()
	})
	return request
}

func (c *crewPlay) cellsAt(id string, position uint64) []lens.Cell {
	past := c.past[id]
	if i := sort.Search(len(past), func(i int) bool { return past[i].position > position }); i > 0 {
		return slices.Clip(past[i-1].cells)
	}
	return nil
}

func (c *crewPlay) table(h *hand) *schema.Table {
	return c.t.Catalog().Version(h.version).Table("inspections")
}

func (c *crewPlay) create(h *hand, id string) lens.Op {
	op := lens.Op{Address: lens.Address{Key: lens.Key{Table: c.table(h).Slot, ID: id}}, Create: true}
	for _, f := range c.table(h).Fields {
		v := c.value(f.Path, h.version)
		if f.Path == "notes" {
			v = c.words(45)
		}
		op.Writes = append(op.Writes, lens.Write{Set: lens.Set{Slot: f.Slot, Value: must.Get(value.Encode(v))}})
	}
	slices.SortFunc(op.Writes, func(a, b lens.Write) int { return cmp.Compare(a.Slot, b.Slot) })
	return op
}

// edit returns the body of a hand's next edit, which so many others precede in its push.
func (c *crewPlay) edit(h *hand, index int) string {
	op, position := lens.Op{}, c.head+uint64(index)+1
	for h.seq++; len(op.Writes) == 0; {
		op = c.op(h)
	}
	for _, w := range op.Writes {
		h.own[op.ID] = append(h.own[op.ID], lens.Cell{Stamp: lens.Stamp{Position: position}, Set: w.Set})
	}
	op.Seen.Cursor = lens.Cursor{Epoch: shardtest.FirstEpoch, Position: h.cursor}
	return string((&wire.Edit{Time: shardtest.FirstEpoch + position*7919 + c.Uint64N(5000), Ops: []lens.Op{op}}).Append(nil))
}

// op returns one with no writes if the hand has hit on a deleted record, or on the value that is there.
func (c *crewPlay) op(h *hand) (op lens.Op) {
	roll, table := c.Float64(), c.table(h)
	if c.rarelyDeletes && roll >= 0.0501 && roll < 0.055 {
		return op
	}
	rank := sort.SearchFloat64s(c.popularity, c.Float64()*c.popularity[crewRecords-1])
	if roll < 0.05 {
		h.created = c.create(h, fmt.Sprintf("c%011x", c.Uint64N(1<<44)))
		op, h.created.Needs = h.created, lens.OpKey{Writer: h.writer, Seq: h.seq}
		return op
	} else if roll < 0.055 {
		rank = c.IntN(crewRecords)
	}
	if op.Key = (lens.Key{Table: table.Slot, ID: fmt.Sprintf("s%011x", rank*2654435761%(1<<32))}); roll >= 0.055 && h.created.Create && c.IntN(2) == 0 {
		op.Key, op.Needs, h.created = h.created.Key, h.created.Needs, lens.Op{}
	}
	shown := lens.Record{Born: 1, Cells: c.cellsAt(op.ID, h.cursor)}
	h.own[op.ID] = slices.DeleteFunc(h.own[op.ID], func(own lens.Cell) bool { return own.Position <= h.cursor })
	if shown.Cells = append(shown.Cells, h.own[op.ID]...); shown.Deleted() {
		return op
	} else if roll < 0.055 {
		op.Writes = []lens.Write{{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.True}}}
		return op
	}
	isLensed := c.Float64()*0.945 < 0.283
	fields := slices.DeleteFunc(slices.Clone(table.Fields), func(f schema.Field) bool { return len(c.t.Slot(f.Slot).Field()) > 1 != isLensed })
	f := fields[c.IntN(len(fields))]
	was, is := c.t.Values(op.ID, &shown, nil, []schema.Slot{f.Slot})[0], c.value(f.Path, h.version)
	if old, isText := was.(string); isText && f.Path != "status" && c.IntN(2) == 0 {
		words, fresh := strings.Split(old, " "), strings.Split(is.(string), " ")
		i := c.IntN(min(len(words), len(fresh)))
		words[i] = fresh[i]
		is = strings.Join(words, " ")
	}
	if base, v := must.Get(value.Encode(was)), must.Get(value.Encode(is)); base != v {
		op.Writes = []lens.Write{{Set: lens.Set{Slot: f.Slot, Value: v}, Base: value.MakeDiff(base, v)}}
	}
	return op
}

func (c *crewPlay) words(count int) string {
	words := make([]string, count)
	for i := range words {
		for n := int(math.Pow(3000, c.Float64())) * 7919; len(words[i]) < 4+n%5 && n > 0; n /= 13 {
			words[i] += []string{"an", "ble", "cor", "del", "en", "fi", "gra", "hol", "ing", "ley", "mor", "st", "ton"}[n%13]
		}
	}
	return strings.Join(words, " ")
}

func (c *crewPlay) value(path string, version uint32) any {
	street, postcode := fmt.Sprint(1+c.IntN(240), " ", c.words(1), " Lane"), fmt.Sprint("LS", 1+c.IntN(29))
	switch strings.TrimPrefix(path, "site.") {
	case "address":
		return street + ", " + c.words(1) + ", " + postcode
	case "street":
		return street
	case "city":
		return c.words(1)
	case "postcode":
		return postcode
	case "status":
		return []string{"open", "done", "other", "in_progress"}[c.IntN(int(min(2+version/3*2, 4)))]
	case "notes":
		return c.words(4 + c.IntN(27))
	case "inspectors":
		return []any{c.words(2)}
	case "priority":
		return float64(1 + c.IntN(5))
	case "pressure_psi", "pressure_kpa", "depth_cm":
		return float64(300+c.IntN(4000)) / 10
	case "location":
		return fmt.Sprintf("%.5f,%.5f", 53+c.Float64(), -2+c.Float64())
	case "fax":
		return fmt.Sprint("0113 496 0", 100+c.IntN(900))
	}
	return c.words(2)
}
