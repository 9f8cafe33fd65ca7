package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

// A cluster that is being restored has no version until its parts are in.
func TestAnExportFailsIfTheClusterHasNoVersion(t *testing.T) {
	cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{}`)) }))
	defer cluster.Close()
	if out, err := exec.Command(localtest.Binary(t), "export", "--url", cluster.URL).CombinedOutput(); err == nil || !strings.Contains(string(out), "restore") {
		t.Errorf("it ended with %v, and said %q", err, out)
	}
}
