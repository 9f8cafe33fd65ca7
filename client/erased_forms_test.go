package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func (c *crew) erases(collection, id string) {
	c.sync(c.ana, c.bo)
	must.Get(admin.New(c.url, "").EraseRecord(c.ctx, c.space, collection, id, 1, model.Erase{}))
	c.sync(c.ana, c.bo)
}

func (c *crew) erasesAnother() {
	must.Get(c.his.Create(jobs, "other", fields{"notes": "Private"}))
	c.erases(jobs, "other")
}

func TestAFormBringsBackNoItemAfterARejectedSaveOfItsList(t *testing.T) {
	crews(t)("a set", 1, 1, func(c *crew) {
		shown := c.job()
		save := func(tags []any, others ...lens.NamedOp) {
			must.Get(c.hers.Edit(append(others, lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"tags": tags}, Base: shown})...))
			c.sync(c.ana, c.bo)
		}
		save([]any{"b"})
		c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"tags": []any{}}, Base: c.job()})
		save([]any{"b", "c"}, lens.NamedOp{Op: "update", Collection: jobs, ID: "none", Set: fields{"notes": "Any"}})
		save([]any{"b", "c", "d"})
		c.holds(c.his, jobs, "j", fields{"tags": []any{"c", "d"}})
		save([]any{"b", "c", "d", "e"})
		c.holds(c.his, jobs, "j", fields{"tags": []any{"c", "d", "e"}})
	})
}

func TestAFormsChangeIsMadeInTheEndAlthoughTwoSavesOfItWereRejected(t *testing.T) {
	crews(t)("a sum", 1, 1, func(c *crew) {
		shown, missing := c.job(), lens.NamedOp{Op: "update", Collection: jobs, ID: "none", Set: fields{"notes": "Any"}}
		save := func(status string, others ...lens.NamedOp) {
			must.Get(c.hers.Edit(append(others, lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"used": 12.0, "status": status}, Base: shown})...))
		}
		save("first", missing)
		c.sync(c.ana)
		save("second", missing)
		save("third")
		c.sync(c.ana)
		save("fourth")
		c.sync(c.ana, c.bo)
		c.holds(c.his, jobs, "j", fields{"used": 12})
	})
}

func TestAnOpenFormKnowsItsSavesAfterAnErasure(t *testing.T) {
	run := crews(t)
	for name, erase := range map[string]func(*crew){
		"another record":     (*crew).erasesAnother,
		"an item of its own": func(c *crew) { c.erases("jobs.steps", "s") },
	} {
		run("a colleague's removal stands after that of "+name, 1, 1, func(c *crew) {
			save := c.form(jobs, "j")
			save(fields{"tags": []any{"b"}, "used": 12.0, "status": "done"})
			c.sync(c.ana, c.bo)
			saved, _ := c.his.Get(jobs, "j")
			must.Get(c.his.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"tags": []any{}, "used": 10.0, "status": nil}, Base: saved}))
			erase(c)
			save(fields{"tags": []any{"b"}, "used": 12.0, "status": "done", "notes": "Mine"})
			c.ends(fields{"tags": []any{}, "used": 10, "status": nil, "notes": "Mine"})
		})
	}
	run("a sum that a colleague has added to is not added to again", 1, 1, func(c *crew) {
		save := c.form(jobs, "j")
		save(fields{"used": 12.0})
		c.sync(c.ana, c.bo)
		must.Get(c.his.Increment(jobs, "j", "used", 100))
		c.erasesAnother()
		save(fields{"used": 12.0, "notes": "Mine"})
		c.ends(fields{"used": 112, "notes": "Mine"})
	})
	for name, second := range map[string]func(c *crew, save func(fields, ...lens.NamedOp)){
		"withheld in part": func(_ *crew, save func(fields, ...lens.NamedOp)) {
			save(fields{"status": "done", "tags": []any{"b"}, "steps": []any{}})
		},
		"rejected": func(c *crew, save func(fields, ...lens.NamedOp)) {
			save(fields{"status": "done", "tags": []any{"b"}}, lens.NamedOp{Op: "update", Collection: jobs, ID: "none", Set: fields{"notes": "Any"}})
		},
	} {
		run("a colleague's removal stands after a save that was "+name, 1, 1, func(c *crew) {
			c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"steps": []any{}}, Base: c.job()})
			shown := c.job()
			save := func(set fields, others ...lens.NamedOp) {
				must.Get(c.hers.Edit(append(others, lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: set, Base: shown})...))
				c.sync(c.ana, c.bo)
			}
			save(fields{"tags": []any{"b"}, "steps": []any{fields{"id": "t", "what": "Flush"}}})
			c.boMakes(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"tags": []any{}}, Base: c.job()})
			second(c, save)
			c.erasesAnother()
			save(fields{"status": "done", "tags": []any{"b", "c"}})
			c.holds(c.his, jobs, "j", fields{"tags": []any{"c"}})
		})
	}
	run("a retry whose note is blank is not repeated", 1, 1, func(c *crew) {
		shown, _ := c.hers.Get(jobs, "j")
		saving := func(set fields) lens.NamedOp {
			return lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: set, Base: shown}
		}
		must.Get(c.hers.Edit(saving(fields{"status": "done"})))
		must.Get(c.hers.Edit(saving(fields{"status": "done", "used": 15.0}), lens.NamedOp{Op: "update", Collection: jobs, ID: "late", Set: fields{"notes": "Any"}}))
		c.erasesAnother()
		must.Get(c.his.Create(jobs, "late", nil))
		c.sync(c.bo, c.ana)
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.sync(c.ana)
		must.Get(c.hers.Edit(saving(fields{"status": "done", "used": 15.0, "notes": "Mine"})))
		c.sync(c.ana, c.bo)
		c.holds(c.his, jobs, "j", fields{"used": 15, "notes": "Mine"})
	})
}
