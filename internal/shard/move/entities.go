package move

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Each space has its own entity of any id, so one does not move with a record that refers to it. But the record should not find it
// blank in the new space. So a parcel has a copy of its values, which that space takes unless somebody has written to its own.

// entitiesOf returns a put of each live entity to which some travellers refer, and that is not among them.
func entitiesOf(v *space.View, travellers []Traveller) (puts []lens.Effect) {
	references := referencesToEntities(v.Translator().Catalog())
	if len(references) == 0 {
		return nil
	}
	isKnown := map[lens.Key]bool{}
	for _, t := range travellers {
		isKnown[t.Key] = true
	}
	for _, t := range travellers {
		for _, link := range references[t.Table] {
			key := lens.Key{Table: link.Table, ID: t.Record.Public().Text(link.Slot)}
			if isKnown[key] || key.ID == "" || !t.Record.IsLive() {
				continue
			}
			isKnown[key] = true
			if entity := v.Record(key.Table, key.ID); entity.IsLive() {
				puts = append(puts, lens.Effect{Kind: lens.Put, Record: lens.Address{Key: key}, Whole: &lens.Record{Born: entity.Born, Cells: entity.Cells}})
			}
		}
	}
	return puts
}

// referencesToEntities returns, by table, those that any version has which has not been rolled back.
func referencesToEntities(catalog *schema.Catalog) map[schema.Slot][]schema.Link {
	references := map[schema.Slot][]schema.Link{}
	for _, version := range catalog.Versions() {
		for _, table := range version.Tables {
			for _, ref := range table.Refs {
				link := schema.Link{Table: ref.Table, Slot: ref.Slot}
				if version.IsEntity(ref.Table) && !catalog.Withdrawn(version.Number) && !slices.Contains(references[table.Slot], link) {
					references[table.Slot] = append(references[table.Slot], link)
				}
			}
		}
	}
	return references
}

// newEntities returns the puts of those of a parcel's entities of which a space has never had a record.
// Anybody there could write to them already, so their cells take the position of the arrival: nobody who is behind that has seen them.
func (p *Parcel) newEntities(v *space.View, position uint64) (puts []lens.Effect) {
	erased := v.Translator().Catalog().Erased()
	for _, put := range p.Entities {
		if v.Record(put.Record.Table, put.Record.ID).Exists() || seat.Read(v, put.Record.Key) != nil {
			continue
		}
		redactor := lens.Redactor{Fields: v.Translator().Catalog().ErasedItemFields()}
		redactor.Cells(&put.Whole.Cells)
		put.Whole.Cells = slices.DeleteFunc(slices.Clone(put.Whole.Cells), func(c lens.Cell) bool { return slices.Contains(erased, c.Slot) })
		for i := range put.Whole.Cells {
			put.Whole.Cells[i].Epoch, put.Whole.Cells[i].Position = v.Epoch(), position
		}
		put.Op, put.Space = len(puts), p.From
		puts = append(puts, put)
	}
	return puts
}
