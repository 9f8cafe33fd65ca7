package routing_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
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
			n.rules(longTitles)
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

const longTitles = `{name: long, collection: jobs, valid: "risk == null || title == null || size(title) > risk"}`

func TestAMoveIsGivenUpIfANewRuleRefusesItsFields(t *testing.T) {
	n, ana := withJobs(t)
	publish := sync.OnceFunc(func() { n.rules(`{name: polite, collection: jobs, valid: "title != 'rude'"}`) })
	ana.CanMove = func(string) bool { publish(); return true }
	rude := queuedMove(ana.edit(update("j", `"title": "rude"`)), b, false)
	n.expect([]string{ana.push(rude), ana.push(rude)}, []string{"rule_refused", "rule_refused"})
	n.expect([]string{n.field(a, "j", "count"), n.field(b, "j", "count")}, []string{"0", "<nil>"})
	n.expect(strings.Contains(n.kept(a)[0].Reason, "all the same"), false)

	n.expect(ana.push(queuedMove(ana.edit(update("j", `"title": "fine"`)), b, false)), "ok@b")
	n.expect(n.field(b, "j", "title"), "fine")
}

func TestNoEditComesBetweenAMoveAndItsFields(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(longTitles)
	var theirs string
	// After a cut-off, the carrier asks this when the record has arrived, and before it sends the edit again.
	race := sync.OnceFunc(func() {
		bo := n.tablet("bo", b)
		theirs = bo.push(bo.edit(update("j", `"risk": 9`)))
	})
	ana.CanMove, ana.CanWrite = func(string) bool { return true }, func(string) bool { race(); return true }
	const photo = `{"op": "create", "collection": "jobs.photos", "id": "p", "parent": "j", "set": {"url": "roof"}}`
	moved := queuedMove(ana.edit(update("j", `"title": "Pump", "count": 2`), photo), b, true)
	n.expect([]string{ana.push(moved), theirs, ana.push(moved)}, []string{"ok@b", "rule_refused", "ok@b"})
	n.expect([]string{n.field(b, "j", "title"), n.field(b, "j", "count"), n.field(b, "j", "photos")}, []string{"Pump", "2", "[map[id:p url:roof]]"})
}

func TestAMoveIsGivenUpIfItsEditWritesARecordThatStays(t *testing.T) {
	for _, ids := range [][2]string{{"j", "k"}, {"k", "j"}} {
		t.Run(ids[0], func(t *testing.T) {
			n, ana := withJobs(t)
			ana.CanMove = func(string) bool { return true }
			e := ana.edit(update(ids[0], `"title": "1"`), update(ids[1], `"title": "2"`))
			e.Ops = append(e.Ops, lens.Op{Address: lens.Address{Key: n.key("j")}, Seen: e.Ops[0].Seen, Transfer: &lens.Transfer{To: b}})
			n.expect([]string{ana.push(e), n.field(a, "j", "count"), n.field(b, "j", "count")}, []string{"parted", "0", "<nil>"})
		})
	}
}

func TestAnUnfinishedMoveKeepsItsEdit(t *testing.T) {
	n, _ := withJobs(t)
	n.do(a, func(tx *lead.Tx) {
		parcel, _ := move.Freeze(tx, move.Move{To: b}, []lens.Address{{Key: n.key("j")}})
		move.Attach(tx, parcel, []byte("the edit"))
	})
	n.do(a, func(tx *lead.Tx) {
		n.expect(string(must.Get(move.DecodeParcel(move.Pack(tx.View).Encode())).Edit), "the edit")
	})
}
