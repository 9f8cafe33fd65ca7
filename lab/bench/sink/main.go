// Command sink measures the PostgreSQL sink: how fast it copies, how far it lags under load, and what each side spends.
//
// It applies the same load twice, without a sink and then with one, so that the difference in the nodes' CPU is the cost
// of the feed. At the end it compares every row with the HTTP view. It reads /proc, and so needs Linux.
// With -webhook, it measures the webhook sink under the same load.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/sink/sinktest"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var (
	binary  = flag.String("binary", "bin/shapeshift", "the program to measure")
	nodes   = flag.Int("nodes", 1, "nodes in the cluster")
	spaces  = flag.Int("spaces", 18_000, "spaces")
	records = flag.Int("records", 30, "records in each")
	rate    = flag.Int("rate", 40_000, "edits a second to offer")
	run     = flag.Int("run", 20, "edits in one request, all to one space")
	kills   = flag.Duration("kills", 0, "kill the sink and PostgreSQL by turns, this far apart; the CPU figures then mean nothing")
	length  = flag.Duration("for", 30*time.Second, "how long each load lasts")
)

// Edits are written at version 1 and the sink is at 5, so every row goes through Fernhollow's lenses.
const (
	version = 5
	writers = 200
)

func main() {
	flag.Parse()
	work := measure
	if *webhookBatch > 0 {
		work = measureWebhook
	}
	if err := work(context.Background()); err != nil {
		log.Fatal(err)
	}
}

type bench struct {
	client *admin.Client
	sent   []uint64 // by space, each of which has one writer
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "shapeshift-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, local.Config{Binary: *binary, Dir: dir, Nodes: *nodes, Migrations: "examples/fernhollow/migrations"})
	if err != nil {
		return err
	}
	defer cluster.Kill()
	server, err := postgres.Start("shared_buffers=1GB", "max_wal_size=4GB")
	if err != nil {
		return err
	}
	defer server.Close()
	url, err := server.NewDatabase(ctx)
	if err != nil {
		return err
	}
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	pool := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: writers}}
	b := &bench{&admin.Client{URLs: cluster.URLs(), Patience: time.Minute, HTTP: pool}, make([]uint64, *spaces)}
	var pids []int
	for _, node := range cluster.Nodes {
		pids = append(pids, node.Pid())
	}
	if err := b.fill(ctx); err != nil {
		return err
	}
	before := cpu(pids...)
	edits, err := b.load(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("without a sink: %.0f edits a second, nodes %.1f µs an edit\n", edits/length.Seconds(), 1e6*(cpu(pids...)-before)/edits)

	var sink *exec.Cmd
	startSink := func() error {
		sink = exec.Command(*binary, "sink", "postgres", "--version", fmt.Sprint(version), "--to", url, "--url", strings.Join(cluster.URLs(), ","))
		sink.Stderr = os.Stderr
		return sink.Start()
	}
	killSink := func() { _, _ = sink.Process.Kill(), sink.Wait() }
	if err := startSink(); err != nil {
		return err
	}
	defer killSink()
	killed, turns := time.Now(), 0
	var fault error
	killIfDue := func() {
		if *kills == 0 || time.Since(killed) < *kills || fault != nil {
			return
		} else if turns++; turns%2 == 1 {
			killSink()
			fault = startSink()
		} else if fault = errors.Join(server.Kill(), server.Restart()); fault == nil {
			conn, fault = pgx.Connect(ctx, url)
		}
		if killed = time.Now(); fault != nil {
			log.Print(fault)
		}
	}
	asOf := func() (t time.Time) {
		_ = conn.QueryRow(ctx, "SELECT as_of FROM _shapeshift").Scan(&t) // it is not there until the copy is done
		return t
	}
	catchUp := func() time.Duration {
		began := time.Now()
		for asOf().Before(began) && time.Since(began) < 10*time.Minute {
			time.Sleep(20 * time.Millisecond)
		}
		return time.Since(began)
	}
	report := func(what string, work func() float64) {
		sides := [][]int{pids, {sink.Process.Pid}, {server.Pid()}}
		var spent [3]float64
		for i := range sides {
			spent[i] = -cpu(sides[i]...)
		}
		count := work()
		for i := range sides {
			spent[i] = 1e6 * (spent[i] + cpu(sides[i]...)) / count
		}
		fmt.Printf("CPU for each %s: nodes %.1f µs, sink %.1f µs, PostgreSQL %.1f µs\n", what, spent[0], spent[1], spent[2])
	}
	report("record copied", func() float64 {
		took, count := catchUp(), 0.0
		_ = conn.QueryRow(ctx, "SELECT count(*) FROM inspections").Scan(&count) // the comparison will find any fault
		fmt.Printf("copied %.0f records in %.1f s\n", count, took.Seconds())
		return count
	})
	var lags []time.Duration
	report("edit followed", func() float64 {
		loading, done := context.WithCancel(ctx)
		go func() { edits, err = b.load(ctx); done() }()
		for pause.For(loading, 50*time.Millisecond) {
			lags = append(lags, time.Since(asOf()).Round(time.Millisecond))
			killIfDue()
		}
		slices.Sort(lags)
		fmt.Printf("with a sink: %.0f edits a second; lag p50 %v, p99 %v, most %v; caught up %.1f s after the last\n",
			edits/length.Seconds(), lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1], catchUp().Seconds())
		return edits
	})
	if err = errors.Join(err, fault); err != nil {
		return err
	}
	process, _ := procfs.NewProc(sink.Process.Pid)
	status, _ := process.NewStatus()
	fmt.Printf("the sink's memory at most: %d MB\n", status.VmHWM>>20)
	count, err := sinktest.Compare(ctx, b.client, version, "", url, "public")
	if err == nil {
		fmt.Printf("all %d rows equal the HTTP view\n", count)
	}
	return err
}

// cpu returns the seconds that some processes and their children have used.
func cpu(pids ...int) (seconds float64) {
	all, _ := procfs.AllProcs()
	for _, process := range all {
		if stat, err := process.Stat(); err == nil && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) {
			seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/100
		}
	}
	return seconds
}

func (b *bench) send(ctx context.Context, space int, ops []lens.NamedOp) error {
	edits := model.Edits{Version: 1, Writer: "bench"}
	for i := range ops {
		b.sent[space]++
		edits.Edits = append(edits.Edits, model.Edit{Seq: b.sent[space], Ops: ops[i : i+1]})
	}
	verdicts, err := b.client.Submit(ctx, fmt.Sprintf("depot-%d:crew-%d", space/12, space), edits)
	for _, verdict := range verdicts {
		if verdict.Status != model.Applied {
			return errors.New(verdict.Reason)
		}
	}
	return err
}

func create(id string) lens.NamedOp {
	return lens.NamedOp{Op: "create", Collection: "inspections", ID: id, Set: map[string]any{
		"title": "Valve " + id, "address": fmt.Sprint(rand.IntN(200), " High St, Leeds, LS1"), "status": "new",
		"notes": notes(), "inspector": "Ana", "pressure_psi": rand.IntN(90), "depth_cm": rand.IntN(300),
	}}
}

func notes() string {
	return fmt.Sprintf("Checked the seal and the spindle. Reading %x, which is as it should be.", rand.Uint64())
}

func (b *bench) fill(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers / 4)
	for space := range *spaces {
		group.Go(func() error {
			var ops []lens.NamedOp
			for i := range *records {
				ops = append(ops, create(fmt.Sprint("r", i)))
			}
			return b.send(ctx, space, ops)
		})
	}
	return group.Wait()
}

// load returns how many edits were applied. A tenth are creates. The edits of a request are to different records, which
// leaves the feed little to merge, and a quarter of the spaces get half of the requests.
func (b *bench) load(ctx context.Context) (float64, error) {
	var applied atomic.Int64
	began, gap := time.Now(), time.Duration(*run)*writers*time.Second/time.Duration(*rate)
	group, ctx := errgroup.WithContext(ctx)
	for writer := range writers {
		group.Go(func() error {
			for due := began.Add(rand.N(gap)); pause.For(ctx, time.Until(due)) && time.Since(began) < *length; due = due.Add(gap) {
				var ops []lens.NamedOp
				for i, first := 0, rand.IntN(*records); i < *run; i++ {
					op := lens.NamedOp{Op: "update", Collection: "inspections", ID: fmt.Sprint("r", (first+i)%*records),
						Set: map[string]any{"notes": notes(), "pressure_psi": rand.IntN(90)}}
					if rand.IntN(10) == 0 {
						op = create(fmt.Sprintf("%x", rand.Uint64()))
					}
					ops = append(ops, op)
				}
				skew := rand.Float64()
				if err := b.send(ctx, writer+writers*int(skew*skew*float64(*spaces/writers)), ops); err != nil {
					return err
				}
				applied.Add(int64(len(ops)))
			}
			return nil
		})
	}
	err := group.Wait()
	return float64(applied.Load()), err
}
