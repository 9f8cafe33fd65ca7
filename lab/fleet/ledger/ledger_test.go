package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const base = 100

// A story is one device's four edits, and what a server makes of them.
type story struct {
	bodies  []string
	outcome wire.Outcome
	feeds   [2][]wire.Change // of two followers
	head    uint64
	invalid int // the number of an edit that the device knows to be invalid
}

var edits = []wire.Edit{
	{Ops: []lens.Op{{Kind: lens.Update, Table: 1, ID: "a"}}},
	{Ops: []lens.Op{{Kind: lens.Delete, Table: 1, ID: "b"}}},
	{Ops: []lens.Op{{Kind: lens.Update, Table: 1, ID: "b"}}},
	{Ops: []lens.Op{{Kind: lens.Update, Table: 1, ID: "c"}}},
}

func honest() *story {
	s := &story{head: base + 4}
	for _, e := range edits {
		s.bodies = append(s.bodies, string(e.Append(nil)))
	}
	s.outcome = wire.Outcome{Through: base + 4, Rejections: []wire.Rejection{{Seq: 3, Count: 1, Code: lens.RecordDeleted}}}
	s.log(1, 2, -3, 4)
	// A second follower may get the same log cut another way.
	s.feeds[1] = []wire.Change{logged(1, 1, s.bodies[0], s.bodies[1], "", s.bodies[3])}
	return s
}

func logged(place, seq int, bodies ...string) wire.Change {
	return wire.Change{
		Position: uint64(base + place), Author: "ana", Launch: 7, Version: 1,
		Seq: uint64(seq), Edits: wire.MakeEdits(bodies...),
	}
}

// log sets the log to the edits with these numbers. A negative number is a rejected edit.
func (s *story) log(seqs ...int) {
	s.feeds = [2][]wire.Change{}
	for i, seq := range seqs {
		if seq < 0 {
			s.feeds[0] = append(s.feeds[0], logged(i+1, -seq, ""))
		} else {
			s.feeds[0] = append(s.feeds[0], logged(i+1, seq, s.bodies[seq-1]))
		}
	}
}

func (s *story) play() (broken []string, audit Audit) {
	l := New(Config{
		Base:    base,
		Lineage: func(op *lens.Op) []replica.Key { return []replica.Key{{Table: op.Table, ID: op.ID}} },
		Fail:    func(promise, format string, args ...any) { broken = append(broken, promise) },
	})
	w := l.Writer("ana")
	w.Launched(7, 1)
	for i := range edits {
		w.Made(&edits[i], s.bodies[i], i+1 != s.invalid)
	}
	for _, change := range slices.Concat(s.feeds[:]...) {
		if err := l.Saw(&change); err != nil {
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
	if got != "[] {Checked:4 Unseen:0 Deleted:[{Table:1 ID:b}] Unexplained:[]}" {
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
		"an edit changes version":           {"P1", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][0].Version = 2 }},
		"an edit is applied twice":          {"P3", func(s *story) { s.log(1, 2, -3, 1) }},
		"an edit is made up":                {"P3", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][3].Author = "bo" }},
		"no verdict comes":                  {"P3", func(s *story) { s.outcome.Status = wire.Unpublished }},
		"a verdict and the log disagree":    {"P3", func(s *story) { s.log(1, 2, -3, -4) }},
		"a deleted record is edited":        {"P3", func(s *story) { s.log(1, 2, 3, 4); s.outcome.Rejections = nil }},
		"a valid edit is called invalid":    {"P3", func(s *story) { s.outcome.Rejections[0].Code = lens.Invalid }},
		"an invalid edit is applied":        {"P3", func(s *story) { s.invalid = 1 }},
		"an invalid edit gets another code": {"P3", func(s *story) { s.invalid = 3 }},
		"an edit changes launch":            {"P3", func(s *story) { s.log(1, 2, -3, 4); s.feeds[0][3].Launch = 8 }},
		"a rejection precedes its delete":   {"P3", func(s *story) { s.log(1, -3, 2, 4) }},
		"edits change places":               {"P5", func(s *story) { s.log(4, 2, -3, 1) }},
		"a verdict names too early a place": {"P6", func(s *story) { s.outcome.Through-- }},
		"followers get different logs": {"P7", func(s *story) {
			s.feeds[1] = []wire.Change{logged(1, 4, s.bodies[3])}
		}},
		"a body cannot be decoded": {"P2", func(s *story) { s.feeds[1] = []wire.Change{logged(1, 1, "\x00\x09")} }},
	} {
		s := honest()
		c.lie(s)
		if broken, _ := s.play(); !slices.Contains(broken, c.promise) {
			t.Errorf("%s: found %v, want %s", name, broken, c.promise)
		}
	}
}

func TestARejectionWithNoDeleteIsUnexplained(t *testing.T) {
	s := honest()
	s.log(1, 2, -3, -4)
	s.outcome.Rejections[0].Count = 2
	if broken, audit := s.play(); len(broken) != 0 || fmt.Sprint(audit.Unexplained) != "[[{1 c}]]" {
		t.Errorf("found %v and %v", broken, audit.Unexplained)
	}
}

func TestARunThatDiffersFromTheOneCheckedIsCheckedToo(t *testing.T) {
	run := func(position int, lastID string) *wire.Change {
		var bodies []string
		for _, id := range append(slices.Repeat([]string{"a"}, 99), lastID) {
			edit := wire.Edit{Ops: []lens.Op{{Kind: lens.Update, Table: 1, ID: id}}}
			bodies = append(bodies, string(edit.Append(nil)))
		}
		change := logged(position, 1, bodies...)
		change.Edits = change.Edits.Pack()
		return &change
	}
	for name, second := range map[string]*wire.Change{"the same": run(1, "b"), "another body": run(1, "c"), "another place": run(2, "b")} {
		failed := false
		l := New(Config{Base: base, Shared: true, Fail: func(string, string, ...any) { failed = true }})
		must.Do(t, l.Saw(run(1, "b")))
		if must.Do(t, l.Saw(second)); failed == (name == "the same") {
			t.Errorf("%s: failed is %v", name, failed)
		}
	}
}

// BenchmarkSaw is the cost of an edit to every follower but the first.
func BenchmarkSaw(b *testing.B) {
	edit := wire.Edit{Ops: []lens.Op{{Kind: lens.Update, Table: 4096, ID: "s9e3779b97000001", Sets: []lens.Set{
		{Slot: 4097, Value: "\x06\x19Replaced the outer gasket"},
	}}}}
	change := logged(1, 1, slices.Repeat([]string{string(edit.Append(nil))}, 500)...)
	l := New(Config{Base: base, Shared: true})
	b.ReportAllocs()
	for b.Loop() {
		must.Do(b, l.Saw(&change))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(500*b.N), "ns/edit")
}
