package scope_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// `go run ./lab/bench/node depot` measures the same on real nodes, at full size.

func words(bytes int) string {
	var b strings.Builder
	for b.Len() < bytes {
		fmt.Fprintf(&b, "%x ", uint32(2000*rand.Float64()*rand.Float64())*0x9e3779b1>>8)
	}
	return b.String()
}

// newDepot has 200 jobs for each of 50 technicians, and four times as many that have expired.
func newDepot(b *testing.B) *rig {
	r := newRig(b, machine.Config{})
	for age := range 1000 {
		var ops []string
		for who := range 50 {
			id, closed := fmt.Sprint(who, "-", age), map[bool]string{true: "null", false: `"2020-01-01T00:00:00Z"`}[age < 200]
			ops = append(ops, fmt.Sprintf(`create jobs %s {"assignee": "%d", "closed_at": %s, "price": 9, "title": %q, "notes": %q}`, id, who, closed, words(30), words(350)))
			for _, suffix := range "ab" {
				ops = append(ops, fmt.Sprintf(`create readings %s%c {"job_id": %[1]q, "text": %[3]q}`, id, suffix, words(200)))
			}
		}
		r.dispatch(ops...)
	}
	r.Fold(depot)
	return r
}

func BenchmarkBuild(b *testing.B) {
	r := newDepot(b)
	for b.Loop() {
		r.pool().Forget(depot)
		r.device("nobody", nil).pull()
	}
}

// BenchmarkReturn is the pull that follows a backlog of 300 edits, with the index's catching up.
func BenchmarkReturn(b *testing.B) {
	r := newDepot(b)
	d := r.device("7", nil)
	for d.sync(); b.Loop(); {
		b.StopTimer()
		edits := make([][]lens.Op, 300)
		for i := range edits {
			job := fmt.Sprint("7-", rand.N(50))
			edits[i] = r.ops(1, d.Cursor, []string{`update jobs ` + job + ` {"notes": "` + words(100) + `"}`, `update readings ` + job + `a {"text": "` + words(100) + `"}`}[i%2])
		}
		r.send(decide.Caller{Subject: d.subject, Author: d.Author, Claims: d.claims}, 1, edits...)
		b.StartTimer()
		page := d.pull()
		b.StopTimer()
		d.take(page.Frames, len(page.Frames))
		b.StartTimer()
	}
}
