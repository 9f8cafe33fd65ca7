package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const base = 100

// A story is one device's four edits, and what a server makes of them.
type story struct {
	others  int // how many more devices the space has
	bodies  []string
	outcome wire.Outcome
	feeds   [2][]wire.Change // of two followers
	head    uint64
	acked   uint32 // before the edits were made
	invalid int    // the number of an edit that the device knows to be invalid
}

func update(id string, writes ...lens.Write) wire.Edit {
	return wire.Edit{Ops: []lens.Op{{Address: lens.Address{Key: lens.Key{Table: 2, ID: id}}, Writes: writes}}}
}

var edits = []wire.Edit{update("a"), update("b", lens.Write{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.True}}), update("b"), update("c")}

func honest() *story {
	s := &story{head: base + 4, invalid: 3}
	for i, e := range edits {
		s.bodies = append(s.bodies, string(e.Append(nil)))
		s.outcome.Verdicts = append(s.outcome.Verdicts, wire.Verdict{Seq: uint64(i + 1), Count: 1, At: lens.Cursor{Position: uint64(base + i + 1)}})
	}
	s.outcome.Verdicts[2].Code = lens.Invalid
	s.log(1, 2, -3, 4)
	// A second follower may get the same log cut another way.
	s.feeds[1] = []wire.Change{logged(1, 1, s.bodies...)}
	s.feeds[1][0].Results = wire.PackResults(wire.Result{Index: 2, Code: lens.Invalid})
	return s
}

func logged(place, seq int, bodies ...string) wire.Change {
	return wire.Change{
		Position: uint64(base + place), Author: "ana", Writer: 7, Version: 1,
		Seq: uint64(seq), Edits: wire.MakeEdits(bodies...),
	}
}

// log sets the log to the edits with these numbers. A negative number is a rejected edit.
func (s *story) log(seqs ...int) {
	s.feeds = [2][]wire.Change{}
	for i, seq := range seqs {
		change := logged(i+1, max(seq, -seq), s.bodies[max(seq, -seq)-1])
		if seq < 0 {
			change.Results = wire.PackResults(wire.Result{Code: lens.Invalid})
		}
		s.feeds[0] = append(s.feeds[0], change)
	}
}

func (s *story) play() (broken []string, audit Audit) {
	l := New(Config{Base: base, Fail: func(promise, format string, args ...any) { broken = append(broken, promise) }})
	w := l.Writer("ana")
	for i := range s.others {
		l.Writer(fmt.Sprint("other ", i))
	}
	w.Launched(7, 1)
	l.acked = s.acked
	for i := range edits {
		w.Made(&edits[i], s.bodies[i], i+1 != s.invalid)
	}
	for _, change := range slices.Concat(s.feeds[:]...) {
		if err := l.Saw(&change, nil); err != nil {
			l.Fail("P2", "%v", err)
		}
	}
	if s.outcome.Status == wire.Decided {
		w.Decided(&wire.Run{Seq: 1, Edits: wire.MakeEdits(s.bodies...)}, &s.outcome)
	}
	audit = l.Audit(s.head)
	return broken, audit
}

func TestAnHonestServerPasses(t *testing.T) {
	broken, audit := honest().play()
	got := fmt.Sprintf("%v %+v", broken, audit)
	if got != "[] {Checked:4 Unseen:0 Deleted:[{Table:2 ID:b}]}" {
		t.Error(got)
	}
}

func TestEachLieIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		lie     func(*story)
	}{
		"an edit is lost":                  {"P1", func(s *story) { s.log(1, 2, -3); s.head-- }},
		"an edit is lost behind snapshots": {"P1", func(s *story) { s.log(); s.head-- }},
		"an edit is repeated unseen":       {"P1", func(s *story) { s.head++ }},
		"an edit is changed": {
			"P1", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][3].Edits = wire.MakeEdits(s.bodies[0]) },
		},
		"an edit changes version":                 {"P1", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][0].Version = 2 }},
		"an edit is applied twice":                {"P3", func(s *story) { s.log(1, 2, -3, 1) }},
		"an edit is made up":                      {"P3", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][3].Author = "bo" }},
		"no verdict comes":                        {"P3", func(s *story) { s.outcome.Status = wire.Unpublished }},
		"a verdict and the log disagree":          {"P3", func(s *story) { s.log(1, 2, -3, -4) }},
		"a valid edit is rejected":                {"P3", func(s *story) { s.log(1, 2, -3, -4); s.outcome.Verdicts[3].Code = lens.RecordDeleted }},
		"an invalid edit is applied":              {"P3", func(s *story) { s.log(1, 2, 3, 4); s.outcome.Verdicts[2].Code = "" }},
		"an invalid edit gets another code":       {"P3", func(s *story) { s.outcome.Verdicts[2].Code = lens.Forbidden }},
		"an outcome leaves an edit out":           {"P3", func(s *story) { s.outcome.Verdicts = s.outcome.Verdicts[:3] }},
		"an outcome has an edit too many":         {"P3", func(s *story) { s.outcome.Verdicts[3].Count = 2 }},
		"the server logs an edit of its own":      {"P3", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][3].Author = "" }},
		"two verdicts name one unseen position":   {"P1", func(s *story) { s.log(); s.outcome.Verdicts[3].At.Position-- }},
		"a verdict names a position past the end": {"P1", func(s *story) { s.log(); s.outcome.Verdicts[3].At.Position++ }},
		"an edit precedes what was acknowledged":  {"P2", func(s *story) { s.acked = 1 }},
		"followers get different results":         {"P7", func(s *story) { s.feeds[1][0].Results = wire.Packed{} }},
		"a late follower gets another result": {"P7", func(s *story) {
			s.feeds[1] = []wire.Change{s.feeds[0][2]}
			s.feeds[1][0].Results = wire.PackResults(wire.Result{Code: lens.Code(strings.ToUpper(string(lens.Invalid)))})
		}},
		"an edit changes launch":        {"P3", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][3].Writer = 8 }},
		"edits change places":           {"P5", func(s *story) { s.log(4, 2, -3, 1) }},
		"a verdict names another place": {"P6", func(s *story) { s.outcome.Verdicts[3].At.Position-- }},
		"followers get different logs": {"P7", func(s *story) {
			s.feeds[1] = []wire.Change{logged(1, 4, s.bodies[3])}
		}},
		"a body cannot be decoded": {"P2", func(s *story) { s.feeds[1] = []wire.Change{logged(1, 1, "\x00\x09")} }},
	} {
		for _, others := range []int{0, crowdWriters} {
			s := honest()
			s.others = others
			c.lie(s)
			if broken, _ := s.play(); !slices.Contains(broken, c.promise) {
				t.Errorf("%s, among %d others: found %v, want %s", name, others, broken, c.promise)
			}
		}
	}
}

func TestARunThatDiffersFromTheOneCheckedIsCheckedToo(t *testing.T) {
	run := func(position int, lastID string) *wire.Change {
		var bodies []string
		for _, id := range append(slices.Repeat([]string{"a"}, 99), lastID) {
			edit := update(id)
			bodies = append(bodies, string(edit.Append(nil)))
		}
		change := logged(position, 1, bodies...)
		change.Edits = change.Edits.Pack()
		return &change
	}
	for name, second := range map[string]*wire.Change{"the same": run(1, "b"), "another body": run(1, "c"), "another place": run(2, "b")} {
		failed := false
		l := New(Config{Base: base, Shared: true, Fail: func(string, string, ...any) { failed = true }})
		must.Do(t, l.Saw(run(1, "b"), nil))
		if must.Do(t, l.Saw(second, nil)); failed == (name == "the same") {
			t.Errorf("%s: failed is %v", name, failed)
		}
	}
}

// BenchmarkSaw is the cost of an edit to every follower but the first.
func BenchmarkSaw(b *testing.B) {
	edit := update("s9e3779b97000001", lens.Write{Set: lens.Set{Slot: 4097, Value: "\x06\x19Replaced the outer gasket"}})
	change := logged(1, 1, slices.Repeat([]string{string(edit.Append(nil))}, 500)...)
	l := New(Config{Base: base, Shared: true})
	b.ReportAllocs()
	for b.Loop() {
		must.Do(b, l.Saw(&change, nil))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(500*b.N), "ns/edit")
}
