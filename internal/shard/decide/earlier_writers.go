package decide

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// earlierWriters are those that had receipts when the memo was made. It finds the subjects that an earlier release has not noted as
// users of their devices. This leader notes its own, so of later writers it needs only the numbers.
type earlierWriters struct {
	subjects []string
	writers  []earlierWriter // in order
	later    map[uint64]struct{}
	bytes    int
}

type earlierWriter struct {
	writer  uint64
	subject int // an index in subjects
}

func (a earlierWriter) compare(b earlierWriter) int { return cmp.Compare(a.writer, b.writer) }

// Bytes implements [lead.Sized].
func (x *earlierWriters) Bytes() int {
	return x.bytes + 16*(cap(x.writers)+cap(x.subjects)+len(x.later))
}

// has reports whether any subject has receipts for a writer, an earlier one or a later.
func (x *earlierWriters) has(writer uint64) bool {
	_, isEarlier := slices.BinarySearchFunc(x.writers, earlierWriter{writer: writer}, earlierWriter.compare)
	_, isLater := x.later[writer]
	return isEarlier || isLater
}

func (x *earlierWriters) add(writer uint64) { x.later[writer] = struct{}{} }

func (w *work) readEarlierWriters() *earlierWriters {
	x := &earlierWriters{later: map[uint64]struct{}{}}
	for row := range w.tx.Rows(WriterRows, "", "") {
		w.core.Yield()
		key := wire.NewReader(row)
		if subject := key.Text(); len(x.subjects) == 0 || x.subjects[len(x.subjects)-1] != subject {
			x.subjects, x.bytes = append(x.subjects, subject), x.bytes+len(row)
		}
		x.writers = append(x.writers, earlierWriter{key.Uint(), len(x.subjects) - 1})
	}
	slices.SortFunc(x.writers, earlierWriter.compare)
	return x
}

// earlierSubjects returns those under which the run's writer is among the [earlierWriters].
func (w *work) earlierSubjects() (subjects []string) {
	x := lead.Memo(w.tx, w.readEarlierWriters)
	i, _ := slices.BinarySearchFunc(x.writers, earlierWriter{writer: w.run.Writer}, earlierWriter.compare)
	for ; i < len(x.writers) && x.writers[i].writer == w.run.Writer; i++ {
		subjects = append(subjects, x.subjects[x.writers[i].subject])
	}
	return subjects
}
