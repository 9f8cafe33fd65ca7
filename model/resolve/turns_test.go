package resolve_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// These laws need no model of a merge. They play one history plainly and with late ops, and compare the two.

const (
	endsAsInTurn    = "late ops give the values that they give in turn"
	nobodyIsAlarmed = "late ops add no conflict to a history that has none"
)

var turnFields = []string{"hazards", "stock", "notes", "tags", "steps", "used", "address"}

func newTurnsHistory() *lostHistory {
	s := story.NewSpace(translator(`{create: jobs, fields: {hazards: {type: array, of: string}, stock: {type: map, of: int}, address: string,
		notes: {type: string, merge: text}, tags: {type: array, of: string, merge: set}, steps: {type: array, of: string, merge: list},
		used: {type: int, merge: sum}}}`, `{split: jobs.address, into: [street, city], separator: "|"}`))
	two := []any{"a", "b"}
	saveJob(s.NewDevice("office"), 1, "create", values{
		"hazards": two, "tags": two, "steps": two, "stock": values{"a": 1.0}, "notes": "a b", "used": nil, "address": "a|b",
	})
	return &lostHistory{s, s.BackUp(), s.NewDevice("ana"), s.NewDevice("bo"), s.NewDevice("cy")}
}

func (h *lostHistory) job() string {
	job, _ := h.server.Public.Get(1, "jobs", "j")
	return story.Show(job)
}

// changeOf returns a small change to a field of the job that a device shows.
func (t *trial) changeOf(d *story.Device, name string) values {
	job, _, _ := d.Get(1, "jobs", "j")
	piece, v := pick(t.dice, "a", "b", "c", "d", "e", "f", "g"), job[name]
	switch name {
	case "used":
		v = float64(number(v) + 1 + t.IntN(9))
	case "stock":
		stock := maps.Clone(v.(values))
		stock[piece], v = float64(t.IntN(99)), stock
	case "address":
		parts := strings.Split(text(v), "|")
		parts[t.IntN(2)] = piece
		v = strings.Join(parts, "|")
	default:
		pieces := members(v)
		if at := t.IntN(len(pieces) + 1); at < len(pieces) && t.chance(0.4) {
			pieces = slices.Delete(pieces, at, at+1)
		}
		if t.chance(0.8) && (name != "tags" || !slices.Contains(pieces, piece)) {
			pieces = slices.Insert(pieces, t.IntN(len(pieces)+1), piece)
		}
		if v = asArray(pieces); name == "notes" {
			v = strings.Join(pieces, " ")
		}
	}
	t.tell("%s changes %s from %v to %v", d.Name, name, job[name], v)
	return values{name: v}
}

func TestALostHistoryReturnsAsItWasInAnyOrder(t *testing.T) {
	holdTo(t, 600, func(t *trial) {
		h, name := newTurnsHistory(), pick(t.dice, turnFields...)
		for range 2 + t.IntN(5) {
			d := pick(t.dice, h.ana, h.bo, h.cy)
			if t.chance(0.8) {
				d.Sync()
			}
			saveJob(d, 1, "update", t.changeOf(d, name))
		}
		job, conflicts, order := h.job(), h.conflicts(), pick(t.dice, "abc", "acb", "bac", "bca", "cab", "cba")
		h.restore(order)
		law(h.job() == job, endsAsInTurn, order, h.job(), "was", job)
		law(len(conflicts) > 0 || len(h.conflicts()) == 0, nobodyIsAlarmed, order, h.conflicts())
	})
}

func TestAHeldEditEndsAsIfItHadNotBeenHeld(t *testing.T) {
	holdTo(t, 600, func(t *trial) {
		h, name := newTurnsHistory(), pick(t.dice, turnFields...)
		for range 2 + t.IntN(4) {
			must.Get(h.ana.Edit(1, update("jobs", "j", t.changeOf(h.ana, name)), false))
		}
		shown, _, _ := h.ana.Get(1, "jobs", "j")
		held := slices.DeleteFunc(slices.Clone(h.ana.Edits), func(e *pending.Edit) bool {
			return h.ana.Send(e, pick(t.dice, "", "", lens.RuleUndecided)).Code == ""
		})
		for _, e := range held {
			t.tell("%d was held", e.Seq)
			h.server.Release("ana", e)
		}
		law(h.job() == story.Show(shown), endsAsInTurn, h.job(), "was", story.Show(shown), h.conflicts())
		law(len(held) > 1 || len(h.conflicts()) == 0, nobodyIsAlarmed, h.conflicts()) // the first of several is merged without the others
	})
}

func TestAValueThatWasReplayedInTurnIsStillClaimed(t *testing.T) {
	h := newTurnsHistory()
	saveKnowingly(h.ana, "j", values{"hazards": []any{"a", "b", "live cable"}})
	saveKnowingly(h.bo, "j", values{"hazards": []any{"a", "b", "live cable", "dog"}})
	h.restore("ba")
	saveJob(h.cy, 1, "delete", nil)
	needSameConflicts(t, []string{"bo 1 lost to cy"}, h.conflicts())
}

func TestALateChangeThatCannotBeReplayedIsAConflict(t *testing.T) {
	for name, with := range map[string]func(string) any{
		"hazards": func(last string) any { return []any{"a", "b", "live cable", last} },
		"notes":   func(last string) any { return "a b the valve is " + last + " safe" },
	} {
		h := newTurnsHistory()
		saveKnowingly(h.ana, "j", values{name: with("hers")})
		for i := range 130 {
			saveKnowingly(h.bo, "j", values{name: with(fmt.Sprint("hers ", i))})
		}
		if h.restore("ba"); !slices.Contains(h.conflicts(), "ana 1 lost to bo") {
			t.Errorf("%s: the job is %s, and the conflicts are %q", name, h.job(), h.conflicts())
		}
	}
}

func TestAReorderingThatReturnsBeforeItsEntryIsNotDropped(t *testing.T) {
	s := story.NewSpace(translator(`{create: jobs, fields: {steps: {type: list, of: {text: string}}}}`))
	saveJob(s.NewDevice("office"), 1, "create", values{"steps": []any{values{"id": "open"}}})
	h := &lostHistory{server: s, backup: s.BackUp(), ana: s.NewDevice("ana"), bo: s.NewDevice("bo")}
	must.Get(h.ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "jobs.steps", ID: "isolate", Parent: "j"}}, false))
	h.ana.Sync()
	h.bo.Sync()
	must.Get(h.bo.Edit(1, []lens.NamedOp{{Op: "update", Collection: "jobs.steps", ID: "isolate", Position: "0V"}}, false))
	h.bo.Sync()
	job := h.job()
	if h.restore("ba"); h.job() != job || strings.Index(job, "isolate") > strings.Index(job, "open") {
		t.Errorf("the job is %s, and was %s", h.job(), job)
	}
}

func TestAHeldKeyIsNotLostInSilenceBehindAColleagueAndItsAuthor(t *testing.T) {
	h := newTurnsHistory()
	held := must.Get(h.ana.Edit(1, update("jobs", "j", values{"stock": values{"a": 1.0, "pumps": 2.0}}), false))
	h.ana.Send(held, lens.RuleUndecided)
	saveKnowingly(h.bo, "j", values{"stock": values{"a": 1.0, "seals": 3.0}})
	saveKnowingly(h.ana, "j", values{"stock": values{"a": 1.0, "seals": 3.0, "nuts": 4.0}})
	if h.server.Release("ana", held); !strings.Contains(h.job(), "pumps") && len(h.conflicts()) == 0 {
		t.Errorf("the job is %s, with no conflict", h.job())
	}
}
