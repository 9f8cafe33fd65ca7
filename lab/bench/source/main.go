// Command source measures `shapeshift source postgres`: its first copy, how many changed rows it carries, and how soon a
// change reaches a connected tablet and comes back from one. At the end it compares every row with its record.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var (
	binary  = flag.String("binary", "bin/shapeshift", "the program to measure")
	rows    = flag.Int("rows", 200_000, "rows in the table")
	crews   = flag.Int("crews", 40, "spaces")
	changes = flag.Int("changes", 300_000, "rows to change in each burst")
	rate    = flag.Int("rate", 2000, "transactions a second while the delay is measured")
	length  = flag.Duration("for", 20*time.Second, "how long that lasts")
)

const (
	writers = 8
	version = `{version: 1, steps: [{create: jobs, fields: {title: string, status: string, crew: string, address: string, due: date,
		minutes: {type: int, merge: sum}, notes: {type: string, merge: text}}}]}`
	table = `CREATE TABLE wo (id int PRIMARY KEY, title text, status text, crew text, address text, due date, minutes int, notes text);
		INSERT INTO wo SELECT i, 'Job ' || i, 'open', 'c' || i %% %d, i %% 90 || ' Mill Lane, York', date '2027-01-01' + i %% 400, i %% 240,
			'Ring the bell first. The gate code is on the card. ' || md5(i::text) FROM generate_series(0, %d - 1) i; ANALYZE wo`
)

var ctx = context.Background()

type bench struct {
	url    string
	conn   *pgx.Conn
	client *admin.Client
	marks  int
}

func check(err error) {
	if err != nil {
		panic(err) // so that the servers are stopped
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "shapeshift-bench-"))
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "1.yaml")
	check(os.WriteFile(file, []byte(version), 0o600))
	cluster := must(local.Start(ctx, local.Config{Binary: *binary, Dir: filepath.Join(dir, "cluster"), Nodes: 3, Migrations: file}))
	defer cluster.Kill()
	server := must(postgres.Start("wal_level=logical", "shared_buffers=1GB", "max_wal_size=4GB"))
	defer server.Close()
	b := &bench{url: must(server.NewDatabase(ctx)), client: &admin.Client{URLs: cluster.URLs(), Patience: time.Minute}}
	b.conn = must(pgx.Connect(ctx, b.url))
	must(b.conn.Exec(ctx, fmt.Sprintf(table, *crews, *rows)))

	source := exec.Command(*binary, "source", "postgres", "--url", strings.Join(cluster.URLs(), ","), "--from", b.url, "--version", "1",
		"--table", "wo=jobs", "--space", "d1:{crew}", "--write-back", "status,minutes,notes")
	source.Stderr = os.Stderr
	began := time.Now()
	check(source.Start())
	defer func() { _, _ = source.Process.Kill(), source.Wait() }()
	for b.title(*rows-1) == nil {
		time.Sleep(20 * time.Millisecond)
	}
	b.drain()
	fmt.Printf("first copy: %.0f rows a second\n", float64(*rows)/time.Since(began).Seconds())

	tablet := must(client.Open(client.Config{
		Network: session.Network{URLs: cluster.URLs()}, Bundle: must(migration.Catalog(file)).Bundle(1), Storage: client.NewMemory(), Spaces: []string{"d1:c0"},
	}))
	defer tablet.Close()
	check(tablet.Sync(ctx))
	b.measureDelay(tablet)
	b.measureWriteBack(tablet)
	for _, size := range []int{1, 20, 1000} {
		b.measureBurst(size)
	}
	b.compare()
}

func (b *bench) title(id int) any {
	record, _, err := b.client.Record(ctx, fmt.Sprint("d1:c", id%*crews), "jobs", fmt.Sprint(id), 1)
	check(err)
	return record["title"]
}

// drain waits until the cluster has all that has been committed. The second mark is in a later batch than all of that.
func (b *bench) drain() {
	for range 2 {
		b.marks++
		mark := fmt.Sprint("mark ", b.marks)
		for must(b.conn.Exec(ctx, "UPDATE wo SET title = $1 WHERE id = 1", mark)); b.title(1) != mark; {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func (b *bench) write(work func(conn *pgx.Conn, writer int)) {
	var group sync.WaitGroup
	for writer := range writers {
		group.Go(func() {
			conn := must(pgx.Connect(ctx, b.url))
			defer conn.Close(ctx)
			work(conn, writer)
		})
	}
	group.Wait()
}

// measureBurst changes rows as fast as the database can, in transactions of one size. A row comes again only after all the others.
func (b *bench) measureBurst(size int) {
	began := time.Now()
	b.write(func(conn *pgx.Conn, writer int) {
		must(conn.Exec(ctx, "SET synchronous_commit = off"))
		for first := writer * size; first < *changes; first += writers * size {
			must(conn.Exec(ctx, "UPDATE wo SET due = due + 1, minutes = minutes + 1 WHERE id >= $1 AND id < $1 + $2", first%*rows, size))
		}
	})
	committed := time.Since(began)
	b.drain()
	fmt.Printf("transactions of %d: %.0f rows a second reached the cluster, and the database had committed %.0f\n",
		size, float64(*changes)/time.Since(began).Seconds(), float64(*changes)/committed.Seconds())
}

// measureDelay times each change in the tablet's space, from when it was due. A few rows are far busier than the rest.
func (b *bench) measureDelay(tablet *client.Client) {
	type change struct {
		id, title string
		due       time.Time
	}
	sent, began, total := make(chan change, *rate*int(length.Seconds())), time.Now(), *rate*int(length.Seconds())
	go func() {
		defer close(sent)
		b.write(func(conn *pgx.Conn, writer int) {
			busy := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 1)), 1.1, 50, uint64(*rows/writers-1))
			for n := writer; n < total; n += writers {
				due, title := began.Add(time.Duration(n)*time.Second/time.Duration(*rate)), fmt.Sprintf("at %09d", n)
				id := int(busy.Uint64())*writers + writer // so that one row's titles rise
				time.Sleep(time.Until(due))
				if must(conn.Exec(ctx, "UPDATE wo SET title = $2 WHERE id = $1", id, title)); id%*crews == 0 {
					sent <- change{fmt.Sprint(id), title, due}
				}
			}
		})
	}()
	var delays []time.Duration
	for c := range sent {
		for changed := tablet.Changed(); ; changed = tablet.Changed() {
			if job, _ := tablet.Space("d1:c0").Get("jobs", c.id); strings.HasPrefix(job["title"].(string), "at ") && job["title"].(string) >= c.title {
				break
			}
			<-changed
		}
		delays = append(delays, time.Since(c.due))
	}
	printDelays(fmt.Sprintf("to a tablet at %d a second", *rate), delays)
}

func (b *bench) measureWriteBack(tablet *client.Client) {
	var delays []time.Duration
	for n := range 200 {
		began, want, status := time.Now(), fmt.Sprint("done ", n), ""
		for must(tablet.Space("d1:c0").Update("jobs", "0", map[string]any{"status": want})); status != want; time.Sleep(time.Millisecond) {
			check(b.conn.QueryRow(ctx, "SELECT status FROM wo WHERE id = 0").Scan(&status))
		}
		delays = append(delays, time.Since(began))
	}
	printDelays("from a tablet to the database", delays)
}

func printDelays(name string, delays []time.Duration) {
	slices.Sort(delays)
	at := func(share float64) int64 { return delays[int(share*float64(len(delays)-1))].Milliseconds() }
	fmt.Printf("%s: p50 %d ms, p99 %d ms, slowest %d ms, of %d\n", name, at(0.5), at(0.99), at(1), len(delays))
}

func (b *bench) compare() {
	records := map[string]string{}
	for crew := range *crews {
		for _, record := range must(b.client.AllRecords(ctx, fmt.Sprint("d1:c", crew), "jobs", 1)) {
			records[record["id"].(string)] = fmt.Sprint(record)
		}
	}
	var row map[string]any
	must(pgx.ForEachRow(must(b.conn.Query(ctx, "SELECT to_jsonb(wo) || jsonb_build_object('id', id::text) FROM wo")), []any{&row}, func() error {
		if record := records[row["id"].(string)]; record != fmt.Sprint(row) || len(records) != *rows {
			return fmt.Errorf("the row %v has the record %s, among %d", row, record, len(records))
		}
		return nil
	}))
	fmt.Printf("all %d rows equal their records\n", *rows)
}
