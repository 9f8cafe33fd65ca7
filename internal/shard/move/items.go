package move

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// sharesItemIDs reports whether a parcel has an item of an extracted array whose id an item in a space has too. Both would then show
// under longer ids, and the space's own would no longer answer to the one that its users know.
//
// It reads the space only if an app has chosen the id of some item. Items that show their ids in their arrays never count, since
// each record may number its own.
func (p *Parcel) sharesItemIDs(v *space.View) bool {
	t := v.Translator()
	var arriving *lens.State
	for _, version := range t.Catalog().Versions() {
		for _, table := range version.Tables {
			if table.Source == nil || table.Source.Kind != schema.Items || t.Catalog().Withdrawn(version.Number) || t.Catalog().Retired(version.Number) ||
				showsItemIDs(t, &table) {
				continue
			} else if arriving == nil {
				arriving = p.records(t)
			}
			var ids []string
			for _, row := range t.Rows(version.Number, table.Collection(), arriving) {
				if !lens.IsDerivedIn(row.Record, row.ID) {
					ids = append(ids, row.ID)
				}
			}
			if len(ids) == 0 {
				continue
			} else if rows, shared := t.RowsAmong(version.Number, table.Collection(), ids, v); len(rows)+len(shared) > 0 {
				return true
			}
		}
	}
	return false
}

func (p *Parcel) records(t *lens.Translator) *lens.State {
	state := lens.NewState(t)
	for _, traveller := range p.Travellers {
		if traveller.Record.Exists() {
			state.Put(traveller.Key, &traveller.Record.Record)
		}
	}
	return state
}

// showsItemIDs reports whether some version shows the items of an extracted array in that array, with their ids.
func showsItemIDs(t *lens.Translator, extracted *schema.Table) bool {
	array := t.Slot(extracted.Field(schema.ItemsField).Slot)
	if !slices.ContainsFunc(array.Route(), func(h *lens.Hop) bool { return h.Items != nil && h.Items.DropsIDs() }) {
		return true
	}
	forms := array.Field()
	isKeyedForm := func(f schema.Field) bool {
		return slices.Contains(forms, t.Slot(f.Slot)) && t.Slot(f.Slot).Def.Type.Keyed
	}
	return slices.ContainsFunc(t.Catalog().Versions(), func(v *schema.Version) bool {
		return !t.Catalog().Withdrawn(v.Number) && slices.ContainsFunc(v.Tables, func(table schema.Table) bool {
			return (table.Source == nil || table.Source.Kind != schema.Items) && slices.ContainsFunc(table.Fields, isKeyedForm)
		})
	})
}
