package api_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
)

func TestAnExportOutlastsAMoveOutOfABusySpace(t *testing.T) {
	s, spaces := withTwoSites(t, func(c *node.Config) { c.LogBytes = 1 })
	disturb := sync.OnceFunc(func() {
		s.trimLog(spaces[1])
		must.Get(s.client().Move(t.Context(), spaces[1], "jobs", spaces[1], 2, spaces[0]))
	})
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler {
			must.KnownBug(t, "the export breaks off")
		} else if cause != nil {
			panic(cause)
		}
	}()
	if out := s.export(func(string) { disturb() }); strings.Count(out, `"jobs"`) != 2+len(must.Get(s.client().AllRecords(t.Context(), spaces[1], "jobs", 2))) {
		t.Errorf("got %.500s", out)
	}
}
