package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Ana sets the quantity of a line. Cy sees that and adds another line, so his cell replaces hers. If Bo, who has seen neither,
// then sets that quantity, it is Ana who has lost something, and not Cy. So each write to an array whose items have ids leaves
// a note of what it has changed. Notes are shares, and pass from cell to cell until a write that has seen them changes the same, or one that
// has not is a conflict with them.

const (
	maxNotes       = 32
	maxNoteChanges = 16
)

// A change is an item's name, and then a space and a field unless the whole item has come or gone.
type change string

// unknownChange stands for changes that have no name: those of order, of items that cannot be told apart, or too many.
const unknownChange change = ""

func (c change) split() (item, field string) {
	item, field, _ = strings.Cut(string(c), " ")
	return item, field
}

func (s Share) isNote() bool { return s.Pieces.Tag() == value.TagObject }

func (s Share) changes() (all []change) {
	note, _ := s.Pieces.Decode().(map[string]any)
	for _, c := range piecesOf(note["changed"]) {
		all = append(all, change(text(c)))
	}
	return all
}

func (s Share) withChanges(all ...change) Share {
	s.Pieces, _ = value.Encode(map[string]any{"changed": expr.MapItems(all, func(c change) any { return string(c) })}) // it is small
	return s
}

// keyOfItems returns the field by which the items of a slot are named, if any is. It reports whether they have ids in some version.
func (w *write) keyOfItems(s *slot) (key string, ok bool) {
	if s.def.Type.Of == nil {
		return "", false
	}
	keyed := s
	for _, h := range s.route {
		if !keyed.def.Type.Keyed && h.remembers() && h.version() <= w.horizon() {
			keyed = h.to[0]
		}
	}
	return w.era(&w.from).keys[keyed.id], keyed.def.Type.Keyed
}

// namedItems are the items of an array, by a hash of each one's key, or else of its id.
type namedItems struct {
	names  []string
	byName map[string]map[string]any
	others []any // those that have neither, or that repeat a name
}

func nameItems(array any, key string) namedItems {
	n := namedItems{byName: map[string]map[string]any{}}
	items, _ := array.([]any)
	for _, item := range items {
		fields, _ := item.(map[string]any)
		by := fields[key]
		if by == nil {
			by = fields["id"]
		}
		if name := expr.KeyID(by); by == nil || n.byName[name] != nil {
			n.others = append(n.others, item)
		} else {
			n.names, n.byName[name] = append(n.names, name), fields
		}
	}
	return n
}

// An arrayChange is what a write does to the items of its array.
type arrayChange struct {
	key        string
	base, ours namedItems
	changes    []change // sorted
	replaced   []change // those of them by which it has overwritten an unseen value, whose authors are told
}

// changesToItems returns nil unless the items of the write's array have ids in some version.
func (w *write) changesToItems(cells []Cell, set *Set) *arrayChange {
	key, ok := w.keyOfItems(w.slot)
	if !ok || w.lastOverwritten(cells, w.slot) < 0 {
		return nil
	}
	base, isKnown := w.knownBase(cells, set)
	if !isKnown {
		return &arrayChange{changes: []change{unknownChange}}
	}
	e := &arrayChange{key: key, base: nameItems(base, key), ours: nameItems(set.Value.Decode(), key)}
	found := map[change]bool{}
	for _, name := range slices.Concat(e.base.names, e.ours.names) {
		was, is := e.base.byName[name], e.ours.byName[name]
		if was == nil || is == nil || !same(was["id"], is["id"]) {
			found[change(name)] = true
			continue
		}
		for _, fields := range [...]map[string]any{was, is} {
			for field := range fields {
				if !same(was[field], is[field]) {
					found[change(name+" "+field)] = true
				}
			}
		}
	}
	common := func(a, b namedItems) []string {
		return slices.DeleteFunc(slices.Clone(a.names), func(name string) bool { return b.byName[name] == nil })
	}
	if !same(e.base.others, e.ours.others) || !slices.Equal(common(e.base, e.ours), common(e.ours, e.base)) {
		found[unknownChange] = true
	}
	e.changes = slices.Sorted(maps.Keys(found))
	return e
}

// notesLeft returns the notes of the write's cell, the latest first. cells are those before it.
func (w *write) notesLeft(cells []Cell, old []Share) (notes []Share) {
	if w.items == nil {
		return nil
	}
	unknownUpTo := func(s Stamp) Share { // nobody's own, so only a cursor shows that it was seen
		return Share{Stamp: Stamp{Position: s.Position, Version: s.Version}, Slot: w.slot.id}.withChanges(unknownChange)
	}
	own := w.items.changes
	if len(own) > maxNoteChanges {
		own = []change{unknownChange}
	}
	if len(own) > 0 {
		notes = append(notes, Share{Stamp: w.cell.Stamp, Slot: w.slot.id}.withChanges(own...))
	}
	if len(old) == 0 {
		return append(notes, unknownUpTo(cells[w.lastOverwritten(cells, w.slot)].Stamp))
	}
	for _, note := range old {
		all := note.changes()
		left := slices.DeleteFunc(slices.Clone(all), func(c change) bool {
			item, _ := c.split()
			return c != unknownChange && (w.saw(&note.Stamp) || slices.Contains(w.items.replaced, c)) && (slices.Contains(own, c) || slices.Contains(own, change(item)))
		})
		if len(left) == len(all) {
			notes = append(notes, note)
		} else if len(left) > 0 {
			notes = append(notes, note.withChanges(left...))
		}
	}
	if len(notes) > maxNotes {
		notes = append(notes[:maxNotes-1], unknownUpTo(notes[maxNotes-1].Stamp))
	}
	return notes
}

// clashesWith reports whether the write changes what a note names, to something else than a lost value has there.
// Two fields that each slot alone has may be forms of one.
func (w *write) clashesWith(note *Share, theirs namedItems) bool {
	own, other := w.slot.def.Type.Of.Fields, w.Translator.slot(note.Slot).def.Type.Of.Fields
	for _, c := range note.changes() {
		name, changed := c.split()
		ours, lost := w.items.ours.byName[name], theirs.byName[name]
		for _, c := range w.items.changes {
			item, field := c.split()
			_, theyHave := other[field]
			_, weHave := own[changed]
			switch {
			case item != name || c == unknownChange:
			case field == "" || changed == "":
				if !same(ours, lost) {
					return true
				}
			case field == changed && !same(ours[field], lost[field]), !theyHave && !weHave:
				return true
			}
		}
	}
	return false
}

// nameAuthors makes the overwrites of a write, which start at first, name those whose changes to items it has met. If the notes account for
// every unseen change, it leaves out the others.
func (w *write) nameAuthors(cells []Cell, written int, conflicts []Conflict, first int) []Conflict {
	e, listed := w.items, conflicts[first:]
	if e == nil || len(listed) == 0 || listed[0].Kind != Overwrite {
		return conflicts
	}
	var losses, named []Conflict
	var values []namedItems
	for _, c := range listed {
		losses = append(losses, c.Losses()...)
	}
	isComparable := func(id schema.Slot) bool {
		s := w.Translator.slot(id)
		key, ok := w.keyOfItems(s)
		return ok && key == e.key && !s.converts(w.horizon())
	}
	isExact := w.cell.merges() && isComparable(w.slot.id) && !slices.Contains(e.changes, unknownChange)
	isAdrift := false // its base has a value that no unseen write has replaced, so it came from a rejected edit
	for _, loss := range losses {
		theirs := nameItems(loss.Lost.Value.Decode(), e.key)
		values, isExact = append(values, theirs), isExact && isComparable(loss.Lost.Slot) && theirs.others == nil
		for _, c := range e.changes {
			name, field := c.split()
			was, is := e.base.byName[name], theirs.byName[name]
			isExact = isExact && (was == nil) == (is == nil)
			isAdrift = isAdrift || w.op.followsPending() && field != "" && !same(was[field], is[field])
		}
	}
	notes := slices.DeleteFunc(slices.Clone(cells[w.lastOverwritten(cells, w.slot)].Shares.All()), func(s Share) bool { return !s.isNote() })
	hasClashed, replaced := map[uint64]bool{}, []change(nil)
	for _, note := range slices.Backward(notes) {
		if w.saw(&note.Stamp) {
			continue
		}
		i := slices.IndexFunc(losses, func(c Conflict) bool { return c.Lost.Position >= note.Position })
		isExact = isExact && i >= 0 && isComparable(note.Slot) && !slices.ContainsFunc(note.changes(), func(c change) bool {
			return c == unknownChange || slices.ContainsFunc(e.changes, func(own change) bool { item, _ := own.split(); return change(item) == c })
		})
		if i < 0 || hasClashed[note.Position] || !w.clashesWith(&note, values[i]) {
			continue
		}
		hasClashed[note.Position] = true
		for _, c := range note.changes() {
			if name, field := c.split(); field != "" && slices.Contains(e.changes, c) && !same(e.ours.byName[name][field], values[i].byName[name][field]) {
				replaced = append(replaced, c)
			}
		}
		if c := losses[i]; note.Subject == w.from.Subject && note.Author == w.from.Author {
			isExact = false
		} else if c.Lost.Position != note.Position {
			if c.Lost.Stamp = note.Stamp; note.Slot != c.Lost.Slot {
				c.Lost.Version = losses[i].Lost.Version // which says how to read the value
			}
			named = append(named, c)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(losses), func(c Conflict) bool {
		return isExact && len(notes) > 0 && (len(hasClashed) > 0 || isAdrift) && !hasClashed[c.Lost.Position]
	})
	if len(kept) == len(losses) {
		kept = listed
	}
	named = append(named, kept...)
	if conflictBytes(named)-conflictBytes(listed) > allowanceBytes+allowanceFactor*written {
		return conflicts
	}
	if isExact { // or else two items may have one name
		e.replaced = replaced
	}
	return append(conflicts[:first], named...)
}

func conflictBytes(conflicts []Conflict) (bytes int) {
	for _, c := range conflicts {
		for _, cell := range append(slices.Clip(c.Before), c.Lost, c.Won) {
			bytes += cell.bytes()
		}
	}
	return bytes
}
