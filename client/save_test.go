package client_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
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
