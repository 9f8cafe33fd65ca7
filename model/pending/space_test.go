package pending_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const addFive = `{"op": "update", "collection": "jobs", "id": "j", "increment": {"count": 5}}`

func TestSumsSetsAndArraysShowAsDifferences(t *testing.T) {
	w := newWorld(t)
	w.saveForm(w.job(), `{"count": 5, "tags": ["b"], "checks": [{"label": "Valve", "done": true}, {"label": "Seal"}]}`)
	w.colleague(1, update(`{"count": 30, "tags": ["a", "c"], "checks": [{"label": "Meter"}, {"label": "Valve"}, {"label": "Seal"}]}`))
	job := w.job()
	w.shows([]any{job["count"], job["tags"], job["checks"]}, `[35, ["c", "b"], [{"label": "Meter"}, {"label": "Valve", "done": true}, {"label": "Seal"}]]`)
	e := w.save(addFive)
	w.wrote(e, `{"count": 40}`, `{"count": 35}`)
	w.expect([]any{e.Ops[0].Writes[0].Increment, e.Ops[0].Seen}, []any{true, lens.Sight{Cursor: at(2)}})
}

// download replaces the copy with one that holds some edits, and in which the job has some count.
func (w *world) download(position uint64, count string, held ...*pending.Edit) {
	for _, e := range held {
		for step := range lens.Steps(e.Ops, nil, lens.Stamp{Epoch: epoch, Position: w.position, Version: e.Version, Op: e.Key(0)}) {
			w.a.Copy().Records.(*lens.State).Install(step)
		}
	}
	w.colleague(1, update(`{"count": `+count+`}`))
	w.position = position
	w.a.SetCopy(pending.Copy{Records: w.a.Copy().Records, Cursor: at(position)})
}

func TestAnAdditionShowsOnceWhetherOrNotADownloadHoldsIt(t *testing.T) {
	w := newWorld(t)
	e := w.save(addFive)
	w.download(9, "30")
	w.expect(w.job()["count"], 35.0)
	later := w.save(update(`{"count": 36}`))
	w.expect(later.Ops[0].Seen, lens.Sight{Cursor: at(9)})
	w.download(12, "47", e)
	w.expect(w.job()["count"], 48.0)
	w.download(15, "50", later)
	w.expect(w.job()["count"], 50.0)

	w.Decide(e, wire.Verdict{At: at(10)})
	w.Decide(later, wire.Verdict{At: at(13)})
	w.expect([]any{w.job()["count"], w.Absorbed()}, []any{50.0, []*pending.Edit{e, later}})
}

func TestADownloadedSumLosesARejectedAddition(t *testing.T) {
	w := newWorld(t)
	first, _ := w.save(addFive), w.save(update(`{"count": 7}`))
	w.download(9, "40")
	w.Decide(first, wire.Verdict{Code: lens.RuleRefused})
	w.expect(w.job()["count"], 42.0)
}

func TestARetryShowsUnlessTheDownloadHoldsThatVeryOp(t *testing.T) {
	w := newWorld(t)
	first, later := w.save(addFive), w.save(update(`{"note": "x"}`))
	w.Decide(first, wire.Verdict{Code: lens.RuleRefused})
	w.download(9, "40", later)
	retry := w.newEdit()
	retry.Space, retry.Ops = "a", first.Retry()[0]
	w.Add(retry)
	w.expect(w.job()["count"], 45.0)
	w.download(12, "46", &pending.Edit{Writer: first.Writer, Seq: first.Seq, Version: 1, Ops: retry.Ops}) // as an admin applies it
	w.expect(w.job()["count"], 46.0)
}

func TestAReleasedEditShowsAlthoughTheCopyHoldsALaterOne(t *testing.T) {
	w := newWorld(t)
	held, later := w.save(addFive), w.save(update(`{"note": "x"}`))
	w.log(later)
	w.Decide(held, wire.Verdict{At: at(50)})
	w.expect(w.job()["count"], 5.0)
}

func TestAnEditThatADownloadHoldsDoesNotCoverALaterOne(t *testing.T) {
	w := newWorld(t)
	w.download(9, "0", w.save(update(`{"note": "begun"}`)))
	w.colleague(1, update(`{"note": "done"}`))
	w.expect(w.job()["note"], "done")
}

func TestAnEditWhoseRejectionIsUnheardDoesNotCoverOneOfALaterLaunch(t *testing.T) {
	w := newWorld(t)
	for ; w.writer < 12; w.writer++ {
		w.save(addFive)
	}
	w.save(update(`{"note": "begun"}`))
	w.download(9, "0")
	w.writer++
	w.log(w.save(update(`{"note": "done"}`)))
	w.expect(w.job()["note"], "done")
}

func TestACreateThatMeetsAColleaguesRecordAddsItsItemsAndMembers(t *testing.T) {
	w := newWorld(t)
	w.save(`{"op": "create", "collection": "jobs", "id": "k", "set": {"tags": ["a"], "checks": [{"label": "Valve"}]}}`)
	w.colleague(1, `{"op": "create", "collection": "jobs", "id": "k", "set": {"tags": ["b"], "checks": [{"label": "Valve"}, {"label": "Seal"}]}}`)
	k, _, _ := w.a.Get(1, "jobs", "k")
	w.shows([]any{k["tags"], k["checks"]}, `[["b", "a"], [{"label": "Valve"}, {"label": "Seal"}]]`)
}

func TestOnlyTheNewestCopyOfAMovedRecordShows(t *testing.T) {
	w := newWorld(t)
	e := w.save(addFive)
	w.save(`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`)
	key, b := w.key("j"), w.Space("b")
	old := w.a.Copy().Records.Record(key.Table, key.ID)
	arrived := old.Clone()
	arrived.Home, arrived.Arrived, old.Frozen = "a", 20, 2
	w.a.Advance(at(30), key)
	w.expect(w.save(update(`{"note": "x"}`)).Ops[0].Seen.Cursor, at(2))
	w.Decide(e, wire.Verdict{At: at(21), Space: "b"})
	w.expect(w.job()["count"], 5.0) // the frozen copy has not reached the verdict, although its space has

	b.SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: at(3)})
	b.Copy().Records.(*lens.State).Put(key, arrived)
	b.Advance(at(20), key)
	job, _, _ := b.Get(1, "jobs", "j")
	w.shows([]any{w.a.List(1, "jobs"), job["count"], job["note"], job["visits"]}, `[[], 5, "x", [{"id": "w", "who": null}]]`)
	w.writer = 2
	op := w.saveIn(b, parse[lens.NamedOp](update(`{"status": "done"}`))).Ops[0]
	w.expect([]any{op.Home, op.Seen.Cursor}, []any{"a", at(20)})
}

// Positions are of one space's log, so they say nothing of a record that may be in another.
func TestAnOpClaimsNoCursorThatItsRecordMayNotShare(t *testing.T) {
	w := newWorld(t)
	w.a.Copy().Records.Record(w.key("j").Table, "j").Frozen = 2
	w.a.Advance(at(30), w.key("j"))
	child := w.save(`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`)
	w.a.Advance(at(40))
	for op, want := range map[string]lens.Cursor{
		`{"op": "update", "collection": "jobs.visits", "id": "w", "set": {"who": "Ana"}}`: at(2),
		`{"op": "update", "collection": "jobs", "id": "gone", "set": {"note": "x"}}`:      {},
		`{"op": "create", "collection": "jobs", "id": "new"}`:                             at(40),
	} {
		w.expect(w.save(op).Ops[0].Seen, lens.Sight{Cursor: want})
	}

	b, key := w.Space("b"), child.Ops[0].Key // the child is born where its parent has gone
	b.SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: at(3)})
	b.Copy().Records.(*lens.State).Put(key, &lens.Record{Home: "a", Born: 1})
	b.Advance(at(4), key)
	w.expect([]any{w.a.Record(key.Table, key.ID).Exists(), b.Record(key.Table, key.ID).Text(child.Ops[0].Writes[0].Slot)}, []any{false, "j"})
}

func TestAnOpDoesNotShowOnAnotherRecordWithItsID(t *testing.T) {
	w := newWorld(t)
	w.save(`{"op": "create", "collection": "jobs", "id": "k", "set": {"note": "mine"}}`)
	w.a.Copy().Records.(*lens.State).Put(w.key("k"), &lens.Record{Home: "b", Born: 1, Arrived: 2})
	w.a.Advance(at(2), w.key("k"))
	k, _, _ := w.a.Get(1, "jobs", "k")
	w.expect(k["note"], nil)
}

func TestACreateIsNotOfTheRecordOfAHiddenCopy(t *testing.T) {
	w := newWorld(t)
	w.a.Copy().Records.(*lens.State).Put(w.key("k"), &lens.Record{Home: "b", Born: 1, Arrived: 2})
	w.a.Advance(at(2), w.key("k"))
	w.SetEpoch(epoch + 1) // a restore has undone the move
	restored := lens.NewState(w.t)
	restored.Put(w.key("k"), &lens.Record{Born: 1})
	w.Space("b").SetCopy(pending.Copy{Records: restored, Cursor: lens.Cursor{Epoch: epoch + 1, Position: 1}})
	w.expect(w.save(`{"op": "create", "collection": "jobs", "id": "k"}`).Ops[0].Home, "")
}

func TestAnEditThatIsSentAgainShowsOnlyWhereItIsMissing(t *testing.T) {
	w := newWorld(t)
	backup := lens.NewState(w.t)
	backup.Put(w.key("j"), w.a.Record(w.key("j").Table, "j").Clone())
	applied, rejected := w.save(addFive), w.save(update(`{"note": "no"}`))
	w.log(applied)
	w.Decide(rejected, wire.Verdict{Code: lens.RuleRefused})
	w.colleague(1, update(`{"count": 8}`))

	w.SetEpoch(epoch + 1)
	for _, e := range []*pending.Edit{applied, rejected} {
		e.Resend()
		w.Add(e)
	}
	w.expect(applied.Ops[0].Again, &lens.Again{Key: applied.Key(0), First: at(2), Former: []lens.Cursor{at(2)}})
	w.expect(rejected.Ops[0].Again, &lens.Again{Key: rejected.Key(0), Rejected: lens.RuleRefused})
	w.expect([]any{w.job()["count"], w.job()["note"]}, []any{8.0, nil})
	w.a.SetCopy(pending.Copy{Records: backup, Cursor: lens.Cursor{Epoch: epoch + 1, Position: 1}})
	w.expect([]any{w.job()["count"], w.job()["note"]}, []any{5.0, nil})
}

func BenchmarkSaveOnTopOfABacklog(b *testing.B) {
	w := newWorld(new(testing.T))
	n := parse[lens.NamedOp](addFive)
	for b.Loop() {
		w.saveIn(w.a, n)
	}
}

func TestAnAdditionBetweenTheNewsOfARestoreAndTheDownloadCountsAlone(t *testing.T) {
	w := newWorld(t)
	applied := w.save(addFive)
	w.log(applied)
	w.SetEpoch(0) // the cluster may use its positions again, so the edit can name none
	applied.Resend()
	applied.DropPositions()
	w.Add(applied)
	w.wrote(w.save(update(`{"count": 7}`)), `{"count": 7}`, `{"count": 5}`)
}

func TestAPendingEditOutlivesTheErasureOfAnotherRecordWithItsID(t *testing.T) {
	w := newWorld(t)
	e := w.save(addFive)
	w.Erase([]*pending.Edit{e}, []lens.Address{{Key: w.key("j"), Home: "b"}})
	w.expect(w.job()["count"], 5.0)
}

func TestAFormKeepsItsCursorThroughTheErasureOfAnotherRecord(t *testing.T) {
	w := newWorld(t)
	form := w.job()
	w.colleague(1, update(`{"count": 30}`))
	w.Erase(nil, []lens.Address{{Key: w.key("other"), Home: "a"}})
	e, _ := w.saveForm(form, `{"count": 4}`)
	w.expect(e.Ops[0].Seen, lens.Sight{Cursor: at(1)})
}

func TestAnAdditionInACoarserUnitKeepsTheRemainderOnShow(t *testing.T) {
	w := emptyWorld(t, "{create: jobs, fields: {units: {type: int, merge: sum}}}",
		"{convert: jobs.units, to: {boxes: {type: int, merge: sum}}, up: units / 12, down: boxes * 12}")
	w.colleague(1, `{"op": "create", "collection": "jobs", "id": "j", "set": {"units": 29}}`)
	w.save(update(`{"boxes": 5}`))
	w.version = 1
	w.expect(w.job()["units"], 65.0)

	w.version = 2
	w.save(update(`{"boxes": -1}`)) // the units that are left would round to 0 boxes
	w.expect(w.job()["boxes"], -1.0)
	w.save(update(`{"boxes": 1}`))
	w.version = 1
	w.expect(w.job()["units"], 17.0)
}

func TestACreateDoesNotShowOnARecordAcrossAPartition(t *testing.T) {
	w := emptyWorld(t, "{create: jobs, fields: {title: string, kind: string}}", `{partition: jobs, into: alarms, where: 'kind == "alarm"'}`)
	w.save(`{"op": "create", "collection": "jobs", "id": "j", "set": {"kind": "tag"}}`)
	w.colleague(1, `{"op": "create", "collection": "jobs", "id": "j", "set": {"kind": "alarm", "title": "Bo's"}}`)
	w.shows([]any{w.a.List(2, "jobs"), len(w.a.List(2, "alarms"))}, `[[], 1]`)
}

func TestAnUndecidedOpLeavesTheShowUnderAnEditManyLaunchesLater(t *testing.T) {
	w := newWorld(t)
	for ; w.writer <= 100; w.writer++ {
		w.save(addFive)
	}
	w.log(w.save(update(`{"note": "x"}`)))
	w.expect(w.job()["count"], 0.0)
}

func TestARejectedAdditionLeavesASumThatFollowsAFormula(t *testing.T) {
	w := emptyWorld(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.spare, type: int, from: hours, merge: sum}`)
	w.colleague(1, `{"op": "create", "collection": "jobs", "id": "j", "set": {"hours": 60}}`)
	first := w.save(update(`{"spare": 64}`))
	w.save(update(`{"spare": 65}`))
	w.Decide(first, wire.Verdict{Code: lens.RuleRefused})
	w.shows(w.job()["spare"], `61`)
}

func TestAnUndecidedRetryLeavesTheShowUnderAnEditOfALaterLaunch(t *testing.T) {
	w := newWorld(t)
	first := w.save(addFive)
	w.Decide(first, wire.Verdict{Code: lens.RuleRefused})
	retry := w.newEdit()
	retry.Space, retry.Ops = "a", first.Retry()[0]
	w.Add(retry)
	w.writer++
	w.log(w.save(update(`{"note": "x"}`)))
	w.expect(w.job()["count"], 0.0)
}
