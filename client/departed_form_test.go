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

// jobLeaves hands the job to another crew, and returns Bo's copy of that crew's space.
func (c *crew) jobLeaves() *client.Space {
	config := c.config(1, client.NewMemory())
	config.Spaces = []string{c.space + "-next"}
	must.Get(c.his.QueueMove(jobs, "j", config.Spaces[0], nil))
	c.sync(c.bo, c.ana)
	c.bo, _ = c.open(config)
	return c.bo.Space(config.Spaces[0])
}

func TestARestoredFormOfAJobThatHasLeftDropsNoChangeUntold(t *testing.T) {
	run := crews(t)
	drain, flush := fields{"id": "s", "what": "Drain"}, fields{"id": "t", "what": "Flush"}
	for name, each := range map[string]struct {
		set       fields
		isRefused bool
	}{
		"an entry is removed":      {fields{"steps": []any{drain}}, true},
		"entries are reordered":    {fields{"steps": []any{flush, drain}}, true},
		"a plain value is changed": {fields{"tags": []any{"b"}}, true},
		"an array gains an item":   {fields{"parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "y", "note": nil}}}, true},
		"an entry is changed":      {fields{"steps": []any{drain, fields{"id": "t", "what": "Rinse"}}}, false},
		"a plain value is added":   {fields{"tags": []any{"a", "b"}}, false},
	} {
		for _, isRead := range []bool{false, true} { // this launch has then shown the job, but not as the form has it
			run(fmt.Sprint(name, " ", isRead), 1, 1, func(c *crew) {
				c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"steps": []any{drain, flush}, "tags": []any{"a"}}, Base: c.job()})
				shown := copyOf(c.job())
				c.boWrites(jobs, "j", fields{"status": "open"})
				if c.relaunch(1); isRead {
					c.job()
				}
				there := c.jobLeaves()
				_, err := c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: each.set, Base: shown})
				if c.sync(c.ana, c.bo); (err != nil) != each.isRefused {
					c.Errorf("the save's error is %v", err)
				} else if err == nil {
					c.holds(there, jobs, "j", each.set)
				}
			})
		}
	}
}
