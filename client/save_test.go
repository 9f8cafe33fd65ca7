package client_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// hasAll reports whether a value has all that another has, and arrays that are as long.
func hasAll(got, want any) bool {
	switch want := want.(type) {
	case []any:
		items, _ := got.([]any)
		return slices.EqualFunc(items, want, hasAll)
	case fields:
		object, _ := got.(fields)
		return !slices.ContainsFunc(slices.Collect(maps.Keys(want)), func(key string) bool { return !hasAll(object[key], want[key]) })
	}
	return reflect.DeepEqual(got, want)
}

// throughJSON returns a record as it comes back from another language.
func throughJSON(r client.Record) client.Record {
	return client.Record{Fields: asJSON(r.Fields).(fields), View: r.View}
}

func saveWhole(s *client.Space, shown client.Record, set fields) (client.Record, error) {
	draft := shown.Draft()
	maps.Copy(draft, set)
	_, next, err := s.Save(jobs, throughJSON(shown), draft)
	return next, err
}

func job(s *client.Space) client.Record {
	r, _ := s.Record(jobs, "j")
	return r
}

func TestSaveVectors(t *testing.T) {
	t.Parallel()
	var file struct {
		Migrations vectorMigrations
		Record     fields
		Vectors    map[string]struct {
			Colleague, Gives fields
			Saves            []struct {
				Set   fields
				Stale bool
			}
			Conflicts, Rejected int
		}
	}
	readVectors(t, "saves/jobs.yaml", &file)
	node, spaces := file.Migrations.world(t), 0
	for name, v := range file.Vectors {
		for _, hasHeard := range []bool{true, false} {
			spaces++
			t.Run(fmt.Sprint(name, ", heard: ", hasHeard), func(t *testing.T) {
				w := ownWorld{&world{t, t.Context(), node.url, fmt.Sprint("north:", spaces)}, node.catalog}
				ana, hers := w.open(w.config(1, client.NewMemory()))
				bo, his := w.open(w.config(1, client.NewMemory()))
				must.Get(his.Create(jobs, "j", file.Record))
				w.sync(bo, ana)
				first := job(hers)
				must.Get(saveWhole(his, job(his), v.Colleague))
				if w.sync(bo); hasHeard {
					w.sync(ana)
				}
				shown := first
				for _, save := range v.Saves {
					if save.Stale {
						shown = first
					}
					shown = must.Get(saveWhole(hers, shown, save.Set))
				}
				w.sync(ana, bo)
				if got := job(his).Fields; !hasAll(got, v.Gives) || len(ana.Conflicts()) != v.Conflicts || len(ana.Rejected()) != v.Rejected {
					t.Errorf("the job is %v, with %d conflicts and %d rejected edits", got, len(ana.Conflicts()), len(ana.Rejected()))
				}
			})
		}
	}
}

func TestTokensTellTwoFormsFromOneThatSavesTwice(t *testing.T) {
	run := resavers(t)
	takeTwo := func(c *crew, shown client.Record, gate string) {
		must.Get(saveWhole(c.hers, shown, fields{"stock": -2, "site": fields{"gate": gate}}))
	}
	ends := func(c *crew, stock float64, listed int) {
		c.Helper()
		c.sync(c.ana)
		if got := job(c.hers).Fields["stock"]; got != stock || len(c.ana.Rejected()) != listed {
			c.Errorf("the stock is %v, with %d edits listed", got, len(c.ana.Rejected()))
		}
	}
	run("one form", func(c *crew) {
		shown := job(c.hers)
		takeTwo(c, shown, "Red")
		takeTwo(c, shown, "Red")
		ends(c, -2, 0)
	})
	run("two forms", func(c *crew) {
		first, second := job(c.hers), job(c.hers)
		takeTwo(c, first, "Red")
		takeTwo(c, second, "Red")
		ends(c, -4, 0)
	})
	run("a live query's record may have opened two", func(c *crew) {
		shown := must.Get(must.Get(c.hers.Watch(jobs, query.Query{})).Next(c.ctx)).Records[0]
		takeTwo(c, shown, "Red")
		must.Get(saveWhole(c.hers, shown, fields{"stock": -2, "site": fields{"gate": "Red", "key": "Brass"}}))
		ends(c, -2, 1)
	})
	run("a record that was changed in place is refused", func(c *crew) {
		shown := job(c.hers)
		shown.Fields["stock"] = 3
		if _, _, err := c.hers.Save(jobs, shown, shown.Fields); err == nil {
			c.Error("it was taken for a save with no changes")
		}
	})
}

func TestTheNextSaveFindsTheEntriesThatTheLastOneMade(t *testing.T) {
	run := resavers(t)
	texts := func(s *client.Space, id string) (all []string) {
		r, _ := s.Record(jobs, id)
		for _, step := range r.Fields["steps"].([]any) {
			all = append(all, fmt.Sprint(step.(fields)["text"], " ", step.(fields)["note"]))
		}
		return all
	}
	noteFirst := func(shown fields) fields {
		first := maps.Clone(shown["steps"].([]any)[0].(fields))
		first["note"] = "Done"
		return fields{"steps": []any{first}}
	}
	for _, how := range []string{"next", "restored", "the saved values"} {
		run("copied from another record, from "+how, func(c *crew) {
			must.Get(c.hers.Create(jobs, "template", fields{"steps": checks("Drain", "Paint")}))
			template, _ := c.hers.Record(jobs, "template")
			copied := fields{"id": "j", "steps": template.Fields["steps"]}
			next := must.Get(saveWhole(c.hers, job(c.hers), copied))
			if how == "restored" {
				c.relaunch(1)
			} else if how == "the saved values" {
				next = client.Record{Fields: copied}
			}
			must.Get(saveWhole(c.hers, next, noteFirst(next.Fields)))
			if got := fmt.Sprint(texts(c.hers, "j"), texts(c.hers, "template")); got != "[Drain Done] [Drain <nil> Paint <nil>]" {
				c.Errorf("the job and the template have %s", got)
			}
		})
	}
	run("reworded by a colleague", func(c *crew) {
		next := must.Get(saveWhole(c.hers, job(c.hers), fields{"steps": checks("Drain")}))
		c.sync(c.ana, c.bo)
		reworded := job(c.his).Draft()["steps"].([]any)[0].(fields)
		reworded["text"] = "Empty"
		c.boWrites(jobs, "j", fields{"steps": append(checks("Isolate"), reworded)})
		must.Get(saveWhole(c.hers, next, noteFirst(next.Fields)))
		if got := fmt.Sprint(texts(c.hers, "j")); got != "[Isolate <nil> Empty Done]" {
			c.Errorf("the steps are %s", got)
		}
	})
}

func TestOneFormsSaveCountsOnlyWhileItStands(t *testing.T) {
	run := resavers(t)
	work := fields{"stock": -2, "steps": checks("Drain"), "site": fields{"gate": "Red"}}
	hasWork := func(c *crew) {
		c.Helper()
		if c.sync(c.ana); !hasAll(job(c.hers).Fields, asJSON(work)) {
			c.Errorf("the job is %v", job(c.hers).Fields)
		}
	}
	run("it is undone and redone", func(c *crew) {
		shown := job(c.hers)
		must.Get(saveWhole(c.hers, must.Get(saveWhole(c.hers, shown, work)), shown.Fields))
		must.Get(saveWhole(c.hers, shown, work))
		hasWork(c)
	})
	run("it cancels a colleague's change to a sum", func(c *crew) {
		c.boWrites(jobs, "j", fields{"stock": 10})
		shown := job(c.hers)
		c.boWrites(jobs, "j", fields{"stock": 12})
		for _, gate := range []string{"Red", "Blue", "Green"} {
			must.Get(saveWhole(c.hers, shown, fields{"stock": 8, "site": fields{"gate": gate}}))
			if c.sync(c.ana); fmt.Sprint(job(c.hers).Fields["stock"]) != "10" {
				c.Errorf("the job is %v", job(c.hers).Fields)
			}
		}
	})
	run("it is rejected and dismissed", func(c *crew) {
		rules := `{version: 1, rules: [{name: key, collection: jobs, valid: 'site.key != "Bent"'}]}`
		must.Get(admin.New(c.url, "").PublishRules(c.ctx, model.File{Name: "rules.yaml", Source: rules}))
		shown := job(c.hers)
		saveWith := func(key string) {
			must.Get(saveWhole(c.hers, shown, fields{"stock": -2, "steps": work["steps"], "site": fields{"gate": "Red", "key": key}}))
		}
		saveWith("Bent")
		saveWith("Brass")
		c.sync(c.ana)
		must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
		saveWith("Brass")
		hasWork(c)
	})
}

func TestARestoredFormOfAJobThatHasLeftGuessesNothing(t *testing.T) {
	run := resavers(t)
	for name, s := range map[string]struct {
		earlier, later fields
		fails          bool
	}{
		"it changes an array":     {nil, fields{"due": checks("Red", "Blue")}, true},
		"it repeats a sum":        {fields{"stock": 1}, fields{"stock": 1}, true},
		"it repeats an entry":     {fields{"steps": checks("Red")}, fields{"steps": checks("Red")}, true},
		"it changes other fields": {fields{"stock": 1}, fields{"site": fields{"gate": "Red"}, "steps": checks("Red")}, false},
	} {
		run(name, func(c *crew) {
			c.boWrites(jobs, "j", fields{"due": checks("Red")})
			shown := throughJSON(job(c.hers))
			must.Get(saveWhole(c.hers, shown, s.earlier))
			must.Get(c.hers.QueueMove(jobs, "j", c.space+"-other", nil))
			c.sync(c.ana)
			c.relaunch(1)
			if _, err := saveWhole(c.hers, shown, s.later); (err != nil) != s.fails {
				c.Errorf("the error is %v", err)
			}
		})
	}
}

func TestAFormSavesBesideJSONOfTheGreatestDepth(t *testing.T) {
	t.Parallel()
	w, deep := worldOf(t, `{create: jobs, fields: {title: string, extra: json}}`), any(1.0)
	for range value.MaxDepth {
		deep = []any{deep}
	}
	_, s := w.open(w.config(1, client.NewMemory()))
	must.Get(s.Create(jobs, "j", fields{"extra": deep}))
	must.Get(saveWhole(s, job(s), fields{"title": "Pump"}))
	w.holds(s, jobs, "j", fields{"title": "Pump", "extra": deep})
}

func TestNullForAnAbsentFieldOfAMapsMemberIsNoChange(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {title: string, valves: {type: map, fields: {state: string, note: string}}}}`)
	_, s := w.open(w.config(1, client.NewMemory()))
	must.Get(s.Create(jobs, "j", fields{"valves": fields{"inlet": fields{"state": "open"}}}))
	edit, _, err := s.Save(jobs, job(s), fields{"title": "Pump", "valves": fields{"inlet": fields{"state": "open", "note": nil}}})
	if must.Do(t, err); fmt.Sprint(edit.Ops()[0].Set) != "map[title:Pump]" {
		t.Errorf("the save writes %v", edit.Ops()[0].Set)
	}
}
