package node_test

import (
	"bytes"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

// These two spaces are on one shard. Only the first is large enough to have pages.
const pagedSpace, smallSpace, pagedRecords = "depot:paged", "depot:small", 1000

// withDamagedPage returns a running household in which one bit of a page has gone bad on the first node's disk.
func withDamagedPage(t *testing.T, size int) *household {
	h := newHousehold(t, size)
	for i := range h.nodes {
		h.check(h.start(i))
	}
	h.check(h.serve(func() {
		must.Get(h.Publish(h.ctx, must.Get(admin.LoadFiles(migrations))...))
		must.Get(h.Submit(h.ctx, smallSpace, creations("a", 1, rand.Text)))
		must.Get(h.Submit(h.ctx, pagedSpace, creations("a", pagedRecords, func() string { return strings.Repeat(rand.Text(), 20) })))
		localtest.Quiesce(t, h.Client)
	}))
	h.stop(0)
	dir := h.configs[0].Cluster.Dir
	files := capture(t, dir)
	tables := slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(path string) bool { return !strings.HasSuffix(path, ".sst") })
	table := files[slices.MaxFunc(tables, func(a, b string) int { return len(files[a]) - len(files[b]) })]
	const zstdMagic = "\x28\xb5\x2f\xfd" // pages come last in a table
	table[bytes.LastIndex(table, []byte(zstdMagic))+100] ^= 1
	files.install(t, dir)
	h.check(h.start(0))
	return h
}

func TestADamagedPageIsFetchedAgainFromAnotherReplica(t *testing.T) {
	t.Parallel()
	h := withDamagedPage(t, 3)
	h.check(h.serve(func() {
		if records, err := h.AllRecords(h.ctx, pagedSpace, "inspections", 1); len(records) != pagedRecords {
			t.Errorf("%d records were read, and the error is %v", len(records), err)
		}
		h.spaces = []string{pagedSpace}
		h.checkReplicas("after the damage")
	}))
}

func TestWithNoOtherReplicaADamagedPageFailsOnlyTheReadsThatNeedIt(t *testing.T) {
	t.Parallel()
	h := withDamagedPage(t, 1)
	h.check(h.serve(func() {
		impatient := &admin.Client{URLs: h.URLs}
		if records, err := impatient.AllRecords(h.ctx, pagedSpace, "inspections", 1); err == nil {
			t.Errorf("%d records were read", len(records))
		}
		must.Get(h.Submit(h.ctx, smallSpace, creations("b", 1, rand.Text)))
		if records, err := h.AllRecords(h.ctx, smallSpace, "inspections", 1); len(records) != 2 {
			t.Errorf("the other space has %d records, and the error is %v", len(records), err)
		}
	}))
}
