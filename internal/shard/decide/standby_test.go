package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// withStandbys gives the rig a decider that has some, and returns what has a replica warm up.
func (r *rig) withStandbys() (standbys *marks.Standbys, warm func(replica int)) {
	standbys = marks.NewStandbys(1 << 30)
	r.decider = decide.New(decide.Config{Leader: r.Leader, Standbys: standbys, Lower: lowerJSON})
	return standbys, func(replica int) {
		must.Do(r.T, r.Node(replica).View(crew, func(v *space.View) {
			standbys.Follow(v)
			v.UnpackAhead(func(int) bool { return true })
		}))
	}
}

// Two replicas take turns to lead, and each now and then follows the log meanwhile.
func TestADeputysMarksGiveTheResultsOfTheFullSteps(t *testing.T) {
	taken := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			standbys, warm := h.withStandbys()
			bytes := 0
			h.afterRun = func() {
				if standbys.Bytes() < bytes {
					taken++
				}
				if h.oneIn(2) {
					warm(h.dice(2))
				}
				if h.oneIn(4) {
					h.Lead(h.dice(2))
				}
				if h.oneIn(8) {
					h.Fold(crew)
				}
				bytes = standbys.Bytes()
			}
			h.play()
		})
	}
	if !t.Failed() && taken < int(*seedCount) {
		t.Errorf("a leader went on from its standby only %d times", taken)
	}
}

func TestMarksThatHaveKeptOnlyTheirTailGiveTheResultsOfTheFullSteps(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			h.afterRun = func() {
				if h.oneIn(8) {
					h.Fold(crew)
				}
				if h.oneIn(3) {
					h.Do(crew, marks.KeepOnlyTail)
				}
			}
			h.play()
		})
	}
}

// A revision changes pages in a way that the log does not show. No leader may go on from the heads or the unpacked pages that it had.
func TestWhatIsKeptOfASpaceDoesNotOutliveARevision(t *testing.T) {
	revised := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			_, warm := h.withStandbys()
			h.afterRun = func() {
				if !h.oneIn(8) {
					return
				}
				h.Fold(crew)
				warm(0)
				warm(1)
				revised += h.forgetHistories()
				h.Lead(h.dice(2))
			}
			h.play()
		})
	}
	if !t.Failed() && revised < 10*int(*seedCount) {
		t.Errorf("only %d records were revised", revised)
	}
}

// forgetHistories has both the shard and its model forget all that a folded space's records can, and returns how many have changed.
func (h *history) forgetHistories() (changed int) {
	must.Do(h.T, h.Leading().Store.Revise(h.T.Context(), h.Leader, shardtest.ID, crew, func(v *space.View) space.Reviser {
		return func(key lens.Key, r *resolve.Record) bool {
			v.Facts().Resolver.Expire(key.Table, h.full.records[key], v.Folded())
			isChanged := v.Facts().Resolver.Expire(key.Table, r, v.Folded())
			if isChanged {
				changed++
			}
			return isChanged
		}
	}))
	return changed
}

func TestANewLeaderReadsOnlyTheRecordThatIsEdited(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	for i := range 200 {
		ana.push(ana.edit(create(fmt.Sprint("j", i), `"title": "Pump"`)))
	}
	r.Fold(crew)
	for i := range 200 {
		ana.push(ana.edit(update(fmt.Sprint("j", i), `"title": "Valve"`)))
	}
	r.Lead(1)
	ana.push(ana.edit(update("j7", `"risk": 3`)))
	r.expect(r.Leading().Store.Unpacked().Misses(), uint64(1))
	r.expect(r.field("j7", "title"), "Valve")
}

func TestAStandbyIsNotUsedOnceTheLogHasBeenRewritten(t *testing.T) {
	r := newRig(t, quota.Default)
	_, warm := r.withStandbys()
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"title": "secret"`)))
	warm(1)
	r.Do(crew, (*lead.Tx).Seal)
	r.Do(crew, func(tx *lead.Tx) {
		tx.RewriteLog(0, 1<<20, func(c *wire.Change, _ *space.Notes) bool {
			must.Do(t, c.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
				c.Edits = wire.MakeEdits(strings.Replace(e.Body, "secret", "------", 1))
				return nil
			}))
			return true
		})
	})
	r.Lead(1)
	ana.push(ana.edit(update("j", `"risk": 1`)))
	var body []byte
	r.Do(crew, func(tx *lead.Tx) {
		m := marks.Of(tx, marks.NewLayout(tx.Facts().Resolver), nil)
		defer m.Done()
		body = wire.AppendRecord(nil, m.Cells(r.key("j")))
	})
	r.expect(strings.Contains(string(body), "------"), true)
}

func TestANewLeaderCountsTheItemsOfARecordThatIsItselfEdited(t *testing.T) {
	r := newRig(t, quota.Quotas{Record: 4 << 10})
	ana, long := r.tablet("ana"), strings.Repeat("x", 2<<10)
	r.expect(ana.push(ana.edit(create("j", ``)), ana.edit(photo("p", "j", long)), ana.edit(photo("q", "j", long))), "1 2 3")
	r.Lead(1)
	r.expect(ana.push(ana.edit(update("j", `"title": "more"`))), "4:quota_exceeded")
}

func TestADeputysTailIsInTheScratchFileUntilItIsNeeded(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"kept":   func(*rig) {},
		"folded": func(r *rig) { r.Fold(crew) },
		"lost":   func(r *rig) { r.Node(1).Store.Unpacked().Close() },
	} {
		t.Run(name, func(t *testing.T) {
			const records, titleBytes = 100, 4 << 10
			r := newRig(t, quota.Default)
			standbys, warm := r.withStandbys()
			ana := r.tablet("ana")
			write := func(op func(id, set string) string, letter string) {
				for i := range records {
					if ana.push(ana.edit(op(fmt.Sprint("j", i), fmt.Sprintf(`"title": "%d%s"`, i, strings.Repeat(letter, titleBytes))))); i%7 == 0 {
						warm(1)
					}
				}
			}
			write(create, "x")
			if bytes := standbys.Bytes(); bytes == 0 || bytes > records*titleBytes/4 {
				t.Errorf("the standby takes %d bytes", bytes)
			}
			meanwhile(r)
			write(update, "y")
			r.Lead(1)
			r.Do(crew, func(tx *lead.Tx) {
				m := marks.Of(tx, marks.NewLayout(tx.Facts().Resolver), standbys)
				defer m.Done()
				for i := range records {
					key := r.key(fmt.Sprint("j", i))
					r.expect(m.Record(key.Table, key.ID).Cells, tx.Whole(key).Cells)
				}
			})
			r.expect(standbys.Bytes(), 0)
		})
	}
}

func TestMarksOutlastANewVersion(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"address": "1 High St, Leeds"`)), ana.edit(create("k", ``)), ana.edit(update("j", `"address": "2 High St, York"`)))
	r.evolve(migration.Publish(r.t.Catalog(), must.Get(migration.Parse("2.yaml", fmt.Appendf(nil, secondVersion, ", ")))))
	r.Do(crew, func(tx *lead.Tx) { r.expect(marks.AreMostlyOfBirths(tx), true) }) // only marks that have been kept can say so
	ana.push(ana.edit(update("j", `"risk": 3`)))
	r.expect(fmt.Sprint(r.field("j", "risk")), "3")
}
