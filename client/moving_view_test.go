package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const northCrew, southCrew, westCrew = "north:crew", "south:crew", "west:crew"

// A relay is a node on which the office moves the records "x" and "y", while Ana's edits wait in her queue.
type relay struct {
	*world
	ana, office *client.Client
	tablet      client.Config // Ana's
	marks       int
}

func newRelay(t *testing.T, followed ...string) *relay {
	dir := t.TempDir()
	source := "{version: 1, steps: [{create: inspections, fields: {title: string, mark: string, tags: {type: array, of: string}}}," +
		"{create: photos, fields: {job: {type: ref, to: inspections, on_delete: cascade}}}]}"
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte(source), 0o600))
	r := &relay{world: &world{t, t.Context(), localtest.Start(t, local.Config{Shards: 2, Migrations: dir}).URLs()[0], northCrew}}
	configure := func(spaces ...string) client.Config {
		config := r.config(1, client.NewMemory())
		config.Bundle, config.Spaces = must.Get(migration.Catalog(dir)).Bundle(1), spaces
		return config
	}
	r.tablet = configure(followed...)
	r.ana, _ = r.open(r.tablet)
	r.office, _ = r.open(configure(northCrew))
	for _, id := range []string{"x", "y"} {
		must.Get(r.office.Space(northCrew).Create(inspections, id, fields{"title": "Pump", "tags": []any{"a"}}))
	}
	r.sync(r.office, r.ana)
	r.ana.Connect()
	return r
}

// block holds up the rest of Ana's queue until the result is called.
func (r *relay) block(space string) (release func()) {
	must.Get(r.office.Space(space).Create(inspections, "z", fields{"title": "Other"}))
	r.sync(r.office)
	must.Get(admin.New(r.url, "").Quarantine(r.ctx, space, true))
	must.Get(r.ana.Space(space).Delete(inspections, "z"))
	return func() { must.Get(admin.New(r.url, "").Quarantine(r.ctx, space, false)) }
}

func (r *relay) move(id, from, to string) {
	r.office.Connect()
	must.Do(r.T, r.office.Space(from).Move(r.ctx, inspections, id, to))
}

func (r *relay) await(c *client.Client, space, field string, want any) {
	c.Connect()
	for changed := c.Changed(); ; changed = c.Changed() {
		if doc, _ := c.Space(space).Get(inspections, "x"); doc[field] == want {
			return
		}
		<-changed
	}
}

// hear returns once Ana shows "x" in a space with all that has been written to it.
func (r *relay) hear(space string) {
	r.marks++
	must.Get(r.office.Space(space).Update(inspections, "x", fields{"mark": fmt.Sprint(r.marks)}))
	r.sync(r.office)
	r.await(r.ana, space, "mark", fmt.Sprint(r.marks))
}

func (r *relay) expect(space, field string, want any) {
	r.Helper()
	if doc, _ := r.ana.Space(space).Get(inspections, "x"); fmt.Sprint(doc[field]) != fmt.Sprint(want) {
		r.Errorf("%s shows the %s %v, want %v", space, field, doc[field], want)
	}
}

func TestThePartOfAnEditThatStaysAtHomeDoesNotCoverLaterWrites(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew)
	r.move("x", northCrew, westCrew)
	r.await(r.ana, northCrew, "title", nil)
	release := r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Edit(
		lens.NamedOp{Op: "update", Collection: inspections, ID: "x", Set: fields{"title": "Ana's"}},
		lens.NamedOp{Op: "update", Collection: inspections, ID: "y", Set: fields{"title": "Ana's"}},
	))
	r.move("x", westCrew, northCrew)
	r.move("y", northCrew, southCrew)
	r.hear(northCrew)
	must.Get(admin.New(r.url, "").Quarantine(r.ctx, southCrew, true)) // so the edit gets no verdict
	release()
	r.await(r.office, northCrew, "title", "Ana's")
	must.Get(r.office.Space(northCrew).Update(inspections, "x", fields{"title": "Later"}))
	r.hear(northCrew)
	r.expect(northCrew, "title", "Later")
}

// Ana sends an edit to a space that the record has yet to reach. It shows once the record is there, and goes on showing.
func TestAnEditThatHasBeenShownStaysOnARecordThatMovesOn(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	must.Get(r.office.Space(northCrew).Update(inspections, "x", fields{"mark": "Here"}))
	r.block("north:blocked")
	r.await(r.ana, northCrew, "mark", "Here")
	must.Get(r.ana.Space(southCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	for _, way := range [][2]string{{northCrew, southCrew}, {southCrew, northCrew}} {
		r.move("x", way[0], way[1])
		r.await(r.ana, way[1], "mark", "Here")
		r.expect(way[1], "title", "Ana's")
	}
}

// Ana sends an edit to a space that the record has left. It is held up on its way after the record, which comes back first.
func TestARecordThatOvertakesAnEditIsNotShownWithoutIt(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	north, south := r.ana.Space(northCrew), r.ana.Space(southCrew)
	hearOf := func(s *client.Space, after uint64) {
		for changed := r.ana.Changed(); s.Cursor() <= after; changed = r.ana.Changed() {
			<-changed
		}
	}
	r.move("x", northCrew, westCrew)
	r.move("x", westCrew, southCrew)
	must.Do(t, r.ana.Sync(r.ctx))
	must.Get(admin.New(r.url, "").Quarantine(r.ctx, westCrew, true))
	before := north.Cursor()
	must.Get(north.Update(inspections, "x", fields{"title": "Ana's"}))
	hearOf(north, before)
	r.move("x", southCrew, northCrew)
	hearOf(north, r.office.Space(northCrew).Cursor()-1)
	for changed := r.ana.Changed(); len(south.List(inspections)) > 0; changed = r.ana.Changed() {
		<-changed
	}
	if doc, _ := north.Get(inspections, "x"); doc != nil && doc["title"] != "Ana's" {
		t.Errorf("the record shows as %v", doc)
	}
	must.Get(admin.New(r.url, "").Quarantine(r.ctx, westCrew, false))
	r.await(r.ana, northCrew, "title", "Ana's")
}

// Ana's photo follows its job to a space whose feed is behind. Both then come back to her own space, and leave it again.
func TestANewChildStaysOnAnOldCopyOfItsParent(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	quarantine := func(on bool) { must.Get(admin.New(r.url, "").Quarantine(r.ctx, southCrew, on)) }
	await := func(c *client.Client, space, collection, id, field, want string) {
		c.Connect()
		for changed := c.Changed(); ; changed = c.Changed() {
			if doc, _ := c.Space(space).Get(collection, id); doc[field] == want {
				return
			}
			<-changed
		}
	}
	release := r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Edit(
		lens.NamedOp{Op: "create", Collection: "photos", ID: "p", Set: fields{"job": "x"}},
		lens.NamedOp{Op: "update", Collection: inspections, ID: "y", Set: fields{"mark": "Sent"}},
	))
	r.move("x", northCrew, southCrew)
	r.hear(southCrew)

	r.ana.Disconnect()
	quarantine(true) // which holds its feed back
	release()
	r.ana.Connect()
	await(r.office, northCrew, inspections, "y", "mark", "Sent")
	r.ana.Disconnect()
	quarantine(false)
	must.Do(t, r.office.Follow(southCrew))
	await(r.office, southCrew, "photos", "p", "job", "x")
	r.move("x", southCrew, northCrew)
	r.move("x", northCrew, westCrew)
	must.Get(r.office.Space(northCrew).Update(inspections, "y", fields{"mark": "Later"}))
	quarantine(true)
	await(r.ana, northCrew, inspections, "y", "mark", "Later")
	must.Do(t, r.ana.Close())
	r.ana, _ = r.open(r.tablet) // so that the view is made again
	r.expect(southCrew, "title", "Pump")
	if doc, _ := r.ana.Space(southCrew).Get("photos", "p"); doc["job"] != "x" {
		t.Errorf("the old copy of the job has the photo %v", doc)
	}
}

// Ana adds a tag in an edit that is rejected, and others on top of that. Her tablet shows what the server will make of them.
func TestARejectedItemLeavesThePendingEditsThatAreShownInAnotherSpace(t *testing.T) {
	t.Parallel()
	for name, spaces := range map[string][]string{"made in one space": {northCrew}, "made in two": {southCrew, northCrew}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, at, tags := newRelay(t, northCrew, southCrew), northCrew, []any{"a", "rejected"}
			reach := func(space string) {
				if space != at {
					r.move("x", at, space)
				}
				at = space
				r.hear(space)
			}
			releaseFirst := r.block("north:first")
			rejected := must.Get(r.ana.Space(northCrew).Edit(
				lens.NamedOp{Op: "update", Collection: inspections, ID: "x", Set: fields{"tags": tags}},
				lens.NamedOp{Op: "update", Collection: inspections, ID: "y", Set: fields{"title": "Ana's"}},
			))
			must.Get(r.office.Space(northCrew).Delete(inspections, "y"))
			releaseRest := r.block("north:rest")
			for _, space := range spaces {
				reach(space)
				tags = append(tags, space)
				must.Get(r.ana.Space(space).Update(inspections, "x", fields{"tags": tags}))
			}
			reach(southCrew)
			releaseFirst()
			if verdict := must.Get(rejected.Wait(r.ctx)); verdict.Code != lens.RecordDeleted {
				t.Fatalf("the first edit has the verdict %+v", verdict)
			}
			r.expect(southCrew, "tags", append([]string{"a"}, spaces...))
			releaseRest()
			r.sync(r.ana)
			r.expect(southCrew, "tags", append([]string{"a"}, spaces...))
		})
	}
}
