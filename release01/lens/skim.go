package lens

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// To fold an array costs its length times the number of racing writes that wait to merge there, so a hundred offline changes to
// 200 parts spend all the steps of a relocation. A move is still sound as it was sent, if nobody has removed its item.
// The cells can tell that without a fold, since a racing write has a base, and only the items in which it differs need decoding.

// A skimming is that work, for one edit. It has an allowance of its own.
type skimming struct {
	*relocation
	used    int
	changes map[*Cell]*itemChange
}

// An itemChange is what one cell does to its array. A changed item has both gone and come.
type itemChange struct {
	gone, come []any
	whole      bool // nothing is left but what has come
}

// allows counts some steps before they are taken, and reports whether they may be.
func (s *skimming) allows(steps int) bool {
	s.used, s.steps = s.used+steps, s.steps+steps
	return s.used <= maxSkimmingSteps
}

// allowsMoves reports whether each item that a write moves is surely still there, and surely replaces no namesake: see [relocation.displaces].
func (s *skimming) allowsMoves(w *arrayWrite) bool {
	for n := range w.base {
		to, moves := w.goesTo[n]
		if !moves {
			continue
		} else if held, sure := s.holds(w, w.base, n); !held || !sure {
			return false
		} else if !s.ItemEdit.ops[to.op].followsPending() || isDerivedRow(to.ours[to.index]) {
			continue
		} else if held, sure := s.holds(to.arrayWrite, to.ours, to.index); held || !sure {
			return false
		}
	}
	return true
}

// isDerivedRow reports whether an item's id names the record in which it began, so that it has no namesake.
func isDerivedRow(item any) bool { return strings.Contains(rowID("", item), derivedMark) }

// holds reports whether a write's record now has one of some items, by the last cell that concerns it.
func (s *skimming) holds(w *arrayWrite, items []any, n int) (held, sure bool) {
	record := s.record(w.record)
	if !s.allows(glanceSteps*(len(items)+len(record.Cells))) || record.Status() != Live || hasTwin(items, n) {
		return false, false
	}
	forms := map[*slot]any{w.slot: items[n]}
	for i := len(record.Cells) - 1; i >= 0; i-- {
		c := &record.Cells[i]
		in := s.slot(c.Slot)
		if !w.slot.sets(in) || in.isIdle(c) {
			continue
		} else if forms[in] == nil && s.allows(recordSteps+alignSteps*weigh(items[n])) {
			if alone, _ := s.stateOf(in, []Cell{{Set: Set{Slot: w.slot.id, Value: encodeArray(items[n : n+1])}}}).value.([]any); len(alone) == 1 {
				forms[in] = alone[0]
			}
		}
		form, isObject := forms[in].(map[string]any)
		if !isObject {
			return false, false
		}
		change := s.changeBy(c)
		if change == nil || !s.allows(glanceSteps*(len(change.gone)+len(change.come))) {
			return false, false
		}
		key := in.itemKey()
		name, hasKey := form[key].(string)
		isIt := func(item any) bool {
			if object, _ := item.(map[string]any); hasKey {
				return object[key] == name
			}
			return expr.Equal(item, form)
		}
		switch {
		case slices.ContainsFunc(change.come, isIt):
			return true, true
		case change.whole || slices.ContainsFunc(change.gone, isIt):
			return false, hasKey
		case !hasKey && len(change.gone) > 0: // what has gone may be the item as it once was, unless that has stayed
			if raw, _ := value.Encode(form); !s.allows(len(c.Value)) || !strings.Contains(string(c.Value), string(raw)) {
				return false, false
			}
		}
	}
	return false, true
}

// hasTwin reports whether an item's id was derived from a key or a content that another has too. Their ids then come from their order.
func hasTwin(items []any, n int) bool {
	stem := func(item any) string {
		stem, _, _ := strings.Cut(rowID("", item), "-")
		return stem
	}
	id := rowID("", items[n])
	return isDerived(id) && slices.ContainsFunc(items, func(other any) bool { return rowID("", other) != id && stem(other) == stem(items[n]) })
}

// changeBy returns what a cell of an array does, or nil if the allowance is spent.
func (s *skimming) changeBy(c *Cell) *itemChange {
	if change := s.changes[c]; change != nil {
		return change
	} else if s.slot(c.Slot).def.Type.Kind != schema.Array || !s.allows(len(c.Value)+len(c.Base)) {
		return nil
	}
	change := &itemChange{whole: !c.contested() || c.tracked()}
	var base []value.Raw
	if !change.whole {
		base = rawItems(c.Base.Apply(c.Value))
	}
	ours := rawItems(c.Value)
	for len(base) > 0 && len(ours) > 0 && base[0] == ours[0] {
		base, ours = base[1:], ours[1:]
	}
	for len(base) > 0 && len(ours) > 0 && base[len(base)-1] == ours[len(ours)-1] {
		base, ours = base[:len(base)-1], ours[:len(ours)-1]
	}
	if !s.allows(glanceSteps * (len(base) + len(ours))) {
		return nil
	}
	surplus := map[value.Raw]int{}
	for _, item := range ours {
		surplus[item]++
	}
	for _, item := range base {
		if surplus[item]--; surplus[item] < 0 && s.allows(item.Weight()) {
			change.gone = append(change.gone, item.Decode())
		}
	}
	for _, item := range ours {
		if surplus[item] > 0 && s.allows(item.Weight()) {
			change.come = append(change.come, item.Decode())
		}
	}
	if !s.allows(0) {
		return nil
	}
	s.changes[c] = change
	return change
}

func rawItems(array value.Raw) (items []value.Raw) {
	if array.Tag() == value.TagArray {
		for _, item := range array.Items {
			items = append(items, item)
		}
	}
	return items
}
