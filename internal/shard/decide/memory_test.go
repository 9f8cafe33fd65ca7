package decide_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Each record has a long history of one field, and a contested write to another whose head is too large to be kept as bytes.
func TestAHeadDoesNotKeepTheHistoryThatItCameFrom(t *testing.T) {
	const records, writes, titleBytes = 8, 20, 40 << 10
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	for i := range records {
		ana.push(ana.edit(create(fmt.Sprint(i), text("notes", 0, 1000))))
	}
	bo := r.tablet("bo")
	for i := range records {
		for n := range writes {
			ana.push(ana.edit(update(fmt.Sprint(i), text("title", n, titleBytes))))
		}
		ana.push(ana.edit(update(fmt.Sprint(i), text("notes", 1, 1000))))
	}
	r.Fold(crew)
	r.Do(crew, (*lead.Tx).DropMemos)
	for i := range records {
		bo.push(bo.edit(update(fmt.Sprint(i), text("notes", 2, 1000))))
	}
	before := liveHeap()
	r.Do(crew, (*lead.Tx).DropMemos)
	if held := before - liveHeap(); held > records*writes*titleBytes/4 {
		t.Errorf("the marks held %d bytes", held)
	}
	runtime.KeepAlive([]any{ana, bo})
}

func TestAFoldDropsTheMarksOfAnImportAndKeepsThoseOfWork(t *testing.T) {
	const records = 1000
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	bytesAfter := func(op func(id, set string) string, title string) int {
		var edits []*pending.Edit
		for i := range records {
			edits = append(edits, ana.edit(op(fmt.Sprint("j", i), title)))
		}
		ana.push(edits...)
		r.Fold(crew)
		return r.Leader.MemoBytes()
	}
	if imported, edited := bytesAfter(create, `"title": "Pump"`), bytesAfter(update, `"title": "Valve"`); imported > 10*records || edited < 100*records {
		t.Errorf("the marks take %d bytes after the import, and %d after the edits", imported, edited)
	}
}

// To make them again, a leader would read the whole tail and derive every head, while the crew waited.
func TestAFoldKeepsTheMarksOfACrewThatHasCreatedMostOfItsRecordsAndEditsThem(t *testing.T) {
	const records = 200
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	var edits []*pending.Edit
	for i := range records {
		id := fmt.Sprint("j", i)
		edits = append(edits, ana.edit(create(id, `"title": "Pump"`)), ana.edit(update(id, `"title": "Valve"`)), ana.edit(update(id, `"title": "Main"`)))
	}
	ana.push(edits...)
	if r.Fold(crew); r.Leader.MemoBytes() < 100*records {
		t.Errorf("the marks take only %d bytes", r.Leader.MemoBytes())
	}
}
