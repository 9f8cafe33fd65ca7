package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These are as `shapeshift gen` writes them.
type (
	typedJob struct {
		ID     string      `json:"id,omitempty"`
		Label  *string     `json:"label" shapeshift:"formula"`
		Permit *bool       `json:"permit,omitzero"`
		Steps  []typedStep `json:"steps"`
		Title  *string     `json:"title"`
	}
	typedStep struct {
		ID    string  `json:"id,omitempty"`
		Label *string `json:"label" shapeshift:"formula"`
		Rank  *int64  `json:"rank,omitzero"`
		What  *string `json:"what"`
	}
)

func TestANilFieldOfAStructGetsItsDefaultOrFormulaOnlyInWhatIsNew(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {title: string, permit: {type: bool, default: true}, steps: {type: list, fields: {what: string, rank: {type: int, default: 3}}}}}`,
		`{add: jobs.label, type: string, from: title.upperAscii()}, {add: jobs.steps.label, type: string, from: what.upperAscii()}`)
	ana, hers := w.open(w.config(2, client.NewMemory()))
	bo, his := w.open(w.config(2, client.NewMemory()))
	encode := func(job typedJob) fields { return must.Get(client.Encode(job)) }
	step := func(id, what string, label any, rank int) fields {
		return fields{"id": id, "what": what, "label": label, "rank": rank}
	}
	ends := func(id string, want fields) {
		t.Helper()
		w.sync(ana, bo)
		w.holds(his, jobs, id, want)
	}

	must.Get(hers.Create(jobs, "j", encode(typedJob{Title: new("Pump"), Steps: []typedStep{{ID: "a", What: new("Drain")}}})))
	ends("j", fields{"label": "PUMP", "permit": true, "steps": []any{step("a", "Drain", "DRAIN", 3)}})
	must.Get(hers.Create(jobs, "zeros", encode(typedJob{Title: new("Pump"), Label: new(""), Permit: new(false)})))
	ends("zeros", fields{"label": "", "permit": false})
	must.Get(hers.Create(jobs, "map", fields{"title": "Pump", "label": nil}))
	ends("map", fields{"label": nil})

	shown, _ := hers.Record(jobs, "j")
	job := must.Get(client.Decode[typedJob](shown))[0]
	job.Label, job.Steps[0].Label = nil, nil
	job.Steps = append(job.Steps, typedStep{ID: "b", What: new("Fill")})
	steps := []any{step("a", "Drain", nil, 3), step("b", "Fill", "FILL", 3)}
	_, next, err := hers.Save(jobs, shown, encode(job))
	must.Do(t, err)
	ends("j", fields{"label": nil, "steps": steps})

	job = must.Get(client.Decode[typedJob](next))[0]
	job.Title = new("Valve")
	_, _, err = hers.Save(jobs, next, encode(job))
	must.Do(t, err)
	ends("j", fields{"title": "Valve", "permit": true, "steps": steps})
}
