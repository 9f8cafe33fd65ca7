package judge

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// judgeAddition judges a write to a sum. Whoever finds it empty may mean the figure or the difference.
func (s step) judgeAddition(f *fieldWatch, c change, present, result value.Raw) {
	base := cmp.Or(c.base, present)
	if c.base == "" && s.by.Create && result != c.value && s.hasWon() { // a create that had no figure on show may add its own, and says so
		base, f.isRebased = value.Null, true
	}
	s.tally.Sums++
	if c.value == value.Null {
		s.needValue(c)
	} else if result == c.value && s.mayStandAsTyped(c, figure(c.value), figure(base), figure(present), []float64{figure(present)}) {
		if f.isRebased, s.by.isDoubtful = true, true; !isNear(figure(present), figure(result)) && !s.hasWon() {
			s.fail("P12", "%v has replaced %s in %s with a figure that was typed over a wrong one, and there is no conflict", s.by, show(present), c.slot.Def.Name)
		}
		return
	} else if want := figure(present) + figure(c.value) - figure(base); !isNear(figure(result), want) && (present != value.Null || result != c.value) {
		s.fail("P1", "%v changed %s from %s to %s, and it has gone from %s to %s", s.by, c.slot.Def.Name, show(base), show(c.value), show(present), show(result))
	}
	if last := len(f.writes) - 1; last >= 0 && (c.base == "" || c.value == value.Null) && present != result && present != value.Null {
		if lost := f.writes[last]; lost.base != lost.value && !s.by.saw(lost.by, c.slot) && !s.hasWon() {
			s.fail("P12", "%v had not seen %v change %s, and has replaced its figure, and there is no conflict", s.by, lost.by, c.slot.Def.Name)
		}
	}
	s.by.isDoubtful = s.by.isDoubtful || base != present && (c.mayBeRecount(f.writes, figure(present), figure(result)) || s.by.Create || !s.wasOnShow(f, c))
	if rival := c.rivalFigure(f.writes); rival != nil && !isNear(figure(base), figure(present)) {
		// The server forgets a figure with its history, and after an unseen clearing a typed one stands.
		isRecent := slices.ContainsFunc(f.writes[max(len(f.writes)-len(f.figures), 0):], func(w change) bool { return w.by == rival.by })
		last := f.writes[lastFigure(f.writes)].by
		if s.by.isDoubtful = true; isRecent && result != c.value && (last == rival.by || last == f.racing) {
			if f.racing = s.by; !s.hasWon() {
				s.fail("P12", "%v and %v have each given %s a figure, both count as differences, and there is no conflict", rival.by, s.by, c.slot.Def.Name)
			}
		}
	}
	if c.overdraws(figure(present), figure(result)) && !c.isIncrement() && !isNear(figure(result), 0) {
		s.needRecountTold(f, c, present, result)
	}
}

// needRecountTold requires a conflict if the author of a figure that overdraws a sum had not seen an earlier change.
func (s step) needRecountTold(f *fieldWatch, c change, present, result value.Raw) {
	recent := f.writes[max(len(f.writes)-len(f.figures), 0):]
	i := slices.IndexFunc(recent, func(other change) bool { return other.base != other.value && !s.by.saw(other.by, c.slot) })
	if i >= 0 && !s.hasWon() {
		s.fail("P12", "%v had not seen %v change %s, and has typed a figure that takes it below zero, and there is no conflict: "+
			"%sit had seen %+v, and the sum has gone from %s to %s. The other: %s%d writes have followed it",
			s.by, recent[i].by, c.slot.Def.Name, s.describeChanges(s.by), s.by.Seen, show(present), show(result), s.describeChanges(recent[i].by), len(recent)-i-1)
	}
}

// wasOnShow reports whether the base of a change to a sum is surely the figure at its author's cursor.
func (s step) wasOnShow(f *fieldWatch, c change) bool {
	for i := 1; i <= len(f.figures); i++ {
		earlier, figures := f.writes[len(f.writes)-i].by, f.figures[len(f.figures)-i]
		if earlier.position <= s.by.Seen.Cursor.Position {
			return s.by.Seen.Except == nil && c.slot.Index < len(figures) && encode(figures[c.slot.Index].Value) == c.base &&
				c.base != value.Null && len(c.slot.Field()) == 1
		} else if s.by.saw(earlier) {
			return false
		}
	}
	return false
}

// judgeMerge judges a change whose author was not looking at the present value.
func (s step) judgeMerge(f *fieldWatch, c change, present, result value.Raw) {
	s.by.isDoubtful = s.by.isDoubtful || s.ruleOf(c.slot) == "" && s.keepsRejectedValue(c, present)
	if !s.merges(c.slot) && !isCut(c.slot) {
		if kind := c.slot.Def.Type.Kind; result != c.value && (kind == schema.Array || kind == schema.JSON) && s.followsRejection() {
			f.isRebased = true
		} else {
			s.needValue(c)
		}
		return
	}
	complain := func(problem, text string) {
		s.fail("P1", "%v changed %s from %s to %s, and it has gone from %s to %s, which %s %q",
			s.by, c.slot.Def.Name, show(c.base), show(c.value), show(present), show(result), problem, text)
	}
	if (s.mergesText(c.slot) || isCut(c.slot)) && s.hasRejectedWord(c, present) {
		s.by.isDoubtful = true
	}
	was, is := s.before.piecesIn(c.slot), s.piecesIn(c.slot)
	for _, text := range piecesOf(c.value) {
		if s.tally.Words++; !hasPiece(c.base, text) && !slices.Contains(is, text) {
			complain("lacks", text)
		}
	}
	for _, text := range piecesOf(result) {
		if !hasPiece(c.value, text) && !slices.Contains(was, text) {
			complain("has made up", text)
		}
	}
	for _, text := range piecesOf(present) {
		inBase, inValue := countPiece(c.base, text), countPiece(c.value, text)
		switch {
		case s.ruleOf(c.slot) == "" || s.hasWon():
		case inBase == 0 && !hasPiece(result, text):
			complain("has lost", text)
		case inBase == 1 && inValue == 0 && s.ruleOf(c.slot) == schema.MergeText && hasPiece(result, text) && s.isUnique(f, text) && !s.followsRejection():
			complain("still has", text)
		}
	}
	if s.ruleOf(c.slot) == schema.MergeSet && c.slot.Def.Type.Kind == schema.Array {
		for _, member := range slices.Concat(membersOf(c.value), membersOf(present)) {
			has := func(v value.Raw) bool { return slices.Contains(membersOf(v), member) }
			if has(result) != (!has(c.base) || has(c.value) && has(present)) {
				complain("is wrong about the member", member)
			}
		}
	}
	if cuts := cutsOf(c.slot); len(cuts) == 1 && cuts[0].Lens.Text != nil {
		if surely, perhaps := s.heeds(f, cuts[0], c); surely {
			s.judgeCut(cuts[0], c, present)
		} else if !perhaps && !s.merges(c.slot) && len(c.slot.Field()) == 1+len(cuts[0].To) {
			s.needValue(c)
		}
	}
}

// heeds reports whether a lens cuts a change. One that is withdrawn does if the author has it, or had missed the standing work of one who has.
func (s step) heeds(f *fieldWatch, cut *lens.Hop, c change) (surely, perhaps bool) {
	catalog, version := s.t.Catalog(), cut.To[0].ID.Version()
	isMissed := func(other change) bool {
		return catalog.IsAncestor(version, other.by.version) && !s.by.saw(other.by, c.slot)
	}
	surely = !catalog.Withdrawn(version) || catalog.IsAncestor(version, s.by.version) ||
		slices.ContainsFunc(f.standing, func(p piece) bool { return isMissed(p.change) && !hasPiece(c.base, p.text) })
	return surely, surely || s.by.Program || slices.ContainsFunc(f.writes, isMissed)
}

// mergesText reports whether a slot merges as text, or sets one that does.
func (s step) mergesText(slot *lens.Slot) bool {
	return slices.ContainsFunc(slot.Field(), func(other *lens.Slot) bool {
		return s.ruleOf(other) == schema.MergeText && (other == slot || slot.Sets(other))
	})
}

// hasWon reports whether the op is the winning side of any conflict.
func (s step) hasWon() bool {
	return slices.ContainsFunc(s.final.Conflicts, func(c lens.Conflict) bool { return c.Won.Op == s.by.key })
}

// isUnique reports whether a piece has only ever been written once to a field.
func (s step) isUnique(f *fieldWatch, text string) bool {
	added := 0
	for _, c := range f.writes {
		added += countPiece(c.value, text)
	}
	return added == 1
}

// judgeCut requires that a write of a whole text has made the parts that it changed, and has left the others.
func (s step) judgeCut(cut *lens.Hop, c change, present value.Raw) {
	changed, isClear := s.partsOf(cut, c)
	for _, whole := range []value.Raw{c.base, present} {
		_, isAlsoClear := s.partsOf(cut, change{slot: c.slot, value: whole})
		isClear = isClear && isAlsoClear
	}
	for _, part := range cut.To {
		isClear = isClear && s.isClearPart(cut, part, s.before.read(part))
	}
	if !isClear {
		return
	}
	s.tally.Parts++
	for _, part := range cut.To {
		if i := slices.IndexFunc(changed, func(c change) bool { return c.slot == part }); i < 0 {
			s.needValue(change{by: s.by, slot: part, value: s.before.read(part)})
		} else if s.ruleOf(part) == "" && !isCut(part) {
			s.needValue(changed[i])
		}
	}
}

// followsRejection reports whether the op's author had had an edit to the record rejected.
func (s step) followsRejection() bool { return len(s.rejectedBefore(s.by, s.key)) > 0 }

// hasRejectedWord reports whether the base of a change has a word that the record lacks, and that a rejected op had put there.
func (s step) hasRejectedWord(c change, present value.Raw) bool {
	isAbsent := func(text string) bool { return countPiece(c.base, text) > countPiece(present, text) }
	return slices.ContainsFunc(s.rejectedBefore(s.by, s.key), func(o *op) bool {
		return slices.ContainsFunc(o.Writes, func(w lens.Write) bool {
			return slices.ContainsFunc(c.slot.Field(), isSlot(w.Slot)) && slices.ContainsFunc(piecesOf(w.Value), isAbsent)
		})
	})
}

var wordOrMark = regexp.MustCompile(`[\pL\pN]+|\S`)

// keepsRejectedValue reports whether the base of a change is what a rejected op of its author wrote, and its value has a word of that,
// or is a figure that is nearer to it than to the present one.
func (s step) keepsRejectedValue(c change, present value.Raw) bool {
	words := wordOrMark.FindAllString(c.value.Text(), -1)
	isKept := func(word string) bool { return slices.Contains(words, word) }
	keeps := math.Abs(figure(c.value)-figure(c.base)) < math.Abs(figure(c.value)-figure(present)) ||
		c.slot.Def.Type.Kind == schema.String && slices.ContainsFunc(wordOrMark.FindAllString(c.base.Text(), -1), isKept)
	wroteBase := func(o *op) bool { w := o.Find(c.slot.ID); return w != nil && w.Value == c.base }
	return keeps && (slices.ContainsFunc(s.rejectedBefore(s.by, s.key), wroteBase) || len(c.slot.Field()) > 1 && s.followsRejectedWrite(c))
}

// followsRejectedWrite reports whether the author of a change had had a write to its field rejected.
func (s step) followsRejectedWrite(c change) bool {
	return slices.ContainsFunc(s.rejectedBefore(c.by, s.key), func(o *op) bool {
		return slices.ContainsFunc(c.slot.Field(), func(form *lens.Slot) bool { return o.Find(form.ID) != nil })
	})
}
