package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var depotJobs = flag.Int("jobs", 200_000, "for the depot, how many jobs it has, each with two readings")

const (
	depotSpace = "north:depot"
	// Each technician has so many jobs that are open or recent, of which the last are open.
	technicians, heldJobs, openJobs = 200, 200, 50
	// While she is away she makes ownEdits, and the office officeEdits to her jobs.
	ownEdits, officeEdits = 300, 100

	depotSchema = `{version: 1, steps: [
	  {create: jobs, fields: {title: string, assignee: string, closed_at: timestamp, price: number, status: string, notes: string}},
	  {create: readings, fields: {job_id: {type: ref, to: jobs, on_delete: cascade}, text: string}}]}`
	depotRules = `{version: 1, hide: [{collection: jobs, fields: [price]}], scopes: [
	  {collection: jobs, match: [{record: assignee, token: auth.sub}], until: 'closed_at == null ? null : closed_at + duration("720h")'}]}`
)

// A depot is three nodes with one large space, of which each technician holds a part. For comparison she has a second tablet,
// which holds a whole space with the same jobs.
type depot struct {
	*cluster
	bundle        schema.Bundle
	words         []string
	scoped, whole []*tablet

	mu      sync.Mutex
	offices map[string]*writer
}

// A tablet is the Go client, with its storage in memory.
type tablet struct {
	*client.Client
	technician int
	space      string
	received   atomic.Int64 // bytes
}

// measureDepot prints how a part of a large space syncs, against a whole space of that size.
func measureDepot() {
	d := &depot{cluster: newCluster(3, "--http-rate", "1000000"), offices: map[string]*writer{}}
	d.PublishNothing()
	defer d.start().remove()
	d.load()
	d.scoped, d.whole = d.tablets(true), d.tablets(false)
	kinds := []struct {
		name    string
		tablets []*tablet
	}{{"a part", d.scoped}, {"a whole space", d.whole}}
	for _, kind := range kinds {
		fmt.Printf("%d first downloads of %s at once: %s\n", technicians, kind.name, d.together(kind.tablets, (*tablet).visit))
	}
	for round := range 3 {
		for _, kind := range kinds {
			some := kind.tablets[20*round : 20*round+20]
			d.workOffline(some)
			fmt.Printf("returns to %s, one at a time: %s\n", kind.name, d.inTurn(some))
		}
		for _, kind := range kinds {
			d.workOffline(kind.tablets)
			if *profile != "" {
				go d.leader().saveProfile("depot "+kind.name, 2*time.Second)
			}
			fmt.Printf("%d returns to %s at once: %s\n", technicians, kind.name, d.together(kind.tablets, (*tablet).visit))
		}
	}
	d.compareForeignEdits()
	fmt.Printf("the index takes %.0f MB\n", d.leader().metric("shapeshift_scope_bytes")/1e6)
	for range *failovers {
		for _, kind := range kinds {
			fmt.Printf("from the leader's death until %d tablets with %s have synced an edit: %s\n", technicians, kind.name, d.failOver(kind.tablets))
		}
	}
	for _, t := range slices.Concat(d.scoped, d.whole) {
		d.verify(t)
		check(t.Close())
	}
}

func (d *depot) text(bytes int) string {
	var b strings.Builder
	for b.Len() < bytes {
		b.WriteString(d.words[int(float64(len(d.words))*rand.Float64()*rand.Float64())])
	}
	return b.String()
}

// jobID returns that of a technician's job, counting back from her newest. Ids are random, which is the worse case for pages.
func jobID(technician, age int) string {
	return fmt.Sprintf("%016x", uint64(1+age*technicians+technician)*0x9e3779b97f4a7c15)
}

func spaceOfHerOwn(technician int) string { return fmt.Sprint("north:own-", technician) }

func (d *depot) load() {
	for range 2000 {
		d.words = append(d.words, fmt.Sprintf("%.*x ", 3+rand.N(6), fmt.Sprint(rand.Uint64())))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), []migration.File{must(migration.Parse("1.yaml", []byte(depotSchema)))})
	check(err)
	d.bundle = catalog.Bundle(1)
	must(d.servers[0].admin.Publish(ctx, model.File{Name: "1.yaml", Source: depotSchema}))
	must(d.servers[0].admin.PublishRules(ctx, model.File{Name: "rules.yaml", Source: depotRules}))
	began := time.Now()
	var loading sync.WaitGroup
	loading.Go(func() {
		for who := range technicians {
			var edits [][]lens.NamedOp
			for age := range heldJobs {
				edits = append(edits, d.newJob(who, age))
			}
			d.send(spaceOfHerOwn(who), edits)
		}
	})
	for age := *depotJobs/technicians - 1; age >= 0; age-- {
		var ops []lens.NamedOp
		for who := range technicians {
			ops = append(ops, d.newJob(who, age)...)
		}
		d.send(depotSpace, [][]lens.NamedOp{ops})
	}
	loading.Wait()
	d.leader().awaitFold()
	fmt.Printf("loaded %d jobs in %.0f s\n", *depotJobs, time.Since(began).Seconds())
}

func (d *depot) newJob(who, age int) []lens.NamedOp {
	id := jobID(who, age)
	job := map[string]any{"title": d.text(30), "assignee": fmt.Sprint("tech-", who), "price": float64(rand.N(9000)), "notes": d.text(350)}
	if age >= openJobs {
		job["closed_at"] = time.Now().Add(-time.Duration(age) * 29 * 24 * time.Hour / heldJobs).UTC().Format(time.RFC3339)
	}
	if age >= heldJobs {
		job["closed_at"] = time.Now().AddDate(0, -2, -age).UTC().Format(time.RFC3339)
	}
	ops := []lens.NamedOp{{Op: "create", Collection: "jobs", ID: id, Set: job}}
	for _, suffix := range []string{"a", "b"} {
		ops = append(ops, lens.NamedOp{Op: "create", Collection: "readings", ID: id + suffix, Set: map[string]any{"job_id": id, "text": d.text(200)}})
	}
	return ops
}

// send has the office make some edits.
func (d *depot) send(space string, edits [][]lens.NamedOp) {
	d.mu.Lock()
	if d.offices[space] == nil {
		d.offices[space] = new(writer)
	}
	office := d.offices[space]
	d.mu.Unlock()
	for some := range slices.Chunk(edits, 500) {
		request := model.Edits{Version: 1, Writer: "office"}
		for _, ops := range some {
			office.seq++
			request.Edits = append(request.Edits, model.Edit{Seq: office.seq, Ops: ops})
		}
		for _, verdict := range must(d.servers[0].admin.Submit(ctx, space, request)) {
			if verdict.Code != "" {
				log.Fatalf("the office's edit was rejected: %+v", verdict)
			}
		}
	}
}

func (d *depot) dispatch(space string, count int, technician func() int) {
	edits := make([][]lens.NamedOp, count)
	for i := range edits {
		edits[i] = []lens.NamedOp{{Op: "update", Collection: "jobs", ID: jobID(technician(), rand.N(openJobs)), Set: map[string]any{"title": d.text(30)}}}
	}
	d.send(space, edits)
}

func (d *depot) tablets(isScoped bool) (all []*tablet) {
	for who := range technicians {
		t, grant := &tablet{technician: who, space: spaceOfHerOwn(who)}, auth.Grant{Subject: fmt.Sprint("tech-", who), Write: []string{spaceOfHerOwn(who)}}
		if isScoped {
			t.space, grant.Write, grant.WritePart = depotSpace, nil, []string{depotSpace}
		}
		token, urls := d.servers[0].token(grant), d.URLs()
		network := session.Network{
			URLs: slices.Concat(urls[who%3:], urls[:who%3]), Dial: t.dial, Token: func(context.Context) (string, error) { return token, nil },
		}
		t.Client = must(client.Open(client.Config{Network: network, Bundle: d.bundle, Storage: client.NewMemory(), Spaces: []string{t.space}, Offline: true}))
		all = append(all, t)
	}
	return all
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func (t *tablet) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return countedConn{conn, &t.received}, err
}

// visit connects, syncs and leaves.
func (t *tablet) visit() {
	t.Connect()
	check(t.Sync(ctx))
	t.Disconnect()
}

func (d *depot) edit(t *tablet) {
	job := jobID(t.technician, rand.N(openJobs))
	if rand.N(2) == 0 {
		must(t.Space(t.space).Update("jobs", job, map[string]any{"status": d.text(10), "notes": d.text(100)}))
	} else {
		must(t.Space(t.space).Update("readings", job+"a", map[string]any{"text": d.text(100)}))
	}
}

func (d *depot) workOffline(tablets []*tablet) {
	for _, t := range tablets {
		d.dispatch(t.space, officeEdits, func() int { return t.technician })
	}
	d.together(tablets, func(t *tablet) {
		for range ownEdits {
			d.edit(t)
		}
	})
}

// timings are how long some tablets took, and what they received.
type timings struct {
	took  []time.Duration
	bytes int64
}

func (m timings) String() string {
	slices.Sort(m.took)
	at := func(percent int) float64 { return m.took[(len(m.took)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("median %.1f ms, p99 %.1f ms, longest %.1f ms, %.1f KB each", at(50), at(99), at(100), float64(m.bytes)/1e3/float64(len(m.took)))
}

func (d *depot) inTurn(tablets []*tablet) (all timings) {
	for i := range tablets {
		one := d.together(tablets[i:i+1], (*tablet).visit)
		all.took, all.bytes = append(all.took, one.took...), all.bytes+one.bytes
	}
	return all
}

func (d *depot) together(tablets []*tablet, work func(*tablet)) timings {
	m, began := timings{took: make([]time.Duration, len(tablets))}, time.Now()
	var working sync.WaitGroup
	for i, t := range tablets {
		t.received.Store(0)
		working.Go(func() {
			work(t)
			m.took[i] = time.Since(began)
		})
	}
	working.Wait()
	for _, t := range tablets {
		m.bytes += t.received.Load()
	}
	return m
}

func (d *depot) compareForeignEdits() {
	t := d.scoped[0]
	for _, foreign := range []int{2_000, 20_000} {
		t.visit()
		var own [][]lens.NamedOp
		for age := range openJobs {
			own = append(own, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: jobID(0, age), Set: map[string]any{"title": fmt.Sprintf("%05d", foreign)}}})
		}
		d.send(depotSpace, own)
		d.dispatch(depotSpace, foreign, func() int { return 1 + rand.N(technicians-1) })
		fmt.Printf("a return after %d edits in her scope and %d outside it: %s\n", openJobs, foreign, d.inTurn(d.scoped[:1]))
	}
}

// leader returns that of the shard with all the spaces, once the cluster has settled.
func (d *depot) leader() *server {
	for ; ; time.Sleep(poll) {
		status, err := d.servers[0].admin.Cluster(ctx)
		if err != nil || !status.Settled {
			continue
		}
		name := status.Placement[routing.Of(depotSpace, len(status.Placement))].Leader
		return d.servers[slices.IndexFunc(d.servers, func(s *server) bool { return s.Peer == name })]
	}
}

// failOver kills the leader while the tablets are connected, and has each sync an edit.
func (d *depot) failOver(tablets []*tablet) timings {
	syncAnEdit := func(t *tablet) {
		d.edit(t)
		check(t.Sync(ctx))
	}
	leader := d.leader()
	d.together(tablets, func(t *tablet) { t.Connect(); syncAnEdit(t) })
	time.Sleep(*quietFor)
	check(leader.Kill())
	m := d.together(tablets, syncAnEdit)
	d.together(tablets, (*tablet).Disconnect)
	check(leader.Start())
	check(leader.admin.Ready(ctx))
	return m
}

var failovers = flag.Int("failovers", 3, "for the depot, how often the leader is killed under each kind of tablet")

var quietFor = flag.Duration("quiet", 8*time.Second, "for the depot, how long the tablets are connected before each failover")

// verify counts a tablet's records, and compares one of its open jobs with the server's.
func (d *depot) verify(t *tablet) {
	t.visit()
	jobs, readings := t.Space(t.space).List("jobs"), t.Space(t.space).List("readings")
	if len(jobs) != min(heldJobs, *depotJobs/technicians) || len(readings) != 2*len(jobs) || len(t.Rejected())+len(t.Pending()) > 0 {
		log.Fatalf("tablet %d of %s has %d jobs, %d readings and %d rejections", t.technician, t.space, len(jobs), len(readings), len(t.Rejected()))
	}
	id := jobID(t.technician, rand.N(openJobs))
	got, _ := t.Space(t.space).Get("jobs", id)
	want := must(admin.Get[map[string]any](ctx, d.servers[0].admin, fmt.Sprintf("/v1/spaces/%s/records/jobs/%s?version=1", t.space, id)))
	if t.space == depotSpace {
		want["price"] = nil
	}
	if !reflect.DeepEqual(got, want) {
		log.Fatalf("tablet %d of %s has\n%v, and the server\n%v", t.technician, t.space, got, want)
	}
}
