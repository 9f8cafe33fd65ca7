package resolve_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A lostHistory is what Ana, Bo and Cy do to a job after a backup.
type lostHistory struct {
	server      *story.Space
	backup      *story.Backup
	ana, bo, cy *story.Device
}

func newLostHistory() *lostHistory {
	s := story.NewSpace(translator(firstJobs, secondJobs, thirdJobs))
	saveJob(s.NewDevice("office"), 1, "create", values{"status": "open", "address": "Elm|Dover|10", "notes": "valve", "crew": []any{}})
	return &lostHistory{s, s.BackUp(), s.NewDevice("ana"), s.NewDevice("bo"), s.NewDevice("cy")}
}

// restore restores the backup, and has the devices with some initials return in turn. Each retries what had come before its record.
func (h *lostHistory) restore(initials string) {
	h.server.Restore(h.backup)
	devices := []*story.Device{h.ana, h.bo, h.cy}
	for _, initial := range initials {
		devices[initial-'a'].Sync()
	}
	for _, initial := range initials {
		d := devices[initial-'a']
		for _, e := range d.Edits {
			if e.Verdict.Code == lens.RecordMissing {
				d.Retry(e, 1)
			}
		}
		d.Sync()
	}
}

// saveUnheard makes an edit that is applied, and whose verdict never reaches its device.
func (h *lostHistory) saveUnheard(d *story.Device, op, id string, set values) {
	h.server.Submit(d.Name, must.Get(d.Edit(1, []lens.NamedOp{{Op: op, Collection: "jobs", ID: id, Set: set}}, false)), "")
}

// saveKnowingly changes a job as it is now.
func saveKnowingly(d *story.Device, id string, set values) {
	d.Sync()
	must.Get(d.Edit(1, update("jobs", id, set), false))
	d.Sync()
}

// conflicts describes the open conflicts, in order.
func (h *lostHistory) conflicts() []string {
	all := map[string]bool{}
	for _, r := range h.server.Public.All {
		for _, c := range r.Conflicts {
			all[fmt.Sprintf("%s %d lost to %s", c.Lost.Author, c.Lost.Op.Seq, c.Won.Author)] = true
		}
	}
	return slices.Sorted(maps.Keys(all))
}

// inAnyOrder requires a history to give the same jobs after a restore, however its devices return, and passes on its conflicts.
func inAnyOrder(t *testing.T, name string, play func(*lostHistory), check func(t *testing.T, before, after []string)) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		t.Run(name+" "+order, func(t *testing.T) {
			h := newLostHistory()
			play(h)
			jobs, conflicts := fmt.Sprint(h.server.Public.List(1, "jobs")), h.conflicts()
			h.restore(order)
			if now := fmt.Sprint(h.server.Public.List(1, "jobs")); now != jobs {
				t.Errorf("the jobs are\n%s, and were\n%s", now, jobs)
			}
			check(t, conflicts, h.conflicts())
		})
	}
}

func needSameConflicts(t *testing.T, before, after []string) {
	if !slices.Equal(before, after) {
		t.Errorf("the conflicts are %q, and were %q", after, before)
	}
}

func TestAKeepThatHadGivenWayDoesSoAgainAfterARestore(t *testing.T) {
	for name, format := range map[string]string{"status": "%s", "address": "Elm|%s|10"} {
		inAnyOrder(t, name, func(h *lostHistory) {
			saveJob(h.ana, 1, "update", values{name: fmt.Sprintf(format, "hers")})
			saveJob(h.bo, 1, "update", values{name: fmt.Sprintf(format, "his")})
			h.ana.Sync()
			h.backup = h.server.BackUp()
			saveKnowingly(h.cy, "j", values{name: fmt.Sprintf(format, "newest")})
			for key, c := range maps.Collect(h.ana.Conflicts) {
				must.Get(h.ana.Settle(1, key, c.ID(), true))
			}
			h.ana.Sync()
		}, needSameConflicts)
	}
}

func TestRivalsThatBothGiveWayAfterARestoreStillHaveTheirConflict(t *testing.T) {
	for name, his := range map[string]struct {
		version uint32
		set     values
		hasSeen bool
	}{
		"one part":      {1, values{"address": "Oak|Dover|10"}, false},
		"a newer app":   {2, values{"street": "Oak"}, false},
		"another form":  {3, values{"zone": "3"}, false},
		"another part":  {1, values{"address": "Elm|Hull|10"}, false},
		"with her seen": {2, values{"street": "Oak"}, true},
	} {
		inAnyOrder(t, name, func(h *lostHistory) {
			if saveJob(h.ana, 1, "update", values{"address": "Ash|Dover|20"}); his.hasSeen {
				h.bo.Sync()
			}
			saveJob(h.bo, his.version, "update", his.set)
			saveKnowingly(h.cy, "j", values{"address": "Yew|York|40"})
		}, needSameConflicts)
	}
}

func TestAWriteWhoseVerdictWasNeverHeardUndoesNoLaterOne(t *testing.T) {
	for name, v := range map[string][2]any{"status": {"unsafe", "done"}, "notes": {"valve leaks", "valve"}, "crew": {[]any{"di"}, []any{}}} {
		inAnyOrder(t, name, func(h *lostHistory) {
			h.saveUnheard(h.ana, "update", "j", values{name: v[0]})
			saveKnowingly(h.bo, "j", values{name: v[1]})
		}, func(t *testing.T, _, after []string) { // nothing proves that Bo had seen her write
			needSameConflicts(t, []string{"ana 1 lost to bo"}, after)
		})
	}
}

func TestACreateWhoseVerdictWasNeverHeardUndoesNoChangeToItsRecord(t *testing.T) {
	inAnyOrder(t, "two changes", func(h *lostHistory) {
		h.saveUnheard(h.ana, "create", "k", values{"status": "new"})
		saveKnowingly(h.bo, "k", values{"status": "done"})
		saveKnowingly(h.cy, "k", values{"status": "billed"})
	}, func(t *testing.T, _, after []string) {
		if slices.ContainsFunc(after, func(c string) bool { return !strings.HasPrefix(c, "ana") }) {
			t.Errorf("the conflicts are %q", after)
		}
	})
}

func TestACreateThatIsMadeAfterARestoreStands(t *testing.T) {
	h := newLostHistory()
	h.saveUnheard(h.ana, "create", "k", values{"status": "new"})
	saveKnowingly(h.bo, "k", values{"status": "done"})
	h.restore("c")
	h.saveUnheard(h.cy, "create", "k", values{"status": "typed again"})
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "k"); job["status"] != "typed again" || h.bo.Edits[0].Verdict.Code != lens.RecordMissing {
		t.Errorf("the job is %v, and Bo's edit has the verdict %v", job, h.bo.Edits[0].Verdict)
	}
}

func TestALateWordStaysAlthoughAnotherCopyOfItWasRemoved(t *testing.T) {
	inAnyOrder(t, "notes", func(h *lostHistory) {
		saveKnowingly(h.cy, "j", values{"notes": "seal not tight and hose"})
		h.backup = h.server.BackUp()
		saveKnowingly(h.ana, "j", values{"notes": "seal not tight and hose is not safe"})
		saveKnowingly(h.bo, "j", values{"notes": "seal tight and hose is not safe"})
	}, func(*testing.T, []string, []string) {})
}

// Ana hears only the second verdict, from the log, since the answer to her push was lost and a download had the first edit.
func TestAReturningChangeNeverGivesWayToItsAuthorsEarlierOne(t *testing.T) {
	s := story.NewSpace(translator(`{create: jobs, fields: {status: string, tools: {type: array, of: {name: string, state: string}}}}`,
		`{alter: jobs.tools, type: list, key: name}`))
	saveJob(s.NewDevice("office"), 1, "create", values{"tools": []any{}})
	h := &lostHistory{server: s, backup: s.BackUp(), ana: s.NewDevice("ana")}
	in := func(state string) values {
		return values{"status": state, "tools": []any{values{"name": "saw", "state": state}}}
	}
	saveJob(h.ana, 1, "update", in("blunt"))
	saveJob(h.ana, 1, "update", in("sharp"))
	want := fmt.Sprint(s.Public.List(1, "jobs"), h.conflicts())
	h.ana.Edits[0].Verdict = nil
	h.restore("a")
	if got := fmt.Sprint(s.Public.List(1, "jobs"), h.conflicts()); got != want {
		t.Errorf("the jobs are\n%s, and were\n%s", got, want)
	}
}

func TestAnItemWhoseVerdictWasNeverHeardDoesNotComeBackInSilence(t *testing.T) {
	for _, second := range []string{`{alter: jobs.tools, type: list, key: name}`, `{add: jobs.status, type: string}`} {
		for _, order := range []string{"ab", "ba"} {
			s := story.NewSpace(translator(`{create: jobs, fields: {tools: {type: array, of: {name: string}}}}`, second))
			saveJob(s.NewDevice("office"), 1, "create", values{"tools": []any{}})
			h := &lostHistory{server: s, backup: s.BackUp(), ana: s.NewDevice("ana"), bo: s.NewDevice("bo")}
			h.saveUnheard(h.ana, "update", "j", values{"tools": []any{values{"name": "saw"}}})
			saveKnowingly(h.bo, "j", values{"tools": []any{}})
			if h.restore(order); strings.Contains(fmt.Sprint(s.Public.List(1, "jobs")), "saw") && len(h.conflicts()) == 0 {
				t.Errorf("the item is back with %s, in the order %s", second, order)
			}
		}
	}
}

func TestARemovalThatReturnsBeforeBothCopiesOfAWordKeepsOutOnlyItsOwn(t *testing.T) {
	for _, left := range []string{"seal is tight and hose was not safe", "seal is not tight and hose was safe"} {
		inAnyOrder(t, left, func(h *lostHistory) {
			saveKnowingly(h.cy, "j", values{"notes": "seal is tight and hose was safe"})
			h.backup = h.server.BackUp()
			saveKnowingly(h.ana, "j", values{"notes": "seal is not tight and hose was safe"})
			saveKnowingly(h.cy, "j", values{"notes": "seal is not tight and hose was not safe"})
			saveKnowingly(h.bo, "j", values{"notes": left})
		}, func(*testing.T, []string, []string) {})
	}
}

// Ana's first edit was held in the lost history, so Bo saw only her second.
func TestADeleteThatSawOnlyTheSecondOfTwoReturningChangesIsAConflict(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.ana, "j", values{"crew": []any{"Di"}})
	h.backup = h.server.BackUp()
	first := must.Get(h.ana.Edit(1, update("jobs", "j", values{"crew": []any{}}), false))
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"crew": []any{"Ed"}}), false))
	h.ana.Send(first, lens.RuleUndecided)
	h.ana.Sync()
	h.bo.Sync()
	must.Get(h.bo.Edit(1, []lens.NamedOp{{Op: "delete", Collection: "jobs", ID: "j"}}, false))
	h.restore("ab")
	needSameConflicts(t, []string{"ana 2 lost to bo"}, h.conflicts())
}

func TestAValueThatIsTypedAgainAfterARestoreStillOutranksWhatItHadReplaced(t *testing.T) {
	h := newLostHistory()
	h.saveUnheard(h.ana, "update", "j", values{"status": "unsafe"})
	saveKnowingly(h.bo, "j", values{"status": "done"})
	h.restore("b")
	again := must.Get(h.bo.Edit(1, update("jobs", "j", values{"status": "stale"}), false))
	again.Ops[0].Writes = h.bo.Edits[0].Ops[0].Writes // as from a form that did not show his first edit
	h.bo.Sync()
	h.ana.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "done" {
		t.Errorf("the status is %v, and the conflicts are %q", job["status"], h.conflicts())
	}
}

func TestARemovalKeepsOutOnlyOneOfTwoCopiesThatOneEditAdded(t *testing.T) {
	inAnyOrder(t, "notes", func(h *lostHistory) {
		saveKnowingly(h.ana, "j", values{"notes": "valve not tight and not safe"})
		saveKnowingly(h.bo, "j", values{"notes": "valve tight and not safe"})
	}, needSameConflicts)
}
