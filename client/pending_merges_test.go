package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAValueThatIsSavedBesideItsFormulasSourceStays(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {title: string, site: string}}", "{add: jobs.billing, type: string, from: site}")
	ana, here := w.open(w.config(2, client.NewMemory()))
	for _, id := range []string{"given", "copied"} {
		must.Get(here.Create("jobs", id, fields{"title": "Pump", "site": "1 Elm"}))
	}
	must.Get(here.Update("jobs", "given", fields{"site": "9 Oak", "billing": "1 Elm"}))
	must.Get(here.Update("jobs", "copied", fields{"title": "Pump", "site": "9 Oak", "billing": "1 Elm"}))
	w.sync(ana)
	w.holds(here, "jobs", "given", fields{"billing": "1 Elm"})
	w.holds(here, "jobs", "copied", fields{"billing": "9 Oak"})
}

func TestAnOldAppIncrementsASumThatALaterVersionShowsAsText(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {n: {type: int, merge: sum}}}", "{convert: jobs.n, to: {s: string}, up: string(n), down: int(s)}")
	ana, here := w.open(w.config(1, client.NewMemory()))
	must.Get(here.Create("jobs", "j", fields{"n": 100}))
	w.sync(ana)
	must.Get(here.Increment("jobs", "j", "n", 25))
	w.sync(ana)
	w.holds(here, "jobs", "j", fields{"n": 125.0})
}
