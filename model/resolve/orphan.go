package resolve

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Once a collection has become a list, the newest version has no place for a record with no parent. An older app may still create one.
// That is applied, since older apps show it and may yet give it a parent. Until they do, its op has a conflict with itself.

// missingLink returns the slot in which a create lacks the parent that the newest version needs, or 0.
func (res *Resolver) missingLink(op *lens.Op) schema.Slot {
	if link := res.embedded[op.Table]; link != 0 && op.Create && op.Text(link) == "" {
		return link
	}
	return 0
}

// CreatesOrphan reports whether an op may create a record that the newest version has in no list.
func (res *Resolver) CreatesOrphan(op *lens.Op) bool { return res.missingLink(op) != 0 }

// IsEmbedded reports whether the newest version shows a table as a list.
func (res *Resolver) IsEmbedded(table schema.Slot) bool { return res.embedded[table] != 0 }

// findEmbedded notes the link of each list of the newest version.
func (res *Resolver) findEmbedded(catalog *schema.Catalog) {
	res.embedded = map[schema.Slot]schema.Slot{}
	if head := catalog.Version(catalog.Head()); head != nil {
		for _, table := range head.Tables {
			if table.List != nil && table.Link != nil {
				res.embedded[table.Slot] = table.Link.Slot
			}
		}
	}
}

// reportOrphan reports the first create of a record, if neither that nor a default, a lens or a formula gives it a parent.
func (d *decision) reportOrphan(s *step) {
	link := d.missingLink(d.op)
	if link == 0 {
		return
	}
	if parent := d.t.Values(s.key.ID, new(s.preview()), d, []schema.Slot{link})[0]; parent == nil || parent == "" {
		side := lens.Side{Stamp: s.by.Stamp, Sets: []lens.Set{{Slot: link, Value: encode(parent)}}}
		s.report(lens.Conflict{Lost: side, Won: side})
	}
}

// closeOrphan closes that conflict once the record has a parent, or is deleted.
func (s *step) closeOrphan() {
	isEmpty := func(v value.Raw) bool { return v.Text() == "" }
	for i := 0; s.embedded[s.key.Table] != 0 && i < len(s.record.Conflicts); i++ {
		c := &s.record.Conflicts[i]
		if c.Lost.Op != c.Won.Op || len(c.Won.Sets) != 1 || c.Won.Sets[0].Slot != s.embedded[s.key.Table] || !isEmpty(c.Won.Sets[0].Value) {
			continue
		} else if link := s.t.Slot(c.Won.Sets[0].Slot); new(s.preview()).Deleted() || !isEmpty(encode(s.t.FoldField(link, s.claims.cells)[link.Index].Value)) {
			s.close(c.ID())
		}
	}
}
