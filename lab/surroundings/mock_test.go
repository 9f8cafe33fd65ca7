//go:build !surroundings

package surroundings_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// startProxy acts as nginx does by default. It refuses a body of over 1 MiB, answers 502 if it gets
// no answer, and cannot tell a stream that breaks off from one that ends.
func startProxy(t *testing.T, upstream string) string {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || len(body) > 1<<20 {
			http.Error(w, "<html>Too large</html>", http.StatusRequestEntityTooLarge)
			return
		}
		request := must.Get(http.NewRequestWithContext(r.Context(), r.Method, upstream+r.RequestURI, bytes.NewReader(body)))
		request.Header = r.Header
		response, err := client.Do(request)
		if err != nil {
			http.Error(w, "<html>Bad Gateway</html>", http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		maps.Copy(w.Header(), response.Header)
		w.WriteHeader(response.StatusCode)
		_, _ = io.Copy(w, response.Body)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}
