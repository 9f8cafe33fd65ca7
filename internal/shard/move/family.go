package move

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// maxAncestors bounds a search upwards, since references may go round in a circle.
const maxAncestors = 64

// Below returns an address with those of all the records that go with it, parents first. It stops once there are more than [MaxRecords].
func Below(v *space.View, root lens.Address) []lens.Address {
	return AllBelow(v, []lens.Address{root}, MaxRecords)
}

// AllBelow is [Below] for several addresses, and another limit.
func AllBelow(v *space.View, roots []lens.Address, most int) []lens.Address {
	children := map[schema.Link]map[string][]lens.Address{} // of the links that the space keeps no index of
	childrenOf := func(link schema.Link, parent string) (found []lens.Address) {
		if v.Translator().IsLink(link.Slot) {
			for id, child := range v.Children(link.Table, link.Slot, parent) {
				found = append(found, lens.Address{Key: lens.Key{Table: link.Table, ID: id}, Home: child.Home})
			}
			return found
		} else if children[link] == nil {
			children[link] = map[string][]lens.Address{}
			for id, child := range v.Scan(link.Table, "") {
				a, its := lens.Address{Key: lens.Key{Table: link.Table, ID: id}, Home: child.Home}, child.Text(link.Slot)
				children[link][its] = append(children[link][its], a)
			}
		}
		return children[link][parent]
	}
	all, isListed := slices.Clone(roots), map[lens.Key]bool{}
	for _, root := range roots {
		isListed[root.Key] = true
	}
	for i := 0; i < len(all) && len(all) <= most; i++ {
		for _, link := range v.Translator().BoundBelow(all[i].Table) {
			for _, child := range childrenOf(link, all[i].ID) {
				if !isListed[child.Key] {
					all, isListed[child.Key] = append(all, child), true
				}
			}
		}
	}
	return all
}

// Stranded returns a table of a version that shows a live record below one, although it would not move with that, or else nil.
// Only a version that has been rolled back or retired can have such a table.
func Stranded(v *space.View, version *schema.Version, root lens.Key) *schema.Table {
	var goes map[lens.Key]bool
	for i := range version.Tables {
		table := &version.Tables[i]
		for _, link := range table.Parents() {
			if slices.Contains(v.Translator().BoundAbove(table.Slot), link) {
				continue
			} else if goes == nil {
				goes = newFamily(v, Below(v, lens.Address{Key: root})).goes
			}
			for parent := range goes {
				if parent.Table != link.Table {
					continue
				}
				for id, child := range v.Children(table.Slot, link.Slot, parent.ID) {
					if !child.Deleted() && !goes[lens.Key{Table: table.Slot, ID: id}] {
						return table
					}
				}
			}
		}
	}
	return nil
}

// HasParent reports whether a record, which may be nil, goes with another that the space has.
func HasParent(v *space.View, table schema.Slot, record *lens.Record) bool {
	return slices.ContainsFunc(v.Translator().BoundAbove(table), func(link schema.Link) bool {
		return v.Record(link.Table, record.Text(link.Slot)).Exists()
	})
}

// A family is the records of one move, and the parents that they leave behind.
type family struct {
	*space.View
	goes    map[lens.Key]bool
	staying []lens.Address
	stays   map[lens.Key]*lens.Record
}

func newFamily(v *space.View, addresses []lens.Address) *family {
	f := &family{View: v, goes: map[lens.Key]bool{}, stays: map[lens.Key]*lens.Record{}}
	for _, a := range addresses {
		f.goes[a.Key] = true
	}
	return f
}

// leave notes the parents that a record leaves behind. Say that a reading belongs to a clinic and to a patient, whose delete hides it.
// If the clinic moves, nothing in the new space would hide the reading. So it travels as deleted, under the stamp of that delete.
func (f *family) leave(key lens.Key, record *resolve.Record) {
	for _, link := range f.Translator().BoundAbove(key.Table) {
		parent := lens.Key{Table: link.Table, ID: record.Public().Text(link.Slot)}
		if _, isKnown := f.stays[parent]; !isKnown && parent.ID != "" && !f.goes[parent] {
			seats := seat.Read(f.View, parent)
			owner, isTaken := seats.Owner()
			if f.stayer(parent) == nil && !isTaken && len(seats) > 0 { // an earlier move has left it behind
				owner = seats[0]
			}
			f.staying = append(f.staying, seat.Rebase(lens.Address{Key: parent, Home: owner.Home}, f.Name(), ""))
		}
	}
	if !record.IsLive() {
		return
	}
	for _, above := range f.ancestors(key, &record.Record, nil) {
		if deletion := f.stayer(above).Last(lens.DeletedSlot); f.stayer(above).Deleted() && f.hides(above, deletion, key, &record.Record) {
			step := lens.Step{Key: key, Stamp: deletion.Stamp, Effect: &lens.Effect{Cells: []lens.Cell{*deletion}}}
			resolve.Install(record, &step, f.Facts().Revision(), "")
			return
		}
	}
}

// stayer returns a record that does not move, or nil.
func (f *family) stayer(key lens.Key) *lens.Record {
	if _, isKnown := f.stays[key]; !isKnown && !f.goes[key] {
		f.stays[key] = f.Record(key.Table, key.ID)
	}
	return f.stays[key]
}

// hides reports whether whoever deleted an ancestor meant a record to go too. A version in which no reference cascades still shows
// the record, so it is spared if that is the deleter's, or if somebody has written to it since.
func (f *family) hides(above lens.Key, deletion *lens.Cell, key lens.Key, record *lens.Record) bool {
	return slices.Contains(f.ancestors(key, record, f.Translator().Catalog().Version(deletion.Version)), above) &&
		!slices.ContainsFunc(record.Cells, func(c lens.Cell) bool { return c.Position > deletion.Position })
}

// ancestors returns those that stay, nearest first. It goes by the links of a version, for the tables that one has.
func (f *family) ancestors(key lens.Key, record *lens.Record, version *schema.Version) []lens.Key {
	found := []lens.Key{key}
	for i := 0; i < min(len(found), maxAncestors); i++ {
		links := f.Translator().BoundAbove(found[i].Table)
		if version != nil && version.TableBySlot(found[i].Table) != nil {
			links = version.TableBySlot(found[i].Table).Parents()
		}
		if i > 0 {
			record = f.stayer(found[i])
		}
		for _, link := range links {
			if parent := (lens.Key{Table: link.Table, ID: record.Text(link.Slot)}); parent.ID != "" && !slices.Contains(found, parent) && f.stayer(parent) != nil {
				found = append(found, parent)
			}
		}
	}
	return found[1:]
}
