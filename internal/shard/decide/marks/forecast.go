package marks

import (
	"cmp"
	"iter"
	"runtime"
	"slices"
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
	// The other goroutines are given stepsPerLot steps at a time, as those are found. At most maxLots wait for them.
	stepsPerLot, maxLots = 16, 1024
)

// A forecast is the writes that a run is expected to make to one field. It takes a step for each, and then one that closes it.
type forecast struct {
	name fieldOf
	head *head
	lag  lag
	// Its writes are a list of count, from first to last.
	first, last *expectedWrite
	count       int
	// isCut says that the run has a write to the field that cannot be resolved ahead, and so none after it can.
	isCut bool
	// mayEncode says that the head will be kept, and has been small. It is set before the step that closes the forecast.
	mayEncode bool
	// through is the head's position if it has had just the results that have been given, and given is the last of those.
	through uint64
	given   *expectedWrite

	work    *forecasting
	isEnded atomic.Bool
	// owed counts the steps that goroutines have asked for. The one that raises it from 0 takes them all, and alone uses the next two.
	owed  atomic.Int32
	taken *expectedWrite // the last that has been resolved
	heads []resolve.Head

	// isClosed says that no more will be resolved. The fields after it are set before it.
	isClosed    atomic.Bool
	hasCaughtUp bool
	encoded     string // the head after the last write, if it is to be kept as bytes
	took        time.Duration
}

// An expectedWrite is one write of an edit that has one op.
type expectedWrite struct {
	body  string
	index int
	stamp lens.Stamp
	next  *expectedWrite // it is set before the step for that write is asked for

	effect     lens.Effect
	after      resolve.Head
	isResolved atomic.Bool
}

// after returns the link to the write that follows one, or to the first if that is nil.
func (f *forecast) after(write *expectedWrite) **expectedWrite {
	if write == nil {
		return &f.first
	}
	return &write.next
}

// Forecast starts to resolve the contested writes of some edits, which are expected to follow the one that has a stamp. Each of rows has some of their bodies, joined.
// now is the time of those that have none, and rejected is as in [Space.Shortcut].
//
// The caller must call [Space.EndForecast] before it tries any other op under one of their numbers, and before the work ends.
func (s *Space) Forecast(stamp lens.Stamp, rows []string, now, rejected uint64) {
	work := &forecasting{resolver: s.layout.resolver, maxBytes: maxForecastBytes, lots: make(chan []*forecast, maxLots), wake: make(chan struct{}, 1)}
	work.tail = tail{links: s.tail.links, chunks: slices.Clone(s.tail.chunks), sources: s.tail.sources}
	work.ownTail = work.tail
	defer close(work.lots)
	s.expectAll(work, stamp, editsIn(rows), now, rejected)
	for _, f := range s.forecasts {
		f.mayEncode = f.head.steps+f.count >= keptHeadSteps && f.head.bytes < expansion*encodedHeadBytes
		work.ask(f)
	}
	work.handOver()
}

// expectAll makes the forecasts of some edits.
func (s *Space) expectAll(work *forecasting, stamp lens.Stamp, edits iter.Seq2[string, *wire.Edit], now, rejected uint64) {
	simple := map[fieldOf]bool{}
	for body, edit := range edits {
		if s.source.Err() != nil {
			break
		}
		stamp.Position, stamp.Op.Seq = stamp.Position+1, stamp.Op.Seq+1
		if s.mayNeedHead(edit.Ops, stamp.Version) {
			stamp.Time = cmp.Or(edit.Time, now)
			v := s.viewOf(&edit.Ops[0], &stamp, rejected)
			v.expect(work, body, simple)
		}
	}
}

// editsIn ranges over some bodies, each with its edit. That has no ops if it cannot be read, and is valid until the next.
func editsIn(rows []string) iter.Seq2[string, *wire.Edit] {
	return func(yield func(string, *wire.Edit) bool) {
		var edit wire.Edit
		for _, row := range rows {
			for bodies := wire.NewReader(row); bodies.More(); {
				body := bodies.Text()
				if len(body) > wire.MaxEditBytes || edit.Decode(body) != nil {
					edit.Ops = edit.Ops[:0]
				}
				if !yield(body, &edit) {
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
		if slot.Kind == resolve.Plain || slot.mayBeCorrected || slot.Kind != resolve.Delicate && simple[name] {
			continue
		}
		h := v.heads.all[name]
		if h == nil || h.forecast == nil {
			if slot.Kind != resolve.Delicate && v.isExact && v.isSimpleWrite(&v.records[n], &v.op.Writes[i], slot) {
				simple[name] = true
				continue
			}
			f := &forecast{name: name, work: work}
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
		write := &expectedWrite{body: body, index: index, stamp: *v.stamp}
		*last.after(last.last), last.last, last.count = write, write, last.count+1
		work.ask(last)
	}
}

// A forecasting is what the goroutines of one push share.
type forecasting struct {
	resolver *resolve.Resolver
	// Each goroutine has a copy of the tail, for its scratch memory. ownTail is that of the space's own.
	tail, ownTail tail
	// lots has the steps in the order of the edits. So the space's own goroutine can follow close behind, and need not wait for a busy
	// field's last write before it has another field's first. It is nil in a batch. lot is the next, and helpers counts the goroutines.
	lots    chan []*forecast
	lot     []*forecast
	helpers int
	// wake is sent to after a step of the forecast that the space's own goroutine awaits.
	awaited atomic.Pointer[forecast]
	wake    chan struct{}

	bytes    atomic.Int64
	maxBytes int64
}

// ask has some other goroutine take a forecast's next step. They begin while the later edits are still being looked at.
func (w *forecasting) ask(f *forecast) {
	if w.lots == nil {
		return
	} else if w.lot == nil {
		w.lot = make([]*forecast, 0, stepsPerLot)
	}
	if w.lot = append(w.lot, f); len(w.lot) == stepsPerLot {
		w.handOver()
	}
}

func (w *forecasting) handOver() {
	if len(w.lot) == 0 {
		return
	} else if w.helpers < min(maxForecasters, max(runtime.GOMAXPROCS(0)/2, 1)) { // they never yield, so half of the cores stay free
		w.helpers++
		go w.run()
	}
	w.lots <- w.lot
	w.lot = nil
}

func (w *forecasting) run() {
	t := w.tail
	for lot := range w.lots {
		for _, f := range lot {
			f.advance(&t)
		}
	}
}

// advance has the forecast take a step. If another goroutine is taking one, it leaves this one to that.
func (f *forecast) advance(t *tail) {
	for isOwed := f.owed.Add(1) == 1; isOwed; isOwed = f.owed.Add(-1) > 0 {
		if f.isClosed.Load() {
			continue
		}
		watch := pause.StartStopwatch()
		goesOn := f.step(t)
		f.took += watch.Work(0)
		if f.isClosed.Store(!goesOn); f.work.awaited.Load() == f {
			select {
			case f.work.wake <- struct{}{}:
			default:
			}
		}
	}
}

// await returns once a write has been resolved, or the forecast is closed. The write may be nil.
func (f *forecast) await(write *expectedWrite) {
	isDone := func() bool { return write != nil && write.isResolved.Load() || f.isClosed.Load() }
	if isDone() {
		return
	}
	defer f.work.awaited.Store(nil)
	for f.work.awaited.Store(f); !isDone(); {
		<-f.work.wake
	}
}

// step resolves the next write, and reports whether another may follow.
func (f *forecast) step(t *tail) (goesOn bool) {
	defer func() { _ = recover() }() // if the write is ever made, the space's own goroutine meets the same fault, and reports it
	w := f.work
	if !f.hasCaughtUp {
		f.head.catchUp(w.resolver, t, &f.lag)
		f.hasCaughtUp, f.lag, f.heads = true, lag{}, []resolve.Head{f.head.Head}
	}
	write, ok := *f.after(f.taken), false
	if write == nil && f.mayEncode && f.taken != nil && f.taken.after.Size() < encodedHeadBytes {
		f.encoded = f.taken.after.Encode()
	}
	if write == nil || f.isEnded.Load() || w.bytes.Load() >= w.maxBytes {
		return false
	}
	_ = t.edit.Decode(write.body) // it has been decoded before
	op := t.edit.Ops[0]
	op.Writes, op.Needs, op.Parents, op.Ties = op.Writes[write.index:write.index+1], lens.OpKey{}, nil, nil
	if write.effect, f.heads, ok = w.resolver.DecideOnHeads(nil, f.heads, &op, write.stamp.Of(&op, 0), nil); !ok {
		return false
	}
	write.after = f.heads[0]
	w.bytes.Add(int64(write.after.AddedBytes(&write.effect)))
	write.isResolved.Store(true)
	f.taken = write
	return true
}

// takeForecast returns the effect of the op's write to a field, and stages its head, if that has been resolved ahead.
func (v *view) takeForecast(name fieldOf) (_ lens.Effect, ok bool) {
	h := v.heads.all[name]
	if h == nil || h.forecast == nil || h.forecast.through != h.through || !v.isCurrent(name, h) {
		return lens.Effect{}, false
	}
	write := h.forecast.next()
	if write == nil || write.stamp != *v.stamp {
		return lens.Effect{}, false
	}
	h.forecast.through, v.staged = write.stamp.Position, append(v.staged, stagedHead{h, name, write.after})
	return write.effect, true
}

// next returns the next write that has been resolved, or nil if there will be no more.
func (f *forecast) next() *expectedWrite {
	write := *f.after(f.given)
	if write == nil {
		return nil
	} else if f.await(write); !write.isResolved.Load() {
		return nil
	}
	f.given = write
	return write
}

// endForecast waits until no other goroutine uses the head.
func (h *head) endForecast() {
	f := h.forecast
	if f == nil {
		return
	}
	if !f.isClosed.Load() {
		f.isEnded.Store(true)
		f.advance(&f.work.ownTail) // its other steps may be far down the line
		f.await(nil)
	}
	if h.forecast = nil; !f.hasCaughtUp {
		h.through, h.steps = 0, 0 // so that it is derived again, or dropped
	} else if f.encoded != "" && h.through == f.last.stamp.Position {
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
