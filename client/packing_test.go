package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const packedRecords = 300

var byTitle = query.Query{OrderBy: []string{"-title"}}

// withManyRecords fills a storage with records that take many pages, and an edit that is pending.
func (w *world) withManyRecords(storage client.Storage) {
	office, theirs := w.open(w.config(1, client.NewMemory()))
	var ops []lens.NamedOp
	for i := range packedRecords {
		set := fields{"title": fmt.Sprintf("Valve %03d", i), "notes": strings.Repeat("n", 500)}
		ops = append(ops, lens.NamedOp{Op: "create", Collection: inspections, ID: fmt.Sprint(i), Set: set})
	}
	must.Get(theirs.Edit(ops...))
	c, s := w.open(w.config(1, storage))
	w.sync(office, c)
	must.Get(s.Update(inspections, "7", fields{"title": "Well"}))
	w.showsAll(s)
	must.Do(w, c.Close())
}

func (w *world) showsAll(s *client.Space) {
	w.Helper()
	if ids := idsOf(must.Get(s.Find(inspections, byTitle))); len(ids) != packedRecords || ids[0] != "7" || ids[1] != "299" {
		w.Errorf("it shows %v", ids)
	}
}

type countingFile struct {
	*client.File
	pages int
}

func (f *countingFile) Page(key string) ([]byte, error) {
	f.pages++
	return f.File.Page(key)
}

func TestALaunchReadsOnlyThePagesThatItShows(t *testing.T) {
	t.Parallel()
	w, file := &world{t, t.Context(), startNode(t), "north:crew"}, must.Get(client.OpenFile(filepath.Join(t.TempDir(), "device.db")))
	t.Cleanup(func() { file.Close() })
	w.withManyRecords(file)
	counted, page := &countingFile{File: file}, byTitle
	_, s := w.open(w.config(1, counted))
	page.Limit = 3
	if ids := idsOf(must.Get(s.Find(inspections, page))); fmt.Sprint(ids) != "[7 299 298]" || counted.pages > 6 || has(must.Get(file.LoadUnpaged()), "record") {
		t.Errorf("it shows %v, and has read %d pages", ids, counted.pages)
	}
}

func TestAPageThatIsLostOrChangedIsReportedAndDownloadedAgain(t *testing.T) {
	t.Parallel()
	w, sound := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	w.withManyRecords(sound)
	for key, value := range must.Get(sound.Load()) {
		if !strings.HasPrefix(key, client.PagePrefix) && !strings.HasPrefix(key, "head/") {
			continue
		}
		storage, harmed := sound.Clone(), bytes.Clone(value)
		if harmed[len(harmed)/2] ^= 1; key[len(key)-1]%2 == 0 && key[0] == 'p' {
			harmed = nil
		}
		must.Do(t, storage.Commit(map[string][]byte{key: harmed}))
		c, s := w.open(w.config(1, storage))
		c.Connect() // so that its feed may have begun
		if must.Get(s.Find(inspections, byTitle)); !errors.Is(c.Damage(), client.ErrDamaged) {
			t.Errorf("damage to %s went unnoticed", key)
		}
		w.sync(c)
		w.showsAll(s)
		must.Do(t, c.Close())
		c, s = w.open(w.config(1, storage))
		w.showsAll(s)
		must.Do(t, c.Damage())
	}
}

// A dying storage takes so many commits, and perhaps the next without saying so.
type dying struct {
	*client.Memory
	commits int
	lands   bool
}

func (s *dying) Commit(writes map[string][]byte) error {
	if s.commits--; s.commits >= 0 {
		return s.Memory.Commit(writes)
	} else if s.commits == -1 && s.lands {
		_ = s.Memory.Commit(writes)
	}
	return syscall.EIO
}

func TestAKillWhileAnOldStorageIsPackedLosesNothing(t *testing.T) {
	w, old := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	restore := client.NeverPack()
	w.withManyRecords(old)
	restore()
	before := must.Get(old.Load())
	if has(before, "page") || !bytes.Contains(before["identity"], []byte(`"format":5`)) {
		t.Fatalf("the storage is not as release 0.3 left it: %s", before["identity"])
	}
	for run := range 6 {
		storage := &dying{old.Clone(), run / 2, run%2 == 1}
		c, s := w.open(w.config(1, storage))
		w.showsAll(s)
		_ = c.Close()
		c, s = w.open(w.config(1, storage.Memory))
		w.showsAll(s)
		must.Do(t, errors.Join(c.Damage(), c.Close()))
		after := must.Get(storage.Load())
		if len(c.Pending()) != 1 || has(after, "record") || !bytes.Contains(after["identity"], []byte(`"format":6`)) {
			t.Errorf("run %d ends with %d edits, and the keys %v", run, len(c.Pending()), maps.Keys(after))
		}
	}
}

func TestASpaceThatIsLeftIsGoneFromPagesAndIndexes(t *testing.T) {
	t.Parallel()
	w, path := &world{t, t.Context(), startNode(t), "north:crew"}, filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	t.Cleanup(func() { file.Close() })
	w.withManyRecords(file)
	c, _ := w.open(w.config(1, file))
	for _, want := range []bool{true, false} {
		if got := bytes.Contains(must.Get(os.ReadFile(path)), []byte("Valve 123")); got != want {
			t.Errorf("whether the file has a title is %v", got)
		}
		must.Do(t, c.Leave(w.space))
	}
}

// A filming storage keeps a copy of itself after each commit.
type filming struct {
	*client.Memory
	frames []*client.Memory
}

func (s *filming) Commit(writes map[string][]byte) error {
	err := s.Memory.Commit(writes)
	s.frames = append(s.frames, s.Clone())
	return err
}

// A stumbling storage fails one commit, which it may make all the same.
type stumbling struct {
	*client.Memory
	commits int
	lands   bool
}

func (s *stumbling) Commit(writes map[string][]byte) error {
	if s.commits--; s.commits != -1 {
		return s.Memory.Commit(writes)
	} else if s.lands {
		_ = s.Memory.Commit(writes)
	}
	return syscall.EIO
}

func TestADownloadThatWritesItsPagesAheadOutlastsAnyFailedCommit(t *testing.T) {
	t.Parallel()
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 2, must.Get(migration.Load(migrations))
	})[0]
	w, before := &world{t, t.Context(), n.URL, "north:crew"}, client.NewMemory()
	w.withManyRecords(before)
	c, _ := w.open(w.config(1, before))
	w.sync(c)
	must.Do(t, errors.Join(n.Fold(w.ctx, w.space), c.DownloadAgain(), c.Close()))
	for run, hasFailed := 0, true; hasFailed; run++ {
		storage := &stumbling{before.Clone(), 1 << 30, run%2 == 1}
		c, s := w.open(w.config(1, storage))
		storage.commits = run / 2
		c.Connect()
		_ = c.Sync(w.ctx) // it may report the failure
		w.sync(c)
		w.showsAll(s)
		must.Do(t, c.Damage())
		_ = c.Close() // so may this
		hasFailed = storage.commits < 0
		c, s = w.open(w.config(1, storage.Memory))
		w.showsAll(s)
		if must.Do(t, errors.Join(c.Damage(), c.Leave(w.space))); has(must.Get(storage.Load()), "page") {
			t.Errorf("in run %d a page has outlasted its space", run)
		}
	}
}

func TestAKillWhileADownloadWritesItsPagesKeepsTheOldOnesAndLeavesNoOthers(t *testing.T) {
	t.Parallel()
	n := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 2, must.Get(migration.Load(migrations))
	})[0]
	w, storage := &world{t, t.Context(), n.URL, "north:crew"}, &filming{Memory: client.NewMemory()}
	w.withManyRecords(storage.Memory)
	c, _ := w.open(w.config(1, storage))
	w.sync(c)
	must.Do(t, errors.Join(n.Fold(w.ctx, w.space), c.DownloadAgain()))
	w.sync(c)
	must.Do(t, c.Close())
	spills := 0
	for _, frame := range storage.frames {
		if has(must.Get(frame.Load()), "spilled") {
			spills++
		}
		c, s := w.open(w.config(1, frame))
		w.showsAll(s)
		must.Do(t, errors.Join(c.Damage(), c.Leave(w.space)))
		if has(must.Get(frame.Load()), "page") {
			t.Error("a page has outlasted its space")
		}
	}
	if spills < 2 {
		t.Errorf("it has written pages ahead %d times", spills)
	}
}
