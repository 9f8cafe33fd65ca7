package space

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A limitedWriter sends batches with quotas and a time, and measures when the shard asks, as a proposer does.
type limitedWriter struct {
	*rig
	Writer
	quotas       Quotas
	day, seq     uint64
	seen         uint64
	measurements int
}

func (w *limitedWriter) send(ops ...lens.NamedOp) Result {
	run := w.run(w.seq+1, 1, ops...)
	run.Launch = w.Launch
	if w.seen > 0 {
		edit := wire.Edit{Seen: w.seen, Ops: must.Get(w.translator.Load().Resolve(1, ops))}
		run.Edits = wire.MakeEdits(string(edit.Append(nil)))
	}
	b := Batch{Subject: w.Subject, Author: w.Author, Caller: 1, Time: w.day * dayMillis, Runs: []Run{run}, Quotas: w.quotas}
	result := w.execute(b.Command())
	if result.Refusal == Unmeasured {
		question := must.Get(Measure.Query(MeasureQuestion{Space: crew, Quotas: w.quotas}))
		b.Measured = new(must.Get(Measure.Answer(must.Get(w.Query(question)))))
		result, w.measurements = w.execute(b.Command()), w.measurements+1
	}
	w.seq = result.Outcomes[0].Next - 1
	return result
}

// code returns the verdict on one edit.
func (w *limitedWriter) code(op lens.NamedOp) string {
	switch result := w.send(op); {
	case result.Refusal == Spent:
		return "waits"
	case len(result.Outcomes[0].Rejections) > 0:
		return string(result.Outcomes[0].Rejections[0].Code)
	}
	return "applied"
}

func (w *limitedWriter) gets(want string, op lens.NamedOp) {
	if got := w.code(op); got != want {
		w.t.Helper()
		w.t.Fatalf("%s of %s: got %s, want %s", op.Op, op.ID, got, want)
	}
}

// fill sends edits until one is not applied, and returns how many were.
func (w *limitedWriter) fill(edit func(i int) lens.NamedOp) (applied int) {
	for applied < 10_000 && w.code(edit(applied)) == "applied" {
		applied++
	}
	return applied
}

var kilobyte = strings.Repeat("x", 1000)

func photo(parent string, i int) lens.NamedOp {
	return lens.NamedOp{
		Op: "create", Collection: "inspections.photos", ID: fmt.Sprint(parent, i), Parent: parent, Set: map[string]any{"url": kilobyte},
	}
}

func TestARecordIsLimitedWithItsLists(t *testing.T) {
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: tablet, quotas: Quotas{Record: 100_000}}
	w.send(create("a"), create("b"))
	if photos := w.fill(func(i int) lens.NamedOp { return photo("a", i) }); photos < 95 || photos > 150 {
		t.Fatalf("a quota of 100 kB took %d photos of 1 kB", photos)
	}
	w.crash()
	w.gets("quota_exceeded", note("a", "more"))
	w.gets("quota_exceeded", op("update", "inspections.photos", "a0", map[string]any{"caption": "more"}))
	w.gets("applied", photo("b", 0))
	w.gets("applied", note("a", ""))
	for i := range 60 {
		w.gets("applied", op("delete", "inspections.photos", fmt.Sprint("a", i), nil))
	}
	w.gets("applied", note("a", "there is room again"))
}

// The log tells of an erased file by an op that has no table.
func TestASpaceIsMeasuredAfterAFileHasBeenErased(t *testing.T) {
	w := &limitedWriter{rig: newRig(t, fernhollow(), Config{Reads: []Runner{Measure, PlanErasure}}), Writer: tablet, quotas: Quotas{Record: 100_000}}
	t.Cleanup(w.close)
	w.send(create("a"), create("gone"), op("create", "inspections", "b", map[string]any{"title": noise(1, 200_000)}))
	w.send(note("gone", fileRef("a")))
	w.erase(wire.Key{Table: w.catalog().Version(1).Table("inspections").Slot, ID: "gone"})
	if photos := w.fill(func(i int) lens.NamedOp { return photo("a", i) }); photos < 95 || photos > 150 {
		t.Errorf("a quota of 100 kB took %d photos of 1 kB", photos)
	}
}

func TestOverwritingIsNotGrowing(t *testing.T) {
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: tablet, quotas: Quotas{Record: 100_000}}
	w.send(create("a"))
	for range 1000 {
		w.gets("applied", note("a", kilobyte))
	}
	if w.measurements > 30 {
		t.Errorf("1 MB of edits took %d measurements", w.measurements)
	}
}

func TestASpaceIsLimitedUntilItsQuotaIsRaised(t *testing.T) {
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: tablet, quotas: Quotas{Space: 200_000}}
	large := func(i int) lens.NamedOp {
		return op("create", "inspections", fmt.Sprint(i), map[string]any{"title": kilobyte})
	}
	if records := w.fill(large); records < 150 || records > 230 {
		t.Fatalf("a quota of 200 kB took %d records of 1 kB", records)
	}
	w.gets("applied", op("delete", "inspections", "0", nil))
	w.quotas.Space *= 2
	w.gets("applied", create("more"))
}

func TestASubjectIsLimitedForADayAndLosesNothing(t *testing.T) {
	r, quotas := startRig(t, fernhollow()), Quotas{Subject: 100_000, Rejected: 10_000}
	w := &limitedWriter{rig: r, Writer: tablet, quotas: quotas}
	w.send(create("a"))
	w.fill(func(int) lens.NamedOp { return note("a", kilobyte) })
	rejected := 1
	for w.code(note("a", kilobyte)) == "quota_exceeded" {
		rejected++
	}
	w.gets("waits", note("a", kilobyte))
	if kept := r.kept(); len(kept) != rejected || rejected < 5 || !strings.Contains(kept[rejected-1].Body, kilobyte) {
		t.Errorf("%d edits were rejected, and %d kept", rejected, len(kept))
	}
	(&limitedWriter{rig: r, Writer: Writer{"bo", "tablet", 1}, quotas: quotas}).gets("applied", note("a", kilobyte))
	w.day++
	w.gets("applied", note("a", kilobyte))
}

func (r *rig) kept() (all []*Kept) {
	r.view(crew, func(v *View) { all = slices.Collect(v.KeptAfter(0)) })
	return all
}

func TestOneSubjectsRejectionsDoNotCrowdOutAnothers(t *testing.T) {
	r, quotas := startRig(t, fernhollow()), Quotas{Rejected: 10_000}
	mallory := &limitedWriter{rig: r, Writer: Writer{"mallory", "tablet", 1}, quotas: quotas}
	mallory.send(slices.Repeat([]lens.NamedOp{note("nobody", kilobyte)}, 100)...)
	(&limitedWriter{rig: r, Writer: tablet, quotas: quotas}).gets("record_missing", note("nobody", kilobyte))
	if kept := r.kept(); len(kept) > 10 || kept[len(kept)-1].Subject != tablet.Subject || kept[len(kept)-1].Position != 101 {
		t.Errorf("%d edits are kept, the last being %v", len(kept), kept[len(kept)-1].Rejected)
	}
}

func TestAKeptEditExpiresByRunningTimeAndNoClock(t *testing.T) {
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: Writer{"ana", "office", 0}, quotas: Quotas{Rejected: 2000}}
	w.gets("record_missing", note("nobody", kilobyte))
	w.day += 10_000
	w.gets("applied", create("a"))
	if w.runFor(90, func() {}); len(w.kept()) != 1 {
		t.Fatal("the edit was dropped within 90 days")
	}
	if w.runFor(10, func() {}); len(w.kept()) != 0 {
		t.Fatal("the edit is still kept after 100 days")
	}
	expect(t, w.submit(w.Writer, w.run(1, 1, note("nobody", kilobyte))), "next 3; 1 record_missing")
	if w.gets("record_missing", note("nobody", kilobyte)); len(w.kept()) != 1 {
		t.Error("the edit that expired still takes its subject's room")
	}
}

// Replicas apply the same log in different batches, with different things in memory.
func TestEveryReplicaGivesTheSameVerdictsOnQuotas(t *testing.T) {
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: tablet, quotas: Quotas{50_000, 400_000, 150_000, 20_000}}
	w.send(create("a"), create("b"), create("c"))
	for i := range 600 {
		w.day = uint64(i / 200)
		w.send(photo(string(rune('a'+i%7%3)), i), op("delete", "inspections.photos", fmt.Sprint("a", i-50), nil))
	}
	for _, together := range []int{7, len(w.log)} {
		other := startRig(t, fernhollow())
		for some := range slices.Chunk(w.log[len(other.log):], together) {
			var commands [][]byte
			for _, entry := range some {
				commands = append(commands, entry.Command)
			}
			other.execute(commands...)
			other.rows = rows{}
		}
		for i, entry := range w.log {
			if string(other.log[i].Result) != string(entry.Result) {
				t.Fatalf("entry %d had another result in batches of %d", entry.Index, together)
			}
		}
	}
}

func TestAFullRecordLosesNothingAndTakesEditsOnceItsQuotaIsRaised(t *testing.T) {
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: tablet, quotas: Quotas{Record: 20_000, Rejected: 2000}}
	w.send(create("a"))
	w.fill(func(i int) lens.NamedOp { return photo("a", i) })
	w.gets("waits", note("a", kilobyte))
	w.quotas.Record *= 10
	w.gets("applied", note("a", kilobyte))
}

// An op of a few bytes can bring a large item into a list.
func TestARecordCannotPassItsQuotaByAdoptingItems(t *testing.T) {
	const items = 200
	w := &limitedWriter{rig: startRig(t, fernhollow()), Writer: tablet, quotas: Quotas{Record: 500_000}}
	w.send(create("a"))
	for i := range items {
		large := photo(fmt.Sprint(i, "-"), 0)
		large.Set["url"] = strings.Repeat(kilobyte, 20)
		w.send(create(large.Parent), large)
	}
	adopted := w.fill(func(i int) lens.NamedOp {
		return lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: fmt.Sprint(i, "-0"), Parent: "a"}
	})
	if adopted > 50 {
		t.Errorf("a quota of 500 kB took %d items of 20 kB", adopted)
	}
}
