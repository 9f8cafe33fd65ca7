package space

import (
	"iter"
	"slices"
	"sort"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// history returns the whole log that is kept, unopened.
func (v *View) history() []stretch {
	if v.whole == nil {
		v.whole = append(v.sealedStretches(v.floor, v.folded), v.stretches()...)
	}
	return v.whole
}

// historyAfter returns those of the stretches that end after a position.
func (v *View) historyAfter(position uint64) []stretch {
	all := v.history()
	return all[sort.Search(len(all), func(i int) bool { return all[i].last > position }):]
}

// stopsBytes is room to note where a few thousand replays have stopped.
const stopsBytes = 1 << 20

// A replayed is a record as it was at some position.
type replayed struct {
	position uint64
	record   *lens.Record
}

// Replay returns a record as it was at a position, given what it was at an earlier one. It opens only
// the entries that touch the record.
//
// It also remembers the result. A reader that pages through the log asks about the same records at
// later and later positions, and so has each op replayed once, and not once for every page.
//
// Once late reports true it gives up, and returns nil. It has then made some progress, from which the same call will go on.
// If that call finds that the cache has dropped the progress, its view gives up no replay, or the reader might ask for ever.
func (v *View) Replay(record wire.Key, then *lens.Record, from, to uint64, late func() bool) *lens.Record {
	name := v.cacheKey(cacheKey{record: record, replayed: true})
	unfinished := name // apart from the other, which a reader at another position would replace
	unfinished.position = to
	for _, name := range []cacheKey{name, unfinished} {
		if last, ok := v.reader.machine.store.unpacked.get(name).(replayed); ok && from <= last.position && last.position <= to {
			then, from = last.record, last.position
		}
	}
	stops := v.reader.machine.store.stops
	if stopped, ok := stops.take(unfinished).(uint64); ok && from < stopped {
		v.mustFinish = true
	}
	then, mark, stretches, reached := then.Clone(), fingerprint(record), v.historyAfter(from), from
	for i := range stretches {
		s := &stretches[i]
		for _, t := range v.touchesIn(s, record, mark) {
			position := t.from.Position
			if position <= from || position > to {
				continue
			} else if from < reached && reached < position && !v.mustFinish && late() {
				v.keepReplayed(unfinished, then, reached)
				stops.put(&cacheItem{name: unfinished.clone(), value: reached})
				return nil
			}
			if reached = position; v.reader.mayReplay(t) {
				v.reader.translator.Update(then, &t.op, t.index, t.from)
			}
		}
		if s.last >= to {
			break
		}
	}
	v.keepReplayed(name, then, to)
	return then
}

// keepReplayed keeps a copy that is made through its encoding, and so pins none of the entries that its cells came from.
func (v *View) keepReplayed(name cacheKey, record *lens.Record, position uint64) {
	body, own := wire.Freeze(wire.AppendRecord(nil, record)), new(lens.Record)
	v.reader.fail(wire.DecodeRecord(body, own))
	v.keep(name, replayed{position, own}, len(body)+len(own.Cells)*int(unsafe.Sizeof(lens.Cell{})))
}

// LogAbout is [View.Log], but passes over most of the changes that touch none of some records.
func (v *View) LogAbout(after uint64, records []wire.Key) iter.Seq[*wire.Change] {
	marks := make([]uint32, len(records))
	for i, record := range records {
		marks[i] = fingerprint(record)
	}
	return func(yield func(*wire.Change) bool) {
		for _, s := range v.historyAfter(after) {
			if s.filter == nil || slices.ContainsFunc(marks, s.filter.mayHave) {
				for change := range v.Log(after) {
					if !yield(change) {
						return
					} else if change.Last() >= s.last {
						break
					}
				}
			}
			after = s.last
		}
	}
}
