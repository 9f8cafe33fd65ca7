package resolve

import (
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A wrong lens shows the depths [12, 13, 14], and Ana removes the second. The right one gives [1.2, 1.3, 1.4], in which her base has no
// item. So the lens that she had serves only to find what she changed. Her write is corrected to the one that makes the same change in
// the right translation of her base, and that is resolved as any other. A change that cannot be placed in this way is a conflict.

// A placing says what is known of where the change of a write belongs.
type placing int

const (
	placed placing = iota
	// baseLost says that no state of the field explains the base, or that some of its words or items are in none.
	baseLost
	// unpaired says that a wrong lens showed the base, and that its pieces cannot be told from others that are spelled alike.
	unpaired
)

// corrected returns the write that the author would have made had no wrong lens shown her its base.
func (s *step) corrected(f *compiledField, w *lens.Write) (*lens.Write, placing) {
	if s.mayCorrect(f, w) {
		s.note.bases = slices.DeleteFunc(s.note.bases, func(noted lens.Set) bool { return noted.Slot == w.Slot })
		right, isFound := s.rightBase(f, w)
		if !isFound {
			return w, f.uncorrected(w, false)
		} else if right == w.Base.Apply(w.Value) {
			return w, s.placingOfLookalike(f, w, true)
		} else if _, ok := f.transplant(w, right); !ok || s.selectsOthers(f, w, right) || s.mispairs(f, w, right) {
			return w, f.uncorrected(w, true)
		}
		s.note.bases = append(s.note.bases, lens.Set{Slot: w.Slot, Value: right})
	}
	return f.asNoted(w, &s.note), s.placingOfLookalike(f, w, false)
}

// placingOfLookalike returns the placing of a write whose base is right, but may have been shown by a wrong lens too. That is noted,
// since a replay cannot ask what the op's cursor had reached. Unless mayLook is set, it goes by the note alone.
func (s *step) placingOfLookalike(f *compiledField, w *lens.Write, mayLook bool) placing {
	if slices.Contains(s.note.misled, w.Slot) && w.Base != "" && f.slots[f.index(w.Slot)].Def.Type.Kind == schema.Array {
		return unpaired
	} else if !mayLook || s.repair != nil && !s.IsAmended(w.Slot, s.revision) || !s.mayRemoveNamesake(f, w) || !s.looksAlike(f, w) {
		return placed
	}
	s.note.misled = append(s.note.misled, w.Slot)
	return unpaired
}

// uncorrected returns what is known of a write that could not be corrected, although its base may have been found.
func (f *compiledField) uncorrected(w *lens.Write, isBaseFound bool) placing {
	switch own := f.index(w.Slot); {
	case f.items != nil && f.items.KeepsIDs(f.slots[own]): // an id that is missing has been removed or moved, which is an ordinary race
		return placed
	case !isBaseFound || f.items != nil && f.items.Has(f.slots[own]) || f.Rule(own) == schema.MergeText:
		return baseLost
	}
	return unpaired
}

// mispairs reports whether a former lens shows an item of the right base as another than the one that a transplant takes it for.
func (s *step) mispairs(f *compiledField, w *lens.Write, right value.Raw) bool {
	viewsThrough := s.mistranslator(f, w.Slot)
	var sources []int // the forms beyond an amended lens
	for i := range f.slots {
		if slices.ContainsFunc(viewsThrough(i, right.Decode()), func(view value.Raw) bool { return view != right }) {
			sources = append(sources, i)
		}
	}
	return w.Value != right && items.Mispairs(w.Base.Apply(w.Value).Decode(), right.Decode(), func(v any) (views []any) {
		for _, source := range sources {
			for _, view := range viewsThrough(source, v) {
				views = append(views, view.Decode())
			}
		}
		return views
	})
}

// mistranslator returns a function that gives what former lenses show in a slot, if the present ones show a value that has come from a source.
func (s *step) mistranslator(f *compiledField, slot schema.Slot) func(source int, v any) []value.Raw {
	blank := f.fold(nil)
	return func(source int, v any) []value.Raw {
		form := f.fold([]lens.Cell{{Set: lens.Set{Slot: slot, Value: encode(v)}}})[source]
		if form.Untranslated || encode(form.Value) == encode(blank[source].Value) {
			return nil // the value has not reached that form
		}
		return s.formerViews(slot, []lens.Cell{{Set: lens.Set{Slot: f.id(source), Value: encode(form.Value)}}})
	}
}

// selectsOthers reports whether a write's base and the right one each have a value of their own that another form has unchanged. The
// lenses then select different items, as filters do, and these must not be paired by place.
func (s *step) selectsOthers(f *compiledField, w *lens.Write, right value.Raw) bool {
	shown, correct := items.LeavesOf(w.Base.Apply(w.Value).Decode()), items.LeavesOf(right.Decode())
	for i, form := range f.fold(s.claims.cells) {
		if source := items.LeavesOf(form.Value); f.slots[i].ID != w.Slot && len(shown.Without(correct).Among(source)) > 0 && len(correct.Without(shown).Among(source)) > 0 {
			return true
		}
	}
	return false
}

// asNoted returns a write as its step's note corrects it.
func (f *compiledField) asNoted(w *lens.Write, n *note) *lens.Write {
	if right, isNoted := n.baseOf(w.Slot); isNoted {
		if corrected, ok := f.transplant(w, right); ok {
			return corrected
		}
	}
	return w
}

// mayCorrect reports whether the step is to find out which lens showed the base of a write. Other steps go by their notes.
func (s *step) mayCorrect(f *compiledField, w *lens.Write) bool {
	if s.inTurn != nil {
		_, isNoted := s.note.baseOf(w.Slot)
		return !isNoted && s.by.CrossesRestore() && !s.writesFromNote() && s.inTurn.replayer.mayCorrect(f, w)
	} else if len(s.amendments) == 0 || s.record == nil || s.logged != nil || w.Base == "" || f.packs || !f.hasPieces(w.Slot) || s.writesFromNote() {
		return false
	} else if s.repair != nil {
		return !s.repair.isFormer && s.IsAmended(w.Slot, s.repair.sound)
	}
	return s.IsAmended(w.Slot, 0)
}

// MayCorrect reports whether a write to a slot may be corrected.
func (res *Resolver) MayCorrect(slot schema.Slot) bool {
	if !res.IsAmended(slot, 0) {
		return false
	}
	return res.field(fieldKey{slot: slot, era: res.era(res.revision), version: slot.Version()}).hasPieces(slot)
}

// RemovesAmendedMember reports whether an op removes a member with no id from an array that was amended after some revision.
// It needs the full steps even if its base is the present value: see [step.looksAlike].
func (res *Resolver) RemovesAmendedMember(op *lens.Op, seenRevision func(*lens.Op) uint64) bool {
	return slices.ContainsFunc(op.Writes, func(w lens.Write) bool {
		if w.Base == "" || w.Slot == lens.DeletedSlot || !res.IsAmended(w.Slot, 0) || res.t.Slot(w.Slot).Def.Type.Kind != schema.Array {
			return false
		}
		f := res.field(fieldKey{slot: w.Slot, era: res.era(res.revision), version: w.Slot.Version()})
		if f.items != nil && f.items.Has(f.slots[f.index(w.Slot)]) || !res.IsAmended(w.Slot, seenRevision(op)) {
			return false
		}
		shown, _ := w.Base.Apply(w.Value).Decode().([]any)
		saved, _ := w.Value.Decode().([]any)
		return len(shown) > 1 && slices.ContainsFunc(threeway.Pair(shown, saved), func(at int) bool { return at < 0 })
	})
}

// hasPieces reports whether a write to a slot may leave some of its base as it was: items, members, or words that merge.
func (f *compiledField) hasPieces(slot schema.Slot) bool {
	if f == deletedField {
		return false
	}
	t := f.slots[f.index(slot)].Def.Type
	return t.Of != nil || t.Kind == schema.JSON || f.Rule(f.index(slot)) == schema.MergeText
}

// rightBase returns what the present lenses show in the state of the field on which a write was made.
func (s *step) rightBase(f *compiledField, w *lens.Write) (_ value.Raw, isFound bool) {
	base, own := w.Base.Apply(w.Value), f.index(w.Slot)
	if f.count(s.claims.cells) == 0 {
		return base, true
	}
	isFamiliar := s.isFamiliar(f, own, base.Decode())
	if isFamiliar && (base == encode(f.fold(s.claims.cells)[own].Value) || !s.mayRemoveNamesake(f, w)) {
		return base, true
	} else if right, isFound := s.findBase(f, w); isFound {
		return right, true
	}
	return base, isFamiliar
}

// looksAlike reports whether a former lens shows the base of a write to an array just as the present one does, from another form.
// Their members need not be the same ones: a lens that negates and sorts shows [-5, 5] as it is.
func (s *step) looksAlike(f *compiledField, w *lens.Write) bool {
	base, viewsThrough := w.Base.Apply(w.Value), s.mistranslator(f, w.Slot)
	shown, _ := base.Decode().([]any)
	for source := 0; len(shown) > 1 && source < len(f.slots); source++ {
		if slices.Contains(viewsThrough(source, shown), base) && s.showsRemovedAsOther(f, w, source) {
			return true
		}
	}
	return false
}

// mayRemoveNamesake reports whether a write removes a value that only looks familiar. A lens that negates shows 5 as -5, which the array may have too.
func (s *step) mayRemoveNamesake(f *compiledField, w *lens.Write) bool {
	base, own := w.Base.Apply(w.Value), f.index(w.Slot)
	shown, _ := base.Decode().([]any)
	if len(shown) == 0 || f.items != nil && f.items.Has(f.slots[own]) {
		return false
	} else if d := s.decision; d != nil && d.edit.SeenRevision != nil && !s.IsAmended(w.Slot, d.edit.SeenRevision(d.op)) {
		return false
	}
	for source := range f.slots {
		if s.showsRemovedAsOther(f, w, source) {
			return true
		}
	}
	return false
}

// showsRemovedAsOther reports whether a former lens shows a member that a write removes as another, if that has come from a source.
func (s *step) showsRemovedAsOther(f *compiledField, w *lens.Write, source int) bool {
	shown, _ := w.Base.Apply(w.Value).Decode().([]any)
	saved, _ := w.Value.Decode().([]any)
	viewsThrough := s.mistranslator(f, w.Slot)
	for i, at := range threeway.Pair(shown, saved) {
		alone := shown[i : i+1]
		isOther := func(view value.Raw) bool {
			members, _ := view.Decode().([]any)
			return len(members) > 0 && view != encode(alone)
		}
		if at < 0 && slices.ContainsFunc(viewsThrough(source, alone), isOther) {
			return true
		}
	}
	return false
}

// findBase is [step.rightBase] by a search of the field's past.
func (s *step) findBase(f *compiledField, w *lens.Write) (_ value.Raw, isFound bool) {
	base, own := w.Base.Apply(w.Value), f.index(w.Slot)
	rightIn := func(cells []lens.Cell) value.Raw { return encode(f.fold(cells)[own].Value) }
	wasShownBy := func(cells []lens.Cell) bool { return slices.Contains(s.formerViews(w.Slot, cells), base) }
	if s.repair != nil {
		for _, state := range slices.Backward(s.repair.shown) {
			if wasShownBy(state.cells) {
				return rightIn(state.repaired), true
			}
		}
	}
	for _, past := range slices.Backward(s.statesOf(f)) {
		// Devices have shown a corrected write as it was made: its own while it was pending, and all of them until the repair.
		for made, corrected := range f.correctionsIn(past.entry) {
			if made.Set == (lens.Set{Slot: w.Slot, Value: base}) || wasShownBy(append(slices.Clip(past.before), lens.Cell{Set: made.Set})) {
				return rightIn(append(slices.Clip(past.before), lens.Cell{Set: corrected.Set})), true
			}
		}
		if right := rightIn(past.after); right == base || wasShownBy(past.after) {
			return right, true
		}
	}
	return "", false
}

// correctionsIn ranges over the writes of the field that a step has corrected, each with its correction. The entry may be nil.
func (f *compiledField) correctionsIn(e *entry) iter.Seq2[*lens.Write, *lens.Write] {
	return func(yield func(made, corrected *lens.Write) bool) {
		if e == nil || e.op == nil {
			return
		}
		n := decodeNote(e.note)
		for i := range e.op.Writes {
			made := &e.op.Writes[i]
			if !f.has(made.Slot) {
				continue
			} else if corrected := f.asNoted(made, &n); corrected != made && !yield(made, corrected) {
				return
			}
		}
	}
}

// isFamiliar reports whether the field has, or has had, all that a base has. Most writes end there, and read no history.
func (s *step) isFamiliar(f *compiledField, own int, base any) bool {
	now := f.fold(s.claims.cells)
	if f.items != nil && f.items.Has(f.slots[own]) {
		return len(items.IDsIn(base).Without(items.IDsIn(now[own].Value))) == 0
	}
	return f.HasHeld(s.own.book, now, own, base)
}

// formerViews returns what each of the functions that have been amended shows in a slot after some cells.
func (res *Resolver) formerViews(slot schema.Slot, cells []lens.Cell) (views []value.Raw) {
	for t := range res.t.Replaced(0) {
		if form := t.Slot(slot); form != nil {
			views = append(views, encode(t.FoldField(form, cells)[form.Index].Value))
		}
	}
	return views
}

// transplant returns a write that makes the change of another in a different translation of its base.
func (f *compiledField) transplant(w *lens.Write, right value.Raw) (_ *lens.Write, ok bool) {
	t, shown, saved := f.slots[f.index(w.Slot)].Def.Type, w.Base.Apply(w.Value).Decode(), w.Value.Decode()
	if typed, isText := saved.(string); isText && t.Kind == schema.String {
		was, _ := shown.(string)
		saved, ok = transplantWords(was, right.Text(), typed)
	} else {
		saved, ok = items.Transplant(t, shown, right.Decode(), saved)
	}
	corrected := *w
	if corrected.Value = encode(saved); !ok || saved != nil && !items.Holds(t, corrected.Value) {
		return nil, false
	}
	corrected.Base = value.MakeDiff(right, corrected.Value)
	return &corrected, true
}

func transplantWords(shown, right, saved string) (_ string, ok bool) {
	asItems := func(text string) []any {
		return expr.MapItems(threeway.Words(text), func(w threeway.Word) any { return items.Item{"text": w.Text, "spaces": []any{w.Spaces}} })
	}
	origins := threeway.PairWords(threeway.Words(saved), threeway.Words(shown))
	words, ok := items.TransplantPaired(schema.Type{Kind: schema.JSON}, asItems(shown), asItems(right), asItems(saved), origins)
	if !ok {
		return "", false
	}
	var text strings.Builder
	for _, word := range words.([]any) {
		spaces, typed := items.Field(word, "spaces").([]any)[0].(string), items.Field(word, "text").(string)
		if spaces == "" && text.Len() > 0 && typed != "" && threeway.NeedsSpace(typed) {
			spaces = " "
		}
		text.WriteString(spaces + typed)
	}
	return text.String(), true
}

// reportUnplaced reports a write that a wrong lens or a formula may have misled, and that has not been corrected. It has removed, replaced
// or reordered something which the field lacked, or has stored something that only its base had. A rejected edit may have put that there
// instead, unless a former lens shows it. Pieces that are unpaired may only seem to be there.
// The op's conflict is with itself, and offers what it wrote, or else what it replaced.
func (s *step) reportUnplaced(f *compiledField, w *lens.Write, before []lens.Cell, how placing) {
	starts := slices.DeleteFunc(slices.Clone(s.note.starts), func(start lens.Set) bool { return !f.has(start.Slot) || f.count(before) > 0 })
	if how == placed && len(starts) == 0 || s.record == nil || w.Base == "" || !f.hasPieces(w.Slot) {
		return
	}
	for _, start := range starts {
		before = append([]lens.Cell{{Set: start}}, before...)
	}
	own := f.index(w.Slot)
	base, now, next := w.Base.Apply(w.Value).Decode(), f.fold(before)[own].Value, f.fold(s.claims.cells)[own].Value
	if len(starts) > 0 && s.waivesStart(f, w) && !s.isSameBare(w.Slot, now, base) && !s.isSameBare(w.Slot, next, w.Value.Decode()) {
		s.doubt(w.Slot, w.Value, encode(next))
		return
	}
	offered, absent := w.Value, f.piecesOf(own, base).Without(f.piecesOf(own, now))
	missing := f.affected(own, base, w.Value.Decode()).Among(absent)
	if encode(next) == w.Value {
		offered, missing = encode(now), absent.Among(f.piecesOf(own, next).Without(f.piecesOf(own, now)))
	}
	if how == unpaired && offered != encode(next) && (offered != w.Value || !appends(base, w.Value.Decode())) {
		s.doubt(w.Slot, offered, encode(next))
		return
	} else if len(missing) == 0 {
		return
	}
	wasShown := slices.ContainsFunc(s.formerViews(w.Slot, before), func(view value.Raw) bool { return len(missing.Among(f.piecesOf(own, view.Decode()))) > 0 })
	if wasShown || !s.by.Repeats && !s.by.CrossesRestore() && s.rejectionOf(w.Slot) == field.NotRejected {
		s.doubt(w.Slot, offered, encode(next))
	}
}

// appends reports whether an array only has further items at its end, which need no others to give them their place.
func appends(base, v any) bool {
	was, isArray := base.([]any)
	is, _ := v.([]any)
	return isArray && len(is) > len(was) && encode(is[:len(was)]) == encode(was)
}

// affected returns the pieces of a base that a write removes or replaces. It returns all of them if it reorders any, or is to a merged
// text, in which a new word has its place only by the others.
// Any other change to an item that is missing is a stray, which has its own conflict.
func (f *compiledField) affected(slot int, base, v any) items.Leaves {
	was, _ := base.([]any)
	is, _ := v.([]any)
	if kept := slices.DeleteFunc(threeway.Pair(is, was), func(at int) bool { return at < 0 }); !slices.IsSorted(kept) || f.Rule(slot) == schema.MergeText {
		return f.piecesOf(slot, base)
	} else if f.families[slot] != nil {
		return nil
	}
	return f.piecesOf(slot, base).Without(f.piecesOf(slot, v))
}

func (f *compiledField) piecesOf(slot int, v any) items.Leaves {
	if text, isText := v.(string); isText && f.Rule(slot) == schema.MergeText {
		v = expr.MapItems(threeway.Words(text), func(w threeway.Word) any { return w.Text })
	}
	return items.LeavesOf(v)
}
