package space

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/wire"
)

func TestAShardsRecordsHaveTablesOfTheirOwnUnlessShardsAreMany(t *testing.T) {
	for shards, want := range map[uint32][]string{maxSplitShards: {"al", "rr", "ww"}, maxSplitShards + 1: {"aw"}} {
		r := startRig(t, fernhollow())
		for shard := range shards - 1 {
			must.Get(r.store.Machine(r.shard + 1 + shard).Open())
		}
		r.submit(tablet, r.run(1, 1, create("a")))
		must.Get(r.fold(crew))
		must.Do(t, r.store.db.Flush())

		var got []string // the first and last kind in each table
		for _, table := range slices.Concat(must.Get(r.store.db.SSTables())...) {
			got = append(got, string([]byte{table.Smallest.UserKey[4], table.Largest.UserKey[4]}))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("with %d shards the tables span %q, want %q", shards, got, want)
		}
	}
}

// Such a key would outlive its shard, and one with no kind would stop the node at each compaction.
func TestATransferWithAKeyOutsideTheShardsSpanIsRefused(t *testing.T) {
	r := startRig(t, fernhollow())
	for _, k := range []key{shardKey(r.shard, 0)[:4], shardKey(r.shard, 0xff)} {
		stream := append(wire.AppendString(wire.AppendString(nil, string(k)), "value"), 0)
		stream = binary.BigEndian.AppendUint32(stream, crc32.Checksum(stream, castagnoli))
		if r.Restore(bytes.NewReader(stream)) == nil {
			t.Errorf("the key %x was taken", k)
		}
	}
}

func TestAStoreFromWhichAShardCannotBeCutIsDamagedAtItsNextOpen(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	s := must.Get(Open(config))
	for shard := range uint32(3) { // none is open, so they share a table
		must.Do(t, s.db.Set(shardKey(shard, kindApplied), []byte{1}, nil))
	}
	must.Do(t, errors.Join(s.db.Flush(), s.Close()))
	table := must.Get(filepath.Glob(filepath.Join(config.Dir, "*.sst")))[0]
	content := must.Get(os.ReadFile(table))
	content[bytes.Index(content, []byte("rocksdb."))] ^= 1 // among the properties, without which it cannot be opened
	must.Do(t, os.WriteFile(table, content, 0o600))

	s = must.Get(Open(config))
	if s.Discard(1) == nil {
		t.Fatal("the damage did not matter")
	}
	must.Do(t, s.Close())
	if _, err := Open(config); !errors.Is(err, cluster.ErrCorrupt) {
		t.Errorf("it opens with %v, and would fail in the same way again", err)
	}
}
