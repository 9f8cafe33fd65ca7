package pending

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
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
// Whatever is left out as a repeat is withheld too, if a second form would lose by that and this one is not known to have saved it.
// Lowering never hears of an earlier save. It is given the Base that this file chooses.

const savedBefore = "a save from this Base has changed the record, so pass the values that were saved in its place"

const maybeRepeated = "a save from an equal Base has made the same change, so retry this only if it came from another form"

var (
	errSavedBefore = &lens.Error{Code: lens.Invalid, Reason: savedBefore}
	errHeldBefore  = &lens.Error{Code: lens.Invalid, Reason: "an earlier change to this field is held, and this may repeat it, so read the record again"}
)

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
	// rejected has, by path, what the last of them that has had no effect had saved.
	rejected map[string]uint32
	doubts   []doubt
}

type earlier struct {
	saved any
	// isOwn says that the value is the form's. If that is not known, the present one stands in, which may have colleagues' work too.
	// isAsLeft says that none of that has come since.
	isOwn, isAsLeft bool
	// mine is what this very form is known to have saved there, or "".
	mine value.Raw
	// isGone says that somebody has since replaced what it saved.
	isGone bool
}

// A doubt is about a field of which a part may have to be withheld.
type doubt struct {
	lens.Saved
	// takesBack says that the save has no change but part of the earlier one.
	takesBack bool
	// repeated is set if the save is taken to repeat some changes. It is the value of the Base with only those.
	repeated value.Raw
}

// judge returns an op as a form. Any op but an update with a Base has no fields.
func (s *Space) judge(version uint32, n lens.NamedOp) (*form, error) {
	f := &form{Space: s, version: version, shown: s, op: n, judged: n, earlier: map[string]earlier{}, rejected: map[string]uint32{}}
	if n.Base == nil || n.Op != lens.Update.String() {
		return f, nil
	}
	if last := s.lastViewOfDeparted(version, lens.Name{Collection: n.Collection, ID: n.ID}); last != nil {
		f.shown = last
	}
	f.from, f.fields = digestOfForm(&n, n.Base), s.device.t.SavedBy(version, &n, f.shown)
	f.fields = slices.DeleteFunc(f.fields, func(field lens.Saved) bool { return field.Base == "" || field.Value == "" }) // not JSON, and refused later
	present, _ := s.device.t.Get(version, n.Collection, n.ID, f.shown)
	if present == nil {
		return f, cmp.Or(f.checkItems(), f.checkUnseen())
	} else if err := f.findEarlier(present); err != nil {
		return nil, err
	}
	for _, field := range f.fields {
		before, ok := f.earlier[field.Path]
		if !ok {
			continue
		}
		was, is, how := field.Base.Decode(), field.Value.Decode(), leeway{before.isOwn && !field.Merges, before.isOwn || before.isAsLeft, before.mine == ""}
		now := lens.ValueAt(present, field.Path)
		keepsAll := isCopyOf(is, now) || how.goesOn(was, before.saved, is) || field.Rule == schema.MergeText && typesOn(was, before.saved, is)
		switch {
		case f.isEqualByChance(&field, now):
			f.doubts = append(f.doubts, doubt{Saved: field})
		case keepsAll && f.mayTakeColleaguesItem(&field):
			return nil, errSavedBefore
		case isCopyOf(is, now):
			f.rebase(field, is)
		case keepsAll:
			f.rebase(field, before.saved)
		case leeway{}.goesOn(was, is, before.saved):
			f.rebase(field, is)
			f.doubts = append(f.doubts, doubt{Saved: field, takesBack: true})
		case how.addsAgain(was, before.saved, is):
			return nil, errSavedBefore
		default:
			f.doubts = append(f.doubts, doubt{Saved: field})
		}
	}
	if _, hasLeft := f.shown.(*View); hasLeft && s.recall(version, &f.judged) == nil {
		return f, f.checkItems()
	}
	return f, nil
}

// rebase has a field compared with another base. The changes that this leaves unmade are in doubt if they may be a second form's own.
func (f *form) rebase(field lens.Saved, base any) {
	f.judged.Base = lens.WithValue(f.judged.Base, field.Path, base)
	before := f.earlier[field.Path]
	mine := cmp.Or(before.mine, field.Base)
	if mine == field.Value {
		return
	}
	v := repeat{field.Base.Decode(), mine.Decode(), encoded(base).Decode(), field.Value.Decode()}
	again := v.shown
	if withSums, ok := f.device.t.WithRepeatedSums(f.version, &field, v.own, v.base); ok {
		again = withSums
	}
	if before.isGone && isSame(base, v.later) {
		again = v.later
	} else if field.KeepsEqualItems() {
		again = v.withItems(again)
	}
	if encoded(again) != field.Base {
		f.doubts = append(f.doubts, doubt{Saved: field, repeated: encoded(again)})
	}
}

// mayTakeColleaguesItem reports whether a new item of the form equals one that the record has gained, and that may not be its own.
func (f *form) mayTakeColleaguesItem(field *lens.Saved) bool {
	before, was := f.earlier[field.Path], field.Base.Decode()
	return !before.isOwn && !before.isAsLeft && leeway{}.addsAgain(was, before.saved, field.Value.Decode()) &&
		f.device.t.MayHoldAdditionOfOthers(f.device.Author, field, addedIDs(was, before.saved), f.shown)
}

// wouldCountTwice reports whether the change to a field would, if an earlier save had left some value there.
func (f *form) wouldCountTwice(field *lens.Saved, left any) bool {
	if field.Value == field.Base || field.Rule == schema.MergeSet {
		return false
	}
	was, is := field.Base.Decode(), field.Value.Decode()
	_, changesSum := f.device.t.WithRepeatedSums(f.version, field, was, is)
	return changesSum || field.Rule == schema.MergeText || leeway{}.addsAgain(was, left, is)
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

// overlaps reports whether two saves from the same values both change a field whose changes would both stay.
func (f *form) overlaps(other *form) bool {
	return f.from == other.from && slices.ContainsFunc(f.fields, func(a lens.Saved) bool {
		isChangedToo := func(b lens.Saved) bool { return b.Path == a.Path && b.Value != b.Base }
		return a.Value != a.Base && a.IsCumulative() && slices.ContainsFunc(other.fields, isChangedToo)
	})
}

// addsAnew reports whether the save is written whole, beside an earlier one.
func (f *form) addsAnew() bool {
	return slices.ContainsFunc(f.doubts, func(d doubt) bool { return !d.takesBack && d.repeated == "" })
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
			case trial.writes() && d.repeated == "" && !e.writes(): // it would be called applied, and leave the record as it was
				return errSavedBefore
			case trial.writes():
				e.Withheld = append(e.Withheld, trial)
			case d.ShowsWhole && !d.takesBack && d.repeated == "":
				return errSavedBefore
			}
		}
	}
	return nil
}

// rest returns a rejected edit that would give a field the form's value, once the rest of the save is made.
func (f *form) rest(e *Edit, d doubt) (*Edit, error) {
	n := lens.NamedOp{Op: f.op.Op, Collection: f.op.Collection, ID: f.op.ID, Set: map[string]any{d.Path: d.Value.Decode()}}
	var view *View
	verdict := wire.Verdict{Code: lens.Invalid, Reason: savedBefore}
	if d.repeated != "" {
		n.Set[d.Path], n.Base = d.repeated.Decode(), f.op.Base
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
	if d.Rule == schema.MergeText && !d.takesBack && d.repeated == "" { // it shows as it was written, but the server will merge it with the earlier save's
		trial.Space, trial.Ops = f.name, []lens.Op{d.Replacement()}
		saving{f.Space, map[lens.Key]sight{}}.complete(queued{trial, 0}, view)
	} else if _, err := f.lower(trial, []lens.NamedOp{n}, []*View{view}, nil); err != nil {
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

// note remembers the save of a form, which has made some of an edit's ops. The view of what it has saved may be nil.
func (f *form) note(e *Edit, made []queued, view *View, ids map[lens.Key][]string) {
	if len(f.fields) == 0 || !e.writes() {
		return
	}
	t, shown := f.device.t, lens.Overlay{Under: f.shown, Top: lens.NewState(f.device.t)}
	f.device.layNew(shown, made...)
	left, _ := t.Get(f.version, f.op.Collection, f.op.ID, shown)
	note, values := Note{ID: f.op.ID, From: f.from, Fields: map[string]FieldNote{}}, map[string]value.Raw{}
	for _, field := range f.fields {
		if _, wasChanged := f.earlier[field.Path]; wasChanged || field.Value != field.Base {
			values[field.Path] = field.Value
			noted := noteField(field.Base.Decode(), field.Value.Decode(), lens.ValueAt(left, field.Path))
			noted.After = f.rejected[field.Path]
			note.Fields[field.Path] = noted
		}
	}
	note.Saved = digestOfForm(&f.op, nextBase(f.op.Base, f.fields, ids))
	e.Notes = append(e.Notes, note)
	if view == nil { // no view fits the Base, so the present record says which erasures concern the form
		r := f.newRecorder(f.version, f.op.Collection, f.op.ID)
		if doc, _ := t.Get(f.version, f.op.Collection, f.op.ID, r); doc != nil && len(r.view.records) > 0 {
			view = r.view.after(made)
		}
	}
	f.saved = append(f.saved[max(0, len(f.saved)+1-recentSaves):], remembered{formOf(&f.op), note.From, note.Saved, values, view, e})
}
