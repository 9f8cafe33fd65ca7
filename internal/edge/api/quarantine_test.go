package api_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A pausedNode leaves its first request unanswered, and makes that when it wakes. Later ones pass, as if through another node.
type pausedNode struct{ unread *http.Request }

func (p *pausedNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.unread != nil {
		return http.DefaultTransport.RoundTrip(r)
	}
	p.unread = r
	return nil, errors.New("the node is paused")
}

func (p *pausedNode) wake(t *testing.T) {
	if status := p.answer(t); status != http.StatusOK {
		t.Fatal(status)
	}
}

func (p *pausedNode) answer(t *testing.T) (status int) {
	response := must.Get(http.DefaultTransport.RoundTrip(p.unread.WithContext(t.Context())))
	must.Do(t, response.Body.Close())
	return response.StatusCode
}

func TestANodeThatWakesDoesNotUndoALaterQuarantineOrRelease(t *testing.T) {
	t.Parallel()
	s, spaces := startSiteOf(t, 1), crews(t)
	for i, first := range []bool{true, false} {
		s.desk("ana", spaces[i]).send(1, create("x", `{"title": "Valve"}`))
		paused, operator := new(pausedNode), s.client()
		operator.HTTP, operator.Patience = &http.Client{Transport: paused}, time.Minute
		must.Get(operator.Quarantine(t.Context(), spaces[i], first))
		must.Get(operator.Quarantine(t.Context(), spaces[i], !first))
		paused.wake(t)
		if got := quarantines(t, s.client()); got[spaces[i]] == first {
			t.Errorf("a late try with %v has left %v", first, got)
		}
	}
}

func TestALateReleaseOfAnEmptySpaceDoesNotEndALaterQuarantine(t *testing.T) {
	t.Parallel()
	s, space := startSiteOf(t, 1), crews(t)[0]
	paused, operator := new(pausedNode), s.client()
	operator.HTTP, operator.Patience = &http.Client{Transport: paused}, time.Minute
	must.Get(operator.Quarantine(t.Context(), space, false))
	s.desk("ana", space).send(1, create("x", `{"title": "Valve"}`))
	must.Get(operator.Quarantine(t.Context(), space, true))
	paused.wake(t)
	if !quarantines(t, s.client())[space] {
		t.Error("the late try has released the space")
	}
}

func TestToReleaseAMisspeltSpaceDoesNotCreateIt(t *testing.T) {
	t.Parallel()
	operator := startSiteOf(t, 1).client()
	must.Get(operator.Quarantine(t.Context(), "north:misspelt", false))
	if got := quarantines(t, operator); len(got) > 0 {
		t.Errorf("the spaces are %v", got)
	}
}

// quarantines says of each space whether it is in quarantine.
func quarantines(t *testing.T, operator *admin.Client) map[string]bool {
	all := map[string]bool{}
	for _, space := range must.Get(admin.Get[struct{ Spaces []model.Space }](t.Context(), operator, "/v1/admin/spaces")).Spaces {
		all[space.Name] = space.Quarantined
	}
	return all
}

// A program might give one key to a whole job, which quarantines a space and later releases it.
func TestAReleaseIsNotTakenForAQuarantineWithItsKey(t *testing.T) {
	t.Parallel()
	s, space := startSiteOf(t, 1), crews(t)[0]
	s.desk("ana", space).send(1, create("x", `{"title": "Valve"}`))
	operator := s.client()
	operator.HTTP = &http.Client{Transport: oneKey{}}
	for _, want := range []bool{true, false} {
		must.Get(operator.Quarantine(t.Context(), space, want))
		if got := quarantines(t, operator); got[space] != want {
			t.Errorf("a command with %v has left %v", want, got)
		}
	}
}

// oneKey gives every request the same key.
type oneKey struct{}

func (oneKey) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Shapeshift-Command", "maintenance")
	return http.DefaultTransport.RoundTrip(r)
}
