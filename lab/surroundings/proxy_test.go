// Package surroundings_test runs the commands behind what stands in front of a real cluster and a real database.
// By default the proxy is a mock. With the tag surroundings it is nginx, and PgBouncer is tested too.
package surroundings_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

const (
	patience  = 2 * time.Minute
	migration = "version: 1\nsteps: [{create: jobs, fields: {notes: string, photo: file}}]\n"
)

// A site is a cluster behind a balancer, which is behind a proxy.
type site struct {
	*testing.T
	binary string
	url    string        // of the proxy
	direct *admin.Client // passes neither
	// The balancer drops the connection in place of every so many answers, and after the first lines of a stream.
	dropEvery  atomic.Int64
	cutStreams atomic.Bool
	sockets    atomic.Int64
}

func newSite(t *testing.T, binary string, nodes int) *site {
	urls := localtest.Start(t, local.Config{Binary: binary, Nodes: nodes, Shards: 1}).URLs()
	s := &site{T: t, binary: binary, direct: &admin.Client{URLs: urls, Patience: patience}}
	var requests, answers atomic.Int64
	balancer := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(must.Get(url.Parse(urls[int(requests.Add(1))%nodes])))
		},
		ModifyResponse: func(r *http.Response) error {
			if every := s.dropEvery.Load(); every > 0 && answers.Add(1)%every == 0 {
				return io.ErrUnexpectedEOF
			} else if r.StatusCode == http.StatusSwitchingProtocols {
				s.sockets.Add(1)
			} else if s.cutStreams.Load() && strings.Contains(r.Header.Get("Content-Type"), "ndjson") {
				r.Body = &cutBody{ReadCloser: r.Body}
			}
			return nil
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		ErrorLog:     log.New(io.Discard, "", 0),
	})
	t.Cleanup(balancer.Close)
	s.url = startProxy(t, balancer.URL)
	return s
}

// A cutBody fails after its first line.
type cutBody struct {
	io.ReadCloser
	cut bool
}

func (b *cutBody) Read(p []byte) (int, error) {
	if b.cut {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := b.ReadCloser.Read(p)
	if end := bytes.IndexByte(p[:n], '\n'); end >= 0 {
		b.cut = true
		return end + 1, nil
	}
	return n, err
}

func (s *site) run(args ...string) {
	s.Helper()
	if said, err := exec.Command(s.binary, append(args, "--url", s.url)...).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v: %s", args[0], err, said)
	}
}

func (s *site) file(name string, content []byte) string {
	path := filepath.Join(s.TempDir(), name)
	must.Do(s, os.WriteFile(path, content, 0o600))
	return path
}

// fill imports rows of 20 kB that do not compress, each with a photo or none.
func (s *site) fill(rows int, photo string) {
	must.Get(s.direct.Publish(s.Context(), model.File{Name: "001.yaml", Source: migration}))
	text := []byte("id,notes,photo\n")
	for id := range rows {
		text = fmt.Appendf(text, "%d,%x,%s\n", id, noise(10_000), photo)
	}
	s.run("import", s.file("jobs.csv", text), "--version", "1", "--collection", "jobs", "--space", "north:a")
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (s *site) notes() (all []string) {
	for _, record := range must.Get(s.direct.AllRecords(s.Context(), "north:a", "jobs", 1)) {
		all = append(all, record["notes"].(string))
	}
	return all
}

func TestAnImportABackupAndARestorePassAProxyThatLimitsBodiesAndSometimesFails(t *testing.T) {
	t.Parallel()
	binary := localtest.Binary(t)
	const rows = 300
	old, fresh, photo := newSite(t, binary, 1), newSite(t, binary, 3), noise(2_500_000)
	old.dropEvery.Store(3)
	fresh.dropEvery.Store(4)
	hash := fmt.Sprintf("%x", sha256.Sum256(photo))
	old.fill(rows, fmt.Sprintf("sha256:%s:%d:", hash, len(photo)))
	must.Do(t, old.direct.UploadFile(t.Context(), "north:a", hash, old.file("photo", photo)))
	dir := filepath.Join(t.TempDir(), "backup")
	old.run("backup", dir)
	fresh.run("restore", dir)
	if got := fresh.notes(); len(got) != rows || !slices.Equal(got, old.notes()) {
		t.Errorf("%d records were restored, and they are not the %d that were imported", len(got), rows)
	}
	response := must.Get(fresh.direct.Do(t.Context(), http.MethodGet, "/v1/spaces/north:a/files/"+hash, nil))
	defer response.Body.Close()
	if !bytes.Equal(must.Get(io.ReadAll(response.Body)), photo) {
		t.Error("the photo was not restored")
	}
}

func TestAStreamThatBreaksOffBehindAProxyIsNotTakenForComplete(t *testing.T) {
	t.Parallel()
	binary := localtest.Binary(t)
	s := newSite(t, binary, 1)
	s.fill(3, "")
	client := admin.New(s.url, "")
	for _, cut := range []bool{false, true} {
		s.cutStreams.Store(cut)
		var exportErr, feedErr error
		for _, exportErr = range client.Export(t.Context(), "", 1) {
		}
		for _, feedErr = range client.Feed(t.Context(), model.Feed{Version: 1, Once: true}) {
		}
		if (exportErr != nil) != cut || (feedErr != nil) != cut {
			t.Errorf("with cut=%v, the export ended with %v and the feed with %v", cut, exportErr, feedErr)
		}
	}
}
