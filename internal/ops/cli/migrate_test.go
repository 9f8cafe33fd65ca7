package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func TestNothingIsPublishedIfRealValuesCannotBeTried(t *testing.T) {
	var published atomic.Bool
	cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/check") {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusInternalServerError)
			_, _ = w.Write([]byte(`{"status": 500, "code": "internal", "detail": "the disk is slow"}`))
			return
		}
		published.Store(true)
		_, _ = w.Write([]byte(`{}`))
	}))
	defer cluster.Close()
	publish := func(flags ...string) (string, error) {
		args := append([]string{"migrate", "publish", "../../../examples/fernhollow/migrations", "--url", cluster.URL}, flags...)
		out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput()
		return string(out), err
	}
	if out, err := publish(); err == nil || published.Load() || !strings.Contains(out, "could not be tried") {
		t.Errorf("published is %t, the error is %v, and it said: %s", published.Load(), err, out)
	}
	if out, err := publish("--allow-loss"); err != nil || !published.Load() || !strings.Contains(out, "no real value was tried") {
		t.Errorf("with --allow-loss, published is %t, the error is %v, and it said: %s", published.Load(), err, out)
	}
}

func TestAnAmendmentFailsUnlessItHasRepairedEveryMovedItem(t *testing.T) {
	file := filepath.Join(t.TempDir(), "0002.yaml")
	if err := os.WriteFile(file, []byte("version: 2\nsteps: []\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for impact, want := range map[string]string{
		`"complete": true`:  "",
		`"complete": false`: "could not be checked",
		`"complete": true, "unrepaired": [{"space": "crew:1", "collection": "jobs", "id": "b"}]`: `every value of jobs "b" in crew:1`,
	} {
		cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/unrepaired") { // so the rest of an incomplete list cannot be had
				w.WriteHeader(http.StatusForbidden)
			}
			_, _ = w.Write([]byte(`{"results": [{"version": 2, "mayMissItems": true}], "versions": [{"version": 2}], ` + impact + `}`))
		}))
		out, err := exec.Command(localtest.Binary(t), "migrate", "amend", file, "--url", cluster.URL).CombinedOutput()
		if cluster.Close(); (err != nil) != (want != "") || !strings.Contains(string(out), want) {
			t.Errorf("with %s the error is %v, and it said: %s", impact, err, out)
		}
	}
}
