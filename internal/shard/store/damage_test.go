package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// Each of three shards has so many keys of each of three kinds, which fill a few blocks.
const filledKeys = 20

var filledKinds = []byte{'A', KindLog, KindLast}

// alarm hears of damage.
type alarm struct {
	shards chan uint32
}

func (a alarm) Corrupt(shard uint32) {
	select {
	case a.shards <- shard:
	default:
	}
}

func (a alarm) await(t *testing.T) uint32 {
	t.Helper()
	select {
	case shard := <-a.shards:
		return shard
	case <-time.After(time.Minute):
		t.Fatal("no damage was reported")
		return 0
	}
}

func openOn(files vfs.FS) (*Store, alarm, error) {
	heard := alarm{shards: make(chan uint32, 1)}
	s, err := Open(Config{Dir: "state", FS: files, Corrupt: heard.Corrupt, CacheBytes: 1 << 20})
	return s, heard, err
}

func fill(t *testing.T, db *pebble.DB) {
	for shard := range uint32(3) {
		for _, kind := range filledKinds {
			for i := range uint64(filledKeys) {
				must.Do(t, db.Set(append(shardKey(shard, kind), Number(i)...), bytes.Repeat([]byte{'0' + byte(shard)}, 600), pebble.NoSync))
			}
		}
	}
	must.Do(t, db.Flush())
}

// filled returns a disk whose shards were flushed together, as at a restart.
func filled(t *testing.T) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	s, _, err := openOn(files)
	must.Do(t, err)
	fill(t, s.db)
	must.Do(t, s.Close())
	return files
}

// tableOfShardOne returns the path and the content of the table with that shard's keys.
func tableOfShardOne(files vfs.FS) (string, []byte) {
	for _, name := range must.Get(files.List("state")) {
		if strings.HasSuffix(name, ".sst") {
			content := must.Get(io.ReadAll(must.Get(files.Open("state/" + name))))
			if bytes.Contains(content, []byte("1111111111")) {
				return "state/" + name, content
			}
		}
	}
	panic("shard 1 has no table")
}

// damaged returns a copy of a disk, with a change to the table of shard 1.
func damaged(t *testing.T, disk *vfs.MemFS, change func([]byte) []byte) *vfs.MemFS {
	files := disk.CrashClone(vfs.CrashCloneCfg{})
	path, content := tableOfShardOne(files)
	must.Do(t, files.Remove(path))
	if content = change(content); content != nil {
		must.Get(must.Get(files.Create(path, vfs.WriteCategoryUnspecified)).Write(content))
	}
	return files
}

func flipAt(i int) func([]byte) []byte {
	return func(content []byte) []byte { content[i] ^= 1 << (i % 8); return content }
}

// countKeys returns how many keys each shard has. Reading them must not fail.
func countKeys(t *testing.T, s *Store) (counts [3]int) {
	t.Helper()
	it := must.Get(s.db.NewIter(nil))
	for it.First(); it.Valid(); it.Next() {
		counts[shardOf(it.Key())]++
	}
	must.Do(t, it.Close())
	return counts
}

var withoutShardOne = [3]int{len(filledKinds) * filledKeys, 0, len(filledKinds) * filledKeys}

func TestNoTableHasKeysOfTwoShards(t *testing.T) {
	for _, open := range []uint32{0, 3, maxSplitShards + 1} {
		s, _, err := openOn(vfs.NewMem())
		must.Do(t, err)
		for shard := range open {
			must.Get(s.Shard(shard))
		}
		check := func(after string) {
			if shared := must.Get(s.tables(func(first, last uint32) bool { return first != last })); len(shared) > 0 {
				t.Errorf("with %d shards open, %d tables are shared after %s", open, len(shared), after)
			}
		}
		fill(t, s.db)
		for shard := range uint32(3) { // a table's bounds include what it deletes
			digests := shardKey(shard, 'B')
			must.Do(t, s.db.DeleteRange(digests, digests.end(), pebble.NoSync))
		}
		fill(t, s.db)
		check("a flush")
		must.Do(t, s.db.Compact(t.Context(), shardSpan(0).Start, shardSpan(2).End, false))
		check("a compaction")
		must.Do(t, s.Close())
	}
}

func TestDamageAnywhereInATableIsFoundUnreadAndCostsOneShard(t *testing.T) {
	disk := filled(t)
	_, table := tableOfShardOne(disk)
	// The steps shrink towards the end, where the small blocks are: filter, index, properties and footer.
	for back := 1; back <= len(table); back += 1 + back/2 {
		s, heard, err := openOn(damaged(t, disk, flipAt(len(table)-back)))
		must.Do(t, err)
		if m, err := s.Shard(1); !errors.Is(err, cluster.ErrCorrupt) {
			must.Do(t, err)
			if shard := heard.await(t); shard != 1 {
				t.Fatalf("shard %d was reported", shard)
			}
			m.Close()
		}
		if back%2 == 0 { // a shard with unflushed keys is cut out later, by the flush
			must.Do(t, s.db.Set(shardKey(1, kindFact), []byte{1}, pebble.NoSync))
		}
		must.Do(t, errors.Join(s.Discard(1), s.db.Flush()))
		if got := countKeys(t, s); got != withoutShardOne {
			t.Errorf("with damage %d bytes from the end, the shards are left with %v keys", back, got)
		}
		must.Do(t, s.Close())
	}
}

func TestDamageCannotBeMetInATightLoop(t *testing.T) {
	disk := filled(t)
	_, table := tableOfShardOne(disk)
	s, _, err := openOn(damaged(t, disk, flipAt(len(table)-1)))
	must.Do(t, err)
	defer s.Close()
	began := time.Now()
	_, _, err = s.db.Get(append(shardKey(1, KindLog), Number(0)...))
	if took := time.Since(began); !pebble.IsCorruptionError(err) || took < damagePause {
		t.Errorf("a read came back after %v, with %v", took, err)
	}
}

func TestAScrubTakesOnlyAnUnreadableSectorForDamage(t *testing.T) {
	disk := filled(t)
	path, _ := tableOfShardOne(disk)
	for errno, want := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		s, _, err := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == path {
				return errno
			}
			return nil
		})))
		must.Do(t, err)
		if err := s.checkShard(t.Context(), 1); err == nil || isBadBlock(err) != want {
			t.Errorf("reads fail with %q, and the scrub makes of it %v", errno, err)
		}
		must.Do(t, s.Close())
	}
}

func TestAReadTakesAnUnreadableSectorForDamage(t *testing.T) {
	for errno, want := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		if err := classify(fmt.Errorf("read 1.sst: %w", errno)); errors.Is(err, cluster.ErrCorrupt) != want {
			t.Errorf("a read fails with %q, and the cluster is told %v", errno, err)
		}
	}
}

func TestAStoreWithATableCutShortOrMissingIsDamaged(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"cut short": func(content []byte) []byte { return content[:100] },
		"missing":   func([]byte) []byte { return nil },
	} {
		if _, _, err := openOn(damaged(t, filled(t), change)); !errors.Is(err, cluster.ErrCorrupt) {
			t.Errorf("with a table %s, the error is %v", name, err)
		}
	}
}

func TestAStoreThatIsInUseIsNotDamaged(t *testing.T) {
	files := vfs.NewMem()
	s, _, err := openOn(files)
	must.Do(t, err)
	defer s.Close()
	if _, _, err := openOn(files); err == nil || errors.Is(err, cluster.ErrCorrupt) {
		t.Errorf("the error is %v", err)
	}
}

func TestADiscardedShardLeavesNoTableForTheScrubOfItsSuccessor(t *testing.T) {
	s, _, err := openOn(filled(t))
	must.Do(t, err)
	defer s.Close()
	must.Do(t, s.db.Set(shardKey(1, KindLog), []byte("unflushed"), pebble.NoSync))
	must.Do(t, s.Discard(1))
	if left := must.Get(s.tablesOf(1)); len(left) > 0 {
		t.Errorf("%d tables are left", len(left))
	}
}

func TestATableThatIsCutShortWhileItIsOpenIsDamaged(t *testing.T) {
	disk := filled(t)
	path, _ := tableOfShardOne(disk)
	var isCut atomic.Bool
	s, _, err := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == path && isCut.Load() {
			return io.EOF
		}
		return nil
	})))
	must.Do(t, err)
	defer s.Close()
	isCut.Store(true)
	if _, _, err := s.db.Get(append(shardKey(1, KindLog), Number(0)...)); !errors.Is(classify(err), cluster.ErrCorrupt) {
		t.Errorf("a read fails with %v", err)
	}
}
