package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
)

// A tablet is a device: one file, and whichever version of the app has it open.
type tablet struct {
	*client.Client
	stage   *stage
	name    string
	version uint32
	storage *client.File
}

// tablet hands out a new tablet, which connects at once.
func (s *stage) tablet(name string, version uint32) *tablet {
	storage, err := client.OpenFile(filepath.Join(s.dir, name+".db"))
	must(err)
	t := &tablet{stage: s, name: name, storage: storage}
	t.install(version)
	s.tablets = append(s.tablets, t)
	return t
}

// install opens the tablet's file with a version of the app. That is all there is to an upgrade.
// A tablet that was offline stays so.
func (t *tablet) install(version uint32) {
	offline := false
	if t.Client != nil {
		offline = t.Status().State == session.Offline
		must(t.Close())
	}
	app, err := client.Open(client.Config{
		Network: session.Network{URLs: t.stage.cluster.URLs()},
		Bundle:  t.stage.bundles[version],
		Storage: t.storage,
		Spaces:  []string{space},
		Offline: offline,
	})
	must(err)
	t.Client, t.version = app, version
}

// close ignores errors, since the file is about to be deleted.
func (t *tablet) close() {
	_ = t.Close()
	_ = t.storage.Close()
}

func (t *tablet) String() string { return fmt.Sprintf("%-6s v%d", t.name, t.version) }

func (t *tablet) create(id string, fields set) {
	_, err := t.Space(space).Create(inspections, id, fields)
	must(err)
}

func (t *tablet) update(id string, fields set) {
	_, err := t.Space(space).Update(inspections, id, fields)
	must(err)
}

func (t *tablet) delete(id string) {
	_, err := t.Space(space).Delete(inspections, id)
	must(err)
}

func (t *tablet) read(id string) map[string]any {
	record, _ := t.Space(space).Get(inspections, id)
	return record
}

// sync brings tablets up to date, one after another.
func (s *stage) sync(tablets ...*tablet) {
	for _, t := range tablets {
		must(t.Sync(s.ctx))
	}
}

// sees prints fields of the pump as a tablet reads them. Each of want is a path and its value.
func (s *stage) sees(t *tablet, want ...string) {
	s.sync(t)
	var fields []field
	for _, line := range want {
		path, expected, _ := strings.Cut(line, " ")
		var value any = t.read(pump)
		for name := range strings.SplitSeq(path, ".") {
			object, _ := value.(map[string]any)
			value = object[name]
		}
		s.check(t.name+"'s "+path, show(value), expected)
		fields = append(fields, field{path, show(value)})
	}
	s.fields(bold, t.String(), fields)
}

// pending prints how many edits a tablet holds that have no verdict.
func (s *stage) pending(t *tablet, want int) {
	s.check(t.name+"'s pending edits", len(t.Pending()), want)
	s.event(bold, t.String(), "pending edits, safe on the tablet: %d", len(t.Pending()))
}

// deliver connects a tablet, and prints the verdict on each edit that it was holding.
func (s *stage) deliver(t *tablet, count int) {
	edits := t.Pending()
	s.check(t.name+"'s pending edits", len(edits), count)
	t.Connect()
	for _, edit := range edits {
		verdict, err := edit.Wait(s.ctx)
		must(err)
		s.check(t.name+"'s verdict", verdict.Applied(), true)
		op := edit.Ops()[0]
		names := strings.Join(slices.Sorted(maps.Keys(op.Set)), ", ")
		s.event(green, "applied", "v%d edit of %s: %s", edit.Version, op.ID, names)
	}
}

// conflict prints the only conflict that a tablet has.
func (s *stage) conflict(t *tablet, kind, id string) {
	s.sync(t)
	s.check(t.name+"'s conflicts", len(t.Conflicts()), 1)
	c := t.Conflicts()[0]
	s.check(t.name+"'s conflict", c.Kind+" "+c.ID, kind+" "+id)
	s.event(yellow, t.String(), "has a %s conflict over %s", c.Kind, c.ID)
}

// keepLost settles a tablet's conflict for the side that lost, and checks that a colleague then reads a field as that side had it.
func (s *stage) keepLost(t *tablet, id, name, want string, colleague *tablet) {
	edit, err := t.Keep(t.Conflicts()[0], client.Lost)
	must(err)
	_, err = edit.Wait(s.ctx)
	must(err)
	s.event(bold, t.String(), "keeps the lost side, which brings %s back for everybody", id)
	s.sync(colleague)
	s.check(colleague.name+"'s conflicts", len(colleague.Conflicts()), 0)
	s.check(colleague.name+"'s "+name, show(colleague.read(id)[name]), want)
	s.fields(bold, colleague.String(), []field{{name, want}})
}

// refused connects a tablet, and waits for it to be told to upgrade.
func (s *stage) refused(t *tablet) {
	t.Connect()
	for changed := t.Changed(); t.Status().State != session.UpgradeRequired; changed = t.Changed() {
		select {
		case <-changed:
		case <-s.ctx.Done():
			must(fmt.Errorf("%s was not told to upgrade: %w", t.name, s.ctx.Err()))
		}
	}
	s.event(bold, t.String(), "connects, and is told: %s", t.Status().State)
}

// show returns a value as JSON.
func show(value any) string {
	text, err := json.Marshal(value)
	must(err)
	return string(text)
}
