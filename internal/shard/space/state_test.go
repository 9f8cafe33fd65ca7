package space

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestAFewEditsAfterARestartDoNotReadAWholeIndex(t *testing.T) {
	const records = 20 * lookupIDs
	r, seq := startRig(t, fernhollow()), uint64(1)
	submit := func(ops ...lens.NamedOp) (codes []lens.Code) {
		for _, j := range rejectionsIn(r.submit(tablet, r.run(seq, 1, ops...))) {
			codes = append(codes, j.Code)
		}
		seq += uint64(len(ops))
		return codes
	}
	var all []lens.NamedOp
	for i := range records {
		all = append(all, create(fmt.Sprint(i)))
	}
	submit(append(all, remove("0"), remove("1"), remove("2"), remove("3"))...)
	submit(restore("0"), remove("4"))
	r.check(r.Sync())
	r.crash()

	probe := func(ids ...string) {
		t.Helper()
		var ops []lens.NamedOp
		for _, id := range ids {
			ops = append(ops, note(id, "x"))
		}
		want := []lens.Code{lens.RecordDeleted, lens.RecordDeleted, lens.RecordMissing}
		if codes := submit(ops...); !slices.Equal(codes, want) {
			t.Errorf("edits to %v were rejected with %v", ids, codes)
		}
	}
	probe("0", "6", "2", "4", "none")
	submit(restore("1"), remove("5"))
	if ids := r.spaces[crew].statuses.count; ids > 10 {
		t.Errorf("%d ids were read for 7 edits", ids)
	}

	submit(slices.Repeat([]lens.NamedOp{note("6", "x")}, records/lookupIDs)...)
	if ids := r.spaces[crew].statuses.count; ids != records {
		t.Errorf("%d ids were read for a backlog", ids)
	}
	probe("0", "1", "7", "3", "5", "none")
}

func TestARestartedReplicaLoadsIndexesWhileItHasRoom(t *testing.T) {
	const records = 1000
	r := newRig(t, fernhollow(), Config{IndexedIDs: 3 * records})
	defer r.close()
	var all []lens.NamedOp
	for i := range records {
		all = append(all, create(fmt.Sprint(i)))
	}
	for _, space := range []string{"a", "b", "c"} {
		run := r.run(1, 1, append(all, remove("0"))...)
		run.Space = space
		r.submit(tablet, run)
	}
	r.check(r.Sync())
	r.crash()
	r.warm(r.loading)
	if len(r.spaces) != 2 || r.spaces["a"].statuses.count != records {
		t.Fatalf("%d spaces were loaded", len(r.spaces))
	}
	run := r.run(records+2, 1, note("1", "x"), note("0", "x"))
	run.Space = "a"
	if rejections := rejectionsIn(r.submit(tablet, run)); len(rejections) != 1 || rejections[0].Code != lens.RecordDeleted {
		t.Errorf("the rejections are %v", rejections)
	}
}

// If one id could be taken for another, the verdict would depend on what a replica has in memory.
func TestAWriterCannotChooseIDsThatCollide(t *testing.T) {
	// These have the same XXH3 of 128 bits.
	const id, twin = "\u538ca\U00064000!qav%!f\"-and-the-same-16", "\u538cc\U00064000!qat%!f\"-and-the-same-16"
	for _, restarted := range []bool{false, true} {
		r, ops := startRig(t, fernhollow()), []lens.NamedOp{create(id)}
		for i := range 2 * lookupIDs {
			ops = append(ops, create(fmt.Sprint(i)))
		}
		r.submit(tablet, r.run(1, 1, ops...))
		if r.foldAll(); restarted {
			r.check(r.Sync())
			r.crash()
		}
		if rejections := rejectionsIn(r.submit(Writer{"bo", "office", 1}, r.run(1, 1, note(twin, "x")))); rejections == nil {
			t.Errorf("restarted: %v, and an edit to a record that nobody made was applied", restarted)
		}
	}
}

func TestABusyShardEvictsTheIndexesOfAQuietOne(t *testing.T) {
	const spaces, records = 8, 200
	quiet := newRig(t, fernhollow(), Config{IndexedIDs: (spaces + 2) * (records + stateWeight + writerWeight)})
	defer quiet.close()
	busy := &rig{t: t, store: quiet.store, machine: quiet.store.Machine(8).(*machine)}
	must.Get(busy.Open())
	defer busy.Close()
	busy.publish(fernhollow())
	ops := make([]lens.NamedOp, records)
	for i := range ops {
		ops[i] = create(fmt.Sprint(i))
	}
	for _, r := range []*rig{quiet, busy} {
		for space := range spaces {
			run := r.run(1, 1, ops...)
			run.Space = fmt.Sprint("north:", space)
			r.submit(tablet, run)
		}
	}
	if len(busy.spaces) != spaces || len(quiet.spaces) > 2 {
		t.Errorf("the busy shard has %d indexes in memory, and the quiet one %d", len(busy.spaces), len(quiet.spaces))
	}
}

func TestARowThatIsForgottenIsGoneFromTheDiskToo(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("x"), create("y")))
	r.tour("x", crew, otherCrew)
	r.rows = rows{}
	expect(t, r.submit(tablet, r.run(3, 1, note("y", "the move is over"))), "next 4")
	if d := r.delivery(DeliveryOf(crew, Writer{})); d != nil {
		t.Errorf("the finished move is still due: %+v", d)
	}
}
