package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that a reading belongs to a patient and to a clinic, and that the patient is deleted, which hides the reading. If the
// clinic then moves, the reading goes with it, to a space where nothing would hide it. So it travels as a deleted record,
// under the stamp of the patient's delete, and can be restored there.

// bury marks as deleted each carried record that is hidden by the delete of one which stays. It returns them by that record.
func (v *View) bury(arrivals []lens.Op, carried map[wire.Key]*lens.Carried) map[wire.Key][]wire.Key {
	buried, staying := map[wire.Key][]wire.Key{}, map[wire.Key]*lens.Record{}
	stays := func(k wire.Key) *lens.Record {
		if _, read := staying[k]; !read && carried[k] == nil {
			staying[k] = v.Record(k.Table, k.ID)
		}
		return staying[k]
	}
	for i := range arrivals {
		k, r := recordOf(&arrivals[i]), &arrivals[i].Carried.Record
		if r.Deleted {
			continue
		}
		for _, above := range ancestorsOf(k, r, stays, func(table schema.Slot) []schema.Link { return v.reader.links.binding[table] }) {
			if stays(above).Deleted && v.hides(above, k, r, stays) {
				r.Deleted, r.Deletion = true, stays(above).Deletion
				buried[above] = append(buried[above], k)
				break
			}
		}
	}
	return buried
}

// hides reports whether whoever deleted an ancestor of a record meant that record to go too. A version in which no
// reference cascades still shows the record, so it is spared if that is the deleter's, or if somebody has written to it since.
func (v *View) hides(above, k wire.Key, r *lens.Record, stays func(wire.Key) *lens.Record) bool {
	deletion := stays(above).Deletion
	version := v.reader.translator.Catalog().Version(deletion.Version)
	links := func(slot schema.Slot) []schema.Link {
		if version == nil || version.TableBySlot(slot) == nil {
			return v.reader.links.binding[slot] // it cannot have meant otherwise
		}
		return version.TableBySlot(slot).Parents()
	}
	return slices.Contains(ancestorsOf(k, r, stays, links), above) &&
		!slices.ContainsFunc(r.Cells, func(c lens.Cell) bool { return c.Position > deletion.Position })
}

// ancestorsOf returns the nearest ancestors of a record by some links, among the records that find returns.
func ancestorsOf(k wire.Key, r *lens.Record, find func(wire.Key) *lens.Record, links func(schema.Slot) []schema.Link) []wire.Key {
	found := []wire.Key{k}
	for i := 0; i < min(len(found), maxAncestors); i++ {
		if i > 0 {
			r = find(found[i])
		}
		for _, link := range links(found[i].Table) {
			if parent := (wire.Key{Table: link.Table, ID: r.Text(link.Slot)}); parent.ID != "" && !slices.Contains(found, parent) && find(parent) != nil {
				found = append(found, parent)
			}
		}
	}
	return found[1:]
}
