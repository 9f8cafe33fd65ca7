package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
)

const (
	scrapeTimeout = 3 * time.Second
	// downAfter is how long a node may fail to answer before its debt is no longer waited for.
	downAfter = 10 * time.Second
	// foldPoll is how often, over all the workers, a node is asked whether it has paid.
	foldPoll = 100 * time.Millisecond
)

// A monitor reads the servers' metrics.
type monitor struct{ nodes []*node }

type node struct {
	url      string
	api      *admin.Client
	scraping sync.Mutex // keeps readings in order

	mu       sync.Mutex
	answered time.Time
	err      error
	counter  float64 // the process's CPU seconds, which start again if it does
	total    float64 // CPU seconds, across restarts
	before   float64 // total when the timed phase began
	bytes    float64
	peak     float64
	debt     float64
	unswept  float64 // shards that it has yet to repair after an amendment

	cores     float64 // at the last call of usage
	ratedAt   time.Time
	ratedFrom float64
}

func newMonitor(urls []string, token string, client *http.Client) *monitor {
	m := new(monitor)
	hasty := &http.Client{Transport: client.Transport, Timeout: scrapeTimeout}
	for _, url := range urls {
		m.nodes = append(m.nodes, &node{url: url, api: &admin.Client{URLs: []string{url}, Token: token, HTTP: hasty}})
	}
	return m
}

// scrape reads every node, and then calls do with that node locked.
func (m *monitor) scrape(ctx context.Context, do func(*node)) {
	var scrapes sync.WaitGroup
	for _, n := range m.nodes {
		scrapes.Go(func() {
			n.scrape(ctx)
			n.mu.Lock()
			defer n.mu.Unlock()
			do(n)
		})
	}
	scrapes.Wait()
}

func (n *node) scrape(ctx context.Context) {
	n.scraping.Lock()
	defer n.scraping.Unlock()
	text, err := n.api.Metrics(ctx)
	counter, cpuErr := metric(text, "process_cpu_seconds_total")
	bytes, bytesErr := metric(text, "process_resident_memory_bytes")
	debt, debtErr := metric(text, "shapeshift_fold_debt_edits")
	unswept, _ := metric(text, "shapeshift_shards_unrepaired") // an old release has none
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.err = cmp.Or(err, cpuErr, bytesErr, debtErr); n.err != nil {
		return
	}
	if n.total += counter; counter >= n.counter {
		n.total -= n.counter
	}
	n.answered, n.counter, n.bytes, n.peak, n.debt = time.Now(), counter, bytes, max(n.peak, bytes), debt
	n.unswept = unswept
}

// metric sums the samples of one metric in Prometheus's text format.
func metric(text, name string) (sum float64, err error) {
	err = errors.New("/metrics has no " + name)
	for line := range strings.Lines(text) {
		if rest, ok := strings.CutPrefix(line, name); ok && strings.IndexAny(rest, " {") == 0 {
			var sample float64
			number := strings.TrimSpace(rest[strings.LastIndexByte(rest, ' ')+1:])
			if sample, err = strconv.ParseFloat(number, 64); err != nil {
				return 0, err
			}
			sum += sample
		}
	}
	return sum, err
}

// watch reads each node once a second, so that one which hangs holds up no other.
func (m *monitor) watch(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, n := range m.nodes {
		watchers.Go(func() {
			for n.scrape(ctx); pause.For(ctx, time.Second); {
				n.scrape(ctx)
			}
		})
	}
	watchers.Wait()
}

// visit calls do with each node locked.
func (m *monitor) visit(do func(*node)) {
	for _, n := range m.nodes {
		n.mu.Lock()
		do(n)
		n.mu.Unlock()
	}
}

// begin starts counting CPU.
func (m *monitor) begin(ctx context.Context) {
	m.scrape(ctx, func(n *node) {
		n.before, n.peak = n.total, n.bytes
		n.ratedAt, n.ratedFrom = n.answered, n.total
	})
}

// usage returns what the nodes that answer have used since the last call.
func (m *monitor) usage() (usage report.Usage, debt float64) {
	m.visit(func(n *node) {
		if elapsed := n.answered.Sub(n.ratedAt); elapsed > 0 {
			n.cores, n.ratedAt, n.ratedFrom = (n.total-n.ratedFrom)/elapsed.Seconds(), n.answered, n.total
		}
		if time.Since(n.answered) < scrapeTimeout {
			usage.Add(report.UsageOf(n.cores, n.bytes))
			debt += n.debt
		}
	})
	return usage, debt
}

// A bill is what the servers have used since the timed phase began.
type bill struct {
	at         time.Time
	servers    []report.Server
	cpuSeconds float64
}

// read returns the bill so far and the work that is put off: edits to fold, and shards to repair. It has an error if no node answers.
func (m *monitor) read(ctx context.Context) (b bill, debt float64, err error) {
	m.scrape(ctx, func(*node) {})
	up := false
	m.visit(func(n *node) {
		b.servers = append(b.servers, report.Server{URL: n.url, CPUSeconds: n.total - n.before, PeakBytes: n.peak})
		b.cpuSeconds += n.total - n.before
		if up, err = up || n.err == nil, cmp.Or(n.err, err); time.Since(n.answered) < downAfter {
			debt += n.debt + n.unswept
		}
	})
	if b.at = time.Now(); up {
		err = nil
	}
	return b, debt, err
}

// awaitFold waits until no node that is up has edits left to fold or shards to repair, and returns the bill as of then.
// That must hold twice running, since a follower may not have applied the last edits yet. The
// second look also gives every other worker time to take its bill before this one makes more work.
// No worker makes edits from the time that is quiet.
func (m *monitor) awaitFold(ctx context.Context, workers int, quiet time.Time) (paid bill, _ error) {
	watch := foldWatch{quiet: quiet, least: math.Inf(1), fell: time.Now(), moved: time.Now()}
	for {
		now, debt, err := m.read(ctx)
		switch {
		case err != nil && time.Since(watch.fell) > downAfter:
			return now, fmt.Errorf("no node shows its metrics: %w", err)
		case watch.hasStalled(time.Now()):
			return now, fmt.Errorf("%.0f edits are not folded or shards not repaired, and that has not fallen in %v", debt, patience)
		case err != nil:
		case debt > 0:
			paid = bill{}
			watch.note(now.at, debt)
		case paid.at.IsZero():
			paid = now
		default:
			return paid, nil
		}
		if !pause.For(ctx, foldPoll*time.Duration(workers)) {
			return now, ctx.Err()
		}
	}
}

// A foldWatch tells when folding has stalled. The debt must always move, and must fall once no worker makes edits.
type foldWatch struct {
	quiet       time.Time
	least, last float64
	fell, moved time.Time
}

func (w *foldWatch) note(now time.Time, debt float64) {
	if debt < w.least {
		w.least, w.fell = debt, now
	}
	if debt != w.last {
		w.last, w.moved = debt, now
	}
}

func (w *foldWatch) hasStalled(now time.Time) bool {
	return now.Sub(w.moved) > patience || min(now.Sub(w.fell), now.Sub(w.quiet)) > patience
}
