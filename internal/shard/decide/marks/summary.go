package marks

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// summaries has what the rules read of each record that they have judged, so that its next edit need not read it.
type summaries struct {
	book *rules.Book // nil until one is needed
	// bytes has each summary as a string. A place in it is 1 more than an offset. The bytes never change once they are written.
	bytes []byte
}

// Summary returns what [rules.Book.Summarize] would for a record. The book must be that of the space's catalog.
func (s *Space) Summary(book *rules.Book, key lens.Key) rules.Summary {
	s.summaries.book = book
	n := s.find(key)
	if s.records[n].summary == 0 {
		s.summarize(n, s.Cells(key))
	}
	return s.summaries.at(s.records[n].summary)
}

// summarize keeps the summary of a record that has these cells, if it has one.
func (s *Space) summarize(n uint32, record *lens.Record) {
	if s.summaries.book == nil {
		return
	}
	if summary := s.summaries.book.Summarize(s.keyOf(n), record); summary != "" {
		s.records[n].summary, s.records[n].summaryRoom = s.summaries.add(summary), int32(rules.MaxSummarizedBytes-valueBytes(record.Cells))
	}
}

func valueBytes(cells []lens.Cell) (bytes int) {
	for i := range cells {
		bytes += len(cells[i].Value)
	}
	return bytes
}

func (all *summaries) add(summary rules.Summary) (place uint32) {
	if summary == "" {
		return 0
	}
	place = uint32(len(all.bytes) + 1)
	all.bytes = wire.AppendString(all.bytes, string(summary))
	return place
}

func (all *summaries) at(place uint32) rules.Summary {
	if place == 0 {
		return ""
	}
	r := wire.NewReader(wire.Freeze(all.bytes[place-1:]))
	return rules.Summary(r.Text())
}

// advanceSummary brings a record's summary up to date with a step, or else drops it.
func (s *Space) advanceSummary(r *record, step *lens.Step) {
	if r.summary == 0 {
		return
	}
	all, cells := &s.summaries, step.AppendCells(s.scratch.cells[:0])
	s.scratch.cells = cells
	r.summaryRoom -= int32(min(valueBytes(cells), rules.MaxSummarizedBytes+1))
	isUpdate := resolve.IsOrdinary(step.Op, "") && (step.Effect == nil || step.Effect.Kind == lens.Resolve)
	switch {
	case !isUpdate || r.summaryRoom < 0:
		r.summary = 0
	case all.isOutdatedBy(r.table, cells):
		r.summary = all.add(all.book.Advance(r.table, all.at(r.summary), cells))
	}
}

func (all *summaries) isOutdatedBy(table schema.Slot, cells []lens.Cell) bool {
	for i := range cells {
		if all.book.Outdates(table, &cells[i]) {
			return true
		}
	}
	return false
}

// compactSummaries frees the bytes of those that have been dropped.
func (s *Space) compactSummaries() {
	old := s.summaries
	s.summaries.bytes = nil
	for i := range s.records {
		if r := &s.records[i]; r.summary != 0 {
			r.summary = s.summaries.add(old.at(r.summary))
		}
	}
}
