package judge_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// The sum is 10, which a wrong lens shows Ana as 1,000 tenths. She types 110.
func TestAFigureStandsAsTypedOnlyOverAWrongOneAndWithAConflict(t *testing.T) {
	const convert = "{version: 7, steps: [{convert: inspections.priority, to: {tenths: int}, up: priority * %d, down: tenths / %[1]d}]}"
	wrong := filepath.Join(t.TempDir(), "7.yaml")
	must.Do(t, os.WriteFile(wrong, fmt.Appendf(nil, convert, 100), 0o600))
	for name, c := range map[string]struct {
		typed int
		spoil func(*watchedTrial, *lens.Record)
		want  string
	}{
		"it would overdraw":     {110, func(*watchedTrial, *lens.Record) {}, ""},
		"nobody is told":        {110, func(_ *watchedTrial, r *lens.Record) { dropConflicts(r) }, "no conflict"},
		"it would not overdraw": {1010, func(r *watchedTrial, _ *lens.Record) { r.spoil("pump", r.set("priority", 101)) }, "it has gone from"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWatchedTrial(wrong)
			bo := r.device("bo")
			r.send(bo, edit(bo, 6, "update", "pump", set{"priority": 10}), "")
			ana := r.device("ana")
			typed := edit(ana, 7, "update", "pump", set{"tenths": c.typed})
			amendment, _, err := migration.Amend(r.Translator().Catalog(), must.Get(migration.Parse("7.yaml", fmt.Appendf(nil, convert, 10))))
			must.Do(t, err)
			must.Do(t, r.Migrate(amendment))
			r.watcher.Last = r.Translator()
			r.send(ana, typed, "", func(pump *lens.Record) { c.spoil(r, pump) })
			r.needFinding(t, c.want)
		})
	}
}

func TestASecondCreateHasSeenTheRecordThatItsOwnEditHasMade(t *testing.T) {
	for figure, want := range map[int]string{7: "", 12: "it has gone from"} {
		r := newWatchedTrial()
		ana := r.device("ana")
		create := func(priority int) lens.NamedOp {
			return lens.NamedOp{Op: "create", Collection: inspections, ID: "valve", Set: set{"title": "Valve", "priority": priority}}
		}
		lost, deletion := edit(ana, 6, "create", "valve", set{"title": "Valve"}), edit(ana, 6, "delete", "valve", nil)
		r.send(ana, lost, lens.RuleRefused)
		r.send(ana, deletion, lens.RuleRefused)
		ana.Pull()
		e := must.Get(ana.Edit(6, []lens.NamedOp{create(5), create(7)}, false))
		for i := range e.Ops[1].Writes { // as when a pending delete hides the record
			e.Ops[1].Writes[i].Base, e.Ops[1].Seen.Cursor, e.Ops[1].Seen.Mine = "", r.Head(), []lens.Numbered{{Writer: deletion.Writer, Seq: deletion.Seq}}
		}
		number := lens.Numbered{Writer: e.Writer, Seq: e.Seq}
		r.watcher.Made(ana.Name, number, e.Version, string(e.Body()))
		r.watcher.Decided(number, ana.Send(e, "").At.Position, false)
		reading := func(priority int) *lens.Record {
			valve := r.record("valve").Clone()
			valve.Cells = append(valve.Cells, lens.Cell{Set: r.set("priority", priority)})
			return valve
		}
		r.watcher.Step(r.Translator(), e.Key(0), nil, reading(5), nil)
		r.watcher.Step(r.Translator(), e.Key(1), reading(5), reading(figure), nil)
		r.needFinding(t, want)
	}
}
