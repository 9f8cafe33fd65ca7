package revert_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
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

// returningInReverse has Ana's tablet and then a faulty one make an edit each, which a restore loses. They return in the other order.
func returningInReverse(t *testing.T, before string, anas, bots func(*client.Space) (*client.Edit, error)) *site {
	s, dir, quiet := start(t), t.TempDir(), func(backup.Progress) {}
	s.do(before)
	must.Get(backup.Take(t.Context(), s.as("admin"), dir, quiet))
	restored, saved := start(t, withoutMigrations), must.Get(backup.Open(dir))
	saved.KeepTokens = true
	must.Do(t, saved.Restore(t.Context(), restored.as("admin"), quiet))
	storages := map[string]*client.Memory{"ana": client.NewMemory(), "bot": client.NewMemory()}
	visit := func(s *site, subject string, act func(*client.Space) (*client.Edit, error)) {
		token := s.as(subject).Token
		c := must.Get(client.Open(client.Config{
			Network: session.Network{URLs: s.urls, Token: func(context.Context) (string, error) { return token, nil }},
			Bundle:  must.Get(migration.Catalog(migrations)).Bundle(1), Storage: storages[subject], Spaces: []string{s.space},
		}))
		defer c.Close()
		if must.Do(t, c.Sync(t.Context())); act != nil {
			must.Get(act(c.Space(s.space)))
			must.Do(t, c.Sync(t.Context()))
		}
	}
	visit(s, "ana", anas)
	visit(s, "bot", bots)
	visit(restored, "bot", nil)
	visit(restored, "ana", nil)
	return restored
}

func TestADeleteThatHasReturnedBeforeAnEarlierUndeleteIsReverted(t *testing.T) {
	undelete := func(s *client.Space) (*client.Edit, error) { return s.Restore("jobs", "j") }
	remove := func(s *client.Space) (*client.Edit, error) { return s.Delete("jobs", "j") }
	returningInReverse(t, `cy v1 create jobs/j {"parts": 29}
		cy v1 delete jobs/j`, undelete, remove).do(`ana v1 sees jobs/j
		revert bot
		ana v1 sees jobs/j {"parts": 29}`)
}

func TestAnIncrementThatHasReturnedOutOfTurnIsReverted(t *testing.T) {
	add := func(figure float64) func(*client.Space) (*client.Edit, error) {
		return func(s *client.Space) (*client.Edit, error) { return s.Increment("jobs", "j", "parts", figure) }
	}
	returningInReverse(t, `cy v1 create jobs/j {"parts": 10}`, add(5), add(100)).do(`revert bot
		ana v1 sees jobs/j {"parts": 15}`)
}

func TestDamageThatHasReturnedBeforeTheWorkThatItSpoiledIsListed(t *testing.T) {
	write := func(notes string) func(*client.Space) (*client.Edit, error) {
		return func(s *client.Space) (*client.Edit, error) {
			return s.Update("jobs", "j", map[string]any{"notes": notes})
		}
	}
	s := returningInReverse(t, `cy v1 create jobs/j {"notes": "nothing to report"}`, write("gas leak"), write("gas"))
	if summary := s.run(s.job("bot"), "j.notes:changed"); summary.Remaining != 1 {
		t.Errorf("the summary is %+v", summary)
	}
}
