package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/internal/replication/wal"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const logDir, stateDir, mapValue = "/log", "/state", "map"

// A node is one machine, which outlives its processes.
type node struct {
	world         *world
	address, zone string
	disk          *vfs.MemFS
	// copy is the disk as it was at some earlier time.
	copy *vfs.MemFS

	process *process // nil while it is down
	starts  int
	nextID  uint64 // of its next process
	// refuses says that while it is down its machine is not, and turns connections away.
	refuses  bool
	isolated bool
	// syncTime and applyTime are added to each sync of the log, and to each task.
	syncTime, applyTime time.Duration
	conditions          replica.Conditions
	// badLog and badState say that it has lost something, and has not been made whole since.
	badLog, badState bool
	// setAside has the groups whose logs it has given up.
	setAside []uint64
}

// A process is one run of a node. It does for the core what package cluster does in production.
type process struct {
	*node
	id       uint64
	core     *replica.Core
	log      *wal.Log
	layout   *placement.Map
	machines machines
	workers  map[uint64]*worker

	pausedUntil time.Duration
	// queued are records that wait for those being written.
	queued, writing []replica.Record
	queuedBatch     uint64
}

// A worker does one group's tasks, in order.
type worker struct {
	*cluster.Applier
	queue []func(done func())
	busy  bool
	requests
}

func newNode(w *world, i int) *node {
	n := &node{world: w, address: fmt.Sprint("n", i), disk: vfs.NewCrashableMem(), nextID: 1 + w.random.Uint64N(value.MaxSafeInt)}
	if w.Large || w.Zones {
		n.zone = fmt.Sprint(i % 3)
	}
	return n
}

func (n *node) running() bool { return n.process != nil && n.process.pausedUntil <= n.world.now }

// synced returns a new disk with only what has been synced to the node's.
func (n *node) synced() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (n *node) start() {
	w := n.world
	if n.process != nil {
		return
	}
	w.tracef("%s starts", n.address)
	for _, other := range w.nodes {
		if slices.Contains(other.conditions.Destroyed, n.address) {
			other.conditions.Destroyed = nil
		}
	}
	p := &process{node: n, id: n.nextID, workers: map[uint64]*worker{}}
	n.process, n.starts, n.nextID = p, n.starts+1, 1+w.random.Uint64N(value.MaxSafeInt)
	var err error
	if p.log, err = wal.Open(n.disk, logDir, w.KeepBytes/2); errors.Is(err, wal.ErrDamaged) {
		w.must(n.badLog, "%s finds damage in a log that nothing has harmed: %v", n.address, err)
		w.check(n.disk.RemoveAll(logDir))
		p.log, err = wal.Open(n.disk, logDir, w.KeepBytes/2)
	}
	w.check(err)
	w.must(p.log.Shortened() == nil || n.badLog, "%s finds that its log has lost its end: %v", n.address, p.log.Shortened())
	w.check(p.log.Write(nil))
	revision, _ := strconv.ParseUint(string(p.log.Value(mapValue)), 10, 64)
	if i := slices.IndexFunc(w.maps, func(m *placement.Map) bool { return m.Revision == revision }); i >= 0 {
		p.layout = w.maps[i]
	}
	switch m := w.newestMap(); {
	case p.layout == nil:
		p.store(m, replica.Found(m, n.address, p.id)...)
	case p.layout.Replicas < m.Replicas && w.widening:
		p.store(m, replica.Widen(m, p.log.Stored())...)
		w.widening = false
	case p.layout.Replicas < m.Replicas:
		p.store(m, replica.Forget(p.log.Stored())...)
	}
	p.machines = w.openMachines(n.disk)
	logger := slog.New(slog.DiscardHandler)
	if w.Trace != nil {
		logger = slog.New(traceHandler{n: n})
	}
	p.core = replica.New(replica.Config{
		Address: n.address, Process: p.id, Log: p.log, Random: rand.New(rand.NewPCG(p.id, 0)), Logger: logger,
		Barred: func(group uint64) uint64 { return p.worker(group).Barred() },
	}, p.layout, p.log.Stored())
	p.core.SetConditions(replica.Conditions{LeastTerm: w.leastTerm})
	p.after(0, func() {})
	p.after(w.between(0, replica.TickInterval), p.tick)
}

// crash cuts the node's power. The write that it was making may have got through.
func (n *node) crash(refuses bool) {
	w, p := n.world, n.process
	if p == nil {
		return
	}
	w.tracef("%s crashes", n.address)
	if len(p.writing) > 0 && w.oneIn(2) {
		w.check(p.log.Write(p.writing))
	}
	disk := n.synced()
	n.closeMachines()
	n.disk, n.process, n.refuses = disk, nil, refuses
	n.conditions.Destroyed, n.conditions.UnsafeRecovery, n.conditions.Excused = nil, false, nil
}

func (n *node) closeMachines() {
	if p := n.process; p != nil {
		for _, worker := range p.workers {
			_ = worker.Close() // the disk that it writes to is being left behind
		}
		_ = p.machines.Close()
	}
}

// after has the process run f after a while, if it still lives, and then carry out what its core asks for.
func (p *process) after(d time.Duration, f func()) {
	w := p.world
	w.after(d, func() {
		if p.node.process != p {
			return
		} else if p.pausedUntil > w.now {
			p.after(p.pausedUntil-w.now, f)
			return
		}
		f()
		p.carryOut()
	})
}

func (p *process) tick() {
	p.conditions.LeastTerm, p.conditions.Unheard = p.world.leastTerm, nil
	for _, seed := range p.world.seeds {
		if p.layout.Node(seed.address) != nil {
			continue
		} else if p.world.reaches(p.node, seed) {
			p.adopt(seed.process.layout)
		} else {
			p.conditions.Unheard = append(p.conditions.Unheard, seed.address)
		}
	}
	p.core.SetConditions(p.conditions)
	p.core.Tick()
	var shelved uint64
	if p.core.AwaitsAbsentee() {
		shelved = p.world.AbsenceBytes
	}
	for _, expired := range p.log.Expire(p.world.KeepBytes, shelved) {
		if r := p.core.Replica(expired.Group); r != nil {
			r.Trim(expired.Index)
		}
	}
	p.after(replica.TickInterval, p.tick)
}

func (p *process) store(m *placement.Map, records ...replica.Record) {
	p.layout = m
	p.world.check(p.log.Write(records, wal.Value{Name: mapValue, Bytes: []byte(strconv.FormatUint(m.Revision, 10))}))
}

func (p *process) adopt(m *placement.Map) {
	if m.Revision > p.layout.Revision {
		if change := m.Since(p.layout.Revision); !p.world.Large || p.world.oneIn(100) {
			changed, err := change.Apply(p.layout)
			p.world.must(err == nil && reflect.DeepEqual(changed, m), "the change from map %d to %d gives another map, or %v", p.layout.Revision, m.Revision, err)
		}
		p.store(m)
		p.core.SetMap(m)
	}
}

func (p *process) carryOut() {
	w, out := p.world, p.core.Take()
	w.check(p.log.Err())
	for i := range out.Messages {
		w.send(p.node, &out.Messages[i])
	}
	if len(out.Records) > 0 {
		p.queued, p.queuedBatch = append(p.queued, out.Records...), out.Batch
		p.write()
	}
	for _, r := range out.Changed {
		w.noteChange(p, r)
	}
	for _, t := range out.Tasks {
		p.enqueue(t.Replica.Group, func(done func()) { p.perform(t, done) })
	}
	if other := w.byAddress[out.NewerMap]; other != nil && other.process != nil && w.oneIn(4) {
		m := other.process.layout
		p.after(w.between(0, replica.TickInterval), func() { p.adopt(m) })
	}
	for _, r := range out.Records {
		if w.onChange != nil && slices.ContainsFunc(r.Entries, func(e replica.Entry) bool { return e.Type == replica.EntryMembers }) {
			w.onChange(p.node, r.Group)
		}
	}
	if w.onReport != nil && slices.ContainsFunc(out.Messages, func(e replica.Envelope) bool { return e.Report != nil }) {
		w.onReport(p.node)
	}
}

func (p *process) write() {
	if len(p.writing) > 0 || len(p.queued) == 0 {
		return
	}
	batch := p.queuedBatch
	p.writing, p.queued = p.queued, nil
	p.after(p.syncTime+p.world.between(200*time.Microsecond, 3*time.Millisecond), func() {
		p.world.check(p.log.Write(p.writing))
		p.writing = nil
		p.core.Synced(batch)
		p.write()
	})
}

func (p *process) worker(group uint64) *worker {
	if p.workers[group] == nil {
		p.workers[group] = &worker{Applier: cluster.NewApplier(p.machines, uint32(group))}
	}
	return p.workers[group]
}

// enqueue adds a job to a group's worker. The job calls done when the next may begin.
func (p *process) enqueue(group uint64, job func(done func())) {
	k := p.worker(group)
	k.queue = append(k.queue, job)
	var next func()
	next = func() {
		if k.busy = len(k.queue) > 0; k.busy {
			job := k.queue[0]
			k.queue = k.queue[1:]
			p.after(p.applyTime+p.world.between(0, 300*time.Microsecond), func() { job(next) })
		}
	}
	if !k.busy {
		next()
	}
}

func (p *process) perform(t replica.Task, done func()) {
	k := p.worker(t.Replica.Group)
	finish := func(fetch cluster.Fetcher) {
		outcome, err := k.Run(t, fetch)
		p.world.check(err)
		p.world.noteOutcome(p, k, t, outcome)
		if outcome.Tell != nil {
			outcome.Tell()
		}
		done()
	}
	switch t.Kind {
	case replica.Refill:
		p.fetch(t, finish)
	case replica.SetAside:
		p.setAside = append(p.setAside, t.Replica.Group)
		t.Replica.SetAside()
		done()
	case replica.Apply:
		p.applyOrRefuse(t, func() { finish(nil) })
	default:
		finish(nil)
	}
}

// fetch copies a state from another node, which takes a while, and fails if either end does meanwhile.
func (p *process) fetch(t replica.Task, finish func(cluster.Fetcher)) {
	w, group := p.world, t.Replica.Group
	var base replica.Base
	var write func(io.Writer) error
	source := w.byAddress[t.Source].process
	if source != nil && w.reaches(p.node, source.node) && source.core.Replica(group) != nil {
		source.after(0, func() {
			if r := source.core.Replica(group); r == nil {
				return
			} else if offered, err := r.Offer(t.Index); err == nil {
				source.enqueue(group, func(done func()) {
					base = offered
					write, _ = source.worker(group).Capture(nil)
					done()
				})
			}
		})
	}
	p.after(w.between(5*time.Millisecond, 400*time.Millisecond), func() {
		finish(func(replica.Task) (replica.Base, io.Reader, error) {
			if write == nil || source.node.process != source {
				return base, nil, replica.ErrNotHere
			}
			var sent bytes.Buffer
			err := write(&sent)
			if err == nil && !w.reaches(p.node, source.node) {
				sent.Truncate(sent.Len() / 2)
				err = io.ErrUnexpectedEOF
			}
			if w.tracef("%s copies group %d at %v from %s: %v", p.address, group, base.Position, t.Source, err); err != nil {
				return base, io.MultiReader(&sent, iotest.ErrReader(err)), nil
			}
			w.Copies++
			return base, &sent, nil
		})
	})
}

// traceHandler puts a node's log into the trace.
type traceHandler struct {
	n     *node
	attrs []slog.Attr
}

func (traceHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h traceHandler) WithGroup(string) slog.Handler          { return h }
func (h traceHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return traceHandler{h.n, slices.Concat(h.attrs, attrs)}
}

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	attrs := slices.Clone(h.attrs)
	record.Attrs(func(a slog.Attr) bool { attrs = append(attrs, a); return true })
	h.n.world.tracef("%s logs: %s %v", h.n.address, record.Message, attrs)
	return nil
}
