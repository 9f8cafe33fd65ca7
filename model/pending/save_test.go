package pending_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAFormWritesOnlyItsChangesWithTheCursorOfItsView(t *testing.T) {
	w := newWorld(t)
	shown := w.job()
	w.colleague(1, update(`{"status": "done"}`))
	w.job()
	e, saved := w.saveForm(shown, `{"note": "leak"}`)
	w.wrote(e, `{"note": "leak"}`, `{"note": null}`)
	w.expect(e.Ops[0].Seen, lens.Sight{Cursor: at(1)})
	w.expect(w.job()["status"], "done")

	e, _ = w.saveForm(saved, `{"status": "late"}`) // the values that were saved are a view too
	w.wrote(e, `{"status": "late"}`, `{"status": "open"}`)
	w.expect(e.Ops[0].Seen, lens.Sight{Cursor: at(1)})
}

func TestAFormWhoseViewIsForgottenHasNoCursorWhereItIsStale(t *testing.T) {
	w := newWorld(t)
	shown := w.job()
	w.colleague(1, update(`{"status": "done", "checks": [{"label": "Valve", "done": true}, {"label": "Seal"}]}`))
	w.ForgetViews()
	e, _ := w.saveForm(shown, `{"status": "late", "note": "leak", "checks": [{"label": "Valve"}, {"label": "Seal", "done": true}]}`)
	w.expect(e.Ops[0].Seen, lens.Sight{Cursor: at(2), Except: []lens.Exception{{Slot: w.slot(1, "checks"), NoCursor: true}, {Slot: w.slot(1, "status"), NoCursor: true}}})
	w.expect(e.Ops[0].Find(w.slot(1, "checks")).Items, (*lens.ItemNotes)(nil))
	w.shows(w.job()["checks"], `[{"label": "Valve", "done": true}, {"label": "Seal", "done": true}]`)

	w.ForgetViews()
	e, _ = w.saveForm(shown, `{"checks": [{"label": "Valve", "done": false}, {"label": "Seal"}]}`)
	w.expect(len(e.Ops[0].Writes[0].Items.Guessed), 1) // the item has changed since
}

func TestABaseThatLacksAWrittenFieldIsNoView(t *testing.T) {
	w := newWorld(t)
	w.job()
	w.colleague(1, update(`{"status": "done"}`))
	e := w.save(`{"op": "update", "collection": "jobs", "id": "j", "set": {"status": "open", "note": "x"}, "base": {"note": null}}`)
	w.wrote(e, `{"status": "open", "note": "x"}`, `{"status": "done", "note": null}`)
}

func TestAnUpdateThatRepeatsWhatIsOnShowIsAWholeCopy(t *testing.T) {
	w := newWorld(t)
	w.expect(w.save(update(`{"note": "a"}`)).Ops[0].WholeCopy, false)
	w.expect(w.save(update(`{"id": "j", "note": "b"}`)).Ops[0].WholeCopy, true)
	e := w.save(update(`{"status": "open", "note": "c"}`))
	w.expect(e.Ops[0].WholeCopy, true)
	w.wrote(e, `{"note": "c"}`, `{"note": "b"}`)
	e, _ = w.saveForm(w.job(), `{"note": "d"}`)
	w.expect(e.Ops[0].WholeCopy, false)
}

func TestAPendingWriteKeepsItsCursorForTheSlotsThatItHides(t *testing.T) {
	w := newWorld(t)
	first := w.save(update(`{"address": "14 Elm, Deal"}`))
	w.colleague(2, update(`{"city": "Hull", "note": "leak"}`))
	w.writer, w.version = 2, 2
	w.expect(w.job()["city"], "Deal")
	mine := []lens.Numbered{{Writer: 1, Seq: 1}}
	w.expect(w.save(update(`{"note": "dry"}`)).Ops[0].Seen, lens.Sight{Cursor: at(2), Mine: mine})
	hidden := lens.Sight{Cursor: at(2), Mine: mine}
	for _, slot := range []struct {
		version uint32
		path    string
	}{{1, "address"}, {2, "city"}, {2, "street"}} {
		hidden.Except = append(hidden.Except, lens.Exception{Slot: w.slot(slot.version, slot.path), Cursor: at(1)})
	}
	w.expect(w.save(update(`{"city": "York"}`)).Ops[0].Seen, hidden)

	w.log(first) // the second write still hides the colleague's, and a third launch must still name the first
	w.writer = 3
	seen := w.save(update(`{"city": "Bath"}`)).Ops[0].Seen
	w.expect([]any{seen.Cursor, seen.Mine, len(seen.Except)}, []any{at(3), []lens.Numbered{{Writer: 2, Seq: 3}, {Writer: 1, Seq: 1}}, 2})
}

func TestADeleteSaysWhatWasSeenOfTheChildren(t *testing.T) {
	w := newWorld(t)
	visit := `{"op": "update", "collection": "jobs.visits", "id": "v", "set": {"who": `
	child := w.save(visit + `"Ana"}}`).Ops[0]
	w.colleague(1, visit+`"Cy"}}`)
	w.expect(w.save(`{"op": "delete", "collection": "jobs", "id": "j"}`).Ops[0].Seen,
		lens.Sight{Cursor: at(2), Except: []lens.Exception{{Record: child.Key, Slot: child.Writes[0].Slot, Cursor: at(1)}}})
	w.expect(w.job(), map[string]any(nil))
}

func TestADeleteHasNotSeenWhatArrivedUnderAPendingDeleteOfAChild(t *testing.T) {
	w := newWorld(t)
	child := w.save(`{"op": "delete", "collection": "jobs.visits", "id": "v"}`).Ops[0]
	w.colleague(1, `{"op": "update", "collection": "jobs.visits", "id": "v", "set": {"who": "Cy"}}`)
	except := w.save(`{"op": "delete", "collection": "jobs", "id": "j"}`).Ops[0].Seen.Except
	w.expect(except[len(except)-1], lens.Exception{Record: child.Key, Cursor: at(1)})
}

func TestAnOpOnTopOfAPendingCreateNamesItAndItsParent(t *testing.T) {
	w := newWorld(t)
	job := w.save(`{"op": "create", "collection": "jobs", "id": "k", "set": {"visits": [{"id": "w", "who": "Ana"}]}}`)
	op := w.save(`{"op": "update", "collection": "jobs.visits", "id": "w", "set": {"who": "Bo"}}`).Ops[0]
	w.expect(op.Needs, job.Key(1))
	w.expect(op.Parents, job.Ops[1].Parents)
	w.expect([]any{op.Parents[0].Key, op.Parents[0].Needs}, []any{w.key("k"), job.Key(0)})

	changed := w.Erase([]*pending.Edit{job, {Space: "a", Version: 1, Ops: []lens.Op{op}}}, []lens.Address{{Key: w.key("k"), Home: "a"}})
	w.expect([]int{len(changed), len(changed[0].Ops[1].Writes), len(changed[1].Ops[0].Writes)}, []int{2, 0, 0})
	w.expect(len(w.a.List(1, "jobs")), 1)
	w.expect(w.t.Validate(1, job.Ops), nil)
}

func TestARowIsWrittenInItsArrayAndMovesWithItsHiddenValues(t *testing.T) {
	w := newWorld(t)
	w.colleague(2, update(`{"checks": [{"label": "Valve", "photo": "v.jpg"}, {"label": "Seal"}]}`))
	w.colleague(1, `{"op": "create", "collection": "jobs", "id": "k"}`)
	w.version = 3
	var id string
	for _, row := range w.a.List(3, "checks") {
		if row["label"] == "Valve" {
			id = row["id"].(string)
		}
	}
	e := w.saveIn(w.a, lens.NamedOp{Op: "update", Collection: "checks", ID: id, Set: map[string]any{"job": "k", "done": true}})
	w.expect([]any{len(e.Ops), e.Ops[1].Move.To.ID, w.t.Describe(3, &e.Ops[1]).ID}, []any{2, "k", id})
	row, _, _ := w.a.Get(3, "checks", id)
	w.shows(row, `{"id": "`+id+`", "job": "k", "label": "Valve", "done": true}`)
	k, _, _ := w.a.Get(2, "jobs", "k")
	w.shows(k["checks"], `[{"label": "Valve", "done": true, "photo": "v.jpg"}]`)

	w.save(`{"op": "create", "collection": "checks", "id": "meter", "set": {"job": "j", "label": "Meter"}}`)
	w.save(`{"op": "update", "collection": "checks", "id": "meter", "set": {"done": true}}`)
	w.save(`{"op": "delete", "collection": "checks", "id": "` + id + `"}`)
	w.version = 1
	w.shows(w.job()["checks"], `[{"label": "Seal"}, {"label": "Meter", "done": true}]`)
	w.expect(len(w.a.List(3, "checks")), 2)
}

func TestADraftIsNeverAGuess(t *testing.T) {
	w := newWorld(t)
	_, _, view := w.a.Get(1, "jobs", "j")
	checks := view.Draft()["checks"].([]any)
	checks[0] = map[string]any{"label": "Valves"}
	e := w.newEdit()
	_, err := w.a.Save(e, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Set: map[string]any{"checks": checks}, Exact: true}}, view)
	w.expect([]any{err, e.Ops[0].Writes[0].Items}, []any{nil, (*lens.ItemNotes)(nil)})
	w.expect(len(w.save(update(`{"checks": [{"label": "Valves"}, {"label": "Seal"}]}`)).Ops[0].Writes[0].Items.Guessed), 1)
}

func TestKeepShowsTheLostSideAndHidesTheConflict(t *testing.T) {
	w := newWorld(t)
	e := w.save(update(`{"status": "late"}`))
	w.log(e, lens.Effect{Overwrote: []schema.Slot{w.slot(1, "status")}})
	var ids []lens.ConflictID
	for key, c := range w.a.Conflicts {
		named, _ := w.t.TranslateConflict(key, w.a.Record(key.Table, key.ID), c, 2, w.a)
		w.shows([]any{named.Kind, named.Fields, named.Lost.Set, named.Won.Set}, `["overwrite", ["status"], {"status": "open"}, {"status": "late"}]`)
		ids = append(ids, c.ID())
	}
	keep := w.newEdit()
	w.expect(w.a.Keep(keep, w.key("j"), ids[0], true), nil)
	w.Add(keep)
	w.expect(w.job()["status"], "open")
	w.expect(w.a.Keep(w.newEdit(), w.key("j"), ids[0], false).(*lens.Error).Code, lens.ConflictClosed)
	w.colleague(1, update(`{"status": "done"}`)) // later work is not undone
	w.expect(w.job()["status"], "done")
}

func TestARetryKeepsItsKeysAndCursorsAndAPartedOneGoesInParts(t *testing.T) {
	w := newWorld(t)
	e := w.saveIn(w.a, parse[lens.NamedOp](update(`{"note": "a"}`)), parse[lens.NamedOp](`{"op": "create", "collection": "jobs", "id": "k"}`))
	w.Decide(e, wire.Verdict{Code: lens.Parted})
	w.expect(w.job()["note"], nil)
	parts := e.Retry()
	again := pending.Edit{Writer: 2, Seq: 1, Ops: parts[1]}
	w.expect([]any{len(parts), again.Key(0), again.Ops[0].Seen.Cursor}, []any{2, e.Key(1), at(1)})
}

func TestAFormIsAsOldAsTheFirstViewWithItsValues(t *testing.T) {
	w := newWorld(t)
	shown := w.job()
	w.colleague(2, update(`{"checks": [{"label": "Valve", "photo": "a.jpg"}, {"label": "Seal"}]}`))
	w.expect(w.job(), shown)
	e, _ := w.saveForm(shown, `{"checks": []}`)
	w.expect(e.Ops[0].Seen, lens.Sight{Cursor: at(2), Except: []lens.Exception{{Cursor: at(1)}}})
}

func TestAFormOfAUnionWritesTheRecordOfItsKind(t *testing.T) {
	w := emptyWorld(t, `{create: calls, fields: {who: string}}, {create: mails, fields: {who: string}}`, `{union: [calls, mails], into: contacts, by: kind}`)
	w.save(`{"op": "create", "collection": "contacts", "id": "7", "set": {"kind": "mails", "who": "Al"}}`)
	w.colleague(1, `{"op": "create", "collection": "calls", "id": "7", "set": {"who": "Cy"}}`)
	w.save(`{"op": "update", "collection": "contacts", "id": "7", "set": {"who": "Alan"}, "base": {"kind": "mails", "who": "Al"}}`)
	w.shows(w.a.List(1, "mails"), `[{"id": "7", "who": "Alan"}]`)
}

func TestTheDeleteOfAnEntityHasSeenTheReferencesOfAnEarlierLaunch(t *testing.T) {
	w := emptyWorld(t, `{create: orders, fields: {customer: string}}`, `{extract: orders, key: customer, into: customers, reference: customer_id}`)
	w.save(`{"op": "create", "collection": "orders", "id": "o", "set": {"customer_id": "Wile"}}`)
	w.writer = 2
	ops := w.save(`{"op": "delete", "collection": "customers", "id": "Wile"}`).Ops
	w.expect(ops[len(ops)-1].Seen.Mine, []lens.Numbered{{Writer: 1, Seq: 1}})
}

func TestARowThatIsCreatedAgainIsPutBack(t *testing.T) {
	w := newWorld(t)
	const create = `{"op": "create", "collection": "checks", "id": "c", "set": {"job": "j", "label": "Vent"}}`
	w.colleague(3, create)
	w.version = 3
	w.save(`{"op": "delete", "collection": "checks", "id": "c"}`)
	w.expect(len(w.save(create).Ops[0].Writes[0].Items.Returned), 1)
}
