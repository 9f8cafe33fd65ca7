package check

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An entity's id is made from its key. If a wrong function gave that, an amendment makes records refer to another entity, and what
// people wrote to the first one stays there.

// isSpoiled reports whether a wrong function may have given a reference its value.
func (in *incident) isSpoiled(r schema.EntityReference) bool {
	sources, _ := in.t.Sources(in.t.Slot(r.Slot))
	return slices.ContainsFunc(append(sources, in.t.Slot(r.Slot)), func(s *lens.Slot) bool {
		return slices.ContainsFunc(in.wrong, func(f function) bool { return slices.Contains(s.Field(), in.t.Slot(f.slots[0])) })
	})
}

// strandedBy returns the entities that somebody has written to, and to which a record referred only because of a wrong function.
func (in *incident) strandedBy(v *space.View, key lens.Key) (stranded []lens.Key) {
	for _, r := range in.misdirected {
		if r.Table != key.Table || !v.Record(key.Table, key.ID).Exists() {
			continue
		}
		target := func(t *lens.Translator) lens.Key {
			id, _ := t.Values(key.ID, v.Record(key.Table, key.ID), v, []schema.Slot{r.Slot})[0].(string)
			return lens.Key{Table: r.Entities, ID: id}
		}
		for _, amendment := range in.amendments {
			if then := in.t.At(amendment - 1); then.Slot(r.Slot) == nil {
				continue
			} else if former := target(then); former.ID != "" && former != target(in.t) && v.Record(former.Table, former.ID).Exists() {
				stranded = append(stranded, former)
			}
		}
	}
	return stranded
}

// namesFormerEntity reports whether an op may name an entity by the id that a wrong function gave it.
func (in *incident) namesFormerEntity(op *lens.Op) bool {
	return slices.ContainsFunc(in.misdirected, func(wrong schema.EntityReference) bool {
		isWritten := func(r schema.EntityReference) bool { return r.Entities == wrong.Entities && op.Find(r.Slot) != nil }
		return wrong.Entities == op.Table || slices.ContainsFunc(in.references, isWritten)
	})
}
