package resolve_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A lens that truncates a binary fraction reads 0.29 dollars as 28 cents. To add cents must still add just so many.
func TestCentsAddUpExactlyAboveASumInDollars(t *testing.T) {
	holdTo(t, 120, func(t *trial) {
		t.server = story.NewSpace(translator(`{create: c, fields: {n: {type: number, merge: sum}}}`,
			`{convert: c.n, to: {n: int}, up: int(n * 100.0), down: double(n) / 100.0}`))
		devices, created := []*story.Device{t.server.NewDevice("ana"), t.server.NewDevice("bo")}, update("c", "r", map[string]any{"n": float64(t.IntN(100000)) / 1000})
		created[0].Op = "create"
		must.Get(devices[0].Edit(1, created, false))
		for _, d := range devices {
			d.Sync()
		}
		cents := func() int {
			doc, _ := t.server.Public.Get(2, "c", "r")
			return number(doc["n"])
		}
		races, lastTypist := 0, devices[0]
		for range 50 {
			d, added, want := pick(t.dice, devices...), 1+t.IntN(500), cents()
			shown, _, _ := d.Get(2, "c", "r")
			if d != lastTypist && number(shown["n"]) != want {
				races++
			}
			lastTypist = d
			must.Get(d.Edit(2, update("c", "r", map[string]any{"n": number(shown["n"]) + added}), false))
			if t.send(d, ""); t.chance(0.3) {
				d.Pull()
			}
			law(cents() == want+added, addsExactly, want, "and", added, "make", cents())
		}
		law(len(t.server.Record(t.server.Keys()[0].Table, "r").Conflicts) == races, conflictsAreReal)
	})
}

// 1,001 grams are 1.001 kilos, which convert back to 1000.9999999999999 grams. That is no remainder, and must not spoil the next figure.
func TestAFigureThatMeetsNoRaceReadsExactlyInEveryUnit(t *testing.T) {
	units := translator(`{create: c, fields: {n: {type: number, merge: sum}}}`,
		`{convert: c.n, to: {n: number}, up: n * 1000.0, down: n / 1000.0}`, `{convert: c.n, to: {n: number}, up: n / 28.35, down: n * 28.35}`)
	holdTo(t, 120, func(t *trial) {
		t.server = story.NewSpace(units)
		d := t.server.NewDevice("ana")
		for i := range 50 {
			version := uint32(1 + t.IntN(3))
			figure := map[string]any{"n": float64(t.IntN(pick[int](t.dice, 2, 1e3, 1e9))) / pick(t.dice, 1.0, 8, 10)}
			ops, fresh := update("c", "r", figure), story.NewSpace(units)
			ops[0].Op = "create"
			bo := fresh.NewDevice("bo")
			must.Get(bo.Edit(version, ops, false))
			if bo.Sync(); i > 0 {
				ops = update("c", "r", figure)
			}
			if shown, _, _ := d.Get(version, "c", "r"); shown["n"] == figure["n"] {
				continue
			}
			must.Get(d.Edit(version, ops, false))
			d.Sync()
			for reader := uint32(1); reader <= 3; reader++ {
				got, _ := t.server.Public.Get(reader, "c", "r")
				want, _ := fresh.Public.Get(reader, "c", "r")
				law(got["n"] == want["n"], addsExactly, figure, "at version", version, "reads as", got, "at", reader, "and not as", want)
			}
		}
	})
}

func TestAFigureThatIsTypedAgainWhileTheFirstIsHeldIsAConflict(t *testing.T) {
	h := newLostHistory()
	held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"used": 5}), false))
	h.ana.Send(held, lens.RuleUndecided)
	saveKnowingly(h.ana, "j", values{"used": 5})
	h.server.Release("ana", held)
	if job, _ := h.server.Public.Get(1, "jobs", "j"); number(job["used"]) != 5 && len(h.conflicts()) == 0 {
		t.Errorf("the sum is %v, with no conflict", job["used"])
	}
}

// Ana's increment first gives 31, and Bo's changes first give 4,011. The server can count only his removal, which gives 11.
func TestAnIncrementIsDoubtedIfAChildHasLeftTheFormulaThatItEnds(t *testing.T) {
	s := story.NewSpace(translator(`{create: jobs, fields: {title: string}}, {create: parts, fields: {cost: int, job: {type: ref, to: jobs, on_delete: cascade}}}`,
		`{add: jobs.total, type: int, merge: sum, from: parts.cost.sum()}`))
	part := func(id string, cost int) lens.NamedOp {
		return lens.NamedOp{Op: "create", Collection: "parts", ID: id, Set: values{"cost": cost, "job": "j"}}
	}
	bo := s.NewDevice("bo")
	must.Get(bo.Edit(2, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "j"}, {Op: "create", Collection: "jobs", ID: "k"}, part("p", 10), part("q", 20)}, false))
	bo.Sync()
	ana := s.NewDevice("ana")
	must.Get(ana.Edit(2, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Increment: map[string]float64{"total": 1}}}, false))
	must.Get(bo.Edit(2, append(update("parts", "q", values{"job": "k"}), part("r", 4000)), false))
	bo.Sync()
	ana.Sync()
	job := lens.Key{Table: s.Translator().Catalog().Version(2).Table("jobs").Slot, ID: "j"}
	open := s.Record(job.Table, job.ID).Conflicts
	if len(open) != 1 {
		t.Fatalf("there are %d conflicts", len(open))
	}
	must.Get(ana.Settle(2, job, open[0].ID(), true))
	ana.Sync()
	if doc, _ := s.Public.Get(2, "jobs", "j"); number(doc["total"]) != 31 {
		t.Errorf("the total is %v", doc["total"])
	}
}

func TestOnlyARejectedEditThatBearsOnAFormulaExplainsItsFigure(t *testing.T) {
	part := func(id string, cost int) lens.NamedOp {
		return lens.NamedOp{Op: "create", Collection: "parts", ID: id, Set: values{"cost": cost, "job": "j"}}
	}
	rude := values{"title": "rude"}
	bearing := [][]lens.NamedOp{
		{part("s", 5)}, update("parts", "p", values{"cost": 15}), update("parts", "p", values{"job": "k"}), update("jobs", "j", values{"total": 50}),
		{{Op: "delete", Collection: "parts", ID: "p"}},
	}
	for i, refused := range append(bearing, update("jobs", "k", rude), update("jobs", "j", rude), update("parts", "p", rude)) {
		conflicts := min(i/len(bearing), 1)
		s := story.NewSpace(translator(`{create: jobs, fields: {title: string}}, {create: parts, fields: {title: string, cost: int, job: {type: ref, to: jobs, on_delete: cascade}}}`,
			`{add: jobs.total, type: int, merge: sum, from: parts.cost.sum()}`))
		bo := s.NewDevice("bo")
		must.Get(bo.Edit(2, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "j"}, {Op: "create", Collection: "jobs", ID: "k"}, part("p", 10), part("q", 20)}, false))
		bo.Sync()
		ana := s.NewDevice("ana")
		first := must.Get(ana.Edit(2, refused, false))
		must.Get(ana.Edit(2, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Increment: map[string]float64{"total": 1}}}, false))
		if conflicts > 0 {
			must.Get(bo.Edit(2, update("parts", "q", values{"job": "k"}), false))
			bo.Sync()
		}
		ana.Send(first, lens.RuleRefused)
		ana.Sync()
		if open := s.Record(s.Translator().Catalog().Version(2).Table("jobs").Slot, "j").Conflicts; len(open) != conflicts {
			t.Errorf("after %v there are %d conflicts", refused, len(open))
		}
	}
}

// Ana's addition is held. Bo then gives the sum a figure that does not rest on the one before.
func TestAReleasedAdditionGivesWayToALaterRecount(t *testing.T) {
	for name, count := range map[string]func(*lostHistory){
		"a recount": func(h *lostHistory) { changeJob(h.bo, 1, lens.NamedOp{Recount: map[string]float64{"stock": 9}}) },
		"a clearing and a figure": func(h *lostHistory) {
			saveKnowingly(h.bo, "j", values{"stock": nil})
			saveKnowingly(h.bo, "j", values{"stock": 9.0})
		},
	} {
		h := newHistoryOf(values{"stock": 10.0}, stockOnly)
		held := must.Get(h.ana.Edit(1, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Increment: map[string]float64{"stock": 35}}}, false))
		h.ana.Send(held, lens.RuleUndecided)
		count(h)
		if h.server.Release("ana", held); h.job() != `{"id":"j","stock":9}` || fmt.Sprint(h.conflicts()) != "[ana 1 lost to bo]" {
			t.Errorf("after %s the job is %s, and the conflicts are %q", name, h.job(), h.conflicts())
		}
		if keepLostSides(h.ana); name == "a recount" && h.job() != `{"id":"j","stock":45}` {
			t.Errorf("once her side is kept, the job is %s", h.job())
		}
	}
}
