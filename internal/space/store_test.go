package space

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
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
