package space

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// However the folders are nested, and however long their ids, no command has to go through more than about a round of them.
func TestAnErasureOfVeryManyFoldersGoesInRounds(t *testing.T) {
	const folders = 2 * lens.MaxOps
	for shape, parentOf := range map[string]func(int) int{
		"flat": func(int) int { return 0 },
		"deep": func(i int) int { return max(i-1000, 0) },
	} {
		y := startYardOf(t, `{create: inspections, fields: {within: {type: ref, to: inspections, on_delete: cascade}}}`)
		id := func(i int) string { return fmt.Sprintf("%0250d", i) }
		y.gets("", office, crew, y.edit(crew, op("create", "inspections", id(0), nil), op("create", "inspections", "stays", nil)))
		var ops []lens.NamedOp
		for i := 1; i <= folders; i++ {
			if ops = append(ops, op("create", "inspections", id(i), map[string]any{"within": id(parentOf(i))})); len(ops) == 1024 {
				y.gets("", office, crew, y.edit(crew, ops...))
				ops = nil
			}
		}
		y.foldAll()
		largest, question := 0, must.Get(PlanErasure.Query(ErasureQuestion{Space: crew, Root: y.inspection(id(0))}))
		for done := false; !done; {
			plan := must.Get(PlanErasure.Answer(must.Get(y.Query(question))))
			switch largest = max(largest, len(plan.Open.Records)); {
			case !plan.More.IsEmpty():
				for more := true; more; more = plan.Added() {
					y.execute(plan.Add(crew, "ops", 1))
				}
			case plan.Open.Position == 0:
				y.execute(plan.Announce(crew, 1))
			default:
				y.execute(plan.Open.Close(crew))
				y.steps()
				done = !plan.Partial
			}
		}
		y.view(crew, func(v *View) {
			if v.Count() != 1 || largest > lens.MaxOps {
				t.Errorf("%s: %d records are left, and a round has had %d", shape, v.Count(), largest)
			}
		})
	}
}
