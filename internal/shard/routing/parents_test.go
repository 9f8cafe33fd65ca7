package routing_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

func named(verb, collection, id, set string) string {
	return fmt.Sprintf(`{"op": %q, "collection": %q, "id": %q, "set": {%s}}`, verb, collection, id, set)
}

func newPhoto(id, job string) string {
	return fmt.Sprintf(`{"op": "create", "collection": "jobs.photos", "id": %q, "parent": %q, "set": {"url": "of %[2]s"}}`, id, job)
}

// withReading is withJobs, with the sites s and t, and a reading that is below both j and s.
func withReading(t *testing.T) (*node, *tablet) {
	n, office := withJobs(t)
	office.push(office.edit(named("create", "sites", "s", ""), named("create", "sites", "t", ""), named("create", "readings", "r", `"job": "j", "site": "s"`)))
	return n, n.tablet("bo", a)
}

// reading returns its job, its site and its note.
func (n *node) reading(space string) (text string) {
	n.do(space, func(tx *lead.Tx) {
		doc, _ := tx.Translator().Get(1, "readings", "r", tx)
		text = fmt.Sprintf("%v %v %v", doc["job"], doc["site"], doc["note"])
	})
	return text
}

func TestALateEditLeavesNoRecordWithoutItsParent(t *testing.T) {
	for moved, want := range map[string][3]string{"k": {"record_missing", a, "j"}, "j": {"record_missing@b", b, "j"}, "j k": {"ok@b", b, "k"}} {
		t.Run(moved, func(t *testing.T) {
			n, bo := withReading(t)
			for id := range strings.FieldsSeq(moved) {
				n.moveJob(id, a, b)
			}
			n.expect(bo.push(bo.edit(named("update", "readings", "r", `"job": "k"`))), want[0])
			n.expect(n.reading(want[1]), want[2]+" s <nil>")
		})
	}
}

// Had the edit come before the move, it would have been applied, and the reading would then have gone with its job.
func TestALateEditMayChangeTheParentThatStayed(t *testing.T) {
	n, bo := withReading(t)
	n.moveJob("j", a, b)
	n.expect(bo.push(bo.edit(named("update", "readings", "r", `"site": "t", "note": "Leak"`))), "ok@b")
	n.expect(n.reading(b), "j t Leak")
}

func TestALateEditPutsNoRecordBelowANamesakeOfItsParent(t *testing.T) {
	n, bo := withReading(t)
	n.moveJob("j", a, b)
	cy := n.tablet("cy", b)
	cy.push(cy.edit(create("k", ""), named("create", "sites", "t", "")))
	n.expect(bo.push(bo.edit(named("update", "readings", "r", `"site": "t"`)), bo.edit(named("update", "readings", "r", `"job": "k"`))), "record_missing@b record_missing@b")
	n.expect(bo.push(bo.edit(named("create", "readings", "new", `"job": "j", "site": "t"`))), "record_missing@b")
	n.expect(n.reading(b), "j s <nil>")
}

func TestALateEditMayLinkTwoRecordsThatMovedByDifferentWays(t *testing.T) {
	n, bo := withReading(t)
	n.moveJob("k", a, c)
	n.moveJob("k", c, b)
	n.moveJob("j", a, b)
	n.expect(bo.push(bo.edit(named("update", "readings", "r", `"job": "k"`))), "ok@b")
}

func TestALateEditReachesNoPhotoOfTheNewSpaceByCreatingItsID(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	cy := n.tablet("cy", b)
	cy.push(cy.edit(create("theirs", ""), newPhoto("p", "theirs")))
	n.expect(ana.push(ana.edit(newPhoto("p", "j")), ana.edit(named("update", "jobs.photos", "p", `"url": "hers"`))), "id_taken@b record_missing@b")
	n.expect(n.field(b, "theirs", "photos"), "[map[id:p url:of theirs]]")
}

func TestOnlyTheEditsToAFrozenRecordAndItsChildrenWait(t *testing.T) {
	n, bo := withReading(t)
	n.do(a, func(tx *lead.Tx) {
		move.Freeze(tx, move.Move{To: b}, move.Below(tx.View, lens.Address{Key: n.key("j")}))
	})
	n.expect(bo.push(bo.edit(update("k", `"title": "Pump"`)), bo.edit(newPhoto("p", "k"))), "ok ok")
	for _, op := range []string{update("j", `"title": "Pump"`), newPhoto("q", "j"), named("update", "readings", "r", `"note": "Leak"`)} {
		n.waits(n.tablet("cy", a), op)
	}
}

// A reading that came to refer to the job now would stay behind when that leaves.
func TestNoRecordComesBelowAFrozenOne(t *testing.T) {
	n, bo := withReading(t)
	n.do(a, func(tx *lead.Tx) { move.Freeze(tx, move.Move{To: b}, []lens.Address{{Key: n.key("k")}}) })
	n.waits(bo, named("update", "readings", "r", `"job": "k"`))
}

// Cy lacks the job, so her op gives it the wrong home. A link holds only an id, and would reach the job all the same.
func TestNoRecordComesBelowAFrozenOneThatItsAuthorLacks(t *testing.T) {
	for name, op := range map[string]string{"entry": newPhoto("p", "j"), "reference": named("create", "readings", "r", `"job": "j"`)} {
		t.Run(name, func(t *testing.T) {
			n, _ := withJobs(t)
			cy, di := n.tablet("cy", b), n.tablet("di", b)
			n.moveJob("j", a, b)
			n.do(b, func(tx *lead.Tx) { move.Freeze(tx, move.Move{To: c}, []lens.Address{{Key: n.key("j"), Home: a}}) })
			n.waits(cy, op)
			n.expect(di.push(di.edit(create("other", ""), newPhoto("q", "other"))), "ok")
		})
	}
}

func (n *node) waits(d *tablet, op string) {
	n.Helper()
	request := decide.Request{Caller: decide.Caller{Subject: d.Subject, Author: d.Author}, AppVersion: 1, Runs: []routing.Run{d.run(d.edit(op))}}
	n.expect(must.Get(decide.DecodeReply(must.Get(n.leader.Call(n.Context(), n.Of(d.space), decide.Method, request.Encode())))).Stop, decide.Moving)
}

func TestARejectedCreateOfAChildDoesNotKeepItsJobFromMovingBack(t *testing.T) {
	for _, route := range [][]string{{b, a, b}, {b, c, a, c}} {
		t.Run(fmt.Sprint(route), func(t *testing.T) {
			n, ana := withJobs(t)
			n.moveJob("j", a, b)
			bo, late := n.tablet("bo", b), ana.edit(newPhoto("p", "j"))
			n.expect([]string{bo.push(bo.edit(newPhoto("p", "j"))), ana.push(late)}, []string{"ok", "id_taken@b"})
			photos := n.field(b, "j", "photos")
			for i, to := range route[1:] {
				n.moveJob("j", route[i], to)
				retried, _, _ := strings.Cut(ana.push(ana.retry(late.Retry()[0])), "@")
				n.expect([]string{ana.push(late), retried, n.field(to, "j", "photos")}, []string{"id_taken@b", "id_taken", photos})
			}
		})
	}
}

func TestARejectedCreateOfAChildLeavesItsIDFreeInTheJobsNewSpace(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(`{name: small, collection: jobs, valid: count < 100}`)
	n.moveJob("j", a, b)
	n.expect(ana.push(ana.edit(newPhoto("p", "j"), update("j", `"count": 500`))), "rule_refused@b")
	bo := n.tablet("bo", b)
	n.expect(bo.push(bo.edit(newPhoto("p", "j"))), "ok")
	photos := n.field(b, "j", "photos")
	n.moveJob("j", b, a)
	n.expect(n.field(a, "j", "photos"), photos)
}

func TestALateEditGivesNoChildToARecordThatItIsCutOffFrom(t *testing.T) {
	n, bo := withReading(t)
	n.moveJob("j", a, b)
	n.move(routing.Move{From: a, To: b, CutOff: true}, "k")
	give := func() *pending.Edit { return bo.edit(named("update", "readings", "r", `"job": "k"`)) }
	before, first, forged := bo.edit(update("j", `"count": 1`)), give(), bo.next()
	forged.Ops = slices.Clone(first.Ops)
	forged.Ops[0].Parents = []lens.Parent{{Slot: forged.Ops[0].Writes[0].Slot, Address: lens.Address{Key: n.key("k"), Home: b}}}
	n.expect(bo.push(before, first, forged), "ok@b forbidden@b forbidden@b")
	n.expect(n.reading(b), "j s <nil>")
	bo.CanWrite = func(space string) bool { return space == b }
	n.expect(bo.push(bo.retry(first.Ops)), "ok@b")
}

func TestAnExpiredMoveOfItsNewParentCutsNobodyOffFromAChild(t *testing.T) {
	for how, want := range map[string]string{"cut": "forbidden@b forbidden@b", "expired": "ok@b forbidden@b", "cut and expired": "forbidden@b forbidden@b"} {
		t.Run(how, func(t *testing.T) {
			n, bo := withReading(t)
			if n.move(routing.Move{From: a, To: b, CutOff: how != "expired"}, "k"); how != "cut" {
				n.do(a, func(tx *lead.Tx) { move.Expire(tx, tx.Head(), 100) })
			}
			n.moveJob("j", a, b)
			cy := n.tablet("cy", b)
			n.expect(cy.push(cy.edit(named("update", "readings", "r", `"job": "k"`))), "ok")
			n.expect(bo.push(bo.edit(named("update", "readings", "r", `"note": "Leak"`)), bo.edit(update("k", `"count": 1`))), want)
		})
	}
}

func TestALateChildIsCutOffWhenItsParentsMoveGrowsOld(t *testing.T) {
	n, bo := withReading(t)
	n.tour("k", a, c, b)
	left := n.head(a)
	n.expect(bo.push(bo.edit(named("create", "readings", "late", `"job": "k"`))), "ok@b")
	n.do(a, func(tx *lead.Tx) { move.Expire(tx, left, 100) })
	n.expect(bo.push(bo.edit(named("update", "readings", "late", `"note": "Leak"`))), "forbidden@b")
}

// Cy's tablet has never held the job, so her ops cannot say that it was raised in a third space.
func TestAnEditFindsARecordWhoseHomeItsAuthorCannotKnow(t *testing.T) {
	for _, way := range [][]string{{a, b}, {a, b, c}, {a, b, c, b, a}} {
		t.Run(strings.Join(way, " "), func(t *testing.T) {
			n, _ := withJobs(t)
			cy, last := n.tablet("cy", b), way[len(way)-1]
			cy.push(cy.edit(create("hers", "")))
			for i, to := range way[1:] {
				n.moveJob("j", way[i], to)
			}
			want := map[string]string{a: "ok@a", b: "ok", c: "ok@c"}[last]
			for _, op := range []string{update("j", `"title": "Pump 7"`), newPhoto("p", "j"), named("create", "readings", "r", `"job": "j"`)} {
				edit := cy.edit(op)
				n.expect(cy.push(edit), want)
				n.expect(cy.push(edit), want)
			}
			n.expect(n.field(last, "j", "title"), "Pump 7")
			n.expect(n.field(last, "j", "photos"), "[map[id:p url:of j]]")
			n.expect(n.reading(last), "j <nil> <nil>")
		})
	}
}

func TestAnEditOnTopOfARejectedCreateLeavesItsNamesakeAlone(t *testing.T) {
	n, _ := withJobs(t)
	cy := n.tablet("cy", b)
	cy.push(cy.edit(create("hers", "")))
	edits := []*pending.Edit{cy.edit(create("j", "")), cy.edit(update("j", `"title": "Hers"`)), cy.edit(newPhoto("p", "j"))}
	n.moveJob("j", a, b)
	n.moveJob("j", b, c)
	if verdicts := cy.push(edits...); strings.Contains(verdicts, "ok") {
		t.Errorf("the verdicts are %s", verdicts)
	}
}

func TestAnEditAfterARejectedCreateLeavesItsNamesakeAlone(t *testing.T) {
	n, _ := withJobs(t)
	cy, di := n.tablet("cy", b), n.tablet("di", b)
	cy.push(cy.edit(create("hers", "")))
	di.push(di.edit(create("his", "")))
	own := cy.edit(create("j", ""))
	n.moveJob("j", a, b)
	n.moveJob("j", b, c)
	n.expect(cy.push(own), "id_taken")
	cy.device.Remove(own) // as when it hears of that
	reading := named("create", "readings", "r", `"job": "j"`)
	for _, op := range []string{update("j", `"title": "Hers"`), newPhoto("p", "j"), reading} {
		edit := cy.edit(op)
		n.expect(cy.push(edit), "record_missing")
		n.expect(cy.push(edit), "record_missing")
	}
	n.expect(di.push(di.edit(reading)), "ok@c")
}
