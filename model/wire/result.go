package wire

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A Result is the leader's decision on one edit of a [Change]. An edit that has none is applied as it was written.
type Result struct {
	// Index is the edit's place in its change.
	Index int
	// Code is set if the edit was rejected. It then has no effects, and its body need not even be sound.
	Code lens.Code
	// Effects are in order of op.
	Effects []lens.Effect
}

// A ResultWriter collects the results of a change, in order of index. Its zero value is empty.
type ResultWriter struct {
	// NewRest, unless it is nil, is asked for each change whose results other goroutines pack. Those call its function
	// between the pieces of a long result, so that other work can go first.
	NewRest func() (rest func())

	b    []byte
	next int
	// stream is nil until the results are long.
	stream *packStream
}

// Add appends a result. It keeps nothing of it.
func (w *ResultWriter) Add(result *Result) {
	if len(w.b) >= streamedBytes && cap(w.b)-len(w.b) < len(w.b)/4 { // append alone would copy long results five times over
		w.grow()
	}
	w.b = AppendList(AppendString(AppendUint(w.b, result.Index-w.next), result.Code), result.Effects, AppendEffect)
	if w.next = result.Index + 1; len(w.b) >= streamedBytes {
		if w.stream == nil {
			w.stream = newPackStream(w.NewRest)
		}
		w.stream.extend(w.b)
	}
}

// Buffers returns an empty writer that uses the memory of this one, unless that is large.
func (w *ResultWriter) Buffers() ResultWriter {
	const maxKeptBytes = 256 << 10
	if cap(w.b) > maxKeptBytes || w.stream != nil {
		return ResultWriter{}
	}
	return ResultWriter{b: w.b[:0]}
}

// longResults has the memory of long results that have been packed, unless it was over maxLongResultBytes.
var longResults sync.Pool

const maxLongResultBytes = 4 << 20

func (w *ResultWriter) grow() {
	if spare, _ := longResults.Get().(*[]byte); spare != nil && cap(*spare) >= 2*len(w.b) {
		w.b = append(*spare, w.b...)
	} else {
		w.b = slices.Grow(w.b, 2*len(w.b))
	}
}

// Len returns how many bytes the results take unpacked.
func (w *ResultWriter) Len() int { return len(w.b) }

// minPackedResultBytes is the least for which packing repays its time.
const minPackedResultBytes = 512

// Take returns the results for [Change.Results], and empties the writer.
func (w *ResultWriter) Take() Packed {
	results := Packed{Size: len(w.b), Data: Freeze(w.b)}
	if w.stream != nil {
		results, w.stream = w.stream.finish(results.Data), nil
	} else if len(w.b) >= minPackedResultBytes {
		results = PackToKeep(results.Data)
	}
	if results.Codec == Plain {
		results.Data = string(w.b)
	}
	w.b, w.next = w.b[:0], 0
	return results
}

// IsLong reports whether other goroutines have begun to pack the results, so that [ResultWriter.Take] would wait for those.
func (w *ResultWriter) IsLong() bool { return w.stream != nil }

// A Packing is results that are still being packed.
type Packing struct {
	// Size is that of the unpacked results.
	Size int
	// Done is sent them once.
	Done <-chan Packed
}

// TakeSoon is [ResultWriter.Take], but does not wait.
func (w *ResultWriter) TakeSoon() Packing {
	taken, done := *w, make(chan Packed, 1)
	packing := Packing{w.Len(), done}
	*w = ResultWriter{NewRest: w.NewRest}
	go func() {
		done <- taken.Take()
		if cap(taken.b) <= maxLongResultBytes {
			longResults.Put(&taken.b)
		}
	}()
	return packing
}

// PackResults returns some results for [Change.Results].
func PackResults(results ...Result) Packed {
	var w ResultWriter
	for i := range results {
		w.Add(&results[i])
	}
	return w.Take()
}

// A resultReader reads what a [ResultWriter] wrote.
type resultReader struct {
	Reader
	next int // the index of the next result, or noResult
}

const noResult = -1

func (r *resultReader) open(results Packed, arena *Arena) error {
	data, err := results.UnpackIn(arena, MaxUnpackedBytes)
	r.Reader, r.next = NewReader(data), noResult
	r.advance()
	return cmp.Or(err, r.Err())
}

func (r *resultReader) advance() {
	if r.More() {
		r.next += 1 + int(r.Uint32())
	} else {
		r.next = noResult
	}
}

// read replaces result with the next one, reusing the memory of its effects.
func (r *resultReader) read(result *Result) error {
	*result = Result{Index: r.next, Code: lens.Code(r.Text()), Effects: result.Effects[:0]}
	for n := r.Count(); n > 0 && !r.failed; n-- {
		result.Effects = appendRead(result.Effects, &r.Reader, ReadEffect)
	}
	r.advance()
	return r.Err()
}

// The fields of an effect's details.
const (
	effectRecord tag = iota + 1
	effectOmitted
	effectOverwrote
	effectCells
	effectOpened
	effectClosed
	effectWhole
	effectWholeConflict
	effectSpace
	effectNotice
)

// AppendEffect appends one effect.
func AppendEffect(e *lens.Effect, b []byte) []byte {
	b, start := begin(AppendUint(AppendUint(b, e.Kind), e.Op))
	if e.Record != (lens.Address{}) {
		b = appendField(b, effectRecord, &e.Record, AppendAddress)
	}
	if len(e.Omitted) > 0 {
		b = appendField(b, effectOmitted, &e.Omitted, appendSlots)
	}
	if len(e.Overwrote) > 0 {
		b = appendField(b, effectOverwrote, &e.Overwrote, appendSlots)
	}
	if len(e.Cells) > 0 {
		b = appendField(b, effectCells, &e.Cells, func(cells *[]lens.Cell, b []byte) []byte { return AppendCells(b, *cells) })
	}
	if b = appendFields(appendFields(b, effectOpened, e.Opened, AppendConflict), effectClosed, e.Closed, AppendConflictID); e.Whole != nil {
		b = appendField(b, effectWhole, e.Whole, func(r *lens.Record, b []byte) []byte { return AppendRecord(b, r) })
		b = appendFields(b, effectWholeConflict, e.Whole.Conflicts, AppendConflict)
	}
	return end(append(appendFields(appendTextField(b, effectSpace, e.Space), effectNotice, e.Notices, AppendConflict), e.Extra...), start)
}

// ReadEffect reads what [AppendEffect] wrote.
func ReadEffect(e *lens.Effect, r *Reader) {
	*e = lens.Effect{Kind: lens.EffectKind(readKind(r)), Op: int(r.Uint32())}
	e.Extra = readDetails(r, r.Text(), func(t tag, r *Reader) bool {
		switch t {
		case effectRecord:
			e.Record = ReadAddress(r)
		case effectOmitted:
			e.Omitted = readSlots(r)
		case effectOverwrote:
			e.Overwrote = readSlots(r)
		case effectCells:
			e.Cells = ReadCells(r, nil)
		case effectOpened:
			e.Opened = appendRead(e.Opened, r, ReadConflict)
		case effectClosed:
			e.Closed = append(e.Closed, ReadConflictID(r))
		case effectWhole:
			if e.Whole = new(lens.Record); DecodeRecord(r.Rest(), e.Whole) != nil {
				r.Fail()
			}
		case effectWholeConflict:
			if e.Whole == nil {
				r.Fail()
			} else {
				e.Whole.Conflicts = appendRead(e.Whole.Conflicts, r, ReadConflict)
			}
		case effectNotice:
			e.Notices = appendRead(e.Notices, r, ReadConflict)
		case effectSpace:
			e.Space = r.Rest()
		default:
			return false
		}
		return true
	})
	if e.Kind == lens.Put && e.Whole == nil {
		r.Fail()
	}
}
