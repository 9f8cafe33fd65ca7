package judge

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A watch is what the judge remembers of a record between its steps.
type watch struct {
	create *op
	fields map[schema.Slot]*fieldWatch
}

type fieldWatch struct {
	writes []change
	// standing are the pieces that authors have added, and that have been on show ever since.
	standing []piece
	// figures are what a sum held after each of its writes.
	figures []lens.Values
	// isRebased says that some write was made on another base than its own, so the edits alone do not give the value.
	isRebased bool
	// racing is the last op whose figure must have had a conflict for racing another.
	racing *op
}

// A piece is a word, a member or a plain value that a change has added.
type piece struct {
	change
	text string
}

type authorship struct {
	author string
	key    lens.Key
}

func (w *watch) isRebased(field schema.Slot) bool {
	return w != nil && w.fields[field] != nil && w.fields[field].isRebased
}

// A step is the judging of one op. Its record is as the op left it.
type step struct {
	*record
	before *record
	by     *op
}

// Step judges what one op did to its record, which had all its conflicts, by the lenses that were then in force. above are the records
// that it is below. The judge must have been told of every edit and verdict, and be shown a record's steps in order.
//
//   - The op changes no field that it does not write.
//   - If its author was looking at the present value, the field reads as written.
//   - Otherwise a sum gains the difference, and anything else has what the author added. A text or a set loses only what the
//     author removed, and the parts of a value that the author did not change stay.
//   - If a word, a member or a value that the author had not seen is gone, a conflict can bring it back.
//   - Work that a delete hides is in a conflict.
func (j *Judge) Step(t *lens.Translator, key lens.OpKey, before, after *lens.Record, above []*lens.Record) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e := j.edits[lens.Numbered{Writer: key.Writer, Seq: key.Seq}]
	if e == nil || int(key.Index) >= len(e.decode()) {
		j.Fail("P3", "%s: the log has an op that nobody made: %+v", j.Space, key)
		return
	}
	o := e.ops[key.Index]
	if j.watched[o.Key] == nil {
		j.watched[o.Key] = &watch{o, map[schema.Slot]*fieldWatch{}}
	}
	if j.createsBlindly(t, o, before, above) {
		o.Seen.Except = append(slices.Clip(o.Seen.Except), sawNothing)
	}
	s, w := step{j.watch(t, o.Key, after), j.watch(t, o.Key, before), o}, j.watched[o.Key]
	written := map[schema.Slot][]change{}
	for _, c := range s.changesOf(o) {
		written[c.field()] = append(written[c.field()], c)
	}
	s.needUnchanged(func(slot *lens.Slot) bool { return written[slot.Field()[0].ID] == nil }, o.String())
	for field, changes := range written {
		if w.fields[field] == nil {
			w.fields[field] = new(fieldWatch)
		}
		s.judgeChanges(w.fields[field], changes)
	}
	s.judgeHidden(append(above, after))
}

func (j *Judge) watch(t *lens.Translator, key lens.Key, r *lens.Record) *record {
	return &record{Judge: j, t: t, key: key, life: []*op{j.watched[key].create}, final: cmp.Or(r, new(lens.Record))}
}

// Replaced judges a record that the server has put in place of another by itself, after a move or an amendment. The fields that no
// lens touches must be as they were, and each sum must add up by the present lenses.
func (j *Judge) Replaced(t *lens.Translator, key lens.Key, before, after *lens.Record, isAmended bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.watched[key] == nil {
		return // that it exists is a violation, which [Judge.Judge] finds
	}
	s := step{record: j.watch(t, key, after), before: j.watch(t, key, before)}
	s.needUnchanged(func(slot *lens.Slot) bool { return !isAmended || len(slot.Field()) == 1 }, "the server")
	for _, f := range j.watched[key].fields {
		if f.figures != nil && !f.isRebased {
			s.judgeSum(s.inPresentSlots(f.writes))
		}
		for _, c := range f.writes {
			if isAmended && len(t.Slot(c.slot.ID).Field()) > 1 { // its author may have been shown a wrong value
				c.by.isStale, c.by.isDoubtful = true, c.by.isDoubtful || f.figures != nil || s.followsRejectedWrite(c)
			}
		}
	}
}

// inPresentSlots returns changes that may have been judged under earlier catalogs.
func (s step) inPresentSlots(changes []change) []change {
	changes = slices.Clone(changes)
	for i := range changes {
		changes[i].slot = s.t.Slot(changes[i].slot.ID)
	}
	return changes
}

// needUnchanged requires that some slots read as they did.
func (s step) needUnchanged(isUntouched func(*lens.Slot) bool, who string) {
	was, is := s.before.final.Cells, s.final.Cells
	for _, c := range slices.Concat(was, is) {
		slot := s.t.Slot(c.Slot)
		if slot == nil || !isUntouched(slot) || hasSet(was, c.Set) && hasSet(is, c.Set) {
			continue
		} else if old, now := s.before.read(slot), s.read(slot); old != now {
			s.fail("P4", "%s did not change %s, which has gone from %s to %s", who, slot.Def.Name, show(old), show(now))
		}
	}
}

func hasSet(cells []lens.Cell, set lens.Set) bool {
	for i := range cells {
		if cells[i].Set == set {
			return true
		}
	}
	return false
}

// judgeChanges judges the op's changes to one field.
func (s step) judgeChanges(f *fieldWatch, changes []change) {
	isSum := s.ruleOf(changes[0].slot) == schema.MergeSum
	f.standing = slices.DeleteFunc(f.standing, func(p piece) bool { return !s.judgeStanding(p, changes) })
	for _, c := range changes {
		s.takeOver(f.standing, c)
		present, result := s.before.read(c.slot), s.read(c.slot)
		isStale := c.base != "" && c.base != present
		switch s.by.isStale = s.by.isStale || isStale; {
		case c.slot.HasItems() && isStale:
			s.fail(Incomplete, "%v changed %s, an array that it had not seen all of, and no rule judges such a step", s.by, c.slot.Def.Name)
		case isSum:
			s.judgeAddition(f, c, present, result)
		case isStale && c.value != value.Null:
			s.judgeMerge(f, c, present, result)
		case !isStale || !isCut(c.slot) && !s.merges(c.slot):
			s.needValue(c)
		}
		if f.writes = append(f.writes, c); isSum {
			f.figures = append(f.figures, s.t.FoldField(c.slot, s.final.Cells))
		}
		for _, text := range slices.Compact(piecesOf(c.value)) {
			if !isSum && !c.slot.HasItems() && !c.slot.IsOrder() && !hasPiece(c.base, text) && !hasPiece(present, text) && hasPiece(result, text) {
				f.standing = append(f.standing, piece{c, text})
			}
		}
	}
}

// takeOver gives a change the words that it has knowingly written again in a text that is one member of a set. Such a text is
// replaced whole, so nothing of the earlier author's is left in it.
func (s step) takeOver(standing []piece, c change) {
	text, isText := c.value.Decode().(string)
	isNewMemberOf := func(form *lens.Slot) bool {
		return s.ruleOf(form) == schema.MergeSet && slices.Contains(membersOf(s.read(form)), text) && !slices.Contains(membersOf(s.before.read(form)), text)
	}
	for i, p := range standing {
		if isText && p.slot.ID == c.slot.ID && s.read(c.slot) == c.value && s.by.saw(p.by, c.slot) && slices.ContainsFunc(c.slot.Field(), isNewMemberOf) {
			standing[i].change = c
		}
	}
}

func (s step) ruleOf(slot *lens.Slot) schema.MergeRule { return s.t.MergeRule(slot, s.by.version) }

// merges reports whether a slot has a merge setting, or sets one that has.
func (s step) merges(slot *lens.Slot) bool {
	return slices.ContainsFunc(slot.Field(), func(other *lens.Slot) bool { return s.ruleOf(other) != "" && (other == slot || slot.Sets(other)) })
}

// cutsOf returns the lenses that cut a slot into parts.
func cutsOf(slot *lens.Slot) []*lens.Hop {
	return slices.DeleteFunc(slices.Clone(slot.Route()), func(h *lens.Hop) bool { return len(h.To) == 1 || h.From[0] != slot })
}

func isCut(slot *lens.Slot) bool { return len(cutsOf(slot)) > 0 }

// judgeStanding reports whether a piece is still on show. If the op has taken it away unknowingly, it requires a conflict.
func (s step) judgeStanding(p piece, changes []change) (stands bool) {
	slot := s.t.Slot(p.slot.ID)
	if stood := hasPiece(s.before.read(slot), p.text); !stood || hasPiece(s.read(slot), p.text) {
		// One who writes it again makes it theirs too, and may then take it back.
		return stood && !slices.ContainsFunc(changes, func(c change) bool {
			if hasPiece(c.base, p.text) && !hasPiece(c.value, p.text) && s.by.saw(p.by, c.slot) { // an enum's fallback may spell what was replaced
				return slot.Def.Type.Kind == schema.Enum && s.fold(slot, nil)[slot.Index].Untranslated
			}
			return hasPiece(c.value, p.text) && (!hasPiece(c.base, p.text) || !s.merges(c.slot) && s.read(c.slot) == c.value)
		})
	} else if slices.Contains(s.piecesIn(slot), p.text) { // as when a set has a new first member
		return false
	}
	knew := func(c change) bool {
		return s.by.saw(p.by, c.slot) || s.before.read(c.slot) == c.value ||
			hasPiece(c.base, p.text) && (len(slot.Field()) > 1 || s.ruleOf(c.slot) != "")
	}
	if slices.ContainsFunc(changes, knew) {
		return false
	}
	s.tally.Replaced++
	// If a lens drops the piece, no write at the other end can keep it, and it is enough that its author is told.
	isDropped := !slices.ContainsFunc(changes, func(c change) bool { return hasPiece(s.before.read(c.slot), p.text) })
	if !slices.ContainsFunc(s.final.Conflicts, func(c lens.Conflict) bool {
		won, lost := c.Won.Op == s.by.key, c.Lost.Op == p.by.key
		if won && c.Lost.Op == c.Won.Op && p.by.author != s.by.author { // a doubt is told only to its own author
			return false
		}
		return isDropped && won && lost || (won || lost) && slices.Contains(s.piecesIn(slot, c.Lost.Sets...), p.text)
	}) {
		s.fail("P12", "%v had not seen %v put %q in %s, and has made that %s from %s, and no conflict brings it back",
			s.by, p.by, p.text, slot.Def.Name, show(s.read(slot)), show(s.before.read(slot)))
	}
	return false
}

// judgeHidden requires that the op has deleted or undeleted its record if it says so, and otherwise has not. If it is work, it
// must have lost to the delete of each of some records that is deleted.
func (s step) judgeHidden(records []*lens.Record) {
	isDeleted := s.before.final.Deleted()
	if w := s.by.Find(lens.DeletedSlot); w != nil {
		isDeleted = w.Value == lens.True
	}
	if s.final.Deleted() != isDeleted {
		s.fail("P1", "after %v, deleted should be %t", s.by, isDeleted)
	}
	for _, r := range records {
		if r.Deleted() && s.isWork(s.by) {
			s.tally.Hidden++
			if !slices.ContainsFunc(r.Conflicts, func(c lens.Conflict) bool { return c.Kind == lens.Hidden && c.Lost.Op == s.by.key }) {
				s.fail("P12", "a delete hides %v, and there is no conflict", s.by)
			}
		}
	}
}

// Buried judges a delete that has just hidden a record, which is its own or one below that. Whatever was on show there, and the
// deleter had not seen, must have left a conflict on the deleted record.
func (j *Judge) Buried(t *lens.Translator, by lens.OpKey, deleted *lens.Record, key lens.Key, hidden *lens.Record) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e, w := j.edits[lens.Numbered{Writer: by.Writer, Seq: by.Seq}], j.watched[key]
	if e == nil || w == nil || int(by.Index) >= len(e.decode()) {
		return // [Judge.Step] has said so
	}
	deleter, r := e.ops[by.Index], j.watch(t, key, hidden)
	for _, f := range w.fields {
		last := f.writes[len(f.writes)-1]
		isOnShow := slices.ContainsFunc(f.standing, func(p piece) bool { return p.by == last.by })
		if !isOnShow || last.slot.IsOrder() || deleter.saw(last.by, last.slot) {
			continue
		}
		j.tally.Hidden++
		if !slices.ContainsFunc(deleted.Conflicts, func(c lens.Conflict) bool { return c.Kind == lens.Hidden && c.Lost.Op == last.by.key }) {
			r.fail("P12", "%v hides the change of %s by %v, which it had not seen, and there is no conflict", deleter, last.slot.Def.Name, last.by)
		}
	}
}
