package lower

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file finds the entries that the author of a whole list saw, and which of those each saved entry is.

// A seenEntry is an entry as an author saw it.
type seenEntry struct {
	fields map[string]any
	// id is empty if only a base tells of the entry, and that gives none. position is empty unless the entry is still in the list.
	id, position string
	// isSure says that the author surely knew the entry.
	isSure bool
}

func (s *seenEntry) isListed() bool { return s.position != "" }

// seenEntries returns the entries that the author of a write saw.
func (d *draft) seenEntries(w *wholeList) []seenEntry {
	present := d.entriesIn(w, d.seen())
	known := present
	if w.isRecalled {
		listed := map[string]bool{}
		for _, e := range present {
			listed[e.id] = true
		}
		if known = d.entriesIn(w, d.knew()); w.base == nil {
			d.entriesAsRead(w, known)
		}
		for i := range known {
			if !listed[known[i].id] {
				known[i].position = ""
			}
		}
	}
	if w.List.Form == schema.AsFirst { // a plain value goes to the entry that is first now, with the one that was seen as its base
		if w.base == nil && w.isRecalled {
			w.base = []map[string]any{}
			for _, first := range known[:min(len(known), 1)] {
				w.base = append(w.base, first.fields)
			}
		}
		w.isRecalled = w.isRecalled && len(known) > 0 && len(present) > 0 && known[0].id == present[0].id
		return present
	} else if w.base == nil {
		return known
	}
	said := make([]seenEntry, len(w.base))
	if w.isRecalled = w.isRecalled && slices.EqualFunc(w.base, known, w.agrees); w.isRecalled {
		copy(said, known)
	} else {
		found, _ := w.pairEntries(w.base, present)
		for i, at := range found {
			if said[i].id = text(w.base[i]["id"]); at >= 0 {
				said[i] = present[at]
			}
		}
	}
	for i := range said {
		said[i].fields, said[i].isSure = w.base[i], true
	}
	return said
}

func (d *draft) entriesIn(w *wholeList, src lens.Space) (seen []seenEntry) {
	for _, e := range d.Entries(w.Shape, w.parent, src) {
		fields, _ := d.DocumentOf(w.Shape, e.Subject)
		// A list that cannot be updated whole loses only entries that the author surely knew.
		isSure := !d.Program || w.isRecalled || w.List.Form != "" && d.Past == nil || d.isOwn(e.Last(w.Link.Slot))
		seen = append(seen, seenEntry{fields, e.ID, e.Order, isSure})
	}
	return seen
}

// agrees reports whether an entry has every value that a base gives it.
func (w *wholeList) agrees(said map[string]any, e seenEntry) bool {
	return (isAnonymous(said) || said["id"] == any(e.id)) && len(changesIn(w.Shape, e.fields, "", said)) == 0
}

// pairEntries returns the index of the seen entry that each of some others is, or a negative number, and the indexes of the seen
// entries that are in doubt. An entry is that whose id it names, or else one that is like it.
func (w *wholeList) pairEntries(entries []map[string]any, seen []seenEntry) (found, doubted []int) {
	byID := map[string]int{}
	for at, s := range seen {
		byID[s.id] = at
	}
	const none = items.Unpaired - 1
	found = slices.Repeat([]int{items.Unpaired}, len(entries))
	for i, fields := range entries {
		if at, isKnown := byID[text(fields["id"])]; isKnown && seen[at].id != "" {
			found[i] = at
		} else if !isAnonymous(fields) {
			found[i] = none
		}
	}
	if !slices.Contains(found, items.Unpaired) {
		return found, nil
	}
	t := schema.Type{Kind: schema.Object, Fields: map[string]schema.Type{}} // what no entry gives cannot tell them apart
	for _, path := range pathsOf(w.Shape) {
		if slices.ContainsFunc(entries, func(fields map[string]any) bool { _, isGiven := lens.LookUp(fields, path); return isGiven }) {
			t.Fields[path] = schema.Type{Kind: schema.JSON}
			if f := fieldAt(w.Shape, path); f != nil {
				t.Fields[path] = f.Def.Type
			}
		}
	}
	var given, shown []any
	for _, fields := range entries {
		given = append(given, flatten(t, fields))
	}
	for _, s := range seen {
		shown = append(shown, flatten(t, s.fields))
	}
	found, doubted = items.Match(t, shown, given, found, "")
	keepsIDs := slices.ContainsFunc(entries, func(fields map[string]any) bool { return !isAnonymous(fields) })
	for i, at := range found { // its place alone does not make an entry another
		if at < 0 || !isAnonymous(entries[i]) {
			continue
		} else if keepsIDs && !items.AreAlike(t, shown[at], given[i]) || expr.Align(given[i:i+1], shown[at:at+1], "")[0] < 0 {
			found[i], doubted = items.Unpaired, append(doubted, at)
		}
	}
	return found, slices.DeleteFunc(doubted, func(at int) bool { return keepsIDs && !slices.Contains(found, at) })
}

// flatten returns the values of an entry at the paths that are the fields of t.
func flatten(t schema.Type, fields map[string]any) items.Item {
	flat := items.Item{}
	for path := range t.Fields {
		flat[path], _ = lens.LookUp(fields, path)
	}
	return flat
}

// unseenRemovals returns the ids of the entries that colleagues may have removed since a program read the list, by their content.
// Where its cursor tells what it knew, there are none.
func (d *draft) unseenRemovals(w *wholeList) map[string][]string {
	var removed []lens.Subject
	for id, r := range d.now().Children(w.Slot, w.Link.Slot, w.parent) {
		isMissed := r.Deleted() && !d.isOwn(r.Last(lens.DeletedSlot)) && (d.Past == nil || !d.Past.IsExact(lens.Key{Table: w.Slot, ID: id}))
		if isMissed && r.Text(w.Link.Slot) == w.parent && d.Meets(w.Shape, lens.Subject{ID: id, Record: r, Src: d.now()}) {
			removed = append(removed, lens.Subject{ID: id, Record: r, Src: d.now()})
		}
	}
	slices.SortFunc(removed, func(a, b lens.Subject) int { return cmp.Compare(b.Born, a.Born) })
	byContent := map[string][]string{}
	for _, of := range removed {
		fields, _ := d.DocumentOf(w.Shape, of)
		byContent[contentOf(w.Shape, fields)] = append(byContent[contentOf(w.Shape, fields)], of.ID)
	}
	return byContent
}

// contentOf returns the JSON of an entry's fields and lists, with no ids, and with the defaults of those that are left out.
func contentOf(sh *lens.Shape, fields map[string]any) string {
	values := make([]any, len(sh.Shown))
	for i, f := range sh.Shown {
		var isGiven bool
		if values[i], isGiven = lens.LookUp(fields, f.Path); !isGiven {
			values[i] = clearedValue(f)
		}
	}
	for _, list := range sh.Lists {
		v, _ := lens.LookUp(fields, list.List.Path)
		entries, _ := asEntries(list, v)
		values = append(values, expr.MapItems(entries, func(inner map[string]any) any { return contentOf(list, inner) }))
	}
	return expr.ToJSON(values)
}
