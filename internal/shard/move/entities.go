package move

import (
	"maps"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Each space has its own entity of any id, so one does not move with a record that refers to it. But the record should not find it
// blank in the new space. So a parcel has a copy of its values, which that space takes unless somebody has written to its own.

// entitiesOf returns a put of each live entity to which some travellers refer, and that is not among them. The puts of the entries of
// its lists come after its own, and so do those of the entities to which any of these refer.
func entitiesOf(v *space.View, travellers []Traveller) (puts []lens.Effect) {
	references := referencesToEntities(v.Translator().Catalog())
	if len(references) == 0 {
		return nil
	}
	isKnown, lists := map[lens.Key]bool{}, linksOfLists(v.Translator().Catalog())
	add := func(key lens.Key) {
		if isKnown[key] || key.ID == "" {
			return
		}
		isKnown[key] = true
		if r := v.Record(key.Table, key.ID); r.IsLive() {
			puts = append(puts, lens.Effect{Kind: lens.Put, Record: lens.Address{Key: key}, Whole: &lens.Record{Born: r.Born, FirstBorn: r.FirstBorn, Cells: r.Cells}})
		}
	}
	follow := func(from lens.Key, r *lens.Record) {
		for _, link := range references[from.Table] {
			id, _ := v.Translator().Values(from.ID, r, v, []schema.Slot{link.Slot})[0].(string) // a lens or a formula may give it
			add(lens.Key{Table: link.Table, ID: id})
		}
	}
	for _, t := range travellers {
		isKnown[t.Key] = true
	}
	for _, t := range travellers {
		if t.Record.IsLive() {
			follow(t.Key, t.Record.Public())
		}
	}
	for i := 0; i < len(puts); i++ {
		key := puts[i].Record.Key
		for _, link := range v.Translator().BoundBelow(key.Table) {
			if lists[link.Table].Slot != link.Slot {
				continue
			}
			for _, id := range slices.Sorted(maps.Keys(maps.Collect(v.Children(link.Table, link.Slot, key.ID)))) {
				add(lens.Key{Table: link.Table, ID: id})
			}
		}
		follow(key, puts[i].Whole)
	}
	return puts
}

// An entityUse says that a function had a part in the values of the entity or the entry that has this birth.
type entityUse struct {
	born uint64
	resolve.Use
}

func (u *entityUse) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, u.born), u.Slot), u.Revision)
}

func (u *entityUse) read(r *wire.Reader) {
	u.born, u.Slot, u.Revision = r.Uint(), schema.Slot(r.Uint32()), r.Uint()
}

// addEntities gives a parcel the copies for its travellers.
func (p *Parcel) addEntities(v *space.View) {
	p.Entities = entitiesOf(v, p.Travellers)
	for _, put := range p.Entities {
		var uses []resolve.Use
		put.Whole.Cells, uses = v.Facts().Resolver.Copy(put.Record.Key, v.Whole(put.Record.Key))
		for _, use := range uses {
			p.uses = append(p.uses, entityUse{put.Whole.Born, use})
		}
		p.Bytes += put.Whole.Weight()
	}
}

// ledgersOf returns those of the new entities that need one.
func (p *Parcel) ledgersOf(v *space.View, puts []lens.Effect) (notes []space.Note) {
	byBirth := map[uint64][]resolve.Use{}
	for _, u := range p.uses {
		byBirth[u.born] = append(byBirth[u.born], u.Use)
	}
	for _, put := range puts {
		if uses := byBirth[put.Whole.Born]; len(uses) > 0 {
			notes = append(notes, space.Note{Op: put.Op, Text: v.Facts().Resolver.LedgerOfCopy(put.Record.Table, put.Whole, uses)})
		}
	}
	return notes
}

// linksOfLists returns the link of each table that some version, which has not been rolled back, shows as a list.
func linksOfLists(catalog *schema.Catalog) map[schema.Slot]schema.Link {
	links := map[schema.Slot]schema.Link{}
	for _, version := range catalog.Versions() {
		for _, table := range version.Tables {
			if table.List != nil && !catalog.Withdrawn(version.Number) {
				links[table.Slot] = *table.Link
			}
		}
	}
	return links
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

// wantedCopies returns the puts of those of a parcel's entities of which a space has never had a record, with those of their entries.
// An entry gets a new id if the space has another record with its own.
func (p *Parcel) wantedCopies(v *space.View) (puts []lens.Effect) {
	if len(p.Entities) == 0 {
		return nil
	}
	idOfCopy, lists := map[lens.Key]string{}, linksOfLists(v.Translator().Catalog())
	isTaken := func(key lens.Key) bool { return v.Record(key.Table, key.ID).Exists() || seat.Read(v, key) != nil }
	for _, put := range p.Entities {
		key := put.Record.Key
		if link, isEntry := lists[key.Table]; isEntry {
			parent := idOfCopy[lens.Key{Table: link.Table, ID: put.Whole.Text(link.Slot)}]
			if parent == "" {
				continue
			}
			put.Whole = put.Whole.Clone()
			put.Whole.Last(link.Slot).Value, _ = value.Encode(parent)
			for isTaken(put.Record.Key) {
				put.Record.ID = strconv.FormatUint(xxh3.HashString(put.Record.ID), 36)
			}
		} else if isTaken(key) {
			continue
		}
		puts, idOfCopy[key] = append(puts, put), put.Record.ID
	}
	return puts
}

// newEntities returns the wanted copies as a space is to log them.
// Anybody there could write to them already, so their cells take the position of the arrival: nobody who is behind that has seen them.
func (p *Parcel) newEntities(v *space.View, position uint64) (puts []lens.Effect) {
	erased := v.Translator().Catalog().Erased()
	for _, put := range p.wantedCopies(v) {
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

// lendFiles keeps an entity's erasure from taking the bytes that its copy has yet to fetch.
func (p *Parcel) lendFiles(tx *lead.Tx) {
	files.LendCopied(tx, files.Mentions{}.Add(wire.Freeze(wire.AppendList(nil, p.Entities, wire.AppendEffect))))
}
