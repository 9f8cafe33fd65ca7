package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// resavers runs each case with an empty job.
func resavers(t *testing.T) func(name string, story func(*crew)) {
	t.Parallel()
	node := worldOf(t, `{create: jobs, fields: {site.gate: string, site.key: string, valves: {type: map, of: bool}, tags: {type: array, of: string, merge: set},
		due: {type: array, of: {text: string}}, steps: {type: list, of: {text: string, note: string, checks: {type: array, of: {text: string}}}}}},
		{alter: jobs.steps, type: array}`)
	spaces := 0
	return func(name string, story func(*crew)) {
		t.Run(name, func(t *testing.T) {
			spaces++
			c := &crew{ownWorld: ownWorld{&world{t, t.Context(), node.url, fmt.Sprint("north:", spaces)}, node.catalog}, storage: client.NewMemory()}
			c.bo, c.his = c.open(c.config(1, client.NewMemory()))
			must.Get(c.his.Create(jobs, "j", nil))
			c.ana, c.hers = c.open(c.config(1, c.storage))
			c.sync(c.bo, c.ana)
			story(c)
		})
	}
}

func TestASecondSaveFromOneBaseEndsAsItWasGivenOrIsRefused(t *testing.T) {
	run := resavers(t)
	for name, s := range map[string]struct {
		first, second fields
		once, never   string
	}{
		"a nested field":           {fields{"site": fields{"gate": "Red"}}, fields{"site": fields{"gate": nil, "key": "Blue"}}, "Blue", "Red"},
		"a nested field by a path": {fields{"site.gate": "Red"}, fields{"site.gate": nil, "site.key": "Blue"}, "Blue", "Red"},
		"a member of a map":        {fields{"valves": fields{"Red": true}}, fields{"valves": fields{"Blue": true}}, "Blue", "Red"},
		"a member of a set":        {fields{"tags": []any{"Red"}}, fields{"tags": []any{"Blue"}}, "Blue", "Red"},
		"a changed item":           {fields{"due": checks("Red")}, fields{"due": checks("Blue")}, "Blue", "Red"},
		"a changed entry":          {fields{"steps": checks("Red")}, fields{"steps": checks("Blue")}, "Blue", "Red"},
		"a repeated item":          {fields{"due": checks("Red")}, fields{"due": checks("Red", "Blue")}, "Red", "Green"},
		"a repeated entry":         {fields{"steps": checks("Red")}, fields{"steps": checks("Red", "Blue")}, "Red", "Green"},
	} {
		run(name, func(c *crew) {
			shown := c.job()
			c.save(shown, s.first)
			_, err := c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: s.second, Base: shown})
			c.sync(c.ana)
			if job := fmt.Sprint(c.job()); err == nil && (strings.Count(job, s.once) != 1 || strings.Contains(job, s.never)) {
				c.Errorf("the job is %s, with %d conflicts", job, len(c.ana.Conflicts()))
			}
		})
	}
	run("another nested field is no taking back", func(c *crew) {
		shown := c.job()
		c.save(shown, fields{"site": fields{"gate": "Red"}, "tags": []any{"a"}})
		c.save(shown, fields{"site": fields{"key": "Blue"}, "tags": []any{"a", "b"}})
		c.ends(fields{"site": fields{"gate": "Red", "key": "Blue"}, "tags": []any{"a", "b"}})
	})
}

func TestARestoredFormSavesAnEntryThatItHasAddedBefore(t *testing.T) {
	run := resavers(t)
	steps := func(note any) fields {
		return fields{"steps": []any{fields{"id": "s", "text": "Drain", "note": note, "checks": checks("Seal")}}}
	}
	restore := func(c *crew) fields {
		shown := copyOf(c.job())
		c.save(shown, steps("Stiff"))
		c.sync(c.ana, c.bo)
		c.relaunch(1)
		return shown
	}
	run("it clears a field, and has each item once", func(c *crew) {
		c.save(restore(c), steps(nil))
		c.ends(steps(nil))
	})
	run("a colleague has removed it", func(c *crew) {
		shown := restore(c)
		c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"steps": checks()}})
		c.relaunch(1)
		c.save(shown, steps("Stiff"))
		c.boIsTold(true)
	})
	run("a colleague has changed it", func(c *crew) {
		shown := restore(c)
		c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: steps("Loose")})
		c.relaunch(1)
		c.save(shown, steps("Stiff"))
		c.boIsTold(true)
	})
}
