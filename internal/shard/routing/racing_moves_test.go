package routing_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

// The jobs go on moving during the push and its repeat, so the itinerary is out of date.
func TestLateEditsCountOnceWhileTheirRecordsKeepMoving(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, random := newNode(t, 0), rand.New(rand.NewPCG(seed, 1))
			n.rules(`{name: refuses, collection: jobs, on: update, fields: [risk], allow: "after.risk != 1"}`)
			office, places := n.tablet("office", a), map[string]string{}
			for i := range 5 {
				office.push(office.edit(create(fmt.Sprint(i), `"count": 0, "risk": 0`)))
				places[fmt.Sprint(i)] = a
			}
			ana, counts, parents := n.tablet("ana", a), map[string]int{}, map[string]string{}
			var edits []*pending.Edit
			var refused int
			for i := range 120 {
				switch job, photo := fmt.Sprint(random.IntN(5)), fmt.Sprint("p", i); {
				case i == 60:
					refused, edits = len(edits), append(edits, ana.edit(update(job, `"risk": 1`)))
				case i%5 == 0:
					parents[photo] = job
					edits = append(edits, ana.edit(photoOp("create", photo, job, "x")), ana.edit(photoOp("update", photo, job, "y")))
				default:
					counts[job]++
					edits = append(edits, ana.edit(update(job, fmt.Sprint(`"count": `, counts[job]))))
				}
			}
			moveSome := func(count int) {
				for range count {
					job, to := fmt.Sprint(random.IntN(5)), lateSpaces[random.IntN(len(lateSpaces))]
					if to == places[job] {
						continue
					} else if _, err := n.Move(n.Context(), routing.Move{From: places[job], To: to, Record: n.key(job), Seen: math.MaxUint32}, nil); err == nil {
						places[job] = to
					}
				}
			}
			moveSome(6)
			var moving sync.WaitGroup
			moving.Go(func() { moveSome(25) })
			first, second := ana.push(edits...), ana.push(edits...)
			moving.Wait()
			n.expect(second, first)
			for i, verdict := range strings.Fields(first) {
				n.expect(strings.HasPrefix(verdict, "ok"), i != refused)
			}
			for job, place := range places {
				n.expect(n.field(place, job, "count"), fmt.Sprint(counts[job]))
			}
			found, want := map[string]map[string]bool{}, map[string]map[string]bool{}
			for photo, job := range parents {
				found[photo], want[photo] = map[string]bool{}, map[string]bool{places[job]: true}
			}
			for _, name := range lateSpaces {
				n.do(name, func(tx *lead.Tx) {
					for key := range tx.Keys(lens.Key{}) {
						if found[key.ID] != nil && tx.Record(key.Table, key.ID).Exists() {
							found[key.ID][name] = true
						}
					}
				})
			}
			n.expect(found, want)
		})
	}
}
