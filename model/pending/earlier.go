package pending

import (
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file finds what earlier saves from a form's Base have made of each field. The SDK's earlierSaves has the same rule.

// recentSaves is how many of its forms' saves a space remembers.
const recentSaves = 256

// A remembered says which form of this launch made a note. Only the note's edit says what has become of the save.
type remembered struct {
	form        formID
	from, saved uint32
	// values are those of the note's fields, and view is of the record that they left, if that is known. An erasure takes both
	// unless the view shows that they have nothing to do with it.
	values map[string]value.Raw
	view   *View
	// by is the note's edit. It goes if the form's record is erased.
	by *Edit
}

func (r *remembered) noteErasure(erased map[lens.Address]bool) {
	if r.view == nil || r.view.holds(erased) {
		r.values, r.view = nil, nil
	}
	if r.by != nil && r.by.isNotedOn(erased) {
		*r = remembered{form: r.form, from: r.from, saved: r.saved}
	}
}

// ownSaves returns the values of the saves that this very form has made from its Base, by the digest that they left.
func (f *form) ownSaves() map[uint32]map[string]value.Raw {
	own, id := map[uint32]map[string]value.Raw{}, formOf(&f.op)
	for _, r := range f.saved {
		if r.from == f.from && r.form == id {
			own[r.saved] = r.values
		}
	}
	return own
}

// past returns what the device knows of its edits, with this launch's saves that it has ceased to keep.
func (s *Space) past() (past Past) {
	if s.device.Past != nil {
		past = s.device.Past()
	}
	at, places := len(past.Edits), make(map[*Edit]int, len(past.Edits))
	for i, e := range past.Edits {
		places[e] = i
	}
	for _, r := range slices.Backward(s.saved) {
		e := r.by
		if i, isKept := places[e]; isKept {
			at = min(at, i)
		} else if e != nil {
			if !e.stands() { // it has failed, or been dismissed or retried
				e = &Edit{Notes: e.Notes, unerased: e.unerased}
			}
			past.Edits = slices.Insert(past.Edits, at, e)
		}
	}
	past.putBack()
	return past
}

// putBack gives edits the notes that they had before an erasure. A note counts only if all later ones of its record are known.
func (p Past) putBack() {
	isLacking := map[string]bool{}
	for i, e := range slices.Backward(p.Edits) {
		if e.unerased != nil && !slices.ContainsFunc(e.Notes, func(note Note) bool { return isLacking[note.ID] }) {
			e = new(*e)
			e.Notes, p.Edits[i] = e.unerased, e
		}
		for _, note := range e.Notes {
			if note.IsBlank {
				isLacking[note.ID] = true
			}
		}
	}
}

func (f *form) findEarlier(present map[string]any) error {
	isStale := func(field lens.Saved) bool { return !isCopyOf(field.Base.Decode(), lens.ValueAt(present, field.Path)) }
	own, isRead := f.ownSaves(), f.hasHandedOut(f.version, &f.op)
	if len(own) == 0 && (isRead || !slices.ContainsFunc(f.fields, isStale) && f.isFromSavedValues()) {
		return nil // a form that has just been opened, or has just saved, has no past
	}
	past, opened := f.past(), f.lastShown()
	isOwn := func(s save) bool {
		_, ok := own[s.Saved]
		return ok && s.From == f.from
	}
	all := past.saves()
	// Every edit since a noted one has its note too.
	isNoted := f.isLatestShown() || slices.ContainsFunc(all, func(s save) bool { return s.Saved == f.from || isRead && isOwn(s) })
	saves := savesFrom(slices.DeleteFunc(all, func(s save) bool { return !isOwn(s) && !s.by.isHeld() && s.by.wasSeenAt(opened) }), f.from)

	for _, field := range f.fields {
		was, is, now := field.Base.Decode(), field.Value.Decode(), lens.ValueAt(present, field.Path)
		counted, rejected, isWhole := changing(saves, field.Path)
		f.rejected[field.Path] = rejected
		mine := lastOf(counted, isOwn)
		last := lastOf(counted, func(s save) bool { return mine == nil || s.From != f.from || s.by == mine.by })
		var exact value.Raw
		if mine != nil {
			exact = own[mine.Saved][field.Path]
			if exact == "" && mine.Fields[field.Path].Given == digestOf(is) { // an erasure has taken it, but the form still has it
				exact = field.Value
			}
		}
		found, shows, isKnown := earlier{isOwn: true}, now, false
		if !isShared(f.op.View) {
			found.mine = exact
		}
		if last != nil && last.by.isHeld() { // a form may have been opened since, so that counts only where this one goes on from it
			shows = is
		}
		// The record must still have a save's change. Only its own form can know that somebody else has undone it, and must leave that so.
		if exact != "" && last.by == mine.by && isWhole && (isStale(field) || mine.by.isHeld() || !f.isPutBack(&field, saves)) {
			found.saved, isKnown = exact.Decode(), true
		} else if last != nil && (last.by.isHeld() || isStale(field)) {
			found.saved, isKnown = last.Fields[field.Path].given(was, is, shows)
		}
		switch {
		case isKnown && leeway{}.addsAgain(found.saved, now, is): // an item stays whose removal was only withheld
			f.earlier[field.Path] = earlier{saved: now, mine: found.mine}
		case isKnown:
			_, isThere := last.Fields[field.Path].given(was, found.saved, shows)
			found.isGone = !isThere
			f.earlier[field.Path] = found
		case f.mayBeHeld(past, &field) && f.wouldCountTwice(&field, is):
			return errHeldBefore
		case isStale(field):
			shown := lastOf(counted, func(s save) bool { return !s.by.isHeld() })
			if shown != nil || !isNoted && f.mayBeForgotten(past, &field, now) {
				f.earlier[field.Path] = earlier{saved: now, mine: found.mine, isAsLeft: shown != nil && shown.Fields[field.Path].Left == digestOf(now)}
			}
		}
	}
	return nil
}

func lastOf(saves []save, test func(save) bool) *save {
	for _, s := range slices.Backward(saves) {
		if test(s) {
			return &s
		}
	}
	return nil
}

// isPutBack reports, of a field that is as it was shown, whether this device has undone some saves of it. If one of them is its last
// write, that has only cancelled a colleague's, as when one adds to a sum what the other takes. An increment is a change of its own too.
func (f *form) isPutBack(field *lens.Saved, saves []save) bool {
	last := f.device.t.LastWrite(field, f.shown)
	isLast := func(s save) bool {
		_, isChanged := s.Fields[field.Path]
		return isChanged && s.by.Writer == last.Op.Writer && s.by.Seq == last.Op.Seq
	}
	return last == nil || last.Author == f.device.Author && !slices.ContainsFunc(saves, isLast) && !f.isIncrement(field, last.Op)
}

func (f *form) isIncrement(field *lens.Saved, by lens.OpKey) bool {
	if f.device.Kept == nil || field.Rule != schema.MergeSum {
		return false
	}
	e, sum := f.device.Kept(f.name, by.Writer, by.Seq), field.Replacement()
	return e != nil && slices.ContainsFunc(e.Ops, func(op lens.Op) bool {
		write := op.Find(sum.Writes[0].Slot)
		return op.Key == sum.Key && write != nil && write.Increment
	})
}

// checkUnseen is for a record that the device neither shows nor remembers. The save fails if it may repeat an earlier one.
func (f *form) checkUnseen() error {
	past := sync.OnceValue(f.past)
	for _, field := range f.fields {
		if !f.wouldCountTwice(&field, field.Value.Decode()) {
			continue
		}
		counted, _, _ := changing(savesFrom(past().saves(), f.from), field.Path)
		if len(counted) > 0 || len(past().forgottenAt(f.version, f.op.ID, field.Path)) > 0 {
			return f.lacks(field.Path)
		}
	}
	return nil
}

// lastShown returns when this launch last found the record at the values of the Base. The saves before that have been undone,
// and the form may have been opened since.
func (f *form) lastShown() lower.Opening {
	for _, v := range slices.Backward(f.views.of(lens.Name{Collection: f.op.Collection, ID: f.op.ID})) {
		if !v.isSaved && f.agrees(f.version, &f.op, v) {
			return v.opened.Opening
		}
	}
	return lower.Opening{}
}

// mayBeForgotten reports whether a save whose note is missing may have given a field its present value.
func (f *form) mayBeForgotten(past Past, field *lens.Saved, present any) bool {
	return past.LacksWriters && f.wouldCountTwice(field, present) ||
		f.device.t.MayHoldWorkOf(past.forgottenAt(f.version, f.op.ID, field.Path), field, addedIDs(field.Base.Decode(), present), f.shown)
}

// mayBeHeld reports whether a held save whose note is missing may have changed a field.
func (f *form) mayBeHeld(past Past, field *lens.Saved) bool {
	isBlank := func(e *Edit) bool { return e.isHeld() && e.hasBlankNoteOf(f.op.ID, field.Path) }
	mayChange := func(op lens.Op) bool { return f.device.t.MayChange(&op, field, f.shown) }
	return slices.ContainsFunc(past.Edits, isBlank) ||
		slices.ContainsFunc(past.Unnoted, func(e *Edit) bool { return e.isHeld() && slices.ContainsFunc(e.Ops, mayChange) })
}

// isFromSavedValues reports whether the Base is what a save of this launch has left, and is used for the first time.
func (f *form) isFromSavedValues() bool {
	v := f.recall(f.version, &f.op)
	return v != nil && v.isSaved && f.isLatestShown()
}

// isLatestShown reports whether this launch has shown or saved the Base, and has saved nothing from it.
func (f *form) isLatestShown() bool {
	return f.recall(f.version, &f.op) != nil && !slices.ContainsFunc(f.saved, func(r remembered) bool { return r.from == f.from })
}
