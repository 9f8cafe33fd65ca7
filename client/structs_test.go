package client_test

import (
	"math"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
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

func TestANilArrayOfAStructGetsItsDefaultIfItIsNewAndIsOtherwiseRefused(t *testing.T) {
	t.Parallel()
	type job struct {
		Hazards []string `json:"hazards" shapeshift:"default"`
	}
	w := worldOf(t, `{create: jobs, fields: {hazards: {type: array, of: string, default: [gas]}}}`)
	_, hers := w.open(w.config(1, client.NewMemory()))
	must.Get(hers.Create(jobs, "j", must.Get(client.Encode(job{}))))
	w.holds(hers, jobs, "j", fields{"hazards": []any{"gas"}})
	shown, _ := hers.Record(jobs, "j")
	if _, _, err := hers.Save(jobs, shown, must.Get(client.Encode(job{}))); err == nil {
		t.Error("a save of nil gives no error")
	}
}

func TestAnEncodedStructCanBeABase(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {title: string, permit: {type: bool, default: true}, steps: {type: list, fields: {what: string}}}}`,
		`{add: jobs.label, type: string, from: title}`)
	_, hers := w.open(w.config(2, client.NewMemory()))
	must.Get(hers.Create(jobs, "j", nil))
	shown, _ := hers.Record(jobs, "j")
	job := must.Get(client.Decode[typedJob](shown))[0]
	base := must.Get(client.Encode(job))
	job.Label = new("Mine")
	must.Get(hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: must.Get(client.Encode(job)), Base: base}))
	w.holds(hers, jobs, "j", fields{"label": "Mine"})
}

func TestASaveWithAValueThatIsNotJSONIsRefused(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {title: string, hours: number}}`)
	_, hers := w.open(w.config(1, client.NewMemory()))
	must.Get(hers.Create(jobs, "j", nil))
	shown, _ := hers.Record(jobs, "j")
	_, _, err := hers.Save(jobs, shown, fields{"title": "Pump"})
	must.Do(t, err)
	if _, _, err := hers.Save(jobs, shown, fields{"title": "Pump", "hours": math.NaN()}); err == nil {
		t.Error("a second save of NaN gives no error")
	}
	if _, err := hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"hours": 1}, Base: fields{"hours": math.NaN()}}); err == nil {
		t.Error("a base of NaN gives no error")
	}
}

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
