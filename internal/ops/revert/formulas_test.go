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

// failsOver reverts the script, which must list just some things, and say that its work may still show in one.
func (s *site) failsOver(listed ...string) {
	s.Helper()
	if summary := s.run(s.job("bot"), listed...); summary.Remaining != 1 {
		s.Errorf("the revert ends with %+v", summary)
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

func TestASumThatLackedAChildWhichDoesNotComeBackIsListed(t *testing.T) {
	s := startWith(t, `{create: jobs}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
		`{add: jobs.shots, type: int, merge: sum, from: size(photos.id)}`)
	s.do(`cy v1 create jobs/j {}
		cy v1 create jobs/k {}
		cy v1 create jobs/l {}
		cy v1 create photos/p {"job": "j"}`)
	s.do(`bot v1 update photos/p {"job": "k"}`)
	s.addOffline(2, "shots", func() {})
	s.do(`cy v1 update photos/p {"job": "l"}`)
	s.failsOver("j.shots:started", "p.job:changed")
}

func TestASumThatStartedFromADamagedCountIsListedAndKeepsItsIncrement(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {visits: {type: list, of: {who: string}}}}`, `{add: jobs.calls, type: int, merge: sum, from: size(visits.who)}`)
	s.do(`cy v1 create jobs/j {"visits": [{"who": "Ana"}]}`)
	s.do(`bot v1 create jobs.visits/v/j {"who": "x"}`)
	s.addOffline(2, "calls", func() {})
	s.failsOver("j.calls:started")
	s.do(`cy v2 sees jobs/j {"calls": 4}`)
}

func TestASumThatStartedOfflineFromADamagedCountIsListedAlthoughItArrivesAfterTheRevert(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {visits: {type: list, of: {who: string}}}}`, `{add: jobs.calls, type: int, merge: sum, from: size(visits.who)}`)
	s.do(`cy v1 create jobs/j {"visits": [{"who": "Ana"}]}
		bot v1 create jobs.visits/v/j {"who": "x"}`)
	s.addOffline(2, "calls", func() { s.do("revert bot") })
	s.failsOver("j.calls:started")
}

func TestASumStartsAgainFromWhatItsAuthorWouldHaveSeen(t *testing.T) {
	const damage, colleague = `bot v1 update jobs/j {"hours": 999}`, `cy v1 update jobs/j {"hours": 8}`
	for _, c := range []struct{ name, seen, unseen, listed string }{
		{"the damage, which is then reverted", damage, "revert bot", ""},
		{"the damage, which a colleague then replaces", damage, colleague, "j.hours:changed"},
		{"neither a colleague's change nor the damage", `cy v1 sees jobs/j {"hours": 7}`, colleague + "\n" + damage, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, merge: sum, from: hours * 60}`)
			s.do(`cy v1 create jobs/j {"hours": 7}` + "\n" + c.seen)
			s.addOffline(2, "minutes", func() { s.do(c.unseen) })
			s.do("revert bot " + c.listed + "\n" + `ana v2 sees jobs/j {"minutes": 422}`)
		})
	}
}

func TestAFieldThatHasLeftItsFormulaGetsThePresentValueAtEachRun(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}
		bot v2 update jobs/j {"minutes": 0}`)
	s.failsOver("j.minutes:formula")
	s.do(`cy v2 sees jobs/j {"minutes": 420}
		cy v1 update jobs/j {"hours": 8}`)
	s.failsOver("j.minutes:formula")
	s.do(`cy v2 sees jobs/j {"minutes": 480}`)
}

func TestASumThatAProgramStartedFromDamageIsListed(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, merge: sum, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}
		bot v1 update jobs/j {"hours": 1}
		cy v2 update jobs/j {"minutes": 62} {"minutes": 60}`)
	s.leaves(1, model.LeftStarted)
}

func TestASumIsNotListedForDamageToAnotherRecordsChild(t *testing.T) {
	for damage, count := range map[string]uint64{
		`bot v1 update photos/q {"bytes": 9}`: 0,
		`bot v1 delete photos/q`:              0,
		`bot v1 delete jobs/k`:                0,
		`bot v1 update photos/q {"bytes": 9}` + "\n" + `cy v1 update photos/q {"job": "j"}`: 1,
	} {
		t.Run(damage, func(t *testing.T) {
			s := startWith(t, `{create: jobs}, {create: photos, fields: {bytes: int, job: {type: ref, to: jobs, on_delete: cascade}}}`,
				`{add: jobs.bytes, type: int, merge: sum, from: photos.bytes.sum()}`)
			s.do(`cy v1 create jobs/j {}
				cy v1 create jobs/k {}
				cy v1 create photos/p {"job": "j", "bytes": 1}
				cy v1 create photos/q {"job": "k", "bytes": 1}` + "\n" + damage)
			s.addOffline(2, "bytes", func() {})
			if count > 0 {
				s.do(`cy v1 update photos/q {"job": "k"}`)
			}
			s.leaves(count, model.LeftStarted)
		})
	}
}

func TestASumThatReadsAGrandchildIsListedForItsDamage(t *testing.T) {
	s := startWith(t, `{create: jobs}, {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}},
		{create: marks, fields: {n: int, photo: {type: ref, to: photos, on_delete: cascade}}}`,
		`{add: photos.n, type: int, from: marks.n.sum()}, {add: jobs.n, type: int, merge: sum, from: photos.n.sum()}`)
	s.do(`cy v1 create jobs/j {}
		cy v1 create photos/p {"job": "j"}
		cy v1 create marks/m {"photo": "p", "n": 1}
		bot v1 update marks/m {"n": 9}`)
	s.addOffline(2, "n", func() {})
	s.leaves(1, model.LeftStarted)
}
