package api_test

import (
	"crypto/sha256"
	"fmt"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAFileStopsWhenItsTokenExpires(t *testing.T) {
	t.Parallel()
	admin := start(t, func(config *node.Config) { config.Files.Store = filestore.Dir{Path: t.TempDir()} })
	content := strings.Repeat("0123456789abcdef", 1<<20) // far more than the sockets hold
	path := func(content string) string { return fmt.Sprintf("%s/files/%x", crew, sha256.Sum256([]byte(content))) }
	uploaded := admin.open("POST", path(content)+"/upload", content)
	if uploaded.StatusCode != http.StatusOK {
		t.Fatal(uploaded.Status)
	}

	// Each try gives its token longer, in case the machine is too busy to begin both requests in time.
	for life := 2 * time.Second; ; life *= 2 {
		expires := time.Now().Add(life).Truncate(time.Second)
		brief := admin.as(auth.Grant{Subject: "ana", Write: []string{"north:*"}, Expires: expires})
		download := brief.open("GET", path(content), "")
		body, sender := io.Pipe()
		request := must.Get(http.NewRequestWithContext(t.Context(), "POST", admin.url+path("ab")+"/upload?size=2", body))
		request.Header.Set("Authorization", "Bearer "+brief.token)
		request.Header.Set("Expect", "100-continue") // so the body is asked for only once the token has been accepted
		status := make(chan int)
		go func() {
			response := must.Get((&http.Transport{ExpectContinueTimeout: patience}).RoundTrip(request))
			defer response.Body.Close()
			defer body.Close()
			status <- response.StatusCode
		}()
		_, _ = io.WriteString(sender, "a")
		began := time.Now().Before(expires)
		time.Sleep(time.Until(expires.Add(time.Millisecond)))
		_, _ = io.WriteString(sender, "b")
		must.Do(t, sender.Close())
		if got := <-status; got != http.StatusUnauthorized {
			t.Errorf("the upload got %d", got)
		}
		if n, _ := io.Copy(io.Discard, download.Body); n == int64(len(content)) {
			t.Error("the download has finished")
		}
		if began {
			return
		}
	}
}
