package client_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func TestALoserIsToldOfAConflictThatHerSpaceNoLongerHas(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {status: string}}")
	config := w.config(1, client.NewMemory())
	ana, here := w.open(config)
	bo, there := w.open(w.config(1, client.NewMemory()))
	must.Do(t, bo.Follow("south:crew"))
	for id, story := range map[string]struct{ moves, downloads bool }{"a": {}, "b": {true, false}, "c": {false, true}, "d": {true, true}} {
		must.Get(here.Create("jobs", id, fields{"status": "open"}))
		w.sync(ana, bo)
		must.Get(here.Update("jobs", id, fields{"status": "unsafe"}))
		must.Get(there.Update("jobs", id, fields{"status": "done"}))
		w.sync(ana, bo)
		if bo.Connect(); story.moves {
			must.Do(t, there.Move(w.ctx, "jobs", id, "south:crew"))
		} else {
			must.Get(bo.Keep(bo.Conflicts()[0], client.Won))
		}
		var lost any = "unsafe"
		if w.sync(bo); story.downloads {
			must.Do(t, ana.Leave(w.space))
			must.Do(t, ana.Follow(w.space))
			lost = nil
		}
		w.sync(ana)
		ana.Close()
		ana, here = w.open(config)
		told := ana.Conflicts()
		if len(told) != 1 || told[0].ID != id || told[0].Settled == story.moves || lost != nil && told[0].Lost.Value != lost {
			t.Fatalf("%+v: Ana is told %v", story, told)
		}
		if story.moves {
			must.Get(ana.Keep(told[0], client.Lost))
			w.sync(ana, bo)
			w.holds(bo.Space("south:crew"), "jobs", id, fields{"status": "unsafe"})
		} else {
			must.Do(t, ana.DismissConflict(told[0]))
		}
		if left := append(ana.Conflicts(), bo.Conflicts()...); len(left) > 0 {
			t.Fatalf("%+v: there are still %v", story, left)
		}
	}
}

func TestAWinnerListsAConflictWhoseRecordHasLeft(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {status: string}}")
	ana, here := w.open(w.config(1, client.NewMemory()))
	bo, there := w.open(w.config(1, client.NewMemory()))
	w.sync(ana, bo)
	must.Get(here.Create("jobs", "j", fields{"status": "unsafe"}))
	must.Get(there.Create("jobs", "j", fields{"status": "done"}))
	w.sync(ana, bo)
	ana.Connect()
	must.Do(t, here.Move(w.ctx, "jobs", "j", "south:crew"))
	w.sync(bo)
	if told := bo.Conflicts(); len(told) != 1 || told[0].Lost.Value != "unsafe" {
		t.Fatalf("Bo is told %v", told)
	}
}

func TestALoserIsToldOfAConflictThatAnAmendmentHasReopened(t *testing.T) {
	t.Parallel()
	const split = "{split: jobs.address, into: [street, city], separator: %q}"
	w := worldOf(t, "{create: jobs, fields: {status: string, address: string}}", fmt.Sprintf(split, ", "))
	ana, here := w.open(w.config(1, client.NewMemory()))
	bo, there := w.open(w.config(1, client.NewMemory()))
	must.Get(here.Create("jobs", "j", fields{"status": "open", "address": "Oak, Hull"}))
	w.sync(ana, bo)
	must.Get(here.Update("jobs", "j", fields{"status": "unsafe", "address": "Oak, York"}))
	must.Get(there.Update("jobs", "j", fields{"status": "done", "address": "Ash, Hull"}))
	w.sync(ana, bo, ana)
	must.Get(ana.Keep(ana.Conflicts()[0], client.Lost))
	w.sync(ana, bo)
	must.Get(admin.New(w.url, "").Amend(w.ctx, model.File{Name: "2.yaml", Source: fmt.Sprintf("{version: 2, steps: ["+split+"]}", ";")}))
	bo.Connect()
	for changed := bo.Changed(); len(bo.Conflicts()) == 0; changed = bo.Changed() {
		<-changed
	}
	must.Get(bo.Keep(bo.Conflicts()[0], client.Won))
	w.sync(bo, ana)
	w.holds(here, "jobs", "j", fields{"status": "unsafe", "address": "Ash, Hull"})
	if told := ana.Conflicts(); len(told) != 1 || !told[0].Settled || len(bo.Conflicts()) > 0 {
		t.Fatalf("Ana is told %v, and Bo %v", told, bo.Conflicts())
	}
}
