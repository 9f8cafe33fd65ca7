package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/next/internal/ops/backup"
)

func TestANodeRefusesACommandOfAnotherBackupFormat(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.get("/v1/admin/backup?format=17").fails(model.Refused)
	s.do("POST", "/v1/admin/restore/begin", `{"backup": "b", "parts": 1, "format": 17}`).fails(model.Refused)
}

func TestABackupIsNotTakenFromANodeOfAnotherFormat(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"format": 17, "epoch": 1, "shards": 0, "catalog": []}`)
	}))
	defer node.Close()
	if _, err := backup.Take(t.Context(), admin.New(node.URL, ""), t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "format 17") {
		t.Errorf("got %v", err)
	}
}
