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
)

// A forecast is the writes that a run is expected to make to one field.
type forecast struct {
	name   fieldOf
	head   *head
	lag    lag
	writes []expectedWrite
	// isCut says that the run has a write to the field that cannot be resolved ahead, and so none after it can.
	isCut bool
	// mayEncode says that the head will be kept, and has been small.
	mayEncode bool
	// through is the head's position if it has had just the results that have been taken.
	through uint64

	work    *forecasting
	isEnded atomic.Bool
	// owed counts the steps that goroutines have asked for. The one that raises it from 0 takes them all, and alone uses the next three.
	owed     atomic.Int32
	taken    int
	heads    []resolve.Head
	isClosed bool

	// resolved gets the first few writes. The fields after it are set before it is closed. It is nil in a batch, where all that will be
	// resolved has been, and given counts the writes that have been asked for.
	resolved    chan *expectedWrite
	given       int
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
	work := s.expectAll(stamp, editsIn(rows), now, rejected)
	for _, f := range s.forecasts {
		f.resolved = make(chan *expectedWrite, len(f.writes))
		f.mayEncode = f.head.steps+len(f.writes) >= keptHeadSteps && f.head.bytes < expansion*encodedHeadBytes
	}
	work.tail = tail{links: s.tail.links, chunks: slices.Clone(s.tail.chunks), sources: s.tail.sources}
	work.ownTail = work.tail
	for range min(maxForecasters, max(runtime.GOMAXPROCS(0)/2, 1), len(s.forecasts)) { // they never yield, so half of the cores stay free
		go work.run()
	}
}

// expectAll makes the forecasts of some edits, but resolves nothing yet.
func (s *Space) expectAll(stamp lens.Stamp, edits iter.Seq2[string, *wire.Edit], now, rejected uint64) *forecasting {
	simple, work := map[fieldOf]bool{}, &forecasting{resolver: s.layout.resolver, maxBytes: maxForecastBytes}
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
	return work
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
			h.forecast, v.forecasts, work.steps = f, append(v.forecasts, f), append(work.steps, f)
		}
		if last != nil {
			last.isCut, h.forecast.isCut = true, true
		}
		last, index = h.forecast, i
	}
	if last != nil && !last.isCut {
		last.writes = append(last.writes, expectedWrite{body: body, index: index, stamp: *v.stamp})
		if len(last.writes) > 1 {
			work.steps = append(work.steps, last)
		}
	}
}

// A forecasting is what the goroutines of one push share.
type forecasting struct {
	resolver *resolve.Resolver
	// Each goroutine has a copy of the tail, for its scratch memory. ownTail is that of the space's own.
	tail, ownTail tail
	// steps has a forecast once for each of its writes, and at least once, in the order of the edits. So the space's own goroutine
	// can follow close behind, and need not wait for a busy field's last write before it has another field's first.
	steps        []*forecast
	begun, bytes atomic.Int64
	maxBytes     int64
}

func (w *forecasting) run() {
	t := w.tail
	for i := w.begun.Add(1) - 1; i < int64(len(w.steps)); i = w.begun.Add(1) - 1 {
		w.steps[i].advance(&t)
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
		if f.took += watch.Work(0); !goesOn {
			f.isClosed = true
			close(f.resolved)
		}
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
	if f.taken == len(f.writes) || f.isEnded.Load() || w.bytes.Load() >= w.maxBytes {
		return false
	}
	write, ok := &f.writes[f.taken], false
	_ = t.edit.Decode(write.body) // it has been decoded before
	op := t.edit.Ops[0]
	op.Writes, op.Needs, op.Parents, op.Ties = op.Writes[write.index:write.index+1], lens.OpKey{}, nil, nil
	if write.effect, f.heads, ok = w.resolver.DecideOnHeads(nil, f.heads, &op, write.stamp.Of(&op, 0)); !ok {
		return false
	}
	write.after = f.heads[0]
	w.bytes.Add(int64(write.after.AddedBytes(&write.effect)))
	if f.resolved != nil {
		f.resolved <- write
	}
	if f.taken++; f.taken < len(f.writes) {
		return true
	} else if f.mayEncode && write.after.Size() < encodedHeadBytes {
		f.encoded = write.after.Encode()
	}
	return false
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
	if f.resolved != nil {
		return <-f.resolved
	} else if f.given == f.taken {
		return nil
	}
	f.given++
	return &f.writes[f.given-1]
}

// endForecast waits until no other goroutine uses the head.
func (h *head) endForecast() {
	f := h.forecast
	if f == nil {
		return
	}
	if f.resolved != nil {
		f.isEnded.Store(true)
		f.advance(&f.work.ownTail) // its other steps may be far down the line
		for range f.resolved {
		}
	}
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
