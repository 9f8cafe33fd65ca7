package lens

import (
	"maps"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An amendment changes views and moves no cursor. So if a program's cursor is older than one, only the values that it sends back tell
// which lenses it read through. Compared with the wrong view, each of them would look like a change.

// asRead returns the view from which a program has made a saved value: the present one, or one that earlier lenses give. Those must
// explain several different numbers that the present ones do not, and no fewer parts in all. Anything less can be chance: every change
// to a boolean is what an inverted lens had shown. It is then written as it was sent, and a review lists it.
func (d *draft) asRead(saved, present any, view func(*Translator) any) any {
	if d.Past == nil || d.Past.Revision == nil {
		return present
	}
	for t := range d.Replaced(0) {
		if t.version(d.Version) == nil {
			break
		}
		parts, former := partsOf(saved), view(t)
		changed, formerParts := parts.without(partsOf(present)), partsOf(former)
		if changed.numbers()-changed.without(formerParts).numbers() > 1 && parts.without(formerParts).count() <= changed.count() &&
			t.catalog.Revision() >= d.Past.Revision() {
			return former
		}
	}
	return present
}

func (b *builder) setsOneThing() bool { return len(b.given)+len(b.lists) == 1 }

// fieldAsRead is [draft.asRead] for a given field of the op's record in a space.
func (b *builder) fieldAsRead(g given, present any, src Space) any {
	if len(g.route) == 0 && !g.HasFormula() {
		return present
	}
	return b.asRead(g.value, present, func(t *Translator) any {
		of, slot := subject{b.op.ID, src.Record(b.op.Table, b.op.ID), src}, t.Slot(g.ID)
		return t.FoldField(slot, t.started(t.shape(b.Version, b.shape.Identity()).formulas, of))[slot.Index].Value
	})
}

// entriesAsRead gives the entries that a program knew the values that [draft.asRead] finds.
func (d *draft) entriesAsRead(w *wholeList, known []seenEntry) {
	saved, present := make([]any, len(w.wanted)), make([]any, len(known))
	for i := range saved {
		saved[i] = w.wanted[i]
	}
	for i := range present {
		present[i] = known[i].fields
	}
	read := d.asRead(saved, present, func(t *Translator) any {
		former := make([]any, len(known))
		for i, e := range known {
			former[i], _ = t.document(t.shape(d.Version, w.Identity()), subject{e.id, d.knew().Record(w.Slot, e.id), d.knew()})
		}
		return former
	})
	for i, fields := range read.([]any) {
		known[i].fields = fields.(map[string]any)
	}
}

// A part is a plain value at a path that leaves out the indexes of arrays, so that it is the same wherever its item stands.
type part struct {
	path  string
	value value.Raw
}

// parts says how often each part occurs.
type parts map[part]int

func partsOf(v any) parts {
	all := parts{}
	all.add("", v)
	return all
}

func (p parts) add(path string, v any) {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			p.add(path, item)
		}
	case map[string]any:
		for key, member := range v {
			p.add(path+"."+key, member)
		}
	default:
		p[part{path, encoded(v)}]++
	}
}

func (p parts) without(others parts) parts {
	rest := maps.Clone(p)
	for each, n := range p {
		rest[each] = max(n-others[each], 0)
	}
	return rest
}

func (p parts) count() (total int) {
	for _, n := range p {
		total += n
	}
	return total
}

// numbers counts the different parts that are numbers.
func (p parts) numbers() (total int) {
	for each, n := range p {
		if _, isNumber := each.value.Decode().(float64); isNumber && n > 0 {
			total++
		}
	}
	return total
}
