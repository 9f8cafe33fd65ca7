package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func TestAKeepThatReturnsIsRejectedIfItsConflictHasGainedAField(t *testing.T) {
	h := newLostHistory()
	must.Get(h.cy.Edit(1, update("jobs", "j", values{"status": "paused"}), false))
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "done", "address": "Ash|Dover|10"}), false))
	saveKnowingly(h.bo, "j", values{"status": "begun", "address": "Oak|Dover|10"})
	h.cy.Sync()
	h.ana.Sync()
	h.bo.Sync()
	for key, c := range h.bo.Conflicts {
		if c.Lost.Author == "bo" && c.Won.Author == "ana" { // it has only the address, since his status had lost to Cy's
			must.Get(h.bo.Settle(1, key, c.ID(), true))
		}
	}
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "done" || job["address"] != "Oak|Dover|10" {
		t.Fatalf("before the restore, the job is %v", job)
	}
	h.restore("cab")
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "done" || job["address"] != "Ash|Dover|10" {
		t.Fatalf("after the restore, the job is %v", job)
	}
	if verdict := h.bo.Edits[len(h.bo.Edits)-1].Verdict; verdict.Code != lens.ConflictClosed {
		t.Fatalf("the verdict on the keep is %v", verdict)
	}
	h.bo.Sync()
	for key, c := range h.bo.Conflicts {
		if c.Lost.Author == "bo" && c.Won.Author == "ana" { // it is still open, since it now has his status
			must.Get(h.bo.Settle(1, key, c.ID(), true))
		}
	}
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "begun" || job["address"] != "Oak|Dover|10" {
		t.Errorf("once Bo has kept his side again, the job is %v, and the conflicts are %v", job, h.conflicts())
	}
}

// Cy's edit is first applied after the restore, and so ranks after Ana's. It loses to Bo's all the same, since he may have read it.
func TestAKeepThatReplacesAnotherValueThanTheWinnersIsAConflict(t *testing.T) {
	h := newLostHistory()
	keep := func(d *story.Device, against, want string) {
		t.Helper()
		d.Sync()
		for key, c := range d.Conflicts {
			if c.Lost.Author == d.Name && c.Won.Author == against {
				must.Get(d.Settle(1, key, c.ID(), true))
			}
		}
		d.Sync()
		if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != want {
			t.Fatalf("after a keep by %s, the job is %v, and the conflicts are %v", d.Name, job, h.conflicts())
		}
	}
	must.Get(h.cy.Edit(1, update("jobs", "j", values{"status": "paused"}), false))
	saveKnowingly(h.ana, "j", values{"address": "Ash|Dover|10"})
	saveKnowingly(h.bo, "j", values{"status": "begun"})
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "done"}), false))
	h.ana.Sync()
	h.restore("cba")
	keep(h.cy, "bo", "paused")
	keep(h.ana, "cy", "done")
}

// After the restore, the same two edits differ by as many words or items as before, but not by the same ones.
func TestAKeepThatReturnsIsRejectedIfItsConflictIsOverSomethingElse(t *testing.T) {
	list := func(texts ...string) (items []any) {
		for _, text := range texts {
			items = append(items, values{"text": text})
		}
		return items
	}
	for name, tale := range map[string]struct {
		field         string
		first         any
		saved         [4]any // by Ana, Bo, Cy and Di
		before, after string // the orders in which they sync
		winner        string
	}{
		"a word": {"{type: string, merge: text}", "valve at the back is fine and the seal leaks", [4]any{
			"back is fine and the seal leaks", "valve at the back is fine the and seal leaks", "valve at the back is fine and", "valve at seal back is fine and the the drips",
		}, "bdc", "bac", "cy"},
		"an item": {"{type: array, of: {text: string}}", list("Valve", "Seal"), [4]any{
			list("Valve", "Seal", "Tap"), list("Valve", "Seal"), list("Valve", "Seal", "Pump"), list("Valve"),
		}, "da", "ca", "ana"},
	} {
		t.Run(name, func(t *testing.T) {
			s := story.NewSpace(translator(`{create: jobs, fields: {work: ` + tale.field + `}}`))
			saveJob(s.NewDevice("office"), 1, "create", values{"work": tale.first})
			backup, devices := s.BackUp(), []*story.Device{s.NewDevice("ana"), s.NewDevice("bo"), s.NewDevice("cy"), s.NewDevice("di")}
			sync := func(initials string) {
				for _, initial := range initials {
					devices[initial-'a'].Sync()
				}
			}
			for i, d := range devices {
				must.Get(d.Edit(1, update("jobs", "j", values{"work": tale.saved[i]}), false))
			}
			sync(tale.before + "d")
			di := devices[3]
			for key, c := range di.Conflicts {
				if c.Lost.Author == "di" && c.Won.Author == tale.winner {
					must.Get(di.Settle(1, key, c.ID(), true))
				}
			}
			if sync("d"); len(di.Edits) != 2 || di.Edits[1].Verdict.Code != "" {
				t.Fatal("Di has not kept her side")
			}
			s.Restore(backup)
			if sync(tale.after + "d"); di.Edits[1].Verdict.Code != lens.ConflictClosed {
				t.Errorf("the keep has decided what she was never shown: %v", s.Public.List(1, "jobs"))
			}
		})
	}
}

func TestAConflictWhoseWinnerWasKeptStaysClosedInAnyOrderOfReturn(t *testing.T) {
	for keeper := range 3 {
		inAnyOrder(t, "status", func(h *lostHistory) {
			must.Get(h.bo.Edit(1, update("jobs", "j", values{"status": "dry"}), false))
			saveKnowingly(h.ana, "j", values{"status": "leaks"})
			h.bo.Sync()
			d := []*story.Device{h.ana, h.bo, h.cy}[keeper]
			d.Sync()
			for key, c := range d.Conflicts {
				must.Get(d.Settle(1, key, c.ID(), false))
			}
			d.Sync()
		}, needSameConflicts)
	}
}

// restoreAndRetry is [lostHistory.restore]. It then retries each keep that had come before its conflict, which a node holds.
func (h *lostHistory) restoreAndRetry(initials string) {
	h.restore(initials)
	for _, d := range []*story.Device{h.ana, h.bo, h.cy} {
		for _, e := range d.Edits {
			if e.Verdict.Code == lens.ConflictClosed {
				d.Retry(e, 1)
			}
		}
		d.Sync()
	}
}

func TestAJobIsKeptAgainIfAColleagueHadOverwrittenTheKeptWork(t *testing.T) {
	for _, order := range ordersOfReturn {
		h := newLostHistory()
		for _, d := range []*story.Device{h.ana, h.cy} {
			must.Get(d.Edit(1, update("jobs", "j", values{"status": d.Name}), false))
		}
		saveJob(h.bo, 1, "delete", nil)
		keepLostSides(h.ana)
		h.cy.Sync()
		if h.restoreAndRetry(order); len(h.server.Public.List(1, "jobs")) != 1 {
			t.Errorf("in the order %s the job is deleted, and the conflicts are %q", order, h.conflicts())
		}
	}
}

func TestAJobIsKeptAgainIfItsHiddenWorkHasALens(t *testing.T) {
	for _, order := range []string{"ab", "ba"} {
		h := newHistoryOf(values{"street": "Elm", "city": "York"}, `{create: jobs, fields: {street: string, city: string}}`,
			`{merge: jobs, from: [street, city], into: address, separator: ", ", rest: street}`)
		must.Get(h.bo.Edit(2, []lens.NamedOp{{Op: "delete", Collection: "jobs", ID: "j"}}, false))
		saveJob(h.ana, 2, "update", values{"address": "Ash, Leeds"})
		keepLostSides(h.bo)
		if h.restoreAndRetry(order); len(h.server.Public.List(1, "jobs")) != 1 {
			t.Errorf("in the order %s the job is deleted, and the conflicts are %q", order, h.conflicts())
		}
	}
}

func TestAnItemThatWasKeptAndThenWorkedOnIsKeptAgain(t *testing.T) {
	photos := func(caption string) values {
		return values{"photos": []any{values{"url": "p.jpg", "caption": caption}}}
	}
	for keeper := range 3 {
		for worker := range 3 {
			for _, order := range ordersOfReturn {
				h := newHistoryOf(photos("old"), `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`)
				devices := []*story.Device{h.ana, h.bo, h.cy}
				must.Get(h.ana.Edit(1, update("jobs", "j", photos("first")), false))
				saveKnowingly(h.bo, "j", values{"photos": []any{}})
				h.ana.Sync()
				keepLostSides(devices[keeper])
				saveKnowingly(devices[worker], "j", photos("second"))
				want := h.job()
				if h.restoreAndRetry(order); h.job() != want || len(h.conflicts()) > 0 {
					t.Errorf("with keeper %d and worker %d in the order %s, the job is %s, and the conflicts are %q", keeper, worker, order, h.job(), h.conflicts())
				}
			}
		}
	}
}
