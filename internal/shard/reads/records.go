package reads

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Record reads the record ID of Collection, as one line. The body is the fields on which a lens failed.
var Record = define("record", func(s *scene) ([]lens.Untranslated, *model.Problem) {
	s.noteMove()
	if s.table == nil {
		return s.compositeRecord()
	}
	record := s.Record(s.table.Slot, s.ID)
	document, untranslated := s.document(s.ID, record)
	if document == nil {
		return nil, s.noRecord(record)
	}
	s.use(weigh(document))
	if s.stopped == nil {
		s.write(document)
	}
	return untranslated, nil
})

// Movable reads the key under which the record ID of Collection is stored, or was until it moved away. It has a
// problem if the rules do not let the asker move the record.
var Movable = define("movable", func(s *scene) (Judged, *model.Problem) {
	key, problem := s.storedAs()
	if problem == nil {
		problem = s.judgeMove(key)
	}
	return Judged{key, s.Head()}, problem
})

// Judged is a record that may move, as its space was at a position.
type Judged struct {
	Record wire.Key
	At     uint64
}

// A Doomed record is one that may be erased.
type Doomed struct {
	Record wire.Key
	// Onward is the space to which it has moved, if only that can tell whether it is of the collection that was named.
	Onward string
}

// Erasable reads the key under which a record is stored, or would be. It may be deleted, hidden or gone.
var Erasable = define("erasable", func(s *scene) (Doomed, *model.Problem) {
	table, id := s.table, s.ID
	if table == nil {
		var problem *model.Problem
		if table, id, problem = s.sourceOfRow("erase"); problem != nil {
			return Doomed{}, problem
		} else if by, found := s.referrer(); found {
			return Doomed{}, model.Refused.With("%s %.80q is made from the %s that refer to it, such as %.80q, which may be deleted: erase those first, "+
				"or pass reserve to erase only what has been written to it, and what a delete of it would hide", s.Collection, s.ID, by.Collection, by.ID)
		}
	}
	if table.Part != nil {
		return Doomed{}, model.Refused.With("%s are parts of other records: erase one of those", s.Collection)
	} else if len(id) > lens.MaxIDBytes {
		return Doomed{}, model.BadRequest.With("an id has at most %d bytes", lens.MaxIDBytes)
	}
	doomed := Doomed{Record: wire.Key{Table: table.Slot, ID: id}}
	// The list of erasures names a table as it began, whichever side of a partition had the record.
	if !s.t.HidesIn(s.Version, table.Slot) || s.Reserve && s.Version == table.Slot.Version() {
		return doomed, nil
	} else if sibling := s.t.Sibling(s.Version, table, id, s); sibling != "" {
		return Doomed{}, model.NoRecord.With("%.80q is not in %s, but in %s", s.ID, s.Collection, sibling)
	} else if s.Record(table.Slot, id) == nil && !s.IsErased(doomed.Record) {
		doomed.Onward = s.Departure(doomed.Record).To
	}
	return doomed, nil
})

// referrer returns a record that would go on implying the entity that is to be erased, unless the asker accepts that.
func (s *scene) referrer() (_ lens.Name, found bool) {
	if s.Reserve {
		return lens.Name{}, false
	}
	return s.t.Referrer(s.Version, s.Collection, s.ID, s)
}

// sourceOfRow returns the table and the id of the record that a row of a composite is, was or would be.
//
// Suppose that an email and a call have the id "a", and that the email is erased or moves. The call then shows as "a". So that to
// repeat the request does not take the call too, the asker must then say which is meant: "a@emails" or "a@calls".
func (s *scene) sourceOfRow(verb string) (*schema.Table, string, *model.Problem) {
	sources := s.t.Catalog().Version(s.Version).Sources(s.Collection)
	if sources[0].Source.Kind == schema.Items {
		return nil, "", model.Refused.With("%s are items of other records: %s one of those", s.Collection, verb)
	}
	mark := func(t *schema.Table) string { return "@" + strings.TrimPrefix(t.Name, s.Collection+".") }
	had := func(t *schema.Table, id string) bool {
		key := wire.Key{Table: t.Slot, ID: id}
		return s.Record(t.Slot, id) != nil || s.IsErased(key) || s.Departure(key).To != ""
	}
	holders := slices.DeleteFunc(slices.Clone(sources), func(t *schema.Table) bool { return !had(t, s.ID) })
	holders = slices.CompactFunc(holders, func(a, b *schema.Table) bool { return a.Slot == b.Slot })
	if len(holders) > 1 && slices.ContainsFunc(holders, func(t *schema.Table) bool { return s.Record(t.Slot, s.ID) == nil }) {
		return nil, "", model.Refused.With("several %s have had the id %.80q, and one has been erased or has moved: name the one that you mean, as in %.200q or %.200q",
			s.Collection, s.ID, s.ID+mark(holders[0]), s.ID+mark(holders[1]))
	} else if row, problem := s.row(); problem == nil {
		return row.Table, row.Record, nil
	} else if len(holders) > 0 { // the oldest record keeps the id while it is deleted or hidden, and any other shows under a longer one
		byAge := func(a, b *schema.Table) int {
			return cmp.Compare(s.Record(a.Slot, s.ID).Born, s.Record(b.Slot, s.ID).Born)
		}
		return slices.MinFunc(holders, byAge), s.ID, nil
	}
	for _, t := range sources {
		if id, marked := strings.CutSuffix(s.ID, mark(t)); marked && t.Source.Kind == schema.Union && had(t, id) {
			return t, id, nil
		}
	}
	return sources[0], s.ID, nil
}

// storedAs returns the key of the record that is to move.
func (s *scene) storedAs() (wire.Key, *model.Problem) {
	table, id := s.table, s.ID
	if table == nil {
		var problem *model.Problem
		if table, id, problem = s.sourceOfRow("move"); problem != nil {
			return wire.Key{}, problem
		} else if others := s.t.LeftBehind(s.Version, s.Collection); others != "" {
			return wire.Key{}, model.Refused.With("%s are made from the %s that refer to them, and would go on showing here: move those", s.Collection, others)
		}
	}
	key, record := wire.Key{Table: table.Slot, ID: id}, s.Record(table.Slot, id)
	if table.Part != nil {
		return wire.Key{}, model.Refused.With("%s are parts of other records: move one of those", s.Collection)
	} else if record == nil && s.Departure(key).To != "" || s.t.Visible(s.Version, table.Identity(), id, record, s) {
		return key, nil
	} else if s.table == nil {
		if _, problem := s.row(); problem == nil { // an entity that is only implied
			return key, nil
		}
	}
	s.table = table
	return wire.Key{}, s.noRecord(record)
}

func (s *scene) document(id string, record *lens.Record) (model.Document, []lens.Untranslated) {
	if s.Deleted {
		return s.t.DeletedDocument(s.Version, s.table.Identity(), id, record, s)
	}
	return s.t.Document(s.Version, s.table.Identity(), id, record, s)
}

func (s *scene) noRecord(record *lens.Record) *model.Problem {
	why := "is hidden with its parent"
	switch record.Status() {
	case lens.Missing:
		if to := s.movedTo(); to != "" {
			problem := model.NoRecord.With("%s %.80q has moved to %s", s.Collection, s.ID, to)
			problem.MovedTo = to
			return problem
		}
		if why = "does not exist"; s.table != nil && s.IsErased(wire.Key{Table: s.table.Slot, ID: s.ID}) {
			why = "has been erased"
		}
	case lens.Deleted:
		why = "is deleted"
	default:
		if len(s.t.Catalog().Conditions(s.t.Catalog().Version(s.Version), s.table)) > 0 {
			why = "does not meet the collection's condition, or " + why
		}
	}
	if s.Deleted && record.Status() == lens.Live {
		why = "is not deleted"
	}
	return model.NoRecord.With("%s %.80q %s", s.Collection, s.ID, why)
}

// movedTo returns the space to which the record ID of Collection has gone, or "".
func (s *scene) movedTo() string {
	if s.table == nil {
		return ""
	}
	return s.Departure(wire.Key{Table: s.table.Slot, ID: s.ID}).To
}

// Records reads the records of Collection whose ids follow AfterKey, as lines. The body is the rest
// of the page.
var Records = define("records", func(s *scene) (model.Records, *model.Problem) {
	s.noteMove()
	return s.records(new(s.budget())), nil
})

func (s *scene) records(room *pageRoom) model.Records {
	page := model.Records{Records: []model.Document{}, Untranslated: map[string][]lens.Untranslated{}}
	if s.table == nil {
		return s.compositeRecords(page, room)
	}
	last := ""
	for id, record := range s.Scan(s.table.Slot, s.AfterKey) {
		if record.Status() != lens.Live && !s.Deleted {
			continue
		}
		if s.worked > pageWork && last != "" { // hidden records may have done that, so the page may be empty
			page.Next = &last
			break
		}
		document, untranslated := s.document(id, record)
		if document != nil && room.full() && last != "" {
			page.Next = &last
			break
		}
		written, shown := len(s.lines), document != nil && s.stopped == nil && s.matches(document)
		if shown {
			room.take(s.write(document))
		}
		if s.tooLarge() && last == "" {
			s.oversized = id
			break
		} else if s.tooLarge() { // it may fit in a page of its own
			s.lines, s.stopped, page.Next = s.lines[:written], nil, &last
			break
		}
		if last = id; shown && len(untranslated) > 0 {
			page.Untranslated[id] = untranslated
		}
	}
	return page
}

// Known reads which of IDs a record of Collection has taken, even one that is deleted, hidden or erased, or has moved away.
var Known = define("known", func(s *scene) (model.IDs, *model.Problem) {
	tables, rows := []*schema.Table{s.table}, map[string]bool{}
	if s.table == nil {
		tables = s.t.Catalog().Version(s.Version).Sources(s.Collection)
		among, shared := s.t.RowsAmong(s.Version, s.Collection, s.IDs, s)
		for _, id := range shared {
			rows[id] = true
		}
		for _, row := range among {
			rows[row.ID] = s.View.Record(row.Table.Slot, row.Record) != nil // an entity may be only implied
		}
	}
	known := model.IDs{IDs: []string{}}
	for _, id := range s.IDs {
		if rows[id] || slices.ContainsFunc(tables, func(table *schema.Table) bool {
			if table.Source != nil && table.Source.Kind == schema.Items {
				return false // its ids are those of the records that hold the arrays
			}
			key := wire.Key{Table: table.Slot, ID: id}
			return s.Record(table.Slot, id) != nil || s.Departure(key).To != "" || s.IsErased(key)
		}) {
			known.IDs = append(known.IDs, id)
		}
	}
	return known, nil
})

// matches reports whether a value has the text that the reader searches for. The names of fields do not count.
func (s *scene) matches(v any) bool {
	switch v := v.(type) {
	case map[string]any:
		return s.Search == "" || slices.ContainsFunc(slices.Collect(maps.Values(v)), s.matches)
	case []any:
		return slices.ContainsFunc(v, s.matches)
	case float64:
		return strings.Contains(strconv.FormatFloat(v, 'f', -1, 64), s.Search)
	}
	return v != nil && strings.Contains(strings.ToLower(fmt.Sprint(v)), s.Search)
}

// Spaces lists the spaces of a shard whose names follow AfterKey.
var Spaces = space.Read[Question, model.Spaces]{Name: "spaces", Run: listSpaces}

func listSpaces(r *space.Reader, q Question) (model.Spaces, error) {
	return describeSpaces(r, r.Spaces(q.AfterKey), q.budget()), r.Covers(q.End)
}

func describeSpaces(r *space.Reader, names iter.Seq[string], room pageRoom) (page model.Spaces) {
	for name := range names {
		if room.spent() {
			page.Next = &page.Spaces[len(page.Spaces)-1].Name
			break
		}
		room.take(len(name))
		v := r.Space(name)
		page.Spaces = append(page.Spaces, model.Space{Name: name, Head: v.Head(), Floor: v.Floor(), Records: v.Count(), Quarantined: v.Quarantined()})
	}
	return page
}
