package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An item's hidden values go with it only within its own array, or between the lists of one kind. An author can drag it further: to
// another field, another item's array, or another key of a map. That is a removal and an addition, and the hidden values stay behind.
// So such a removal is marked, and becomes a conflict if the item had any. The same goes for a guess about an entry of a list.

// hiddenSlots returns an exception for each slot in which an entry of a list has a value that its version cannot see.
func (d *draft) hiddenSlots(sh *shape, id string) (hidden []Exception) {
	cells := d.now().Record(sh.Slot, id).withOwnCells().Cells
	all := d.Fold(sh.Slot, cells)
	var shown []Cell
	for _, f := range sh.fields {
		shown = append(shown, Cell{Set: Set{f.ID, encoded(all[f.Index].Value)}})
	}
	implied := d.Fold(sh.Slot, shown)
	for _, s := range sh.graph.slots {
		if v := all[s.Index].Value; sh.bySlot[s.ID] == nil && s.condition == nil && v != nil && !equal(v, implied[s.Index].Value) {
			hidden = append(hidden, Exception{Slot: s.ID})
		}
	}
	return hidden
}

// noteGuess makes a conflict of an op on an entry that may have been taken for another, if the entry has hidden values.
// A change is then set against the values that it replaces, and a removal against those that it takes with it.
func (b *builder) noteGuess() {
	hidden := b.hiddenSlots(b.shape, b.op.ID)
	if b.kind != Delete && len(hidden) > 0 {
		hidden = []Exception{{}}
	}
	b.op.Seen.Except = append(b.op.Seen.Except, hidden...)
}

// doubtRemovals marks each removal of an item whose texts the edit gives to a new one.
func (d *draft) doubtRemovals() {
	added, doubts := map[string]bool{}, map[string][]func(){}
	for i := range d.ops {
		op := &d.ops[i]
		if sh := d.shape(d.Version, op.Table); sh.List != nil && op.Create {
			added[d.textsOfEntry(sh, op.Writes, nil)] = true
		} else if sh.List != nil && op.Kind() == Delete {
			texts := d.textsOfEntry(sh, nil, d.Space.Record(op.Table, op.ID).withOwnCells().Cells)
			doubts[texts] = append(doubts[texts], func() { op.Seen.Except = append(op.Seen.Except, d.hiddenSlots(sh, op.ID)...) })
		}
		for j := range op.Writes {
			w, s := &op.Writes[j], d.Slot(op.Writes[j].Slot)
			if s != nil && d.losesHiddenEntry(op.Key, s, w) {
				op.Seen.Except = append(op.Seen.Except, Exception{Slot: s.ID})
			}
			if s == nil || !s.hasItems || w.Base == "" && len(d.ops) == 1 {
				continue
			}
			before, after := map[string]string{}, map[string]string{}
			if collectTexts(s.Def.Type, w.Value.Decode(), after); w.Base != "" {
				collectTexts(s.Def.Type, w.Base.Apply(w.Value).Decode(), before)
			}
			for id, texts := range after {
				if _, stays := before[id]; !stays {
					added[texts] = true
				}
				delete(before, id)
			}
			for id, texts := range before {
				doubts[texts] = append(doubts[texts], func() { w.guess(id) })
			}
		}
	}
	for texts, all := range doubts {
		for i := 0; texts != "" && added[texts] && i < len(all); i++ {
			all[i]()
		}
	}
}

func (w *Write) guess(id string) {
	if w.Items == nil {
		w.Items = new(ItemNotes)
	}
	if at, found := slices.BinarySearch(w.Items.Guessed, id); !found {
		w.Items.Guessed = slices.Insert(w.Items.Guessed, at, id)
	}
}

func (d *draft) textsOfEntry(sh *shape, writes []Write, cells []Cell) string {
	for _, w := range writes {
		if s := d.Slot(w.Slot); s != nil && s.Holds(w.Value.Decode()) { // the op is yet to be validated
			cells = append(cells, Cell{Set: w.Set})
		}
	}
	var texts []string
	values := d.Fold(sh.Slot, cells)
	for _, f := range sh.fields {
		texts = withText(texts, f.Def.Type, values[f.Index].Value)
	}
	return strings.Join(texts, "\n")
}

// withText returns some sorted texts, and a value among them if that is a string.
func withText(texts []string, t schema.Type, v any) []string {
	if t.Kind != schema.String || text(v) == "" {
		return texts
	}
	at, _ := slices.BinarySearch(texts, text(v))
	return slices.Insert(texts, at, text(v))
}

// collectTexts finds the texts of the items in a value, at any depth, by their hidden ids.
func collectTexts(t schema.Type, v any, found map[string]string) {
	array, _ := v.([]any)
	for i := 0; t.Of != nil && i < len(array); i++ {
		collectTexts(*t.Of, array[i], found)
	}
	var texts []string
	object, _ := v.(map[string]any)
	for name, part := range object {
		if inner := items.TypeAt(t, name); items.HasIDs(inner) {
			collectTexts(inner, part, found)
		} else if name != "id" {
			texts = withText(texts, inner, part)
		}
	}
	if id := items.ID(v); id != "" {
		found[id] = strings.Join(texts, "\n")
	}
}

// losesHiddenEntry reports whether a write gives an entry of a map another key, although the entry has hidden values.
func (d *draft) losesHiddenEntry(key Key, s *Slot, w *Write) bool {
	if s.Def.Type.Kind != schema.Map || len(s.route) == 0 {
		return false
	}
	entries := func(of Values, form *Slot) map[string]any {
		all, _ := form.Bare(of[form.Index].Value).(map[string]any)
		return all
	}
	all := d.FoldField(s, d.Space.Record(key.Table, key.ID).withOwnCells().Cells)
	implied := d.FoldField(s, []Cell{{Set: Set{s.ID, encoded(all[s.Index].Value)}}})
	saved, _ := s.Bare(w.Value.Decode()).(map[string]any)
	gone, fresh := maps.Clone(entries(all, s)), map[any]bool{}
	for name, entry := range saved {
		if _, stays := gone[name]; !stays {
			fresh[encoded(entry)] = true
		}
		delete(gone, name)
	}
	for name, entry := range gone {
		isHidden := func(form *Slot) bool {
			has := entries(all, form)[name]
			return has != nil && entries(implied, form) != nil && !equal(has, entries(implied, form)[name])
		}
		if fresh[encoded(entry)] && slices.ContainsFunc(s.Field(), isHidden) {
			return true
		}
	}
	return false
}
