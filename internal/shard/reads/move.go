package reads

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Movable reads the key under which the record ID of Collection is stored, if the version shows it or it has moved away.
var Movable = define("movable", func(s *scene) (lens.Key, *model.Problem) {
	table, id := s.table, s.ID
	if table == nil {
		var problem *model.Problem
		if table, id, problem = s.sourceOfRow("move"); problem != nil {
			return lens.Key{}, problem
		} else if others := s.t.LeftBehind(s.Version, s.Collection); others != "" {
			return lens.Key{}, model.Refused.With("%s are made from the %s that refer to them, and would go on showing here: move those", s.Collection, others)
		}
	}
	key, record := lens.Key{Table: table.Slot, ID: id}, s.Record(table.Slot, id)
	if table.Part != nil {
		return lens.Key{}, model.Refused.With("%s are parts of other records: move one of those", s.Collection)
	} else if left := move.Stranded(s.View, s.t.Catalog().Version(s.Version), key); left != nil {
		return lens.Key{}, model.Refused.With("version %d is no longer in use, and the record's %s would stay behind: move it from a supported version", s.Version, left.Name)
	} else if owner, _ := seat.Read(s.View, key).Owner(); !owner.IsHere() && !owner.Erased || s.t.Visible(s.Version, table.Identity(), id, record, s) {
		return key, nil
	} else if s.table == nil {
		if _, problem := s.row(); problem == nil { // an entity that is only implied
			return key, nil
		}
	}
	s.table = table
	return lens.Key{}, s.noRecord(record)
})

// CursorAt reads the cursor of the position After.
var CursorAt = define("cursor", func(s *scene) (*model.Cursor, *model.Problem) { return s.cursor(s.After), nil })

// sourceOfRow returns the stored record that the row ID of a composite stands for, or stood for. The verb is what the caller would do to it.
func (s *scene) sourceOfRow(verb string) (*schema.Table, string, *model.Problem) {
	sources := s.t.Catalog().Version(s.Version).Sources(s.Collection)
	if sources[0].Source.Kind == schema.Items {
		return nil, "", model.Refused.With("%s are items of other records: %s one of those", s.Collection, verb)
	}
	mark := func(t *schema.Table) string { return "@" + strings.TrimPrefix(t.Name, s.Collection+".") }
	had := func(t *schema.Table, id string) bool {
		_, isTaken := seat.Read(s.View, lens.Key{Table: t.Slot, ID: id}).Owner()
		return isTaken || s.Record(t.Slot, id) != nil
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
