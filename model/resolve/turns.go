package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An op that was held, or that a restore lost, may arrive after ops that were made on top of it. Those were merged without it, and no
// merge of its own can tell what they meant. So the field's writes are replayed in turn, and the field takes the value that they give.

// A replay looks at so many of a field's last steps, and decides again only those that write so many bytes in all.
const maxTurns, maxTurnBytes = 128, 4 << 20

// turns is what becomes of a field if its writes come in turn.
type turns struct {
	state     field.State
	conflicts []lens.Conflict
	races     []lens.Conflict // those of them that are over two figures of a sum
	steps     []*step
	// isWhole says that no step was left out, and isSure that their order and meaning are beyond doubt.
	isWhole, isSure bool
	// past is nil unless a lens has been amended.
	past *pastInTurn
}

// takeTurn revises the result of a write that later ops have overtaken. resolve resolves it again, so that it leads to a given state.
func (s *step) takeTurn(f *compiledField, w *lens.Write, result field.Result, resolve func(field.State) field.Result) (field.Result, []lens.Conflict) {
	r := s.replayInTurn(f, w, s.followsDisorder(f, w, s.own.book))
	if len(result.OvertakenBy) == 0 && !(r.isWhole && r.isSure) {
		return result, nil
	}
	r.isWhole = r.isWhole && !s.hasForgottenAny(result.OvertakenBy)
	// These losses do not come from the order of arrival.
	standing := slices.DeleteFunc(slices.Clone(result.Losses), func(l field.Loss) bool {
		if l.Lost.By == l.Won.By {
			return f.Rule(l.Lost.Slot) != schema.MergeSum || len(s.by.Former) > 0
		}
		isToOwnProgram := l.Won.By != s.by && l.Won.By.Program && l.Won.By.Op.Writer == s.by.Op.Writer // only its base says what that had seen
		isToLaterRival := l.IsRivalry && l.Lost.By == s.by
		return l.IsGuess || isToOwnProgram || isToLaterRival || s.by.GivesWayTo(l.Lost.By)
	})
	isExact := r.isWhole && r.isSure && (len(s.by.Former) > 0 || s.startsAgain(f) || len(standing) == 0 && !s.onlyRaces(f, w, &r))
	isRevised := isExact && (!f.Agree(r.state, result.Next) || len(standing) < len(result.Losses))
	if !isExact {
		standing = result.Losses
	} else if isRevised && f.Rule(f.index(w.Slot)) == schema.MergeText {
		standing = nil // on arrival a word gives way to the removal of any copy, and the replay knows which was meant
	}
	switch {
	case isRevised || r.isWhole && f.DifferInOrder(r.state, result.Next, f.index(w.Slot)):
		result = resolve(r.state)
		for i := range standing {
			standing[i].Won.Value = encode(result.Next[standing[i].Won.Slot].Value)
		}
		result.Losses = standing
	case !r.isWhole || !f.Agree(r.state, result.Next) || !isExact && f.Rule(f.index(w.Slot)) == "" && slices.ContainsFunc(r.conflicts, s.hasLost):
		result.Losses = append(result.Losses, result.OutOfTurn...)
	}
	found := append(s.conflictsInTurn(f, &r, &result, isRevised), s.untoldRivals(f, &r, &result)...)
	if isExact && !slices.ContainsFunc(r.conflicts, func(c lens.Conflict) bool { return !r.isRace(c.ID()) }) {
		s.closeDoubts(f, &r)
	}
	if isExact {
		found = slices.Concat(found, s.untoldRaces(&r, &result), totalsInTurn(f, &r, &result))
	}
	return result, found
}

// followsDisorder reports whether a write from before a restore follows others that came out of turn, and depends on more than the
// value that they left: on which figure was typed last, on an item that moved up into a gap, or on the states that a wrong lens showed.
func (s *step) followsDisorder(f *compiledField, w *lens.Write, book field.Book) bool {
	if !s.by.CrossesRestore() {
		return false
	}
	isFound, isNews := book.Disorder(s.by)
	return isNews && f.DependsOnOrder(f.index(w.Slot)) || isFound && s.mayCorrect(f, w)
}

// isRace reports whether a conflict of the replay is over two figures that raced.
func (r *turns) isRace(id lens.ConflictID) bool {
	return slices.ContainsFunc(r.races, func(c lens.Conflict) bool { return c.ID() == id })
}

// untoldRaces returns the conflicts of a replay over figures that raced, unless they are open or settled. Each is the later figure's,
// which met no rival if it arrived first. A recount that loses to it on arrival has told of that race.
func (s *step) untoldRaces(r *turns, result *field.Result) []lens.Conflict {
	return slices.DeleteFunc(slices.Clone(r.races), func(c lens.Conflict) bool {
		willTell := func(l field.Loss) bool { return l.Won.By.Op == c.Lost.Op }
		return s.conflict(c.ID()) != nil || s.isSettled(c.ID()) || slices.ContainsFunc(result.Losses, willTell)
	})
}

// hasForgottenAny reports whether any of some ops has left the history. A replay would then take it for earlier than all of its steps.
func (s *step) hasForgottenAny(ops []*field.Actor) bool {
	oldest, birth := s.record.oldest(stepEntry), s.claims.birth
	return slices.ContainsFunc(ops, func(by *field.Actor) bool { return by.Position < oldest && (birth == nil || by.Op != birth.Op) })
}

// onlyRaces reports whether a held op seems to race with the later ones. It has had no turn, so they need not have been made on top of it.
// That is of no account if one of them has recounted or cleared a sum, which ends every addition before it.
func (s *step) onlyRaces(f *compiledField, w *lens.Write, r *turns) bool {
	replaces := func(turn *step) bool {
		return s.by.Turn().Before(turn.by.Turn()) && turn.op != nil && slices.ContainsFunc(turn.op.Writes, func(later lens.Write) bool {
			return f.has(later.Slot) && (later.Value == value.Null || later.Base == "" && !turn.op.Create)
		})
	}
	if f.Rule(f.index(w.Slot)) == schema.MergeSum && slices.ContainsFunc(r.steps, replaces) {
		return false
	}
	isOnTop := func(turn *step) bool {
		view := turn.by.View(s.lineage, s.aboutField(lens.Key{}, w.Slot))
		return turn.by != s.by && (view.Saw(s.by) && !turn.by.HadHeardOfHold(s.by) || view.IsOwnProgram(s.by))
	}
	return slices.ContainsFunc(r.conflicts, func(c lens.Conflict) bool { return !s.hasHad(c.ID()) }) ||
		f.Rule(f.index(w.Slot)) == schema.MergeText && !slices.ContainsFunc(r.steps, isOnTop)
}

// conflictsInTurn returns those of a replay that must be opened besides a result's own. isRevised says that the result is the replay's.
func (s *step) conflictsInTurn(f *compiledField, r *turns, result *field.Result, isRevised bool) (found []lens.Conflict) {
	for _, c := range r.conflicts {
		isOwn := c.Lost.Op == s.by.Op || c.Won.Op == s.by.Op
		// The last op of a lost history may have ended every claim before two rivals have met.
		isNews := func(lost lens.Set) bool {
			i := f.index(lost.Slot)
			if isRevised && f.Rule(i) != "" {
				return f.Rule(i) != schema.MergeSum || isOwn || c.Lost.Op != c.Won.Op
			}
			return f.Rule(i) == "" && lost.Value != encode(result.Next[i].Value) && !s.isTold(f, result, c.Lost.Op, i)
		}
		isDue := isRevised && (isOwn || !s.hasHad(c.ID())) || isOwn && c.Lost.Author != c.Won.Author && s.by.Made().IsLost
		if isDue && slices.ContainsFunc(c.Lost.Sets, isNews) {
			found = append(found, c)
		}
	}
	return found
}

// untoldRivals returns the conflicts of a replay over rival words whose loser has none with that colleague. Such words need not meet
// as they arrive, since one of them may have been retyped, or the word that they replace not yet cut.
func (s *step) untoldRivals(f *compiledField, r *turns, result *field.Result) (found []lens.Conflict) {
	if !r.isWhole || !r.isSure {
		return nil
	}
	isOfField := func(set lens.Set) bool { return f.has(set.Slot) }
	for _, turn := range r.steps {
		for _, c := range turn.overRivalWords {
			tells := func(open lens.Conflict) bool {
				return open.Lost.Op == c.Lost.Op && open.Won.Author == c.Won.Author && slices.ContainsFunc(open.Lost.Sets, isOfField)
			}
			willTell := func(l field.Loss) bool { return l.Lost.By.Op == c.Lost.Op && l.Won.By.Author == c.Won.Author }
			isTold := s.isSettled(c.ID()) || slices.ContainsFunc(s.record.Conflicts, tells) || slices.ContainsFunc(result.Losses, willTell)
			if c.Lost.Author != c.Won.Author && !isTold {
				found = append(found, c)
			}
		}
	}
	return found
}

// replayInTurn replays a field's writes up to one of this step's.
// reachesBack has it start before the earlier writes that came out of turn too, as far as it can.
func (s *step) replayInTurn(f *compiledField, last *lens.Write, reachesBack bool) turns {
	entries, steps := s.turnsAt(f)
	first, oldest := firstOutOfTurn(steps), max(len(entries)-maxTurns, 0)
	for i := len(entries) - 1; reachesBack && i > oldest && steps[i].by.Epoch == s.by.Epoch; i-- {
		if !steps[i].by.Turn().Before(steps[i-1].by.Turn()) {
			continue
		} else if earlier := firstOutOfTurn(steps[:i+1]); earlier >= oldest {
			first = min(first, earlier)
		}
	}
	r := turns{isWhole: first >= oldest}
	first = max(first, oldest)
	for i, bytes := len(entries)-1, 0; i >= first; i-- {
		if bytes += entries[i].leastBytes(); bytes > maxTurnBytes {
			first, r.isWhole = i+1, false
		}
	}
	before := func() *claims { return s.claimsAfter(entries[:oldest], entries[oldest:first]) } // each play uses them up
	r.steps, r.isSure = steps[first:], s.decidesAlike(f, before(), entries[first:])
	slices.SortStableFunc(r.steps, func(a, b *step) int { return a.by.Turn().Compare(b.by.Turn()) })
	r.past = s.pastBefore(f, entries[first:])
	s.play(f, &r, before(), last)
	return r
}

// decidesAlike reports whether some entries, as they came, give the field the value that was logged. They may not if an earlier release
// decided them, and a replay must not change what that did. Entries that are themselves late cannot be checked so.
func (s *step) decidesAlike(f *compiledField, trial *claims, entries []*entry) bool {
	var again turns
	logged := slices.Clone(trial.cells)
	for _, e := range entries {
		if again.steps = append(again.steps, s.stepOf(s.key, nil, e)); e.actor().IsLate() || len(e.actor().Former) > 0 {
			return true
		}
		logged = e.appendCells(logged)
	}
	s.play(f, &again, trial, nil)
	return f.Agree(again.state, f.fold(logged))
}

// play takes the steps of a replay in order, on some claims. This step's own writes end with last.
func (s *step) play(f *compiledField, r *turns, trial *claims, last *lens.Write) {
	var starts []lens.Set // whichever write comes first ends the formula
	for _, turn := range r.steps {
		starts = append(starts, turn.note.starts...)
	}
	for i, turn := range r.steps {
		turn.claims, turn.note.starts, turn.inTurn = trial, starts, r.past
		if i > 0 { // a step must know every version in whose slots those before it may have left their cells
			turn.revision = max(turn.revision, r.steps[i-1].revision)
		}
		isDisputed := slices.ContainsFunc(r.steps[:i], func(earlier *step) bool { return turn.by.GivesWayTo(earlier.by) })
		if r.isSure = r.isSure && !isDisputed && !turn.writesFromNote(); turn.op == nil || turn.op.Move != nil {
			r.isWhole = false
			continue
		}
		for _, w := range slices.Concat(turn.op.Writes, turn.note.writes) {
			if !f.has(w.Slot) || w.Fill {
				continue
			} else if turn.fieldOf(w.Slot).items != nil {
				r.isWhole = false
			} else if turn.write(&w); turn.by == s.by && w.Slot == last.Slot {
				break
			}
		}
		trial.cells = s.t.Prune(s.key.Table, trial.cells)
		r.past.add(f, turn)
		r.conflicts, r.races = slices.DeleteFunc(r.conflicts, turn.retypes), slices.DeleteFunc(r.races, turn.retypes)
		r.conflicts, r.races = append(r.conflicts, turn.effect.Opened...), append(r.races, turn.overRaces...)
	}
	r.state = f.fold(trial.cells)
}

// turnsAt returns the entries of the history that wrote to a field. It also returns a new step, with no claims, for each of them
// and then for this step's op.
func (s *step) turnsAt(f *compiledField) (entries []*entry, steps []*step) {
	entries = s.record.writesTo(f, 0)
	for _, e := range entries {
		steps = append(steps, s.stepOf(s.key, nil, e))
	}
	own := &step{Resolver: s.Resolver, key: s.key, op: s.op, by: s.by, revision: s.revision, note: s.note}
	own.note.blank, own.note.bases, own.note.misled = nil, slices.Clone(s.note.bases), slices.Clone(s.note.misled)
	return entries, append(steps, own)
}

// firstOutOfTurn returns the index from which some steps must be sorted, for the last to have its turn.
func firstOutOfTurn(steps []*step) int {
	first := len(steps) - 1
	earliest := steps[first].by.Turn()
	passed := earliest // the earliest of all that have been looked at
	for i := first - 1; i >= 0; i-- {
		turn := steps[i].by.Turn()
		if turn.Before(passed) {
			passed = turn
		}
		if earliest.Before(turn) {
			first, earliest = i, passed
		}
	}
	return first
}

// claimsAfter returns the claims that the record had after some entries. The old ones leave only those that their cells imply.
func (s *step) claimsAfter(old, recent []*entry) *claims {
	cells := s.record.start()
	for _, e := range old {
		cells = s.t.Prune(s.key.Table, e.appendCells(cells))
	}
	c := s.record.claimsOn(s.t, cells)
	for _, e := range recent {
		s.follow(s.key.Table, c, e)
	}
	return c
}

// closeDoubts closes the conflicts over a field that arose only because ops had come out of turn.
func (s *step) closeDoubts(f *compiledField, r *turns) {
	for i := range s.record.Conflicts {
		c := &s.record.Conflicts[i]
		isReplayed := func(op lens.OpKey) bool {
			return slices.ContainsFunc(r.steps, func(turn *step) bool {
				return turn.by.Op == op && (c.Lost.Op == c.Won.Op || len(turn.by.Former) > 0) && turn.note.rejections == nil
			})
		}
		isOfField := len(c.Lost.Sets) > 0 && !slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool { return !f.has(set.Slot) })
		if c.Kind == lens.Overwrite && isOfField && isReplayed(c.Lost.Op) && isReplayed(c.Won.Op) && !r.isRace(c.ID()) && !r.past.doubts(c) {
			s.close(c.ID())
		}
	}
}

func (s *step) hasLost(c lens.Conflict) bool { return c.Lost.Op == s.by.Op }

// hasHad reports whether the record has a conflict, or has had it.
func (s *step) hasHad(id lens.ConflictID) bool {
	return s.conflict(id) != nil || s.record.indexed(s.by.Position).closed[id]
}

// isSettled reports whether a conflict has been settled or has expired. One that a replay has closed may be found again by a fuller one.
func (s *step) isSettled(id lens.ConflictID) bool {
	index := s.record.indexed(s.by.Position)
	return index.closed[id] && !index.withdrawn[id]
}

// isTold reports whether an op's value for a slot, or for a whole that has it, is the lost side of an open conflict, or is about to be.
func (s *step) isTold(f *compiledField, result *field.Result, op lens.OpKey, slot int) bool {
	covers := func(set lens.Set) bool { return f.has(set.Slot) && f.Reaches(f.index(set.Slot), slot) }
	tells := func(c lens.Conflict) bool { return c.Lost.Op == op && slices.ContainsFunc(c.Lost.Sets, covers) }
	return slices.ContainsFunc(s.record.Conflicts, tells) || slices.ContainsFunc(s.effect.Opened, tells) ||
		slices.ContainsFunc(result.Losses, func(l field.Loss) bool { return l.Lost.By.Op == op && f.Reaches(l.Lost.Slot, slot) })
}
