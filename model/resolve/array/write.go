package array

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// A Scene is one field of one record, and the op that acts on it.
type Scene struct {
	Book Book
	// Now has the values of the field's slots.
	Now     lens.Values
	By      *field.Actor
	Lineage field.Lineage
	// Revision is that of the catalog by which the op is decided.
	Revision uint64
	// Wants says how much of a result [Field.Write] must give.
	Wants Want
	// Crowded asks for a cell that lets a reader drop the earlier ones.
	Crowded bool
	Past    Past
}

// A Past answers the questions about a scene's record that few ops raise.
type Past interface {
	// LastWriter returns the last op with a cell in the field, of another version than the op's if there is one.
	LastWriter() *field.Actor
	// Rejection says whether the author had a rejected write to the field on show.
	Rejection() field.Rejection
}

// A Want is the part of a [Result] that a caller will read.
type Want uint8

// The wants, from the greatest to the least.
const (
	All Want = iota
	// NoOtherForms leaves out of [Result.Next] the slots that are not in the cell. The field must be one that [Field.CanPack],
	// and [Scene.Now] is used up.
	NoOtherForms
	// OnlyBook is for an op whose cell and conflicts are known.
	OnlyBook
)

// A Write is an author's change to one slot.
type Write struct {
	Slot        *lens.Slot
	Base, Value any
	lens.ItemNotes
	Purpose Purpose
	// MeetsWhole says that its author had not seen a write of the slot as one value, even if that has left the base as it was.
	MeetsWhole bool
	// Winner is the op whose side an [Undo] takes back.
	Winner lens.OpKey
	// Logged is the slot's value after a [Land] that has been decided before.
	Logged any
}

// Purpose says what a write's base stands for.
type Purpose uint8

// The purposes of a write.
const (
	// Edit is an ordinary write, whose base was on show.
	Edit Purpose = iota
	// Replace is a write that came with no base. The present value stands for one.
	Replace
	// Recreate is a create that had not seen the record's own. Its base is null.
	Recreate
	// Undo brings back the lost side of a conflict. Its base is the winning side.
	Undo
	// Land makes the change of a stray. If the record does not have the item, it adds that as its author saw it.
	Land
)

// A Result is what becomes of a scene.
type Result struct {
	Book Book
	// Next has the values that a reader finds after the cell.
	Next lens.Values
	// Cell has the slots of the cell to log. It is empty if no value changes.
	Cell []*lens.Slot
	// AsWritten says that the cell is the write itself.
	AsWritten bool
	Opened    []lens.Conflict
	Closed    []lens.ConflictID
	// Strayed says that a change of the op found no item.
	Strayed bool
	// Restored are the outermost items that have been put back.
	Restored []string
	// RestoredIn are the outermost items inside which one has been put back.
	RestoredIn []string
}

// Write resolves a write to a slot that the field [Field.Has].
func (f *Field) Write(scene *Scene, w *Write) Result {
	if scene.Wants == NoOtherForms && !f.packs {
		panic(fmt.Sprintf("slot %d has a convert or nested items, so a write to it needs its other forms", w.Slot.ID))
	}
	s, family := scene.start(), f.FamilyOf(w.Slot)
	defer s.end()
	r := s.resolution(family, family.formsIn(s.Now), family.form(w.Slot.ID))
	base := w.Base
	r.take(w)
	if r.overridesWhole() && !r.settles() {
		base, r.sight, r.revives = r.before[r.form], byCursor, true
	}
	after, isPlain := r.resolve(base, w.Value)
	if s.Wants == OnlyBook && len(f.families) == 1 {
		return Result{Book: s.book.Book}
	}
	return s.finish(family, after, r.form, isPlain, w)
}

// A resolution is one author's change to one form of a family.
type resolution struct {
	*session
	*Family
	by     *field.Actor
	before forms
	form   int
	base   any

	guessed, presumed, returned map[string]bool
	sight                       sight
	mode                        mode
	// winner is zero unless the changes take back that op's side of a conflict.
	winner lens.OpKey
	// revives says that a new item may be a removed one.
	revives bool
	// strayed is the rank of the change when it began to wait for its item, if it has waited.
	strayed *field.Rank
	// adopted is the former id of an item that a kept stray adds, and logged is that of the [Write].
	adopted string
	logged  any

	losses  []loss
	arrived []string // the outermost items in which something has been added
	shown   map[shownKey]forms
	orders  map[listKey]*orders
	wishes  map[*wish]*wishIndex

	live site // the record's values
	// lastPaths are those that [resolution.pathsTo] last gave.
	lastPaths []path
}

// A mode says what a resolution's changes are. It is set before they are made, and then stays.
type mode uint8

const (
	// editing is that of an ordinary write.
	editing mode = iota
	// recreating is that of a second create. An item whose id comes from its content may have been born in the first.
	recreating
	// undoing brings back the lost side of a conflict.
	undoing
	// adopting settles a stray. It is undoing, and adds a changed item that is missing.
	adopting
	// following makes every change, since the value has been resolved elsewhere.
	following
	// landing makes changes that have waited for their items. The base and the value have only those items.
	landing
)

// settles reports whether the changes settle a conflict.
func (r *resolution) settles() bool { return r.mode == undoing || r.mode == adopting }

// take sets the resolution up for a write.
func (r *resolution) take(w *Write) {
	r.note(w.ItemNotes)
	r.winner, r.logged = w.Winner, w.Logged
	r.sight = [...]sight{Replace: byCursor, Undo: byRecord, Land: byBase}[w.Purpose]
	r.mode, r.revives = [...]mode{Recreate: recreating, Undo: undoing, Land: adopting}[w.Purpose], r.by.WholeCopy
}

func (r *resolution) note(notes lens.ItemNotes) {
	for _, id := range notes.Guessed {
		r.guessed[id] = true
	}
	for _, id := range notes.Presumed {
		r.presumed[id] = true
	}
	for _, id := range notes.Returned {
		r.returned[id] = true
	}
}

// resolve makes the changes from a base to a value, and then those that have waited for an item which it adds.
// isPlain says that a cell of the author's form gives the result.
func (r *resolution) resolve(base, value any) (after forms, isPlain bool) {
	t, live := r.typeOf(r.form), &r.live
	live.before = r.before
	r.base, value = r.identify(t, base, value)
	after = r.commit(live, r.holder(live, t, nil, "", r.base, value, r.before[r.form]))
	r.report(after)
	after, landed := r.landStrays(after)
	after, removed := r.landRemovals(after)
	return after, live.isPlain() && !landed && !removed
}

// finish finds the smallest cell that gives a family its forms, and lets the other families follow.
// It tries one form first. w is nil unless the cell may be a write as it came.
func (s *session) finish(f *Family, after forms, form int, isPlain bool, w *Write) Result {
	before, result := f.formsIn(s.Now), &s.result
	isAsWritten := w != nil && w.Slot == f.slots[form] && items.Equal(f.typeOf(form), after[form], w.Value)
	if isAsWritten {
		after[form] = w.Value
	}
	switch fitting := f.fittingForm(before, after, form, isPlain); {
	case !isAsWritten && items.Equal(f.typeOf(form), before[form], after[form]) && f.agree(before, after):
		result.Next = s.Now
	case fitting >= 0 && (!s.Crowded || !f.remembers) && s.Wants == NoOtherForms:
		result.Next, result.Cell, result.AsWritten = s.Now, f.slots[fitting:fitting+1], isAsWritten && fitting == form
		result.Next[f.slots[fitting].Index] = lens.Value{Value: after[fitting]}
	case fitting >= 0 && (!s.Crowded || !f.remembers):
		result.Next, result.Cell = slices.Clone(s.Now), f.slots[fitting:fitting+1]
		result.Next.Put(f.slots[fitting], after[fitting])
		result.AsWritten = isAsWritten && fitting == form
	default:
		f.memorize(after)
		result.Next, result.Cell = slices.Clone(s.Now), f.slots
		f.setIn(result.Next, after)
		for _, h := range lens.RouteOf(f.slots...) {
			h.Run(result.Next)
		}
	}
	if len(result.Cell) > 0 {
		s.follow(f.field, f, f.slots[form], byCursor)
	}
	result.Book = s.book.Book
	return *result
}

func (f *Family) setIn(values lens.Values, all forms) {
	for i, s := range f.slots {
		values[s.Index] = lens.Value{Value: all[i]}
	}
}

// fittingForm returns a form whose cell takes the family from one state to another, or -1.
func (f *Family) fittingForm(before, after forms, first int, isKnown bool) int {
	if isKnown || f.agree(f.put(before, first, after[first]), after) {
		return first
	}
	for form := f.nForms - 1; form >= 0; form-- {
		if form != first && f.agree(f.put(before, form, after[form]), after) {
			return form
		}
	}
	return -1
}

func (f *Family) agree(a, b forms) bool {
	for form := range f.nForms {
		if !items.Equal(f.typeOf(form), a[form], b[form]) {
			return false
		}
	}
	return true
}
