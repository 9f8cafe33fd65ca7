package lens

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A composite has no index of its ids, so to find any row may take a pass over all of its sources. Those can be far
// larger than memory. So a pass keeps only the rows that are wanted, and those with which they may share an id.

// A Sweeper is a [Space] that accounts for the memory of such a pass.
type Sweeper interface {
	// Sweep ranges over a table in any order, for a caller that keeps nothing which it has loaded for one record.
	Sweep(table schema.Slot) iter.Seq2[string, *Record]
	// Keeping says how many bytes the caller now holds in copies of its own.
	Keeping(bytes int)
}

func sweep(src Space, table schema.Slot) iter.Seq2[string, *Record] {
	if sweeper, ok := src.(Sweeper); ok {
		return sweeper.Sweep(table)
	}
	return src.Scan(table, "")
}

func keeping(src Space, bytes int) {
	if sweeper, ok := src.(Sweeper); ok {
		sweeper.Keeping(bytes)
	}
}

// Rows returns the records of a composite, in order of id.
func (t *Translator) Rows(version uint32, collection string, src Space) []Row {
	return t.sortedRows(version, collection, src, &selection{wants: func(string) bool { return true }})
}

func (t *Translator) sortedRows(version uint32, collection string, src Space, s *selection) []Row {
	if c := t.composite(version, collection); c != nil {
		return slices.SortedFunc(maps.Values(t.rows(c, src, s)), func(a, b Row) int { return cmp.Compare(a.ID, b.ID) })
	}
	return nil
}

// rows returns records of a composite by id. If two sources use one id, the row of the older record keeps it, and each of
// the others adds where it is: "7@relations". If two arrays do, all of their rows add that, since nothing says which had the id first.
func (t *Translator) rows(c *composite, src Space, s *selection) map[string]Row {
	s.src, s.unique, s.uses = src, map[string]Row{}, map[string]int{}
	for _, sh := range c.sources {
		for id, r := range sweep(src, sh.Slot) {
			rows := t.rowsOf(sh, subject{id, r, src})
			if s.deleted && rows == nil {
				rows = t.deletedRowsOf(sh, subject{id, r, src})
			}
			for _, row := range rows {
				row.born = r.Born
				s.add(row, row.derived())
			}
		}
	}
	for sh, fields := range c.referrers {
		for id, r := range sweep(src, sh.Slot) {
			for _, row := range t.implied(c, sh, fields, subject{id, r, src}) {
				s.add(row, true)
			}
		}
	}
	rows := s.unique
	slices.SortStableFunc(s.rest, func(a, b Row) int { return cmp.Compare(a.born, b.born) })
	for _, row := range s.rest {
		if row.deleted && c.kind == schema.Entity && rows[row.ID].Table != nil {
			continue // a later reference has brought it back
		}
		for row.ID = s.leastID(&row); rows[row.ID].Table != nil; {
			row.ID += "@" + row.place()
		}
		row.Document["id"] = row.ID
		rows[row.ID] = row
	}
	return rows
}

// A selection is the rows that one pass keeps.
type selection struct {
	// wants must hold for every prefix of an id for which it holds, since a row's id grows if another has the same.
	wants func(id string) bool
	// If room is not 0, through moves down so that the rows after an id take about that many bytes.
	room    int
	after   string
	through *string
	// deleted adds the rows that are deleted, under the ids that they would have among the others.
	deleted bool

	src    Space
	unique map[string]Row // those that need share their ids with no other
	rest   []Row
	uses   map[string]int // of each id, among the rest

	bytes, trimmed int // now, and after the last trim
}

func (s *selection) has(id string) bool { return s.wants(id) && (s.through == nil || id <= *s.through) }

func (s *selection) isShared(row *Row) bool {
	return row.Table.Source.Kind == schema.Items && s.uses[row.ID] > 1
}

// leastID returns the id of one of the rest as far as it is known yet.
func (s *selection) leastID(row *Row) string {
	if s.isShared(row) {
		return row.ID + "@" + row.place()
	}
	return row.ID
}

func (s *selection) add(row Row, unique bool) {
	if _, known := s.unique[row.ID]; !s.has(row.ID) || unique && known {
		return
	}
	if row.ID = strings.Clone(row.ID); unique {
		row.detach()
		s.unique[row.ID] = row
	} else if s.uses[row.ID]++; s.has(s.leastID(&row)) {
		row.detach()
		s.rest = append(s.rest, row)
	}
	if s.bytes += row.bytes; s.room > 0 && s.bytes > 2*max(s.room, s.trimmed) {
		s.trim()
	}
	keeping(s.src, s.bytes)
}

// trim drops the last rows, for which there is no room.
func (s *selection) trim() {
	sizes := map[string]int{}
	for id, row := range s.unique {
		sizes[id] += row.bytes
	}
	for i := range s.rest {
		sizes[s.leastID(&s.rest[i])] += s.rest[i].bytes
	}
	wanted := 0
	s.bytes = 0
	for _, id := range slices.Sorted(maps.Keys(sizes)) {
		if !s.has(id) {
			continue
		}
		if s.bytes += sizes[id]; id > s.after {
			wanted += sizes[id]
		}
		if wanted >= s.room {
			s.through = &id
			break
		}
	}
	s.trimmed = s.bytes
	s.rest = slices.DeleteFunc(s.rest, func(row Row) bool { return !s.has(s.leastID(&row)) })
	maps.DeleteFunc(s.unique, func(id string, _ Row) bool { return !s.has(id) })
	maps.DeleteFunc(s.uses, func(id string, _ int) bool { return !s.has(id) })
}

// detach gives a row copies of its texts, each of which may be a small part of a large page of records. It also weighs the row.
func (r *Row) detach() {
	const rowBytes, valueBytes = 256, 32
	var detach func(v any) any
	detach = func(v any) any {
		switch r.bytes += valueBytes; v := v.(type) {
		case string:
			r.bytes += len(v)
			return strings.Clone(v)
		case []any:
			items := slices.Clone(v)
			for i := range items {
				items[i] = detach(items[i])
			}
			return items
		case map[string]any:
			fields := make(map[string]any, len(v))
			for key, item := range v {
				fields[detach(key).(string)] = detach(item)
			}
			return fields
		}
		return v
	}
	r.bytes, r.Record = rowBytes+len(r.ID), strings.Clone(r.Record)
	r.Document = detach(r.Document).(map[string]any)
}
