package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// The garbage of large edits fills the heap up to the collector's goal. The kernel must first clear all of that
// memory, a page for each fault, and other groups' acks wait meanwhile. Two of these tests count the bytes of each.

// largeHeapBytes stands for a busy node's heap. It is never touched, so it takes no memory.
const largeHeapBytes = 512 << 20

// roomForGarbage returns how many bytes may be allocated before the next collection ends.
func roomForGarbage() uint64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

// An unusedListener accepts nothing until it is closed.
type unusedListener chan struct{}

func (l unusedListener) Accept() (net.Conn, error) { <-l; return nil, net.ErrClosed }
func (l unusedListener) Close() error              { close(l); return nil }
func (unusedListener) Addr() net.Addr              { return new(net.TCPAddr) }

func TestANodeLeavesNoMoreRoomForGarbageThanGoDoes(t *testing.T) {
	heap := make([]byte, largeHeapBytes)
	defer runtime.KeepAlive(heap)
	usual := roomForGarbage()
	synctest.Test(t, func(t *testing.T) {
		n := must.Get(node.Start(node.Config{Cluster: cluster.Config{Dir: t.TempDir(), Shards: 1}, Verifier: auth.Open{}}))
		defer n.Close()
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- runNode(ctx, n, new(http.Server), make(unusedListener), 0, slog.New(slog.DiscardHandler))
		}()
		time.Sleep(time.Minute)
		if room := roomForGarbage(); room > usual+usual/2 {
			t.Errorf("the heap may grow by %d MiB between collections, where Go allows %d", room>>20, usual>>20)
		}
		stop()
		must.Do(t, <-ended)
	})
}

// hasServed starts and stops a node. The command changes its process's umask and signals, so the test first runs itself again in a
// process of its own, and only there is the result true.
func hasServed(t *testing.T) bool {
	if os.Getenv("OWN_PROCESS") == "" {
		again := exec.Command(must.Get(os.Executable()), "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "OWN_PROCESS=1")
		if output, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return false
	}
	ctx, stop := context.WithCancel(t.Context())
	serve := newServeCommand(func(config node.Config) (Node, error) {
		stop()
		return node.Start(config)
	})
	serve.SetArgs([]string{"--data", t.TempDir(), "--listen", "127.0.0.1:0", "--no-auth", "--shards", "1"})
	serve.SetErr(io.Discard)
	must.Do(t, serve.ExecuteContext(ctx))
	return true
}

func TestANodeCollectsHarderBeforeItOutgrowsItsContainer(t *testing.T) {
	const container = 10_000 << 20
	usual := machineMemory
	defer func() { machineMemory = usual }()
	machineMemory = func() (uint64, error) { return container, nil }
	t.Setenv("GOMEMLIMIT", "")
	if hasServed(t) && debug.SetMemoryLimit(-1) != container/5*4 {
		t.Errorf("the limit is %d bytes, in a container of %d", debug.SetMemoryLimit(-1), container)
	}
}

func TestANodeDoesNotAskForHugePages(t *testing.T) {
	if !hasServed(t) {
		return
	}
	heap := make([]byte, largeHeapBytes)
	defer runtime.KeepAlive(heap)
	first := uint64(uintptr(unsafe.Pointer(&heap[0])))
	mappings, _ := os.ReadFile("/proc/self/smaps") // only Linux takes such advice
	var start, end, huge uint64
	for line := range strings.Lines(string(mappings)) {
		if words := strings.Fields(line); !strings.HasSuffix(words[0], ":") {
			must.Get(fmt.Sscanf(words[0], "%x-%x", &start, &end))
		} else if words[0] == "VmFlags:" && slices.Contains(words, "hg") && start < first+largeHeapBytes && first < end {
			huge += end - start
		}
	}
	if huge > 0 {
		t.Errorf("%d MiB of the heap are to be cleared in huge pages", huge>>20)
	}
}
