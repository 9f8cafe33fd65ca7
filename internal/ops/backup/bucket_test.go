package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// A faultyBucket is as much of S3 as a follower uses.
type faultyBucket struct {
	mu      sync.Mutex
	objects map[string][]byte
	// fault sees each request first, with the count of those like it before, and reports whether it has answered.
	fault func(w http.ResponseWriter, r *http.Request, earlier int) bool
	seen  map[string]int
}

func (b *faultyBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body := io.Reader(r.Body)
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		body = httputil.NewChunkedReader(body)
	}
	sent := must.Get(io.ReadAll(body))
	b.mu.Lock()
	defer b.mu.Unlock()
	key := strings.TrimPrefix(r.URL.Path, "/bucket/")
	data, exists := b.objects[key]
	b.seen[r.Method+key]++
	w.Header().Set("ETag", `"1"`)
	w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
	switch {
	case b.fault(w, r, b.seen[r.Method+key]-1):
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range slices.Sorted(maps.Keys(b.objects)) {
			if strings.HasPrefix(name, r.FormValue("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") != "":
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		b.objects[key] = sent
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case exists:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func setBucketKeys(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_REGION": "test"} {
		t.Setenv(name, value)
	}
}

func TestEveryRoundAndRestoreOutlastsABucketsBriefFaults(t *testing.T) {
	setBucketKeys(t)
	cluster := start(t, local.Config{Shards: 1, Migrations: migrations})
	cluster.storyWithPhoto(crew)
	refuse := func(w http.ResponseWriter, status int, applies bool) bool {
		if applies {
			http.Error(w, http.StatusText(status), status)
		}
		return applies
	}
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request, int) bool{
		"each request fails twice": func(w http.ResponseWriter, _ *http.Request, earlier int) bool {
			return refuse(w, http.StatusServiceUnavailable, earlier < 2)
		},
		"a gateway answers 404 to each request once": func(w http.ResponseWriter, _ *http.Request, earlier int) bool {
			return refuse(w, http.StatusNotFound, earlier < 1)
		},
		"Object Lock wants a checksum": func(w http.ResponseWriter, r *http.Request, _ int) bool {
			return refuse(w, http.StatusBadRequest, r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "")
		},
		"each download is cut short once": func(w http.ResponseWriter, r *http.Request, earlier int) bool {
			isCut := r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/objects/") && earlier < 1
			if isCut {
				w.Header().Set("Content-Length", "9")
				fmt.Fprint(w, "x")
			}
			return isCut
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(&faultyBucket{objects: map[string][]byte{}, fault: fault, seen: map[string]int{}})
			defer server.Close()
			s, destination := *cluster, server.URL+"/bucket/current"
			s.t = t
			_, err := s.follower(destination, keepAll).Round(s.ctx)
			must.Do(t, err)
			if points := s.points(destination); len(points) != 1 {
				t.Errorf("there are %d points", len(points))
			}
		})
	}
}

func TestPointsThatCannotBeReadForAWhileAreKeptWithTheirObjects(t *testing.T) {
	t.Parallel()
	s, destination := start(t, local.Config{Shards: 1, Migrations: migrations}), t.TempDir()
	addPoint := func(seq int) {
		s.write(crew, "cy", edit(seq, "create", fmt.Sprint(seq), fields{"title": "Valve"}))
		s.round(s.follower(destination, keepAll))
	}
	addPoint(1)
	addPoint(2)
	sound := filesIn(filepath.Join(destination, "points"))
	for path := range sound {
		must.Do(t, os.Truncate(path, 3))
	}
	addPoint(3)
	addPoint(4)
	for path, data := range sound {
		if _, err := os.Stat(path); err != nil {
			t.Fatal(err)
		}
		must.Do(t, os.WriteFile(path, []byte(data), 0o600))
	}
	if points := s.points(destination); len(points) != 4 {
		t.Errorf("%d points are kept", len(points))
	}
}
