package resolve_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// post has a program make an edit with no cursor. It returns a function that sends that again, with its former place.
func (h *lostHistory) post(op lens.NamedOp) (resend func() wire.Verdict) {
	send := func(again *lens.Again) wire.Verdict {
		author := lower.Author{Version: 1, Space: h.server.Public, Seed: 1, Program: true, IsResent: again != nil}
		ops, _, err := lower.Edit(h.server.Translator(), &author, []lens.NamedOp{op})
		e := &pending.Edit{Writer: 7, Seq: 1, Version: 1, Ops: must.Get(ops, err)}
		e.Ops[0].Again = again
		return h.server.Submit("program", e, "")
	}
	at := send(nil).At
	return func() wire.Verdict {
		return send(&lens.Again{Key: lens.OpKey{Writer: 7, Seq: 1}, First: at, Former: []lens.Cursor{at}})
	}
}

func TestAProgramsDeleteStandsIfItReturnsBeforeAnEarlierUndelete(t *testing.T) {
	h := newLostHistory()
	saveJob(h.ana, 1, "delete", nil)
	h.backup = h.server.BackUp()
	saveJob(h.ana, 1, "restore", nil)
	resend := h.post(lens.NamedOp{Op: "delete", Collection: "jobs", ID: "j"})
	h.restore("")
	verdict := resend()
	if h.ana.Sync(); verdict.Code != "" || len(h.server.Public.List(1, "jobs")) > 0 {
		t.Errorf("the verdict is %q, and the jobs are %v", verdict.Code, h.server.Public.List(1, "jobs"))
	}
}

func TestAProgramIsToldIfAnItemReturnsToAnArrayThatItHadReplaced(t *testing.T) {
	for _, keepsDig := range []bool{false, true} {
		h := newHistoryOf(values{"visits": []any{values{"task": "Survey"}}}, `{create: jobs, fields: {visits: {type: array, of: {id: string, task: string}}}}`)
		visits := func() []any { job, _ := h.server.Public.Get(1, "jobs", "j"); return job["visits"].([]any) }
		saveKnowingly(h.ana, "j", values{"visits": append(visits(), values{"id": "dig", "task": "Dig"})})
		saved := visits()
		if !keepsDig {
			saved = saved[:1]
		}
		resend := h.post(update("jobs", "j", values{"visits": saved})[0])
		h.restore("")
		resend()
		h.ana.Sync()
		if isTold := slices.Contains(h.conflicts(), "program 1 lost to ana"); isTold == keepsDig {
			t.Errorf("the program saved %v, and the conflicts are %q", saved, h.conflicts())
		}
		if keepLostSides(h.ana); story.Show(visits()) != story.Show(saved) {
			t.Errorf("the visits are %v, and the program saved %v", visits(), saved)
		}
	}
}
