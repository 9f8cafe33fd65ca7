package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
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
	r := &relay{world: &world{t, t.Context(), startWith(t, dir), northCrew}}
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
	return func() {
		r.ana.Disconnect() // so as not to wait for her next attempt
		must.Get(admin.New(r.url, "").Quarantine(r.ctx, space, false))
		r.ana.Connect()
	}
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
	must.Do(r.T, r.office.Follow(space))
	r.sync(r.office)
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

func TestTheIDOfARecordThatHasLeftIsNotFree(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	release := r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	r.move("x", northCrew, southCrew)
	second := must.Get(r.office.Space(northCrew).Create(inspections, "x", fields{"title": "Second"}))
	if verdict := must.Get(second.Wait(r.ctx)); verdict.Code != lens.IDTaken {
		t.Errorf("a second record with the id has the verdict %+v", verdict)
	}
	must.Get(r.office.Space(westCrew).Create(inspections, "x", fields{"title": "Third"}))
	if refusal, _ := errors.AsType[*client.MoveError](r.office.Space(westCrew).Move(r.ctx, inspections, "x", northCrew)); refusal == nil || refusal.Code != "id_taken" {
		t.Errorf("a move onto the id was refused with %v", refusal)
	}
	release()
	r.sync(r.ana)
	r.expect(southCrew, "title", "Ana's")
}

func TestAPendingEditAndItsNewChildFollowTheirRecordAndNotItsNamesake(t *testing.T) {
	t.Parallel()
	const east = "east:crew"
	r := newRelay(t, northCrew, southCrew, east)
	must.Get(r.office.Space(east).Create(inspections, "x", fields{"title": "Namesake"}))
	release := r.block("north:blocked")
	must.Get(r.ana.Space(northCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	must.Get(r.ana.Space(northCrew).Create("photos", "p", fields{"job": "x"}))
	r.move("x", northCrew, westCrew)
	r.move("x", westCrew, southCrew)
	r.hear(southCrew)
	r.hear(east)
	check := func() {
		r.expect(southCrew, "title", "Ana's")
		r.expect(east, "title", "Namesake")
		for space, want := range map[string]int{northCrew: 0, southCrew: 1, east: 0} {
			if photos := r.ana.Space(space).List("photos"); len(photos) != want {
				t.Errorf("%s shows the photos %v", space, photos)
			}
		}
	}
	check()
	release()
	r.sync(r.ana)
	check()
}

// Ana adds a tag in an edit that is rejected, and others on top of that. Only those reach the record.
func TestARejectedItemLeavesThePendingEditsThatFollowItsRecord(t *testing.T) {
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
			releaseRest := r.block("north:rest")
			for _, space := range spaces {
				reach(space)
				tags = append(tags, space)
				must.Get(r.ana.Space(space).Update(inspections, "x", fields{"tags": tags}))
			}
			reach(southCrew)
			releaseFirst()
			if verdict := must.Get(rejected.Wait(r.ctx)); verdict.Code != lens.Parted {
				t.Fatalf("the first edit has the verdict %+v", verdict)
			}
			releaseRest()
			r.sync(r.ana)
			r.expect(southCrew, "tags", append([]string{"a"}, spaces...))
		})
	}
}

// The old space's erasure does not list a child that was born after the move.
func TestAChildNeverOutlastsItsErasedParent(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	operator, south := admin.New(r.url, ""), r.ana.Space(southCrew)
	r.move("y", northCrew, southCrew)
	r.sync(r.ana)
	must.Get(south.Create("photos", "p", fields{"job": "y"}))
	r.sync(r.ana)
	r.ana.Disconnect()
	must.Get(operator.EraseRecord(r.ctx, southCrew, inspections, "y", 1, model.Erase{}))
	must.Get(operator.Quarantine(r.ctx, southCrew, true)) // so that its feed lags
	must.Get(r.office.Space(northCrew).Update(inspections, "x", fields{"mark": "later"}))
	r.await(r.ana, northCrew, "mark", "later")
	if jobs, photos := south.List(inspections), south.List("photos"); len(photos) != len(jobs) {
		t.Errorf("she has the photos %v of the jobs %v", photos, jobs)
	}
	r.ana.Disconnect()
	must.Get(operator.Quarantine(r.ctx, southCrew, false))
	if r.sync(r.ana); len(south.List(inspections))+len(south.List("photos")) > 0 {
		t.Errorf("she still has %v and %v", south.List(inspections), south.List("photos"))
	}
}

func TestASumKeepsItsFigureWhileItsRecordMoves(t *testing.T) {
	t.Parallel()
	const south, blocked = "south:crew", "north:blocked"
	w := worldOf(t, "{create: jobs, fields: {hours: {type: int, merge: sum}}}")
	config, operator := w.config(1, client.NewMemory()), admin.New(w.url, "")
	config.Spaces = append(config.Spaces, south)
	ana, here := w.open(config)
	office, dispatcher := w.open(w.config(1, client.NewMemory()))
	must.Get(here.Create("jobs", "j", fields{"hours": 3}))
	must.Get(ana.Space(blocked).Create("jobs", "z", nil))
	w.sync(ana, office)
	must.Get(operator.Quarantine(w.ctx, blocked, true))
	must.Get(ana.Space(blocked).Delete("jobs", "z"))
	must.Get(here.Update("jobs", "j", fields{"hours": 8}))
	must.Get(dispatcher.Increment("jobs", "j", "hours", 10))
	office.Connect()
	must.Do(t, office.Sync(w.ctx))
	await := func(s *client.Space, holds func(fields) bool) {
		for changed := ana.Changed(); ; changed = ana.Changed() {
			if job, _ := s.Get("jobs", "j"); holds(job) {
				return
			}
			<-changed
		}
	}
	ana.Connect()
	await(here, func(job fields) bool { return job["hours"] == 18.0 })
	form, _ := here.Get("jobs", "j")
	must.Do(t, dispatcher.Move(w.ctx, "jobs", "j", south))
	await(ana.Space(south), func(job fields) bool { return job != nil })
	w.holds(ana.Space(south), "jobs", "j", fields{"hours": 18})
	must.Get(ana.Space(south).Edit(lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Base: form, Set: fields{"hours": 20}}))
	must.Get(ana.Space(south).Increment("jobs", "j", "hours", 100))
	ana.Close()

	ana, _ = w.open(config)
	w.holds(ana.Space(south), "jobs", "j", fields{"hours": 120})
	must.Get(operator.Quarantine(w.ctx, blocked, false))
	w.sync(ana)
	if w.holds(ana.Space(south), "jobs", "j", fields{"hours": 120}); len(ana.Conflicts()) > 0 {
		t.Errorf("the form from before the move has conflicts: %v", ana.Conflicts())
	}
}

// lag has Ana hear nothing more from her own crew, once the office has made some moves.
func (r *relay) lag(moves func()) {
	r.ana.Disconnect()
	moves()
	must.Do(r.T, r.office.Leave(northCrew))
	must.Get(admin.New(r.url, "").Quarantine(r.ctx, northCrew, true))
}

func TestAnOldCopyStaysHiddenOnceTheNewerOneHasMovedOn(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.lag(func() { r.move("x", northCrew, southCrew) })
	r.hear(southCrew)
	r.move("x", southCrew, westCrew)
	r.await(r.ana, southCrew, "title", nil)
	r.expect(northCrew, "title", nil)
	r.ana.Close()
	r.ana, _ = r.open(r.tablet)
	r.expect(northCrew, "title", nil)
}

func TestAnErasedChildDoesNotShowAloneWhereItsParentWas(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	must.Get(r.ana.Space(northCrew).Create("photos", "p", fields{"job": "x"}))
	r.sync(r.ana)
	r.lag(func() {
		must.Get(admin.New(r.url, "").EraseRecord(r.ctx, northCrew, "photos", "p", 1, model.Erase{}))
		r.move("x", northCrew, southCrew)
	})
	if r.hear(southCrew); len(r.ana.Space(northCrew).List("photos")) > 0 {
		t.Error("the photo shows without its job")
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go admin.New(r.url, "").EraseRecord(ctx, southCrew, inspections, "x", 1, model.Erase{}) // it may wait for her crew
	r.await(r.ana, southCrew, "title", nil)
	for range 2 {
		north := r.ana.Space(northCrew)
		if job, _ := north.Get(inspections, "x"); job != nil || len(north.List("photos")) > 0 {
			t.Errorf("once the job is erased too, she has the photos %v of the jobs %v", north.List("photos"), north.List(inspections))
		}
		r.ana.Close()
		r.ana, _ = r.open(r.tablet)
	}
}

func TestARecordShowsWhenItReturnsFromWhereAnOwnEditWasApplied(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.ana.Disconnect()
	must.Get(r.ana.Space(northCrew).Update(inspections, "x", fields{"title": "Ana's"}))
	r.move("x", northCrew, southCrew)
	r.move("x", southCrew, westCrew)
	r.sync(r.ana)
	r.move("x", westCrew, southCrew)
	r.await(r.ana, southCrew, "title", "Ana's")
}

func TestADeviceIsNotSyncedWhileItLacksARecordThatItCannotReadYet(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	operator := admin.New(r.url, "")
	r.ana.Disconnect()
	r.move("y", northCrew, southCrew)
	must.Get(operator.Quarantine(r.ctx, southCrew, true))
	r.hear(northCrew)
	atSync := make(chan int, 1)
	go func() {
		if err := r.ana.Sync(r.ctx); err != nil {
			t.Error(err)
		}
		atSync <- len(r.ana.Space(southCrew).List(inspections))
	}()
	r.hear(northCrew)
	must.Get(operator.Quarantine(r.ctx, southCrew, false))
	if <-atSync != 1 {
		t.Error("Sync returned before the record had come")
	}
}

// A briefConn breaks once it has brought so many bytes.
type briefConn struct {
	net.Conn
	reader io.Reader
}

func (c briefConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

func TestAMovingRecordStaysOnShowOverVeryBriefConnections(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.ana.Close()
	must.Get(r.office.Space(southCrew).Create(inspections, "z", fields{"title": noiseOf(150)}))
	r.sync(r.office)
	r.move("x", northCrew, southCrew)
	var gaps atomic.Int64
	r.tablet.Network.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		there, _ := r.ana.Space(southCrew).Get(inspections, "x")
		if here, _ := r.ana.Space(northCrew).Get(inspections, "x"); here == nil && there == nil {
			gaps.Add(1)
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return briefConn{conn, io.LimitReader(conn, 800)}, nil
	}
	r.ana, _ = r.open(r.tablet)
	r.await(r.ana, southCrew, "title", "Pump")
	r.await(r.ana, northCrew, "title", nil)
	if gaps.Load() > 0 {
		t.Errorf("it was in neither space before %d connections", gaps.Load())
	}
}

// noiseOf returns so many words that do not compress.
func noiseOf(words int) (text string) {
	for range words {
		text += rand.Text()
	}
	return text
}

func TestRecordsThatHaveSwappedSpacesStayOnShowWhileBothDownloadOverVeryBriefConnections(t *testing.T) {
	t.Parallel()
	r := newRelay(t, northCrew, southCrew)
	r.move("y", northCrew, southCrew)
	r.sync(r.ana)
	r.ana.Close()
	r.move("x", northCrew, southCrew)
	r.move("y", southCrew, northCrew)
	must.Get(r.office.Space(southCrew).Create(inspections, "z", fields{"title": noiseOf(150)}))
	r.sync(r.office)
	r.tablet.Network.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return briefConn{conn, io.LimitReader(conn, 800)}, nil
	}
	r.ana, _ = r.open(r.tablet)
	must.Do(t, r.ana.DownloadAgain())
	r.ana.Connect()
	has := func(space, id string) bool {
		job, _ := r.ana.Space(space).Get(inspections, id)
		return job != nil
	}
	for changed := r.ana.Changed(); !has(southCrew, "x") || !has(northCrew, "y"); changed = r.ana.Changed() {
		if !has(northCrew, "x") && !has(southCrew, "x") || !has(southCrew, "y") && !has(northCrew, "y") {
			t.Fatal("a record shows in neither space")
		}
		<-changed
	}
}
