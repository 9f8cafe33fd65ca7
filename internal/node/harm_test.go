package node_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/scrub"
)

// These tests know nothing of what a node's files mean. They harm whatever files they find.

var exhaustive = flag.Bool("exhaustive", false, "harm every pair of files too, and those of a killed node of three")

// An image is the files of a data directory, by their paths within it.
type image map[string][]byte

// capture reads a data directory. That of a running node looks as it would after a kill.
func capture(t testing.TB, dir string) image {
	files := image{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) { // the node deleted a file meanwhile
		return capture(t, dir)
	}
	must.Do(t, err)
	return files
}

// install replaces a data directory with the image.
func (files image) install(t testing.TB, dir string) {
	must.Do(t, os.RemoveAll(dir))
	for path, content := range files {
		path = filepath.Join(dir, path)
		must.Do(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

// A harm is one thing that goes wrong with one file.
type harm struct {
	path, how string
	content   []byte
}

const deleted, emptied, halved, putBack = "deleted", "emptied", "halved", "put back"

// harms lists every way of deleting, emptying or halving a file, or of putting back its older copy.
func (files image) harms(older image) (all []harm) {
	for _, path := range slices.Sorted(maps.Keys(files)) {
		all = append(all, harm{path, deleted, nil})
		if content := files[path]; len(content) > 0 {
			all = append(all, harm{path, emptied, nil}, harm{path, halved, content[:len(content)/2]})
		}
	}
	for _, path := range slices.Sorted(maps.Keys(older)) {
		if content, exists := files[path]; !exists || !bytes.Equal(content, older[path]) {
			all = append(all, harm{path, putBack, older[path]})
		}
	}
	return all
}

func (files image) with(harms ...harm) image {
	files = maps.Clone(files)
	for _, h := range harms {
		if files[h.path] = h.content; h.how == deleted {
			delete(files, h.path)
		}
	}
	return files
}

// cases returns each harm alone and, with -exhaustive, each two that are to different files.
func cases(harms []harm) (all [][]harm) {
	for i, first := range harms {
		all = append(all, []harm{first})
		for _, second := range harms[:i] {
			if *exhaustive && first.path != second.path {
				all = append(all, []harm{first, second})
			}
		}
	}
	return all
}

func describe(harms []harm) string {
	var parts []string
	for _, h := range harms {
		parts = append(parts, h.path+" "+h.how)
	}
	return strings.Join(parts, " and ")
}

// A household is a cluster in this process, with records in many spaces. Its first node is the one
// whose files are harmed.
type household struct {
	*site
	configs []node.Config
	nodes   []*node.Node
	ports   sync.Map // from a running node's name to the address that it listens on
	spaces  []string
	written []string // the ids in each space
}

func newHousehold(t *testing.T, size int) *household {
	h := &household{site: &site{t: t, ctx: t.Context()}, nodes: make([]*node.Node, size)}
	var seeds []string
	for i := 0; i < size && size > 1; i++ {
		seeds = append(seeds, fmt.Sprintf("node-%d:1", i))
	}
	for i := range size {
		member := cluster.Config{Dir: filepath.Join(must.EvidenceDir(t), "node"), Logger: must.Logger(t), Shards: 2, Seeds: seeds, Dial: h.dial}
		if size > 1 {
			member.Advertise = seeds[i]
		}
		t.Cleanup(func() { h.stop(i) })
		h.configs = append(h.configs, node.Config{Cluster: member, Verifier: auth.Open{}, CacheBytes: 1 << 20})
	}
	for i := range 8 {
		h.spaces = append(h.spaces, fmt.Sprintf("depot-%d:crew", i))
	}
	return h
}

// dial lets a node keep its name although it has a new port at each start.
func (h *household) dial(ctx context.Context, name string) (net.Conn, error) {
	address, running := h.ports.Load(name)
	if !running {
		return nil, syscall.ECONNREFUSED
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address.(string))
}

func (h *household) start(i int) (err error) {
	config := h.configs[i]
	if member := &config.Cluster; member.Seeds != nil {
		member.Listener = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		h.ports.Store(member.Advertise, member.Listener.Addr().String())
	}
	h.nodes[i], err = node.Start(config)
	return err
}

func (h *household) stop(i int) {
	if h.ports.Delete(h.configs[i].Cluster.Advertise); h.nodes[i] != nil {
		_ = h.nodes[i].Close() // a node that has stopped itself says why again
		h.nodes[i] = nil
	}
}

// serve waits until the first node is ready, and then has f use it. The error says why it stopped instead.
func (h *household) serve(f func()) error {
	n := h.nodes[0]
	for deadline := time.Now().Add(patience); n.Ready() != nil; time.Sleep(5 * time.Millisecond) {
		if err := n.Cluster.Err(); err != nil {
			return err
		} else if time.Now().After(deadline) {
			h.t.Fatalf("the node is neither ready nor stopped: %v", n.Ready())
		}
	}
	front := httptest.NewServer(n)
	defer front.Close()
	h.Client = &admin.Client{URLs: []string{front.URL}, Patience: patience}
	f()
	return nil
}

func (h *household) writeEverywhere(writer string, count int) {
	for _, name := range h.spaces {
		must.Get(h.Submit(h.ctx, name, creations(writer, count, func() string { return "t" })))
	}
	for i := range count {
		h.written = append(h.written, fmt.Sprint(writer, i))
	}
	slices.Sort(h.written)
}

// live gives the first node a past: records, a restart, and more records. It returns the node's files as
// they were early on, and as they are at the end, both after a kill and after an orderly stop.
func (h *household) live() (older, killed, stopped image) {
	for i := range h.nodes {
		h.check(h.start(i))
	}
	dir := h.configs[0].Cluster.Dir
	h.check(h.serve(func() {
		must.Get(h.Publish(h.ctx, must.Get(admin.LoadFiles(migrations))...))
		h.writeEverywhere("a", 25)
	}))
	h.stop(0)
	h.check(h.start(0))
	h.check(h.serve(func() {
		older = capture(h.t, dir)
		for _, writer := range []string{"b", "c", "d"} {
			h.writeEverywhere(writer, 10)
		}
		h.checkAnswers("before any harm")
	}))
	killed = capture(h.t, dir)
	h.stop(0)
	return older, killed, capture(h.t, dir)
}

// checkAnswers reads every space through the first node.
func (h *household) checkAnswers(when string) {
	for _, name := range h.spaces {
		records, err := h.AllRecords(h.ctx, name, "inspections", 1)
		if got := ids(records); err != nil || !slices.Equal(got, h.written) {
			h.t.Fatalf("%s: %s has %d of %d records, and the error is %v", when, name, len(got), len(h.written), err)
		}
	}
}

// checkReplicas compares the first node's own replicas with the second's. A read would show a bad one
// only while it leads.
func (h *household) checkReplicas(when string) {
	n := h.nodes[0]
	for _, name := range h.spaces {
		h.eventually(func() error {
			own, ownErr := scrub.Ask(h.ctx, n.Cluster, h.configs[0].Cluster.Advertise, n.Shards.Of(name), name)
			sound, soundErr := scrub.Ask(h.ctx, n.Cluster, h.configs[1].Cluster.Advertise, n.Shards.Of(name), name)
			if err := errors.Join(ownErr, soundErr); err != nil || own.Head != sound.Head {
				return fmt.Errorf("%s: %s ends at %d, not at %d, and the error is %v", when, name, own.Head, sound.Head, err)
			}
			if own != sound {
				h.t.Fatalf("%s: the replica of %s holds other records", when, name)
			}
			return nil
		})
	}
}

// twin returns another household, with copies of the disks of this one, which has stopped. All but its
// first node are running.
func (h *household) twin(t *testing.T) *household {
	twin := newHousehold(t, len(h.nodes))
	twin.written = h.written
	for i := 1; i < len(h.nodes); i++ {
		capture(t, h.configs[i].Cluster.Dir).install(t, twin.configs[i].Cluster.Dir)
		twin.check(twin.start(i))
	}
	return twin
}

func (h *household) recoverFrom(files image, harms []harm) {
	when := describe(harms)
	files.with(harms...).install(h.t, h.configs[0].Cluster.Dir)
	defer h.stop(0)
	err := h.start(0)
	if err == nil {
		err = h.serve(func() { h.checkAnswers(when); h.checkReplicas(when) })
	}
	if err != nil {
		h.t.Errorf("%s: %v", when, err)
	}
}

func TestOneNodeOfThreeRecoversFromHarmToAnyFile(t *testing.T) {
	t.Parallel()
	const twins = 8 // a case mostly waits for elections, so several run at once on any machine
	h := newHousehold(t, 3)
	older, killed, stopped := h.live()
	h.stop(1)
	h.stop(2)
	images := []image{stopped}
	if *exhaustive {
		images = append(images, killed)
	}
	for _, files := range images {
		all := cases(files.harms(older))
		t.Logf("%d cases", len(all))
		var running sync.WaitGroup
		for first := range twins {
			running.Go(func() {
				t.Run("twin", func(t *testing.T) {
					twin := h.twin(t)
					for i := first; i < len(all); i += twins {
						twin.recoverFrom(files, all[i])
					}
				})
			})
		}
		running.Wait()
	}
}

// Older copies are left out here: with enough of them the directory is simply an older one, and a node
// with no peers has nobody to tell it so.
func TestASingleNodeServesEverythingOrStopsAfterHarmToAnyFile(t *testing.T) {
	t.Parallel()
	h := newHousehold(t, 1)
	_, killed, stopped := h.live()
	for _, files := range []image{killed, stopped} {
		all := cases(files.harms(nil))
		for _, byKind := range []string{deleted, emptied, halved} { // and all the files of one extension together
			together := map[string][]harm{}
			for _, one := range files.harms(nil) {
				if extension := filepath.Ext(one.path); one.how == byKind && extension != "" {
					together[extension] = append(together[extension], one)
				}
			}
			all = slices.AppendSeq(all, maps.Values(together))
		}
		stops := 0
		for _, harms := range all {
			when := describe(harms)
			files.with(harms...).install(t, h.configs[0].Cluster.Dir)
			// A node that stops must not serve what is left when its supervisor starts it again.
			for range 2 {
				if h.start(0) == nil && h.serve(func() { h.checkAnswers(when) }) == nil {
					h.stop(0)
					break
				}
				h.stop(0)
				stops++
			}
		}
		t.Logf("%d cases, %d starts refused", len(all), stops)
	}
}
