package resolve_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Ana changes a formula's input, and then the field that follows it. Bo, who has seen neither, changes that field too.
func TestAFieldStartsFromWhatItsFirstWriterInTurnHadOnShow(t *testing.T) {
	add := func(n float64) lens.NamedOp { return lens.NamedOp{Increment: map[string]float64{"out": n}} }
	set := func(v any) lens.NamedOp { return lens.NamedOp{Set: values{"out": v}} }
	for name, c := range map[string]struct {
		types         string
		first, second any
		ana, bo       lens.NamedOp
	}{
		"sum":  {"int", 100, 500, add(70), add(5)},
		"text": {"string", "pump north", "valve south", set("urgent valve south"), set("pump north leaks")},
	} {
		for _, isAnaFirst := range []bool{true, false} {
			// queue returns the edits of whoever is first, and the two devices in turn.
			queue := func() (*lostHistory, []*pending.Edit, [2]*story.Device) {
				h := newHistoryOf(values{"source": c.first}, `{create: jobs, fields: {source: `+c.types+`}}`, `{add: jobs.out, type: `+c.types+`, merge: `+name+`, from: source}`)
				edit := func(d *story.Device, op lens.NamedOp) *pending.Edit {
					op.Op, op.Collection, op.ID = "update", "jobs", "j"
					return must.Get(d.Edit(2, []lens.NamedOp{op}, false))
				}
				hers, his := []*pending.Edit{edit(h.ana, lens.NamedOp{Set: values{"source": c.second}}), edit(h.ana, c.ana)}, []*pending.Edit{edit(h.bo, c.bo)}
				if isAnaFirst {
					return h, hers, [2]*story.Device{h.ana, h.bo}
				}
				return h, his, [2]*story.Device{h.bo, h.ana}
			}
			inTurn := func() *lostHistory {
				h, _, devices := queue()
				devices[0].Sync()
				devices[1].Sync()
				return h
			}
			needSameInAnyOrder(t, inTurn)

			h, held, devices := queue()
			for _, e := range held {
				devices[0].Send(e, lens.RuleUndecided)
			}
			devices[1].Sync()
			for _, e := range held {
				h.server.Release(devices[0].Name, e)
			}
			if want := inTurn(); h.inEveryVersion() != want.inEveryVersion() || len(h.conflicts()) != len(want.conflicts()) {
				t.Errorf("after a hold the jobs are %s with %q, and not %s with %q", h.inEveryVersion(), h.conflicts(), want.inEveryVersion(), want.conflicts())
			}
		}
	}
}

// Ana's change is held or lost. The formula's input then changes, and Bo types over what the formula gives.
func TestALateStartDoesNotUndoAValueThatWasTypedOverANewerOne(t *testing.T) {
	set := func(v any) lens.NamedOp { return lens.NamedOp{Set: values{"out": v}} }
	for name, c := range map[string]struct {
		types                      string
		first, second, third, want any
		ana, bo                    lens.NamedOp
	}{
		"sum":  {"int", 100, 500, 900, 57, lens.NamedOp{Increment: map[string]float64{"out": 7}}, set(50)},
		"text": {"string", "pump north", "valve south", "tank", "urgent all done", set("urgent pump north"), set("all done")},
		"set":  {"array, of: string", []any{"a"}, []any{"b", "c"}, []any{"d"}, []any{"c", "x"}, set([]any{"x", "a"}), set([]any{"c"})},
	} {
		for _, how := range []string{"held", "held while the input changes again", "lost"} {
			h := newHistoryOf(values{"source": c.first}, `{create: jobs, fields: {source: {type: `+c.types+`}}}`, `{add: jobs.out, type: `+c.types+`, merge: `+name+`, from: source}`)
			edit := func(d *story.Device, op lens.NamedOp) *pending.Edit {
				op.Op, op.Collection, op.ID = "update", "jobs", "j"
				return must.Get(d.Edit(2, []lens.NamedOp{op}, false))
			}
			late := edit(h.ana, c.ana)
			if how == "lost" {
				h.ana.Sync()
				h.server.Restore(h.backup)
			} else {
				h.ana.Send(late, lens.RuleUndecided)
			}
			changeJob(h.cy, 2, lens.NamedOp{Set: values{"source": c.second}})
			if changeJob(h.bo, 2, c.bo); how == "held while the input changes again" {
				changeJob(h.cy, 2, lens.NamedOp{Set: values{"source": c.third}})
			}
			if how == "lost" {
				h.ana.Sync()
			} else {
				h.server.Release(h.ana.Name, late)
			}
			if got, want := story.Show(h.server.Public.List(2, "jobs")), story.Show(values{"out": c.want}); !strings.Contains(got, strings.Trim(want, "{}")) {
				t.Errorf("%s, %s: the jobs are %s, and lack %s", name, how, got, want)
			}
		}
	}
}
