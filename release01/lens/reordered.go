package lens

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// After a restore, edits may come in another order than they were made in. Ana has seen Bo's tag and removed it, but the
// restored record lacks it. If her edit comes first it removes nothing, and his then adds the tag again. Nobody can tell that
// from an addition which she had never seen. So a server lets the addition stand, and logs it as disputed.

// MayBeReordered reports whether an op is a device's, and may have been made before a restore: see [AfterRestore].
func MayBeReordered(op *Op, seen, launch uint64) bool {
	return launch != 0 && op.Kind == Update && op.followsPending() && (seen == 0 || op.KeptReordered())
}

// KeptReordered reports whether [Op.KeepReordered] has marked the op.
func (op *Op) KeptReordered() bool {
	for e := range op.Follows.All {
		if e == AtCursor(0) {
			return true
		}
	}
	return false
}

// KeepReordered is for such an op that is forwarded. Its seen is not 0 in the next space, so it follows the cursor 0.
func (op *Op) KeepReordered() {
	if len(slices.Collect(op.Follows.All)) < MaxFollows {
		op.Follows = MakeFollows(AtCursor(0)) + op.Follows
	}
}

// PiecedField returns the oldest slot of the field that a set writes, if the set adds and removes words, members or items. Otherwise it returns 0.
func (t *Translator) PiecedField(set *Set, from *Origin) schema.Slot {
	s := t.slot(set.Slot)
	if s == nil || set.Base == "" {
		return 0
	} else if forms := t.formsOfList(s, from); forms != nil {
		return slices.MinFunc(forms, func(a, b *slot) int { return cmp.Compare(a.id, b.id) }).id
	} else if rule := t.rule(s, from); rule != Text && rule != Members {
		return 0
	}
	return s.origin.id
}

// formsOfList returns the slots that hold the same items as one, if they merge as a list in some of those. Otherwise it returns nil.
func (t *Translator) formsOfList(s *slot, from *Origin) []*slot {
	if s.def.Type.Kind != schema.Array {
		return nil
	}
	forms, horizon := []*slot{s}, max(t.era(from).latest, from.Version)
	for _, h := range s.route {
		isOfItems := h.items != nil || len(h.from) == 1 && len(h.to) == 1
		if isOfItems && h.version() <= horizon && slices.Contains(forms, h.from[0]) && h.to[0].def.Type.Kind == schema.Array {
			forms = append(forms, h.to[0])
		}
	}
	if !slices.ContainsFunc(forms, func(form *slot) bool { return form.def.Type.Keyed && t.rule(form, from) == Members }) {
		return nil
	}
	return forms
}

func (s *slot) lacksIDs() bool { return s.def.Type.Of.Fields["id"].Kind != schema.String }

// anyItem returns the piece that stands for any item of a form, among some forms of one list. The forms that have ids share one.
// No other piece is likely to be spelled like it.
func (s *slot) anyItem(forms []*slot) string {
	if !s.lacksIDs() {
		return "\x00item with id"
	} else if !slices.ContainsFunc(forms, func(form *slot) bool { return form.lacksIDs() && form.id < s.id }) {
		return "\x00item without id"
	}
	return fmt.Sprint("\x00item without id ", s.id)
}

// ChangedPieces returns, in order, the words or members that a set has more often than its base, and those that it has less often.
// The pieces of a list are the ids of its items, in a form that has those: see [changedIDs].
func (t *Translator) ChangedPieces(set *Set, from *Origin) (added, removed []string) {
	s := t.slot(set.Slot)
	forms := t.formsOfList(s, from)
	if forms == nil || s.lacksIDs() {
		added, removed = changedValues(set)
	} else {
		added, removed = changedIDs(set)
	}
	if !slices.ContainsFunc(forms, (*slot).lacksIDs) {
		return added, removed
	}
	// An item without an id cannot be matched with one in another form. So each that comes may be any that has gone or changed there.
	base, ours := piecesOf(set.Base.Apply(set.Value).Decode()), piecesOf(set.Value.Decode())
	pairs, unchanged := threeway.Pair(ours, base), 0
	for i, at := range pairs {
		if at >= 0 && same(ours[i], base[at]) {
			unchanged++
		}
	}
	if unchanged < len(base) {
		removed = append(removed, s.anyItem(forms))
	}
	if _, mayBeNew := threeway.Sure(base, ours); mayBeNew || slices.Contains(pairs, -1) {
		for _, form := range forms {
			if piece := form.anyItem(forms); piece != s.anyItem(forms) && !slices.Contains(added, piece) {
				added = append(added, piece)
			}
		}
	}
	return added, removed
}

func changedValues(set *Set) (added, removed []string) {
	gains := map[string]int{}
	for sign, raw := range map[int]value.Raw{1: set.Value, -1: set.Base.Apply(set.Value)} {
		for _, piece := range piecesOf(raw.Decode()) {
			name, _ := value.Encode(piece) // it came from a set
			gains[string(name)] += sign
		}
	}
	maps.DeleteFunc(gains, func(_ string, gain int) bool { return gain == 0 })
	for _, name := range slices.Sorted(maps.Keys(gains)) {
		if gains[name] > 0 {
			added = append(added, name)
		} else {
			removed = append(removed, name)
		}
	}
	return added, removed
}

// changedIDs is [Translator.ChangedPieces] for a list. An item whose id was made from its content counts as removed if it was changed.
// That change brings it along, and the merge would take a later addition of it for another item that is merely alike.
func changedIDs(set *Set) (added, removed []string) {
	base, ours := itemsByID(expr.Identify(set.Base.Apply(set.Value).Decode(), "")), itemsByID(expr.Identify(set.Value.Decode(), ""))
	for _, id := range slices.Sorted(maps.Keys(ours)) {
		if base[id] == nil {
			added = append(added, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(base)) {
		if ours[id] == nil || expr.IsGuessed(id) && !same(base[id], ours[id]) {
			removed = append(removed, id)
		}
	}
	return added, removed
}

func itemsByID(list any) map[string]any {
	items := map[string]any{}
	for _, item := range piecesOf(list) {
		fields, _ := item.(map[string]any)
		if id, ok := fields["id"].(string); ok {
			items[id] = item
		}
	}
	return items
}

// listOf returns the first form of an array whose items merge by their ids, or nil.
func (t *Translator) listOf(s *slot, from *Origin) *slot {
	forms := t.formsOfList(s, from)
	if at := slices.IndexFunc(forms, func(form *slot) bool { return form.def.Type.Keyed }); at >= 0 {
		return forms[at]
	}
	return nil
}

// itemsAs returns, by id, the items that a value of one form has in a list.
func (t *Translator) itemsAs(list *slot, form schema.Slot, raw value.Raw) map[string]any {
	return itemsByID(t.stateOf(list, []Cell{{Set: Set{Slot: form, Value: raw}}}).value)
}

// GuessedAdditions returns the ids that were made from their content, of the items that a set adds to a list, and the slot that has
// them. An old app's items have the ids that a lens gives them, so there an item that has changed counts as added.
func (t *Translator) GuessedAdditions(set *Set, from *Origin) (_ schema.Slot, ids []string) {
	s := t.slot(set.Slot)
	if s == nil || set.Base == "" || t.listOf(s, from) == nil {
		return 0, nil
	}
	list := t.listOf(s, from)
	base, ours := t.itemsAs(list, s.id, set.Base.Apply(set.Value)), t.itemsAs(list, s.id, set.Value)
	return list.id, slices.DeleteFunc(slices.Sorted(maps.Keys(ours)), func(id string) bool { return base[id] != nil || !expr.IsGuessed(id) })
}

// AddsTwin reports whether the record has one of those ids already. The merge then keeps both items, although they may be one.
func (t *Translator) AddsTwin(op *Op, set *Set, from *Origin, src Source) bool {
	list, ids := t.GuessedAdditions(set, from)
	present := itemsByID(t.Values(op.ID, src.Record(op.Table, op.ID), src, []schema.Slot{list})[0])
	return slices.ContainsFunc(ids, func(id string) bool { return present[id] != nil })
}

// Disputed returns an edit's ops with some writes disputed. Each is replaced by the change that its merge would make to the record,
// so that to keep the losing side takes back just that. It returns nil if none of those writes changes its field.
func (t *Translator) Disputed(ops []Op, writes map[*Set]bool, from *Origin, space Space) []Op {
	d, changed := &draft{Translator: t, version: from.Version, under: space}, false
	_ = d.look() // it has a space
	records := map[key]bool{}
	for _, op := range ops {
		for j := range op.Sets {
			records[key{op.Table, op.ID}] = records[key{op.Table, op.ID}] || writes[&op.Sets[j]]
		}
	}
	read := func(s *slot, of subject) any { return d.values(s.graph.newReading(s), of)[0] }
	disputed := slices.Clone(ops)
	for i, op := range ops {
		if !records[key{op.Table, op.ID}] {
			continue
		}
		before := subject{op.ID, d.Record(op.Table, op.ID), d}
		apply := func(op *Op) subject {
			d.Top.Put(op.Table, op.ID, before.Clone())
			d.Top.ApplyOp(op, i, from, nil)
			return subject{op.ID, d.Record(op.Table, op.ID), d}
		}
		after := apply(&op)
		disputed[i].Sets = slices.Clone(op.Sets)
		for j := range op.Sets {
			s := t.slot(op.Sets[j].Slot)
			if !writes[&op.Sets[j]] {
				continue
			}
			present, merged := read(s, before), read(s, after)
			if same(merged, present) {
				continue
			}
			was, _ := value.Encode(present) // both came from a fold
			is, _ := value.Encode(merged)
			set := Set{Slot: s.id, Value: is}
			if t.countUnseen(before.Cells, s, &op, from) <= maxDisputes { // or else it overwrites them all, which tells each
				set.Base = value.MakeDiff(was, is)
			}
			disputed[i].Sets[j], changed = set, true
			disputed[i].Dispute(s.id)
		}
		// A write that continues its author's last cell merges from that one's base, and may come out otherwise. It is then made whole.
		tried := apply(&disputed[i])
		for j, set := range disputed[i].Sets {
			if s := t.slot(set.Slot); writes[&op.Sets[j]] && !same(read(s, tried), read(s, after)) {
				disputed[i].Sets[j].Base = ""
			}
		}
		d.Top.Put(op.Table, op.ID, after.Record)
	}
	if !changed {
		return nil
	}
	return disputed
}

// countUnseen counts the writes that an op's write to s overwrites, and that its author had not seen.
func (t *Translator) countUnseen(cells []Cell, s *slot, op *Op, from *Origin) (count int) {
	for i := range cells {
		for _, stamp := range cells[i].writers() {
			if s.sets(t.slot(cells[i].Slot)) && !from.saw(&stamp, op.Follows) {
				count++
			}
		}
	}
	return count
}
