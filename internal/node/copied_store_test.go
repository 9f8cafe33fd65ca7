package node_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

func TestANodeOnACopyOfTheFileStoreConfirmsNoUpload(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 1, Migrations: migrations})
	upload := func(n *local.Node, photo string, want int) {
		url := fmt.Sprintf("%s/v1/spaces/%s/files/%x/upload", n.URL, crew, sha256.Sum256([]byte(photo)))
		s.eventually(func() error {
			response := must.Get(http.Post(url, "image/jpeg", strings.NewReader(photo)))
			if s.check(response.Body.Close()); response.StatusCode == want {
				return nil
			} else if response.StatusCode < http.StatusBadRequest {
				t.Fatalf("%s got %s", photo, response.Status)
			}
			return fmt.Errorf("%s gets %s", photo, response.Status)
		})
	}
	stray, copied := s.local.Nodes[2], t.TempDir()
	upload(stray, "first", http.StatusOK)
	s.check(stray.Stop())
	store := &stray.Args[slices.Index(stray.Args, "--files")+1]
	s.eventually(func() error { // another node may be renaming its probe
		s.check(os.RemoveAll(copied))
		return os.CopyFS(copied, os.DirFS(*store))
	})
	*store = copied
	s.up(stray)
	upload(stray, "second", http.StatusNotImplemented)
	upload(s.local.Nodes[0], "third", http.StatusOK)
	s.check(stray.Kill()) // before its store is deleted
}
