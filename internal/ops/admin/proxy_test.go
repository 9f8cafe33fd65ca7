package admin_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func TestAProxysOwnAnswerIsNoSuccess(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/sign-in":
			fmt.Fprint(w, "<html>Sign in</html>")
		case "/moved":
			http.Redirect(w, r, "/node", http.StatusMovedPermanently)
		case "/node":
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, "{}")
		}
	}))
	defer proxy.Close()
	for path, want := range map[string]string{"/sign-in": "a web page", "/moved": "redirects to " + proxy.URL + "/node"} {
		if _, err := admin.New(proxy.URL, "").Do(t.Context(), http.MethodPost, path, nil); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %q", path, err, want)
		}
	}
}
