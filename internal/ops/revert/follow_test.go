package revert_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// beforePlans is a transport that has the plans of whole spaces made one at a time, and calls a function before each.
type beforePlans struct {
	mu  sync.Mutex
	act func(space string)
}

func (b *beforePlans) RoundTrip(r *http.Request) (*http.Response, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	body := new(strings.Builder)
	if path, isPlan := strings.CutSuffix(r.URL.Path, "/revert-plan"); isPlan {
		must.Get(io.Copy(body, must.Get(r.GetBody())))
		if !strings.Contains(body.String(), `"only"`) {
			b.act(path[strings.LastIndex(path, "/")+1:])
		}
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestARecordThatDodgesEveryPassIsStillReverted(t *testing.T) {
	s := start(t)
	at, other := s.space, "south:b"
	s.in(t, other).do(`ana v1 create jobs/k {"parts": 1}`)
	s.do(`ana v1 create jobs/j {"parts": 29}
		bot v1 update jobs/j {"parts": 129}`)
	job := s.job("bot")
	job.Spaces, job.Until = nil, s.tick()
	job.Client.HTTP = &http.Client{Transport: &beforePlans{act: func(space string) {
		if space == at {
			must.Get(s.as("bo").Move(t.Context(), at, "jobs", "j", 1, other))
			at, other = other, at
		}
	}}}
	s.run(job)
	s.in(t, at).do(`ana v1 sees jobs/j {"parts": 29}`)
}

func TestDamageThatFollowedARecordOutOfTheSpacesIsListed(t *testing.T) {
	s := start(t)
	s.do(`ana v1 create jobs/j {"parts": 29}
		bot v1 create jobs/sound {"parts": 1}`)
	for _, id := range []string{"j", "sound"} {
		must.Get(s.as("bo").Move(t.Context(), s.space, "jobs", id, 1, "south:b"))
	}
	must.Get(s.as("bo").Move(t.Context(), "south:b", "jobs", "j", 1, "west:c"))
	job := s.job("bot")
	job.Since = s.tick()
	s.do(`bot v1 update jobs/j {"parts": 129}`)
	if summary := s.run(job, "j:elsewhere"); summary.Remaining != 1 || summary.Edits != 0 {
		t.Errorf("the summary is %+v", summary)
	}
}

// returningInReverse has Ana and then the script make an edit each, which a restore loses. They send them again in the other order.
func returningInReverse(t *testing.T, before, anas, bots string) *site {
	s, dir, quiet := start(t), t.TempDir(), func(backup.Progress) {}
	s.do(before)
	must.Get(backup.Take(t.Context(), s.as("admin"), dir, quiet))
	restored, saved := start(t, withoutMigrations), must.Get(backup.Open(dir))
	saved.KeepTokens = true
	must.Do(t, saved.Restore(t.Context(), restored.as("admin"), quiet))
	var resends []func()
	for _, line := range []string{anas, bots} {
		subject, version, op := parse(line)
		request := model.Edits{Version: version, Writer: subject + "-lost", Places: true, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}
		request.Edits[0].Former = []model.Cursor{*must.Get(s.as(subject).Submit(t.Context(), s.space, request))[0].At}
		resends = append(resends, func() { must.Get(restored.as(subject).Submit(t.Context(), s.space, request)) })
	}
	resends[1]()
	resends[0]()
	return restored
}

func TestADeleteThatHasReturnedBeforeAnEarlierUndeleteIsReverted(t *testing.T) {
	s := returningInReverse(t, `cy v1 create jobs/j {"parts": 29}
		cy v1 delete jobs/j`, "ana v1 restore jobs/j", "bot v1 delete jobs/j")
	s.do(`revert bot
		ana v1 sees jobs/j {"parts": 29}`)
}

func TestAnIncrementThatHasReturnedOutOfTurnIsReverted(t *testing.T) {
	s := returningInReverse(t, `cy v1 create jobs/j {"parts": 10}`, `ana v1 update jobs/j {"parts": 15} {"parts": 10}`, `bot v1 update jobs/j {"parts": 115} {"parts": 15}`)
	s.do(`revert bot
		ana v1 sees jobs/j {"parts": 15}`)
}
