package space

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const crew = "north:crew-12"

// failer is the part of testing.T that rapid.T has too.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func fernhollow() *schema.Catalog {
	return must.Get(migration.Catalog("../../../examples/fernhollow/migrations"))
}

// A rig is one replica on a disk in memory, with the log of commands that it has been given.
type rig struct {
	t      failer
	config Config
	store  *Store
	*machine
	log  []cluster.Entry
	next map[Writer]uint64 // the last number that [rig.write] has used
	// between, if it is set, is called after each call of Apply.
	between func()
}

type deaf struct{}

func (deaf) Appended(uint32, string, []byte) {}
func (deaf) Skipped(uint32)                  {}
func (deaf) Evolved(*lens.Translator)        {}
func (deaf) Corrupt(uint32)                  {}

func newRig(t failer, catalog *schema.Catalog, config Config) *rig {
	config.Dir, config.FS, config.Observer, config.CacheBytes = "state", vfs.NewCrashableMem(), deaf{}, cmp.Or(config.CacheBytes, 1<<20)
	config.Reads, config.Stepped = append(config.Reads, Measure, Expiry, ReadExcerpts, Prepare, ReadHeld, ReadDelivery, ReadStays, ReadWritten, ReadMarks, SearchDrafts), true
	config.Uncontained = true
	r := &rig{t: t, config: config, next: map[Writer]uint64{}}
	r.open()
	r.publish(catalog)
	return r
}

func startRig(t *testing.T, catalog *schema.Catalog) *rig {
	r := newRig(t, catalog, Config{})
	t.Cleanup(r.close)
	return r
}

// open opens the disk and replays the commands that it lacks, as Raft would.
func (r *rig) open() {
	r.store = must.Get(Open(r.config))
	r.machine = r.store.Machine(7).(*machine)
	if applied := must.Get(r.Open()); applied < uint64(len(r.log)) {
		r.check(r.Apply(r.log[applied:]))
	}
}

func (r *rig) close() {
	r.check(r.Close())
	r.check(r.store.Close())
}

func (r *rig) check(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatalf("%v", err)
	}
}

// crash loses every write that was not synced.
func (r *rig) crash() {
	survivor := r.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	r.close()
	r.config.FS = survivor
	r.open()
}

// transferred returns the replica as it would be sent to another.
func (r *rig) transferred() *bytes.Buffer {
	var stream bytes.Buffer
	snapshot := must.Get(r.Snapshot())
	must.Get(snapshot.WriteTo(&stream))
	r.check(snapshot.Close())
	return &stream
}

func (r *rig) publish(catalog *schema.Catalog) {
	for _, entry := range catalog.Entries() {
		r.execute(must.Get(CatalogCommand(entry)))
	}
}

// execute applies commands in one call, and returns the result of the last.
func (r *rig) execute(commands ...[]byte) Result {
	first := len(r.log)
	for _, command := range commands {
		r.log = append(r.log, cluster.Entry{Index: uint64(len(r.log) + 1), Command: command})
	}
	r.check(r.Apply(r.log[first:]))
	result := must.Get(DecodeResult(r.log[len(r.log)-1].Result))
	if r.between != nil {
		r.between()
	}
	return result
}

func (r *rig) submit(w Writer, runs ...Run) Result {
	for i := range runs {
		runs[i].Launch = w.Launch
	}
	return r.execute((&Batch{Subject: w.Subject, Author: w.Author, Caller: runs[0].Version, Runs: runs}).Command())
}

// run makes a run of one-op edits to crew.
func (r *rig) run(seq uint64, version uint32, ops ...lens.NamedOp) Run {
	var bodies []string
	for _, op := range ops {
		edit := wire.Edit{Ops: must.Get(r.translator.Load().Resolve(version, []lens.NamedOp{op}))}
		bodies = append(bodies, string(edit.Append(nil)))
	}
	return Run{Space: crew, Seq: seq, Version: version, Edits: wire.MakeEdits(bodies...)}
}

func (r *rig) view(space string, f func(*View)) {
	r.check(r.read(func(reader *Reader) error {
		f(reader.Space(space))
		return nil
	}))
}

// steps does all the background work that is due.
func (r *rig) steps() {
	for must.Get(r.store.Step()) {
	}
}

// tend rewrites a space, whether or not any work is due.
func (r *rig) tend(space string, work func(*rewrite)) header {
	r.writeBack()
	h := must.Get(r.rewrite(space, work))
	r.store.upkeep.mu.Lock()
	defer r.store.upkeep.mu.Unlock()
	r.store.upkeep.update(r.store.upkeep.tend(spaceID{r.machine, space}), h)
	return h
}

// sealEach seals every loose entry, in segments as small as they come.
func sealEach(w *rewrite) {
	w.config = &Config{LogBytes: 1}
	w.seal()
}

// foldSealed is one commit of a fold of all that is sealed.
func foldSealed(w *rewrite) { w.foldTo(w.sealedWeight) }

// fold folds a space through its head.
func (r *rig) fold(space string) {
	var head uint64
	r.view(space, func(v *View) { head = v.head })
	for r.tend(space, sealEach).sealed < head {
	}
	for r.tend(space, foldSealed).folded < head {
	}
}

func (r *rig) foldAll() { r.fold(crew) }

func (r *rig) sealAll() {
	for r.tend(crew, sealEach).sealed < r.head() {
	}
}

func op(kind, collection, id string, set map[string]any) lens.NamedOp {
	return lens.NamedOp{Op: kind, Collection: collection, ID: id, Set: set}
}

func create(id string) lens.NamedOp {
	return op("create", "inspections", id, map[string]any{"title": id})
}

func note(id, text string) lens.NamedOp {
	return op("update", "inspections", id, map[string]any{"notes": text})
}
