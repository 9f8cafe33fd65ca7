package reference

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// This file is sections 8.9 and 8.10 of the spec.

// rebasing stands in a rebased cell for the rule of its own slot.
const rebasing schema.MergeRule = "rebased"

// retryLaunch is that under which held edits are applied.
const retryLaunch = 1<<53 - 1

func (t *Translator) hasPieces(slot schema.Slot) bool {
	kind := t.slot(slot).Type.Kind
	return kind == schema.Array || kind == schema.Map || kind == schema.JSON
}

func (t *Translator) isAdrift(c *cell, base any, onTop bool, met []*cell, from *Origin) bool {
	held := from.Launch == retryLaunch && t.hasPieces(c.slot)
	missed := func(s *Stamp) bool { return s != nil && !from.Saw(*s) && !(held && s.Author == from.Author) }
	if !onTop && !held || slices.ContainsFunc(met, func(c *cell) bool { return missed(&c.Stamp) || missed(c.withFor(from)) }) {
		return false
	} else if len(met) == 0 {
		return true
	}
	last := met[len(met)-1]
	return last.slot != c.slot || last.contested != nil && !last.tracked() || !reflect.DeepEqual(last.value, base)
}

// parts returns the parts of a slot with their rules, and whether a hop that gives them has several outputs.
func (t *Translator) parts(own schema.Slot, from *Origin) (parts map[schema.Slot]schema.MergeRule, isCut bool) {
	reached, parts := []schema.Slot{own}, map[schema.Slot]schema.MergeRule{}
	t.carry(own, func(l lens, up bool) {
		inputs, outputs := l.sides(up)
		if l.Kind == schema.Itemwise {
			outputs = outputs[:1]
		} else if len(inputs) > 1 && len(outputs) == 1 {
			return
		}
		if l.version > max(from.Latest, from.Version) || !slices.ContainsFunc(inputs, func(s schema.Slot) bool { return slices.Contains(reached, s) }) {
			return
		}
		isCut = isCut || len(outputs) > 1
		for _, slot := range outputs {
			if reached = append(reached, slot); len(outputs) > 1 || t.sharedRule(slot, from) != "" {
				parts[slot] = t.sharedRule(slot, from)
			}
		}
	})
	return parts, isCut
}

// known returns the value of a slot, if that is known without a lens.
func (t *Translator) known(table, slot schema.Slot, met []*cell) (_ any, ok bool) {
	if len(met) > 0 {
		last := met[len(met)-1]
		return last.value, last.slot == slot && last.contested == nil
	}
	return t.blank(table)[slot].value, !slices.ContainsFunc(t.lenses, func(l lens) bool { return slices.Contains(l.Introduces, slot) })
}

// rebase makes a write with no rule merge by its pieces or its parts, if it has any.
func (t *Translator) rebase(c *cell, table schema.Slot, base any, met []*cell, from *Origin) bool {
	parts, _ := t.parts(c.slot, from)
	if t.rule(c.slot, from) != "" || len(parts) == 0 && !t.hasPieces(c.slot) {
		return false
	}
	theirs, known := t.known(table, c.slot, met)
	if merged, ok := t.merge(rebasing, c.slot, base, theirs, c.value); known && ok && len(parts) == 0 {
		c.value = merged
	} else if !known || !reflect.DeepEqual(theirs, base) {
		parts[c.slot] = rebasing
		c.base, c.contested, c.horizon = base, parts, max(from.Latest, from.Version)
	}
	return true
}

// carries returns the conflict of a write that is adrift, if it may have one. It must be told if the write is at fault for the value
// that its slot has. One that is only at fault for null is allowed, since a conflict may have no room for its context.
func (r *record) carries(t *Translator, table schema.Slot, c *cell, base any, met []*cell, from *Origin) *Conflict {
	isHeld := from.Launch == retryLaunch
	isAtFault := func(theirs any) bool {
		_, trouble := threeway.Changes(base, theirs, c.value)
		return trouble.Carried || trouble.Clashed && isHeld
	}
	_, isKnown := t.known(table, c.slot, met)
	isShown, mayBeAtFault := isAtFault(r.fold(t, table)[c.slot].value), isHeld || isAtFault(nil)
	if !t.hasPieces(c.slot) || !isShown && (isKnown || !mayBeAtFault) {
		return nil
	}
	conflict := &Conflict{Lost: c.Stamp, Won: c.Stamp, Value: t.slot(c.slot).Default, Required: isShown && (isKnown || mayBeAtFault)}
	if len(met) > 0 {
		last := met[len(met)-1]
		conflict.Lost.Version, conflict.Value = last.Version, last.value
		if _, isCut := t.parts(c.slot, from); isHeld || from.repeats || isCut {
			conflict.Lost = last.Stamp
		}
	}
	return conflict
}

// disputed returns the conflicts that a set has if it is disputed, or if it refills an item: see section 8.10. own is its cell.
func (t *Translator) disputed(op *Op, set Set, own *cell, m *meeting, from *Origin) (conflicts []Conflict) {
	isDisputed := slices.Contains(op.Disputed, set.Slot)
	if isDisputed && t.rule(set.Slot, from) == schema.MergeSum && (len(m.met) == 0 || own.contested == nil && own.value != set.Value) {
		return []Conflict{{Key: op.Key, Lost: from.Stamp, Won: from.Stamp, Value: set.Value}}
	} else if len(m.met) == 0 || !isDisputed && (!op.OnTop || m.replaces || !t.refills(set, own, m.met, from)) {
		return nil
	}
	for _, c := range m.met {
		for _, stamp := range c.missedBy(from) {
			conflicts = append(conflicts, Conflict{Key: op.Key, Lost: *stamp, Won: from.Stamp, Value: c.value})
		}
	}
	if last := m.met[len(m.met)-1]; len(conflicts) == 0 {
		return []Conflict{{Key: op.Key, Lost: last.Stamp, Won: from.Stamp, Value: last.value}}
	}
	return conflicts[max(0, len(conflicts)-4):]
}

// missedBy returns, in order, the writes of a cell that an edit's author had not seen.
func (c *cell) missedBy(from *Origin) []*Stamp {
	return slices.DeleteFunc(slices.Concat(c.earlier, []*Stamp{c.with, &c.Stamp}), func(s *Stamp) bool { return s == nil || from.Saw(*s) })
}

// refills reports whether a set, whose cell is own, adds an item that an unseen cell has too, and gives a value to a field which is null there.
func (t *Translator) refills(set Set, own *cell, met []*cell, from *Origin) bool {
	names := t.namer(own)
	if names == nil || set.Base == nil {
		return false
	}
	find := func(array any, name string) object {
		items, _ := array.([]any)
		for _, item := range slices.Backward(items) {
			if names([]any{item})[name] > 0 {
				return item.(object)
			}
		}
		return nil
	}
	for name := range names(set.Value) {
		for _, c := range slices.Backward(met[max(0, len(met)-4):]) {
			theirs := find(c.value, name)
			if theirs != nil && find(*set.Base, name) == nil && len(c.missedBy(from)) > 0 && t.fillsNull(own, c, find(set.Value, name), theirs) {
				return true
			} else if c.contested == nil || c.tracked() || theirs == nil && find(c.base, name) != nil {
				break
			}
		}
	}
	return false
}

// fillsNull reports whether our item, of one cell, has a value in a field that may be null in theirs, of another.
func (t *Translator) fillsNull(own, other *cell, ours, theirs object) bool {
	ourType, theirType := t.slot(own.slot).Type.Of, t.slot(other.slot).Type.Of
	if ourType == nil || theirType == nil {
		return false
	}
	for filled := range ourType.Fields {
		for cleared := range theirType.Fields {
			_, theyHave := theirType.Fields[filled]
			_, weHave := ourType.Fields[cleared]
			mayBeOne := filled != "id" && cleared != "id" && (filled == cleared || !theyHave && !weHave)
			if mayBeOne && ours[filled] != nil && theirs[cleared] == nil {
				return true
			}
		}
	}
	return false
}
