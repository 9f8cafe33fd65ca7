package revert_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// leaves reverts the script twice. Each run must say that so much damage remains, all for one reason.
func (s *site) leaves(count uint64, why string) {
	s.Helper()
	for range 2 {
		if summary := must.Get(s.job("bot").Run(s.Context())); summary.Remaining != count || summary.Left[why] != count {
			s.Errorf("the revert ends with %+v, want %d left as %s", summary, count, why)
		}
	}
}

func TestAFieldThatNoLongerFollowsItsFormulaIsListed(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}
		cy v1 create jobs/k {"hours": 7}
		cy v2 update jobs/k {"minutes": 5}
		bot v2 update jobs/j {"minutes": 0}
		bot v2 update jobs/k {"minutes": 0}`)
	s.leaves(1, model.LeftFormula)
	s.do(`cy v2 update jobs/j {"minutes": 400}`)
	s.leaves(0, model.LeftFormula)
}

func TestASumThatStartedFromDamageInAnotherRecordIsListed(t *testing.T) {
	for damage, count := range map[string]uint64{
		`bot v1 create jobs.visits/w/j {"hours": 9}`:                1,
		`bot v1 update jobs.visits/v {"hours": 9}`:                  1,
		`bot v1 delete jobs.visits/v`:                               1,
		`bot v1 update jobs.visits/v {"who": "x"}`:                  0,
		`bot v1 update jobs.visits/v {"hours": 9}` + "\nrevert bot": 0,
	} {
		t.Run(damage, func(t *testing.T) {
			s := startWith(t, `{create: jobs, fields: {visits: {type: list, of: {who: string, hours: int}}}}`,
				`{add: jobs.hours, type: int, merge: sum, from: visits.hours.sum()}`)
			s.do(`cy v1 create jobs/j {"visits": [{"id": "u", "hours": 1}, {"id": "v", "hours": 2}]}`)
			s.addOffline(2, "hours", func() { s.do(damage) })
			s.do(`bot v1 update jobs.visits/u {"hours": 50}`)
			s.leaves(count, model.LeftStarted)
		})
	}
}

func TestASumThatAProgramStartedFromDamageIsListed(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, merge: sum, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}
		bot v1 update jobs/j {"hours": 1}
		cy v2 update jobs/j {"minutes": 62} {"minutes": 60}`)
	s.leaves(1, model.LeftStarted)
}
