package revert_test

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

// addOffline has Ana add 2 to a field of the job j before something else happens, and sync after it.
func (s *site) addOffline(version uint32, field string, meanwhile func()) {
	tablet := s.tablet("ana", version)
	tablet.Disconnect()
	must.Get(tablet.Space(s.space).Increment("jobs", "j", field, 2))
	meanwhile()
	tablet.Connect()
	must.Do(s, tablet.Sync(s.Context()))
}

func TestDamageStillCountsOnceItsMergeSettingHasEnded(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {parts: int, notes: string}}`, `{alter: jobs.parts, merge: sum}, {alter: jobs.notes, merge: text}`)
	s.do(`cy v1 create jobs/j {"parts": 10, "notes": "valve leaks"}`)
	s.addOffline(2, "parts", func() { s.do(`bot v1 update jobs/j {"parts": 999, "notes": "JUNK leaks"}`) })
	s.do(`bo v2 update jobs/j {"notes": "valve leaks badly"} {"notes": "valve leaks"}`)
	must.Get(s.as("admin").Rollback(t.Context(), 2, nil))
	if summary := s.run(s.job("bot"), "j.notes:changed"); summary.Remaining != 1 {
		t.Errorf("the notes are called harmless")
	}
	s.do(`ana v1 sees jobs/j {"parts": 12}`)
}

func TestASumThatStartedFromTheDamageStartsAgain(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, merge: sum, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}`)
	s.addOffline(2, "minutes", func() { s.do(`bot v1 update jobs/j {"hours": 999}`) })
	s.addOffline(2, "minutes", func() {})
	s.do(`revert bot
		ana v2 sees jobs/j {"hours": 7, "minutes": 424}
		cy v1 update jobs/j {"hours": 8}
		revert bot
		cron v1 update jobs/j {"hours": 0}
		revert cron
		ana v2 sees jobs/j {"hours": 8, "minutes": 424}`)
}

func TestASumThatStartedFromAMendedValueStays(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, merge: sum, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}
		bot v1 update jobs/j {"hours": 999}
		cy v1 update jobs/j {"hours": 8}`)
	s.addOffline(2, "minutes", func() {})
	s.do("revert bot j.hours:changed\n" + `ana v2 sees jobs/j {"minutes": 482}`)
}

func TestDamageUnderAnEarlierOfflineEditIsListedOnceItsHistoryHasExpired(t *testing.T) {
	s := start(t, func(c *node.Config) { c.Retention = 100 * time.Millisecond })
	s.do(valve)
	job, dry := s.job("bot"), s.job("ana")
	dry.DryRun, dry.Since = true, s.tick()
	s.addOffline(1, "parts", func() {
		job.Since = s.tick()
		s.do(`bot v1 update jobs/j {"parts": 999}`)
	})
	s.await("her edit leaves the history", func() bool { return must.Get(dry.Run(t.Context())).Edits == 0 })
	if summary := must.Get(job.Run(t.Context())); summary.Remaining == 0 {
		t.Errorf("the revert ends as if it were complete: %+v", summary)
	}
}

func TestARevertRunsAfterARollbackToARetiredVersion(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {title: string}}`, `{add: jobs.notes, type: string}`)
	s.do(`cy v2 create jobs/j {"title": "Valve"}`)
	must.Get(s.as("admin").Retire(t.Context(), 1))
	must.Get(s.as("admin").Rollback(t.Context(), 2, nil))
	s.do(`bot v2 update jobs/j {"title": "x"}
		revert bot
		ana v2 sees jobs/j {"title": "Valve"}`)
}
