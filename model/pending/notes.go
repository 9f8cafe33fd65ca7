package pending

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
)

// A Note is what a device remembers of a form's save across launches. It has only digests, is stored with its edit, and is never sent.
type Note struct {
	ID string `json:"id"` // of the form's record
	// IsBlank says that an erasure has left only that, and the paths.
	IsBlank bool `json:"blank,omitempty"`
	// From is of the record's name and the Base. Saved is of the same with the values that were saved.
	From   uint32               `json:"from,omitempty"`
	Saved  uint32               `json:"saved,omitempty"`
	Fields map[string]FieldNote `json:"fields,omitempty"`
}

// A FieldNote is about a field that a save has changed.
type FieldNote struct {
	// Given is of the form's value, and Left of the record's after the save.
	Given uint32 `json:"given,omitempty"`
	Left  uint32 `json:"left,omitempty"`
	// Start and End count the items that the form's value shares with its base, and Middle is of those between.
	Start  int      `json:"start,omitempty"`
	End    int      `json:"end,omitempty"`
	Middle []uint32 `json:"middle,omitempty"`
	// After is the Saved of the field's last rejected save. This one was made after the rejection, and so does not rest on that.
	After uint32 `json:"after,omitempty"`
}

// maxNotedItems is how many items of one field a note names.
const maxNotedItems = 32

// A Past is what a device knows of its user's earlier edits.
type Past struct {
	// Edits are those that it still keeps and that have notes, oldest first.
	Edits []*Edit
	// Forgotten are the writers of those that may have been forms' saves, and whose notes are missing.
	Forgotten map[uint64]bool
	// Unnoted are those of their edits that it still keeps.
	Unnoted []*Edit
	// LacksWriters says that there may be more such writers, which it no longer knows.
	LacksWriters bool
}

func digestOf(v any) uint32 {
	sum := fnv.New32a()
	sum.Write([]byte(encoded(v)))
	return sum.Sum32()
}

// digestOfForm is of text if a field is so deep that the whole cannot be encoded.
func digestOfForm(n *lens.NamedOp, values map[string]any) uint32 {
	form := []any{n.Collection, n.ID, values}
	if encoded(form) == "" {
		return digestOf(fmt.Sprint(form))
	}
	return digestOf(form)
}

func noteField(shown, given, left any) FieldNote {
	note, was, is := FieldNote{Given: digestOf(given), Left: digestOf(left)}, itemsOf(shown), itemsOf(given)
	shared := min(len(was), len(is))
	for note.Start < shared && isSame(was[note.Start], is[note.Start]) {
		note.Start++
	}
	for note.Start+note.End < shared && isSame(was[len(was)-1-note.End], is[len(is)-1-note.End]) {
		note.End++
	}
	if middle := is[note.Start : len(is)-note.End]; len(middle) <= maxNotedItems {
		for _, item := range middle {
			note.Middle = append(note.Middle, digestOf(item))
		}
	}
	return note
}

// given returns the value that a noted save gave its field, if the values at hand have all its parts. The record must still have that
// change, since it may have returned to the values that were shown, and another form may have been opened on those.
func (note FieldNote) given(shown, later, present any) (_ any, ok bool) {
	candidates, was := []any{later, present, shown}, itemsOf(shown)
	if min(note.Start, note.End) >= 0 && note.Start+note.End <= len(was) {
		known := map[uint32]any{}
		for _, item := range slices.Concat(itemsOf(present), itemsOf(later), was) {
			known[digestOf(item)] = item
		}
		items := append([]any{}, was[:note.Start]...)
		for _, digest := range note.Middle {
			items = append(items, known[digest])
		}
		candidates = append(candidates, append(items, was[len(was)-note.End:]...))
	}
	i := slices.IndexFunc(candidates, func(v any) bool { return digestOf(v) == note.Given })
	if i < 0 {
		return nil, false
	}
	return candidates[i], note.Left == digestOf(present) || leeway{mayChangeNew: true}.goesOn(shown, candidates[i], present)
}

// A save is a note that is not blank, with its edit.
type save struct {
	*Note
	by *Edit
}

func (p Past) saves() (all []save) {
	for _, e := range p.Edits {
		for i := range e.Notes {
			if !e.Notes[i].IsBlank {
				all = append(all, save{&e.Notes[i], e})
			}
		}
	}
	return all
}

// savesFrom returns the saves from some values, and those that have gone on from them, even from one that was rejected.
func savesFrom(all []save, shown uint32) (found []save) {
	names := map[uint32]bool{shown: true}
	for _, s := range all {
		if s.Saved == shown && s.by.stands() { // a form that has saved its way back to these values has the right to go on from them
			found, names = nil, map[uint32]bool{shown: true}
		} else if names[s.From] {
			found, names[s.Saved] = append(found, s), true
		}
	}
	return found
}

// changing returns the saves that have changed a field, and that stand or are held, and the Saved of the last that has had no effect.
// The last of the former is whole unless it may rest on one of the latter. Nothing rests on one that only repeated the value of a whole
// one, or that had been rejected by then.
func changing(saves []save, path string) (counted []save, rejected uint32, isWhole bool) {
	isMade := map[uint32]bool{} // a retry has the same note
	for _, s := range saves {
		if _, ok := s.Fields[path]; ok && s.counts() {
			counted, isMade[s.Saved] = append(counted, s), true
		}
	}
	var whole *FieldNote // that of the last save, if that is whole or only repeats one that is
	for _, s := range saves {
		note, ok := s.Fields[path]
		if !ok {
			continue
		}
		repeats := whole != nil && whole.Given == note.Given
		if s.counts() {
			isWhole = rejected == 0 || rejected == note.After
		} else if !repeats && !isMade[s.Saved] {
			rejected = s.Saved
		}
		whole = nil
		if s.counts() && isWhole || !s.counts() && repeats {
			whole = &note
		}
	}
	return counted, rejected, isWhole
}

func (s save) counts() bool { return s.by.stands() || s.by.isHeld() }

func (e *Edit) wasSeenAt(o lower.Opening) bool {
	if v := e.Verdict; v != nil && v.At.Position > 0 && v.At.Epoch == o.Cursor.Epoch && v.At.Position <= o.Cursor.Position {
		return true
	}
	return slices.ContainsFunc(o.Mine, func(n lens.Numbered) bool { return n.Writer == e.Writer && n.Seq >= e.Seq })
}

// forgottenAt returns the writers of the saves that may have changed a field, and that no note describes.
// A form that an upgrade has converted no longer has the digest that an earlier version noted.
func (p Past) forgottenAt(version uint32, id, path string) map[uint64]bool {
	writers := map[uint64]bool{}
	maps.Copy(writers, p.Forgotten)
	for _, e := range p.Edits {
		isConverted := e.Version != version && slices.ContainsFunc(e.Notes, func(note Note) bool { return note.ID == id })
		if e.stands() && (isConverted || e.hasBlankNoteOf(id, path)) {
			writers[e.Writer] = true
		}
	}
	return writers
}

func (e *Edit) hasBlankNoteOf(id, path string) bool {
	return slices.ContainsFunc(e.Notes, func(note Note) bool {
		_, isNamed := note.Fields[path]
		return isNamed && note.IsBlank && note.ID == id
	})
}

// GoesOnFrom reports whether an edit saves a form from the values that another has saved.
func (e *Edit) GoesOnFrom(other *Edit) bool {
	return slices.ContainsFunc(e.Notes, func(later Note) bool {
		return !later.IsBlank && slices.ContainsFunc(other.Notes, func(note Note) bool { return note.Saved == later.From })
	})
}

// HasDigests reports whether an edit has a note that is not blank.
func (e *Edit) HasDigests() bool {
	return slices.ContainsFunc(e.Notes, func(note Note) bool { return !note.IsBlank })
}

// blankNotes takes the digests out of an edit's notes. They are of a whole record, with its lists and formulas, and a short value
// could be guessed from them.
func (e *Edit) blankNotes() {
	e.Notes = slices.Clone(e.Notes)
	for i, note := range e.Notes {
		e.Notes[i] = Note{ID: note.ID, IsBlank: true, Fields: map[string]FieldNote{}}
		for path := range note.Fields {
			e.Notes[i].Fields[path] = FieldNote{}
		}
	}
}

// isNotedOn reports whether an edit saves the form of a record that may be among some.
func (e *Edit) isNotedOn(records map[lens.Address]bool) bool {
	for a := range records {
		if slices.ContainsFunc(e.Notes, func(note Note) bool { return note.ID == a.ID }) {
			return true
		}
	}
	return false
}

// TakeNotes replaces all that an edit says of forms with what another does, such as the one that it retries.
func (e *Edit) TakeNotes(from *Edit) {
	e.Notes, e.LacksNotes, e.unerased = from.Notes, from.LacksNotes, from.unerased
}

// stands reports whether an edit is on show or applied.
func (e *Edit) stands() bool { return e.order != 0 || e.Verdict != nil && e.Verdict.Code == "" }

// isHeld reports whether an edit has left the show, although the server may yet apply it.
func (e *Edit) isHeld() bool {
	return e.Verdict != nil && lens.IsHold(e.Verdict.Code, e.Verdict.Reason)
}
