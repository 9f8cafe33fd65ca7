package revert_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

// revertLate plays a run whose first edits arrive after something else has happened, and which makes no further pass.
func (s *site) revertLate(subject string, meanwhile func()) {
	ctx, interrupt := context.WithCancel(s.Context())
	job := s.job(subject)
	job.Client.HTTP = &http.Client{Transport: aroundEdits(func(send func() (*http.Response, error)) (*http.Response, error) {
		defer interrupt()
		meanwhile()
		return send()
	})}
	if _, err := job.Run(ctx); err == nil {
		s.Fatal("the run was not interrupted")
	}
}

func (s *site) hasOverwrittenNobody() {
	s.Helper()
	for _, conflict := range must.Get(s.as("admin").Conflicts(s.Context(), s.space, 1, 0)).Conflicts {
		if conflict.Won.Subject == "admin" {
			s.Errorf("a revert has opened the conflict %+v", conflict)
		}
	}
}

func TestALateRequestOfAnInterruptedRunUndoesNothingTwice(t *testing.T) {
	s := start(t)
	s.do(valve)
	good := s.everything()
	s.do(`bot v1 update jobs/j {"title": "x", "parts": 129, "notes": "The valve leaks", "checks": []}
		bot v1 delete jobs.photos/p
		bot v1 create jobs/new`)
	s.revertLate("bot", func() { s.do("revert bot") })
	s.shows(good)
	s.hasOverwrittenNobody()
}

func TestALateRequestLeavesWhatFollowedTheSecondRun(t *testing.T) {
	s := start(t, func(c *node.Config) { c.LogBytes = 1 })
	s.do(spoiled)
	s.revertLate("bot", func() { s.do("revert bot\n" + `bo v1 update jobs/j {"title": "Valve 4"}` + "\nbo v1 restore jobs/new") })
	s.do(`ana v1 sees jobs/j {"title": "Valve 4", "parts": 29}
		ana v1 sees jobs/new {}`)
	s.hasOverwrittenNobody()
}

func TestALateRequestThatFollowsItsRecordUndoesNothingTwice(t *testing.T) {
	s := start(t)
	south := s.in(t, "south:b")
	s.do(spoiled)
	s.revertLate("bot", func() {
		must.Get(s.as("bo").Move(t.Context(), s.space, "jobs", "j", 1, south.space))
		south.do("revert bot")
	})
	south.do(`ana v1 sees jobs/j {"parts": 29}`)
	south.hasOverwrittenNobody()
}

func TestRevertsOfTwoScriptsInOneSumBothCount(t *testing.T) {
	s := start(t)
	s.do(spoiled + "\n" + `cron v1 update jobs/j {"parts": 1000} {"parts": 0}`)
	s.run(s.racing("bot", func() { s.do("revert cron") }))
	s.do(`ana v1 sees jobs/j {"title": "Valve", "parts": 29}`)
}

func TestARefusedEditThatIsAppliedAfterAnotherRunUndoesNothingTwice(t *testing.T) {
	s := start(t)
	s.do(spoiled)
	s.publishRules(`{name: short, collection: jobs, valid: 'parts != 29'}`)
	s.run(s.job("bot"), "j:rejected")
	s.publishRules("")
	s.do("revert bot")
	for _, kept := range must.Get(s.as("admin").Rejections(t.Context(), s.space, "")).Rejections {
		must.Get(s.as("admin").Reapply(t.Context(), s.space, kept.Position, model.Reapply{}))
	}
	s.do(`ana v1 sees jobs/j {"parts": 29}`)
}
