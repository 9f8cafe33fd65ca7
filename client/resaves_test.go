package client_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// resavers runs each case with an empty job.
func resavers(t *testing.T) func(name string, story func(*crew)) {
	t.Parallel()
	node := worldOf(t, `{create: jobs, fields: {site.gate: string, site.key: string, stock: {type: int, merge: sum}, valves: {type: map, of: bool}, tags: {type: array, of: string, merge: set},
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

func TestASecondSaveFromOneBaseEndsAsItWasGivenOnceRetriedOrIsRefused(t *testing.T) {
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
			for _, listed := range c.ana.Rejected() {
				must.Get(c.ana.Retry(listed))
			}
			c.sync(c.ana)
			if job := fmt.Sprint(c.job()); err == nil && (strings.Count(job, s.once) != 1 || strings.Contains(job, s.never)) {
				c.Errorf("the job is %s, with %d conflicts", job, len(c.ana.Conflicts()))
			}
		})
	}
	run("one edit cannot change a list twice from one Base", func(c *crew) {
		shown := c.job()
		save := func(set fields) lens.NamedOp {
			return lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: set, Base: shown}
		}
		steps := save(fields{"steps": checks("Red")})
		if _, err := c.hers.Edit(steps, steps); err == nil {
			c.Errorf("the job is %v", c.job())
		}
		must.Get(c.hers.Edit(steps, save(fields{"site.key": "Blue", "steps": shown["steps"]})))
	})
	run("another nested field is no taking back", func(c *crew) {
		shown := c.job()
		c.save(shown, fields{"site": fields{"gate": "Red"}, "tags": []any{"a"}})
		c.save(shown, fields{"site": fields{"key": "Blue"}, "tags": []any{"a", "b"}})
		c.ends(fields{"site": fields{"gate": "Red", "key": "Blue"}, "tags": []any{"a", "b"}})
	})
}

func TestAFormThatGoesOnWithTheIDOfItsNewEntryRepeatsNothingOnceRestored(t *testing.T) {
	crews(t)("a sum", 1, 1, func(c *crew) {
		opened := client.Record{Fields: copyOf(c.job())}
		next := opened
		for _, set := range []fields{{"steps": []any{fields{"what": "Flush"}}}, {"used": 15.0}} {
			var err error
			_, next, err = c.hers.Save(jobs, next, set)
			must.Do(c.T, err)
		}
		c.relaunch(1)
		_, _, err := c.hers.Save(jobs, opened, lens.WithValue(next.Fields, "notes", "Mine"))
		must.Do(c.T, err)
		c.sync(c.ana, c.bo)
		c.holds(c.his, jobs, "j", fields{"used": 15, "notes": "Mine", "steps": next.Fields["steps"]})
	})
}

func TestAnIncrementThatBringsASumBackUndoesNoSave(t *testing.T) {
	run := crews(t)
	for _, isSynced := range []bool{false, true} {
		run(fmt.Sprint(isSynced), 1, 1, func(c *crew) {
			save := c.form(jobs, "j")
			save(fields{"used": 8.0})
			must.Get(c.hers.Increment(jobs, "j", "used", 2))
			if isSynced {
				c.sync(c.ana)
			}
			save(fields{"used": 8.0, "notes": "Mine"})
			c.ends(fields{"used": 10, "notes": "Mine"})
		})
	}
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
		c.ends(steps("Loose"))
	})
}

// rewrite changes the JSON of each edit in Ana's storage.
func (c *crew) rewrite(change func(edit fields)) { c.rewriteAll("edit/", change) }

func (c *crew) rewriteAll(prefix string, change func(entry fields)) {
	table := crc32.MakeTable(crc32.Castagnoli)
	for key, data := range must.Get(c.storage.Load()) {
		if strings.HasPrefix(key, prefix) {
			var edit fields
			must.Do(c.T, json.Unmarshal(data[:len(data)-crc32.Size], &edit)) // a writer fits in a float64
			change(edit)
			data = must.Get(json.Marshal(edit))
			data = binary.BigEndian.AppendUint32(data, crc32.Checksum(append([]byte(key), data...), table))
			must.Do(c.T, c.storage.Commit(map[string][]byte{key: data}))
		}
	}
}

func TestARestoredFormIsJudgedWithoutItsNote(t *testing.T) {
	run := resavers(t)
	asOfRelease03 := func(c *crew) {
		c.rewrite(func(edit fields) { delete(edit, "forms"); delete(edit, "noted") })
		c.relaunch(1)
	}
	dropHistory := func(c *crew) {
		must.Do(c.T, c.ana.Leave(c.space))
		c.relaunch(1)
		c.sync(c.ana)
	}
	for name, lose := range map[string]func(*crew){
		"release 0.3 made it":    asOfRelease03,
		"the history is dropped": dropHistory,
		"both":                   func(c *crew) { asOfRelease03(c); dropHistory(c) },
	} {
		restore := func(c *crew, values fields) fields {
			shown := copyOf(c.job())
			c.save(shown, values)
			c.sync(c.ana, c.bo)
			lose(c)
			return shown
		}
		for _, field := range []string{"due", "steps"} {
			run(name+": it adds its item once to "+field, func(c *crew) {
				values := fields{field: checks("Red")}
				shown := restore(c, values)
				c.save(shown, values)
				c.boWrites(jobs, "j", fields{field: checks("Red", "Blue")})
				if _, err := c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: values, Base: shown}); err == nil || len(c.job()[field].([]any)) != 2 {
					c.Errorf("the job is %v, and the error %v", c.job(), err)
				}
			})
		}
		run(name+": what it takes back is listed, and a colleague's change is not", func(c *crew) {
			shown := restore(c, fields{"site.gate": "Red"})
			c.boWrites(jobs, "j", fields{"site.key": "Blue"})
			c.save(shown, fields{"site": shown["site"], "tags": []any{"a"}})
			if listed := c.ana.Rejected(); len(listed) != 1 || !strings.Contains(fmt.Sprint(listed[0].Ops()[0].Set), "gate") {
				c.Errorf("%d edits are listed", len(listed))
			}
		})
		later := func(c *crew, values fields) fields {
			c.save(c.job(), values)
			c.sync(c.ana, c.bo)
			shown := copyOf(c.job())
			lose(c)
			return shown
		}
		run(name+": a later form adds its entry beside a colleague's equal one, and lists nothing", func(c *crew) {
			shown := later(c, fields{"steps": checks("Red")})
			values := fields{"steps": append(shown["steps"].([]any), checks("Blue")...)}
			c.boWrites(jobs, "j", values)
			c.save(shown, values)
			if steps := c.job()["steps"].([]any); len(steps) != 3 || len(c.ana.Rejected()) > 0 {
				c.Errorf("the steps are %v, and %d edits are listed", steps, len(c.ana.Rejected()))
			}
		})
		run(name+": a colleague's equal item is not taken for a later form's", func(c *crew) {
			shown, values := later(c, fields{"due": checks("Red")}), fields{"due": checks("Red", "Blue")}
			c.boWrites(jobs, "j", values)
			if _, err := c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: values, Base: shown}); err == nil {
				c.Errorf("the job is %v", c.job())
			}
		})
		run(name+": a later form's withdrawal counts beside a colleague's equal one", func(c *crew) {
			shown := later(c, fields{"stock": 9})
			c.boWrites(jobs, "j", fields{"stock": 8})
			c.save(shown, fields{"stock": 8})
			if stock := fmt.Sprint(c.job()["stock"]); stock != "7" {
				c.Errorf("the stock is %s", stock)
			}
		})
		run(name+": a copy that this launch has made lists nothing", func(c *crew) {
			restore(c, fields{"due": checks("Red")})
			shown := copyOf(c.job())
			c.boWrites(jobs, "j", fields{"due": checks("Red", "Blue")})
			c.save(shown, fields{"due": shown["due"], "tags": []any{"a"}})
			c.ends(fields{"due": checks("Red", "Blue")})
		})
	}
}

func TestASaveThatRelease03HasTrimmedIsNotRepeated(t *testing.T) {
	run := resavers(t)
	for _, field := range []string{"due", "steps"} {
		run(field, func(c *crew) {
			shown, values := copyOf(c.job()), fields{field: checks("Red")}
			c.save(shown, values)
			c.sync(c.ana)
			must.Do(c.T, c.ana.Leave(c.space))
			c.rewriteAll("identity/copy", func(identity fields) {
				delete(identity, "forgotten")
				delete(identity, "knowsWriters")
				must.Do(c.T, c.storage.Commit(map[string][]byte{"identity": must.Get(json.Marshal(identity))}))
			})
			c.relaunch(1)
			c.sync(c.ana)
			c.save(shown, values)
			c.sync(c.ana)
			if items := c.job()[field].([]any); len(items) != 1 {
				c.Errorf("the items are %v", items)
			}
		})
	}
}

func TestAnErasureLeavesNoDigestInANote(t *testing.T) {
	resavers(t)("of another record", func(c *crew) {
		must.Get(c.hers.Create(jobs, "k", nil))
		c.save(c.job(), fields{"site.gate": "1234"})
		c.sync(c.ana)
		must.Get(admin.New(c.url, "").EraseRecord(c.ctx, c.space, jobs, "k", 1, model.Erase{}))
		c.sync(c.ana)
		var notes []any
		c.rewrite(func(edit fields) { forms, _ := edit["forms"].([]any); notes = append(notes, forms...) })
		if got := fmt.Sprint(notes); got != "[map[blank:true fields:map[site.gate:map[]] id:j]]" {
			c.Errorf("the notes are %s", got)
		}
	})
}

func TestASecondSaveIsStoredWithItsListedPartOrNotAtAll(t *testing.T) {
	resavers(t)("on a storage that takes nothing", func(c *crew) {
		storage := &failing{Memory: c.storage.(*client.Memory)}
		c.storage = storage
		c.relaunch(1)
		shown := copyOf(c.job())
		c.save(shown, fields{"steps": checks("Red")})
		c.sync(c.ana)
		second := lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"steps": checks("Blue")}, Base: shown}
		storage.isBroken.Store(true)
		if _, err := c.hers.Edit(second); err == nil || len(c.ana.Rejected())+len(c.ana.Pending()) > 0 {
			c.Fatalf("the error is %v, with %d listed edits", err, len(c.ana.Rejected()))
		}
		storage.isBroken.Store(false)
		must.Get(c.hers.Edit(second))
		c.relaunch(1)
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.sync(c.ana)
		if steps := fmt.Sprint(c.job()["steps"]); strings.Count(steps, "Blue") != 1 || strings.Contains(steps, "Red") {
			c.Errorf("the steps are %s", steps)
		}
	})
}

func TestAHeldSaveOfRelease03IsNotRepeated(t *testing.T) {
	for field, v := range (fields{"due": checks("Red"), "steps": checks("Red"), "stock": 9}) {
		t.Run(field, func(t *testing.T) {
			resavers(t)("from a copy", func(c *crew) {
				rules := `{version: 1, rules: [{name: broken, collection: jobs, on: update, allow: "int(after.site.gate) > 0"}]}`
				must.Get(admin.New(c.url, "").PublishRules(c.ctx, model.File{Name: "rules.yaml", Source: rules}))
				shown, values := copyOf(c.job()), fields{"site.gate": "Red", field: v}
				c.save(shown, values)
				c.sync(c.ana)
				c.rewrite(func(edit fields) { delete(edit, "forms"); delete(edit, "noted") })
				c.relaunch(1)
				_, err := c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: values, Base: shown})
				if err == nil || !strings.Contains(err.Error(), "is held") {
					c.Errorf("the error is %v", err)
				}
				c.save(shown, fields{"tags": []any{"a"}})
				c.save(c.job(), values)
			})
		})
	}
}
