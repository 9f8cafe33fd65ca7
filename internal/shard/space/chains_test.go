package space

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// startChain makes a record whose address has a chain of writes, and folds it now and then. Two writers who have seen only the
// create take turns to change the postcode and the street. Every tenth turn the first changes the street too.
func startChain(t *testing.T, turns, cityBytes int) *rig {
	r, city := startRig(t, fernhollow()), noise(1, cityBytes)
	first := "0, " + city + ", 0"
	r.submit(Writer{"cy", "office", 1}, r.run(1, 1, op("create", "inspections", "i", map[string]any{"title": "x", "address": first})))
	saw := []string{first, first}
	for turn := 1; turn <= turns; turn++ {
		for who, w := range []Writer{tablet, {"bo", "other", 1}} {
			parts := strings.Split(saw[who], ", ")
			if parts[2-2*who] = fmt.Sprint(w.Author, turn); turn%10 == 0 {
				parts[0] = fmt.Sprint(w.Author, turn)
			}
			update := op("update", "inspections", "i", map[string]any{"address": strings.Join(parts, ", ")})
			update.Base, saw[who] = map[string]any{"address": saw[who]}, strings.Join(parts, ", ")
			edit := wire.Edit{Seen: 1, Ops: must.Get(r.translator.Load().Resolve(1, []lens.NamedOp{update}))}
			r.submit(w, Run{Space: crew, Seq: uint64(turn), Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))})
		}
		if turn%25 == 0 {
			r.foldAll()
		}
	}
	return r
}

// losses names the overwrites that a sequence of conflicts shows.
func (r *rig) losses(conflicts []lens.Conflict) (names []string) {
	for _, c := range r.translator.Load().Unmerged(conflicts...) {
		names = append(names, fmt.Sprintf("%04d %s over %s", c.Won.Position, c.Won.Author, c.Lost.Value.Text()[:8]))
	}
	return names
}

func TestTheConflictsOfAChainAreTheSameFromAnyPosition(t *testing.T) {
	r := startChain(t, 60, 20)
	r.view(crew, func(v *View) {
		all := r.losses(slices.Collect(v.Conflicts(0)))
		if len(all) < 12 || v.conflictBytes > 100*1000 {
			t.Fatalf("%d conflicts take %d bytes", len(all), v.conflictBytes)
		}
		for after := uint64(1); after < v.head; after += 7 {
			want := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name < fmt.Sprintf("%04d", after+1) })
			if got := r.losses(slices.Collect(v.Conflicts(after))); !slices.Equal(got, want) {
				t.Errorf("after %d there are %q, want %q", after, got, want)
			}
		}
	})
}

// The chain is larger than an answer, and each answer must begin with all of it so far.
func TestADownloadBringsTheConflictsOfALargeChainInFewSteps(t *testing.T) {
	if got, want, steps := startChain(t, 50, 20_000).downloadLosses(); !slices.Equal(got, want) || steps < 2 || steps > 10 {
		t.Errorf("%d steps bring %q, want %q", steps, got, want)
	}
}

func TestADownloadBringsTheConflictsOfAChainThatIsTooLargeToSend(t *testing.T) {
	r := startChain(t, 31, 450_000)
	first := "0, " + noise(1, 450_000) + ", 0"
	postcode := op("update", "inspections", "i", map[string]any{"address": first + "1"}) // over all of the tablet's
	postcode.Base = map[string]any{"address": first}
	(&limitedWriter{rig: r, Writer: Writer{"di", "third", 1}, seen: 1}).gets("applied", postcode)
	r.foldAll()
	got, want, _ := r.downloadLosses()
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("it brings %q, want %q", got, want)
	}
}

// downloadLosses returns the overwrites that the tablet is sent, those that there are, and how many frames have them.
func (r *rig) downloadLosses() (got, want []string, steps int) {
	r.view(crew, func(v *View) { want = r.losses(slices.Collect(v.Conflicts(0))) })
	pull := Pull{Space: crew, Subject: tablet.Subject, Author: tablet.Author, Snapshot: true}
	for more := true; more; more = pull.Resume != "" {
		answer := must.Get(DecodePulled(must.Get(r.Query(pull.Query()))))
		for rest := answer.Frames; rest != ""; {
			frame, after, err := wire.NextFrame(rest)
			if r.check(err); len(frame.(*wire.Snapshot).Conflicts) > 0 {
				got, steps = append(got, r.losses(frame.(*wire.Snapshot).Conflicts)...), steps+1
			}
			rest = after
		}
		pull.Resume = answer.Resume
	}
	return got, want, steps
}

func TestAChainMovesWithItsConflicts(t *testing.T) {
	r := startChain(t, 60, 20)
	var before, after []string
	r.view(crew, func(v *View) { before = r.losses(slices.Collect(v.Conflicts(0))) })
	r.carry(r.begin(r.moveOf("i", crew, otherCrew)))
	r.fold(otherCrew)
	r.view(otherCrew, func(v *View) {
		after = r.losses(slices.Collect(v.Conflicts(0)))
		if last := r.losses(slices.Collect(v.Conflicts(v.head - 10))); len(last) == 0 || !slices.Equal(last, after[len(after)-len(last):]) {
			t.Errorf("the last conflicts are %q", last)
		}
	})
	if !slices.EqualFunc(before, after, func(a, b string) bool { return a[4:] == b[4:] }) {
		t.Errorf("the conflicts were %q, and are %q", before, after)
	}
}

func TestAnErasedFieldLeavesAChainedConflictAndItsCellsKeepTheirPlaces(t *testing.T) {
	cell := func(position uint64) lens.Cell {
		return lens.Cell{Stamp: lens.Stamp{Position: position}, Set: lens.Set{Slot: 4097, Value: "secret"}}
	}
	c := lens.Conflict{Kind: lens.Chained, Won: cell(3), Before: []lens.Cell{cell(1), cell(2)}}
	stays, changed := newRedaction(fernhollow(), Erasure{Slots: []schema.Slot{4097}}).conflict(&c)
	if !stays || !changed || len(c.Before) != 2 || strings.Contains(string(wire.AppendConflict(&c, nil)), "secret") {
		t.Errorf("what is left is %+v", c)
	}
	if (&lens.Record{Cells: c.Before}).Weight() == 0 {
		t.Error("a reader is charged nothing for the cells")
	}
}

// The space is small, so its pages could be rewritten in one commit.
func TestAFoldHoldsOnlySoManyConflicts(t *testing.T) {
	r := newRig(t, fernhollow(), Config{rewriteBytes: 16 << 10})
	defer r.close()
	r.submit(tablet, r.run(1, 1, op("create", "inspections", "i", map[string]any{"title": "x", "address": "a, b, c"})))
	city := op("update", "inspections", "i", map[string]any{"city": "York"})
	r.submit(Writer{"bo", "other", 1}, r.run(1, 2, slices.Repeat([]lens.NamedOp{city}, 1000)...))
	r.sealAll()
	if h := r.tend(crew, foldSealed); !h.unfinished() {
		t.Error("the fold has held all its conflicts at once")
	}
	r.foldAll()
	r.view(crew, func(v *View) {
		if got := len(slices.Collect(v.Conflicts(0))); got != 1000 || v.Record(r.catalog().Version(1).Tables[0].Slot, "i") == nil {
			t.Errorf("there are %d conflicts", got)
		}
	})
}

func TestAChainThatFillsTheQuotaRejectsOnlyTheWritesThatWouldLengthenIt(t *testing.T) {
	r := startRig(t, fernhollow())
	writer := func(name string) *limitedWriter {
		return &limitedWriter{rig: r, Writer: Writer{name, name, 1}, quotas: Quotas{Record: 200_000}}
	}
	address := func(from, to string) lens.NamedOp {
		update := op("update", "inspections", "i", map[string]any{"address": to})
		update.Base = map[string]any{"address": from}
		return update
	}
	office := writer("office")
	office.send(op("create", "inspections", "i", map[string]any{"title": "x", "address": "a, b, c"}))
	var last *limitedWriter
	applied := 0
	for last = writer("w"); applied < 1000 && last.code(address("a, b, c", fmt.Sprint(applied, ", b, c"))) == "applied"; applied++ {
		last = writer(fmt.Sprint("w", applied))
	}
	if applied < 150 || applied > 300 {
		t.Fatalf("a quota of 200 kB took %d writes", applied)
	}
	r.crash()
	last.gets("quota_exceeded", address("a, b, c", "a, b, z"))
	last.gets("applied", note("i", "another field"))

	office.seen = r.head()
	office.gets("applied", address(fmt.Sprint(applied-1, ", b, c"), "a, b, c"))
	last.gets("applied", address("a, b, c", "a, b, z"))
}

// startRace makes a record with an address, and returns a writer who has not seen that, and a write that merges with it.
func startRace(t *testing.T, streetBytes int) (*limitedWriter, func(i int) lens.NamedOp) {
	r := startRig(t, fernhollow())
	r.submit(tablet, r.run(1, 1, create("i")))
	r.submit(tablet, r.run(2, 1, op("update", "inspections", "i", map[string]any{"address": strings.Repeat("x", streetBytes) + ", b, c"})))
	return &limitedWriter{rig: r, Writer: Writer{"mallory", "m", 1}, quotas: DefaultQuotas, seen: 1}, func(i int) lens.NamedOp {
		update := op("update", "inspections", "i", map[string]any{"address": fmt.Sprint("a, b, ", i)})
		update.Base = map[string]any{"address": "a, b, c"}
		return update
	}
}

// sendAll sends edits in one run, and again with a measurement as often as the shard asks. It returns how many were rejected.
func (w *limitedWriter) sendAll(edits, ops int, write func(i int) lens.NamedOp) (rejected uint64) {
	var bodies []string
	for i := range edits {
		var named []lens.NamedOp
		for j := range ops {
			named = append(named, write(i*ops+j))
		}
		edit := wire.Edit{Seen: w.seen, Ops: must.Get(w.translator.Load().Resolve(1, named))}
		bodies = append(bodies, string(edit.Append(nil)))
	}
	run := Run{Space: crew, Launch: w.Launch, Seq: w.seq + 1, Version: 1, Edits: wire.MakeEdits(bodies...).Pack()}
	b := Batch{Subject: w.Subject, Author: w.Author, Caller: 1, Runs: []Run{run}, Quotas: w.quotas}
	result := w.execute(b.Command())
	for ; result.Refusal == Unmeasured && w.measurements < 1000; w.measurements++ {
		b.Measured = new(must.Get(Measure.Answer(must.Get(w.Query(must.Get(Measure.Query(MeasureQuestion{Space: crew, Quotas: w.quotas})))))))
		result = w.execute(b.Command())
	}
	if w.seq += uint64(edits); result.Outcomes[0].Next != w.seq+1 {
		w.t.Fatalf("the run ended with %+v", result)
	}
	for _, j := range result.Outcomes[0].Rejections {
		if rejected += j.Count; j.Code != lens.QuotaExceeded || !strings.Contains(j.Reason, "without sight of each other") {
			w.t.Fatalf("an edit is rejected as %s: %s", j.Code, j.Reason)
		}
	}
	return rejected
}

func (r *rig) cellsOf(id string) (cells int) {
	r.view(crew, func(v *View) { cells = len(v.Record(r.catalog().Version(1).Tables[0].Slot, id).Cells) })
	return cells
}

func TestNoRunMakesAChainMuchLongerThanItsQuota(t *testing.T) {
	for _, c := range []struct{ streetBytes, edits, ops, least, most int }{
		{1, 3, 2000, 2000, 2000},
		{1, 40, 100, 3400, 3800},
		{1, 1, lens.MaxOps, 0, 0},
		{900_000, 1, 1000, 0, 0},
		{900_000, 1000, 1, 250, 450},
	} {
		w, write := startRace(t, c.streetBytes)
		applied := (c.edits - int(w.sendAll(c.edits, c.ops, write))) * c.ops
		if cells := w.cellsOf("i"); applied < c.least || applied > c.most || cells < applied || cells > applied+3 {
			t.Errorf("%+v: %d writes are applied, and the record has %d cells", c, applied, cells)
		}
		w.view(crew, func(v *View) {
			if kept := len(slices.Collect(v.KeptAfter(0))); kept != c.edits-applied/c.ops {
				t.Errorf("%+v: %d edits are kept", c, kept)
			}
		})
	}
}

func TestManyWritesThatMakeNoChainAreApplied(t *testing.T) {
	w, write := startRace(t, 900_000)
	if w.seen = w.head(); w.sendAll(1, lens.MaxOps, write) > 0 {
		t.Error("an edit whose author has seen the record is rejected")
	}

	// One backlog continues its own cell, and a large field that has no lens costs a chain nothing.
	w, write = startRace(t, 1)
	w.submit(tablet, w.run(3, 1, note("i", strings.Repeat("x", 900_000))))
	typing := func(i int) lens.NamedOp {
		update := op("update", "inspections", "i", map[string]any{"address": "a, b, c" + strings.Repeat("d", i+1)})
		update.Base = map[string]any{"address": "a, b, c" + strings.Repeat("d", i)}
		return update
	}
	if rejected := w.sendAll(5000, 1, typing) + w.sendAll(1000, 1, write); rejected > 0 {
		t.Errorf("%d edits of a backlog are rejected", rejected)
	}
}
