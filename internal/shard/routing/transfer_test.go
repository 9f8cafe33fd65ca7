package routing_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

func queuedMove(e *pending.Edit, to string, cutOff bool) *pending.Edit {
	e.Ops = append(e.Ops, lens.Op{Address: e.Ops[0].Address, Seen: e.Ops[0].Seen, Transfer: &lens.Transfer{To: to, CutOff: cutOff}})
	return e
}

const noRudeTitles = `{name: polite, collection: jobs, allow: "after.title != 'rude'", on: update}`

// Once its record has moved, an edit is not judged by the rules again. Its device chooses its number, and may give another edit the same.
func TestAQueuedMoveWaivesNoRuleForAnotherEditWithItsNumber(t *testing.T) {
	t.Run("in another space", func(t *testing.T) {
		n, _ := withJobs(t)
		bo := n.tablet("bo", b)
		n.expect(bo.push(bo.edit(create("x", ""))), "ok")
		n.rules(noRudeTitles)
		ana, there := n.tablet("ana", a), n.tablet("ana", b)
		there.writer = ana.writer
		stays, rude := queuedMove(ana.edit(update("j", `"title": "fine"`)), a, true), queuedMove(there.edit(update("x", `"title": "rude"`)), b, false)
		n.expect(codes(ana.submit(ana.run(stays), there.run(rude))), "ok rule_refused")
	})
	t.Run("in the same space", func(t *testing.T) {
		n, _ := withJobs(t)
		n.rules(noRudeTitles)
		ana := n.tablet("ana", a)
		ana.CanMove = func(string) bool { return true }
		leaves, rude := queuedMove(ana.edit(update("j", `"title": "fine"`)), b, false), queuedMove(ana.edit(update("k", `"title": "rude"`)), a, false)
		rude.Seq = leaves.Seq
		ana.submit(ana.run(leaves), ana.run(rude))
		n.expect([]string{n.field(b, "j", "title"), n.field(a, "k", "title")}, []string{"fine", "<nil>"})
	})
}

func TestAMoveIsGivenUpIfAChangeOnItsWayMakesItsFieldsInvalid(t *testing.T) {
	for risk, want := range map[string][]string{"9": {"rule_refused", "<nil>", "<nil>"}, "1": {"ok", "Pump", "1"}} {
		t.Run(risk, func(t *testing.T) {
			n, _ := withJobs(t)
			n.rules(`{name: long, collection: jobs, valid: "risk == null || title == null || size(title) > risk"}`)
			ana, bo := n.tablet("ana", a), n.tablet("bo", a)
			// The carrier first asks this after it has tried the edit, and before the record is frozen.
			race := sync.OnceFunc(func() { n.expect(bo.push(bo.edit(update("j", `"risk": `+risk))), "ok") })
			ana.CanMove = func(string) bool { race(); return true }
			verdict := ana.push(queuedMove(ana.edit(update("j", `"title": "Pump"`)), b, false))
			code, _, _ := strings.Cut(verdict, "@")
			n.expect([]string{code, n.field(b, "j", "title"), n.field(b, "j", "risk")}, want)
		})
	}
}
