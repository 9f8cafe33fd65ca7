//go:build s3

// With the tag s3, every test of the package keeps its files in a real S3 server, which checks signatures.
// `make test-s3` builds that server and runs them.

package files_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore/s3test"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func TestMain(m *testing.M) {
	s3test.With("../../../bin/versitygw", func(bucket string) {
		newLocation = func(t *testing.T) string { return bucket + "/" + t.Name() }
		m.Run()
	})
}

func TestAWrongKeyIsRefused(t *testing.T) {
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if must.Get(filestore.OpenStore(newLocation(t))).Put(t.Context(), "a/b", strings.NewReader("x"), 1, hashOf("x")) == nil {
		t.Error("the server does not check signatures")
	}
}

func TestAFileOf500MBPassesThroughBoundedMemory(t *testing.T) {
	const size, bound = 500_000_000, 200 << 20
	content := func() io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), size) }
	digest := func(r io.Reader) string {
		sum := sha256.New()
		must.Get(io.Copy(sum, r))
		return fmt.Sprintf("%x", sum.Sum(nil))
	}
	hash := digest(content())
	for kind, location := range map[string]string{"bucket": newLocation(t), "directory": t.TempDir()} {
		n := localtest.Start(t, local.Config{Binary: localtest.Binary(t), Args: []string{"--files", location}}).Nodes[0]
		url, began := n.URL+"/v1/spaces/a:b/files/"+hash, time.Now()
		sent := must.Get(http.Post(fmt.Sprint(url, "/upload?size=", size), "video/mp4", content()))
		defer sent.Body.Close()
		uploaded := time.Since(began)
		got := must.Get(http.Get(url))
		defer got.Body.Close()
		if digest(got.Body) != hash {
			t.Errorf("the %s gave other bytes, after %s and %s", kind, sent.Status, got.Status)
		}
		peak := must.Get(must.Get(procfs.NewProc(n.Pid())).NewStatus()).VmHWM
		t.Logf("%s: up in %v, down in %v, with at most %d MiB", kind, uploaded, time.Since(began)-uploaded, peak>>20)
		if peak > bound {
			t.Errorf("with the %s, the node's memory reached %d MiB", kind, peak>>20)
		}
	}
}
