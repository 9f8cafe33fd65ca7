package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestTheCacheHasItsSizeWhateverTheWriteBuffersTake(t *testing.T) {
	r := startRig(t, Config{})
	db, size := r.store.db, r.store.config.CacheBytes
	const rows, rowBytes = 1000, 16 << 10
	for i := range uint64(rows) {
		r.check(db.Set(append(shardKey(r.id, KindLast), Number(i)...), []byte(strings.Repeat("x", rowBytes)), pebble.NoSync))
	}
	r.check(db.Flush())
	cached := func() int64 {
		for i := range uint64(rows) {
			_, _, err := r.store.get(append(shardKey(r.id, KindLast), Number(i)...))
			must.Do(t, err)
		}
		return db.Metrics().BlockCache.Size
	}
	if buffers := db.Metrics().MemTable; int64(buffers.Size+buffers.ZombieSize) < 2*size {
		t.Fatalf("the write buffers are too small to matter: %+v", buffers)
	}
	r.store.cache.balance(db.Metrics())
	if got := cached(); got < size/2 || got > 2*size {
		t.Errorf("a cache of %d bytes holds %d", size, got)
	}
}
