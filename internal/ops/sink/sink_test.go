package sink_test

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/internal/ops/sink"
	"github.com/shapeshift-sync/shapeshift/internal/ops/sink/sinktest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	patience   = 2 * time.Minute
	fernhollow = "../../../examples/fernhollow/"
)

var histories = flag.Int("histories", 3, "how many random histories to play")

// shared is the server of the tests that do not kill it.
var shared *postgres.Server

func TestMain(m *testing.M) {
	var err error
	if shared, err = postgres.Start("fsync=off", "max_connections=300"); err != nil {
		log.Fatal(err)
	}
	code := m.Run()
	if err := shared.Close(); err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

// An office is a cluster and a database.
type office struct {
	*testing.T
	node   nodetest.Node
	client *admin.Client
	url    string
}

func newOffice(t *testing.T, migrations string, adjust ...func(*node.Config)) *office {
	o := &office{T: t, url: must.Get(shared.NewDatabase(t.Context()))}
	o.startNode(migrations, adjust...)
	return o
}

func (o *office) startNode(migrations string, adjust ...func(*node.Config)) {
	o.node = nodetest.Start(o, 1, func(config *node.Config) {
		if config.Cluster.Shards = 2; migrations != "" {
			config.Migrations = must.Get(migration.Load(migrations))
		}
		for _, f := range adjust {
			f(config)
		}
	})[0]
	o.client = &admin.Client{URLs: []string{o.node.URL}, Patience: patience, AllowLoss: true}
}

func (o *office) check(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *office) sink(version uint32) *sink.Sink {
	return &sink.Sink{Client: o.client, URL: o.url, Version: version, Schema: fmt.Sprint("v", version)}
}

// follow runs a sink until the test ends, or it is stopped.
func (o *office) follow(s *sink.Sink) (stop func()) {
	ctx, cancel := context.WithCancel(o.Context())
	if s.Trouble == nil {
		s.Trouble = func(err error) { o.Log(err) }
	}
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.Run(ctx); err != nil {
			o.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	o.Cleanup(stop)
	return stop
}

// agree waits until the tables say that they have every edit so far, and then compares them, once.
func (o *office) agree(prefix string, versions ...uint32) (records int) {
	o.Helper()
	now := time.Now()
	conn := must.Get(pgx.Connect(o.Context(), o.url))
	defer conn.Close(o.Context())
	for _, version := range versions {
		for reached := false; !reached; time.Sleep(20 * time.Millisecond) {
			err := conn.QueryRow(o.Context(), fmt.Sprintf("SELECT as_of > $1 FROM v%d._shapeshift", version), now).Scan(&reached)
			if time.Since(now) > patience || o.Failed() {
				o.Fatalf("the sink at version %d has not caught up: %v", version, err)
			}
		}
		count, err := sinktest.Compare(o.Context(), o.client, version, prefix, o.url, fmt.Sprint("v", version))
		o.check(err)
		records += count
	}
	return records
}

// write sends each op as an edit of its own, and returns how many were applied.
func (o *office) write(space string, version uint32, ops ...lens.NamedOp) (applied int) {
	edits := model.Edits{Version: version, Writer: fmt.Sprint(rand.Uint64())}
	for i := range ops {
		edits.Edits = append(edits.Edits, model.Edit{Seq: uint64(i + 1), Ops: ops[i : i+1]})
	}
	for _, verdict := range must.Get(o.client.Submit(o.Context(), space, edits)) {
		if verdict.Status == model.Applied {
			applied++
		} else if verdict.Code == lens.Invalid {
			o.Log(verdict.Reason)
		}
	}
	return applied
}

type fields = map[string]any

func inspection(op, id string, set fields) lens.NamedOp {
	return lens.NamedOp{Op: op, Collection: "inspections", ID: id, Set: set}
}

func inspections(prefix string, count int) (ops []lens.NamedOp) {
	for i := range count {
		ops = append(ops, inspection("create", fmt.Sprint(prefix, i), fields{
			"title": "Valve", "address": "5 High St, Leeds, LS1", "depth_cm": 120 + i, "photos": []any{fields{"url": "a.jpg"}},
		}))
	}
	return ops
}

func file(path string) model.File {
	return model.File{Name: path, Source: string(must.Get(os.ReadFile(path)))}
}

// Random histories have every kind of collection, values that are hard to store, forks, amendments and rollbacks.
func TestTablesEqualTheViewThroughRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		most := storytest.WideStepKinds[(len(storytest.WideStepKinds)-1)*(seed+1)%len(storytest.WideStepKinds)]
		t.Run(most, func(t *testing.T) {
			o := newOffice(t, "")
			var versions []uint32
			steps := must.Get(storytest.Answered("", storytest.WideHistory(rand.New(rand.NewPCG(uint64(seed), 1)).IntN, 40, most))).Steps
			for i, step := range steps {
				if step.Do == story.Migrate {
					o.check(o.node.Shards.Evolve(t.Context(), func(*schema.Catalog) (schema.Entry, bool, error) { return *step.Entry, true, nil }))
					if step.Entry.Kind == schema.Publish {
						versions = append(versions, step.Entry.Number)
						o.follow(o.sink(step.Entry.Number))
					}
				}
				for n := 0; step.Do.IsEdit() && n < len(step.Log); n++ {
					o.check(wire.EachChange(string(step.Log[n]), o.resend))
				}
				if i == len(steps)-10 || i == len(steps)-1 {
					t.Log(o.agree("", versions...), "records")
				}
			}
		})
	}
}

// resend sends the edits of a story's change as their device did.
func (o *office) resend(c *wire.Change) error {
	if c.IsOwn() {
		return nil
	}
	catalog := o.node.Shards.Translator().Catalog()
	run := wire.Run{Space: "north:crew", Writer: c.Writer, Seq: c.Seq, Version: c.Version, Fingerprint: catalog.Version(c.Version).Fingerprint, Edits: c.Edits}
	_, err := o.node.Shards.Submit(o.Context(), routing.Submission{Subject: c.Subject, Author: c.Author, Caller: catalog.Head(), Runs: []routing.Run{{Run: run}}})
	return err
}

func TestEveryTypeAndStepOfTheMigrationGuide(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "")
	for _, block := range regexp.MustCompile("(?s)```yaml\n(version: .*?)```").FindAllStringSubmatch(file("../../../docs/migrations.md").Source, 13) {
		must.Get(o.client.Publish(t.Context(), model.File{Name: "guide.yaml", Source: block[1]}))
	}
	catalog, versions := o.node.Shards.Translator().Catalog(), []uint32{1, 5, 13}
	for _, version := range versions {
		o.follow(o.sink(version))
	}
	dice := storytest.Dice(rand.New(rand.NewPCG(1, 1)).IntN)
	for _, version := range versions {
		for _, table := range catalog.Version(version).Tables {
			for i := range 30 {
				op := lens.NamedOp{Op: "create", Collection: table.Name, ID: fmt.Sprint("r", i), Set: fields{}}
				for _, f := range table.Fields {
					if op.Set[f.Path] = dice.Value(catalog.Slot(f.Slot).Type); catalog.Slot(f.Slot).Type.Kind == schema.File {
						op.Set[f.Path] = fmt.Sprintf("sha256:%064x:5:image/jpeg", i)
					}
				}
				if table.List != nil {
					op.Parent = fmt.Sprint("r", dice(30))
				}
				o.write(fmt.Sprint("north:v", version), version, op)
			}
		}
	}
	hard := func(id string, set fields) lens.NamedOp {
		set["title"] = "a\x00b \\u0000 \"\u2028"
		return lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: set}
	}
	applied := o.write("north:hard", 1,
		hard("\x00", fields{"price": "1.5", "signature": "", "extra": fields{"\x00": []any{1e308, "\\\x00"}}}),
		hard("\x01", fields{"due": "9999-12-31", "signature": "AP8=", "extra": "text", "priority": 1<<53 - 1, "site.depth_cm": 5e-324}),
		hard("\x01\x01", fields{"visits": []any{fields{"at": "2027-01-01T00:00:00.123456789+23:59"}}}),
	)
	if records := o.agree("", versions...); applied != 3 || records < 300 {
		t.Fatalf("only %d hard edits were applied, and %d records compared", applied, records)
	}
	o.write("north:hard", 1, hard("\x00", fields{"price": "1.50"}))
	o.agree("", 1)

	var types string
	conn := must.Get(pgx.Connect(t.Context(), o.url))
	defer conn.Close(t.Context())
	o.check(conn.QueryRow(t.Context(), `SELECT concat_ws(', ', pg_typeof(title), pg_typeof(priority), pg_typeof(urgent), pg_typeof(due),
		pg_typeof(price), pg_typeof(signature), pg_typeof(site_depth_cm), pg_typeof(tags), (SELECT pg_typeof(at) FROM v5.visits LIMIT 1)) FROM v1.jobs`).Scan(&types))
	if want := "text, bigint, boolean, date, numeric, bytea, double precision, jsonb, timestamp with time zone"; types != want {
		t.Errorf("the types are %s, want %s", types, want)
	}
}

func TestTablesAreRepaired(t *testing.T) {
	t.Parallel()
	o := newOffice(t, fernhollow+"migrations")
	ctx, spaces := t.Context(), []string{"north:a", "south:a", "east:a", "west:a", "mid:a", "far:a"}
	for _, space := range spaces {
		o.write(space, 1, inspections(space, 5)...)
	}
	must.Get(o.client.Publish(ctx, file(fernhollow+"incident/006-bad.yaml")))
	stops := []func(){o.follow(o.sink(1)), o.follow(o.sink(6))}
	o.agree("", 1, 6)

	t.Log("a delete hides photos, a restore brings them back, and a photo changes parents")
	o.write("north:a", 1, inspection("delete", "north:a0", nil), inspection("delete", "north:a1", nil),
		lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "north:a2"})
	o.agree("", 1, 6)
	o.write("north:a", 6, inspection("restore", "north:a0", nil), inspection("update", "north:a2", fields{"depth_m": 3}),
		lens.NamedOp{Op: "update", Collection: "photos", ID: "p", Set: fields{"inspection_id": "north:a3"}})
	o.agree("", 1, 6)

	t.Log("an amendment, and then a rollback that amends again")
	must.Get(o.client.Amend(ctx, file(fernhollow+"incident/006-amended.yaml")))
	o.agree("", 1, 6)
	must.Get(o.client.Rollback(ctx, 6, new(file(fernhollow+"incident/006-bad.yaml"))))
	o.agree("", 1, 6)

	t.Log("a move, and an edit that follows it")
	must.Get(o.client.Move(ctx, "north:a", "inspections", "north:a3", 1, "south:a"))
	o.write("north:a", 1, inspection("update", "north:a3", fields{"notes": "late"}))
	o.agree("", 1, 6)

	t.Log("a split")
	dir := t.TempDir()
	must.Get(backup.Take(ctx, o.client, dir, func(backup.Progress) {}))
	o.check(o.client.SplitShard(ctx, 0))
	o.check(o.node.Shards.AwaitSplit(ctx))
	for _, space := range append(spaces, "new:a") {
		o.write(space, 1, inspections("later", 2)...)
	}
	o.agree("", 1, 6)

	t.Log("a restore that loses records and a whole space, whose positions are then used again")
	for _, stop := range stops {
		stop()
	}
	o.startNode("")
	o.check(must.Get(backup.Open(dir)).Restore(ctx, o.client, func(backup.Progress) {}))
	o.write("south:a", 1, inspections("other", 4)...)
	o.follow(o.sink(1))
	o.follow(o.sink(6))
	o.agree("", 1, 6)
}

func TestASinkThatHasFallenBehindTheLogCopiesAgain(t *testing.T) {
	t.Parallel()
	o := newOffice(t, fernhollow+"migrations", func(config *node.Config) { config.LogBytes = 1 })
	once := o.sink(5)
	once.Once, once.Spaces = true, []string{"north:*"}
	o.write("north:a", 1, inspections("i", 3)...)
	o.write("south:a", 1, inspections("i", 3)...)
	o.check(once.Run(t.Context()))
	o.write("north:a", 1, inspection("delete", "i0", nil))
	for began := time.Now(); must.Get(o.client.Log(t.Context(), "north:a", 0)).Floor <= 4; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("the log is not being trimmed")
		}
		// They are large enough for the copy to take several pages.
		for range 6 {
			o.write("north:a", 1, inspection("create", fmt.Sprint(rand.IntN(20)), fields{"title": strings.Repeat("x", 900_000)}))
		}
	}
	o.check(once.Run(t.Context()))
	must.Get(sinktest.Compare(t.Context(), o.client, 5, "north:", o.url, "v5"))
}

func TestSinksShareADatabaseButNeverTables(t *testing.T) {
	t.Parallel()
	o := newOffice(t, fernhollow+"migrations")
	o.write("north:a", 1, inspections("i", 3)...)
	run := func(version uint32, schema string, spaces ...string) (chosen string, err error) {
		s := sink.Sink{Client: o.client, URL: o.url, Version: version, Schema: schema, Spaces: spaces, Once: true, Started: func(s string) { chosen = s }}
		err = s.Run(t.Context())
		return chosen, err
	}
	for _, c := range []struct {
		version uint32
		schema  string
	}{{1, "public"}, {5, "v5"}, {1, "public"}, {5, "v5"}} {
		if chosen := must.Get(run(c.version, "")); chosen != c.schema {
			t.Errorf("version %d went to %s, want %s", c.version, chosen, c.schema)
		}
		must.Get(sinktest.Compare(t.Context(), o.client, c.version, "", o.url, c.schema))
	}
	refused := func(want string, version uint32, schema string, spaces ...string) {
		if _, err := run(version, schema, spaces...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	conn := must.Get(pgx.Connect(t.Context(), o.url))
	defer conn.Close(t.Context())
	must.Get(conn.Exec(t.Context(), "CREATE SCHEMA theirs; CREATE TABLE theirs.inspections (id text)"))
	refused("already exists", 1, "theirs")
	refused("is at version 1", 2, "public")
	refused("holds the spaces", 1, "", "north:*")
	refused("not published", 9, "")
	o.startNode(fernhollow + "migrations")
	refused("another cluster", 1, "")
}

func TestErasuresReachTheTablesAndAnImportDoesNotUndoThem(t *testing.T) {
	t.Parallel()
	o := newOffice(t, fernhollow+"migrations")
	ctx := t.Context()
	o.write("north:a", 1, append(inspections("i", 3), inspection("update", "i0", fields{"fax": "secret"}), inspection("update", "i1", fields{"notes": "secret"}))...)
	for i := range 200 { // it takes the cluster a while to go through them all
		o.write(fmt.Sprint("south:", i), 1, inspection("create", "i", fields{"title": "Valve", "fax": "secret"}))
	}
	o.follow(o.sink(1))
	o.follow(o.sink(5))
	must.Get(o.client.Move(ctx, "north:a", "inspections", "i1", 1, "north:b"))
	o.agree("", 1, 5)

	must.Get(o.client.EraseRecord(ctx, "north:b", "inspections", "i1", 1, model.Erase{}))
	im := importer.Import{Client: o.client, Version: 5, Collection: "inspections", Space: "north:b"}
	if got := must.Get(im.Run(ctx, importer.Query(ctx, o.url, "SELECT 'i1' AS id, 'secret' AS title"))); got.Existing != 1 {
		t.Errorf("the erased record was sent again: %+v", got)
	}
	o.agree("", 1, 5)

	// The sink at version 1 goes on, although that is retired.
	must.Get(o.client.Retire(ctx, 1))
	must.Get(o.client.Retire(ctx, 2))
	must.Get(o.client.EraseField(ctx, model.EraseField{Version: 1, Field: "inspections.fax"}))
	o.agree("", 1, 5)
	conn := must.Get(pgx.Connect(ctx, o.url))
	defer conn.Close(ctx)
	var left int
	o.check(conn.QueryRow(ctx, `SELECT count(*) FROM (SELECT t::text FROM v1.inspections t UNION ALL SELECT t::text FROM v5.inspections t) r (line)
		WHERE line LIKE '%secret%'`).Scan(&left))
	if left > 0 {
		t.Errorf("%d rows still hold an erased value", left)
	}
}
