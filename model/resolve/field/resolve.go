package field

import (
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Write is an author's change to one slot.
type Write struct {
	Slot        int
	Base, Value any
	// Increment says that the author meant to add the difference, whatever the figure is.
	Increment bool
	// Replaces says that the author gave no base, and so means the value to stand whatever the merge setting.
	Replaces bool
	// Keeps says that the write brings back the lost side of a conflict.
	Keeps bool
	// KeepsOwn is zero unless this conflict is a doubt, whose lost side is what this op wrote, and not a total of several ops' work.
	KeepsOwn lens.OpKey
	// UnseenBirth, unless it is nil, is the create of the record. The author had not seen it, and so saw only its own writes there.
	UnseenBirth *Actor
	// Provisional says that the author's copy is from release 0.1, which did not note who had cut a word.
	Provisional bool

	By *Actor
	// View is what the author had seen of the slot.
	View View
	// SeenBy reports whether the author of an op that was applied earlier, though it is the later, had seen this write.
	SeenBy func(later *Actor) bool
	// Rejection, unless nil, says whether the author had a rejected write to the field on show.
	Rejection func() Rejection
	// Misled, unless nil, says whether a function that has since been amended showed the base.
	Misled func() bool

	// Crowded asks for a cell of the whole field, which lets a reader drop all earlier cells. Narrow forbids one.
	Crowded, Narrow bool
	// Logged is nil unless the write was decided before. It is then the state after its logged cell, and only the book is worked out.
	Logged State
	// InTurn, unless it is nil, is the state to which the write must lead. Only its cell and the book are then worked out.
	InTurn State
}

// A Result is what becomes of a write.
type Result struct {
	// Next is the state that a reader has after the cell.
	Next State
	Book Book
	// Cell has the slots of the cell to log, whose values are in Next. It is empty if the write has no effect.
	// The caller must not change it.
	Cell []int
	// AsWritten says that the cell is the write itself.
	AsWritten bool
	// OvertakenBy has the op of each claim on the field that ranks after the write.
	OvertakenBy []*Actor
	Losses      []Loss
	// OutOfTurn are the further losses of an overtaken write, unless its field can be replayed in turn.
	OutOfTurn []Loss
}

// A Loss is something that one op wrote, and that the field does not show because of another. The two are the same op in a doubt.
type Loss struct {
	Lost, Won Side
	// IsGuess says that a late op has given way to one that had seen it, and may not have meant that.
	IsGuess bool
	// IsRivalry says that both have replaced the same words of a text, which has both replacements.
	IsRivalry bool
	// IsRace says that a typed figure is in doubt, and that its author had missed a colleague's.
	IsRace bool
	// Retypes, unless it is nil, is her own earlier op in that race, whose figure this one corrects.
	Retypes *Actor
}

// A Side is what one op of a [Loss] would have a slot hold. To write the lost side's value brings it back.
type Side struct {
	By    *Actor
	Slot  int
	Value value.Raw
}

// A resolution is the work on one write.
type resolution struct {
	*Graph
	w             *Write
	book          Book
	now           State
	before, after snapshot
	shown         *snapshot // what the author had on show, if that was needed
	made          []change
	// undoing has those of the changes that may be a whole copy's return to an older value.
	undoing []change
	// losses lack their winners' values until the result is known.
	losses   []Loss
	lexicons []*lexicon
	texts    []*textChange
	room     room
}

// Resolve applies one write to a field that has this book and this state. It changes neither.
func (g *Graph) Resolve(book Book, now State, w *Write) Result {
	r := resolutions.Get().(*resolution)
	defer r.release()
	r.Graph, r.w, r.book, r.now = g, w, book, now
	r.before.Graph, r.before.state = g, now
	r.dropFallenClaims()
	r.cut()
	wanted, later := r.made, r.laterClaims()
	result := r.findCell(r.giveWay() && r.keepsFigure())
	for _, c := range later {
		result.OvertakenBy = append(result.OvertakenBy, c.by)
	}
	r.after.Graph, r.after.state = g, result.Next
	r.markRivals()
	r.updateBook()
	r.carryClaims(later)
	r.noteDisorder(later)
	if result.Book = r.book; w.Logged == nil && w.InTurn == nil && !g.slots[w.Slot].Quiet {
		result.Losses = r.finishLosses()
		result.OutOfTurn = r.lossesOutOfTurn(wanted, later)
	}
	return result
}

var resolutions = sync.Pool{New: func() any { return new(resolution) }}

// release frees the resolution's memory for another. No result refers to it.
func (r *resolution) release() {
	clear(r.before.forms)
	clear(r.after.forms)
	*r = resolution{before: snapshot{forms: r.before.forms[:0]}, after: snapshot{forms: r.after.forms[:0]}, room: r.room.emptied()}
	resolutions.Put(r)
}

// dropFallenClaims drops those that the present state does not bear out, as with a create's cell that another of its cells has partly replaced.
func (r *resolution) dropFallenClaims() {
	for i := range r.book.claims {
		if c := &r.book.claims[i]; (c.kind != words || len(r.slots) > 1) && !r.before.stands(c) {
			r.book.claims = slices.DeleteFunc(slices.Clone(r.book.claims), func(c claim) bool { return !r.before.stands(&c) })
			return
		}
	}
}

// cut finds the write's changes, and makes the claims as fine as those are.
func (r *resolution) cut() {
	r.made = r.changes(r.w.Slot, r.w.Base, r.w.Value)
	for i := range r.made {
		if c := &r.made[i]; c.rule != "" {
			r.refine(c)
		} else if r.rebase(c) || !c.shifts && r.carriesRejected(*c) {
			r.lose(r.w.By, c.slot, r.before.raw(c.slot))
		}
	}
}

// findCell returns the next state, with its cell unless that was logged. isWhole says that none of the write's changes has been dropped.
func (r *resolution) findCell(isWhole bool) Result {
	switch {
	case r.w.InTurn != nil:
		return r.cellFor(r.w.InTurn)
	case r.w.Logged != nil:
		return Result{Next: r.w.Logged}
	}
	return r.cellFor(r.makeAll(isWhole))
}

// Overwrite returns the book that [Graph.Resolve] would, without decoding a value. The field must have one slot that does not merge,
// and the write must be neither late nor an increment. old is the value that it replaces, or empty if the slot has none yet.
func (g *Graph) Overwrite(book Book, old, v value.Raw, by *Actor) Book {
	if old, v = canonical(old), canonical(v); old == "" {
		old = encode(g.initial[0].Value)
	}
	r := resolution{w: &Write{By: by}, book: book}
	r.book.claims = make([]claim, 0, 1)
	for _, c := range book.claims {
		if c.kind <= side && c.value == old && old == v {
			r.book.claims = append(r.book.claims, c)
		} else if c.kind > side { // an increment, or a merge setting that has been withdrawn
			now, next := State{{Value: old.Decode()}}, State{{Value: v.Decode()}}
			return g.Resolve(book, now, &Write{Base: now[0].Value, Value: next[0].Value, By: by, View: View{by: by}, Logged: next}).Book
		}
	}
	if r.addClaim(claim{slot: g.slots[0].ID, value: v}); old != v && !g.slots[0].Quiet {
		r.book.replaced.add(replacement{hashOf(g.slots[0].ID, old), by.Position})
	}
	return r.book
}

// keepsFigure drops a kept figure, and reports false, if its sum has changed since the conflict.
func (r *resolution) keepsFigure() bool {
	w, now := r.w, r.now[r.w.Slot].Value
	if !w.Keeps || r.slots[w.Slot].rule != schema.MergeSum || len(r.made) == 0 || equal(now, w.Base) {
		return true
	} else if !equal(now, w.Value) {
		r.lose(w.By, w.Slot, encode(w.Value))
	}
	r.made = nil
	return false
}

// makeAll returns the state after the changes. isWhole says that none of the write's has been dropped.
func (r *resolution) makeAll(isWhole bool) State {
	w := r.w
	if isWhole && !r.IsDelicate(w.Slot) && equal(r.now[w.Slot].Value, w.Base) {
		for _, c := range r.made {
			r.checkRetry(c, c.value)
		}
		return r.Plain(r.now, w.Slot, w.Value)
	}
	state := r.now
	for _, c := range r.made {
		if r.isMisled(c) {
			state = r.makeMisled(state, c)
			continue
		} else if r.isDoubtful(c) {
			r.offerFigure(state, c)
		}
		if c.rule == "" || c.rule == schema.MergeSum {
			state = r.make(state, c)
			continue
		}
		merged, clashed := r.merge(c, state[c.slot].Value)
		if clashed {
			r.reportClash(c)
		} else {
			r.checkRetry(c, merged)
			r.reportRivalWords(c, merged)
		}
		state = r.put(state, c.slot, merged)
	}
	if r.crossesRevert() && !equal(state[w.Slot].Value, w.Value) {
		r.lose(w.By, w.Slot, encode(w.Value))
	}
	if isWhole && r.slots[w.Slot].Type.Kind == schema.Array && isEmptyArray(w.Value) && isEmptyArray(state[w.Slot].Value) {
		return r.put(state, w.Slot, w.Value) // its parts do not tell null from []
	}
	return state
}

// crossesRevert reports whether the write is merged with a revert that its author had not seen. Both may be mending the same damage.
func (r *resolution) crossesRevert() bool {
	w := r.w
	if !r.book.hasMetRevert || w.Increment && !w.By.Program || w.Keeps || w.By.IsRevert() || !slices.ContainsFunc(r.made, func(c change) bool { return c.rule != "" }) {
		return false
	}
	return slices.ContainsFunc(r.book.claims, func(c claim) bool {
		return c.by.IsRevert() && r.misses(&c) && (!w.Increment || r.startsFromFigureBefore(c.by))
	})
}

// startsFromFigureBefore reports whether the write's base is the figure that an op replaced. A program may give any base for an
// increment, so only that one suggests a typed correction.
func (r *resolution) startsFromFigureBefore(op *Actor) bool {
	i := r.tallyOf(r.w.Slot)
	return i >= 0 && isNear(r.stateAt(r.book.tallies[i].additions.all(), op.Position-1)[r.w.Slot].Value, r.w.Base)
}

// reportClash reports a merge that may lack a part of either side. The loser is the last writer whom the author had not seen.
func (r *resolution) reportClash(c change) {
	for _, rival := range slices.Backward(r.book.claims) {
		if r.misses(&rival) {
			r.lose(rival.by, c.slot, r.before.raw(c.slot))
			return
		}
	}
	r.lose(r.w.By, c.slot, encode(c.value))
}

// checkRetry reports a retried change to a text, if its writer has since typed on top of it and the merge has to guess.
// Ana adds "very" in an edit that is rejected, and then a second "very". If she retries the first, the merge keeps one copy.
func (r *resolution) checkRetry(c change, merged any) {
	by := r.w.By
	if c.rule != schema.MergeText || !by.Repeats {
		return
	}
	i := slices.IndexFunc(r.book.claims, func(other claim) bool {
		return other.kind == share && other.by.Op.Writer == by.Op.Writer && other.by.Op.Seq > by.Op.Seq && other.by.First.Before(by.First)
	})
	if i < 0 {
		return
	}
	now := r.now[c.slot].Value
	isOnTop := r.book.claims[i].onRejected
	if other := threeway.OtherText(c.base, now, c.value); isOnTop && other != merged {
		r.lose(r.book.claims[i].by, c.slot, encode(other))
	} else if isOnTop && threeway.Adjoins(text(c.base), text(now), text(c.value)) || keepsCutWord(c, now, merged) {
		r.lose(r.book.claims[i].by, c.slot, r.before.raw(c.slot))
	} else if isOnTop {
		r.checkRetyped(c, merged, r.book.claims[i].by)
	}
}

// cellFor finds the smallest cell that gives a state: the write itself if that will do, and at worst the whole field.
func (r *resolution) cellFor(next State) Result {
	w := r.w
	if w.Crowded && !w.Narrow && r.IsDelicate(w.Slot) {
		return Result{Next: next, Cell: r.indexes}
	}
	// readsAs returns the result of a cell of one slot, if a reader would then have the state.
	readsAs := func(slot int) (_ Result, ok bool) {
		read := next
		if len(next) > 1 {
			read = r.Plain(r.now, slot, next[slot].Value)
		}
		return Result{Next: read, Cell: r.indexes[slot : slot+1]}, r.agreeWholly(read, next)
	}
	if !next[w.Slot].Untranslated && equal(next[w.Slot].Value, w.Value) {
		if result, ok := readsAs(w.Slot); ok {
			result.AsWritten = true
			return result
		}
	}
	if r.agreeWholly(r.now, next) {
		return Result{Next: r.now}
	}
	candidates := append(make([]int, 0, 16), w.Slot)
	for _, c := range r.made {
		candidates = append(candidates, c.slot)
	}
	for _, s := range append(candidates, r.indexes...) {
		if r.slots[s].Memory || next[s].Untranslated || r.same(s, r.now, next) {
			continue
		} else if result, ok := readsAs(s); ok {
			return result
		}
	}
	if w.Narrow {
		return Result{Next: r.Plain(r.now, w.Slot, next[w.Slot].Value), Cell: []int{w.Slot}}
	}
	return Result{Next: next, Cell: r.indexes}
}

// lose reports that the write has undone what an op would have a slot hold, unless that is reported already.
func (r *resolution) lose(lost *Actor, slot int, v value.Raw) {
	r.report(Loss{Lost: Side{lost, slot, v}, Won: Side{By: r.w.By, Slot: r.cause(slot)}})
}

func (r *resolution) report(l Loss) {
	if !slices.ContainsFunc(r.losses, func(o Loss) bool { return o.Lost.By == l.Lost.By && o.Won.By == l.Won.By && o.Lost.Slot == l.Lost.Slot }) {
		r.losses = append(r.losses, l)
	}
}

// cause returns the slot of the change that has altered another slot. A lossy form of it would misreport what the author wrote.
func (r *resolution) cause(slot int) int {
	for _, related := range []func(int, int) bool{r.isForm, r.Reaches} {
		for _, c := range r.made {
			if c.rule == "" && related(c.slot, slot) {
				return c.slot
			} else if related(c.slot, slot) {
				return slot
			}
		}
	}
	return slot
}

// finishLosses gives each loss its winner's value. It leaves out a value that the same op's others bring back, since to write that
// through another lens could undo those.
func (r *resolution) finishLosses() (losses []Loss) {
	restored := map[[2]*Actor]State{}
	for i, l := range r.losses {
		l.Lost.Value = r.withOtherKeys(l)
		pair := [2]*Actor{l.Lost.By, l.Won.By}
		state := restored[pair]
		if state == nil {
			state = r.after.state
		} else if encode(state[l.Lost.Slot].Value) == l.Lost.Value {
			continue
		}
		if i+1 < len(r.losses) {
			restored[pair] = r.Plain(state, l.Lost.Slot, l.Lost.Value.Decode())
		}
		if l.Won.Value = value.Null; r.after.state[l.Won.Slot].Value != nil {
			l.Won.Value = r.after.raw(l.Won.Slot)
		}
		losses = append(losses, l)
	}
	return losses
}

// withOtherKeys returns the value of a lost side. In a map, that has the winner's changes to the keys that the loser left alone.
func (r *resolution) withOtherKeys(l Loss) value.Raw {
	w, slot := r.w, l.Lost.Slot
	if r.slots[slot].Type.Kind != schema.Map || l.Lost.By == l.Won.By || w.Replaces || w.By.WholeCopy || !r.isForm(w.Slot, slot) {
		return l.Lost.Value
	}
	base, won, lost := r.alone(w.Slot, w.Base)[slot].Value, r.after.state[slot].Value, l.Lost.Value.Decode()
	if merged, _ := threeway.Changes(base, won, lost); won != nil && !equal(merged, won) && r.holds(slot, merged) {
		return encode(merged)
	}
	return l.Lost.Value
}
