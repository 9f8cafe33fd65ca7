package lens

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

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
		if v := all[s.Index].Value; sh.bySlot[s.ID] == nil && s.condition == nil && !s.IsMemory() && v != nil && !equal(v, implied[s.Index].Value) {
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

// A worded is an item's texts, with the array or the list that has it.
type worded struct{ texts, holder string }

func (w worded) words() []string {
	return strings.FieldsFunc(w.texts, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",.;:!?()", r) })
}

// additions are the items that an edit adds: their texts, and by record and word their holders.
type additions struct {
	texts   map[string]bool
	holders map[[2]string][]string
}

func newAdditions() additions { return additions{map[string]bool{}, map[[2]string][]string{}} }

func (a additions) add(record string, item worded) {
	a.texts[item.texts] = true
	for _, word := range item.words() {
		if key := [2]string{record, word}; len(a.holders[key]) < 2 && !slices.Contains(a.holders[key], item.holder) {
			a.holders[key] = append(a.holders[key], item.holder)
		}
	}
}

// mayHave reports whether a new item has the texts of a removed one, or most of their words in another place of the same record.
func (a additions) mayHave(record string, item worded) bool {
	elsewhere := slices.DeleteFunc(item.words(), func(word string) bool {
		return !slices.ContainsFunc(a.holders[[2]string{record, word}], func(holder string) bool { return holder != item.holder })
	})
	return item.texts != "" && (a.texts[item.texts] || 2*len(elsewhere) > len(item.words()))
}

// doubtRemovals marks each removal of an item that the edit, or the one before it, may have added again.
func (d *draft) doubtRemovals() {
	all := sync.OnceValue(func() []addition { return d.additionsOf(d.ops) })
	added := sync.OnceValue(func() additions {
		added := newAdditions()
		for _, a := range all() {
			added.add(a.root.ID, a.worded)
		}
		return added
	})
	before := sync.OnceValue(func() []addition { return d.additionsOf(d.Removals.Last.Ops) })
	wasCopied := func(r removal) bool {
		return d.Removals != nil && r.texts != "" && slices.Contains(d.Removals.Buried, r.item) &&
			slices.ContainsFunc(before(), func(a addition) bool { return a.texts == r.texts }) &&
			!slices.ContainsFunc(before(), func(a addition) bool { return a.itemKey == r.itemKey })
	}
	for i := range d.ops {
		op := &d.ops[i]
		for j := range op.Writes {
			if w, s := &op.Writes[j], d.Slot(op.Writes[j].Slot); s != nil && d.losesHiddenEntry(op.Key, s, w) {
				op.Seen.Except = append(op.Seen.Except, Exception{Slot: s.ID})
			}
		}
		for _, r := range d.removalsOf(op) {
			switch {
			case !added().mayHave(r.root.ID, r.worded) && !wasCopied(r):
			case r.write != nil:
				r.write.guess(r.item)
			default:
				op.Seen.Except = append(op.Seen.Except, d.hiddenSlots(d.shape(d.Version, op.Table), op.ID)...)
			}
		}
	}
	if d.Removals != nil {
		d.doubtEarlierRemovals(all())
	}
}

func outermostHolder(s *Slot) string { return fmt.Sprint(s.ID) }

// goneAndFresh returns the items that a write removes and those that it adds, at any depth, by their hidden ids.
func goneAndFresh(s *Slot, w *Write) (gone, fresh map[string]worded) {
	gone, fresh = map[string]worded{}, map[string]worded{}
	if collectTexts(s.Def.Type, w.Value.Decode(), outermostHolder(s), fresh); w.Base != "" {
		collectTexts(s.Def.Type, w.Base.Apply(w.Value).Decode(), outermostHolder(s), gone)
	}
	for id := range gone {
		if _, stays := fresh[id]; stays {
			delete(gone, id)
			delete(fresh, id)
		}
	}
	return gone, fresh
}

func (w *Write) guess(id string) {
	if w.Items == nil {
		w.Items = new(ItemNotes)
	}
	if at, found := slices.BinarySearch(w.Items.Guessed, id); !found {
		w.Items.Guessed = slices.Insert(w.Items.Guessed, at, id)
	}
}

func (d *draft) wordedEntry(sh *shape, writes []Write, cells []Cell) (parent string, _ worded) {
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
	return text(values[d.Slot(sh.Link.Slot).Index].Value), worded{strings.Join(texts, "\n"), sh.Name}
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
func collectTexts(t schema.Type, v any, holder string, found map[string]worded) {
	array, _ := v.([]any)
	for i := 0; t.Of != nil && i < len(array); i++ {
		collectTexts(*t.Of, array[i], holder, found)
	}
	var texts []string
	object, _ := v.(map[string]any)
	for name, part := range object {
		if inner := items.TypeAt(t, name); items.HasIDs(inner) {
			collectTexts(inner, part, cmp.Or(items.ID(v), holder)+"."+name, found)
		} else if name != "id" {
			texts = withText(texts, inner, part)
		}
	}
	if id := items.ID(v); id != "" {
		found[id] = worded{strings.Join(texts, "\n"), holder}
	}
}

// losesHiddenEntry reports whether a write may give an entry of a map another key, although the entry has hidden values.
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
	gone, fresh, added := maps.Clone(entries(all, s)), map[any]bool{}, newAdditions()
	if w.Base != "" {
		gone, _ = s.Bare(w.Base.Apply(w.Value).Decode()).(map[string]any)
	}
	for name, entry := range saved {
		if _, stays := gone[name]; !stays {
			fresh[encoded(entry)] = true
			added.add("", wordedMember(name, entry))
		}
		delete(gone, name)
	}
	for name, entry := range gone {
		isHidden := func(form *Slot) bool {
			return !form.IsMemory() && entries(implied, form) != nil && destroyed(entries(all, form)[name], entries(implied, form)[name], nil, "") != nil
		}
		if (fresh[encoded(entry)] || added.mayHave("", wordedMember(name, entry))) && slices.ContainsFunc(s.Field(), isHidden) {
			return true
		}
	}
	return false
}

func wordedMember(name string, entry any) worded {
	var texts []string
	for _, v := range members(entry) {
		texts = withText(texts, schema.Type{Kind: schema.String}, v)
	}
	return worded{strings.Join(texts, "\n"), name}
}
