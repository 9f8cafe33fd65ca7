package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A clipboard is a crew in which Ana has the old app, and Bo has given the job "from" a step that she cannot read whole.
type clipboard struct {
	*crew
	step fields // as Ana reads it
}

func withClipboard(t *testing.T) clipboard {
	t.Parallel()
	c := &crew{ownWorld: worldOf(t, `{create: jobs, fields: {steps: {type: list, of: {hours: int, checks: {type: list, of: {text: string}}}}}}`,
		`{convert: jobs.steps.hours, to: {minutes: int}, up: hours * 60, down: minutes / 60}`)}
	c.ana, c.hers = c.open(c.config(1, client.NewMemory()))
	c.bo, c.his = c.open(c.config(2, client.NewMemory()))
	checks := []any{fields{"id": "a", "text": "a"}, fields{"id": "b", "text": "b"}, fields{"id": "c", "text": "c"}}
	must.Get(c.his.Create(jobs, "from", fields{"steps": []any{fields{"id": "s", "minutes": 95, "checks": checks}}}))
	must.Get(c.his.Create(jobs, "to", nil))
	c.sync(c.bo, c.ana)
	return clipboard{c, stepsIn(c.hers, "from")[0].(fields)}
}

func stepsIn(s *client.Space, id string) []any {
	job, _ := s.Get(jobs, id)
	return job["steps"].([]any)
}

func saveSteps(t testing.TB, s *client.Space, id string, steps ...any) {
	shown, _ := s.Record(jobs, id)
	_, _, err := s.Save(jobs, shown, fields{"steps": append([]any{}, steps...)})
	must.Do(t, err)
}

func (c clipboard) saves(id string, steps ...any) { saveSteps(c.T, c.hers, id, steps...) }

// has checks the minutes and the checks of each step that Bo comes to see in a job.
func (c clipboard) has(id string, want ...string) {
	c.Helper()
	c.sync(c.ana, c.bo, c.ana)
	var got []string
	for _, step := range stepsIn(c.his, id) {
		text := fmt.Sprint(step.(fields)["minutes"], " ")
		for _, check := range step.(fields)["checks"].([]any) {
			text += check.(fields)["text"].(string)
		}
		got = append(got, text)
	}
	if !slices.Equal(got, want) {
		c.Errorf("the steps are %q, and not %q", got, want)
	}
}

func TestAnEntryThatIsPutBackChangesOnlyAsItsUserHasChangedIt(t *testing.T) {
	for _, to := range []string{"from", "to"} {
		for _, isOnline := range []bool{false, true} {
			t.Run(fmt.Sprint(to, " ", isOnline), func(t *testing.T) {
				c := withClipboard(t)
				if c.saves("from"); isOnline {
					c.sync(c.ana)
				}
				checks := c.step["checks"].([]any)
				c.saves(to, lens.WithValue(c.step, "checks", []any{checks[2], checks[1]}))
				c.has(to, "95 cb")
				if conflicts := c.ana.Conflicts(); len(conflicts) > 0 {
					t.Errorf("the conflicts are %v", conflicts)
				}
			})
		}
	}
}

func TestAPasteLeavesAloneTheWorkThatItsCutHasHidden(t *testing.T) {
	c := withClipboard(t)
	c.saves("from")
	c.sync(c.ana)
	must.Get(c.his.Edit(lens.NamedOp{Op: "create", Collection: "jobs.steps.checks", ID: "d", Parent: "s", Set: fields{"text": "d"}}))
	c.sync(c.bo, c.ana)
	c.saves("to", c.step)
	c.has("to", "60 abc")
	must.Get(c.bo.Keep(c.bo.Conflicts()[0], client.Lost))
	c.sync(c.bo)
	c.has("from", "95 abcd")
}

func TestASecondCopyOfAnEntryIsAnother(t *testing.T) {
	c := withClipboard(t)
	for _, hours := range []float64{2, 5} {
		c.saves("to", append(stepsIn(c.hers, "to"), lens.WithValue(c.step, "hours", hours))...)
	}
	c.has("to", "120 abc", "300 abc")
	c.has("from", "95 abc")
}

func TestTwoWhoAddARemovedEntryAgainDoNotBothTakeAwayItsOldSum(t *testing.T) {
	t.Parallel()
	c := &crew{ownWorld: worldOf(t, `{create: jobs, fields: {steps: {type: list, of: {hours: {type: int, merge: sum}}}}}`)}
	c.ana, c.hers = c.open(c.config(1, client.NewMemory()))
	c.bo, c.his = c.open(c.config(1, client.NewMemory()))
	must.Get(c.hers.Create(jobs, "j", fields{"steps": []any{fields{"id": "s", "hours": 10}}}))
	saveSteps(t, c.hers, "j")
	c.sync(c.ana, c.bo)
	for _, s := range []*client.Space{c.hers, c.his} {
		saveSteps(t, s, "j", fields{"id": "s", "hours": 3})
	}
	c.sync(c.ana, c.bo)
	if steps := stepsIn(c.his, "j"); len(steps) != 1 || steps[0].(fields)["hours"] != 3.0 {
		t.Errorf("the steps are %v, and not one of 3 hours", steps)
	}
}

func TestAFormThatGoesOnFromItsCopyOfAnEntryLeavesAColleaguesCopyAlone(t *testing.T) {
	c := withClipboard(t)
	c.saves("to", c.step)
	c.sync(c.ana, c.bo)
	second := lens.WithValue(stepsIn(c.his, "from")[0].(fields), "minutes", 30)
	saveSteps(t, c.his, "to", append(stepsIn(c.his, "to"), second)...)
	c.sync(c.bo, c.ana)
	base, set := fields{"steps": []any{c.step}}, fields{"steps": []any{lens.WithValue(c.step, "hours", 2)}}
	must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "to", Base: base, Set: set}))
	c.has("to", "120 abc", "30 abc")
}

func TestAFormThatGoesOnFromItsCopyOfAnEntryLeavesAFilteredCopyAlone(t *testing.T) {
	t.Parallel()
	c := &crew{ownWorld: worldOf(t, `{create: jobs, fields: {steps: {type: list, of: {note: string}}}}`, `{filter: jobs.steps, where: 'note != "done"'}`)}
	c.ana, c.hers = c.open(c.config(2, client.NewMemory()))
	c.bo, c.his = c.open(c.config(1, client.NewMemory()))
	steps := func(note string) fields { return fields{"steps": []any{fields{"id": "s", "note": note}}} }
	must.Get(c.his.Create(jobs, "from", steps("template")))
	must.Get(c.his.Create(jobs, "to", steps("done")))
	c.sync(c.bo, c.ana)
	saveSteps(t, c.hers, "to", fields{"id": "s", "note": "hers"})
	must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "to", Base: steps("hers"), Set: steps("changed")}))
	c.sync(c.ana, c.bo)
	if hers := stepsIn(c.hers, "to"); len(hers) != 1 || hers[0].(fields)["note"] != "changed" || len(stepsIn(c.his, "to")) != 2 {
		t.Errorf("the steps are %v, and not one that is done and one that is changed", stepsIn(c.his, "to"))
	}
}
