package array

import (
	"encoding/json"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A convert computes its items afresh, so a reader gives them ids from their content. Where the items have hidden values, are rows or
// merge, the server matches them with the present ones, once, and logs every form in one cell. Elsewhere the write stays a plain cell,
// and counts as one value.

// entrance returns the hop by which a write to a slot outside the family reaches it, and the form that this computes.
func (f *Family) entrance(s *lens.Slot) (_ *lens.Hop, form int) {
	for _, h := range s.Route() {
		for _, to := range h.To {
			if form := f.form(to.ID); form >= 0 {
				return h, form
			}
		}
	}
	return nil, -1
}

// Follow takes a write that has been resolved as one value, to a slot that the field does not [Field.Has], and lets the items follow.
// next has the values after it. If the result has a cell, that is to be logged in place of the write's.
func (f *Field) Follow(scene *Scene, w *Write, next lens.Values) Result {
	s, how := scene.start(), byCursor
	if w.Purpose != Replace && reflect.DeepEqual(w.Base, s.Now[w.Slot.Index].Value) {
		how = byCursorOrBase
	}
	s.result.Next = slices.Clone(next)
	s.follow(f, nil, w.Slot, how)
	s.result.Book = s.book.Book
	return s.result
}

// follow resolves the items that a write has computed, in each family but its own.
func (s *session) follow(f *Field, own *Family, written *lens.Slot, how sight) {
	for _, family := range f.families {
		if family == own {
			continue
		}
		h, form := family.entrance(written)
		if form < 0 {
			continue
		}
		r := s.resolution(family, family.formsIn(s.Now), form)
		t, was, is := r.typeOf(form), s.Now[r.slots[form].Index], s.result.Next[r.slots[form].Index]
		r.sight, r.mode, r.revives = how, following, was.Untranslated
		isSame := items.Equal(t, bare(t, was.Value), bare(t, is.Value))
		if !r.needsIDs() && !isSame {
			r.replaceAll(is.Value)
			s.book.setWhole(r.slots[0].ID, whole{s.By, written.ID, true})
			continue
		}
		if h.Items == nil { // a logged cell has the ids that were matched, and not those that a device derives
			is.Value = items.Derive(t, bare(t, is.Value))
		}
		removals := r.unseenRemovals()
		after, _ := r.resolve(was.Value, r.match(was.Value, is.Value))
		r.reportReturns(removals, after)
		if w := s.book.wholes[r.slots[0].ID]; is.Untranslated {
			s.book.setWhole(r.slots[0].ID, whole{s.By, written.ID, true})
		} else if w.stands && !isSame {
			s.book.setWhole(r.slots[0].ID, whole{w.by, w.slot, false})
		}
		if !r.agree(after, r.formsIn(s.result.Next)) {
			r.memorize(after)
			r.setIn(s.result.Next, after)
			s.result.Cell, s.result.AsWritten = f.slots, false
		}
	}
}

// replaceAll forgets the items of a family that a write has replaced as one value. Whoever had written one unseen is told.
func (r *resolution) replaceAll(computed any) {
	told := map[lens.OpKey]bool{}
	tell := func(c claim, id string) {
		if view := r.view(r.by); c.by != nil && !c.vague && c.kind != guessed && !told[c.by.Op] && !view.Saw(c.by) && !(view.NoCursor && r.sight != byCursor) {
			told[c.by.Op] = true
			r.open(lens.Conflict{
				Lost: lens.Side{Stamp: c.by.Stamp, Sets: []lens.Set{r.set(r.form, r.before[r.form])}},
				Won:  lens.Side{Stamp: r.by.Stamp, Sets: []lens.Set{r.set(r.form, computed)}},
			})
		}
	}
	for key, e := range r.book.entries() {
		if key.family != r.slots[0].ID {
			continue
		}
		tell(claim{by: e.born.by}, key.id)
		for _, n := range e.below("") {
			for _, c := range n.claims {
				tell(c, key.id)
			}
		}
		if r.book.set(key, nil); len(e.strays) > 0 {
			r.book.entry(key).strays = e.strays
		}
	}
}

// overridesWhole reports whether a write replaces the family's value. It does if its author had not seen a write that counts as one value.
func (r *resolution) overridesWhole() bool {
	w := r.book.wholes[r.slots[0].ID]
	if !w.stands {
		return false
	}
	r.book.setWhole(r.slots[0].ID, whole{w.by, w.slot, false})
	view, i := r.view(r.by), slices.IndexFunc(r.field.slots, func(s *lens.Slot) bool { return s.ID == w.slot })
	if view.Saw(w.by) || i < 0 {
		return false
	}
	r.losses = append(r.losses, loss{lost: w.by, won: r.by, outer: &lens.Set{Slot: w.slot, Value: encode(r.Now[r.field.slots[i].Index].Value)}})
	return true
}

// match gives computed items the ids of the shown ones that they are, and notes its guesses.
func (r *resolution) match(shown, computed any) any {
	t := r.typeOf(r.form)
	given, notes := items.Give(t, shown, bare(t, computed), items.Save{Keys: r.keys[r.form](), Seed: seedOf(r.by.Op)})
	r.note(lens.ItemNotes{Guessed: notes.Guessed})
	return r.keepDerived(t, nil, "", shown, computed, given)
}

// keepDerived lets each new item keep the id from its content, if that is free. Any other such id becomes an alias.
func (r *resolution) keepDerived(t schema.Type, parent path, name string, shown, computed, given any) any {
	if given == nil {
		return nil
	}
	var result any = slices.Clone(list(given))
	if t.Kind == schema.Map {
		result = items.With(given, "", items.Field(given, ""))
	}
	derivedKeys := keysOf(computed)
	for i, key := range keysOf(given) {
		derived, item := parent.to(name, derivedKeys[i]), r.child(given, key)
		original, former := r.child(computed, derivedKeys[i]), r.child(shown, key)
		switch {
		case former == nil && r.isFree(derived, shown):
			item = original
		case key != derivedKeys[i]:
			r.noteAlias(derived, key)
			fallthrough
		default:
			if p := parent.to(name, key); t.Of.Of != nil {
				item = r.keepDerived(*t.Of, p, "", former, original, item)
			} else {
				for field, inner := range t.Of.Fields {
					if items.IsCut(inner) {
						item = items.With(item, field, r.keepDerived(inner, p, field, items.Field(former, field), items.Field(original, field), items.Field(item, field)))
					}
				}
			}
		}
		if t.Kind == schema.Map {
			items.Open(result)[key] = item
		} else {
			list(result)[i] = item
		}
	}
	return result
}

func (r *resolution) isFree(p path, shown any) bool {
	e := r.book.get(r.keyOf(p.top()))
	isUsed := len(p) == 1 && e != nil && (e.hasLeft() || len(e.strays) > 0) || r.peek(r.form, p) != nil
	return !isUsed && r.child(shown, p.last().key) == nil && r.at(r.before[r.form], p) == nil
}

// Merge resolves a write item by item, although the field does not [Field.Has] its slot. It does so only if the write meets another,
// and if the items hold all that its base, its value and the result do, as those of a JSON text do. Otherwise the caller resolves the
// write as one value, and calls [Field.Follow].
func (f *Field) Merge(scene *Scene, w *Write) (_ Result, ok bool) {
	family := f.families[0]
	h, form := family.entrance(w.Slot)
	if len(f.families) > 1 || form < 0 || w.Purpose != Edit && w.Purpose != Recreate || !family.needsIDs() || scene.Book.wholes[family.slots[0].ID].stands {
		return Result{}, false
	}
	now, array, wraps := scene.Now, family.slots[form], h.Items != nil
	through := func(s *lens.Slot, v any, to *lens.Slot) lens.Value {
		values := slices.Clone(now)
		values.Put(s, v)
		return values[to.Index]
	}
	base, value := through(w.Slot, w.Base, array), through(w.Slot, w.Value, array)
	isExact := func(computed lens.Value, written any) bool {
		return !computed.Untranslated && (wraps || written == nil || isSameData(through(array, computed.Value, w.Slot).Value, written))
	}
	if !w.MeetsWhole && reflect.DeepEqual(w.Base, now[w.Slot.Index].Value) || now[array.Index].Untranslated || !wraps && slices.ContainsFunc(h.From, (*lens.Slot).IsMemory) ||
		!isExact(base, w.Base) || !isExact(value, w.Value) {
		return Result{}, false
	}

	s := scene.start()
	r, t := s.resolution(family, family.formsIn(now), form), array.Def.Type
	r.take(w)
	shown := r.recall(t, base.Value)
	doubtful := r.guessed
	r.guessed = map[string]bool{}
	saved := value.Value // two creates share their equal items
	if r.mode != recreating {
		saved = r.match(shown, saved)
	}
	for i, keys := 0, keysOf(shown); i < len(keys); i++ {
		if id := keys[i]; doubtful[id] && !items.Equal(*t.Of, r.child(shown, id), r.child(saved, id)) {
			r.guessed[id] = true
		}
	}
	after, isPlain := r.resolve(shown, saved)
	if back := through(w.Slot, through(array, after[form], w.Slot).Value, array); !wraps && !items.Equal(t, bare(t, back.Value), bare(t, after[form])) {
		return Result{}, false
	}
	return s.finish(family, after, form, isPlain, nil), true
}

// recall gives the items that a base computes the ids of those, present or removed, that its author can have had on show.
func (r *resolution) recall(t schema.Type, base any) any {
	shown := r.before[r.form]
	if items.IsList(t) {
		view := r.view(r.by)
		misses := func(kind claimKind) func(claim) bool {
			return func(c claim) bool { return c.kind == kind && !view.Saw(c.by) }
		}
		known := slices.DeleteFunc(slices.Clone(list(shown)), func(item any) bool {
			claims := r.node(r.form, path{{key: items.ID(item)}}).claims
			isSeen := func(c claim) bool { return c.kind == added && (c.vague || view.NoCursor || view.Saw(c.by)) }
			return slices.ContainsFunc(claims, misses(added)) && !slices.ContainsFunc(claims, isSeen)
		})
		for _, ghost := range r.ghosts(func(n *node) bool { return slices.ContainsFunc(n.claims, misses(removed)) }) {
			id := items.ID(ghost)
			known = list(items.Insert(known, items.Open(ghost), beside(items.IDs(known), id, append(slices.Clip(r.peek(r.form, path{{key: id}}).among), id))))
		}
		shown = known
	}
	given, notes := items.Give(t, shown, bare(t, base), items.Save{Keys: r.keys[r.form](), Seed: seedOf(r.by.Op) + 1})
	r.note(lens.ItemNotes{Guessed: notes.Guessed})
	return given
}

// isSameData reports whether two values are equal, or are texts that spell equal JSON.
func isSameData(a, b any) bool {
	parse := func(v any) any {
		var parsed any
		if text, ok := v.(string); ok && json.Unmarshal([]byte(text), &parsed) == nil {
			return withoutNulls(parsed)
		}
		return v
	}
	return reflect.DeepEqual(a, b) || reflect.DeepEqual(parse(a), parse(b))
}

func withoutNulls(v any) any {
	for name, inner := range items.Open(v) {
		if withoutNulls(inner) == nil {
			delete(items.Open(v), name)
		}
	}
	for _, inner := range list(v) {
		withoutNulls(inner)
	}
	return v
}
