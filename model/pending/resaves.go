package pending

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A form should go on from the values that it last saved. One that saves again from an older Base makes the very calls that a second
// form would. So each field that an earlier save from that Base has changed is judged before anything is written:
//
//	the later save                         what is made            what is withheld
//	keeps all of the earlier change        what it adds to that    nothing
//	has no change but part of that         nothing                 the rest, taken back
//	has other changes, and none of that    its own changes         all else in which the record differs from it
//	has other changes, and part of that    nothing: the call fails
//
// A change to a sum that is left out as a repeat is withheld too, unless a save of the very same form has made it.
// Lowering never hears of an earlier save. It is given the Base that this file chooses.

const savedBefore = "a save from this Base has changed the record, so pass the values that were saved in its place"

const maybeRepeated = "a save from an equal Base has made the same change to a sum, so retry this only if it came from another form"

var (
	errSavedBefore = &lens.Error{Code: lens.Invalid, Reason: savedBefore}
	errHeldBefore  = &lens.Error{Code: lens.Invalid, Reason: "an earlier change to this field is held, and this may repeat it, so read the record again"}
)

// recentSaves is how many of its forms' saves a space remembers in full.
const recentSaves = 256

// A remembered is a save of this launch.
type remembered struct {
	form formID
	from uint32
	// changed has the values of its noted fields, until an erasure.
	changed map[string]value.Raw
	by      *Edit
}

// A form is a named op with a Base, while it is being saved.
type form struct {
	*Space
	version uint32
	// shown is the space, or the last view of a record that has left it.
	shown lens.Space
	// op is as the app gave it, and judged has the Base with which it is compared.
	op, judged lens.NamedOp
	from       uint32
	fields     []lens.Saved
	// earlier has, by path, what earlier saves from the same values have made of a field, or may have.
	earlier map[string]earlier
	doubts  []doubt
}

type earlier struct {
	saved any
	// isOwn says that the value is the form's. If that is not known, the present one stands in, which may have colleagues' work too.
	// isAsLeft says that none of that has come since.
	isOwn, isAsLeft bool
}

// A doubt is about a field of which a part may have to be withheld.
type doubt struct {
	lens.Saved
	// takesBack says that the save has no change but part of the earlier one.
	takesBack bool
	// repeated is set if the save is taken to repeat some changes to sums. It is the value of the Base with only those.
	repeated any
}

// judge returns an op as a form. Any op but an update with a Base has no fields.
func (s *Space) judge(version uint32, n lens.NamedOp) (*form, error) {
	f := &form{Space: s, version: version, shown: s, op: n, judged: n, earlier: map[string]earlier{}}
	if n.Base == nil || n.Op != lens.Update.String() {
		return f, nil
	}
	if last := s.lastViewOfDeparted(version, lens.Name{Collection: n.Collection, ID: n.ID}); last != nil {
		f.shown = last
	}
	present, _ := s.device.t.Get(version, n.Collection, n.ID, f.shown)
	if present == nil {
		return f, nil
	}
	f.from, f.fields = digestOfForm(&n, n.Base), s.device.t.SavedBy(version, &n, f.shown)
	own, hasSaved := f.lastValues()
	if err := f.findEarlier(present, own, hasSaved); err != nil {
		return nil, err
	}
	for _, field := range f.fields {
		before, ok := f.earlier[field.Path]
		if !ok || field.Base == "" || field.Value == "" {
			continue
		}
		was, is, how := field.Base.Decode(), field.Value.Decode(), leeway{before.isOwn && !field.Merges, before.isOwn || before.isAsLeft}
		now := lens.ValueAt(present, field.Path)
		keepsAll := isCopyOf(is, now) || how.goesOn(was, before.saved, is) || field.Rule == schema.MergeText && typesOn(was, before.saved, is)
		switch {
		case f.isEqualByChance(&field, now):
			f.doubts = append(f.doubts, doubt{Saved: field})
		case keepsAll && f.mayTakeColleaguesItem(&field):
			return nil, errSavedBefore
		case isCopyOf(is, now):
			f.rebase(field, is, own)
		case keepsAll:
			f.rebase(field, before.saved, own)
		case leeway{}.goesOn(was, is, before.saved):
			f.rebase(field, is, own)
			f.doubts = append(f.doubts, doubt{Saved: field, takesBack: true})
		case addsAgain(was, before.saved, is):
			return nil, errSavedBefore
		default:
			f.doubts = append(f.doubts, doubt{Saved: field})
		}
	}
	return f, nil
}

// rebase has a field compared with another base. own has what the very same form has saved.
func (f *form) rebase(field lens.Saved, base any, own map[string]value.Raw) {
	f.judged.Base = lens.WithValue(f.judged.Base, field.Path, base)
	if !field.Merges {
		return
	}
	saved := cmp.Or(own[field.Path], field.Base).Decode()
	if repeated, ok := f.device.t.WithRepeatedSums(f.version, &field, saved, encoded(base).Decode()); ok {
		f.doubts = append(f.doubts, doubt{Saved: field, repeated: repeated})
	}
}

// mayTakeColleaguesItem reports whether a new item of the form equals one that the record has gained, and that may not be its own.
func (f *form) mayTakeColleaguesItem(field *lens.Saved) bool {
	before, was := f.earlier[field.Path], field.Base.Decode()
	return !before.isOwn && !before.isAsLeft && addsAgain(was, before.saved, field.Value.Decode()) &&
		f.device.t.MayHoldAdditionOfOthers(f.device.Author, field, addedIDs(was, before.saved), f.shown)
}

// wouldCountTwice reports whether the change to a field would, if an earlier save had left some value there.
func (f *form) wouldCountTwice(field *lens.Saved, left any) bool {
	if field.Value == field.Base || field.Base == "" || field.Value == "" || field.Rule == schema.MergeSet {
		return false
	}
	was, is := field.Base.Decode(), field.Value.Decode()
	_, changesSum := f.device.t.WithRepeatedSums(f.version, field, was, is)
	return changesSum || field.Rule == schema.MergeText || addsAgain(was, left, is)
}

// isEqualByChance reports whether a sum already has a form's new figure, but not because the form has saved that.
// Its difference must then be added.
func (f *form) isEqualByChance(field *lens.Saved, present any) bool {
	if field.Rule != schema.MergeSum || field.Value != encoded(present) || field.Value == field.Base {
		return false
	} else if before := f.earlier[field.Path]; before.isAsLeft || encoded(before.saved) != field.Value {
		return true
	}
	last := f.device.t.LastWrite(field, f.shown)
	return last != nil && last.Author != f.device.Author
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

func (f *form) findEarlier(present map[string]any, last map[string]value.Raw, hasSaved bool) error {
	// A remembered save counts even if it no longer shows, since it may be held, or a colleague may have undone it.
	var stale []lens.Saved
	for _, field := range f.fields {
		now := lens.ValueAt(present, field.Path)
		if saved, ok := last[field.Path]; ok {
			f.setOwn(field, saved.Decode(), now)
		}
		if !isCopyOf(field.Base.Decode(), now) {
			stale = append(stale, field)
		}
	}
	isFirstSave := !hasSaved && f.hasHandedOut(f.version, &f.op)
	if isFirstSave || f.device.Past == nil || len(stale) == 0 && f.isFromSavedValues() {
		return nil
	}
	past := f.device.Past()
	if err := f.findHeld(past, present); err != nil {
		return err
	}
	notes, isNoted := past.since(f.lastShown()).notesFrom(f.from)
	isKnown := isNoted || f.isLatestShown()
	mayBeForgotten := func(field *lens.Saved) bool {
		if isKnown {
			return false
		} else if past.LacksWriters && f.wouldCountTwice(field, lens.ValueAt(present, field.Path)) {
			return true
		}
		added := addedIDs(field.Base.Decode(), lens.ValueAt(present, field.Path))
		return f.device.t.MayHoldWorkOf(past.forgottenAt(f.op.ID, field.Path), field, added, f.shown)
	}
	for _, field := range stale {
		note, hasNote := notes[field.Path]
		if _, isFound := f.earlier[field.Path]; isFound && !note.hasGoneOn {
			continue
		}
		now := lens.ValueAt(present, field.Path)
		if saved, ok := note.given(field.Base.Decode(), field.Value.Decode(), now); ok && hasNote {
			f.setOwn(field, saved, now)
		} else if hasNote || mayBeForgotten(&field) {
			f.earlier[field.Path] = earlier{saved: now, isAsLeft: hasNote && note.Left == digestOf(now)}
		}
	}
	return nil
}

// findHeld counts a held save only where this one goes on from it, since the form may have been opened after it had left the screen.
// If the note is missing, a change that might repeat the held one is refused.
func (f *form) findHeld(past Past, present map[string]any) error {
	held := past.heldNotesFrom(f.from)
	for _, field := range f.fields {
		note, isHeld := held[field.Path]
		if _, isFound := f.earlier[field.Path]; isFound {
			continue
		}
		if isHeld {
			if saved, ok := note.given(field.Base.Decode(), field.Value.Decode(), field.Value.Decode()); ok {
				f.setOwn(field, saved, lens.ValueAt(present, field.Path))
				continue
			}
		}
		if f.mayBeHeld(past, &field) && f.wouldCountTwice(&field, field.Value.Decode()) {
			return errHeldBefore
		}
	}
	return nil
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

func (f *form) setOwn(field lens.Saved, saved, present any) {
	if addsAgain(saved, present, field.Value.Decode()) { // an item stays whose removal was only withheld
		f.earlier[field.Path] = earlier{saved: present}
	} else {
		f.earlier[field.Path] = earlier{saved: saved, isOwn: true}
	}
}

// lastValues returns, by path, what the saves of the very same form from its Base have last given the fields that they changed.
func (f *form) lastValues() (last map[string]value.Raw, hasSaved bool) {
	last = map[string]value.Raw{}
	for _, r := range f.saved {
		if r.from == f.from && r.form == formOf(&f.op) && (r.by.stands() || r.by.isHeld()) {
			hasSaved = true
			maps.Copy(last, r.changed)
		}
	}
	if isShared(f.op.View) { // they may have been another's
		clear(last)
	}
	return last, hasSaved
}

// isLatestShown reports whether this launch has shown or saved the Base, and has saved nothing from it.
func (f *form) isLatestShown() bool {
	return f.recall(f.version, &f.op) != nil && !slices.ContainsFunc(f.saved, func(r remembered) bool { return r.from == f.from })
}

// overlaps reports whether two saves from the same values both change a field whose changes would both stay.
func (f *form) overlaps(other *form) bool {
	return f.from == other.from && slices.ContainsFunc(f.fields, func(a lens.Saved) bool {
		isChangedToo := func(b lens.Saved) bool { return b.Path == a.Path && b.Value != b.Base }
		return a.Value != a.Base && a.IsCumulative() && slices.ContainsFunc(other.fields, isChangedToo)
	})
}

// addsAnew reports whether the save is written whole, beside an earlier one.
func (f *form) addsAnew() bool {
	return slices.ContainsFunc(f.doubts, func(d doubt) bool { return !d.takesBack && d.repeated == nil })
}

// withhold gives an edit, which has its ops, those that its forms may have meant as well.
func (s *Space) withhold(e *Edit, forms []*form) error {
	if !slices.ContainsFunc(forms, func(f *form) bool { return len(f.doubts) > 0 }) {
		return nil
	}
	s.device.Add(e) // they rest on it
	defer s.device.Remove(e)
	for _, f := range forms {
		for _, d := range f.doubts {
			trial, err := f.rest(e, d)
			switch {
			case err != nil:
				return err
			case trial.writes():
				e.Withheld = append(e.Withheld, trial)
			case d.ShowsWhole && !d.takesBack:
				return errSavedBefore
			}
		}
	}
	if len(e.Withheld) > 0 && !e.writes() { // there is no edit beside which to list them
		return errSavedBefore
	}
	return nil
}

// rest returns a rejected edit that would give a field the form's value, once the rest of the save is made.
func (f *form) rest(e *Edit, d doubt) (*Edit, error) {
	n := lens.NamedOp{Op: f.op.Op, Collection: f.op.Collection, ID: f.op.ID, Set: map[string]any{d.Path: d.Value.Decode()}}
	var view *View
	verdict := wire.Verdict{Code: lens.Invalid, Reason: savedBefore}
	if d.repeated != nil {
		n.Set[d.Path], n.Base = d.repeated, f.op.Base
		verdict = wire.Verdict{Code: lens.MaybeRepeated, Reason: maybeRepeated}
	} else if d.takesBack {
		n.Base = map[string]any{d.Path: f.earlier[d.Path].saved}
	} else if last, hasLeft := f.shown.(*View); hasLeft {
		made := make([]queued, len(e.Ops))
		for i := range made {
			made[i] = queued{e, i}
		}
		view = last.after(made)
		n.Base = view.Document()
	} else {
		n.Base, _, view = f.Get(f.version, n.Collection, n.ID)
	}
	writer := fnv.New64a()
	fmt.Fprint(writer, e.Writer, e.Seq, len(e.Withheld))
	trial := &Edit{Writer: 1 + writer.Sum64()%value.MaxSafeInt, Seq: 1, Version: e.Version, Time: e.Time}
	if d.Rule == schema.MergeText && !d.takesBack { // it shows as it was written, but the server will merge it with the earlier save's
		trial.Space, trial.Ops = f.name, []lens.Op{d.Replacement()}
		saving{f.Space, map[lens.Key]sight{}}.complete(queued{trial, 0}, view)
	} else if _, err := f.lower(trial, []lens.NamedOp{n}, []*View{view}); err != nil {
		return nil, err
	}
	for i := range trial.Ops {
		op := &trial.Ops[i]
		op.WholeCopy = true // to undo a colleague's work is a conflict
		// It has seen what the edit itself has, which includes all of its writer's earlier ones.
		op.Seen.Mine = withMine(op.Seen.Mine, lens.Numbered{Writer: e.Writer, Seq: e.Seq})
	}
	trial.Verdict = &verdict
	return trial, nil
}

func (e *Edit) writes() bool {
	return slices.ContainsFunc(e.Ops, func(op lens.Op) bool { return op.Create || len(op.Writes) > 0 || op.Move != nil })
}

// note remembers the save of a form, which has made some of an edit's ops.
func (f *form) note(e *Edit, made []queued) {
	if len(f.fields) == 0 || !e.writes() {
		return
	}
	t, shown := f.device.t, lens.Overlay{Under: f.shown, Top: lens.NewState(f.device.t)}
	f.device.layNew(shown, made...)
	left, _ := t.Get(f.version, f.op.Collection, f.op.ID, shown)
	note, saved := Note{ID: f.op.ID, From: f.from, Fields: map[string]FieldNote{}}, f.op.Base
	r := remembered{formOf(&f.op), f.from, map[string]value.Raw{}, e}
	for _, field := range f.fields {
		saved = lens.WithValue(saved, field.Path, field.Value.Decode())
		if _, wasChanged := f.earlier[field.Path]; wasChanged || field.Value != field.Base {
			r.changed[field.Path] = field.Value
			note.Fields[field.Path] = noteField(field.Base.Decode(), field.Value.Decode(), lens.ValueAt(left, field.Path))
		}
	}
	note.Saved = digestOfForm(&f.op, saved)
	e.Notes, f.saved = append(e.Notes, note), append(f.saved[max(0, len(f.saved)+1-recentSaves):], r)
}
