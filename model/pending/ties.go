package pending

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxTied bounds the records whose parents one op names.
const maxTied = 16

// Tie has each op of an edit name the ancestors of its record, if the device's copy of that is from before a restore.
// An edit with no room for them stays as it is. Tie reports whether it has changed the edit, which must not be on show.
func (d *Device) Tie(e *Edit) (isChanged bool) {
	tied := Edit{Time: e.Time}
	for i := range e.Ops {
		if ties := d.tiesAbove(queued{e, i}); ties != nil {
			if tied.Ops == nil {
				tied.Ops = slices.Clone(e.Ops)
			}
			tied.Ops[i].Ties = ties
		}
	}
	if isChanged = tied.Ops != nil && len(tied.Body()) <= wire.MaxEditBytes; isChanged {
		e.Ops = tied.Ops
	}
	return isChanged
}

func (d *Device) tiesAbove(q queued) (ties []lens.Tie) {
	family := []lens.Address{q.address()}
	for i := 0; i < min(len(family), maxTied); i++ {
		s, record := d.newest(family[i])
		if s == nil || s.isCurrent() {
			continue
		}
		for _, link := range d.linksOf(family[i].Table) {
			key := lens.Key{Table: link.Table, ID: record.Text(link.Slot)}
			if key.ID == "" {
				continue
			}
			parent := lens.Address{Key: key, Home: s.homeOf(key)}
			ties = append(ties, lens.Tie{Child: relative(family[i], q.Space), Parent: relative(parent, q.Space), Slot: link.Slot, At: s.cursorOf(record)})
			if !slices.Contains(family, parent) {
				family = append(family, parent)
			}
		}
	}
	return ties
}

// linksOf returns the links by which any version puts a table's records below others.
func (d *Device) linksOf(table schema.Slot) (links []schema.Link) {
	for _, version := range d.t.Catalog().Versions() {
		for _, link := range d.t.LinksOf(version.Number, table) {
			if !slices.Contains(links, link) {
				links = append(links, link)
			}
		}
	}
	return links
}
