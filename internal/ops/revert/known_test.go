package revert_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// endsWrongly reverts the script, after which a field of the job j has a wrong value while the bug is open, and otherwise the right one.
func endsWrongly(t *testing.T, s *site, version uint32, field string, wrong, right any) {
	must.Get(s.job("bot").Run(t.Context()))
	job, _, err := s.as("ana").Record(t.Context(), s.space, "jobs", "j", version)
	if must.Do(t, err); job[field] == wrong {
		must.KnownBug(t, "%s is %v, and not %v", field, wrong, right)
	} else if job[field] != right {
		t.Errorf("%s is %v", field, job[field])
	}
}

func TestARevertedFieldFollowsItsFormulaAgain(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {hours: int}}`, `{add: jobs.minutes, type: int, from: hours * 60}`)
	s.do(`cy v1 create jobs/j {"hours": 7}
		cron v2 update jobs/j {"minutes": 0}
		revert cron j.minutes:formula
		cy v1 update jobs/j {"hours": 8}`)
	endsWrongly(t, s, 2, "minutes", 420.0, 480.0)
}

func TestAScriptsWordLeavesATextThatAColleagueHasAddedTo(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {notes: {type: string, merge: text}}}`)
	s.do(`cy v1 create jobs/j {"notes": "valve leaks"}
		bot v1 update jobs/j {"notes": "JUNK leaks"}
		bo v1 update jobs/j {"notes": "valve leaks badly"} {"notes": "valve leaks"}`)
	endsWrongly(t, s, 1, "notes", "JUNK leaks badly", "valve leaks badly")
}

func TestASumThatStartedFromDamageToAnEntryStartsAgain(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {visits: {type: list, of: {who: string}}}}`, `{add: jobs.calls, type: int, merge: sum, from: size(visits.who)}`)
	s.do(`cy v1 create jobs/j {"visits": [{"who": "Ana"}]}`)
	s.addOffline(2, "calls", func() { s.do(`bot v1 create jobs.visits/v/j {"who": "x"}`) })
	endsWrongly(t, s, 2, "calls", 4.0, 3.0)
}
