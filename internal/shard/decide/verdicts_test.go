package decide_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/births"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// loseOnce has one proposal go unanswered, whether or not it was applied.
func loseOnce(s *shardtest.Shard, isApplied bool) func([]byte) ([]byte, error) {
	isLost := false
	return func(proposal []byte) ([]byte, error) {
		if isLost {
			return s.Propose(proposal)
		} else if isLost = true; isApplied {
			must.Get(s.Propose(proposal))
		}
		return nil, cluster.ErrNotLeader
	}
}

func (r *rig) changes() (all []*wire.Change) {
	r.View(crew, func(v *space.View) {
		for change := range v.Log(0) {
			all = append(all, change)
		}
	})
	return all
}

func TestARunIsLoggedInTheBytesThatCame(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	edits := []*pending.Edit{ana.edit(update("nowhere", `"title": "lost"`))}
	for i := range 200 {
		edits = append(edits, ana.edit(create(fmt.Sprint("job ", i), `"title": "Inspect the valve"`)))
	}
	run := r.run(edits...)
	reply := ana.sendRuns(run)
	r.expect(len(reply.Outcomes[0].Verdicts), 2)
	r.expect(r.changes()[0].Edits, run.Edits)
	r.expect(r.changes()[0].Results, wire.PackResults(wire.Result{Code: lens.RecordMissing}))
}

func TestALongRunIsCut(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	var edits []*pending.Edit
	for i := range 40 {
		edits = append(edits, ana.edit(create(fmt.Sprint(i), fmt.Sprintf(`"title": %q`, strings.Repeat("long ", 1000)))))
	}
	r.expect(ana.sendRuns(r.run(edits...)).Outcomes[0].Verdicts[0].Count, uint64(40))
	for _, change := range r.changes() {
		r.expect(change.Edits.Bounded(), true)
	}
	r.expect(r.head(), uint64(40))
}

func TestARepeatGetsItsFirstVerdicts(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	edits := []*pending.Edit{
		ana.edit(create("j", `"count": 1`)), ana.edit(update("k", `"count": 1`)), ana.edit(update("j", `"count": 3`)), ana.edit(update("j", `"count": 4`)),
	}
	r.Intercept = loseOnce(r.Shard, true)
	r.expect(ana.push(edits[:3]...), "1 2:record_missing 3")
	bo := r.tablet("bo")
	r.expect(bo.push(bo.edit(create("k", ``))), "4")
	r.Fold(crew)
	r.Lead(1)
	r.expect(ana.push(edits[1:]...), "2:record_missing 3 5")
	r.expect(ana.push(edits...), "1 2:record_missing 3 5")
	r.expect([]string{r.field("j", "count"), r.field("k", "count")}, []string{"4", "<nil>"})
}

// A device shows an edit until its copy reaches the position in the verdict, and after a restore that position ranks the edit.
func TestARepeatGetsItsPositionHoweverManyEditsHaveFollowed(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	var edits []*pending.Edit
	var first []wire.Verdict
	for i := range 50 {
		if edits = append(edits, ana.edit(create(fmt.Sprint("a", i), ``))); i == 20 {
			r.NewEpoch()
		}
		first = append(first, ana.sendRuns(r.run(edits[i])).Outcomes[0].Verdicts...)
		bo.push(bo.edit(create(fmt.Sprint("b", i), ``)))
	}
	for from := range edits {
		to := min(from+20, len(edits))
		r.expect(ana.sendRuns(r.run(edits[from:to]...)).Outcomes[0].Verdicts, first[from:to])
	}

	// After the retention, an edit gets a position by which it had been applied, and never an earlier one.
	r.Do(crew, func(tx *lead.Tx) { decide.ExpireReceipts(tx, 40, "", 10) })
	r.expect([]string{ana.push(edits[:2]...), ana.push(edits[15:17]...)}, []string{"31 31", "31 33"})
	const head = births.FirstAfterRestore + 60 // 40 edits came before the new epoch
	r.Do(crew, func(tx *lead.Tx) { decide.ExpireReceipts(tx, head, "", 10) })
	r.expect([]any{ana.push(edits[0]), ana.push(edits[48:]...), r.head()}, []any{fmt.Sprint(head - 1), fmt.Sprint(head-1, head-1), uint64(head)})
}

func TestANumberThatWasPassedOverIsOvertakenAndKept(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	edits := []*pending.Edit{
		ana.edit(create("j", `"title": "1"`)), ana.edit(update("j", `"title": "2"`)), ana.edit(update("j", `"title": "3"`)), ana.edit(update("j", `"title": "4"`)),
	}
	r.expect([]string{ana.push(edits[0]), ana.push(edits[3]), ana.push(edits[2])}, []string{"1", "2", "3:overtaken"})
	r.expect(ana.push(edits...), "1 4:overtaken 3:overtaken 2")
	r.expect(ana.push(edits...), "1 4:overtaken 3:overtaken 2")
	r.expect(r.field("j", "title"), "4")
	r.expect(r.kept()[0].Body, string(edits[2].Body()))
}

func TestOneSubjectCannotUseAnothersNumbers(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	bo.writer = ana.writer
	r.expect([]string{bo.push(bo.edit(create("b", ``))), ana.push(ana.edit(create("a", ``)))}, []string{"1", "2"})
}

func TestAForbiddenEditLeavesOnlyItsVerdict(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	edits := []*pending.Edit{ana.edit(create("a", ``)), ana.edit(create("b", ``)), ana.edit(create("c", ``))}
	ana.push(edits[0])
	run := r.run(edits[:2]...)
	run.Forbidden = true
	r.expect(verdicts(ana.sendRuns(run)), "1 0:forbidden")
	r.expect(ana.push(edits...), "1 0:forbidden 2")
	r.expect(len(r.kept()), 0)
	r.expect(ana.push(ana.retry(edits[1])), "3")
}

func TestBadEditsAreRejectedAndTheRestGoOn(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	good := ana.edit(create("j", ``))
	changed := func(change func(*lens.Op)) string {
		ops := slices.Clone(good.Ops)
		change(&ops[0])
		return string((&wire.Edit{Ops: ops}).Append(nil))
	}
	run := r.run(good)
	run.Edits = wire.MakeEdits("", "\xff\xff", changed(func(op *lens.Op) { op.Table = 99 }), changed(func(op *lens.Op) { op.Home = "no space\x00" }),
		changed(func(op *lens.Op) { op.Writes = []lens.Write{{Set: lens.Set{Slot: 1 << 30, Value: lens.True}}} }), string(good.Body()))
	r.expect(verdicts(ana.sendRuns(run)), "1:too_large 2:invalid 3:invalid 4:invalid 5:invalid 6")
	run.Seq, run.Edits.Count = 7, 5
	r.expect(verdicts(ana.sendRuns(run)), stopped(decide.Malformed))
}

func TestNothingIsDecidedAfterARunThatMustWait(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	runs := []decide.Run{r.run(ana.edit(create("a", ``))), r.run(ana.edit(create("b", ``))), r.run(ana.edit(create("c", ``)))}
	runs[1].Version = 9
	r.expect(verdicts(ana.sendRuns(runs...)), "1 "+stopped(decide.Behind))
	r.Do(crew, func(tx *lead.Tx) { tx.SetQuarantined(true) })
	r.expect(verdicts(ana.sendRuns(runs[2])), stopped(decide.Quarantined))
	r.expect(r.head(), uint64(1))
}

func TestARetryCountsOnce(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	created, added := ana.edit(create("j", `"count": 10`)), ana.edit(update("j", `"count": 15`))
	run := r.run(created)
	run.Fingerprint = "another"
	r.expect(verdicts(ana.sendRuns(run, r.run(added))), "1:invalid 2:record_missing")
	r.expect(ana.push(ana.retry(created), ana.retry(added)), "3 4")
	r.Fold(crew)
	r.Lead(1)
	again := ana.sendRuns(r.run(ana.retry(added))).Outcomes[0].Verdicts[0]
	r.expect(again.Earlier, []lens.Cursor{{Epoch: shardtest.FirstEpoch, Position: 4}})
	r.expect(r.field("j", "count"), "15")
}

func splitAt(separator string) migration.File {
	return must.Get(migration.Parse("2.yaml", fmt.Appendf(nil, secondVersion, separator)))
}

// racedUnderAWrongLens returns a shard whose lens has been amended, and which has not been swept.
func racedUnderAWrongLens(t *testing.T) *rig {
	r := newRig(t, quota.Default)
	r.evolve(migration.Publish(r.t.Catalog(), splitAt("; ")))
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"address": "12 Elm, Dover"`)))
	bo, cy := r.tablet("bo"), r.tablet("cy")
	bo.push(bo.edit(update("j", `"address": "12 Elm, Hull"`)))
	cy.push(cy.edit(update("j", `"address": "14 Elm, Dover"`)))
	r.expect([]any{r.field("j", "address"), r.conflicts("j")}, []any{"14 Elm, Dover", 1})
	r.Fold(crew)
	r.evolve(migration.Amend(r.t.Catalog(), splitAt(", ")))
	return r
}

func TestARecordIsRepairedBeforeAnEditToItsAmendedField(t *testing.T) {
	r := racedUnderAWrongLens(t)
	cy := r.tablet("cy")
	r.expect(cy.push(cy.edit(update("j", `"title": "a"`)), cy.edit(update("j", `"address": "15 Elm, Dover"`))), "4 6")
	r.expect([]any{r.field("j", "address"), r.conflicts("j")}, []any{"15 Elm, Hull", 0})
}

func TestAnErasedFieldIsNotStoredAgain(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	e := ana.edit(create("j", `"title": "a secret", "risk": 2`))
	title := r.t.Catalog().Version(1).Table("jobs").Field("title").Slot
	r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("2.yaml", []byte("{version: 2, steps: [{remove: jobs.title}]}")))))
	r.evolve(schema.Entry{Revision: 3, Kind: schema.Retire, Number: 1}, true, nil)
	r.evolve(schema.Entry{Revision: 4, Kind: schema.Erase, Number: 2, Slots: []schema.Slot{title}}, true, nil)
	r.expect(ana.push(e), stopped(decide.Retired))
	r.expect(verdicts(r.send(decide.Request{Caller: ana.Caller, AppVersion: 2, Runs: []decide.Run{r.run(e)}})), "1")
	r.expect(strings.Contains(must.Get(r.changes()[0].Edits.Unpack()).Joined(), "secret"), false)
	r.expect(r.field("j", "risk"), "2")
}

func (r *rig) post(subject string, seq uint64, edits ...string) string {
	run := decide.Run{Run: wire.Run{Space: crew, Writer: 77, Seq: seq, Version: 1}}
	for _, text := range edits {
		run.Drafts = append(run.Drafts, decide.Draft{Text: "[" + text + "]", Digest: xxh3.HashString(text)})
	}
	return verdicts(r.send(decide.Request{Caller: decide.Caller{Subject: subject, Author: "script"}, Runs: []decide.Run{run}}))
}

func TestAProgramsEditsAreLoweredAgainstThePresentState(t *testing.T) {
	r := newRig(t, quota.Default)
	edits := []string{create("j", `"count": 1`), update("j", `"count": 5`), update("j", `"colour": "red"`), remove("j"), update("j", `"count": 6`)}
	r.expect(r.post("ana", 1, edits[:3]...), "1 2 3:invalid")
	r.expect(r.field("j", "count"), "5")
	r.expect(r.kept()[0].Text, "["+edits[2]+"]")
	r.expect(r.post("ana", 2, edits[1:]...), "2 3:invalid 4 5:record_deleted")
	r.expect(r.post("ana", 1, edits...), "1 2 3:invalid 4 5:record_deleted")
	r.expect(r.post("ana", 4, edits[3], edits[0]), stopped(decide.NumberUsed))
	r.expect(r.post("ana", 7, edits[0]), stopped(decide.Gap))
	r.expect(r.post("bo", 1, edits[0]), stopped(decide.WriterTaken))
}

func TestAnImportCreatesOnlyNewRecords(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	ana.push(ana.edit(create("j", `"title": "first"`)))
	run := r.run(bo.edit(create("j", `"title": "second"`)), bo.edit(create("k", ``)))
	r.expect(verdicts(r.send(decide.Request{Caller: bo.Caller, OnlyNew: true, Runs: []decide.Run{run}})), "2:id_taken 3")
}

func TestAVisitWaitsIfItsSeatHasMovedSinceItWasFound(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	run := r.run(ana.edit(create("j", ``)))
	run.Space = "south:crew"
	r.Do(crew, func(tx *lead.Tx) { seat.Put(tx, r.key("j"), seat.Seat{Home: run.Space, Stay: 9}) })
	visit := func(stay uint64) string {
		found := decide.Visit{Space: crew, Stay: stay, Allowed: true, Named: []lens.Address{{Key: r.key("j"), Home: run.Space}}}
		return verdicts(r.send(decide.Request{Caller: ana.Caller, Runs: []decide.Run{run}, Visit: &found}))
	}
	r.expect([]string{visit(5), visit(9)}, []string{stopped(decide.Moving), "1"})
}

// These three are rare in random histories.

func TestAFigureThatASumNeverHeldIsInDoubt(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"count": 10`)))
	ana.edit(update("j", `"count": 500`)) // the device loses this one, and uses its number again
	ana.seq--
	ana.push(ana.edit(update("j", `"count": 12`)))
	r.expect([]any{r.field("j", "count"), r.conflicts("j")}, []any{"-478", 1})
}

func TestADeleteThatHidesUnseenWorkOnAChildIsAConflict(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	bo := r.tablet("bo")
	ana.push(ana.edit(photo("p", "j", "u")))
	r.Fold(crew)
	r.Lead(1)
	bo.push(bo.edit(remove("j")))
	r.expect(r.conflicts("j"), 1)
}

func TestAnOldCopyOfADeviceHasNotSeenItsLaterEdits(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	ana = r.tablet("ana")
	first, second := ana.edit(update("j", `"title": "first"`)), ana.edit(update("j", `"title": "second"`))
	ana.push(first, second)
	ana.device.Remove(second)
	ana.writer, ana.seq = 99, 0
	ana.push(ana.edit(update("j", `"title": "third"`)))
	r.expect(r.conflicts("j"), 1)
}

func TestTheCountOfAppliedEditsOutlivesFoldsAndTrimming(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	for i := range 30 {
		if ana.push(ana.edit(create(fmt.Sprint(i), text("title", i, 2000))), ana.edit(update("missing", `"risk": 1`))); i%10 == 5 {
			r.Fold(crew)
			r.Do(crew, func(tx *lead.Tx) { tx.Trim(1, 1) })
		}
	}
	r.View(crew, func(v *space.View) {
		r.expect([]any{v.Floor() > 0, v.Usage()}, []any{true, []space.Usage{{Version: 1, Edits: 30}}})
	})
}

func TestNoEditGetsANumberThatCannotBeReadBack(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	run := r.run(ana.edit(create("j", ``)))
	run.Seq = 1<<53 - 2
	r.expect([]string{verdicts(ana.sendRuns(run)), verdicts(ana.sendRuns(run))}, []string{"1", "1"})
	run.Seq++
	_, err := r.Leader.Call(t.Context(), shardtest.ID, decide.Method, (&decide.Request{Caller: ana.Caller, Runs: []decide.Run{run}}).Encode())
	r.expect([]any{err != nil, r.head()}, []any{true, uint64(1)})
}
