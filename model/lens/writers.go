package lens

import (
	"encoding/binary"
	"slices"
	"strings"
)

// Writers says which of the devices' ops a record holds. A copy that has moved or has been downloaded comes whole, so this is how a
// device knows whether to show an op that has no verdict.
//
// A writer's edits are decided in order, so the last one stands for them all. A repeated op may come at any time, and is listed by itself.
// Each entry is three varints, and the latest comes first: a writer, a number, and 0 or else a repeated op's index plus 1.
//
// An entry that ends with [endOfEpoch] has an epoch and a position instead. It keeps what the stamps of the record's cells said of that
// epoch, since a second restore can bring back an op that its device is sending again. See [Record.HoldsThrough].
type Writers string

// MaxWriters is how many entries a record keeps.
const MaxWriters = 1024

// endOfEpoch is more than any op's index plus 1, so a reader that does not know such an entry takes it for no op.
const endOfEpoch = MaxOps + 1

type writerEntry struct{ writer, seq, repeated uint64 }

// next returns the first entry and the rest. Bytes that make no entry end the list.
func (w Writers) next() (writerEntry, Writers) {
	var numbers [3]uint64
	for i := range numbers {
		n, size := binary.Uvarint([]byte(w[:min(len(w), binary.MaxVarintLen64)]))
		if size <= 0 {
			return writerEntry{}, ""
		}
		numbers[i], w = n, w[size:]
	}
	return writerEntry{numbers[0], numbers[1], numbers[2]}, w
}

func (e writerEntry) appendTo(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, e.writer), e.seq), e.repeated)
}

// after returns the list once an op has been installed. The other writers' edits that it names were before it in its device's queue.
func (w Writers) after(op *Op, key OpKey) Writers {
	if len(op.Seen.Mine) > 0 {
		w = w.withEdits(op.Seen.Mine)
	}
	return w.with(key, op.Again != nil)
}

// withEdits puts some edits at the front. It takes one pass, since an op may name any number of them.
func (w Writers) withEdits(edits []Numbered) Writers {
	var entries []writerEntry
	places := map[uint64]int{}
	add := func(e writerEntry) {
		if i, isListed := places[e.writer]; e.repeated != 0 {
			entries = append(entries, e)
		} else if isListed {
			entries[i].seq = max(entries[i].seq, e.seq)
		} else {
			places[e.writer], entries = len(entries), append(entries, e)
		}
	}
	for _, edit := range edits {
		add(writerEntry{writer: edit.Writer, seq: edit.Seq})
	}
	for e := (writerEntry{}); w != ""; {
		e, w = w.next()
		add(e)
	}
	var b []byte
	for _, e := range entries[:min(len(entries), MaxWriters)] {
		b = e.appendTo(b)
	}
	return Writers(b)
}

func (w Writers) with(key OpKey, isRepeat bool) Writers {
	added, before, after := writerEntry{writer: key.Writer, seq: key.Seq}, w, Writers("")
	if isRepeat {
		added.repeated = uint64(key.Index) + 1
	}
	for count, rest := 1, w; rest != ""; count++ {
		e, next := rest.next()
		if e == added || !isRepeat && e.repeated == 0 && e.writer == added.writer {
			added.seq, before, after = max(added.seq, e.seq), w[:len(w)-len(rest)], next
			break
		} else if count == MaxWriters {
			before = w[:len(w)-len(rest)]
			break
		}
		rest = next
	}
	head := added.appendTo(make([]byte, 0, 3*binary.MaxVarintLen64))
	var b strings.Builder
	b.Grow(len(head) + len(before) + len(after))
	b.Write(head)
	b.WriteString(string(before))
	b.WriteString(string(after))
	return Writers(b.String())
}

// noteEarlierEpochs comes before a step of an epoch. If that is the record's first there, it lists how far the cells go in each other.
func (r *Record) noteEarlierEpochs(epoch uint64) {
	if epoch == 0 {
		return
	}
	for i := len(r.Cells) - 1; i >= 0; i-- {
		if r.Cells[i].Epoch == epoch {
			return
		}
	}
	for i := range r.Cells {
		c := &r.Cells[i]
		isLater := func(other Cell) bool { return other.Epoch == c.Epoch && other.Position > c.Position }
		if c.Epoch != 0 && !r.Writers.reaches(c.Epoch, c.Position) && !slices.ContainsFunc(r.Cells[i+1:], isLater) {
			r.Writers = r.Writers.with(OpKey{Writer: c.Epoch, Seq: c.Position, Index: endOfEpoch - 1}, true)
		}
	}
}

func (w Writers) reaches(epoch, position uint64) bool {
	return w.has(func(e writerEntry) bool { return e.repeated == endOfEpoch && e.writer == epoch && e.seq >= position })
}

// HoldsThrough reports whether the record has been written in an epoch at or after a position, and so holds all that came before.
func (r *Record) HoldsThrough(at Cursor) bool {
	return slices.ContainsFunc(r.Cells, func(c Cell) bool { return c.Epoch == at.Epoch && c.Position >= at.Position }) ||
		r.Writers.reaches(at.Epoch, at.Position)
}

// HasRepeated reports whether the record holds an op as a retry, from an admin, or from after a restore.
func (w Writers) HasRepeated(key OpKey) bool {
	return w.has(func(e writerEntry) bool { return e == writerEntry{key.Writer, key.Seq, uint64(key.Index) + 1} })
}

// HasPassed reports whether the record has whatever effect an edit had on it, since it holds that or a later one of its writer.
func (w Writers) HasPassed(edit Numbered) bool {
	return w.has(func(e writerEntry) bool { return e.writer == edit.Writer && e.repeated == 0 && e.seq >= edit.Seq })
}

// IsFull reports whether the record may hold edits that it no longer lists.
func (w Writers) IsFull() bool {
	count := 0
	return len(w) >= 3*MaxWriters && w.has(func(writerEntry) bool {
		count++
		return count == MaxWriters
	})
}

func (w Writers) has(test func(writerEntry) bool) bool {
	for e := (writerEntry{}); w != ""; {
		if e, w = w.next(); test(e) {
			return true
		}
	}
	return false
}
