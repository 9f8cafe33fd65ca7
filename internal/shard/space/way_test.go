package space

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const thirdCrew, fourthCrew = "east:crew", "west:crew"

// tour moves a record from each of some spaces to the next.
func (r *rig) tour(id string, spaces ...string) {
	for i, to := range spaces[1:] {
		r.carry(r.begin(r.moveOf(id, spaces[i], to)))
	}
}

func batchOf(w Writer, run Run) Batch {
	run.Launch = w.Launch
	return Batch{Subject: w.Subject, Author: w.Author, Caller: 1, Writer: Caller{Claims: "\x08\x00"}, Runs: []Run{run}}
}

// findWay returns a batch's delivery as one carrier would take it, and the command that pins it so.
func (r *rig) findWay(b Batch) (d *Delivery, pin []byte) {
	if d = r.delivery(DeliveryOf(b.Runs[0].Space, b.WriterOf(&b.Runs[0]))); !d.IsPinned() {
		var err error
		pin, _, err = d.FindWay(r.translator.Load(), func(q StaysQuestion) (Verbatim, error) {
			return ReadStays.Answer(must.Get(r.Query(must.Get(ReadStays.Query(q)))))
		})
		r.check(err)
	}
	return d, pin
}

// follow decides a batch of one run, wherever its records are.
func (r *rig) follow(b Batch) wire.Outcome {
	for {
		result := r.execute(b.Command())
		if b.Finish = ""; result.Refusal == Unread {
			question := must.Get(ReadExcerpts.Query(ExcerptQuestion{Space: b.Runs[0].Space, Revision: result.Revision, Records: result.Unread}))
			r.check(b.TakeExcerpts(must.Get(ReadExcerpts.Answer(must.Get(r.Query(question))))))
			continue
		} else if result.Refusal == Untraced {
			r.check(b.Trace(result, func(q WrittenQuestion) (Verbatim, error) {
				return ReadWritten.Answer(must.Get(r.Query(must.Get(ReadWritten.Query(q)))))
			}))
			continue
		} else if result.Refusal == Unsearched {
			r.search(&b)
			continue
		} else if result.Refusal == Costly && !b.Prepaid {
			b.Prepaid = true
			continue
		} else if result.Refusal != Forwarding {
			return result.Outcomes[0]
		}
		d, pin := r.findWay(b)
		if pin != nil {
			d.Pinned(r.execute(pin))
		}
		for i, trail := range d.Trails {
			d.Laid(i, r.execute(trail.Command(d.Subject, 0)))
		}
		for i, batch := range d.Batches {
			d.Decided(i, r.follow(batch))
		}
		b.Finish = string(d.Finish(Reply{}, 0))
	}
}

// opsOf returns the ops of a kind that the spaces' logs have for one author.
func (r *rig) opsOf(author string, kind lens.OpKind) (ops []lens.Op) {
	for _, name := range []string{crew, otherCrew, thirdCrew, fourthCrew} {
		r.view(name, func(v *View) {
			for change := range v.Log(0) {
				for _, body := range change.Edits.All {
					var edit wire.Edit
					if change.Author == author && edit.Decode(string([]byte(body))) == nil {
						ops = append(ops, slices.DeleteFunc(edit.Ops, func(op lens.Op) bool { return op.Kind != kind })...)
					}
				}
			}
		})
	}
	return ops
}

func TestOfTwoCarriersWhoFindDifferentWaysOnlyOneGoes(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("x")))
	r.tour("x", crew, otherCrew, thirdCrew)
	late := batchOf(tablet, r.run(2, 1, note("x", "late")))
	r.execute(late.Command())
	first, firstPin := r.findWay(late)
	if !first.Pinned(r.execute(firstPin)) || first.Batches[0].Runs[0].Space != thirdCrew {
		t.Fatalf("the first carrier has %+v", first)
	}
	r.execute(first.Batches[0].Command())
	r.crash()
	r.tour("x", thirdCrew, fourthCrew)
	if first.Pinned(r.execute(firstPin)) {
		t.Error("a delivery was pinned twice")
	}
	r.follow(late)
	r.execute(firstPin, late.Command())
	if ops := r.opsOf(tablet.Author, lens.Update); len(ops) != 1 {
		t.Errorf("the edit was applied %d times", len(ops))
	}
}

// cut returns what a backup of the shard would say now.
func (r *rig) cut() Cut {
	var stream bytes.Buffer
	r.check(r.store.Backup(r.shard, 0, &stream))
	cut := NewCut()
	r.check(ReadBackup(&stream, func(item Item) error { cut.Add(item); return nil }))
	return cut
}

func TestABackupFindsACopyFromBeforeAPinOrATrail(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("x")))
	r.tour("x", crew, otherCrew, thirdCrew)
	late := batchOf(tablet, r.run(2, 1, photoOf("p", "x")))
	r.execute(late.Command())
	before := r.cut()
	r.follow(late)
	after := r.cut()
	for _, name := range []string{stepsOf(crew), stepsOf(otherCrew)} {
		if heard := after.Heard[name]; heard <= before.Heads[name] || heard > after.Heads[name] {
			t.Errorf("%q went from %d to %d, and was heard of at %d", name, before.Heads[name], after.Heads[name], heard)
		}
	}
}

// One edit changes "a", which has left and been deleted, and "b", which has stayed. The next rests on its part for "a".
func TestAnEditOnTopOfARejectedPartKeepsItsBaseWhereverItGoes(t *testing.T) {
	r := startRig(t, catalogOf(notesAsText))
	r.submit(tablet, r.run(1, 1, create("a"), create("b")))
	r.tour("a", crew, otherCrew)
	elsewhere := func(seq uint64, kind string) {
		run := r.run(seq, 1, op(kind, "inspections", "a", nil))
		run.Space = otherCrew
		r.submit(Writer{"cy", "phone", 2}, run)
	}
	elsewhere(1, "delete")
	both := wire.Edit{Ops: must.Get(r.translator.Load().Resolve(1, []lens.NamedOp{note("a", "old"), note("b", "old")}))}
	r.follow(batchOf(tablet, Run{Space: crew, Seq: 3, Version: 1, Edits: wire.MakeEdits(string(both.Append(nil)))}))
	elsewhere(2, "restore")
	r.tour("a", otherCrew, thirdCrew)
	for i, id := range []string{"a", "b"} {
		r.follow(batchOf(tablet, r.correction(4+uint64(i), "notes", func(op *lens.Op) {
			op.ID, op.Follows = id, lens.MakeFollows(lens.Followed{Seq: 3, Shown: true})
		})))
	}
	if ops := r.opsOf(tablet.Author, lens.Update); len(ops) != 3 || ops[1].Sets[0].Base == "" || ops[2].Sets[0].Base == "" {
		t.Errorf("the logs have %+v", ops)
	}
}

func TestARejectedEditThatIsMadeAgainCountsOnceAcrossMoves(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("a"), op("delete", "inspections", "a", nil)))
	r.submit(Writer{Author: "script"}, r.run(1, 1, note("a", "refused"))) // at position 3, which its conflict names
	r.submit(tablet, r.run(3, 1, op("restore", "inspections", "a", nil), create("b")))
	launch := uint64(100)
	again := func(space string, ticket uint64, counts bool) {
		t.Helper()
		run, before := r.correction(1, "notes", func(op *lens.Op) { op.SetRepeats(ticket) }), len(r.opsOf("again", lens.Update))
		run.Space, launch = space, launch+1
		if r.follow(batchOf(Writer{Author: "again", Launch: launch}, run)); (len(r.opsOf("again", lens.Update)) > before) != counts {
			t.Errorf("in %s, whether ticket %d counts should be %v", space, ticket, counts)
		}
	}
	ofDevice := lens.Ticket(crew, 1<<45, 7, 0)
	again(crew, ofDevice, true)
	again(crew, 3, true)
	again(crew, 5, true)
	r.tour("a", crew, otherCrew, thirdCrew)
	var carried uint64
	r.view(thirdCrew, func(v *View) {
		for c := range v.Conflicts(0) {
			if c.Lost.Author == "script" {
				carried = c.Lost.Position
			}
		}
	})
	again(thirdCrew, lens.Ticket(thirdCrew, 1<<45, lens.Retag(1<<45, 7, crew, thirdCrew), 0), false)
	again(thirdCrew, carried, false)
	again(thirdCrew, 5, true) // another edit, at that position of another log
	again(thirdCrew, lens.MoveTicket(ofDevice+1, crew, thirdCrew), true)
	again(crew, ofDevice+1, false)
}

func TestALateEditCannotTakeARecordOfTheNewSpace(t *testing.T) {
	r := startRig(t, fernhollow())
	theirs := r.run(1, 1, create("y"), photoOf("q", "y"))
	theirs.Space = otherCrew
	r.submit(Writer{"bo", "van", 1}, theirs)
	r.submit(tablet, r.run(1, 1, create("x")))
	r.tour("x", crew, otherCrew)
	outcome := r.follow(batchOf(tablet, r.run(2, 1, photoOf("p", "x"), photoOf("q", "x"))))
	expect(t, Result{Outcomes: []wire.Outcome{outcome}}, "next 4; 3 forbidden")
}

func TestAnEditWaitsForTheLateOnesBeforeIt(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("x"), create("y")))
	r.tour("x", crew, otherCrew)
	before, b := r.head(), batchOf(tablet, r.run(3, 1, note("x", "late"), note("x", "later"), note("x", "last"), note("y", "here")))
	if result := r.execute(b.Command()); result.Refusal != Forwarding || r.head() != before+3 {
		t.Errorf("the run got %+v, and %d of its edits are logged", result, r.head()-before)
	}
}
