package marks

import (
	"cmp"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// One goroutine decides a space's edits, but the heads of different fields have nothing in common. So other goroutines can resolve a run's
// contested writes ahead of it, on the guess that each edit will be applied at the next position. A result is used only if that guess has
// held for its field, and is then exactly what the space's own goroutine would have got. journal/hot-spaces.md has the measurements.

const (
	maxForecasters = 6
	// maxForecastBytes bounds the memory of one run's results and heads. Later writes are resolved in their turn.
	maxForecastBytes = 32 << 20
	// stepsPerBatch is how many steps are handed to the other goroutines at once.
	stepsPerBatch = 16
)

// A forecast is the writes that a run is expected to make to one field.
type forecast struct {
	head *head
	lag  lag
	// isCut says that the run has a write to the field that cannot be resolved ahead, and so none after it can.
	isCut bool
	// mayEncode says that the head will be kept, and has been small.
	mayEncode bool
	// through is the head's position if it has had just the results that have been taken.
	through uint64
	used    int // results

	work    *forecasting
	isEnded atomic.Bool
	// owed counts the steps that goroutines have asked for. The one that raises it from 0 takes them all, and alone uses heads.
	owed  atomic.Int32
	heads []resolve.Head

	// mu guards the next three. Only the space's goroutine changes writes, and only the one that takes the steps changes the others.
	mu       sync.Mutex
	writes   []*expectedWrite
	resolved int // of the writes
	isClosed bool
	progress sync.Cond

	// These are set before it is closed.
	hasCaughtUp bool
	encoded     string // the head after the last write, if it is to be kept as bytes
	took        time.Duration
}

// An expectedWrite is one write of an edit that has one op.
type expectedWrite struct {
	body  string
	index int
	stamp lens.Stamp

	effect lens.Effect
	after  resolve.Head
}

// Forecast starts to resolve the contested writes of some edits, which are expected to follow the one that has a stamp. Each of rows has some of their bodies, joined.
// now is the time of those that have none, and rejected is as in [Space.Shortcut].
//
// The caller must call [Space.EndForecast] before it tries any other op under one of their numbers, and before the work ends.
func (s *Space) Forecast(stamp lens.Stamp, rows []string, now, rejected uint64) {
	var edit wire.Edit
	simple, work := map[fieldOf]bool{}, s.newForecasting()
	defer close(work.batches)
	for body := range bodiesIn(rows) {
		if s.source.Err() != nil {
			break
		}
		stamp.Position, stamp.Op.Seq = stamp.Position+1, stamp.Op.Seq+1
		if len(body) <= wire.MaxEditBytes && edit.Decode(body) == nil && s.mayNeedHead(edit.Ops, stamp.Version) {
			stamp.Time = cmp.Or(edit.Time, now)
			v := s.viewOf(&edit.Ops[0], &stamp, rejected)
			v.expect(work, body, simple)
		}
	}
	for _, f := range s.forecasts {
		f.mayEncode = f.head.steps+len(f.writes) >= keptHeadSteps && f.head.bytes < expansion*encodedHeadBytes
		work.add(f)
	}
	work.send()
}

func bodiesIn(rows []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, row := range rows {
			for bodies := wire.NewReader(row); bodies.More(); {
				if !yield(bodies.Text()) {
					return
				}
			}
		}
	}
}

// mayNeedHead reports whether an edit is one valid and ordinary update, which writes a slot that is not plain.
func (s *Space) mayNeedHead(ops []lens.Op, version uint32) bool {
	t := s.layout.resolver.Translator()
	isHard := func(w lens.Write) bool { return t.Slot(w.Slot) != nil && s.layout.slot(w.Slot).Kind != resolve.Plain }
	return len(ops) == 1 && resolve.IsOrdinary(&ops[0], "") && ops[0].Home == "" && ops[0].Again == nil &&
		slices.ContainsFunc(ops[0].Writes, isHard) && t.Validate(version, ops) == nil
}

// expect adds the op to a forecast, if just one of its writes seems to need a head. simple has the fields whose first write in the run
// needs none, since their later ones seldom do.
func (v *view) expect(work *forecasting, body string, simple map[fieldOf]bool) {
	n := v.find(v.op.Key)
	if !v.isInSight(n) {
		return
	}
	var last *forecast
	index := 0
	for i := range v.op.Writes {
		slot := v.layout.slot(v.op.Writes[i].Slot)
		name := fieldOf{n, slot.Field}
		if slot.Kind == resolve.Plain || slot.Kind != resolve.Delicate && simple[name] {
			continue
		}
		h := v.heads.all[name]
		if h == nil || h.forecast == nil {
			if slot.Kind != resolve.Delicate && v.isExact && v.isSimpleWrite(&v.records[n], &v.op.Writes[i], slot) {
				simple[name] = true
				continue
			}
			f := &forecast{work: work}
			f.progress.L = &f.mu
			h, f.lag = v.laggingHead(name)
			f.head, f.through, f.lag.places = h, h.through, slices.Clone(f.lag.places)
			h.forecast, v.forecasts = f, append(v.forecasts, f)
		}
		if last != nil {
			last.isCut, h.forecast.isCut = true, true
		}
		last, index = h.forecast, i
	}
	if last != nil && !last.isCut {
		last.mu.Lock()
		last.writes = append(last.writes, &expectedWrite{body: body, index: index, stamp: *v.stamp})
		last.mu.Unlock()
		work.add(last)
	}
}

// A forecasting is what the goroutines of one push share.
type forecasting struct {
	resolver *resolve.Resolver
	// Each goroutine has a copy of the tail, for its scratch memory. ownTail is that of the space's own.
	tail, ownTail tail
	bytes         atomic.Int64

	// batches has a forecast once for each of its writes, in the order of the edits, and then once more to close it. So the space's own
	// goroutine can follow close behind, and need not wait for a busy field's last write before it has another field's first.
	// The others begin while it is still reading the edits.
	batches chan []*forecast
	// Only the space's goroutine uses these.
	batch     []*forecast
	unstarted int // goroutines
}

func (s *Space) newForecasting() *forecasting {
	t := tail{chunks: slices.Clone(s.tail.chunks), sources: s.tail.sources}
	return &forecasting{
		resolver: s.layout.resolver, tail: t, ownTail: t,
		batches:   make(chan []*forecast, 2*wire.MaxPushEdits/stepsPerBatch),
		unstarted: min(maxForecasters, max(runtime.GOMAXPROCS(0)/2, 1)), // they never yield, so half of the cores stay free
	}
}

// add asks for a forecast's next step.
func (w *forecasting) add(f *forecast) {
	if w.batch = append(w.batch, f); len(w.batch) == stepsPerBatch {
		w.send()
	}
}

func (w *forecasting) send() {
	if len(w.batch) == 0 {
		return
	}
	if w.unstarted > 0 {
		w.unstarted--
		go w.run()
	}
	w.batches <- w.batch
	w.batch = make([]*forecast, 0, stepsPerBatch)
}

func (w *forecasting) run() {
	t := w.tail
	for batch := range w.batches {
		for _, f := range batch {
			f.advance(&t)
		}
	}
}

// advance has the forecast take a step. If another goroutine is taking one, it leaves this one to that.
func (f *forecast) advance(t *tail) {
	for isOwed := f.owed.Add(1) == 1; isOwed; isOwed = f.owed.Add(-1) > 0 {
		if f.isClosed {
			continue
		}
		watch := pause.StartStopwatch()
		goesOn := f.step(t)
		f.took += watch.Work(0)
		f.mu.Lock()
		if f.isClosed = !goesOn; goesOn {
			f.resolved++
		}
		f.mu.Unlock()
		f.progress.Signal()
	}
}

// await returns the write with an index once it has been resolved, or nil once it never will be.
func (f *forecast) await(index int) *expectedWrite {
	f.mu.Lock()
	defer f.mu.Unlock()
	for index >= f.resolved && !f.isClosed {
		f.progress.Wait()
	}
	if index >= f.resolved {
		return nil
	}
	return f.writes[index]
}

// step resolves the next write, and reports whether it has.
func (f *forecast) step(t *tail) (goesOn bool) {
	defer func() { _ = recover() }() // if the write is ever made, the space's own goroutine meets the same fault, and reports it
	w := f.work
	if !f.hasCaughtUp {
		f.head.catchUp(w.resolver, t, &f.lag)
		f.hasCaughtUp, f.lag, f.heads = true, lag{}, []resolve.Head{f.head.Head}
	}
	f.mu.Lock()
	left := f.writes[f.resolved:]
	f.mu.Unlock()
	if len(left) == 0 && f.resolved > 0 && f.mayEncode && f.heads[0].Size() < encodedHeadBytes {
		f.encoded = f.heads[0].Encode()
	}
	if len(left) == 0 || f.isEnded.Load() || w.bytes.Load() >= maxForecastBytes {
		return false
	}
	write, ok := left[0], false
	_ = t.edit.Decode(write.body) // it has been decoded before
	op := t.edit.Ops[0]
	op.Writes, op.Needs, op.Parents, op.Ties = op.Writes[write.index:write.index+1], lens.OpKey{}, nil, nil
	if write.effect, f.heads, ok = w.resolver.DecideOnHeads(nil, f.heads, &op, write.stamp.Of(&op, 0)); !ok {
		return false
	}
	write.after = f.heads[0]
	w.bytes.Add(int64(write.after.AddedBytes(&write.effect)))
	return true
}

// takeForecast returns the effect of the op's write to a field, and stages its head, if that has been resolved ahead.
func (v *view) takeForecast(name fieldOf) (_ lens.Effect, ok bool) {
	h := v.heads.all[name]
	if h == nil || h.forecast == nil || h.forecast.through != h.through || !v.isCurrent(name, h) {
		return lens.Effect{}, false
	}
	write := h.forecast.await(h.forecast.used)
	h.forecast.used++
	if write == nil || write.stamp != *v.stamp {
		return lens.Effect{}, false
	}
	h.forecast.through, v.staged = write.stamp.Position, append(v.staged, stagedHead{h, name, write.after})
	return write.effect, true
}

// endForecast waits until no other goroutine uses the head.
func (h *head) endForecast() {
	f := h.forecast
	if f == nil {
		return
	}
	f.isEnded.Store(true)
	f.advance(&f.work.ownTail) // its other steps may be far down the line
	f.await(len(f.writes))
	if h.forecast = nil; !f.hasCaughtUp {
		h.through, h.steps = 0, 0 // so that it is derived again, or dropped
	} else if f.encoded != "" && h.through == f.writes[len(f.writes)-1].stamp.Position {
		h.Head, h.encoded = resolve.Head{}, f.encoded
	}
}

// EndForecast throws away the results that have not been used. It returns for how long the other goroutines worked.
func (s *Space) EndForecast() (took time.Duration) {
	for _, f := range s.forecasts {
		f.isEnded.Store(true)
	}
	for _, f := range s.forecasts {
		f.head.endForecast()
		took += f.took
	}
	s.forecasts = nil
	return took
}
