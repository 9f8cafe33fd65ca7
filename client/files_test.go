package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func worldWithFiles(t *testing.T) ownWorld {
	return worldOf(t, `{create: jobs, fields: {photo: file, title: string}}`)
}

func photo(seed byte, size int) []byte {
	data := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

// attach adds a file to a job, and returns its reference.
func attach(c *client.Client, s *client.Space, id string, data []byte) string {
	ref := must.Get(c.AddFile(bytes.NewReader(data), "image/jpeg"))
	must.Get(s.Create(jobs, id, fields{"photo": ref}))
	return ref
}

func (w *world) hasFile(s *client.Space, ref string, want []byte) {
	w.Helper()
	r := must.Get(s.OpenFile(w.ctx, ref))
	defer r.Close()
	if got := must.Get(io.ReadAll(r)); !bytes.Equal(got, want) {
		w.Errorf("the file has %d other bytes", len(got))
	}
}

func (w *world) syncsOnce(clients ...*client.Client) {
	w.Helper()
	for _, c := range clients {
		if left := must.Get(c.SyncOnce(w.ctx)); !left.Done {
			w.Fatalf("there is left %+v", left)
		}
	}
}

// unreachable returns a configuration with which the device can reach no node.
func unreachable(config client.Config) client.Config {
	config.Network.Dial = refuseToDial
	return config
}

func storedBytes(storage client.Storage) (total int) {
	for key, value := range must.Get(storage.Load()) {
		if !strings.HasPrefix(key, "~reserve") {
			total += len(value)
		}
	}
	return total
}

func TestAFileOutlastsALaunchAndReachesAColleaguesCache(t *testing.T) {
	t.Parallel()
	w, hers, his, data := worldWithFiles(t), client.NewMemory(), client.NewMemory(), photo(1, 3<<20+5)
	ana, s := w.open(w.config(1, hers))
	ref := attach(ana, s, "a", data)
	must.Do(t, ana.Close())
	bo, there := w.open(w.config(1, his))
	if _, err := there.OpenFile(w.ctx, ref); !errors.Is(err, client.ErrNotArrived) {
		t.Errorf("before the upload a colleague gets %v", err)
	}

	config := w.config(1, hers)
	config.FileCacheBytes = 1
	ana, s = w.open(config)
	attach(ana, s, "empty", nil)
	if w.hasFile(s, ref, data); len(ana.Uploads()) != 2 || ana.Uploads()[0].Ref != ref {
		t.Errorf("the uploads are %v", ana.Uploads())
	}
	if w.syncsOnce(ana, bo); storedBytes(hers) > 1<<20 {
		t.Errorf("with no cache, the device still holds %d bytes", storedBytes(hers))
	}
	w.hasFile(there, ref, data)
	must.Do(t, bo.Close())
	_, there = w.open(unreachable(w.config(1, his)))
	w.hasFile(there, ref, data)
}

func TestAFileThatIsCutShortLeavesNothing(t *testing.T) {
	t.Parallel()
	w, data := worldWithFiles(t), photo(1, 5<<20)
	storage := &dying{Memory: client.NewMemory(), commits: 1 << 30}
	c, _ := w.open(w.config(1, storage))
	if _, err := c.AddFile(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(io.ErrUnexpectedEOF)), ""); err == nil || storedBytes(storage) > 1<<16 {
		t.Errorf("a read that fails gives %v, and leaves %d bytes", err, storedBytes(storage))
	}
	storage.commits = 1
	if _, err := c.AddFile(bytes.NewReader(data), ""); err == nil || storedBytes(storage) < 1<<20 {
		t.Fatalf("the device was not killed midway: %v", err)
	}
	if w.open(w.config(1, storage.Memory)); storedBytes(storage) > 1<<16 {
		t.Errorf("a kill leaves %d bytes", storedBytes(storage))
	}
}

func TestTheCacheGivesWayToEditsButAnUnsentFileDoesNot(t *testing.T) {
	t.Parallel()
	w, storage := worldWithFiles(t), &limited{client.NewMemory(), 2_500_000}
	c, s := w.open(w.config(1, storage))
	cached, unsent := photo(1, 900_000), photo(2, 300_000)
	first := attach(c, s, "a", cached)
	w.syncsOnce(c)
	second := attach(c, s, "b", unsent)
	must.Get(s.Update(jobs, "a", fields{"title": strings.Repeat("x", 400_000)}))
	w.hasFile(s, first, cached) // from the server, with no room to keep it
	w.syncsOnce(c)
	_, there := w.open(w.config(1, client.NewMemory()))
	w.hasFile(there, second, unsent)
}

func TestAnErasedRecordTakesItsFileOffTheDevice(t *testing.T) {
	t.Parallel()
	w, path, data := worldWithFiles(t), filepath.Join(t.TempDir(), "device.db"), photo(1, 1000)
	file := must.Get(client.OpenFile(path))
	t.Cleanup(func() { file.Close() })
	c, s := w.open(w.config(1, file))
	attach(c, s, "a", data)
	for _, want := range []bool{true, false} {
		if w.syncsOnce(c); bytes.Contains(must.Get(os.ReadFile(path)), data) != want {
			t.Errorf("whether the device has the file is %v", !want)
		} else if want {
			must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, jobs, "a", 1, model.Erase{}))
		}
	}
}

// A breakingConn breaks once it has carried so many bytes.
type breakingConn struct {
	net.Conn
	left   int
	broken func()
}

func (c *breakingConn) Read(b []byte) (int, error) {
	if c.left == 0 {
		c.broken()
		return 0, errors.Join(io.ErrUnexpectedEOF, c.Close())
	}
	n, err := c.Conn.Read(b[:min(len(b), c.left)])
	c.left -= n
	return n, err
}

func TestADownloadOutlastsTheBreaksOfItsLink(t *testing.T) {
	t.Parallel()
	w, data := worldWithFiles(t), photo(1, 1<<20)
	ana, s := w.open(w.config(1, client.NewMemory()))
	ref := attach(ana, s, "a", data)
	w.syncsOnce(ana)
	var refusals atomic.Int32
	config := w.config(1, client.NewMemory())
	config.Network.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if refusals.Add(-1) >= 0 {
			return nil, errors.New("the link is down")
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &breakingConn{conn, 400_000, func() { refusals.Store(3) }}, nil
	}
	_, there := w.open(config)
	w.hasFile(there, ref, data)
}

// A waitingConn calls a function once, when it has carried so many bytes.
type waitingConn struct {
	net.Conn
	left int
	wait func()
}

func (c *waitingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.left -= n; c.left < 0 {
		c.wait()
	}
	return n, err
}

func TestAFileThatIsErasedDuringItsDownloadIsNotKept(t *testing.T) {
	t.Parallel()
	w, path, data := worldWithFiles(t), filepath.Join(t.TempDir(), "device.db"), photo(1, 40_000)
	ana, s := w.open(w.config(1, client.NewMemory()))
	ref := attach(ana, s, "a", data)
	w.syncsOnce(ana)
	file := must.Get(client.OpenFile(path))
	t.Cleanup(func() { file.Close() })
	config, begun, erased := w.config(1, file), make(chan struct{}), make(chan struct{})
	wait := sync.OnceFunc(func() { close(begun); <-erased })
	config.Network.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &waitingConn{conn, len(data) - 1, wait}, nil
	}
	bo, his := w.open(config)
	w.syncsOnce(bo)
	opened := make(chan error, 1)
	go func() {
		_, err := his.OpenFile(w.ctx, ref)
		opened <- err
	}()
	<-begun
	must.Get(admin.New(w.url, "").EraseRecord(w.ctx, w.space, jobs, "a", 1, model.Erase{}))
	w.sync(bo)
	close(erased)
	if err := <-opened; err == nil {
		t.Error("it has opened")
	}
	if w.syncsOnce(bo); bytes.Contains(must.Get(os.ReadFile(path)), data[:100]) {
		t.Error("the device has the file")
	}
}
