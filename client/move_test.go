package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAPendingEditFollowsItsRecord(t *testing.T) {
	t.Parallel()
	const other, blocked = "south:crew", "north:blocked"
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	config := w.config(1, client.NewMemory())
	config.Spaces = append(config.Spaces, other)
	ana, here := w.open(config)
	office, dispatcher := w.open(w.config(5, client.NewMemory()))
	there, operator := ana.Space(other), admin.New(w.url, "")
	await := func(holds func() bool) {
		for changed := ana.Changed(); !holds(); changed = ana.Changed() {
			<-changed
		}
	}
	must.Get(here.Create(inspections, "x", fields{"title": "Pump"}))
	must.Get(there.Create(inspections, "y", fields{"title": "Valve"}))
	must.Get(ana.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
	w.sync(ana)
	must.Get(operator.Quarantine(w.ctx, blocked, true)) // so that the edits behind this one stay pending
	must.Get(ana.Space(blocked).Delete(inspections, "z"))
	late := must.Get(here.Update(inspections, "x", fields{"notes": "Leaks"}))

	office.Connect()
	must.Do(t, dispatcher.Move(w.ctx, inspections, "x", other))
	w.shows(dispatcher, "x", "title", nil)
	if refusal, _ := errors.AsType[*client.MoveError](dispatcher.Move(w.ctx, inspections, "z", other)); refusal == nil || refusal.Code != "no_record" {
		t.Errorf("a record that does not exist was refused with %v", refusal)
	}
	must.Get(office.Space(other).Create(inspections, "later", fields{"title": "After the move"}))
	w.sync(office)

	// The record arrives while the old space's feed is held back. The device shows the newer copy alone, with its pending edit.
	must.Get(operator.Quarantine(w.ctx, w.space, true))
	ana.Connect()
	await(func() bool { doc, _ := there.Get(inspections, "later"); return doc != nil })
	w.shows(here, "x", "title", nil)
	w.shows(there, "x", "notes", "Leaks")
	must.Get(operator.Quarantine(w.ctx, w.space, false))
	must.Get(there.Update(inspections, "x", fields{"notes": "Leaks badly"}))

	must.Get(operator.Quarantine(w.ctx, blocked, false))
	w.sync(ana)
	if verdict := must.Get(late.Wait(w.ctx)); !verdict.Applied() || len(ana.Conflicts()) > 0 {
		t.Errorf("the verdict is %v, with conflicts %v", verdict, ana.Conflicts())
	}
	w.shows(there, "x", "notes", "Leaks badly")
}

func TestAnEditWhoseRecordsHavePartedIsKeptAndRetriedInParts(t *testing.T) {
	t.Parallel()
	const other = "south:crew"
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	config := w.config(1, client.NewMemory())
	ana, here := w.open(config)
	office, dispatcher := w.open(w.config(1, client.NewMemory()))
	must.Get(here.Create(inspections, "stays", fields{"title": "Pump"}))
	must.Get(here.Create(inspections, "goes", fields{"title": "Valve"}))
	w.sync(ana)
	edit := must.Get(here.Edit(
		lens.NamedOp{Op: "update", Collection: inspections, ID: "stays", Set: fields{"notes": "Leaks"}},
		lens.NamedOp{Op: "update", Collection: inspections, ID: "goes", Set: fields{"notes": "Leaks"}}))
	office.Connect()
	must.Do(t, dispatcher.Move(w.ctx, inspections, "goes", other))
	w.sync(ana)
	if verdict := must.Get(edit.Wait(w.ctx)); verdict.Code != lens.Parted {
		t.Errorf("the verdict is %v", verdict)
	}
	must.Do(t, ana.Close())
	ana, here = w.open(config)
	w.shows(here, "stays", "notes", nil)
	must.Get(ana.Retry(ana.Rejected()[0]))
	must.Do(t, office.Follow(other))
	w.sync(ana, office)
	w.shows(dispatcher, "stays", "notes", "Leaks")
	w.shows(office.Space(other), "goes", "notes", "Leaks")
}

func TestAPendingChildLeavesWithItsParent(t *testing.T) {
	t.Parallel()
	const blocked = "north:blocked"
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	ana, here := w.open(w.config(5, client.NewMemory()))
	office, dispatcher := w.open(w.config(5, client.NewMemory()))
	must.Get(here.Create(inspections, "x", fields{"title": "Pump"}))
	must.Get(ana.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
	w.sync(ana)
	w.sync(office)
	must.Get(admin.New(w.url, "").Quarantine(w.ctx, blocked, true)) // so that the edit behind this one stays pending
	must.Get(ana.Space(blocked).Delete(inspections, "z"))
	must.Get(here.Create("photos", "p", fields{"inspection_id": "x", "url": "1"}))
	office.Connect()
	must.Do(t, dispatcher.Move(w.ctx, inspections, "x", "south:crew"))
	ana.Connect()
	for changed := ana.Changed(); len(here.List(inspections)) > 0; changed = ana.Changed() {
		<-changed
	}
	waiting := here.List("photos")
	ana.Disconnect() // so as not to wait for her next attempt
	must.Get(admin.New(w.url, "").Quarantine(w.ctx, blocked, false))
	must.Do(t, office.Follow("south:crew"))
	w.sync(ana, office)
	if photos, moved := here.List("photos"), office.Space("south:crew").List("photos"); len(photos) > 0 || len(moved) != 1 {
		t.Errorf("the old space shows %v, and the new one %v", photos, moved)
	}
	if len(waiting) > 0 {
		t.Errorf("before the verdict, the old space still showed %v", waiting)
	}
}

func TestARecordThatMovesUnchangedShowsWithoutABarrier(t *testing.T) {
	t.Parallel()
	const from, to, blocked = "west:crew", "south:crew", "north:blocked"
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	config := w.config(1, client.NewMemory())
	config.Spaces = append(config.Spaces, to, blocked)
	ana, here := w.open(config)
	office, dispatcher := w.open(w.config(1, client.NewMemory()))
	must.Get(office.Space(from).Create(inspections, "x", fields{"title": "Pump"}))
	must.Get(office.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
	office.Connect()
	must.Do(t, office.Space(from).Move(w.ctx, inspections, "x", w.space))
	w.sync(ana)
	must.Get(admin.New(w.url, "").Quarantine(w.ctx, blocked, true))
	must.Do(t, dispatcher.Move(w.ctx, inspections, "x", to))
	ana.Connect()
	for changed := ana.Changed(); len(ana.Space(to).List(inspections)) == 0; changed = ana.Changed() {
		<-changed
	}
	w.shows(here, "x", "title", nil)
}

// Ana's sum has a base that an amendment has since changed. Her figure stands, and a conflict offers the one that it replaced.
func TestAFigureWhoseBaseWasAmendedIsAConflictInItsNewSpace(t *testing.T) {
	t.Parallel()
	const blocked = "north:blocked"
	for _, way := range [][]string{{"north:crew", "south:crew"}, {"north:crew", "west:crew", "north:crew"}} {
		sum := func(factor string) string {
			return "{version: 2, steps: [{convert: inspections, from: [n], to: {m: {type: number, merge: sum}}, " +
				"up: {m: n * " + factor + "}, down: {n: m / " + factor + "}}]}"
		}
		dir := t.TempDir()
		for name, source := range map[string]string{
			"1.yaml": "{version: 1, steps: [{create: inspections, fields: {title: string, n: {type: number, merge: sum}}}]}", "2.yaml": sum("100.0"),
		} {
			must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(source), 0o600))
		}
		w := &world{t, t.Context(), startWith(t, dir), way[0]}
		open := func(version uint32) (*client.Client, *client.Space) {
			config := w.config(1, client.NewMemory())
			config.Bundle, config.Spaces = must.Get(migration.Catalog(dir)).Bundle(version), []string{way[0], "south:crew"}
			return w.open(config)
		}
		ana, here := open(2)
		office, dispatcher := open(1)
		operator, end := admin.New(w.url, ""), way[len(way)-1]
		must.Get(dispatcher.Create(inspections, "x", fields{"title": "Pump", "n": 1}))
		must.Get(office.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
		w.sync(office, ana)
		must.Get(operator.Quarantine(w.ctx, blocked, true)) // so that the edit behind this one stays pending
		must.Get(ana.Space(blocked).Delete(inspections, "z"))
		must.Get(here.Update(inspections, "x", fields{"m": 11}))
		must.Get(operator.Amend(w.ctx, model.File{Name: "2.yaml", Source: sum("10.0")}))
		office.Connect()
		for i := range way[1:] {
			must.Do(t, office.Space(way[i]).Move(w.ctx, inspections, "x", way[i+1]))
		}
		must.Get(office.Space(end).Update(inspections, "x", fields{"title": "Moved"}))
		w.sync(office)

		ana.Connect()
		for changed := ana.Changed(); ; changed = ana.Changed() {
			if doc, _ := ana.Space(end).Get(inspections, "x"); doc["title"] == "Moved" {
				break
			}
			<-changed
		}
		ana.Disconnect() // so as not to wait for her next attempt
		must.Get(operator.Quarantine(w.ctx, blocked, false))
		w.sync(ana)
		if conflicts := ana.Conflicts(); len(conflicts) != 1 {
			t.Fatalf("the conflicts are %v", conflicts)
		}
		w.shows(ana.Space(end), "x", "m", 11.0)
		must.Get(ana.Keep(ana.Conflicts()[0], client.Lost))
		w.sync(ana)
		w.shows(ana.Space(end), "x", "m", 10.0)
	}
}

// Ana adds 50 in a job's old space, and 25 on top of that in its new one. The first is rejected, so it must not count.
func TestARejectedEditIsLeftOutOfOneThatWasMadeOnTopOfItInAnotherSpace(t *testing.T) {
	t.Parallel()
	const north, south, blocked = "north:crew", "south:crew", "north:blocked"
	dir := t.TempDir()
	for name, source := range map[string]string{
		"1.yaml": "{version: 1, steps: [{create: inspections, fields: {title: string, n: {type: number, merge: sum}}}]}",
		"2.yaml": "{version: 2, steps: [{convert: inspections, from: [n], to: {m: {type: number, merge: sum}}, up: {m: n * 100.0}, down: {n: m / 100.0}}]}",
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(source), 0o600))
	}
	w := &world{t, t.Context(), startWith(t, dir), north}
	open := func(version uint32) (*client.Client, *client.Space) {
		config := w.config(1, client.NewMemory())
		config.Bundle, config.Spaces = must.Get(migration.Catalog(dir)).Bundle(version), []string{north, south}
		return w.open(config)
	}
	ana, here := open(2)
	office, dispatcher := open(1)
	operator, there := admin.New(w.url, ""), ana.Space(south)
	must.Get(dispatcher.Create(inspections, "x", fields{"title": "Pump", "n": 1}))
	must.Get(office.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
	w.sync(office, ana)
	must.Get(operator.Quarantine(w.ctx, blocked, true)) // so that the edits behind this one stay pending
	must.Get(ana.Space(blocked).Delete(inspections, "z"))
	first := must.Get(here.Edit(lens.NamedOp{Op: "update", Collection: inspections, ID: "x", Set: fields{"m": 150}},
		lens.NamedOp{Op: "create", Collection: inspections, ID: "stays"}))
	office.Connect()
	must.Do(t, dispatcher.Move(w.ctx, inspections, "x", south))
	ana.Connect()
	for changed := ana.Changed(); ; changed = ana.Changed() {
		if doc, _ := there.Get(inspections, "x"); doc != nil {
			break
		}
		<-changed
	}
	must.Get(there.Update(inspections, "x", fields{"m": 175}))
	must.Get(operator.Quarantine(w.ctx, blocked, false))
	w.sync(ana)
	if verdict := must.Get(first.Wait(w.ctx)); verdict.Code != lens.Parted {
		t.Fatalf("the first edit has the verdict %+v", verdict)
	}
	w.shows(there, "x", "m", 125.0)
}

// Ana follows two crews and a space that is quarantined. That holds up her queue, and any barrier over all three.
func TestAMovedRecordShowsWithItsUnsentEdit(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"directly", "changed on the way", "from a space that then falls silent"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			const west, south, blocked = "west:crew", "south:crew", "north:blocked"
			w := &world{t, t.Context(), startNode(t), "north:crew"}
			config := w.config(1, client.NewMemory())
			config.Spaces = append(config.Spaces, south, blocked)
			ana, here := w.open(config)
			office, dispatcher := w.open(w.config(1, client.NewMemory()))
			quarantine := func(space string, on bool) { must.Get(admin.New(w.url, "").Quarantine(w.ctx, space, on)) }
			await := func(s *client.Space, shown bool) {
				for changed := ana.Changed(); ; changed = ana.Changed() {
					if doc, _ := s.Get(inspections, "x"); (doc != nil) == shown {
						return
					}
					<-changed
				}
			}
			must.Get(dispatcher.Create(inspections, "x", fields{"title": "Pump"}))
			must.Get(office.Space(blocked).Create(inspections, "z", fields{"title": "Other"}))
			w.sync(office, ana)
			quarantine(blocked, true)
			must.Get(ana.Space(blocked).Delete(inspections, "z"))
			must.Get(here.Update(inspections, "x", fields{"notes": "Leaks"}))

			if office.Connect(); how == "changed on the way" {
				must.Do(t, dispatcher.Move(w.ctx, inspections, "x", west))
				dispatcher = office.Space(west)
				must.Get(dispatcher.Update(inspections, "x", fields{"title": "Moved"}))
			}
			must.Do(t, dispatcher.Move(w.ctx, inspections, "x", south))
			silent := strings.HasSuffix(how, "silent")
			quarantine(south, silent)
			ana.Connect()
			await(here, false)
			quarantine(w.space, silent)
			quarantine(south, false)
			await(ana.Space(south), true)
			w.shows(ana.Space(south), "x", "notes", "Leaks")

			quarantine(w.space, false)
			quarantine(blocked, false)
			w.sync(ana)
			w.shows(ana.Space(south), "x", "notes", "Leaks")
		})
	}
}
