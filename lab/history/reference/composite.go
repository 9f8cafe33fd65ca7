package reference

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A row is a record of a composite, and where it is.
type row struct {
	doc   Document
	place string
	own   bool   // its id cannot be taken from it
	born  uint64 // of its record
}

// compose returns the records of the composite that has these sources.
func (s *Space) compose(t *Translator, v *schema.Version, sources []*schema.Table) map[string]Document {
	var rows []row
	for _, source := range sources {
		docs := s.Read(t, v.Number, source.Name, "")
		for _, id := range slices.Sorted(maps.Keys(docs)) {
			born := s.record(Key{source.Slot, id}).born
			if source.Source.Kind == schema.Items {
				rows = append(rows, itemRows(t, source, id, born, docs[id])...)
				continue
			}
			place := source.Name[len(source.Collection())+1:]
			if slices.ContainsFunc(sources, func(other *schema.Table) bool {
				r := s.record(Key{other.Slot, id})
				return r != nil && r.born != 0 && r.born < born
			}) {
				docs[id]["id"] = id + "@" + place
			}
			rows = append(rows, row{doc: docs[id], place: place, born: born})
		}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.born, b.born) })
	found, uses := map[string]Document{}, map[any]int{}
	for i := 0; i < len(rows) && sources[0].Source.Kind == schema.Items; i++ {
		uses[rows[i].doc["id"]]++
	}
	for _, own := range []bool{true, false} {
		for _, r := range rows {
			if id := r.doc["id"].(string); r.own == own && !own {
				for shared := uses[id] > 1; shared || found[id] != nil; shared = false {
					id += "@" + r.place
				}
				r.doc["id"] = id
			}
			if r.own == own {
				found[r.doc["id"].(string)] = r.doc
			}
		}
	}
	if sources[0].Source.Kind == schema.Entity {
		s.imply(t, v, sources[0], found)
	}
	return found
}

func itemRows(t *Translator, source *schema.Table, record string, born uint64, holder Document) (rows []row) {
	items, _ := expr.Identify(holder[schema.ItemsField], "").([]any)
	for i, item := range items {
		doc := Document{source.Source.Parent: record}
		for name := range t.slot(source.Fields[0].Slot).Type.Of.Fields {
			doc[name] = item.(map[string]any)[name]
		}
		id := doc["id"].(string)
		if strings.LastIndex(id, "~") == 0 {
			id = record + id
		}
		for slices.ContainsFunc(rows, func(r row) bool { return r.doc["id"] == id }) {
			id += "+"
		}
		if doc["id"] = id; source.Source.Position != "" {
			doc[source.Source.Position] = float64(i)
		}
		rest, prefixed := strings.CutPrefix(id, record)
		rows = append(rows, row{doc, record, prefixed && strings.LastIndex(rest, "~") == 0, born})
	}
	return rows
}

// imply adds the entities to which a visible record refers, if nobody has written them or they were deleted before that.
func (s *Space) imply(t *Translator, v *schema.Version, entity *schema.Table, found map[string]Document) {
	for i := range v.Tables {
		table := &v.Tables[i]
		for _, ref := range table.Refs {
			if ref.Table != entity.Slot || table.List != nil {
				continue
			}
			for referrer := range s.Read(t, v.Number, table.Name, "") {
				id, _ := s.values(t, Key{table.Slot, referrer}, len(t.formulas))[ref.Slot].value.(string)
				if k := (Key{entity.Slot, id}); id != "" && (s.record(k) == nil || s.record(k).born == 0) {
					blank := s.Layer()
					blank.records[k] = &record{born: 1}
					maps.Copy(found, blank.Read(t, v.Number, entity.Name, id))
				} else if r := s.record(k); r != nil && r.deletion != nil && s.record(Key{table.Slot, referrer}).setAfter(t, ref.Slot, r.deletion.Position) {
					restored, live := s.Layer(), *r
					live.deletion, restored.records[k] = nil, &live
					maps.Copy(found, restored.Read(t, v.Number, entity.Name, id))
				}
			}
		}
	}
}

// setAfter reports whether a record was created, or had a write that marks a slot, after a position.
func (r *record) setAfter(t *Translator, slot schema.Slot, position uint64) bool {
	return r.born/opsPerPosition > position || slices.ContainsFunc(r.cells, func(c *cell) bool {
		return c.Position > position && slices.Contains(t.carry(c.slot, func(lens, bool) {}), slot)
	})
}
