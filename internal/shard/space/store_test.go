package space

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAShardsRecordsHaveTablesOfTheirOwnUnlessShardsAreMany(t *testing.T) {
	for shards, want := range map[uint32][]string{maxSplitShards: {"Mw", "yz", "||", "~~"}, maxSplitShards + 1: {"M~"}} {
		r := startRig(t, fernhollow())
		for shard := range shards - 1 {
			must.Get(r.store.Machine(r.shard + 1 + shard).Open())
		}
		r.submit(tablet, r.run(1, 1, create("a")))
		r.fold(crew)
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
