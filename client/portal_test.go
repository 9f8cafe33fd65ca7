package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// behindPortal returns a space with a record "a". Its requests for a move reach the node unless answers reports that it has answered.
func behindPortal(t *testing.T, answers func(http.ResponseWriter, *http.Request) bool) (*world, *client.Space) {
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(startNode(t))))
	portal := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/move") || !answers(w, r) {
			node.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(portal.Close)
	w := &world{t, t.Context(), portal.URL, "north:crew"}
	c, s := w.open(w.config(5, client.NewMemory()))
	must.Get(s.Create(inspections, "a", fields{"title": "Pump"}))
	c.Connect()
	return w, s
}

func TestAMoveTakesNoPortalsPageForTheNodesAnswer(t *testing.T) {
	t.Parallel()
	var pages atomic.Int64
	w, s := behindPortal(t, func(w http.ResponseWriter, _ *http.Request) bool {
		if pages.Add(-1) < 0 {
			return false
		}
		fmt.Fprint(w, "<h1>Sign in</h1>")
		return true
	})
	pages.Store(100)
	if err := s.Move(w.ctx, inspections, "a", "south:crew"); !strings.Contains(fmt.Sprint(err), "other than a node") {
		t.Errorf("a move that never reached the node ended with %v", err)
	}
	pages.Store(2)
	must.Do(t, s.Move(w.ctx, inspections, "a", "south:crew"))
	w.shows(s, "a", "title", nil)
}
