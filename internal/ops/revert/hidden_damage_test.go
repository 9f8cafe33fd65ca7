package revert_test

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/aging"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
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
	s.do(`bot v1 update jobs/j {"hours": 999}`)
	s.addOffline(2, "minutes", func() {})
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

func TestAScriptsWordInATextThatAColleagueHasAddedToIsListed(t *testing.T) {
	s := startWith(t, `{create: jobs, fields: {notes: {type: string, merge: text}}}`)
	s.do(`cy v1 create jobs/j {"notes": "valve leaks"}
		bot v1 update jobs/j {"notes": "JUNK leaks"}
		bo v1 update jobs/j {"notes": "valve leaks badly"} {"notes": "valve leaks"}`)
	s.failsOver("j.notes:changed")
	s.do(`cy v1 sees jobs/j {"notes": "JUNK leaks badly"}`)
	job, was := s.job("bot"), any(nil)
	job.OnLeft = func(_ string, record model.Reversal) { was = record.Left[0].Was }
	if must.Get(job.Run(t.Context())); was != "valve leaks" {
		t.Errorf("the list gives its former value as %v", was)
	}
}

// awaitExpiry waits until the edits that a subject has made since a time have left the histories.
func (s *site) awaitExpiry(subject string, since time.Time) {
	dry := s.job(subject)
	dry.DryRun, dry.Since = true, since
	s.await("the edits leave the history", func() bool { return must.Get(dry.Run(s.Context())).Edits == 0 })
}

// trimLog has a colleague write until the log has lost all that it has now.
func (s *site) trimLog() {
	path := "/v1/spaces/" + s.space + "/changes?version=1&follow=false&limit=1&after="
	head := must.Get(s.as("cy").Do(s.Context(), http.MethodGet, "/v1/spaces/"+s.space+"/records/jobs?version=1", nil))
	must.Do(s, head.Body.Close())
	s.await("the log is trimmed", func() bool {
		s.do(`cy v1 create calls/c {"text": "` + rand.Text() + strings.Repeat("x", 10_000) + `"}`)
		response, err := s.as("cy").Do(s.Context(), http.MethodGet, path+head.Header.Get(model.CursorHeader), nil)
		if err == nil {
			must.Do(s, response.Body.Close())
		}
		return admin.Is(err, model.Trimmed)
	})
}

func TestDamageUnderAnEarlierOfflineEditIsListedOnceItsHistoryHasExpired(t *testing.T) {
	for name, isTrimmed := range map[string]bool{"with its log": false, "with a trimmed log": true} {
		t.Run(name, func(t *testing.T) {
			s := start(t, func(c *node.Config) {
				if c.Retention = 100 * time.Millisecond; isTrimmed {
					c.LogBytes = 1
				}
			})
			s.do(valve)
			job, began := s.job("bot"), s.tick()
			s.addOffline(1, "parts", func() {
				job.Since = s.tick()
				s.do(`bot v1 update jobs/j {"parts": 999}`)
			})
			if s.awaitExpiry("ana", began); isTrimmed {
				s.trimLog()
			}
			isListed := false
			job.OnLeft = func(_ string, record model.Reversal) {
				isListed = isListed || record.ID == "j" && record.Left[0].Why == model.LeftNoHistory
			}
			if summary := must.Get(job.Run(t.Context())); summary.Remaining == 0 || !isListed {
				t.Errorf("the revert ends as if the job were mended: %+v", summary)
			}
		})
	}
}

// letRetentionPass ages the space, and expires all its history as a sweep would.
func (s *site) letRetentionPass(retention time.Duration) {
	shard, ms := s.node.Shards.Of(s.space), uint64(retention.Milliseconds())
	var age aging.Age
	must.Do(s, s.node.Leader.Do(s.Context(), shard, s.space, func(tx *lead.Tx) error {
		age = aging.Age{}
		for running := uint64(0); age.Swept.Horizon == 0; running += ms / aging.Milestones {
			age.Swept.Horizon = age.Advance(running, ms, tx.Head())
		}
		age.Save(tx)
		return nil
	}))
	must.Do(s, s.node.Fold(s.Context(), s.space))
	must.Do(s, s.node.Upkeep.ExpireHistories(s.Context(), s.node.Leader, shard, s.space, age.Swept.Horizon))
}

// A large script trims the log by itself. That must not have every old record listed.
func TestOnlyARevertThatReachesPastTheRetentionDoubtsAnExpiredSum(t *testing.T) {
	s := start(t, func(c *node.Config) { c.LogBytes = 1 })
	s.do(valve)
	s.addOffline(1, "parts", func() {})
	s.letRetentionPass(24 * time.Hour)
	job := s.job("bot")
	job.Since = s.tick()
	s.do(`bot v1 update jobs/j {"title": "x"}`)
	s.trimLog()
	s.run(job)
	s.do(`cy v1 sees jobs/j {"title": "Valve"}`)
	s.run(s.job("bot"), "j:no_history")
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
