package decide_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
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

func TestBacklogsWaitWhileATailIsTooLongAndLiveEditsDoNot(t *testing.T) {
	r := newRig(t, quota.Default)
	r.decider.SetFreeTail(10 << 10)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	r.expect(ana.push(ana.edit(create("j", text("title", 0, 12<<10)))), "1")
	r.expect(r.decider.KeepBrakeBusy(crew), true)

	backlog := decide.Request{Caller: bo.Caller, AppVersion: 1, Backlog: 100, Runs: []decide.Run{r.run(bo.edit(create("k", "")))}}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := r.Leader.Call(ctx, shardtest.ID, decide.Method, backlog.Encode()); err == nil {
		t.Fatal("the backlog did not wait")
	}
	r.Fold(crew)
	r.expect(ana.push(ana.edit(update("j", `"risk": 1`))), "2")
	r.expect(verdicts(r.send(backlog)), "3")
}

// Each of Ana's small edits is merged into a long text. That raises the bound on the record's size, so the leader often measures it.
func TestARecordIsMeasuredWithoutItsHistory(t *testing.T) {
	const writes, textBytes = 100, 100 << 10
	r := newRig(t, quota.Quotas{Record: 4 * textBytes})
	bo := r.tablet("bo")
	bo.push(bo.edit(create("j", `"notes": "0 bar"`)))
	ana := r.tablet("ana")
	bo.push(bo.edit(update("j", fmt.Sprintf(`"notes": "0 bar %s"`, strings.Repeat("x", textBytes)))))
	var edits []*pending.Edit
	for n := range writes {
		edits = append(edits, ana.edit(update("j", fmt.Sprintf(`"notes": "%d bar"`, n+1))))
	}
	for some := range slices.Chunk(edits, writes/4) {
		ana.push(some...)
	}
	r.expect(r.field("j", "notes")[:9], "100 bar x")
	before := liveHeap()
	r.Do(crew, (*lead.Tx).DropMemos)
	if held := before - liveHeap(); held > writes*textBytes*3/2 { // the tail has each result once
		t.Errorf("the marks held %d bytes", held)
	}
	runtime.KeepAlive([]any{ana, bo})
}

func TestALeaderKeepsItsTailWhenHistoriesExpire(t *testing.T) {
	const tailBytes = 200 << 10
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", "")), ana.edit(update("j", `"risk": 1`)))
	r.Fold(crew)
	ana.push(ana.edit(create("k", text("title", 0, tailBytes))))
	must.Do(t, r.Leading().Store.ExpireHistories(t.Context(), r.Leader, shardtest.ID, crew, 2))
	r.Do(crew, func(tx *lead.Tx) {
		if kept, ok := lead.FindMemo[*marks.Space](tx); !ok || kept.Bytes() < tailBytes {
			t.Error("it must read the tail again")
		}
	})
}
