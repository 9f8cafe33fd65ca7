package space

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func forbidden(run Run) Run {
	run.Forbidden = true
	return run
}

// itemsOfSpaces returns all that the replica holds for any space.
func (r *rig) itemsOfSpaces() (items []Item) {
	r.check(ReadBackup(r.transferred(), func(item Item) error {
		items = append(items, item)
		return nil
	}))
	return items
}

func TestForbiddenPushesLeaveNothingInTheSpace(t *testing.T) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("a")))
	r.fold(crew)
	before, loaded := fmt.Sprint(r.itemsOfSpaces()), len(r.spaces)
	for i := range maxLockouts {
		run := forbidden(r.run(1, 1, create("x")))
		if i%2 == 0 {
			run.Space = fmt.Sprint("north:invented-", i)
		}
		expect(t, r.submit(Writer{"mallory", fmt.Sprint(i), uint64(i % 3)}, run), "next 2; 1 forbidden")
	}
	if after := fmt.Sprint(r.itemsOfSpaces()); after != before || len(r.spaces) != loaded {
		t.Errorf("the spaces held %d bytes, and now %d; %d are in memory", len(before), len(after), len(r.spaces))
	}
}

// To forget an old verdict would let it change, and to give a further writer none would block its device's other edits.
func TestAnyNumberOfWritersCanBeForbidden(t *testing.T) {
	r := startRig(t, fernhollow())
	send := func(writer int, quota uint64, run Run) Result {
		run.Launch = 1
		b := Batch{Subject: "ana", Author: fmt.Sprint(writer), Caller: 1, Runs: []Run{run}, Quotas: Quotas{Subject: quota}}
		return r.execute(b.Command())
	}
	first := r.run(1, 1, create("x"))
	for i := range maxLockouts + 4 {
		expect(t, send(i, 2*keptOverhead, forbidden(first)), "next 2; 1 forbidden")
	}
	// The rows for those count against the day's quota.
	expect(t, send(-1, 2*keptOverhead, forbidden(first)), "next 1; spent")
	r.crash()
	expect(t, send(0, 0, forbidden(r.run(2, 1, create("x")))), "next 3; 2 forbidden")
	expect(t, send(1, 0, r.run(1, 1, create("x"), create("y"))), "next 3; 1 forbidden")
	expect(t, r.submit(Writer{"bo", "one more", 1}, forbidden(r.run(1, 1, create("x")))), "next 2; 1 forbidden")
}

func TestVerdictsAndNumbersSurviveALossOfAccess(t *testing.T) {
	r := startRig(t, fernhollow())
	all := r.run(1, 1, create("a"), note("nobody", ""), create("c"), create("d"))
	expect(t, r.submit(tablet, r.run(1, 1, create("a"), note("nobody", ""))), "next 3; 2 record_missing")
	for range 2 {
		expect(t, r.submit(tablet, forbidden(all)), "next 5; 2 record_missing; 3 forbidden; 4 forbidden")
		expect(t, r.submit(tablet, forbidden(r.run(6, 1, create("f")))), "gap; next 5")
		r.crash()
	}
	expect(t, r.submit(tablet, r.run(5, 1, create("e"))), "next 6")
	expect(t, r.submit(tablet, all), "next 6; 2 record_missing; 3 forbidden; 4 forbidden")
	expect(t, r.submit(tablet, forbidden(r.run(4, 1, create("d"), create("e"), create("f")))), "next 7; 4 forbidden; 6 forbidden")
	if head := r.head(); head != 3 {
		t.Errorf("the log has %d edits, not 3", head)
	}
}

func TestAForbiddenWriterLearnsNoNames(t *testing.T) {
	r := startRig(t, fernhollow())
	expect(t, r.submit(Writer{"bo", "office", 0}, r.run(1, 1, create("a"))), "next 2")
	for _, name := range []string{"office", "unused"} {
		expect(t, r.submit(Writer{"mallory", name, 0}, forbidden(r.run(1, 1, create("x")))), "next 2; 1 forbidden")
	}
}

func TestARepeatDoesNotReadAllOfItsRunsDigests(t *testing.T) {
	r, office := startRig(t, fernhollow()), Writer{Author: "office"}
	run := r.run(1, 1, slices.Repeat([]lens.NamedOp{create("a")}, 2048)...)
	run.Digests = make([]uint64, run.Edits.Count)
	r.submit(office, run)
	r.view(crew, func(v *View) {
		for _, stored := range v.reader.scan(v.key(kindDigests), nil) {
			if len(stored) > 256 {
				t.Errorf("finding one digest decodes %d bytes", len(stored))
			}
		}
	})
}
