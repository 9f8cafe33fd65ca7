package client_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func TestAPendingFigureShowsAsItsVerdictWillAfterAnAmendment(t *testing.T) {
	t.Parallel()
	const blocked, convert = "north:blocked", "{convert: jobs.n, to: {tenths: int}, up: n * %d, down: tenths / %[1]d}"
	for name, s := range map[string]struct {
		wrong, typed, want int
		isTypedLater       bool
	}{
		"it would go below zero":          {100, 110, 110, false},
		"it is the true one":              {1, 100, 100, false},
		"it is a difference":              {100, 1010, 110, false},
		"it races with an equal addition": {1, 120, 140, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, storage := worldOf(t, "{create: jobs, fields: {n: {type: int, merge: sum}, title: string}}", fmt.Sprintf(convert, s.wrong)), client.NewMemory()
			ana, hers := w.open(w.config(2, storage))
			bo, his := w.open(w.config(1, client.NewMemory()))
			must.Get(his.Create(jobs, "j", fields{"n": 10}))
			must.Get(bo.Space(blocked).Create(jobs, "b", nil))
			w.sync(bo, ana)
			operator := admin.New(w.url, "")
			must.Get(operator.Amend(w.ctx, model.File{Name: "2.yaml", Source: "{version: 2, steps: [" + fmt.Sprintf(convert, 10) + "]}"}))
			if s.isTypedLater {
				w.sync(ana)
				must.Get(his.Increment(jobs, "j", "n", 2))
			}
			must.Get(his.Update(jobs, "j", fields{"title": "Amended"}))
			w.sync(bo)
			must.Get(operator.Quarantine(w.ctx, blocked, true)) // so that the edit behind this one stays pending
			must.Get(ana.Space(blocked).Delete(jobs, "b"))
			must.Get(hers.Update(jobs, "j", fields{"tenths": s.typed}))
			must.Do(t, ana.Close())

			ana, hers = w.open(w.config(2, storage))
			ana.Connect()
			for changed := ana.Changed(); hers.List(jobs)[0]["title"] == nil; changed = ana.Changed() {
				<-changed
			}
			w.holds(hers, jobs, "j", fields{"tenths": s.want})
			ana.Disconnect()
			must.Get(operator.Quarantine(w.ctx, blocked, false))
			w.sync(ana)
			w.holds(hers, jobs, "j", fields{"tenths": s.want})
		})
	}
}
