package routing_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func (n *node) keyIn(collection, id string) lens.Key {
	return lens.Key{Table: n.Translator().Catalog().Version(1).Table(collection).Slot, ID: id}
}

// hasConflict reports whether a record has an open one.
func (n *node) hasConflict(space, collection, id string) (has bool) {
	n.do(space, func(tx *lead.Tx) { has = len(tx.Conflicts(n.keyIn(collection, id))) > 0 })
	return has
}

// getAhead takes a space's log past those of the others.
func (n *node) getAhead(space string) {
	office := n.tablet("office", space)
	for i := range 20 {
		office.push(office.edit(create(fmt.Sprint(n.writers, "-", i), "")))
	}
}

func (n *node) tour(id string, spaces ...string) {
	for i, to := range spaces[1:] {
		n.moveJob(id, spaces[i], to)
	}
}

func TestADeleteHasNotSeenARecordThatWasInAnotherSpace(t *testing.T) {
	for name, since := range map[string]func(*node) (end string){
		"it returns":       func(n *node) string { n.tour("j", b, a); return a },
		"it returns twice": func(n *node) string { n.tour("j", b, a, c, a); return a },
		"its parent follows it": func(n *node) string {
			must.Get(n.Move(n.Context(), routing.Move{From: a, To: b, Record: n.keyIn("sites", "s"), Seen: n.head(a)}, nil))
			return b
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := withReading(t)
			n.moveJob("j", a, b)
			cy := n.tablet("cy", b)
			n.expect(cy.push(cy.edit(named("update", "readings", "r", `"note": "Leak"`))), "ok")
			n.getAhead(a)
			ana := n.tablet("ana", a)
			e, end := ana.edit(named("delete", "sites", "s", "")), since(n)
			n.expect(ana.push(e)[:2], "ok")
			n.expect(n.hasConflict(end, "sites", "s"), true)
		})
	}
}

func TestADeleteHasSeenARecordThatHasMovedOnlySince(t *testing.T) {
	for _, before := range [][]string{{a}, {a, b, a}} {
		for _, since := range [][]string{{a, b}, {a, b, a}, {a, b, c, a, c}} {
			t.Run(fmt.Sprint(before, since), func(t *testing.T) {
				n, bo := withReading(t)
				bo.push(bo.edit(named("create", "readings", "other", `"job": "k"`)))
				n.tour("j", before...)
				n.tour("k", before...)
				cy := n.tablet("cy", a)
				n.expect(cy.push(cy.edit(named("update", "readings", "other", `"job": "j"`)), cy.edit(newPhoto("p", "j"))), "ok ok")
				n.getAhead(a)
				ana := n.tablet("ana", a)
				e := ana.edit(named("delete", "jobs", "j", ""))
				n.tour("j", since...)
				n.expect(ana.push(e)[:2], "ok")
				n.expect(n.hasConflict(since[len(since)-1], "jobs", "j"), false)
			})
		}
	}
}

// atSecond sends one op to the space a at version 2.
func (n *node) atSecond(d *tablet, text string) string {
	var op lens.NamedOp
	e := must.Get(d.next(), json.Unmarshal([]byte(text), &op))
	e.Version = 2
	must.Get(d.device.Space(a).Save(e, []lens.NamedOp{op}))
	run := d.run(e)
	run.Version, run.Fingerprint = 2, n.Translator().Catalog().Version(2).Fingerprint
	return codes(d.submit(run))
}

func TestADeleteHasSeenTheRecordsThatCameWithOneBelowIt(t *testing.T) {
	n, _ := withReading(t)
	n.evolve(func(c *schema.Catalog) (schema.Entry, bool, error) {
		const add = `{version: 2, steps: [{add: jobs.site, type: ref, to: sites, on_delete: cascade}]}`
		return migration.Publish(c, must.Get(migration.Parse("2.yaml", []byte(add))))
	})
	cy := n.tablet("cy", b)
	n.expect(cy.push(cy.edit(create("his", ""), newPhoto("p", "his"))), "ok")
	n.moveJob("his", b, a)
	n.expect(n.atSecond(n.tablet("office", a), update("his", `"site": "t"`)), "ok")
	ana := n.tablet("ana", a)
	e := ana.edit(named("delete", "sites", "t", ""))
	must.Get(n.Move(n.Context(), routing.Move{From: a, To: c, Record: n.keyIn("sites", "t"), Seen: n.head(a)}, nil))
	n.expect(ana.push(e), "ok@c")
	n.expect(n.hasConflict(c, "sites", "t"), false)
}

func TestAnEntityIsInUseByARecordThatHasMovedIn(t *testing.T) {
	n := startNode(t)
	n.evolve(func(c *schema.Catalog) (schema.Entry, bool, error) {
		const extract = `{version: 2, steps: [{extract: jobs, key: title, into: kinds, reference: kind_id}]}`
		return migration.Publish(c, must.Get(migration.Parse("2.yaml", []byte(extract))))
	})
	office, cy := n.tablet("office", a), n.tablet("cy", b)
	cy.push(cy.edit(create("j", `"title": "Pump"`)))
	n.getAhead(a)
	n.expect(n.atSecond(office, named("create", "kinds", "Pump", `"title": "Pump"`)), "ok")
	ana := n.tablet("ana", a)
	n.moveJob("j", b, a)
	n.expect(n.atSecond(ana, named("delete", "kinds", "Pump", "")), "record_in_use")
}

// A story has a letter for each step: the job moves away, its reading is written, the reading's site is deleted, and the job comes back.
func TestARecordThatComesBelowADeletedOneHasAConflict(t *testing.T) {
	for story, want := range map[string]int{"adb": 1, "awdb": 2, "dab": 0, "awb": 0, "adbab": 1} {
		t.Run(story, func(t *testing.T) {
			n, _ := withReading(t)
			for _, step := range story {
				switch step {
				case 'a':
					n.moveJob("j", a, b)
				case 'b':
					n.moveJob("j", b, a)
				case 'w':
					cy := n.tablet("cy", b)
					n.expect(cy.push(cy.edit(named("update", "readings", "r", `"note": "Leak"`))), "ok")
				case 'd':
					n.getAhead(a)
					ana := n.tablet("ana", a)
					n.expect(ana.push(ana.edit(named("delete", "sites", "s", ""))), "ok")
				}
			}
			var open []lens.Conflict
			n.do(a, func(tx *lead.Tx) { open = tx.Conflicts(n.keyIn("sites", "s")) })
			n.expect(len(open), want)
		})
	}
}
