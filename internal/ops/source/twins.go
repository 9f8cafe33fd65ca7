package source

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
)

// A sum's column is often replaced by a copy of itself: one is added and filled, and then takes the name of the first. A change to the
// copy is a difference, as it would have been to the first. The proof is in the stream, row by row: when that last showed a row with both
// columns, they had the same figure. Any other row's figure is that of a new column: see new_sums.go.

// A twin is a column that the source does not use, and that has the same figure as a sum.
type twin struct {
	Sum    string `json:"sum"` // as [table.pathOf] gives it
	Column string `json:"column"`
}

// A pairing is a twin that rows may have, with the places of its two columns in the stream's rows.
type pairing struct {
	twin
	sumAt, columnAt int
}

// sums returns the [table.pathOf] of each.
func (m mapping) sums() (paths []string) {
	for _, t := range m {
		for _, c := range t.used {
			if t.isSum(c.path) {
				paths = append(paths, t.pathOf(c))
			}
		}
	}
	return paths
}

// watchedColumns is how many of a table's last columns may be twins.
const watchedColumns = 16

// pairings pairs each of some sums with the unused columns behind it, since a column is always added last.
// To take more than the last few would swell each shadow of a wide table, in which many figures are 0.
func (t *table) pairings(names, sums []string) (pairs []pairing) {
	for _, c := range t.used {
		sumAt := slices.Index(names, c.name)
		if sumAt < 0 || !slices.Contains(sums, t.pathOf(c)) {
			continue
		}
		for at := max(sumAt+1, len(names)-watchedColumns); at < len(names); at++ {
			if !slices.Contains(t.used, t.column(names[at])) {
				pairs = append(pairs, pairing{twin{t.pathOf(c), names[at]}, sumAt, at})
			}
		}
	}
	return pairs
}

func (p pairing) isIn(row *pglogrepl.TupleData) bool {
	sum, other := row.Columns[p.sumAt].Data, row.Columns[p.columnAt].Data
	if len(sum) == 0 || len(other) == 0 || sum[0] != other[0] {
		return false
	}
	a, errA := strconv.ParseFloat(string(sum), 64)
	b, errB := strconv.ParseFloat(string(other), 64)
	return a == b && errA == nil && errB == nil
}

func twinsIn(row *pglogrepl.TupleData, pairs []pairing) (twins []twin) {
	for _, p := range pairs {
		if p.isIn(row) {
			twins = append(twins, p.twin)
		}
	}
	return twins
}

// noteTwins adds those of some events to [state.Twins].
func (s *state) noteTwins(events []event) {
	for i := range events {
		for _, found := range events[i].twins {
			if !slices.Contains(s.Twins, found) {
				s.Twins = append(s.Twins, found)
			}
		}
	}
}

// lacksColumn reports whether a twin's column has been dropped or renamed.
func (m mapping) lacksColumn(of twin) bool {
	return m.find(func(t *table) bool {
		return t.column(of.Column) != nil && slices.ContainsFunc(t.used, func(c *column) bool { return t.pathOf(c) == of.Sum })
	}) == nil
}

// swaps says, for one copy, which rows have a copy of a sum's former column in its new one.
type swaps struct {
	// stored are the twins that have left their tables as their sums' columns were replaced, and that shadows may have.
	stored []twin
	// streamed has, for the rows that the slot shows later than the shadows do, whether each had such a twin.
	streamed map[key]map[twin]bool
}

// newTo returns those of some new sums that a row has in no copy of their former columns. It had some twins before the copy.
func (s swaps) newTo(k key, had []twin, sums []string) []string {
	if len(sums) == 0 {
		return nil
	}
	isCopy := map[twin]bool{}
	for _, found := range s.stored {
		isCopy[found] = slices.Contains(had, found)
	}
	maps.Copy(isCopy, s.streamed[k])
	for found, is := range isCopy {
		if is {
			sums = slices.DeleteFunc(slices.Clone(sums), func(sum string) bool { return sum == found.Sum })
		}
	}
	return sums
}

// findSwaps reads what the copy is about to skip in the slot. If some of that is lost, no row has a proof.
func (c *copying) findSwaps(ctx context.Context) error {
	if len(c.state.NewSums) == 0 || !c.isWhole {
		return nil
	}
	upTo := c.point
	if c.snapshot != nil {
		upTo = c.snapshot.End
	}
	reader := swapReader{copying: c, layouts: map[uint32]swapLayout{}, found: map[key]map[twin]bool{}}
	var statements pgx.Batch
	statements.Queue(useEncoding, c.stream.charset)
	statements.Queue("SELECT data FROM "+slotChanges+" WHERE chr(get_byte(data, 0)) IN ('R', 'I', 'U')", c.slot, upTo.String(), c.Name).Query(func(rows pgx.Rows) error {
		var data []byte
		_, err := pgx.ForEachRow(rows, []any{&data}, func() error { return reader.read(data) })
		return err
	})
	c.swaps = swaps{slices.DeleteFunc(slices.Clone(c.state.Twins), func(found twin) bool { return !c.tables.lacksColumn(found) }), reader.found}
	return c.conn.SendBatch(ctx, &statements).Close()
}

type swapReader struct {
	*copying
	layouts map[uint32]swapLayout
	found   map[key]map[twin]bool
}

// A swapLayout is how a table's rows came at some time.
type swapLayout struct {
	table *table
	names []string
	pairs []pairing
}

func (r *swapReader) read(data []byte) error {
	message, err := pglogrepl.Parse(data)
	switch m := message.(type) {
	case *pglogrepl.RelationMessage:
		if t := r.tables.find(func(t *table) bool { return t.oid == m.RelationID }); t != nil {
			names := r.stream.namesIn(m)
			pairs := slices.DeleteFunc(t.pairings(names, r.state.NewSums), func(p pairing) bool { return !r.tables.lacksColumn(p.twin) })
			r.layouts[t.oid] = swapLayout{t, names, pairs}
		}
	case *pglogrepl.InsertMessage:
		r.note(r.layouts[m.RelationID], m.Tuple)
	case *pglogrepl.UpdateMessage:
		r.note(r.layouts[m.RelationID], m.NewTuple)
	}
	return err
}

func (r *swapReader) note(layout swapLayout, row *pglogrepl.TupleData) {
	if len(layout.pairs) == 0 {
		return
	}
	texts := map[string]*string{}
	for _, c := range layout.table.key {
		if at := slices.Index(layout.names, c.name); at >= 0 {
			texts[c.name] = r.stream.cellOf(row.Columns[at].Data).text
		}
	}
	k := key{layout.table.name, idOf(layout.table.key, texts)}
	if r.found[k] == nil {
		r.found[k] = map[twin]bool{}
	}
	for _, p := range layout.pairs {
		r.found[k][p.twin] = p.isIn(row)
	}
}
