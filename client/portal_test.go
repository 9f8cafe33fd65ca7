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

func TestAMoveTakesNoPortalsPageForTheNodesAnswer(t *testing.T) {
	t.Parallel()
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(startNode(t))))
	var pages atomic.Int64
	portal := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/move") && pages.Add(-1) >= 0 {
			fmt.Fprint(w, "<h1>Sign in</h1>")
		} else {
			node.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(portal.Close)
	w := &world{t, t.Context(), portal.URL, "north:crew"}
	c, s := w.open(w.config(5, client.NewMemory()))
	must.Get(s.Create(inspections, "a", fields{"title": "Pump"}))
	c.Connect()

	pages.Store(100)
	if err := s.Move(w.ctx, inspections, "a", "south:crew"); !strings.Contains(fmt.Sprint(err), "other than a node") {
		t.Errorf("a move that never reached the node ended with %v", err)
	}
	pages.Store(2)
	must.Do(t, s.Move(w.ctx, inspections, "a", "south:crew"))
	w.shows(s, "a", "title", nil)
}
