package resolve_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func TestARetryAddsNoMemberThatItsAuthorRemovedInALaterLaunch(t *testing.T) {
	h := newLostHistory()
	rejected := must.Get(h.ana.Edit(1, update("jobs", "j", values{"crew": []any{"Ed"}}), false))
	h.ana.Send(rejected, lens.RuleRefused)
	saveKnowingly(h.bo, "j", values{"crew": []any{"Ed"}})
	h.ana.Relaunch()
	saveKnowingly(h.ana, "j", values{"crew": []any{}})
	h.ana.Retry(rejected, 1)
	h.ana.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); len(members(job["crew"])) != 0 || len(h.conflicts()) != 1 {
		t.Errorf("the crew is %v, and the conflicts are %v", job["crew"], h.conflicts())
	}
}

func TestAHeldKeepDoesNotOutrankAWriteThatWasHeldAfterIt(t *testing.T) {
	h := newLostHistory()
	must.Get(h.bo.Edit(1, update("jobs", "j", values{"status": "late"}), false))
	saveKnowingly(h.ana, "j", values{"status": "begun"})
	h.bo.Sync()
	h.ana.Pull()
	var held []*pending.Edit
	for key, r := range h.server.Public.All {
		held = append(held, must.Get(h.ana.Settle(1, key, r.Conflicts[0].ID(), true)))
	}
	held = append(held, must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "done"}), false)))
	for _, e := range held {
		h.ana.Send(e, lens.RuleUndecided)
	}
	for _, e := range held {
		h.server.Release("ana", e)
	}
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "done" {
		t.Errorf("the status is %v", job["status"])
	}
}

// In each, the addition must give way to a removal that is not the last.
func TestALateAdditionGivesWayToEveryLaterRemoval(t *testing.T) {
	for _, seed := range []int{1477, 4292, 6127, 7357} {
		if broken := try(&trial{seed: seed}, playLifecycle); broken != nil {
			t.Errorf("seed %d breaks the law that %s: %s", seed, broken.law, broken.detail)
		}
	}
}

func TestRareHistoriesHoldToTheLaws(t *testing.T) {
	for _, seed := range []int{414, 1890, 2615, 5626, 6105, 6235, 6256, 3018, 507, 561, 781, 41186, 701011, 3007, 4023, 4969, 7379, 11028, 20357, 20882, 22612, 23568, 26041, 26864, 27073, 27157, 27559, 40527, 60258, 62749, 1440, 4248, 43860, 68779} {
		if broken := try(&trial{seed: seed}, playLifecycle); broken != nil {
			t.Errorf("seed %d breaks the law that %s: %s", seed, broken.law, broken.detail)
		}
	}
}

func TestASideEffectGivesNoClaimOnAColleaguesValue(t *testing.T) {
	for _, seed := range []int{2523, 7032, 11333, 702124} {
		if broken := try(&trial{seed: seed}, playValues); broken != nil {
			t.Error(seed, broken.law, broken.detail)
		}
	}
}

// Bo and Ana each remove a word and a member, and her whole copy then brings them back. Only the last remover was once told.
func TestAWholeCopyThatBringsAPieceBackTellsEachOfItsRemovers(t *testing.T) {
	for name, sides := range map[string][2]any{"notes": {"valve old", "valve"}, "crew": {[]any{"Ed"}, []any{}}} {
		with, without := values{name: sides[0]}, values{name: sides[1]}
		inAnyOrder(t, name, func(h *lostHistory) {
			saveKnowingly(h.cy, "j", with)
			saveKnowingly(h.cy, "j", without) // this removal is over, so Cy is not told
			saveKnowingly(h.cy, "j", with)
			h.ana.Sync()
			saveKnowingly(h.bo, "j", without)
			must.Get(h.ana.Edit(1, update("jobs", "j", without), false))
			h.ana.Sync()
			must.Get(h.ana.Edit(1, update("jobs", "j", with), true))
			h.ana.Sync()
		}, func(t *testing.T, before, after []string) {
			if want := []string{"bo 1 lost to ana"}; !slices.Equal(before, want) || !slices.Contains(after, want[0]) {
				t.Errorf("the conflicts are %q, and were %q", after, before)
			}
		})
	}
}

// These are expected to fail. docs/known-issues.md describes them.
func TestKnownHistoriesStillBreakTheirLaws(t *testing.T) {
	for _, known := range []struct {
		play func(*trial)
		seed int
		law  string
	}{
		{playLifecycle, 3872, conflictsAreReal}, {playLifecycle, 4888, conflictsAreReal},
		{playLifecycle, 5322, valuesAreRight},
	} {
		if broken := try(&trial{seed: known.seed}, known.play); broken == nil || broken.law != known.law {
			t.Errorf("seed %d now gives %v: update this list and the known issues", known.seed, broken)
		}
	}
}

// Ana may have moved "old", or have typed it anew. Bo has cut it along with a word that she has not kept beside it.
func TestAWordThatMayHaveMovedStaysAndItsRemoverHasAConflict(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.bo, "j", values{"notes": "old seal on the valve"})
	cut := must.Get(h.bo.Edit(1, update("jobs", "j", values{"notes": "on the valve"}), false))
	saveKnowingly(h.ana, "j", values{"notes": "seal on the old valve"})
	h.bo.Send(cut, "")
	h.bo.Pull()
	isTold := false
	for _, c := range h.bo.Conflicts {
		isTold = isTold || c.Won.Op == cut.Key(0)
	}
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["notes"] != "on the old valve" || !isTold {
		t.Errorf("the notes are %q, and Bo has a conflict: %v", job["notes"], isTold)
	}
}

func TestALateMoveBringsBackNoWordThatWasRemovedSince(t *testing.T) {
	for _, left := range []string{"valve old", "valve worn"} {
		h := newLostHistory()
		saveKnowingly(h.ana, "j", values{"notes": "valve old worn"})
		held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"notes": "valve worn old"}), false))
		h.ana.Send(held, lens.RuleUndecided)
		saveKnowingly(h.bo, "j", values{"notes": left})
		h.server.Release("ana", held)
		if job, _ := h.server.Public.Get(1, "jobs", "j"); job["notes"] != left {
			t.Errorf("the notes are %q, and Bo left %q", job["notes"], left)
		}
	}
	if broken := try(&trial{seed: 6665}, playLifecycle); broken != nil { // the move is a kept side
		t.Error(broken.law, broken.detail)
	}
}

func TestAReturningKeepOfAChildsWorkUndoesNoLaterDelete(t *testing.T) {
	inAnyOrder(t, "a part", func(h *lostHistory) {
		saveJob(h.ana, 1, "delete", nil)
		must.Get(h.bo.Edit(1, []lens.NamedOp{{Op: "create", Collection: "jobs.parts", ID: "p", Parent: "j", Set: values{"label": "seal"}}}, false))
		h.bo.Sync()
		for key, r := range h.server.Public.All {
			for _, c := range r.Conflicts {
				must.Get(h.bo.Settle(1, key, c.ID(), true))
			}
		}
		h.bo.Sync()
		saveJob(h.cy, 1, "delete", nil)
	}, func(t *testing.T, _, after []string) {
		if !slices.Contains(after, "bo 1 lost to cy") {
			t.Errorf("the conflicts are %q", after)
		}
	})
}

func TestAKeepThatGaveWayCanBeKeptAfterTheHistoryIsTrimmed(t *testing.T) {
	h := newLostHistory()
	for _, d := range []*story.Device{h.ana, h.bo, h.cy} {
		saveJob(d, 1, "update", values{"status": d.Name})
	}
	key := h.server.Keys()[0]
	for range 3 { // Bo's value is kept, then Ana's, which gives way, and then Ana's again
		open := h.server.Public.Record(key.Table, key.ID).Conflicts
		must.Get(h.cy.Settle(1, key, open[len(open)-1].ID(), true))
		h.cy.Sync()
		h.server.Trim(h.server.Head().Position)
	}
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "ana" {
		t.Errorf("the status is %v, and the conflicts are %q", job["status"], h.conflicts())
	}
}

// Ana's removal was held, so it ranks before the conflict, although it was applied after it.
func TestAKeptOrderOfWordsBringsBackNoWordThatALateEditRemoved(t *testing.T) {
	h := newLostHistory()
	rejected := must.Get(h.bo.Edit(1, update("jobs", "j", values{"notes": "valve old"}), false))
	must.Get(h.bo.Edit(1, update("jobs", "j", values{"notes": "valve worn"}), false))
	h.bo.Send(rejected, lens.RuleRefused)
	h.bo.Sync()
	h.ana.Sync()
	held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"notes": "valve"}), false))
	h.ana.Send(held, lens.RuleUndecided)
	h.bo.Retry(rejected, 1)
	h.bo.Sync()
	h.server.Release("ana", held)
	key := h.server.Keys()[0]
	must.Get(h.bo.Settle(1, key, h.server.Public.Record(key.Table, key.ID).Conflicts[0].ID(), true))
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["notes"] != "valve old" {
		t.Errorf("the notes are %q, and the conflicts are %q", job["notes"], h.conflicts())
	}
}

func TestAMemberThatIsAddedAgainFromAnOldFormStillOutranksAnEarlierRemoval(t *testing.T) {
	inAnyOrder(t, "crew", func(h *lostHistory) {
		_, _, form := h.ana.Get(1, "jobs", "j")
		saveKnowingly(h.bo, "j", values{"crew": []any{"Ed"}})
		saveKnowingly(h.cy, "j", values{"crew": []any{}})
		saveKnowingly(h.ana, "j", values{"crew": []any{"Ed"}})
		must.Get(h.ana.Edit(1, update("jobs", "j", values{"crew": []any{"Ed"}}), false, form))
	}, func(*testing.T, []string, []string) {})
}
