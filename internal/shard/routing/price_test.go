package routing_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestOnlyRunsThatWillBeJoinedAreCheap(t *testing.T) {
	price := func(change func(i int, run *routing.Run)) float64 {
		var s routing.Submission
		for i := range wire.MaxPushRuns {
			run := routing.Run{Run: wire.Run{Space: []string{a, b}[i%2], Writer: 1, Seq: uint64(1 + i/2), Version: 1, Edits: wire.MakeEdits("")}}
			change(i, &run)
			s.Runs = append(s.Runs, run)
		}
		return s.Price().Seconds()
	}
	joined := price(func(int, *routing.Run) {})
	// They share a commit, so nothing but their price keeps one token from making spaces by the thousand (P17).
	if got := price(func(i int, run *routing.Run) { run.Space = fmt.Sprint(a, i) }); got < 10*joined {
		t.Errorf("runs for as many spaces cost %.3f s, and those that are joined %.3f s", got, joined)
	}
	for name, change := range map[string]func(int, *routing.Run){
		"of many writers": func(i int, run *routing.Run) { run.Writer += uint64(i) },
		"with gaps":       func(_ int, run *routing.Run) { run.Seq *= 2 },
		"for one space":   func(i int, run *routing.Run) { run.Space, run.Seq = a, uint64(1+i) },
		"forbidden":       func(_ int, run *routing.Run) { run.Forbidden = true },
	} {
		if got := price(change); got < 3*joined {
			t.Errorf("runs %s cost %.3f s, and those that are joined %.3f s", name, got, joined)
		}
	}
}
