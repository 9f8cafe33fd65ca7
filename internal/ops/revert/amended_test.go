package revert_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAnAmendmentListsWhatWasRevertedAcrossItsLens(t *testing.T) {
	first := model.File{Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {title: string, address: string,
  g: {type: number, merge: sum}, notes: {type: string, merge: text}}}]}`}
	right := model.File{Name: "002.yaml", Source: `{version: 2, steps: [
  {convert: jobs.g, to: {hg: number}, up: g / 100.0, down: hg * 100.0},
  {convert: jobs.notes, to: {remarks: string}, up: 'notes.replace("tap", "faucet")', down: 'remarks.replace("faucet", "tap")'},
  {split: jobs.address, into: [street, city], separator: "; "}]}`}
	wrong := model.File{Name: right.Name, Source: strings.NewReplacer("100.0", "10.0", "faucet", "spigot", `"; "`, `" "`).Replace(right.Source)}
	s := start(t, withoutMigrations)
	operator := s.as("admin")
	operator.AllowLoss = true
	must.Get(operator.Publish(t.Context(), first, wrong))
	s.do(`ana v1 create jobs/sum {"g": 300}
		bo v2 update jobs/sum {"hg": 1} {"hg": 0}
		bot v1 update jobs/sum {"g": 900}
		ana v1 create jobs/added {"g": 300}
		bot v2 update jobs/added {"hg": 1} {"hg": 0}
		ana v1 create jobs/text {"notes": "It leaks"}
		bo v2 update jobs/text {"remarks": "It leaks faucet"} {"remarks": "It leaks"}
		ana v1 update jobs/text {"notes": "Urgent It leaks"} {"notes": "It leaks"}
		bot v1 update jobs/text {"notes": "x"}
		ana v1 create jobs/oneSide {"g": 300}
		bot v1 update jobs/oneSide {"g": 900}
		ana v1 create jobs/otherField {"g": 300}
		bo v2 update jobs/otherField {"hg": 1} {"hg": 0}
		bot v1 update jobs/otherField {"title": "x"}
		ana v1 create jobs/afterwards {"g": 300}
		cron v2 update jobs/afterwards {"hg": 1} {"hg": 0}
		revert bot`)
	if !must.Get(operator.Amend(t.Context(), right)).Results[0].MayMissItems {
		t.Error("the amendment does not say that there may be a list")
	}
	for isRepairing := true; isRepairing; { // each call waits for the repairs
		isRepairing = strings.Contains(must.Get(operator.Amend(t.Context(), right)).Results[0].Note, "still being repaired")
	}
	s.do("revert cron")
	var listed []string
	for _, record := range must.Get(operator.Unrepaired(t.Context(), 2)) {
		listed = append(listed, record.ID)
	}
	if want := []string{"added", "sum", "text"}; !slices.Equal(listed, want) {
		t.Errorf("listed %q, want %q", listed, want)
	}
	s.do(`ana v1 sees jobs/oneSide {"g": 300}
		ana v1 sees jobs/otherField {"g": 400}
		revert bot
		ana v1 sees jobs/sum {"g": 400}
		ana v1 sees jobs/added {"g": 300}
		ana v1 sees jobs/text {"notes": "Urgent It leaks tap"}`)
}

func TestAnArrayThatALensRebuildsIsListedAndLeftWhole(t *testing.T) {
	s := start(t, withoutMigrations)
	must.Get(s.as("admin").Publish(t.Context(),
		model.File{Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {pipes: {type: array, of: {name: string, cm: number}}}}]}`},
		model.File{Name: "002.yaml", Source: `{version: 2, steps: [{convert: jobs.pipes, to: {tubes: {type: array, of: {name: string, m: number}}},
  up: 'pipes.map(p, {"name": p.name, "m": p.cm / 100.0})', down: 'tubes.map(p, {"name": p.name, "cm": p.m * 100.0})'}]}`}))
	s.do(`ana v1 create jobs/j {"pipes": [{"name": "a", "cm": 120}]}
		bo v2 update jobs/j {"tubes": [{"name": "a", "m": 1.2}, {"name": "b", "m": 3}]} {"tubes": [{"name": "a", "m": 1.2}]}
		bot v1 update jobs/j {"pipes": [{"name": "a", "cm": 1}, {"name": "b", "cm": 1}]}
		revert bot j.pipes:unwritable
		ana v1 sees jobs/j {"pipes": [{"name": "a", "cm": 1}, {"name": "b", "cm": 1}]}`)
}

func TestAnAmendmentListsAFormulasValueThatARevertHasWritten(t *testing.T) {
	minutes := func(by string) model.File {
		return model.File{Name: "002.yaml", Source: `{version: 2, steps: [{add: jobs.minutes, type: int, from: hours * ` + by + `}]}`}
	}
	s := start(t, withoutMigrations)
	must.Get(s.as("admin").Publish(t.Context(), model.File{Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {hours: int}}]}`}, minutes("6")))
	s.do(`ana v1 create jobs/follows {"hours": 2}
		ana v2 create jobs/typed {"hours": 2, "minutes": 125}
		bot v2 update jobs/follows {"minutes": 0}
		bot v2 update jobs/typed {"minutes": 0}
		revert bot follows.minutes:formula`)
	must.Get(s.as("admin").Amend(t.Context(), minutes("60")))
	if listed := must.Get(s.as("admin").Unrepaired(t.Context(), 2)); len(listed) != 1 || listed[0].ID != "follows" {
		t.Errorf("listed %+v", listed)
	}
}
