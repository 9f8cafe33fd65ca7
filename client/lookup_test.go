package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestALookUpPassesASilentNodeAndTheNextBeginsWithTheOneThatAnswered(t *testing.T) {
	var waiting atomic.Int32
	arrived := make(chan struct{}, 2)
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		waiting.Add(1)
		arrived <- struct{}{}
		<-r.Context().Done()
		waiting.Add(-1)
	}))
	defer silent.Close()
	var overlapped atomic.Bool
	live := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !overlapped.Load() {
			<-arrived
			overlapped.Store(waiting.Load() > 0)
		}
		must.Get(io.WriteString(w, `{"id": "a"}`))
	}))
	defer live.Close()
	c := tabletOf(t, NewMemory(), "ana")
	c.config.Network.URLs = []string{silent.URL, live.URL}
	if record := must.Get(c.Space(here).LookUp(t.Context(), "jobs", "a")); record == nil || !overlapped.Load() || c.lookUpNode != 1 {
		t.Errorf("it gives %v, has asked both at once: %v, and will begin with node %d", record, overlapped.Load(), c.lookUpNode)
	}
}
