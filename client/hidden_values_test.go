package client_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// oldApps is [crews] for an Ana whose version shows no photos and no escalation. Bo's does.
func oldApps(t *testing.T) func(name string, story func(*crew)) {
	t.Parallel()
	node := worldOf(t, `{create: jobs, fields: {notes: string, status: {type: enum, values: [working, done]}, valves: {type: map, of: {text: string}},
		due: {type: array, of: {text: string}}, done: {type: array, of: {text: string}}, steps: {type: list, of: {text: string}}}}, {alter: jobs.steps, type: array}`,
		`{alter: jobs.steps, type: list}, {add: jobs.due.photo, type: string}, {add: jobs.valves.photo, type: string}, {add: jobs.steps.photo, type: string},
		{add: jobs.steps.photos, type: list, of: {url: string}}, {enum: jobs.status, values: {working: [working], escalated: [working], done: [done]}}`)
	spaces := 0
	return func(name string, story func(*crew)) {
		t.Run(name, func(t *testing.T) {
			spaces++
			c := &crew{ownWorld: ownWorld{&world{t, t.Context(), node.url, fmt.Sprint("north:", spaces)}, node.catalog}, storage: client.NewMemory()}
			c.bo, c.his = c.open(c.config(2, client.NewMemory()))
			must.Get(c.his.Create(jobs, "j", fields{"status": "working", "due": checks("Seal"), "steps": []any{fields{"id": "s", "text": "Drain"}}}))
			c.ana, c.hers = c.open(c.config(1, c.storage))
			c.sync(c.bo, c.ana)
			story(c)
		})
	}
}

func checks(texts ...string) []any {
	all := []any{}
	for _, text := range texts {
		all = append(all, fields{"text": text})
	}
	return all
}

func (c *crew) job() fields {
	doc, _ := c.hers.Get(jobs, "j")
	return doc
}

func copyOf(doc fields) (copied fields) {
	if err := json.Unmarshal(must.Get(json.Marshal(doc)), &copied); err != nil {
		panic(err)
	}
	return copied
}

func (c *crew) save(shown, set fields) *client.Edit {
	return must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: set, Base: shown}))
}

func (c *crew) boIsTold(want bool) {
	c.Helper()
	if c.sync(c.ana, c.bo); len(c.bo.Conflicts()) > 0 != want || !want && len(c.ana.Conflicts()) > 0 || len(c.ana.Rejected()) > 0 {
		c.Errorf("Bo has %d conflicts and Ana %d, and %d of her edits are rejected", len(c.bo.Conflicts()), len(c.ana.Conflicts()), len(c.ana.Rejected()))
	}
}

var photoOfSeal = lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"due": []any{fields{"text": "Seal", "photo": "a.jpg"}}}}

func (c *crew) boMakes(op lens.NamedOp) {
	must.Get(c.his.Edit(op))
	c.sync(c.bo, c.ana)
}

func TestAFormDestroysNoHiddenValueThatMayBeNewerInSilence(t *testing.T) {
	run := oldApps(t)
	for name, each := range map[string]struct {
		his              lens.NamedOp
		destroys, spares fields
		// removes says that the save takes away the item that holds the value. That is a conflict however new its form is.
		removes bool
	}{
		"an item's photo": {photoOfSeal, fields{"due": checks()}, fields{"due": checks("Seal", "Vent")}, true},
		"a finer status":  {lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"status": "escalated"}}, fields{"status": "done"}, fields{"notes": "Gate"}, false},
		"an entry's photo": {
			lens.NamedOp{Op: "update", Collection: "jobs.steps", ID: "s", Set: fields{"photo": "a.jpg"}},
			fields{"steps": checks()}, fields{"steps": []any{fields{"id": "s", "text": "Fill"}}}, true,
		},
		"an entry's list": {
			lens.NamedOp{Op: "create", Collection: "jobs.steps.photos", ID: "p", Parent: "s", Set: fields{"url": "a.jpg"}},
			fields{"steps": checks()}, fields{"due": checks()}, true,
		},
	} {
		// Each returns a form that was opened before Bo's change.
		for how, open := range map[string]func(*crew) fields{
			"an open form": func(c *crew) fields {
				defer c.boMakes(each.his)
				return c.job()
			},
			"a copy": func(c *crew) fields {
				c.job()
				c.boWrites(jobs, "j", fields{"notes": "New"})
				defer c.boMakes(each.his)
				return copyOf(c.job())
			},
			"a second save": func(c *crew) fields {
				saved := copyOf(c.job())
				saved["notes"] = "Saved"
				c.save(c.job(), saved)
				c.sync(c.ana)
				c.boMakes(each.his)
				return saved
			},
			"a restored form": func(c *crew) fields {
				shown := copyOf(c.job())
				c.boMakes(each.his)
				c.relaunch(1)
				return shown
			},
			"a restored form whose values have come back": func(c *crew) fields {
				c.boWrites(jobs, "j", fields{"notes": "Gate"})
				shown := copyOf(c.job())
				c.boMakes(each.his)
				c.boWrites(jobs, "j", fields{"notes": "Other"})
				c.relaunch(1)
				c.job()
				c.boWrites(jobs, "j", fields{"notes": "Gate"})
				return shown
			},
			"a restored form that has been saved unchanged": func(c *crew) fields {
				c.boMakes(each.his)
				c.relaunch(1)
				shown := copyOf(c.job())
				c.save(shown, fields{"notes": nil})
				return shown
			},
		} {
			for isTold, set := range map[bool]fields{true: each.destroys, false: each.spares} {
				run(fmt.Sprint(name, "/", how, "/", isTold), func(c *crew) {
					shown := open(c)
					c.hers.List(jobs)
					c.save(shown, set)
					c.boIsTold(isTold)
				})
			}
		}
		run(name+"/a later form", func(c *crew) {
			c.job()
			c.boMakes(each.his)
			c.save(c.job(), each.destroys)
			c.boIsTold(each.removes)
		})
		run(name+"/a copy with a later value", func(c *crew) {
			c.job()
			c.boMakes(each.his)
			c.boWrites(jobs, "j", fields{"notes": "New"})
			c.save(copyOf(c.job()), each.destroys)
			c.boIsTold(each.removes)
		})
	}
	run("an item that it leaves alone", func(c *crew) {
		c.save(c.job(), fields{"due": checks("Seal", "Vent")})
		c.sync(c.ana, c.bo)
		c.boWrites(jobs, "j", fields{"due": []any{fields{"text": "Seal 2", "photo": "a.jpg"}, fields{"text": "Vent"}}})
		c.relaunch(1)
		c.save(copyOf(c.job()), fields{"due": checks("Seal 2")})
		c.boIsTold(false)
	})
	run("a change that was taken back", func(c *crew) {
		c.job()
		c.boWrites(jobs, "j", fields{"status": "done"})
		c.boWrites(jobs, "j", fields{"status": "working"})
		c.save(copyOf(c.job()), fields{"status": "done"})
		c.boIsTold(false)
	})
}

func TestAWholeCopyRemovesAnEntryWithAConflictOnlyIfItMayBeOlder(t *testing.T) {
	run := oldApps(t)
	for _, isStale := range []bool{false, true} {
		run(fmt.Sprint(isStale), func(c *crew) {
			if isStale {
				c.boWrites("jobs.steps", "s", fields{"text": "Fill"})
			}
			job := c.job()
			job["steps"] = checks()
			must.Get(c.hers.Update(jobs, "j", job))
			c.boIsTold(isStale)
		})
	}
}

func TestAnItemThatMayHaveLostItsHiddenValuesIsAConflict(t *testing.T) {
	run := oldApps(t)
	for name, saves := range map[string][]fields{
		"put back":                 {{"due": checks()}, {"due": checks("Seal")}},
		"put back much later":      slices.Concat([]fields{{"due": checks()}}, slices.Repeat([]fields{{"notes": "A"}, {"notes": "B"}}, 33), []fields{{"due": checks("Seal")}}),
		"cut and pasted":           {{"due": checks()}, {"done": checks("Seal")}},
		"cut and pasted in a list": {{"due": checks()}, {"steps": checks("Drain", "Seal")}},
		"an entry put back":        {{"steps": checks()}, {"steps": checks("Drain")}},
		"beside another addition":  {{"due": checks(), "done": checks("Vent")}, {"due": checks("Pump")}},
		"dragged and reworded":     {{"due": checks(), "done": checks("Seal, checked")}},
		"renamed and reworded":     {{"valves": fields{"inlet": fields{"text": "Seal, shut"}}}},
	} {
		for _, photo := range []any{nil, "a.jpg"} {
			for _, syncs := range []bool{false, true} {
				run(fmt.Sprint(name, "/", photo, "/", syncs), func(c *crew) {
					seal := fields{"text": "Seal", "photo": photo}
					c.boWrites(jobs, "j", fields{"due": []any{seal}, "valves": fields{"inlt": seal}})
					c.boWrites("jobs.steps", "s", fields{"photo": photo})
					for _, set := range saves {
						if must.Get(c.hers.Update(jobs, "j", set)); syncs {
							c.sync(c.ana)
						}
						c.relaunch(1)
					}
					c.boIsTold(photo != nil)
				})
			}
		}
	}
	for _, photo := range []any{nil, "a.jpg"} {
		run(fmt.Sprint("pasted in another job and then cut/", photo), func(c *crew) {
			must.Get(c.his.Create(jobs, "k", nil))
			c.boWrites(jobs, "j", fields{"due": []any{fields{"text": "Seal", "photo": photo}}})
			must.Get(c.hers.Update(jobs, "k", fields{"due": checks("Seal")}))
			must.Get(c.hers.Update(jobs, "j", fields{"due": checks()}))
			c.boIsTold(photo != nil)
		})
	}
	run("put back on top of a rejected removal", func(c *crew) {
		c.boMakes(photoOfSeal)
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"due": checks()}}, lens.NamedOp{Op: "delete", Collection: jobs, ID: "missing"}))
		must.Get(c.hers.Update(jobs, "j", fields{"due": checks("Seal")}))
		if c.sync(c.ana); len(c.job()["due"].([]any)) != 2 {
			c.Errorf("the job has %v", c.job()["due"])
		}
	})
}

func TestNoPartOfASaveDoesNothingInSilence(t *testing.T) {
	run := oldApps(t)
	run("a second save from one base takes a value back", func(c *crew) {
		shown := c.job()
		c.save(shown, fields{"status": "done"})
		if _, err := c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"status": "working"}, Base: shown}); err == nil {
			c.Error("it was not refused")
		}
		c.save(shown, fields{"status": "working", "notes": "Live"})
		c.holds(c.hers, jobs, "j", fields{"status": "done", "notes": "Live"})
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.ends(fields{"status": "working", "notes": "Live"})
	})
	run("a restored form removes an entry that has moved", func(c *crew) {
		shown := copyOf(c.job())
		must.Get(c.his.Create(jobs, "k", nil))
		c.boMakes(lens.NamedOp{Op: "update", Collection: "jobs.steps", ID: "s", Parent: "k"})
		c.relaunch(1)
		c.save(shown, fields{"steps": checks()})
		c.boIsTold(true)
	})
	run("a write repeats one that is rejected", func(c *crew) {
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"notes": "Leak"}}, lens.NamedOp{Op: "delete", Collection: jobs, ID: "missing"}))
		verdicts := map[*client.Edit]lens.Code{
			must.Get(c.hers.Update(jobs, "j", fields{"notes": "Leak"})):     lens.RecordMissing,
			must.Get(c.hers.Update(jobs, "j", fields{"status": "working"})): "",
		}
		must.Get(c.hers.Update(jobs, "j", fields{"status": "done"}))
		c.sync(c.ana)
		for e, want := range verdicts {
			if got := must.Get(e.Wait(c.ctx)); got.Code != want {
				c.Errorf("the verdict is %v, want %q", got, want)
			}
		}
	})
}

func TestAFormThatShowedAnUnwrappedFieldEmptyReplacesNoValueInSilence(t *testing.T) {
	t.Parallel()
	c := &crew{ownWorld: worldOf(t, `{create: jobs, fields: {sites: {type: list, of: string}}}`, `{unwrap: jobs.sites, into: site}`), storage: client.NewMemory()}
	c.bo, c.his = c.open(c.config(2, client.NewMemory()))
	c.ana, c.hers = c.open(c.config(2, c.storage))
	c.boMakes(lens.NamedOp{Op: "create", Collection: jobs, ID: "j"})
	shown := c.job()
	c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"site": "York"}})
	c.save(shown, fields{"site": "Hull"})
	c.boIsTold(true)
}
