package client_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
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
	run("parts merge, and a plain field or a typed sum is a conflict", 1, 2, func(c *crew) {
		save := c.form(jobs, "j")
		c.boWrites(jobs, "j", fields{"city": "Hull", "notes": "Gas leak", "status": "done", "tenths": 150.0})
		save(fields{"address": "Oak, York", "notes": "Mine", "used": 12.0})
		c.holds(c.hers, jobs, "j", fields{"used": 17, "status": "done"})
		c.ends(fields{"street": "Oak", "city": "Hull", "notes": "Mine", "status": "done", "tenths": 170}, "overwrite [notes]", "overwrite [used]")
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
	run("a sum keeps the device's own later addition, and the typed figure is in doubt", 1, 1, func(c *crew) {
		save := c.form(jobs, "j")
		must.Get(c.hers.Update(jobs, "j", fields{"used": 15.0}))
		c.sync(c.ana)
		save(fields{"used": 12.0})
		c.ends(fields{"used": 17}, "overwrite [used]")
	})
	run("it does not save a rejected edit that it showed", 1, 1, func(c *crew) {
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"used": 110.0, "notes": "Refused"}},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "missing", Set: fields{"notes": "Any"}}))
		save := c.form(jobs, "j")
		c.sync(c.ana)
		save(fields{"used": 111.0, "notes": "Mine"})
		must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
		c.ends(fields{"used": 11, "notes": "Mine"}, "overwrite [used]")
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
	run("one that comes alone leaves an unseen write", 1, 1, func(c *crew) {
		must.Get(c.his.Update(jobs, "j", fields{"notes": "Gas leak"}))
		c.sync(c.bo)
		must.Get(c.hers.Update(jobs, "j", fields{"notes": "Old"}))
		c.ends(fields{"notes": "Gas leak"})
	})
	run("a null is written if the device has no copy", 1, 1, func(c *crew) {
		c.ana, c.hers = c.open(c.config(1, client.NewMemory()))
		must.Get(c.hers.Update(jobs, "j", fields{"notes": nil, "status": "done"}))
		c.ends(fields{"notes": nil, "status": "done"}, "overwrite [notes]")
	})
	run("an old copy that undoes a colleague's write is a conflict", 1, 1, func(c *crew) {
		c.boWrites(jobs, "j", fields{"notes": "Gas leak"})
		must.Get(c.hers.Update(jobs, "j", fields{"id": "j", "notes": "Old", "status": "done"}))
		c.ends(fields{"notes": "Old", "status": "done"}, "overwrite [notes]")
	})
}

func TestIncrementsAddUpAcrossVersions(t *testing.T) {
	crews(t)("offline", 2, 1, func(c *crew) {
		must.Get(c.hers.Increment(jobs, "j", "tenths", 5))
		must.Get(c.his.Increment(jobs, "j", "used", 2))
		must.Get(c.his.Increment(jobs, "j", "used", -1))
		if _, err := c.his.Increment(jobs, "j", "notes", 1); err == nil {
			c.Error("a text was incremented")
		}
		c.sync(c.bo)
		c.ends(fields{"used": 11})
		c.holds(c.hers, jobs, "j", fields{"tenths": 115})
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

// Ana's form shows notes that she wrote over Bo's. Her edit is rejected, and she dismisses it. The app keeps the form over a relaunch.
func TestAFormFromAnEarlierLaunchCannotProveWhatItHadSeen(t *testing.T) {
	crews(t)("so it is a conflict", 1, 1, func(c *crew) {
		c.boWrites(jobs, "j", fields{"notes": "Seen"})
		c.refuse(update(fields{"notes": "Refused"}))
		save := c.form(jobs, "j")
		c.sync(c.ana)
		must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
		c.relaunch(1)
		save(fields{"notes": "Mine"})
		c.ends(fields{"notes": "Mine"}, "overwrite [notes]")
	})
}

func TestAConflictIsDescribedWithItsRecordsPresentValues(t *testing.T) {
	crews(t)("a colleague changes another part", 1, 2, func(c *crew) {
		must.Get(c.hers.Update(jobs, "j", fields{"address": "Elm, Hull"}))
		must.Get(c.his.Update(jobs, "j", fields{"city": "Leeds"}))
		c.sync(c.ana, c.bo)
		c.ends(fields{"city": "Leeds"}, "overwrite [address]")
		c.boWrites(jobs, "j", fields{"street": "Oak"})
		if conflict := c.ana.Conflicts()[0]; conflict.Lost.Set["address"] != "Oak, Hull" || conflict.Won.Set["address"] != "Oak, Leeds" {
			c.Errorf("the sides are %v and %v", conflict.Lost.Set, conflict.Won.Set)
		} else if conflict.Current != nil {
			c.Errorf("nobody has replaced the winner, yet the conflict says that the record holds %v", conflict.Current)
		}
		c.boWrites(jobs, "j", fields{"city": "Bath"})
		conflict := c.ana.Conflicts()[0]
		if conflict.Current["address"] != "Oak, Bath" {
			c.Errorf("after a later write, the conflict says that the record holds %v", conflict.Current)
		}
	})
}
