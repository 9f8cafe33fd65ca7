package query

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Source is a space as it is on show.
type Source interface {
	lens.Space
	// Stored returns what ranges in order over a stored index, given a prefix and a least key. It returns nil if there is no such index.
	Stored(*Index) func(prefix, from string) iter.Seq2[string, string]
	// Unindexed ranges over the records of a table about which a stored index may be wrong.
	Unindexed(table schema.Slot) iter.Seq[string]
}

// maxSupplements is how many supplements a reader keeps.
const maxSupplements = 32

// A Reader runs plans in one space. It keeps the rows that stored indexes lack, so it must be told of every change. Its zero value is ready.
type Reader struct{ supplements map[string]*supplement }

// A supplement has the rows that replace those of a stored index, or all the rows if there is none.
type supplement struct {
	table   schema.Slot
	isWhole bool
	rows    map[string]row  // by id
	stale   map[string]bool // the ids whose rows must be made again
}

// Changed says that a record may show differently.
func (r *Reader) Changed(key lens.Key) {
	for _, s := range r.supplements {
		if s.table == key.Table {
			s.stale[key.ID] = true
		}
	}
}

// Forget says that any record may, or that the stored indexes have changed.
func (r *Reader) Forget() { r.supplements = nil }

func (r *Reader) supplement(x *Index, src Source, isWhole bool) map[string]row {
	s := r.supplements[x.text]
	if s == nil || s.isWhole != isWhole {
		s = &supplement{x.Table(), isWhole, map[string]row{}, map[string]bool{}}
		if isWhole {
			for id, record := range src.Scan(s.table, "") {
				s.set(x, id, record)
			}
		} else {
			s.stale = lens.SetOf(slices.Collect(src.Unindexed(s.table)))
		}
		if r.supplements == nil || len(r.supplements) >= maxSupplements {
			r.supplements = map[string]*supplement{}
		}
		r.supplements[x.text] = s
	}
	for id := range s.stale {
		s.set(x, id, src.Record(s.table, id))
	}
	s.stale = map[string]bool{}
	return s.rows
}

func (s *supplement) set(x *Index, id string, r *lens.Record) {
	key, value := x.Entry(id, r)
	s.rows[id] = row{key, value}
}

// rows ranges in order over the rows of a plan's stretch of its index.
func (r *Reader) rows(p *Plan, src Source) iter.Seq[row] {
	var own []row
	var replaced map[string]row
	var stored iter.Seq2[string, string] = func(func(string, string) bool) {}
	if x := p.Index(); x == nil {
		own = p.rowsOfDocuments(src)
	} else {
		entries := src.Stored(x)
		if entries != nil {
			stored = entries(p.prefix, p.from)
		}
		replaced = r.supplement(x, src, entries == nil)
		for _, made := range replaced {
			if made.value != "" && p.inRange(made.key) {
				own = append(own, made)
			}
		}
	}
	slices.SortFunc(own, func(a, b row) int { return strings.Compare(a.key, b.key) })
	return func(yield func(row) bool) {
		for key, value := range stored {
			for ; len(own) > 0 && own[0].key < key; own = own[1:] {
				if !yield(own[0]) {
					return
				}
			}
			if _, isReplaced := replaced[row{key, value}.id()]; !isReplaced && !yield(row{key, value}) {
				return
			}
		}
		slices.Values(own)(yield)
	}
}

func (p *Plan) rowsOfDocuments(src Source) (rows []row) {
	x := p.index
	add := func(id string, r *lens.Record, doc map[string]any) {
		if doc == nil {
			return
		}
		made := x.row(id, r, func(path string) any {
			v, _ := valueAt(doc, path)
			return v
		})
		if p.inRange(made.key) {
			rows = append(rows, made)
		}
	}
	switch {
	case x.table == nil:
		for _, found := range p.compositeRows(src) {
			add(found.ID, nil, found.Document)
		}
	case p.ids != nil:
		for _, id := range p.ids {
			r := src.Record(x.table.Slot, id)
			add(id, r, p.document(id, r, src))
		}
	default:
		for id, r := range src.Scan(x.table.Slot, "") {
			add(id, r, p.document(id, r, src))
		}
	}
	return rows
}

func (p *Plan) compositeRows(src Source) (rows []lens.Row) {
	if x := p.index; p.query.Deleted {
		rows, _ = x.t.DeletedRowsAfter(x.version, x.name, "", 0, src)
	} else {
		rows = x.t.Rows(x.version, x.name, src)
	}
	return rows
}

// Composite returns a composite's rows, among which are all that the plan may match. It returns nil for any other collection.
func (p *Plan) Composite(src Source) map[string]lens.Row {
	if p.index.table != nil {
		return nil
	}
	rows := map[string]lens.Row{}
	for _, found := range p.compositeRows(src) {
		rows[found.ID] = found
	}
	return rows
}

// Document returns a record that a plan has matched, unless that is of a composite.
func (p *Plan) Document(id string, src Source) map[string]any {
	return p.document(id, src.Record(p.index.table.Slot, id), src)
}

func (p *Plan) document(id string, r *lens.Record, src Source) (doc map[string]any) {
	if x := p.index; p.query.Deleted {
		doc, _ = x.t.DeletedDocument(x.version, x.table.Identity(), id, r, src)
	} else {
		doc, _ = x.t.Document(x.version, x.table.Identity(), id, r, src)
	}
	return doc
}

// matches ranges in order over the ids of a plan's result, each with the keys of its columns, which are reused.
func (r *Reader) matches(p *Plan, src Source) iter.Seq2[string, []string] {
	return func(yield func(string, []string) bool) {
		x, skip, room := p.index, p.query.Offset, p.query.Limit
		if room == 0 {
			room = math.MaxInt
		}
		keys, mayBeHidden := make([]string, len(x.Columns)), p.Index() != nil && x.projection.MayBeHidden()
		for found := range r.rows(p, src) {
			reader := wire.NewReader(found.value)
			id := reader.Text()
			for i := range keys {
				keys[i] = reader.Text()
			}
			if !allHold(p.conditions, keys) || mayBeHidden && !x.t.Visible(x.version, x.table.Identity(), id, src.Record(x.Table(), id), src) {
				continue
			} else if skip--; skip >= 0 {
				continue
			} else if room--; !yield(id, keys) || room == 0 {
				return
			}
		}
	}
}

// IDs returns those of a plan's result, in order.
func (r *Reader) IDs(p *Plan, src Source) (ids []string) {
	for id := range r.matches(p, src) {
		ids = append(ids, strings.Clone(id))
	}
	return ids
}

// Count returns how many records a plan's result has.
func (r *Reader) Count(p *Plan, src Source) (count int) {
	for range r.matches(p, src) {
		count++
	}
	return count
}
