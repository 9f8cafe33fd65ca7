package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An old app measures a part as 200 mm, and a wrong lens shows that as 200 cm. A new app moves the part to another job, and so
// writes 200 cm there, as if somebody had typed it. An amendment would then repair every part but this one.
//
// A server therefore ends such an edit with a restatement: an op that writes 200 mm again, in the old app's slot of the new job,
// with a base that lacks it. Under the present lens that changes nothing. Under an amended one, it is the value that counts.
// The same goes for the items that stay in an array which a relocation writes with no base.
//
// To tell which side wrote a field, a record is folded with blank lenses, whose expressions all give null. What is left was written.

// An itemAt names an item by its record and the id of its row.
type itemAt struct {
	record key
	id     string
}

// A copying is a write that may leave, in some record, values which its author had only copied.
type copying struct {
	record key
	write  *arrayWrite
	whole  bool // it has no base, so that goes for every item
}

// restate adds the restatements for the edit's moves, and for the writes that it has made with no base, until the steps are spent.
func (r *relocation) restate(moves []ItemMove) {
	sources := r.sources
	for _, m := range moves {
		if from, to := (itemAt{key{m.Table, m.From}, m.Item}), (itemAt{key{m.Table, m.To}, m.arrivesAs()}); !m.Changed && !m.isPrivate() {
			if sources[to] = slices.Concat(sources[to], sources[from], []itemAt{from}); !r.spend(glanceSteps * len(sources[to])) {
				return
			}
		}
	}
	type array struct {
		key
		*slot
	}
	before, done := map[array]map[string]any{}, map[array]bool{}
	for _, c := range r.copyings {
		if r.isSpent() || done[array{c.record, c.write.slot}] && !c.whole {
			continue
		}
		done[array{c.record, c.write.slot}] = true
		for _, far := range r.beyondConversions(c.write.slot) {
			r.restateIn(c, far, func(item itemAt) any {
				candidates := sources[item]
				if c.whole {
					candidates = append(slices.Clip(candidates), item)
				}
				for _, at := range candidates {
					if before[array{at.record, far}] == nil && r.spend(recordSteps) {
						before[array{at.record, far}] = r.writtenItems(at.record, c.write.rows, far)
					}
					if written := before[array{at.record, far}][at.id]; written != nil {
						return written
					}
				}
				return nil
			})
		}
	}
}

// beyondConversions returns, nearest first, the slots in which versions show the items of s with some fields converted.
func (t *Translator) beyondConversions(s *slot) []*slot {
	family := (&contest{own: s, horizon: t.catalog.Latest()}).family()
	var beyond []*slot
	for _, h := range s.route {
		if slices.Contains(family, h.to[0]) && (h.remembers() && len(h.to) > 1 || slices.Contains(beyond, h.from[0])) {
			beyond = append(beyond, h.to[0])
		}
	}
	return slices.DeleteFunc(beyond, func(s *slot) bool { return !s.shown })
}

// arraysIn returns what some slots hold in a record, or nothing unless they all hold arrays of one length.
func (r *relocation) arraysIn(cells []Cell, blank bool, slots ...*slot) (arrays [][]any) {
	for i, state := range r.meteredStates(&r.meter, slots, cells, blank) {
		array, _ := state.value.([]any)
		if arrays = append(arrays, array); state.untranslated || len(arrays[i]) != len(arrays[0]) {
			return nil
		}
	}
	return arrays
}

// writtenItems returns the items that a slot held before the edit, by the ids of their rows, without the values that a lens had computed.
func (r *relocation) writtenItems(at key, rows, far *slot) map[string]any {
	items, record := map[string]any{}, r.space.Record(at.table, at.id).Clone()
	shown, written := r.arraysIn(record.Cells, false, rows), r.arraysIn(record.Cells, true, far)
	for i := 0; shown != nil && written != nil && len(shown[0]) == len(written[0]) && i < len(shown[0]); i++ {
		items[rowID(at.id, shown[0][i])] = written[0][i]
	}
	return items
}

// restateIn adds the restatement for one slot of a record, if it needs one. written gives an item as it was before the edit.
func (r *relocation) restateIn(c copying, far *slot, written func(itemAt) any) {
	w, record := c.write, r.record(c.record)
	start := r.steps
	shown := r.arraysIn(record.Cells, false, w.rows, far, w.slot)
	if r.steps+3*(r.steps-start) > maxRelocationSteps {
		return // the three other folds would not fit
	}
	blank := r.arraysIn(record.Cells, true, w.rows, far)
	if record.Status() != Live || shown == nil || blank == nil || len(shown[0]) != len(blank[0]) {
		return
	}
	base, ours := slices.Clone(shown[1]), slices.Clone(shown[1])
	for i, row := range shown[0] {
		base[i], ours[i] = restated(shown[1][i], blank[1][i], written(itemAt{c.record, rowID(c.record.id, row)}))
	}
	if same(base, ours) || !r.spend(alignSteps*weigh(ours)) {
		return
	}
	// Its base is the record as it stands, so it is on top of no pending edit, and repeats none.
	var follows []Followed
	for e := range r.ItemEdit.ops[w.op].Follows.All {
		if e.Seq != 0 {
			follows = append(follows, Followed{Launch: e.Launch, Seq: e.Seq})
		}
	}
	op := Op{Kind: Update, Table: c.record.table, ID: c.record.id, Sets: []Set{arraySet(far, base, ours)}, Follows: MakeFollows(follows...)}
	after := record.Clone()
	if !far.def.Type.Holds(op.Sets[0].Value) || !far.def.Type.Holds(op.Sets[0].Base.Apply(op.Sets[0].Value)) || !r.spend(r.stepsToApply(after, &op)) {
		return
	}
	// A lens finds an item that has no key by its likeness, and must not take it for another, now or after an amendment.
	r.Update(after, &op, len(r.ops), r.from)
	nowShown, nowBlank := r.arraysIn(after.Cells, false, w.rows, far, w.slot), r.arraysIn(after.Cells, true, w.rows)
	isAlike := func(a, b []any) bool { return !lacks(a, b, false) && !lacks(b, a, false) }
	hasID := func(a, b any) bool { return rowID("", a) == rowID("", b) }
	if slices.EqualFunc(shown, nowShown, isAlike) && nowBlank != nil && slices.EqualFunc(blank[0], nowBlank[0], hasID) {
		r.records[c.record], r.ops = after, append(r.ops, op)
	}
}

// restated returns a part of an item without, and with, each value that somebody had written before the move, and that only a lens gives it now.
func restated(shown, blank, written any) (base, ours any) {
	if written == nil {
		return shown, shown
	} else if blank == nil && !lacks(shown, written, false) && !lacks(written, shown, false) {
		return nil, written
	}
	switch shown := shown.(type) {
	case map[string]any:
		blank, _ := blank.(map[string]any)
		written, _ := written.(map[string]any)
		base, ours := maps.Clone(shown), maps.Clone(shown)
		for name := range shown {
			if base[name], ours[name] = restated(shown[name], blank[name], written[name]); base[name] == nil && shown[name] != nil {
				delete(base, name)
			}
		}
		return base, ours
	case []any:
		blank, _ := blank.([]any)
		written, _ := written.([]any)
		base, ours := slices.Clone(shown), slices.Clone(shown)
		for i := 0; len(blank) == len(shown) && len(written) == len(shown) && i < len(shown); i++ {
			base[i], ours[i] = restated(shown[i], blank[i], written[i])
		}
		return base, ours
	}
	return shown, shown
}

// restates reports whether a write by some version is a restatement. No other is to a converted array that the version may not write.
func (t *Translator) restates(version uint32, id schema.Slot) bool {
	s := t.slot(id)
	if s == nil || !s.converts(t.catalog.Latest()) {
		return false
	}
	shapes := t.shapesOf(version, s.def.Table)
	return len(shapes) > 0 && !slices.ContainsFunc(shapes, func(sh *shape) bool { return sh.bySlot[id] != nil })
}

// WithoutRestatements returns the ops of a relocated edit that its version could have written. The edit is sound with only those.
func (t *Translator) WithoutRestatements(version uint32, ops []Op) []Op {
	return slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return t.IsRestatement(version, &op) })
}

// IsRestatement reports whether a server has added an op to an edit of some version. No edit that passes [Translator.Validate] has one.
func (t *Translator) IsRestatement(version uint32, op *Op) bool {
	return op.Kind == Update && len(op.Sets) == 1 && t.restates(version, op.Sets[0].Slot)
}

// isWithRestatement reports whether an overwrite says nothing but what one with the restatement's own edit does. The loser of a doubt
// has no such other conflict. Nor may the loser of a share, who is named in the winner's slot.
func (t *Translator) isWithRestatement(c *Conflict) bool {
	s := t.slot(c.Lost.Slot)
	return t.restates(c.Won.Version, c.Won.Slot) ||
		t.restates(c.Lost.Version, c.Lost.Slot) && !c.Won.tracked() && !c.Won.rebased() && (s.def.Type.Keyed || !s.origin.ruled)
}
