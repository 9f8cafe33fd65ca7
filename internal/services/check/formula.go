package check

import (
	"fmt"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// formulaKind is the kind under which a report lists formulas among the lenses. They go one way
// only, so all that can be counted is how often they fail.
const formulaKind = "formula"

// sidesOf returns the inputs of a formula, with their names and types, and its one output.
func (t *Trial) sidesOf(v *schema.Version, f *schema.Formula) (inputs, output *side) {
	catalog := t.proposed.Catalog()
	inputs, output = &side{}, &side{slots: []schema.Slot{f.Slot}}
	output.name(catalog, v)
	for _, in := range f.Inputs {
		name, def := "id", schema.SlotDef{Type: schema.Type{Kind: schema.String}}
		if in.From != schema.FromID {
			name, def = catalog.Slot(in.Slot).Name, *catalog.Slot(in.Slot)
		}
		if in.From == schema.FromRecord {
			name = strings.TrimPrefix(name, catalog.Slot(def.Table).Name+".")
		} else if in.From == schema.FromChildren {
			def.Type = schema.Type{Kind: schema.Array, Of: new(def.Type)}
		}
		inputs.names, inputs.defs = append(inputs.names, name), append(inputs.defs, &def)
	}
	inputs.other = output
	return inputs, output
}

func (t *Trial) compute(f *schema.Formula, inputs *side, values []any) trip {
	result, failed := t.proposed.Compute(f.Slot, values)
	done := trip{from: inputs, before: values, after: []any{result}, back: values, outcome: model.Exact}
	if failed {
		done.outcome = model.Failed
	}
	return done
}

func (t *Trial) judgeFormula(v *schema.Version, f *schema.Formula) model.CheckedLens {
	inputs, output := t.sidesOf(v, f)
	checked := model.CheckedLens{
		Kind: formulaKind, Collection: t.collectionOf(v, output.defs[0].Table), From: append([]string{}, inputs.names...), To: output.names,
	}
	g := newGenerator(&schema.Lens{Up: []*expr.Node{f.Value}})
	for round := range rounds {
		t.compute(f, inputs, g.values(inputs, round)).count(&checked.Generated, "", "")
	}
	for _, example := range checked.Generated.Examples {
		if example.Outcome == model.Failed {
			checked.Warnings = []string{fmt.Sprintf(
				"it fails on some values, and then gives %s", output.show([]any{output.defs[0].Default}))}
		}
	}
	return checked
}

// tryFormulas counts what each formula of v makes of a real record.
func (t *Trial) tryFormulas(v *schema.Version, record found, into []model.CheckedLens) {
	for i := range v.Formulas {
		if f := &v.Formulas[i]; t.proposed.Catalog().Slot(f.Slot).Table == record.table {
			inputs, _ := t.sidesOf(v, f)
			values := t.proposed.Inputs(record.id, record.Record, record.source, f.Slot)
			t.compute(f, inputs, values).count(&into[i].Real, record.space, record.id)
		}
	}
}
