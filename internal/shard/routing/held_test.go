package routing_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// broken cannot judge a job whose risk is 0.
	broken = `{name: risk, collection: jobs, allow: "after.risk == null || 100 / after.risk > 1", on: [create, update]}`
	mended = `{name: risk, collection: jobs, allow: "auth.sub == 'ana' && after.title != 'rude'", on: [create, update]}`
)

// release decides every held edit that is due.
func (n *node) release() {
	for shard := range uint32(n.Count()) {
		for must.Get(n.ReleaseHeld(n.Context(), shard)) == 0 {
		}
	}
}

// moveHeldJob moves a job although a rule holds an edit to it, as release 0.3 did.
func (n *node) moveHeldJob(id, from, to string) {
	n.do(from, func(tx *lead.Tx) {
		job := lens.Address{Key: n.key(id), Home: tx.Record(n.key(id).Table, id).Home}
		move.Freeze(tx, move.Move{To: to, Follows: true}, move.Below(tx.View, job))
	})
	n.moveJob(id, from, to)
}

func TestHeldEditsAreReleasedInOrderOnceTheRuleIsMended(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	edits := []*pending.Edit{
		ana.edit(create("new", `"risk": 0, "count": 1`)), ana.edit(update("new", `"count": 3`)), ana.edit(update("k", `"count": 1`)),
		ana.edit(update("j", `"risk": 0, "title": "rude"`)), ana.edit(update("nowhere", `"count": 1`)),
	}
	n.expect(ana.push(edits...), "rule_undecided rule_undecided ok rule_undecided record_missing")
	n.rules(broken + `, {name: other, collection: jobs, valid: "title != ''"}`)
	head := n.head(a)
	n.release()
	n.expect(n.head(a), head)
	n.expect(ana.push(edits...), "rule_undecided rule_undecided ok rule_undecided record_missing")

	n.rules(mended)
	n.release()
	n.expect(ana.push(edits...), "ok ok ok rule_refused record_missing")
	n.expect(ana.push(ana.retry(edits[1].Retry()[0])), "ok")
	n.expect([]string{n.field(a, "new", "count"), n.field(a, "j", "title")}, []string{"3", "<nil>"})
	for _, kept := range n.kept(a) {
		n.expect([]any{kept.IsHeld(), string(kept.Claims)}, []any{false, ""})
	}
}

func TestAReleasedEditDoesNotUndoLaterWork(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	n.expect(ana.push(ana.edit(update("j", `"risk": 0, "title": "early"`))), "rule_undecided")
	bo := n.tablet("bo", a)
	n.expect(bo.push(bo.edit(update("j", `"title": "late"`))), "ok")
	n.rules(``)
	n.release()
	n.expect([]string{n.field(a, "j", "risk"), n.field(a, "j", "title")}, []string{"0", "late"})
	n.do(a, func(tx *lead.Tx) { n.expect(len(tx.Conflicts(n.key("j"))), 1) })
}

func TestAnEditThatAwaitsAHeldCreateGoesOnOnceAnAdminAppliesThat(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(`{name: risk, collection: jobs, on: create, allow: "100 / after.risk > 1"}`)
	edits := []*pending.Edit{ana.edit(create("new", `"risk": 0`)), ana.edit(update("new", `"title": "waited"`))}
	n.expect(ana.push(edits...), "rule_undecided rule_undecided")
	n.expect(must.Get(n.Reapply(n.Context(), a, n.kept(a)[0].Position, "")).Code, lens.Code(""))
	n.expect(n.decider.TakeUnblocked(n.Of(a)), true)
	n.release()
	n.expect([]string{ana.push(edits...), n.field(a, "new", "title")}, []string{"ok ok", "waited"})
}

func TestAHeldEditFollowsItsRecord(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	n.moveJob("k", a, b)
	edits := []*pending.Edit{ana.edit(update("j", `"risk": 0, "count": 1`)), ana.edit(update("k", `"risk": 0, "count": 2`))}
	n.expect(ana.push(edits...), "rule_undecided rule_undecided@b")
	n.moveHeldJob("j", a, c)
	n.rules(mended)
	n.release()
	n.expect(ana.push(edits...), "ok@c ok@b")
	n.expect([]string{n.field(c, "j", "count"), n.field(b, "k", "count"), n.kept(a)[0].ReappliedIn}, []string{"1", "2", c})
}

func TestAHeldEditIsReleasedAlthoughAnEarlierOneWaitsForAQuarantinedSpace(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	n.expect(ana.push(ana.edit(update("j", `"risk": 0`)), ana.edit(update("k", `"risk": 0`))), "rule_undecided rule_undecided")
	n.moveHeldJob("j", a, b)
	must.Do(t, n.Quarantine(n.Context(), b, true))
	n.rules(``)
	_, err := n.ReleaseHeld(n.Context(), n.Of(a))
	n.expect([]any{err != nil, n.field(a, "k", "risk")}, []any{true, "0"})
	must.Do(t, n.Quarantine(n.Context(), b, false))
	n.release()
	n.expect(n.field(b, "j", "risk"), "0")
}

func TestASaveOnTopOfAHeldNewEntryIsAppliedAfterItsJobHasMoved(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	held := ana.edit(update("j", `"risk": 0`), newPhoto("p", "j"))
	onTop := ana.edit(update("j", `"title": "No photo"`), named("delete", "jobs.photos", "p", ``))
	n.expect(ana.push(held), "rule_undecided")
	n.moveHeldJob("j", a, b)
	n.expect(ana.push(onTop), "rule_undecided")
	n.rules(``)
	n.release()
	n.expect([]string{n.field(b, "j", "risk"), n.field(b, "j", "title"), n.field(b, "j", "photos")}, []string{"0", "No photo", "[]"})
}

func TestAKeptEditCountsOnceIfItsRecordHasReturnedToTheEditsOwnSpace(t *testing.T) {
	for name, apply := range map[string]func(*node){
		"released":  (*node).release,
		"reapplied": func(n *node) { must.Get(n.Reapply(n.Context(), b, n.kept(b)[0].Position, "")) },
	} {
		t.Run(name, func(t *testing.T) {
			n, ana := withJobs(t)
			n.rules(broken)
			n.moveJob("j", a, b)
			edit := ana.edit(update("j", `"risk": 0, "count": 1`))
			n.expect(ana.push(edit), "rule_undecided@b")
			n.moveHeldJob("j", b, a)
			n.rules(``)
			apply(n)
			n.expect([]string{ana.push(edit), n.field(a, "j", "count")}, []string{"ok@a", "1"})
			n.moveJob("j", a, c)
			n.expect([]string{ana.push(edit), n.field(c, "j", "count")}, []string{"ok@a", "1"})
		})
	}
}

func TestAnAdminsReapplyAndTheDevicesRetryCountOnce(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(`{name: office, collection: jobs, fields: count, allow: "false"}, {name: small, collection: jobs, valid: count < 100}`)
	small, large := ana.edit(update("j", `"count": 5`)), ana.edit(update("k", `"count": 500`))
	n.expect(ana.push(small, large), "rule_refused rule_refused")
	reapply := func(i int) (lens.Code, error) {
		v, err := n.Reapply(n.Context(), a, n.kept(a)[i].Position, "")
		return v.Code, err
	}
	n.expect([]lens.Code{must.Get(reapply(0)), must.Get(reapply(1))}, []lens.Code{"", lens.RuleRefused})
	_, err := reapply(0)
	n.expect(errors.Is(err, routing.ErrNotKept), true)
	n.expect(ana.push(ana.retry(small.Retry()[0])), "ok")
	n.expect([]string{n.field(a, "j", "count"), n.field(a, "k", "count")}, []string{"5", "0"})
}

// Ana's figure is valid by itself, and so is Bo's. Their sum is not.
func TestRulesJudgeTheMergedResult(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(`{name: small, collection: jobs, valid: count < 100}`)
	bo := n.tablet("bo", a)
	n.expect([]string{bo.push(bo.edit(update("j", `"count": 60`))), ana.push(ana.edit(update("j", `"count": 70`)))}, []string{"ok", "rule_refused"})
	n.expect(n.field(a, "j", "count"), "60")
}

func TestOnlyAnEditToTheRecordItselfHoldsUpItsMove(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	bo := n.tablet("bo", b)
	n.expect(bo.push(bo.edit(create("j", `"risk": 0`)), bo.edit(newPhoto("p", "j"))), "rule_undecided rule_undecided")
	n.moveJob("j", a, b)
	n.moveJob("j", b, c)
	n.expect(ana.push(ana.edit(update("j", `"risk": 0`))), "rule_undecided@c")
	_, err := n.Move(n.Context(), routing.Move{From: c, To: a, Record: n.key("j"), Seen: math.MaxUint32}, nil)
	n.expect(strings.Contains(fmt.Sprint(err), "while a rule holds an edit"), true)
}

// withMovedHeldJob returns a node on which space a holds an edit to a job that is now on another shard.
func withMovedHeldJob(t *testing.T) (_ *node, _ *tablet, there string) {
	n, ana := withJobs(t)
	n.rules(broken)
	n.expect(ana.push(ana.edit(update("j", `"risk": 0`))), "rule_undecided")
	for i := 0; there == "" || n.Of(there) == n.Of(a); i++ {
		there = fmt.Sprint("far", i, ":crew")
	}
	n.moveHeldJob("j", a, there)
	return n, ana, there
}

func TestAHeldEditIsNotJudgedByAShardThatHasYetToHearOfTheMend(t *testing.T) {
	n, _, there := withMovedHeldJob(t)
	catalog := n.Translator().Catalog()
	entry, _, err := migration.Rules(catalog, "rules.yaml", []byte("{version: 1, rules: ["+mended+"]}"))
	must.Do(t, err)
	n.Offer(must.Get(lens.New(must.Get(catalog.Apply(entry)))))
	must.Get(n.member.Propose(n.Context(), n.Of(a), must.Get(command.CatalogEntry(entry))))
	n.release()
	n.expect(n.field(there, "j", "risk"), "0")
}

func TestAHeldEditIsTriedAgainIfItsRuleIsMendedDuringATry(t *testing.T) {
	n, ana, there := withMovedHeldJob(t)
	kept := n.kept(a)[0]
	run := kept.Again(a, n.Translator(), true)
	run.Redo.Decided = &wire.Verdict{Seq: kept.Seq, Count: 1, Code: kept.Code, Reason: kept.Reason, Space: there}
	n.rules(mended)
	ana.submit(run)
	n.release()
	n.expect(n.field(there, "j", "risk"), "0")
}
