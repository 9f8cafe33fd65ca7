package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// withOutages gives a device a link whose connections each bring 400,000 bytes. It then fails for longer than a download with no patience tries.
func withOutages(config client.Config) client.Config {
	var refusals atomic.Int32
	config.Network.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if refusals.Add(-1) >= 0 {
			return nil, errors.New("the link is down")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &breakingConn{conn, 400_000, func() { refusals.Store(1) }}, nil
	}
	return config
}

func TestADownloadThatWasCutOffGoesOnWhereItHadStopped(t *testing.T) {
	t.Cleanup(client.NoPatience())
	w, data := worldWithFiles(t), photo(1, 1<<20)
	ana, s := w.open(w.config(1, client.NewMemory()))
	ref := attach(ana, s, "a", data)
	w.syncsOnce(ana)
	cutOff := func(s *client.Space) {
		t.Helper()
		if _, err := s.OpenFile(w.ctx, ref); err == nil {
			t.Fatal("the download was not cut off")
		}
	}

	_, his := w.open(withOutages(w.config(1, client.NewMemory())))
	cutOff(his)
	cutOff(his)
	w.hasFile(his, ref, data)

	// So does the copy of a file to another space, with no new call.
	cy, _ := w.open(withOutages(w.config(1, client.NewMemory())))
	must.Get(cy.Space(w.space+"-next").Create(jobs, "b", fields{"photo": ref}))
	w.syncsOnce(cy)
	w.hasFile(ana.Space(w.space+"-next"), ref, data)

	path := filepath.Join(t.TempDir(), "device")
	di, hers := w.open(withOutages(w.config(1, must.Get(client.OpenFile(path)))))
	w.syncsOnce(di)
	cutOff(hers)
	has := func() bool { return bytes.Contains(must.Get(os.ReadFile(path)), data[:100]) }
	had := has()
	must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, jobs, "a", 1, model.Erase{}))
	if w.syncsOnce(di); !had || has() {
		t.Errorf("whether the device has the file's first bytes is %v before its erasure, and %v after", had, has())
	}
}
