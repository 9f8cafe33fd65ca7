package backup_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// This is the judge of the game in laws_test.go.

// An ending is what the server and the devices have at one moment.
type ending struct {
	records  map[shelf][]map[string]any
	shown    map[shelf][]string // by device
	rejected []*client.Edit
}

// end syncs the devices and reads them, between two readings of the server that agree.
func (g *game) end() ending {
	for {
		e := ending{records: g.allLawRecords(), shown: map[shelf][]string{}}
		for _, c := range slices.Concat(g.tablets, g.tablets) {
			g.sync(c)
		}
		for _, c := range g.tablets {
			e.rejected = append(e.rejected, c.Rejected()...)
			for at := range e.records {
				e.shown[at] = append(e.shown[at], fmt.Sprint(c.Space(at.space).List(at.collection)))
			}
		}
		if reflect.DeepEqual(e.records, g.allLawRecords()) {
			return e
		}
		g.counts["endings that a release disturbed"]++
	}
}

func (g *game) check() {
	end, isRejected := g.end(), map[string]bool{}
	for _, e := range end.rejected {
		g.counts[string(must.Get(e.Wait(g.ctx)).Code)]++
		for _, op := range e.Ops() {
			isRejected[op.Set["tag"].(string)] = true
		}
	}
	g.checkRecords(end)
	totals := totalsOf(end.records)
	if g.torn != nil {
		g.noteSurvivors()
	}
	for tag, op := range g.ops {
		if totals[op.address] += 0; strings.Contains(fmt.Sprint(g.verdictsOn(tag)), string(lens.RuleUndecided)) {
			g.counts["held ops"]++
		}
	}
	for _, op := range g.ops {
		if op.isTorn() {
			g.counts["torn ops"]++
		}
	}
	for a, total := range totals {
		possible, story := []int64{0}, ""
		for tag, op := range g.ops {
			if op.address != a {
				continue
			}
			story += fmt.Sprintf("\n%s (%s) adds %d; applied by an admin %v; torn %v%s", tag, op.story, op.amount, op.isOptional, op.isTorn(), g.verdictsOn(tag))
			for i := range len(possible) {
				if (op.isOptional || op.isTorn()) && isRejected[tag] {
					possible = append(possible, possible[i]+op.amount)
				} else if !isRejected[tag] {
					possible[i] += op.amount
				}
			}
		}
		if !slices.Contains(possible, total) {
			g.t.Errorf("%v has a total that is %d more than its ops give:%s", a, total-possible[0], story)
		}
	}
	if g.counts["ops"], g.counts["rejected ops"] = len(g.ops), len(isRejected); len(isRejected) > len(g.ops)/2 || g.counts["away from home"] == 0 {
		g.t.Errorf("too little has happened: %v", g.counts)
	}
}

// checkRecords demands that each record is in one space, and that every device shows it as the server does.
func (g *game) checkRecords(end ending) {
	isSeen := map[address]bool{}
	for at, records := range end.records {
		for i, shown := range end.shown[at] {
			if shown != fmt.Sprint(records) {
				g.t.Errorf("device %d shows the %s of %s as\n%v, and the server has\n%v", i, at.collection, at.space, shown, records)
			}
		}
		for _, r := range records {
			a := address{at.collection, r["home"].(string), r["id"].(string)}
			if isSeen[a] {
				g.t.Errorf("%v is in two spaces", a)
			} else if isSeen[a] = true; a.home != at.space {
				g.counts["away from home"]++
			}
		}
	}
}

// noteSurvivors finds the ops that a torn restore has kept, by the totals, since the histories that had them may be lost.
// It restores the same shards into another cluster, since the game's own is in use while it mends its moves.
func (g *game) noteSurvivors() {
	s := start(g.t, local.Config{Shards: 4})
	s.restoreTorn(g.torn...)
	s.write("e:crew", "office", model.Edit{Seq: 1, Ops: []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "x"}}}) // which waits for that
	for a, total := range totalsOf(s.allLawRecords()) {
		ops := slices.DeleteFunc(slices.Clone(g.older), func(op *countedOp) bool { return op.address != a })
		first, second := subsetsByTotal(ops[:len(ops)/2]), subsetsByTotal(ops[len(ops)/2:])
		for part, some := range first {
			if others, ok := second[total-part]; ok {
				for _, op := range slices.Concat(some, others) {
					op.hasSurvived = true
				}
			}
		}
	}
}

func subsetsByTotal(ops []*countedOp) map[int64][]*countedOp {
	subsets := map[int64][]*countedOp{0: nil}
	for _, op := range ops {
		for total, some := range maps.Clone(subsets) {
			subsets[total+op.amount] = append(slices.Clip(some), op)
		}
	}
	return subsets
}

type shelf struct{ space, collection string }

// allLawRecords reads again until two readings agree, since the release of a held edit can apply it, or move a record, at any time.
func (s *site) allLawRecords() map[shelf][]map[string]any {
	for last := map[shelf][]map[string]any(nil); ; {
		all := map[shelf][]map[string]any{}
		for _, name := range lawSpaces {
			for _, collection := range lawCollections {
				all[shelf{name, collection}] = must.Get(s.AllRecords(s.ctx, name, collection, 1))
			}
		}
		if reflect.DeepEqual(all, last) {
			return all
		}
		last = all
	}
}

func totalsOf(all map[shelf][]map[string]any) map[address]int64 {
	totals := map[address]int64{}
	for at, records := range all {
		for _, r := range records {
			totals[address{at.collection, r["home"].(string), r["id"].(string)}] = int64(r["total"].(float64))
		}
	}
	return totals
}
