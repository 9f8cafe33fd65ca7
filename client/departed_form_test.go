package client_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAFormSavedTwiceEndsAlikeWhetherOrNotItsJobHasLeft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(`{version: 1, steps: [{create: jobs, fields: {
	  hours: {type: int, merge: sum}, log: {type: string, merge: text}, kit: {type: array, of: {name: string}}}}]}`), 0o600))
	url := nodetest.Start(t, 1, func(config *node.Config) { config.Migrations = must.Get(migration.Load(dir)) })[0].URL
	bundle := must.Get(migration.Catalog(dir)).Bundle(1)
	first := fields{"hours": 10.0, "log": "one", "kit": []any{fields{"name": "saw"}}}
	saved := fields{"hours": 15.0, "log": "one two", "kit": []any{fields{"name": "saw"}, fields{"name": "drill"}}}
	more := fields{"hours": 17.0, "log": "one two three", "kit": saved["kit"]}

	// play saves a form twice, and has its job leave before one of the saves. It returns the job, and how many edits are listed as rejected.
	play := func(name string, base, values fields, leavesBefore int) string {
		north, south := fmt.Sprint("north:", name, leavesBefore), fmt.Sprint("south:", name, leavesBefore)
		w, where := &world{t, t.Context(), url, north}, north
		open := func(spaces ...string) (*client.Client, *client.Space) {
			return w.open(client.Config{Network: session.Network{URLs: []string{url}}, Bundle: bundle, Storage: client.NewMemory(), Spaces: spaces, Offline: true})
		}
		ana, here := open(north)
		office, desk := open(north, south)
		must.Get(desk.Create("jobs", "x", first))
		w.sync(office, ana)
		shown, _ := here.Get("jobs", "x")
		second := shown
		if base != nil {
			second = maps.Clone(shown)
			maps.Copy(second, base)
		}
		for i, save := range [][2]fields{{shown, saved}, {second, values}} {
			if i == leavesBefore {
				where = south
				must.Get(desk.QueueMove("jobs", "x", south, nil))
				w.sync(office, ana)
			}
			must.Get(here.Edit(lens.NamedOp{Op: "update", Collection: "jobs", ID: "x", Base: save[0], Set: save[1]}))
		}
		w.sync(ana, office)
		job, _ := office.Space(where).Get("jobs", "x")
		return fmt.Sprint(job, len(ana.Rejected()))
	}
	for name, second := range map[string][2]fields{"same": {nil, saved}, "more": {nil, more}, "on": {saved, more}, "back": {saved, first}} {
		want := play(name, second[0], second[1], 2)
		for leavesBefore := range 2 {
			if got := play(name, second[0], second[1], leavesBefore); got != want {
				t.Errorf("%s, if it leaves before save %d: got %s, want %s", name, leavesBefore+1, got, want)
			}
		}
	}
}
