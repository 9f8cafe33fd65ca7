package store

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

const crew = "north:crew-12"

// A rig is one shard on a disk in memory.
type rig struct {
	*Shard
	t *testing.T
}

func startRig(t *testing.T, config Config) *rig {
	config.Dir, config.CacheBytes = "state", 1<<20
	if config.FS == nil {
		config.FS = vfs.NewCrashableMem()
	}
	r := &rig{must.Get(must.Get(Open(config)).Shard(7)), t}
	t.Cleanup(func() {
		r.Close()
		r.check(r.store.Close())
	})
	return r
}

func (r *rig) check(err error) {
	r.t.Helper()
	must.Do(r.t, err)
}

func (r *rig) restore(stream io.Reader) error { return r.Restore(stream, func() {}) }

// install installs a transaction on the present revision of its space.
func (r *rig) install(t command.Transaction) {
	r.t.Helper()
	t.Revision = must.Get(r.Header(t.Space)).Revision
	checked, isCurrent, err := r.Check(&t)
	if !isCurrent {
		r.t.Fatalf("the transaction cannot be installed: %v", err)
	}
	r.Install(r.Applied()+1, []Checked{checked})
}

func (r *rig) put(space, key, value string) {
	r.install(command.Transaction{Space: space, Rows: []command.Row{{Key: key, Value: value}}})
}

func (r *rig) allRows() map[string]string {
	rows, snapshot := map[string]string{}, r.Snapshot()
	for k, stored := range snapshot.scan(shardKey(r.id, 0)[:4], nil) {
		rows[string(k)] = string(stored)
	}
	r.check(snapshot.Close())
	return rows
}

// noise returns letters that do not compress well.
func noise(seed uint64, size int) string {
	random, b := rand.New(rand.NewPCG(seed, 0)), make([]byte, size)
	for i := range b {
		b[i] = 'a' + byte(random.IntN(26))
	}
	return string(b)
}
