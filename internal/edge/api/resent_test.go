package api_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A lostWork is the edits that programs have made to one job since a backup.
type lostWork struct {
	old   *server
	dir   string
	edits map[string]model.Edit // by writer
	last  model.Cursor
}

const lostSpace = "north:a"

func newLostWork(t *testing.T) *lostWork {
	t.Parallel()
	w := &lostWork{dir: t.TempDir(), edits: map[string]model.Edit{}}
	w.old = startWithSteps(t, `{create: inspections, fields: {parts: {type: array, of: {sku: string, qty: int}}, tags: {type: list, of: string}, visits: {type: list, of: {task: string}}}}`)
	w.old.desk("dispatcher", lostSpace).send(1, create("j", `{"parts": [{"sku": "seal", "qty": 1}], "tags": ["gas"], "visits": [{"id": "a", "task": "Survey"}]}`))
	must.Get(backup.Take(t.Context(), w.old.client(), w.dir, func(backup.Progress) {}))
	return w
}

// does makes a writer's one edit, from the members of an update. It may say that it has seen the edit before.
func (w *lostWork) does(writer, members string, hasSeen bool) {
	op := lens.NamedOp{Op: "update", Collection: "inspections", ID: "j"}
	must.Do(w.old.t, json.Unmarshal([]byte("{"+members+"}"), &op))
	edit := model.Edit{Seq: 1, Ops: []lens.NamedOp{op}}
	if hasSeen {
		edit.Seen = w.last
	}
	w.last = *must.Get(w.old.client().Submit(w.old.t.Context(), lostSpace, model.Edits{Version: 1, Writer: writer, Places: true, Edits: []model.Edit{edit}}))[0].At
	edit.Former = []model.Cursor{w.last}
	w.edits[writer] = edit
}

// comesBack restores the backup, and sends the edits again in some order. Any that must wait is sent once more at the end.
func (w *lostWork) comesBack(waits int, order ...string) {
	t := w.old.t
	restored, b := start(t, func(c *node.Config) { c.Migrations = nil }), must.Get(backup.Open(w.dir))
	b.KeepTokens = true
	must.Do(t, b.Restore(t.Context(), restored.client(), func(backup.Progress) {}))
	send := func(writer string, seq uint64) model.Verdict {
		edit := w.edits[writer]
		edit.Seq = seq
		return must.Get(restored.client().Submit(t.Context(), lostSpace, model.Edits{Version: 1, Writer: writer, Edits: []model.Edit{edit}}))[0]
	}
	var waiting []string
	for _, writer := range order {
		if send(writer, 1).Code == lens.RecordMissing {
			waiting = append(waiting, writer)
		}
	}
	for _, writer := range waiting {
		if v := send(writer, 2); v.Status != model.Applied {
			t.Errorf("%v: the second try of %s gets %+v", order, writer, v)
		}
	}
	values := func(s *server) string {
		job := must.Get(s.client().AllRecords(t.Context(), lostSpace, "inspections", 1))[0]
		return fmt.Sprint(job["parts"], job["tags"], job["visits"])
	}
	if got, want := values(restored), values(w.old); got != want || len(waiting) != waits {
		t.Errorf("%v: %v had to wait, and the job has %s, not %s", order, waiting, got, want)
	}
}

func TestAResentRemovalWaitsForItsItem(t *testing.T) {
	w := newLostWork(t)
	w.does("ana", `"collection": "inspections.visits", "op": "create", "id": "b", "parent": "j", "set": {"task": "Dig"}`, false)
	w.does("office", `"set": {"visits": [{"id": "a", "task": "Survey"}]}, "base": {"visits": [{"id": "a", "task": "Survey"}, {"id": "b", "task": "Dig"}]}`, true)
	w.comesBack(1, "office", "ana")
	w.comesBack(0, "ana", "office")
}

func TestAResentRemovalOfAPlainValueWaitsForIt(t *testing.T) {
	w := newLostWork(t)
	w.does("ana", `"set": {"tags": ["gas", "urgent"]}, "base": {"tags": ["gas"]}`, false)
	w.does("office", `"set": {"tags": ["gas"]}, "base": {"tags": ["gas", "urgent"]}`, false)
	w.comesBack(1, "office", "ana")
	w.comesBack(0, "ana", "office")
}

func TestAResentArrayWaitsForWhatItHadSeen(t *testing.T) {
	w := newLostWork(t)
	w.does("ana", `"set": {"parts": [{"sku": "seal", "qty": 1}, {"sku": "valve", "qty": 1}]}`, false)
	w.does("office", `"set": {"parts": [{"sku": "seal", "qty": 1}, {"sku": "valve", "qty": 1}, {"sku": "tape", "qty": 1}]}`, true)
	w.comesBack(1, "office", "ana")
	w.comesBack(0, "ana", "office")
}

func TestAResentArrayLeavesALaterItemAlone(t *testing.T) {
	w := newLostWork(t)
	w.does("office", `"set": {"parts": [{"sku": "seal", "qty": 2}]}`, false)
	w.does("ana", `"set": {"parts": [{"sku": "seal", "qty": 2}, {"sku": "valve", "qty": 5}]}, "base": {"parts": [{"sku": "seal", "qty": 2}]}`, false)
	w.comesBack(0, "ana", "office")
}

func TestAResentEditGivesItsItemsTheirFirstIDs(t *testing.T) {
	w := newLostWork(t)
	w.does("office", `"set": {"visits": [{"id": "a", "task": "Survey"}, {"task": "Dig"}]}, "base": {"visits": [{"id": "a", "task": "Survey"}]}`, false)
	w.comesBack(0, "office")
}
