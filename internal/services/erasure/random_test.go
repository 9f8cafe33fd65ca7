package erasure_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random test")
	seeds     = flag.Uint64("seeds", 4, "how many seeds it tries")
)

const patience = 15 * time.Second

// scanTries bounds how often a scan of the node's files begins again because one has been replaced under it. Such a scan has seen nothing.
const scanTries = 20

var (
	spaces   = []string{"north:a", "south:b", "east:c"}
	versions = []string{
		`{create: jobs, fields: {title: string, notes: {type: string, merge: text}, secret: string, scan: file,
			parts: {type: array, of: {name: string}}, visits: {type: list, of: {who: string}}}},
		 {create: bills, fields: {job: {type: ref, to: jobs, on_delete: cascade}, title: string}}`,
		`{remove: jobs.secret}`,
	}
)

type fields = map[string]any

// A job is doomed from its birth or never, so each of its values can say whether it must go.
type job struct {
	id, home           string
	isDoomed, isErased bool
}

type tablet struct {
	*client.Client
	dir     string
	storage *client.File
	spaces  []string
	uploads []upload
}

// An upload is a file that goes to the server once the edit which names it has been sent.
type upload struct {
	job            *job
	space, content string
}

// A world is a cluster, which a restore may replace, and some tablets.
type world struct {
	*testing.T
	*admin.Client
	random     *rand.Rand
	migrations string
	catalog    *schema.Catalog
	version    uint32 // of the tablets' app
	logBytes   int64
	dirs       []string // of the present cluster
	backup     string

	tablets []*tablet
	jobs    []*job
	count   int
	kept    []string
	stored  []upload // of the jobs that are kept
}

func pick[T any](w *world, all []T) T { return all[w.random.IntN(len(all))] }

func (w *world) startCluster(migrations []migration.File) {
	w.dirs = []string{w.TempDir()}
	n := nodetest.Start(w.T, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations, config.LogBytes, config.EraseWithin = 1+w.random.IntN(3), migrations, w.logBytes, 4*time.Second
		config.Files.Store, w.dirs = filestore.Dir{Path: w.dirs[0]}, append(w.dirs, config.Cluster.Dir)
	})[0]
	w.Client = admin.New(n.URL, "")
}

// launch starts every tablet's app afresh.
func (w *world) launch() {
	for _, t := range w.tablets {
		if t.Client != nil {
			must.Do(w.T, t.Close())
		}
		t.Client = must.Get(client.Open(client.Config{
			Network: session.Network{URLs: w.URLs}, Bundle: w.catalog.Bundle(w.version), Storage: t.storage, Spaces: t.spaces, Offline: true,
		}))
	}
}

func (w *world) mark(isDoomed bool) string {
	if w.count++; isDoomed {
		return fmt.Sprintf("gone-%d.", w.count)
	}
	w.kept = append(w.kept, fmt.Sprintf("kept-%d.", w.count))
	return w.kept[len(w.kept)-1]
}

func hashOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

// change returns one op on a job, or below it.
func (w *world) change(t *tablet, space string, j *job) lens.NamedOp {
	op := lens.NamedOp{Op: "update", Collection: "jobs", ID: j.id}
	switch kind := w.random.IntN(7); {
	case kind == 0:
		return lens.NamedOp{Op: "create", Collection: "jobs.visits", Set: fields{"who": w.mark(j.isDoomed)}, ID: fmt.Sprint("v", w.count), Parent: j.id}
	case kind == 1:
		return lens.NamedOp{Op: "create", Collection: "bills", Set: fields{"job": j.id, "title": w.mark(j.isDoomed)}, ID: fmt.Sprint("b", w.count)}
	case kind == 2:
		op.Set = fields{"parts": []any{fields{"name": w.mark(j.isDoomed)}}}
	case kind == 3 && w.version == 1:
		op.Set = fields{"secret": w.mark(true), "title": w.mark(j.isDoomed)}
	case kind == 4:
		content := "Scan of " + w.mark(true)
		if !j.isDoomed {
			content = fmt.Sprint("Scan ", w.count)
		}
		op.Set, t.uploads = fields{"scan": fmt.Sprintf("sha256:%s:%d:", hashOf(content), len(content))}, append(t.uploads, upload{job: j, space: space, content: content})
	default:
		op.Set = fields{pick(w, []string{"title", "notes"}): w.mark(j.isDoomed)}
	}
	return op
}

func (w *world) edit(t *tablet) {
	name := pick(w, t.spaces)
	space := t.Space(name)
	shown := slices.DeleteFunc(slices.Clone(w.jobs), func(j *job) bool { doc, _ := space.Get("jobs", j.id); return doc == nil })
	if len(shown) == 0 || w.random.IntN(6) == 0 {
		j := &job{id: fmt.Sprint("j", len(w.jobs)), home: name, isDoomed: w.random.IntN(2) == 0}
		w.jobs = append(w.jobs, j)
		w.T.Log("create", slices.Index(w.tablets, t), name, j.id, w.count+1)
		must.Get(space.Create("jobs", j.id, fields{"title": w.mark(j.isDoomed)}))
		return
	}
	w.random.Shuffle(len(shown), func(a, b int) { shown[a], shown[b] = shown[b], shown[a] })
	var ops []lens.NamedOp
	for _, j := range shown[:min(len(shown), 1+w.random.IntN(2))] {
		ops = append(ops, w.change(t, name, j))
	}
	w.T.Log("edit", slices.Index(w.tablets, t), name, ops)
	must.Get(space.Edit(ops...))
}

func (w *world) sync(t *tablet) {
	t.Connect()
	must.Do(w.T, t.Sync(w.Context()))
	t.Disconnect()
	for _, u := range t.uploads {
		if !u.job.isErased { // or else the tablet has dropped the file with its edit
			w.send(u)
		}
		if !u.job.isDoomed {
			w.stored = append(w.stored, u)
		}
	}
	t.uploads = nil
}

func (w *world) send(u upload) {
	must.Do(w.T, must.Get(http.Post(w.URLs[0]+"/v1/spaces/"+u.space+"/files/"+hashOf(u.content)+"/upload", "", strings.NewReader(u.content))).Body.Close())
}

// placeOf returns the space that shows a job, with the job, or "".
func (w *world) placeOf(j *job) (string, model.Document) {
	for _, space := range spaces {
		if doc, err := admin.Get[model.Document](w.Context(), w.Client, "/v1/spaces/"+space+"/records/jobs/"+j.id+"?version=2"); err == nil {
			return space, doc
		}
	}
	return "", nil
}

func (w *world) move(j *job) {
	from, _ := w.placeOf(j)
	if to := pick(w, spaces); from != "" && to != from {
		w.T.Log("move", j.id, from, to)
		must.Get(w.Move(w.Context(), from, "jobs", j.id, 2, to))
	}
}

func (w *world) erase(j *job) {
	if j.isDoomed && !j.isErased {
		w.T.Log("erase", j.id)
		j.isErased = true
		must.Get(w.EraseRecord(w.Context(), j.home, "jobs", j.id, 2, model.Erase{Reserve: true, Now: true}))
	}
}

func (w *world) backUp() {
	w.T.Log("back up")
	w.backup = w.TempDir()
	must.Get(backup.Take(w.Context(), w.Client, w.backup, func(backup.Progress) {}))
}

func (w *world) restore() {
	w.T.Log("restore")
	b := must.Get(backup.Open(w.backup))
	must.Do(w.T, b.LearnFromCluster(w.Context(), w.Client))
	w.startCluster(nil)
	must.Do(w.T, b.Restore(w.Context(), w.Client, func(backup.Progress) {}))
	if failures := cli.EraseAgain(w.Context(), w.Client, must.Get(b.Unerased(w.Context(), w.Client))); len(failures) > 0 {
		w.Fatal(failures)
	}
	w.launch()
	for _, u := range w.stored {
		w.send(u)
	}
}

func (w *world) eraseField() {
	if w.version == 1 {
		w.T.Log("erase the field")
		w.version = 2
		w.launch()
		must.Get(w.Retire(w.Context(), 1))
		w.backUp()
		must.Get(w.EraseField(w.Context(), model.EraseField{Version: 1, Field: "jobs.secret"}))
	}
}

func (w *world) step() {
	switch t, roll := pick(w, w.tablets), w.random.IntN(100); {
	case roll < 55 || len(w.jobs) == 0:
		w.edit(t)
	case roll < 72:
		w.T.Log("sync", slices.Index(w.tablets, t))
		w.sync(t)
	case roll < 87:
		w.move(pick(w, w.jobs))
	case roll < 94:
		w.erase(pick(w, w.jobs))
	case roll < 97:
		w.backUp()
	case roll < 99:
		w.restore()
	default:
		w.eraseField()
	}
}

// check returns what is wrong with the bytes of the cluster or of any tablet, or "".
func (w *world) check() string {
	isGone := func(mark string) bool { return strings.HasPrefix(mark, "gone") }
	for i, t := range w.tablets {
		w.sync(t)
		if marks := must.Get(nodetest.Marks(t.dir)); slices.ContainsFunc(marks, isGone) {
			return fmt.Sprintf("tablet %d has %v", i, slices.DeleteFunc(marks, func(mark string) bool { return !isGone(mark) }))
		}
	}
	marks, err := nodetest.Marks(w.dirs...)
	for try := 1; try < scanTries && errors.Is(err, fs.ErrNotExist); try++ {
		marks, err = nodetest.Marks(w.dirs...)
	}
	lacking := slices.DeleteFunc(slices.Clone(w.kept), func(mark string) bool { return slices.Contains(marks, mark) })
	if left := slices.DeleteFunc(marks, func(mark string) bool { return !isGone(mark) }); err != nil || len(left)+len(lacking) > 0 {
		return fmt.Sprintf("the cluster has %v, and lacks %v (%v)", left, lacking, err)
	}
	return ""
}

// hasScans checks that each job that is kept can be read with its file, wherever it has gone.
func (w *world) hasScans() {
	for _, j := range w.jobs {
		space, doc := w.placeOf(j)
		if (space == "") != j.isDoomed {
			w.Errorf("%+v is in %q", j, space)
		} else if ref, ok := schema.ParseFileRef(fmt.Sprint(doc["scan"])); ok {
			response := must.Get(http.Get(w.URLs[0] + "/v1/spaces/" + space + "/files/" + ref.Hash))
			if content := must.Get(io.ReadAll(response.Body)); hashOf(string(content)) != ref.Hash {
				w.Errorf("the scan of %s in %s is %s", j.id, space, content)
			}
			must.Do(w.T, response.Body.Close())
		}
	}
}

// settle waits until nothing is wrong.
func (w *world) settle() {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if problem := w.check(); problem == "" {
			break
		} else if time.Now().After(deadline) {
			w.Fatal(problem)
		}
	}
}

// newWorld starts an empty cluster, and backs it up.
func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), migrations: t.TempDir(), version: 1, logBytes: int64(seed % 2)}
	for i, steps := range versions {
		must.Do(t, os.WriteFile(filepath.Join(w.migrations, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps), 0o600))
	}
	w.catalog = must.Get(migration.Catalog(w.migrations))
	w.startCluster(must.Get(migration.Load(w.migrations)))
	for _, followed := range [][]string{spaces[:1], spaces[:2], spaces[1:], spaces[2:]} {
		each := &tablet{dir: t.TempDir(), spaces: followed}
		each.storage = must.Get(client.OpenFile(filepath.Join(each.dir, "device.db")))
		t.Cleanup(func() { each.Close(); each.storage.Close() })
		w.tablets = append(w.tablets, each)
	}
	w.launch()
	w.backUp()
	return w
}

func TestAnErasureTakesAnEditThatWasRejectedBeforeItsRecordWasMadeAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	ana, bo := w.tablets[0], w.tablets[1]
	must.Get(bo.Space(spaces[0]).Create("jobs", "j", fields{"title": w.mark(true)}))
	w.sync(bo)
	w.sync(ana)
	must.Get(ana.Space(spaces[0]).Update("jobs", "j", fields{"notes": w.mark(true)}))
	w.restore()
	if w.sync(ana); len(ana.Rejected()) != 1 {
		t.Fatalf("her rejected edits are %v", ana.Rejected())
	}
	w.sync(bo)
	w.erase(&job{id: "j", home: spaces[0], isDoomed: true})
	w.settle()
}

func TestErasuresAmongLateEditsMovesAndRestoresLeaveExactlyTheOtherValues(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for range 200 {
				w.step()
			}
			for _, j := range w.jobs {
				w.erase(j)
			}
			w.eraseField()
			w.settle()
			w.hasScans()
		})
	}
}
