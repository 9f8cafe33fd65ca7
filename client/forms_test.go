package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const jobs = "jobs"

// A crew is two devices that have synced one job, in a space of their own. Ana's app is the one under test.
type crew struct {
	ownWorld
	storage   client.Storage // of Ana's tablet
	ana, bo   *client.Client
	hers, his *client.Space
}

// crews starts a node, and returns a function that runs a case there.
func crews(t *testing.T) func(name string, anas, bos uint32, story func(*crew)) {
	t.Parallel()
	node := worldOf(t, `{create: jobs, fields: {notes: string, address: string, hours: string, status: string, used: {type: int, merge: sum},
		parts: {type: array, of: {sku: string, note: string}}, tags: {type: list, of: string}, steps: {type: list, fields: {what: string}}}}`,
		`{split: jobs.address, into: [street, city], separator: ", "}, {convert: jobs.hours, to: {hours: number}, up: double(hours), down: string(hours)},
		{convert: jobs.used, to: {tenths: int}, up: used * 10, down: tenths / 10}, {extract: jobs.parts, into: parts, parent: job, key: sku},
		{alter: jobs.tags, type: array}, {alter: jobs.steps, type: array}`)
	spaces := 0
	return func(name string, anas, bos uint32, story func(*crew)) {
		t.Run(name, func(t *testing.T) {
			spaces++
			c := &crew{ownWorld: ownWorld{&world{t, t.Context(), node.url, fmt.Sprint("north:", spaces)}, node.catalog}, storage: client.NewMemory()}
			cy, space := c.open(c.config(1, client.NewMemory()))
			must.Get(space.Create(jobs, "j", fields{"notes": "Old", "address": "Elm, York", "hours": "a day or two", "used": 10.0,
				"parts": []any{fields{"sku": "x", "note": "New"}}, "steps": []any{fields{"id": "s", "what": "Drain"}}}))
			c.ana, c.hers = c.open(c.config(anas, c.storage))
			c.bo, c.his = c.open(c.config(bos, client.NewMemory()))
			c.sync(cy, c.ana, c.bo)
			story(c)
		})
	}
}

func (c *crew) relaunch(version uint32) {
	must.Do(c.T, c.ana.Close())
	c.ana, c.hers = c.open(c.config(version, c.storage))
}

// form opens one, and returns the function that saves it whole, with some changes.
func (c *crew) form(collection, id string) func(changes fields) {
	shown, _ := c.hers.Get(collection, id)
	return func(changes fields) {
		values := maps.Clone(shown)
		delete(values, "tags") // version 1 cannot write these whole
		delete(values, "steps")
		maps.Copy(values, changes)
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: collection, ID: id, Set: values, Base: shown}))
	}
}

// boWrites has Bo change a record, and Ana's tablet hear of that.
func (c *crew) boWrites(collection, id string, set fields) {
	must.Get(c.his.Update(collection, id, set))
	c.sync(c.bo, c.ana)
}

// ends checks what Bo comes to see of the job, and which values have lost a conflict.
func (c *crew) ends(want fields, lost ...string) {
	c.Helper()
	c.sync(c.ana, c.bo)
	c.holds(c.his, jobs, "j", want)
	var got []string
	for _, conflict := range c.ana.Conflicts() {
		got = append(got, fmt.Sprint(conflict.Kind, " ", conflict.Fields))
	}
	if !slices.Equal(got, lost) || len(c.ana.Rejected()) > 0 {
		c.Errorf("the conflicts are %q, want %q, and %d edits are rejected", got, lost, len(c.ana.Rejected()))
	}
}

func TestAFormMeetsWhatHasArrivedSinceItWasOpened(t *testing.T) {
	run := crews(t)
	run("parts merge, and a plain field is a conflict", 1, 2, func(c *crew) {
		save := c.form(jobs, "j")
		c.boWrites(jobs, "j", fields{"city": "Hull", "notes": "Gas leak", "status": "done", "tenths": 150.0})
		save(fields{"address": "Oak, York", "notes": "Mine", "used": 12.0})
		c.holds(c.hers, jobs, "j", fields{"address": "Oak, Hull", "used": 17})
		c.ends(fields{"street": "Oak", "city": "Hull", "notes": "Mine", "status": "done", "tenths": 170}, "overwrite [notes]")
	})
	run("what it showed is no conflict", 1, 2, func(c *crew) {
		c.boWrites(jobs, "j", fields{"street": "Ash", "notes": "Seen"})
		save := c.form(jobs, "j")
		c.boWrites(jobs, "j", fields{"city": "Hull"})
		save(fields{"address": "Oak, York", "notes": "Mine"})
		c.ends(fields{"street": "Oak", "city": "Hull", "notes": "Mine"})
	})
	run("a change that a colleague has made too keeps what it cannot show of his", 1, 2, func(c *crew) {
		save := c.form(jobs, "j")
		c.boWrites(jobs, "j", fields{"street": "Flat 2, Elm"})
		save(fields{"address": "Flat 2, Elm, York"})
		c.ends(fields{"street": "Flat 2, Elm", "city": "York"})
	})
	run("a write of an earlier launch that was pending then is no conflict", 1, 2, func(c *crew) {
		must.Get(c.hers.Update(jobs, "j", fields{"notes": "First"}))
		c.relaunch(1)
		save := c.form(jobs, "j")
		c.boWrites(jobs, "j", fields{"city": "Hull"})
		save(fields{"address": "Oak, York", "notes": "Second"})
		c.ends(fields{"street": "Oak", "city": "Hull", "notes": "Second"})
	})
	run("a sum keeps the device's own later addition", 1, 1, func(c *crew) {
		save := c.form(jobs, "j")
		must.Get(c.hers.Update(jobs, "j", fields{"used": 15.0}))
		c.sync(c.ana)
		save(fields{"used": 12.0})
		c.ends(fields{"used": 17})
	})
	run("it does not save a rejected edit that it showed", 1, 1, func(c *crew) {
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"used": 110.0, "notes": "Refused"}},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "missing", Set: fields{"notes": "Any"}}))
		save := c.form(jobs, "j")
		c.sync(c.ana)
		save(fields{"used": 111.0, "notes": "Mine"})
		must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
		c.ends(fields{"used": 11, "notes": "Mine"})
	})
	for _, isSeen := range []bool{true, false} {
		run(fmt.Sprint("it showed a dismissed edit, whose author had seen a write: ", isSeen), 1, 1, func(c *crew) {
			c.boWrites(jobs, "j", fields{"notes": "Seen"})
			must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"notes": "Refused"}},
				lens.NamedOp{Op: "update", Collection: jobs, ID: "missing", Set: fields{"notes": "Any"}}))
			save := c.form(jobs, "j")
			c.sync(c.ana)
			must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
			var lost []string
			if !isSeen {
				c.boWrites(jobs, "j", fields{"notes": "Unseen"})
				lost = append(lost, "overwrite [notes]")
			}
			save(fields{"notes": "Mine"})
			c.ends(fields{"notes": "Mine"}, lost...)
		})
	}
	run("an item of an extracted array", 2, 1, func(c *crew) {
		save := c.form("parts", c.hers.List("parts")[0]["id"].(string))
		c.boWrites(jobs, "j", fields{"parts": []any{fields{"sku": "x", "note": "Bent"}, fields{"sku": "y"}}})
		save(fields{"note": "Worn"})
		c.ends(fields{"parts": []any{fields{"sku": "x", "note": "Worn"}, fields{"sku": "y"}}}, "overwrite [note]")
	})
	run("an item that it removes from a whole list", 2, 1, func(c *crew) {
		save := c.form(jobs, "j")
		c.boWrites("jobs.steps", "s", fields{"what": "Drain twice"})
		save(fields{"steps": []any{}})
		c.ends(fields{"steps": []any{}}, "delete [what]")
	})
}

func TestAValueThatIsOnlySentBackIsNotWritten(t *testing.T) {
	run := crews(t)
	for _, kind := range []string{"update", "create"} {
		run(kind+" keeps what a new app cannot show", 2, 1, func(c *crew) {
			must.Get(c.hers.Edit(lens.NamedOp{Op: kind, Collection: jobs, ID: "j", Set: fields{"hours": nil, "notes": "Mine"}}))
			must.Get(c.hers.Edit(lens.NamedOp{Op: kind, Collection: jobs, ID: "j", Set: fields{"hours": nil}}))
			c.ends(fields{"hours": "a day or two", "notes": "Mine"})
		})
		run(kind+" keeps what an old app cannot show, and an unseen write", 1, 2, func(c *crew) {
			c.boWrites(jobs, "j", fields{"street": "Flat 2, Elm"})
			must.Get(c.his.Update(jobs, "j", fields{"notes": "Gas leak"}))
			c.sync(c.bo)
			must.Get(c.hers.Edit(lens.NamedOp{Op: kind, Collection: jobs, ID: "j", Set: fields{"address": "Flat 2, Elm, York", "notes": "Old", "status": "done"}}))
			c.ends(fields{"street": "Flat 2, Elm", "city": "York", "notes": "Gas leak", "status": "done"})
		})
	}
	run("one that comes alone is, if it stands for nothing else", 1, 1, func(c *crew) {
		must.Get(c.his.Update(jobs, "j", fields{"notes": "Gas leak"}))
		c.sync(c.bo)
		must.Get(c.hers.Update(jobs, "j", fields{"notes": "Old"}))
		c.ends(fields{"notes": "Old"}, "overwrite [notes]")
	})
	run("a null is, before the space has been downloaded", 1, 1, func(c *crew) {
		c.ana, c.hers = c.open(c.config(1, client.NewMemory()))
		must.Get(c.hers.Create(jobs, "j", fields{"status": "open"}))
		must.Get(c.hers.Update(jobs, "j", fields{"notes": nil, "status": "done"}))
		c.ends(fields{"notes": nil, "status": "done"}, "overwrite [notes]")
	})
	run("one that repeats a pending write is, since that may be rejected", 1, 1, func(c *crew) {
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"notes": "Mine"}},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "missing", Set: fields{"notes": "Any"}}))
		must.Get(c.hers.Update(jobs, "j", fields{"notes": "Mine", "status": "done"}))
		c.sync(c.ana)
		must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
		c.ends(fields{"notes": "Mine", "status": "done"})
	})
}

func TestTwoDevicesThatAddTheSameTagMakeTwoItems(t *testing.T) {
	run := crews(t)
	run("in an update", 2, 2, func(c *crew) {
		must.Get(c.his.Update(jobs, "j", fields{"tags": []any{"gas"}}))
		must.Get(c.his.Update(jobs, "j", fields{"tags": []any{}}))
		c.sync(c.bo)
		must.Get(c.hers.Update(jobs, "j", fields{"tags": []any{"gas", "oil"}}))
		c.ends(fields{"tags": []any{"gas", "oil"}})
	})
	run("in a create", 2, 2, func(c *crew) {
		must.Get(c.his.Create(jobs, "k", fields{"tags": []any{"gas"}}))
		must.Get(c.his.Update(jobs, "k", fields{"tags": []any{}}))
		c.sync(c.bo)
		must.Get(c.hers.Create(jobs, "k", fields{"tags": []any{"gas", "oil"}}))
		c.ends(nil)
		c.holds(c.his, jobs, "k", fields{"tags": []any{"gas", "oil"}})
	})
}

func TestAnItemIsAddedToAnArrayThatTheDeviceDoesNotHave(t *testing.T) {
	crews(t)("the space is not followed", 2, 1, func(c *crew) {
		must.Do(c.T, c.ana.Leave(c.space))
		add := func(sku string) lens.NamedOp {
			return lens.NamedOp{Op: "create", Collection: "parts", ID: sku, Set: fields{"job": "j", "sku": sku}}
		}
		must.Get(c.hers.Edit(add("a"), add("b")))
		must.Get(c.hers.Edit(add("c")))
		c.sync(c.ana)
		must.Get(c.hers.Edit(add("d")))
		c.ends(nil)
		job, _ := c.his.Get(jobs, "j")
		if parts := job["parts"].([]any); len(parts) != 5 {
			c.Errorf("the parts are %v", parts)
		}
	})
}

func TestARetryMergesAsTheEditWouldHaveAndTakesEffectOnce(t *testing.T) {
	run := crews(t)
	// Ana's edit is rejected, since Bo has changed the job and then deleted it.
	reject := func(c *crew, ops ...lens.NamedOp) {
		must.Get(c.his.Update(jobs, "j", fields{"used": 15.0, "notes": "Bo's", "parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "bo"}}}))
		must.Get(c.his.Delete(jobs, "j"))
		must.Get(c.hers.Edit(ops...))
		c.sync(c.bo, c.ana)
	}
	restore := func(c *crew) {
		must.Get(c.his.Restore(jobs, "j"))
		c.sync(c.bo, c.ana)
		for _, conflict := range c.ana.Conflicts() {
			must.Do(c.T, c.ana.DismissConflict(conflict))
		}
	}
	update := func(set fields) lens.NamedOp { return lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: set} }
	reapply := func(c *crew) {
		operator := admin.New(c.url, "")
		must.Get(operator.Reapply(c.ctx, c.space, must.Get(operator.Rejections(c.ctx, c.space, "")).Rejections[0].Position, model.Reapply{}))
	}
	parts := []any{fields{"sku": "x", "note": "New"}, fields{"sku": "bo"}, fields{"sku": "ana"}}
	for name, resend := range map[string]func(*crew, *client.Edit){
		"a retry": func(c *crew, e *client.Edit) { must.Get(c.ana.Retry(e)) },
		"its ops": func(c *crew, e *client.Edit) { must.Get(c.hers.Edit(e.Ops()...)); must.Do(c.T, c.ana.Dismiss(e)) },
	} {
		run(name+" through a lens", 2, 1, func(c *crew) {
			reject(c, update(fields{"tenths": 120.0, "notes": "Ana's"}), lens.NamedOp{Op: "create", Collection: "parts", ID: "p", Set: fields{"job": "j", "sku": "ana"}})
			restore(c)
			resend(c, c.ana.Rejected()[0])
			c.holds(c.hers, jobs, "j", fields{"tenths": 170})
			c.ends(fields{"used": 17, "parts": parts}, "overwrite [notes]")
		})
	}
	for _, adminIsFirst := range []bool{true, false} {
		run(fmt.Sprint("after an upgrade, with an admin first: ", adminIsFirst), 1, 1, func(c *crew) {
			reject(c, update(fields{"used": 12.0}))
			if restore(c); adminIsFirst {
				reapply(c)
			}
			c.relaunch(2)
			rejected := c.ana.Rejected()[0]
			must.Get(c.ana.Retry(rejected))
			if _, err := c.ana.Retry(rejected); err == nil {
				c.Error("it was retried twice")
			}
			c.relaunch(2)
			if c.sync(c.ana); !adminIsFirst {
				reapply(c)
			}
			c.ends(fields{"used": 17})
		})
	}
	run("after a restore it claims to have seen nothing", 1, 1, func(c *crew) {
		reject(c, update(fields{"used": 12.0}))
		restore(c)
		must.Do(c.T, c.ana.HearOfRestore())
		c.sync(c.ana)
		if again := must.Get(c.ana.Retry(c.ana.Rejected()[0])); again.Seen() != 0 {
			c.Errorf("it has seen %d", again.Seen())
		}
		c.ends(fields{"used": 17})
	})
	run("one that cannot be saved leaves the rejection", 1, 1, func(c *crew) {
		disk := &refusingStorage{Storage: c.storage}
		c.storage = disk
		c.relaunch(1)
		reject(c, update(fields{"used": 12.0}))
		restore(c)
		disk.refuses = true
		if _, err := c.ana.Retry(c.ana.Rejected()[0]); err == nil || len(c.ana.Pending()) > 0 {
			c.Errorf("the error is %v, and %d edits are pending", err, len(c.ana.Pending()))
		}
		disk.refuses = false
		c.relaunch(1)
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.ends(fields{"used": 17})
	})
	for _, follows := range []bool{true, false} {
		run(fmt.Sprint("it does not undo such a change in silence after a move that it follows: ", follows), 1, 1, func(c *crew) {
			parts := func(note string) fields {
				return fields{"parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "saw", "note": note}}}
			}
			must.Get(c.hers.Edit(update(parts("New")), lens.NamedOp{Op: "update", Collection: jobs, ID: "k", Set: fields{"notes": "Any"}}))
			must.Get(c.hers.Update(jobs, "j", parts("Worn")))
			must.Get(c.his.Create(jobs, "k", nil))
			there := c.space + "-south"
			if follows {
				must.Do(c.T, c.ana.Follow(there))
			}
			c.sync(c.ana, c.bo)
			c.bo.Connect()
			must.Do(c.T, c.his.Move(c.ctx, jobs, "j", there))
			c.sync(c.ana)
			before := len(c.ana.Conflicts())
			must.Get(c.ana.Retry(c.ana.Rejected()[0]))
			c.sync(c.ana)
			must.Do(c.T, c.ana.Follow(there))
			c.sync(c.ana)
			if job, _ := c.ana.Space(there).Get(jobs, "j"); !reflect.DeepEqual(job["parts"], parts("Worn")["parts"]) && len(c.ana.Conflicts()) <= before {
				c.Errorf("the parts are %v, with the conflicts %v", job["parts"], c.ana.Conflicts())
			}
		})
	}
	run("it does not undo in silence a change that has brought its item along", 2, 1, func(c *crew) {
		must.Get(c.hers.Edit(lens.NamedOp{Op: "create", Collection: "parts", ID: "p", Set: fields{"job": "j", "sku": "saw"}},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "k", Set: fields{"notes": "Any"}}))
		must.Get(c.hers.Update("parts", "p", fields{"sku": "blunt saw"}))
		must.Get(c.his.Create(jobs, "k", nil))
		c.sync(c.ana, c.bo, c.ana)
		before := len(c.ana.Conflicts())
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.sync(c.ana)
		if saw, _ := c.hers.Get("parts", "p"); len(c.hers.List("parts")) != 2 || saw["sku"] != "blunt saw" && len(c.ana.Conflicts()) == before {
			c.Errorf("the parts are %v, with the conflicts %v", c.hers.List("parts"), c.ana.Conflicts())
		}
	})
}

// Ana adds a saw in an edit that is rejected, and changes it in one that is not. Then she retries the first.
func TestARetryDoesNotAddAnItemThatALaterChangeHasBroughtAlong(t *testing.T) {
	t.Parallel()
	node := worldOf(t, `{create: jobs, fields: {title: string, keyed: {type: array, of: {sku: string, note: string}}, plain: {type: array, of: {sku: string, note: string}}}}`,
		`{extract: jobs.keyed, into: keyed, parent: job, key: sku}, {extract: jobs.plain, into: plain, parent: job}`)
	nail, saw, worn := fields{"sku": "nail", "note": "Long"}, fields{"sku": "saw", "note": "New"}, fields{"sku": "saw", "note": "Worn"}
	for _, array := range []string{"keyed", "plain"} {
		for version := uint32(1); version <= 2; version++ {
			for _, dismisses := range []bool{false, true} {
				name := fmt.Sprint(array, "-", version, "-", dismisses)
				t.Run(name, func(t *testing.T) {
					w := ownWorld{&world{t, t.Context(), node.url, "north:" + name}, node.catalog}
					bo, his := w.open(w.config(1, client.NewMemory()))
					ana, hers := w.open(w.config(version, client.NewMemory()))
					must.Get(his.Create(jobs, "j", fields{array: []any{nail}}))
					w.sync(bo, ana)
					add := lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{array: []any{nail, saw}}}
					change := lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{array: []any{nail, worn}}}
					if version == 2 {
						add = lens.NamedOp{Op: "create", Collection: array, ID: "p", Set: fields{"job": "j", "sku": "saw", "note": "New"}}
						change = lens.NamedOp{Op: "update", Collection: array, ID: "p", Set: fields{"note": "Worn"}}
					}
					must.Get(hers.Edit(add, lens.NamedOp{Op: "update", Collection: jobs, ID: "k", Set: fields{"title": "Any"}}))
					must.Get(hers.Edit(change))
					w.sync(ana)
					must.Get(his.Create(jobs, "k", nil))
					w.sync(bo, ana)
					for dismisses && len(ana.Conflicts()) > 0 {
						must.Do(t, ana.DismissConflict(ana.Conflicts()[0]))
					}
					before := len(ana.Conflicts())
					must.Get(ana.Retry(ana.Rejected()[0]))
					w.sync(ana, bo)
					job, _ := his.Get(jobs, "j")
					if !reflect.DeepEqual(job[array], []any{nail, worn}) || len(ana.Conflicts()) != before {
						t.Errorf("the items are %v, and the conflicts %v", job[array], ana.Conflicts())
					}
				})
			}
		}
	}
}

func TestADeleteOfAPartClearsWhatShowsAsClear(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {title: string, hours: string, fault: string}}`,
		`{convert: jobs.hours, to: {hours: number}, up: double(hours), down: string(hours)}`,
		`{extract: jobs, fields: [hours, fault], into: times, parent: job}`)
	bo, his := w.open(w.config(1, client.NewMemory()))
	ana, hers := w.open(w.config(3, client.NewMemory()))
	for id, base := range map[string]fields{"plain": nil, "form": {"hours": nil, "fault": nil}} {
		must.Get(his.Create(jobs, id, fields{"hours": "a day or two"}))
		w.sync(bo, ana)
		must.Get(his.Update(jobs, id, fields{"fault": "Leak"}))
		before := len(ana.Conflicts())
		must.Get(hers.Edit(lens.NamedOp{Op: "delete", Collection: "times", ID: id, Base: base}))
		w.sync(bo, ana, bo)
		if w.holds(his, jobs, id, fields{"hours": nil, "fault": nil}); len(ana.Conflicts()) != before+1 {
			t.Errorf("%s: the conflicts are %v", id, ana.Conflicts())
		}
	}
}

// Bo's second write is both in a race with Ana's and in doubt about an item. The two are listed as one conflict.
func TestOfARaceAndADoubtADeviceShowsTheFirstAsTheServerDoes(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {photos: {type: array, of: {url: string}}}}`, `{add: jobs.photos.approved, type: bool, default: false, key: url}`)
	ana, hers := w.open(w.config(2, client.NewMemory()))
	bo, his := w.open(w.config(1, client.NewMemory()))
	cy, theirs := w.open(w.config(2, client.NewMemory()))
	const records = 24 // since the order once went by a checksum
	write := func(s *client.Space, op string, urls ...string) {
		var photos []any
		for _, url := range urls {
			if photos = append(photos, fields{"url": url}); s != his {
				photos[len(photos)-1] = fields{"url": url, "approved": true}
			}
		}
		for i := range records {
			must.Get(s.Edit(lens.NamedOp{Op: op, Collection: jobs, ID: fmt.Sprint(i), Set: fields{"photos": photos}}))
		}
	}
	write(hers, "create", "a")
	w.sync(ana, bo)
	write(hers, "update", "a", "b")
	w.sync(ana, cy)
	write(his, "update", "a", "c")
	write(his, "update", "d", "c")
	write(theirs, "update", "a", "b", "e")
	w.sync(bo, cy, ana)

	response := must.Get(http.Get(w.url + "/v1/spaces/" + w.space + "/conflicts?version=2"))
	defer response.Body.Close()
	var page struct{ Conflicts []lens.NamedConflict }
	must.Do(t, json.NewDecoder(response.Body).Decode(&page))
	sides := func(c lens.NamedConflict) string {
		return fmt.Sprint(c.Lost.Position, c.Won.Position, c.Lost.Set, c.Won.Set)
	}
	for _, shown := range ana.Conflicts() {
		if !slices.ContainsFunc(page.Conflicts, func(c lens.NamedConflict) bool { return sides(c) == sides(shown.NamedConflict) }) {
			t.Errorf("the server does not list %s", sides(shown.NamedConflict))
		}
	}
	if len(ana.Conflicts()) != 2*records {
		t.Errorf("the device lists %d conflicts", len(ana.Conflicts()))
	}
}

type refusingStorage struct {
	client.Storage
	refuses bool
}

func (s *refusingStorage) Commit(writes map[string][]byte) error {
	if s.refuses {
		return errors.New("the disk is full")
	}
	return s.Storage.Commit(writes)
}
