package api_test

import (
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
)

// The tests in this file measure the process, so they do not run beside others.

var mallory = auth.Grant{Subject: "mallory", Write: []string{"north:crew"}}

func memory() (stats runtime.MemStats) {
	runtime.GC()
	runtime.GC() // pools last for two
	runtime.ReadMemStats(&stats)
	return stats
}

func repeatOp(op string, count int) string {
	return strings.Join(slices.Repeat([]string{op}, count), ",")
}

// At version 1, each op that sets the city is the whole address.
func TestASmallEditIsNotReadAsAHugeOne(t *testing.T) {
	const ops, addressBytes = 512, 1_000_000
	s := start(t).as(mallory)
	s.write(1, "w", 1, create("i1", fmt.Sprintf(`{"title": "t", "address": "%s, Leeds, LS1"}`, strings.Repeat("x", addressBytes))))
	s.write(2, "w", 2, repeatOp(update("i1", `{"city": "York"}`), ops), update("i1", `{"title": "last"}`)).verdicts("applied", "applied")

	changes := s.get(crew + "/changes?version=1&follow=false&after=1").body
	lines := strings.Split(strings.TrimSpace(string(changes)), "\n")
	costly, last := decode[model.Change]([]byte(lines[0])).Ops, decode[model.Change]([]byte(lines[1])).Ops
	if len(changes) > ops*addressBytes/10 || len(costly) != ops {
		t.Fatalf("the changes take %d bytes, with %d ops", len(changes), len(costly))
	}
	if costly[0].Omitted || !costly[ops-1].Omitted || costly[ops-1].ID != "i1" || last[0].Set["title"] != "last" {
		t.Errorf("the wrong ops are omitted: %v, %v, %v", costly[0].Omitted, costly[ops-1], last)
	}

	history := s.get(crew + "/records/inspections/i1/history?version=1&after=1").body
	if events := decode[model.History](history).History; len(history) > ops*addressBytes/5 || len(events) != ops {
		t.Errorf("the history takes %d bytes, with %d events", len(history), len(events))
	}
}

func TestUnreadAnswersOfOneSubjectTakeBoundedMemory(t *testing.T) {
	const budget, items, readers = 256 << 20, 8, 40
	admin := start(t, func(c *node.Config) { c.MemoryBytes = budget })
	s := admin.as(mallory)
	s.write(1, "w", 1, create("i1", `{"title": "t"}`))
	for i := range items {
		s.write(1, "w", 2+i, fmt.Sprintf(`{"op": "create", "collection": "inspections.photos", "id": "p%d", "parent": "i1",
			"set": {"url": "%s"}}`, i, strings.Repeat("x", 1_000_000))).verdicts("applied")
	}
	before, answered := memory().HeapAlloc, 0
	for range readers {
		switch response := s.open("GET", crew+"/records/inspections/i1?version=1", ""); response.StatusCode {
		case http.StatusOK:
			answered++
		case http.StatusTooManyRequests:
		default:
			t.Fatal(response.Status)
		}
	}
	if held := int64(memory().HeapAlloc - before); held > budget/4 || answered == 0 {
		t.Errorf("%d unread answers hold %d MiB", answered, held>>20)
	}
	admin.as(auth.Grant{Subject: "ana", Read: []string{"north:*"}}).get(crew + "/records/inspections/i1?version=1").has(`{}`)
}

func TestJSONThatNoEditCouldHoldIsNotDecoded(t *testing.T) {
	const requests = 3
	s := start(t).as(auth.Grant{Subject: "mallory", Read: []string{"south:*"}})
	ops := create("i1", `{"title": [`+repeatOp(`{"":0}`, 1_000_000)+`]}`)
	before := memory().TotalAlloc
	var all sync.WaitGroup
	for i := range requests {
		all.Go(func() { s.write(1, fmt.Sprint("w", i), 1, ops).verdicts("forbidden") })
	}
	all.Wait()
	if each := (memory().TotalAlloc - before) / requests; each > 30*uint64(len(ops)) {
		t.Errorf("a request of %d bytes allocates %d", len(ops), each)
	}
}
