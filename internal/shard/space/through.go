package space

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ReadThrough replaces record with the one at a key, conflicts included, as of a position or that of its page, whichever is later.
// It returns that position. The record may be missing.
func (v *View) ReadThrough(k lens.Key, position uint64, record *lens.Record) (asOf uint64) {
	p := v.Page(k)
	*record = lens.Record{}
	if body := p.Body(k); body != "" {
		v.Unreadable(wire.DecodeRecord(strings.Clone(body), record))
		record.Conflicts = p.Conflicts(k)
	}
	if position <= p.AsOf {
		return p.AsOf
	}
	var step lens.Step
	for _, t := range v.touchesOf(k, p.AsOf) {
		if t.position <= position {
			t.step(k, &v.edit, &step)
			lens.Install(record, &step)
		}
	}
	return position
}

// EachConflict calls f with each conflict that was open at the page's position, by record. It keeps nothing in the cache.
func (p *Page) EachConflict(f func(*wire.KeyedConflict)) {
	all, _ := p.unpackConflicts()
	for _, encoded := range all {
		var c wire.KeyedConflict
		c.Read(new(wire.NewReader(encoded.encoded)))
		f(&c)
	}
}
