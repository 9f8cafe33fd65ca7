package space

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const otherCrew = "south:crew"

func (r *rig) moveOf(id, from, to string) *Move {
	return &Move{From: from, To: to, Record: wire.Key{Table: r.catalog().Version(1).Table("inspections").Slot, ID: id}}
}

// begin begins a move, and returns its delivery.
func (r *rig) begin(mv *Move) *Delivery {
	r.execute(mv.Begin(1<<40, 0))
	return r.delivery(DeliveryOf(mv.From, Writer{}))
}

func (r *rig) delivery(name DeliveryName) *Delivery {
	answer := must.Get(r.Query(must.Get(ReadDelivery.Query(name.Question("")))))
	return must.Get(DecodeDelivery(name, must.Get(ReadDelivery.Answer(answer))))
}

func (r *rig) carry(d *Delivery) {
	must.Get(d.SendMarks(func(q MarksQuestion) (MarksPage, error) {
		return ReadMarks.Answer(must.Get(r.Query(must.Get(ReadMarks.Query(q)))))
	}, func(command []byte) (Result, error) { return r.execute(command), nil }, 0))
	r.execute(d.Finish(must.Get(DecodeReply(r.execute(d.Arrive(NoObstacle, 0)))), 0))
}

func (r *rig) holders(mv *Move) (spaces []string) {
	r.check(r.read(func(reader *Reader) error {
		for _, name := range []string{crew, otherCrew} {
			if reader.Space(name).Record(mv.Record.Table, mv.Record.ID) != nil {
				spaces = append(spaces, name)
			}
		}
		return nil
	}))
	return spaces
}

func photoOf(id, parent string) lens.NamedOp {
	return lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: id, Parent: parent}
}

func TestOnlyTheEditsToAFrozenRecordAndItsChildrenWait(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("x"), create("y"), photoOf("p", "x"), photoOf("q", "y")))
	r.begin(r.moveOf("x", crew, otherCrew))
	r.crash()
	reparent := func(id, parent string) lens.NamedOp {
		return lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: id, Parent: parent}
	}
	for _, op := range []lens.NamedOp{create("x"), photoOf("new", "x"), reparent("p", "y"), reparent("q", "x")} {
		if result := r.submit(tablet, r.run(5, 1, create("y"), op)); result.Refusal != Leaving || result.Outcomes[0].Next != 6 {
			t.Errorf("%+v got %+v", op, result)
		}
	}
	if result := r.execute(r.moveOf("y", crew, otherCrew).Begin(1<<40, 0)); result.Refusal != Leaving {
		t.Errorf("a second move got %+v", result)
	}
}

func TestTheCommandsOfAMoveChangeNothingWhenTheyComeLate(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("x")))
	out := r.moveOf("x", crew, otherCrew)
	first := r.begin(out)
	arrive := first.Arrive(NoObstacle, 0)
	late := [][]byte{out.Begin(1, 0), arrive, first.Finish(must.Get(DecodeReply(r.execute(arrive))), 0), first.Finish(Reply{Obstacle: IDTaken}, 0)}
	if reply := must.Get(DecodeReply(r.execute(first.Arrive(OverQuota, 0)))); reply.Obstacle != NoObstacle {
		t.Fatalf("a second proposer changed the reply to %+v", reply)
	}
	r.carry(first)
	for _, mv := range []*Move{r.moveOf("x", otherCrew, crew), out, r.moveOf("x", otherCrew, crew)} {
		d := r.begin(mv)
		r.execute(late...)
		r.carry(d)
		if r.execute(late...); fmt.Sprint(r.holders(mv)) != fmt.Sprint([]string{mv.To}) {
			t.Fatalf("after %+v, the record is in %v", mv, r.holders(mv))
		}
	}
}

// BenchmarkLargestMove times the two commands that hold a shard up, for about the most that a move can carry.
func BenchmarkLargestMove(b *testing.B) {
	r := newRig(b, fernhollow(), Config{})
	defer r.close()
	seq := uint64(1)
	write := func(ops ...lens.NamedOp) {
		r.submit(Writer{Author: fmt.Sprint(seq), Launch: 1}, r.run(1, 1, ops...))
		seq++
	}
	write(create("x"))
	for round := range 2 {
		var ops []lens.NamedOp
		for i := range lens.MaxOps - 1 {
			ops = append(ops, photoOf(fmt.Sprint(i), "x"))
			ops[i].Set = map[string]any{"url": fmt.Sprint(round)}
		}
		write(ops...)
	}
	var arriving, finishing time.Duration
	for mv := r.moveOf("x", crew, otherCrew); b.Loop(); mv.From, mv.To = mv.To, mv.From {
		d := r.begin(mv)
		start := time.Now()
		reply := must.Get(DecodeReply(r.execute(d.Arrive(NoObstacle, 0))))
		arrived := time.Now()
		r.execute(d.Finish(reply, 0))
		arriving, finishing = arriving+arrived.Sub(start), finishing+time.Since(arrived)
		b.ReportMetric(float64(len(d.cargo)), "bytes")
	}
	b.ReportMetric(float64(arriving.Milliseconds())/float64(b.N), "ms/arrive")
	b.ReportMetric(float64(finishing.Milliseconds())/float64(b.N), "ms/finish")
}

// A replica takes up a catalog before it commits the call of Apply that brought it. An edit in that call may be to a
// record that the new catalog binds to the one that is leaving.
func TestNoCargoIsReadFromBeforeItsCatalog(t *testing.T) {
	const first = `{create: inspections, fields: {title: string}}, {create: visits, fields: {notes: string}}`
	y := startYardOf(t, first)
	y.gets("", office, crew, y.edit(crew, create("j")))
	y.begin(y.moveOf("j", crew, otherCrew))
	var early error
	y.store.config.Observer = onEvolving{call: func() {
		_, early = y.Query(must.Get(ReadDelivery.Query(DeliveryOf(crew, Writer{}).Question(""))))
	}}
	entries := catalogOf(first, `{add: visits.job, type: ref, to: inspections, on_delete: cascade}`).Entries()
	if y.execute(must.Get(CatalogCommand(entries[1]))); !Is(early, ErrEarly) {
		t.Errorf("a read under the new catalog, and without the commands that came with it, got %v", early)
	}
}

// Both spaces reject what comes too late for the photo, and only somebody who means to can use its id again.
func TestAnExpiredItemDoesNotComeBackAfterItsParentHasMoved(t *testing.T) {
	y := &yard{newRig(t, catalogOf(sumsAndNotes), Config{keptDeletes: 1}), map[yardWriter]uint64{}}
	t.Cleanup(y.close)
	y.execute(MeetCommand(crew, van.Subject, Quotas{}, 0))
	y.gets("", office, crew, y.edit(crew, create("j"), photoOf("p", "j"), create("w")))
	caption := op("update", "inspections.photos", "p", map[string]any{"url": "late"})
	creating, changing := y.edit(crew, photoOf("p", "j")), y.edit(crew, caption)
	y.gets("", office, crew, y.edit(crew, op("delete", "inspections.photos", "p", nil)))
	y.gets("", office, crew, y.edit(crew, remove("w")))
	y.runPastRetention()
	y.tour("j", crew, otherCrew)
	y.gets(lens.RecordDeleted, van, crew, creating)
	y.gets(lens.RecordDeleted, van, crew, changing)
	y.gets(lens.RecordMissing, van, otherCrew, y.edit(otherCrew, caption))
	y.gets("", van, otherCrew, y.edit(otherCrew, photoOf("p", "j")))
}
