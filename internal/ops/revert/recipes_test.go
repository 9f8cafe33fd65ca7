package revert_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func startWith(t *testing.T, versions ...string) *site {
	s := start(t, withoutMigrations)
	operator := s.as("admin")
	operator.AllowLoss = true
	for i, steps := range versions {
		must.Get(operator.Publish(t.Context(), model.File{Name: "m.yaml", Source: fmt.Sprintf("version: %d\nsteps: [%s]", i+1, steps)}))
	}
	return s
}

func TestARecordThatHasOutlivedItsParentIsReverted(t *testing.T) {
	s := startWith(t, `{create: jobs}, {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, report: string}}`, `{alter: visits.job, on_delete: keep}`)
	must.Get(s.as("admin").Retire(t.Context(), 1))
	s.do(`
		ana v2 create jobs/j
		ana v2 create visits/v {"job": "j", "report": "Painted"}
		ana v2 delete jobs/j
		bot v2 update visits/v {"report": "x"}
		revert bot
		ana v2 sees visits/v {"report": "Painted"}`)
}

func TestANewChildGoesFromAVersionInWhichItHasNoParent(t *testing.T) {
	startWith(t, `{create: jobs}, {create: visits, fields: {job: string}}`, `{alter: visits.job, type: ref, to: jobs, on_delete: cascade}`).do(`
		bot v1 create jobs/j
		bot v1 create visits/v {"job": "j"}
		revert bot
		ana v1 sees visits/v`)
}

func TestAMapThatBecomesAnArrayLosesNoEntry(t *testing.T) {
	startWith(t, `{create: jobs, fields: {handles: {type: map, of: {x: number}}}}`, `{convert: jobs.handles,
		to: {points: {type: array, of: {index: string, x: number}}},
		up: 'handles.map(k, handles[k].with({"index": k}))', down: 'fromEntries(points.map(p, [p.index, p.with({"index": null})]))'}`).do(`
		ana v2 create jobs/j {"points": [{"index": "a", "x": 1}, {"index": "b", "x": 2}]}
		bot v1 update jobs/j {"handles": {"a": {"x": 9}, "b": {"x": 2}}}
		revert bot
		ana v1 sees jobs/j {"handles": {"a": {"x": 1}, "b": {"x": 2}}}`)
}

func TestAnEditThatARuleCannotJudgeIsNotHeld(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {parts: {type: int, merge: sum}}}`)
	s.do(`ana v1 create jobs/j {"parts": 0}` + "\n" + `bot v1 update jobs/j {"parts": 500}`)
	must.Get(s.as("admin").PublishRules(t.Context(), model.File{Name: "rules.yaml", Source: "version: 1\nrules: [{name: share, collection: jobs, valid: 1000 / parts > 0}]"}))
	s.run(s.job("bot"), "j:rejected")
	// Two runs' held edits would both be applied later, and take 500 off twice.
	for _, r := range must.Get(s.as("admin").Rejections(t.Context(), s.space, "")).Rejections {
		if r.Code == "rule_undecided" {
			t.Errorf("an edit is held: %+v", r)
		}
	}
}

func TestNewRecordsThatNameEachOtherStayTogether(t *testing.T) {
	startWith(t, `{create: jobs, fields: {after: {type: ref, to: jobs}}}`).do(`
		bot v1 create jobs/a
		bot v1 create jobs/b {"after": "a"}
		bot v1 update jobs/a {"after": "b"}
		ana v1 create jobs/c {"after": "a"}
		revert bot a:in_use b:in_use`)
}
