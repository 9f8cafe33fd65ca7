package source_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const patience = 2 * time.Minute

type fields = map[string]any

var (
	settings = []string{"wal_level=logical", "max_connections=300", "max_replication_slots=2000", "max_wal_senders=100"}
	// shared is the server of the tests that do not kill it.
	shared *postgres.Server
	crews  = []string{"d1:a", "d1:b", "d1:c"}
)

func TestMain(m *testing.M) {
	var err error
	if shared, err = postgres.Start(append(settings, "fsync=off")...); err != nil {
		log.Fatal(err)
	}
	code := m.Run()
	if err := shared.Close(); err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

const tables = `
	CREATE TABLE wo (id text PRIMARY KEY, title text, status varchar(12), crew text, minutes int NOT NULL DEFAULT 0, notes text, cable_cm float8, pence int);
	CREATE TABLE part (id text PRIMARY KEY, wo_id text NOT NULL REFERENCES wo ON DELETE CASCADE, sku text, qty int);
	INSERT INTO wo SELECT 'j' || i, 'Job ' || i, 'open', 'a', 10, 'Ring first.', 100, 5 FROM generate_series(1, 4) i;
	INSERT INTO part VALUES ('p1', 'j1', 'bolt', 2)`

// A world is a database and a cluster. The cluster is behind one URL, so that another can take its place.
type world struct {
	*testing.T
	database string
	front    *httptest.Server
	nodes    atomic.Pointer[[]string]
	client   *admin.Client
	// migrations is the folder from which devices are built.
	migrations string
	// version is that of [world.shows] and [world.writes], and seqs has the numbers of the latter's writer.
	version uint32
	writer  string
	seqs    map[string]uint64

	mu   sync.Mutex
	said []string
}

func newFront(t *testing.T, server *postgres.Server) *world {
	w := &world{T: t, migrations: "testdata/migrations", version: 1, writer: "field", seqs: map[string]uint64{}, database: must.Get(server.NewDatabase(t.Context()))}
	w.front = httptest.NewServer(&httputil.ReverseProxy{
		FlushInterval: -1, ErrorLog: log.New(w.Output(), "", 0),
		ErrorHandler: func(to http.ResponseWriter, _ *http.Request, _ error) { to.WriteHeader(http.StatusBadGateway) },
		Rewrite: func(r *httputil.ProxyRequest) {
			nodes := *w.nodes.Load()
			r.SetURL(must.Get(url.Parse(nodes[rand.IntN(len(nodes))])))
		},
	})
	t.Cleanup(func() { w.front.CloseClientConnections(); w.front.Close() })
	w.client = &admin.Client{URLs: []string{w.front.URL}, Patience: patience, AllowLoss: true}
	w.sql(tables)
	return w
}

func newWorld(t *testing.T, adjust ...func(*node.Config)) *world {
	t.Parallel()
	return newWorldAt(t, shared, adjust...)
}

// ownServer is for a test that changes a server's settings, or depends on which transactions are open there.
func ownServer(t *testing.T) *postgres.Server {
	server := must.Get(postgres.Start(append(settings, "fsync=off")...))
	t.Cleanup(func() { must.Do(t, server.Close()) })
	return server
}

func newWorldAt(t *testing.T, server *postgres.Server, adjust ...func(*node.Config)) *world {
	w := newFront(t, server)
	w.nodes.Store(&[]string{nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 2, must.Get(migration.Load("testdata/migrations"))
		for _, f := range adjust {
			f(config)
		}
	})[0].URL})
	return w
}

func (w *world) backUp() string {
	dir := w.TempDir()
	must.Get(backup.Take(w.Context(), w.client, dir, func(backup.Progress) {}))
	return dir
}

// restore puts another node, with a backup's data, in the place of the first.
func (w *world) restore(dir string) {
	w.restoreTo(dir, nodetest.Start(w, 1, func(config *node.Config) { config.Cluster.Shards = 2 })[0].URL)
}

func (w *world) restoreTo(dir string, nodes ...string) {
	must.Do(w, must.Get(backup.Open(dir)).Restore(w.Context(), &admin.Client{URLs: nodes, Patience: patience}, func(backup.Progress) {}))
	w.nodes.Store(&nodes)
	w.front.CloseClientConnections()
}

// sql runs statements, and returns the rows of the last as text.
func (w *world) sql(format string, args ...any) string {
	w.Helper()
	conn, err := pgx.Connect(w.Context(), w.database)
	must.Do(w, err)
	defer conn.Close(w.Context())
	results, err := conn.PgConn().Exec(w.Context(), fmt.Sprintf(format, args...)).ReadAll()
	must.Do(w, err)
	var rows []string
	for _, row := range results[len(results)-1].Rows {
		rows = append(rows, strings.Trim(fmt.Sprintf("%s", row), "[]"))
	}
	return strings.Join(rows, "; ")
}

func (w *world) Say(message string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.Log(message)
	w.said = append(w.said, message)
}

func (w *world) Trouble(err error)    { w.Say(err.Error()) }
func (w *world) Copied(_, _ uint64)   {}
func (w *world) Stands(source.Status) {}

func (w *world) hears(part string) {
	w.Helper()
	w.awaits(true, func() any { return w.hasHeard(part) })
}

func (w *world) hasHeard(part string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return strings.Contains(strings.Join(w.said, "\n"), part)
}

func (w *world) source() *source.Source {
	return &source.Source{
		Client: &admin.Client{URLs: []string{w.front.URL}}, URL: w.database, Version: 1, Name: source.DefaultName, Observer: w,
		Tables: []string{"wo=jobs", "part=jobs.parts"}, Spaces: []string{"d1:{crew}"}, WriteBack: []string{"status", "minutes", "notes", "cable_cm", "part.qty"},
	}
}

// follow runs a source until the test ends, or it is stopped.
func (w *world) follow(s *source.Source) (stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.Run(ctx); err != nil {
			w.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return stop
}

// start follows the usual tables, and waits for their copy.
func (w *world) start() (stop func()) {
	w.Helper()
	stop = w.follow(w.source())
	w.settles()
	return stop
}

func (w *world) refuses(s *source.Source, want string) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	if err := s.Run(ctx); err == nil || !strings.Contains(err.Error(), want) {
		w.Fatalf("got %v, want %q", err, want)
	}
}

func (w *world) awaits(want any, get func() any) {
	w.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if got := get(); fmt.Sprint(got) == fmt.Sprint(want) {
			return
		} else if time.Now().After(deadline) || w.Failed() {
			w.Errorf("got %v, want %v", got, want)
			w.Fatal(w.sql("SELECT id, kind, reason, detail FROM shapeshift_source.problems WHERE kind <> 'restored'"))
		}
	}
}

func (w *world) selects(want, query string) {
	w.Helper()
	w.awaits(want, func() any { return w.sql("%s", query) })
}

// shows waits until a record has some fields, or is not there if they are nil.
func (w *world) shows(space, collection, id string, want fields) {
	w.Helper()
	w.awaits(string(must.Get(json.Marshal(want))), func() any {
		record, _, err := w.client.Record(w.Context(), space, collection, id, w.version)
		must.Do(w, err)
		for name := range record {
			if _, isWanted := want[name]; !isWanted {
				delete(record, name)
			}
		}
		return string(must.Get(json.Marshal(record)))
	})
}

// writes makes an edit of one op over HTTP, as a program in the field would.
func (w *world) writes(space, op, collection, id string, set fields) {
	w.Helper()
	w.seqs[space]++
	edits := []model.Edit{{Seq: w.seqs[space], Ops: []lens.NamedOp{{Op: op, Collection: collection, ID: id, Set: set}}}}
	if v := must.Get(w.client.Submit(w.Context(), space, model.Edits{Version: w.version, Writer: w.writer, Edits: edits}))[0]; v.Code != "" {
		w.Fatal(v.Reason)
	}
}

func (w *world) publishes(third string) {
	must.Get(w.client.Publish(w.Context(), model.File{Name: "3.yaml", Source: third}))
}

// differences returns the first way in which the jobs and their parts differ between the two sides, or "".
func (w *world) differences() string {
	var rows map[string]fields
	must.Do(w, json.Unmarshal([]byte(w.sql(`SELECT coalesce(jsonb_object_agg(id, to_jsonb(wo) - 'pence' ||
		jsonb_build_object('parts', (SELECT coalesce(jsonb_object_agg(id, to_jsonb(part) - 'wo_id'), '{}') FROM part WHERE wo_id = wo.id))), '{}') FROM wo`)), &rows))
	for _, space := range crews {
		for _, record := range must.Get(w.client.AllRecords(w.Context(), space, "jobs", 1)) {
			parts, id := fields{}, record["id"].(string)
			for _, part := range record["parts"].([]any) {
				parts[part.(fields)["id"].(string)] = part
			}
			if record["parts"] = parts; fmt.Sprint(record) != fmt.Sprint(rows[id]) || space != fmt.Sprint("d1:", record["crew"]) {
				return fmt.Sprintf("%s has %v, and the database %v", space, record, rows[id])
			}
			delete(rows, id)
		}
	}
	for _, row := range rows {
		return fmt.Sprint("only the database has ", row)
	}
	return ""
}

func (w *world) settles() {
	w.Helper()
	w.awaits("", func() any { return w.differences() })
}

// passes waits until the source has been through all that either side has done so far, and whatever came back of that.
func (w *world) passes() {
	w.Helper()
	for range 2 {
		mark, d := fmt.Sprint(rand.IntN(1e9)), w.device(1)
		w.sql("UPDATE wo SET title = '%s' WHERE id = 'j4'", mark)
		w.shows("d1:a", "jobs", "j4", fields{"title": mark})
		must.Get(d.Space("d1:a").Update("jobs", "j4", fields{"status": mark}))
		w.sync(d)
		w.selects(mark, "SELECT status FROM wo WHERE id = 'j4'")
	}
}

func (w *world) device(version uint32) *client.Client {
	c := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: []string{w.front.URL}}, Storage: client.NewMemory(), Spaces: crews, Offline: true,
		Bundle: must.Get(migration.Catalog(w.migrations, "testdata/3.yaml")).Bundle(version),
	}))
	w.Cleanup(func() { c.Close() })
	w.sync(c)
	return c
}

// sync syncs each device in turn, and leaves it offline.
func (w *world) sync(devices ...*client.Client) {
	w.Helper()
	for _, c := range devices {
		ctx, cancel := context.WithTimeout(w.Context(), patience)
		c.Connect()
		err := c.Sync(ctx)
		c.Disconnect()
		if cancel(); err != nil {
			w.Fatalf("%v, with status %v", err, c.Status())
		}
	}
}

func (w *world) conflicts() (all []model.Conflict) {
	for _, space := range crews {
		for after := uint64(0); ; {
			page := must.Get(w.client.Conflicts(w.Context(), space, 1, after))
			if all = append(all, page.Conflicts...); page.Next == nil {
				break
			}
			after = page.Next.Position
		}
	}
	return all
}

func (w *world) hasConflicts(want int) {
	w.Helper()
	if got := w.conflicts(); len(got) != want {
		w.Fatalf("got the conflicts %s, want %d", must.Get(json.Marshal(got)), want)
	}
}

const problems = `SELECT id, kind FROM shapeshift_source.problems WHERE reason <> '' ORDER BY 1, 2`
