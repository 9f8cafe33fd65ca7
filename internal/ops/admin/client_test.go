package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// answering returns the URL of a server that has these problems in turn, and then succeeds.
func answering(t *testing.T, requests *atomic.Int64, kinds ...model.Kind) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var body any = model.Catalog{Head: 5}
		if n := int(requests.Add(1)); n <= len(kinds) {
			body = kinds[n-1].With("no")
			w.WriteHeader(kinds[n-1].Status)
		}
		_ = json.NewEncoder(w).Encode(body)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyDelaysAreTriedAgain(t *testing.T) {
	const nobody = "http://127.0.0.1:1"
	var requests atomic.Int64
	url := answering(t, &requests, model.Unavailable, model.Unavailable, model.RateLimited, model.Forbidden)
	if _, err := admin.New(url, "").Catalog(t.Context()); !admin.Is(err, model.Unavailable) || requests.Load() != 1 {
		t.Fatalf("with no patience: got %v after %d requests", err, requests.Load())
	}
	patient := &admin.Client{URLs: []string{nobody, url}, Patience: time.Hour}
	if _, err := patient.Catalog(t.Context()); !admin.Is(err, model.Forbidden) || requests.Load() != 4 {
		t.Fatalf("with patience: got %v after %d requests", err, requests.Load())
	}
	if catalog, err := patient.Catalog(t.Context()); catalog.Head != 5 {
		t.Fatalf("got %+v, %v", catalog, err)
	}
}

func TestANodeThatOutlastsAllPatienceIsPassedOver(t *testing.T) {
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer frozen.Close()
	client := &admin.Client{URLs: []string{frozen.URL, answering(t, new(atomic.Int64))}, Patience: time.Millisecond, HTTP: &http.Client{Timeout: 3 * time.Second}}
	if catalog, err := client.Catalog(t.Context()); catalog.Head != 5 {
		t.Fatalf("got %+v, %v", catalog, err)
	}
}

func TestAStreamThatBreaksIsAnError(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(model.Exported{Space: "a:b"})
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	var errs []error
	for _, err := range admin.New(server.URL, "").Export(t.Context(), "", 1) {
		errs = append(errs, err)
	}
	if len(errs) != 2 || errs[0] != nil || errs[1] == nil {
		t.Errorf("got %v, want a record and then an error", errs)
	}
}

func TestAConnectionThatBreaksIsTriedAgain(t *testing.T) {
	var tries atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		reply := map[int32]string{1: "not HTTP\r\n\r\n", 2: "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n4"}[tries.Add(1)]
		if reply == "" {
			fmt.Fprint(w, "42")
		} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			fmt.Fprint(conn, reply)
			conn.Close()
		}
	}))
	defer server.Close()
	client := &admin.Client{URLs: []string{server.URL}, Patience: time.Minute}
	if got, err := admin.Post[int](t.Context(), client, "/", nil); got != 42 || err != nil {
		t.Errorf("got %d, %v after %d tries", got, err, tries.Load())
	}
}

// freezing returns the URL of a node that sends the start of each answer, and does not say whether it is ready.
func freezing(t *testing.T, start string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if start != "" && r.URL.Path != "/readyz" {
			fmt.Fprint(w, start)
			w.(http.Flusher).Flush()
		}
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAFrozenNodeIsLeftForOneThatIsReady(t *testing.T) {
	for name, start := range map[string]string{"before it answers": "", "in the middle of its answer": `{"head":`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			client := &admin.Client{URLs: []string{freezing(t, start), freezing(t, start), answering(t, new(atomic.Int64))}, Patience: time.Millisecond}
			if catalog, err := client.Catalog(ctx); catalog.Head != 5 {
				t.Errorf("got %+v, %v", catalog, err)
			}
		})
	}
}

func TestABackupWhoseNodeFreezesFailsAndGoesOnAtAnother(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := &admin.Client{URLs: []string{freezing(t, "half"), answering(t, new(atomic.Int64))}}
	for _, wantsError := range []bool{true, false} {
		body := must.Get(client.BackupShard(ctx, 0))
		if _, err := io.ReadAll(body); (err != nil) != wantsError || ctx.Err() != nil {
			t.Fatalf("the backup has ended with %v", err)
		}
		must.Do(t, body.Close())
	}
}
