package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// An old app measures a part as 200 mm, and a wrong lens shows that as 200 cm. A new app moves the part to another job, and so
// writes 200 cm there, as if somebody had typed it. An amendment would then repair every part but this one.
//
// A server therefore ends such an edit with a restatement: an op that writes 200 mm again, in the old app's slot of the new job,
// with a base that lacks it. Under the present lens that changes nothing. Under an amended one, it is the value that counts.
// The same goes for the items that stay in an array which a relocation writes with no base.
//
// If the item's first record is in another space, that space is asked what had been written: see [ItemEdit.RestateArrivals].
// If an item cannot be restated, its new record gets a note of that, so that an amendment can say what it has not repaired.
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
// It returns the notes of the records for which it could not.
func (r *relocation) restate(moves []ItemMove) (notes []ItemMove) {
	sources := r.sources
	for _, m := range moves {
		if from, to := (itemAt{key{m.Table, m.From}, m.Item}), (itemAt{key{m.Table, m.To}, m.arrivesAs()}); !m.Changed && !m.isPrivate() && m.Array == 0 {
			if sources[to] = slices.Concat(sources[to], sources[from], []itemAt{from}); !r.spend(glanceSteps * len(sources[to])) {
				break
			}
		}
	}
	type array struct {
		key
		*slot
	}
	before, done := map[array]map[string]any{}, map[array]bool{}
	for _, c := range r.copyings {
		if done[array{c.record, c.write.slot}] && !c.whole {
			continue
		}
		done[array{c.record, c.write.slot}] = true
		for _, far := range r.beyondConversions(c.write.slot) {
			isRestated := r.restateIn(c, far, func(item itemAt) any {
				if i := slices.IndexFunc(r.brought[item], func(set Set) bool { return set.Slot == far.id }); i >= 0 {
					return r.brought[item][i].Value.Decode()
				}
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
			if !isRestated {
				notes = append(notes, r.unrestated(c.record, c.write.slot))
			}
		}
	}
	for _, c := range r.copyings {
		if done[array{c.record, c.write.slot}] {
			done[array{c.record, c.write.slot}] = false
			r.rewriteIfLong(c)
		}
	}
	return notes
}

// unrestated returns the note that a record has an item which an amendment would not repair.
func (t *Translator) unrestated(record key, s *slot) ItemMove {
	return ItemMove{record.table, record.id, Departure{Tally: Tally{Array: t.rowsFor(s).id}, Unrestated: true}}
}

// Unrestated returns the notes that the edit needs if it is logged with no restatement.
func (e *ItemEdit) Unrestated() (notes []ItemMove) {
	add := func(record key, s *slot) {
		if s.converts(e.catalog.Latest()) {
			notes = append(notes, e.unrestated(record, s))
		}
	}
	for _, w := range e.writes {
		if len(w.arrived) > 0 || e.mayRevive(w) {
			add(w.record, w.slot)
		}
	}
	for _, c := range e.copyings {
		add(c.record, c.write.slot)
	}
	return notes
}

// An Arrival is an item that an edit brings to a record from one whose write is decided in another space.
type Arrival struct {
	Table        schema.Slot
	Record, Item string      // the ids of the new record, and of the item's row there
	Slot         schema.Slot // that the edit writes
	// Written has the item as [Translator.Written] gives it. It is empty if that could not be found out.
	Written []Set
}

// ArrivalsOf returns the arrival, so far with nothing written, of each of some moves that some ops make. It has no slot
// unless a lens converts the item.
func (t *Translator) ArrivalsOf(moves []ItemMove, ops []Op) (arrivals []Arrival) {
	slots := map[itemAt]schema.Slot{}
	for _, op := range ops {
		for _, set := range op.Sets {
			if s := t.slot(set.Slot); t.HoldsRows(set.Slot) && s.def.Type.Keyed && len(t.beyondConversions(s)) > 0 {
				items, _ := set.Value.Decode().([]any)
				for _, item := range items {
					slots[itemAt{recordKey(&op), rowID(op.ID, item)}] = s.id
				}
			}
		}
	}
	for _, m := range moves {
		arrivals = append(arrivals, Arrival{Table: m.Table, Record: m.To, Item: m.arrivesAs(), Slot: slots[itemAt{key{m.Table, m.To}, m.arrivesAs()}]})
	}
	return arrivals
}

// Unrestated returns the note that an arrival needs if it is not restated.
func (t *Translator) Unrestated(a *Arrival) ItemMove {
	return t.unrestated(key{a.Table, a.Record}, t.slot(a.Slot))
}

// Written returns, by the ids of their rows, the items of a record's slot as each version beyond a conversion has them, without
// the values that a lens had computed. It leaves out what it takes too long to tell.
func (t *Translator) Written(space Whereabouts, table schema.Slot, id string, rows schema.Slot) map[string][]Set {
	r, all := relocation{ItemEdit: &ItemEdit{Translator: t}, space: space}, map[string][]Set{}
	if !t.HoldsRows(rows) {
		return nil
	}
	for _, far := range t.beyondConversions(t.slot(rows)) {
		for row, item := range r.writtenItems(key{table, id}, t.slot(rows), far) {
			if raw, err := value.Encode(item); err == nil {
				all[row] = append(all[row], Set{Slot: far.id, Value: raw})
			}
		}
	}
	return all
}

// RestateArrivals returns the restatements with which to end the edit, for some items that it brings, and the notes of those that have none.
func (e *ItemEdit) RestateArrivals(space Whereabouts, arrivals []Arrival) (restatements []Op, notes []ItemMove) {
	r, writes := e.relocation(space), e.arrayWrites(e.ops)
	for _, op := range e.ops {
		r.emit(op)
	}
	for _, a := range arrivals {
		record := key{a.Table, a.Record}
		i := slices.IndexFunc(writes, func(w *arrayWrite) bool { return w.record == record && w.slot.id == a.Slot })
		if i < 0 || len(a.Written) < len(e.beyondConversions(writes[i].slot)) {
			notes = append(notes, e.Translator.Unrestated(&a))
		} else {
			r.brought[itemAt{record, a.Item}], r.copyings = a.Written, append(r.copyings, copying{record, writes[i], false})
		}
	}
	notes = append(notes, r.restate(nil)...)
	return r.ops[len(e.ops):], notes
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
func (r *relocation) arraysIn(cells []Cell, blank schema.Slot, slots ...*slot) (arrays [][]any) {
	for i, state := range r.meteredStates(&r.meter, slots, cells, blank) {
		array, _ := state.value.([]any)
		if arrays = append(arrays, array); state.untranslated || len(arrays[i]) != len(arrays[0]) {
			return nil
		}
	}
	return arrays
}

// everyLens makes all the lenses over items blank.
const everyLens = ^schema.Slot(0)

// writtenIn is [relocation.arraysIn] without the values that a lens has computed.
//
// Suppose that millimetres become centimetres, and those metres. With both lenses blank, a write of millimetres changes no
// centimetres, and so leaves the metres that it should replace. So a value must also stay when each lens alone is blank.
func (r *relocation) writtenIn(cells []Cell, slots ...*slot) [][]any {
	written := r.arraysIn(cells, everyLens, slots...)
	var lenses []schema.Slot
	for _, h := range slots[0].route {
		if h.remembers() && len(h.to) > 1 && h.items.Computes() {
			lenses = append(lenses, h.lens)
		}
	}
	for n := 0; len(lenses) > 1 && written != nil && n < len(lenses); n++ {
		for i, array := range r.arraysIn(cells, lenses[n], slots...) {
			written[i] = common(written[i], array, slots[i].def.Type.Keyed).([]any)
		}
	}
	if r.isSpent() {
		return nil
	}
	return written
}

// common returns a value with null for each part that another has as null. The id of a keyed item stays.
func common(v, other any, keyed bool) any {
	switch v := v.(type) {
	case []any:
		items := slices.Clone(v)
		others, _ := other.([]any)
		for i := 0; len(others) == len(items) && i < len(items); i++ {
			items[i] = common(items[i], others[i], keyed)
		}
		return items
	case map[string]any:
		fields := maps.Clone(v)
		others, _ := other.(map[string]any)
		for name, field := range v {
			if !keyed || name != "id" {
				fields[name] = common(field, others[name], false)
			}
		}
		return fields
	}
	if other == nil {
		return nil
	}
	return v
}

// writtenItems returns the items that a slot held before the edit, by the ids of their rows, without the values that a lens had computed.
func (r *relocation) writtenItems(at key, rows, far *slot) map[string]any {
	items, record := map[string]any{}, r.space.Record(at.table, at.id).Clone()
	shown, written := r.arraysIn(record.Cells, 0, rows), r.writtenIn(record.Cells, far)
	for i := 0; shown != nil && written != nil && len(shown[0]) == len(written[0]) && i < len(shown[0]); i++ {
		items[rowID(at.id, shown[0][i])] = written[0][i]
	}
	return items
}

// restateIn adds the restatement for one slot of a record, if it needs one. written gives an item as it was before the edit.
// It reports false if the record may need one and has none.
func (r *relocation) restateIn(c copying, far *slot, written func(itemAt) any) bool {
	if r.isSpent() {
		return false
	}
	w, record := c.write, r.record(c.record)
	if record.Status() != Live {
		return true // the write is rejected, or follows its record
	}
	start := r.steps
	shown := r.arraysIn(record.Cells, 0, w.rows, far, w.slot)
	if r.steps+3*(r.steps-start) > maxRelocationSteps {
		return false // the three other folds would not fit
	}
	r.foldSteps[c.record] = max(r.foldSteps[c.record], r.steps-start)
	blank := r.writtenIn(record.Cells, w.rows, far)
	if shown == nil || blank == nil || len(shown[0]) != len(blank[0]) {
		return false
	}
	base, ours := slices.Clone(shown[1]), slices.Clone(shown[1])
	for i, row := range shown[0] {
		base[i], ours[i] = restated(shown[1][i], blank[1][i], written(itemAt{c.record, rowID(c.record.id, row)}))
	}
	if same(base, ours) || !r.spend(alignSteps*weigh(ours)) {
		return !r.isSpent()
	} else if r.crowdsRules(c) && (!r.mayRewrite(c) || r.outgrowsRules(c, ours)) {
		return false
	}
	op, after := r.restatement(c, arraySet(far, base, ours)), record.Clone()
	if !r.tryOn(after, &op, len(r.ops)) {
		return false
	}
	// A lens finds an item that has no key by its likeness, and must not take it for another, now or after an amendment.
	nowShown, nowBlank := r.arraysIn(after.Cells, 0, w.rows, far, w.slot), r.writtenIn(after.Cells, w.rows)
	hasID := func(a, b any) bool { return rowID("", a) == rowID("", b) }
	if !slices.EqualFunc(shown, nowShown, isAlike) || nowBlank == nil || !slices.EqualFunc(blank[0], nowBlank[0], hasID) {
		return false
	}
	r.records[c.record], r.ops = after, append(r.ops, op)
	return true
}

func isAlike(a, b []any) bool { return !lacks(a, b, false) && !lacks(b, a, false) }

// restatement returns an op whose base is the record as it stands. So it is on top of no pending edit, and repeats none.
func (r *relocation) restatement(c copying, set Set) Op {
	op := r.ItemEdit.ops[c.write.op]
	var follows []Followed
	for e := range op.Follows.All {
		if e.Seq != 0 {
			follows = append(follows, Followed{Launch: e.Launch, Seq: e.Seq})
		}
	}
	return Op{Kind: Update, Table: c.record.table, ID: c.record.id, Sets: []Set{set}, Follows: MakeFollows(follows...)}
}

// tryOn applies a restatement to a copy of its record, unless it is not of its slot's type or the steps run out.
func (r *relocation) tryOn(record *Record, op *Op, index int) bool {
	set, of := op.Sets[0], &r.slot(op.Sets[0].Slot).def.Type
	if set.Value != value.Null && !of.Holds(set.Value) || set.Base != "" && !of.Holds(set.Base.Apply(set.Value)) || !r.spend(r.stepsToApply(record, op)) {
		return false
	}
	r.Update(record, op, index, r.from)
	return true
}

// crowdsRules reports whether an array's cells have taken half of what a rule can read of them. Once they take all, edits to the record are held.
func (r *relocation) crowdsRules(c copying) bool { return r.crowdsRulesIn(r.record(c.record), c) }

func (r *relocation) crowdsRulesIn(record *Record, c copying) bool {
	if r.RuleLimit == nil {
		return false
	}
	limit := r.RuleLimit(c.record.table, c.write.slot.id)
	array := Record{Cells: slices.DeleteFunc(slices.Clone(record.Cells), func(cell Cell) bool { return !c.write.slot.sets(r.slot(cell.Slot)) })}
	return limit > 0 && array.Weight() > limit/2
}

// outgrowsRules reports whether an array would crowd a rule even if it were written afresh, once on each side of its lenses.
func (r *relocation) outgrowsRules(c copying, items []any) bool {
	return encodeArray(items).Weight()*(1+len(r.beyondConversions(c.write.slot))) > r.RuleLimit(c.record.table, c.write.slot.id)/2
}

// mayRewrite reports whether an array may be written afresh. The new cells are the mover's, whose later edits would take them
// as seen. So the mover must have seen all that they stand for.
func (r *relocation) mayRewrite(c copying) bool {
	if r.MayLeave != nil && r.MayLeave(c.record.table, c.record.id) || r.space.Record(c.record.table, c.record.id).Status() != Live {
		return false // the edit follows the record or creates it, perhaps in another space
	}
	mover := write{Translator: r.Translator, slot: c.write.slot, op: new(r.restatement(c, Set{})), from: *r.from}
	hasStart := func(h *hop) bool { return h.items != nil && h.items.Start != nil } // a blank lens does not tell where that was used
	mustStay := func(c Cell) bool {
		return mover.misses(&c) || mover.overwrites(&c) && slices.ContainsFunc(c.Shares.All(), func(s Share) bool { return !s.isNote() })
	}
	return !slices.ContainsFunc(mover.slot.route, hasStart) && !slices.ContainsFunc(r.record(c.record).Cells, mustStay)
}

// rewriteIfLong keeps a run of moves from making an array too slow to restate, since each leaves two cells. It empties the array,
// which drops its cells, and writes it again: whole in the mover's slot, and then in each other what only that side had written.
//
// A late write that clashes with a value of the dropped cells then names the mover as its loser. So this waits until it is needed,
// and spares the last edit of each other writer if that leaves room.
func (r *relocation) rewriteIfLong(c copying) {
	if r.foldSteps[c.record] == 0 || r.isSpent() || r.foldSteps[c.record] < maxRelocationSteps/16 && !r.crowdsRules(c) || !r.mayRewrite(c) {
		return
	}
	record := r.record(c.record)
	isOthers := func(cell Cell) bool { return cell.Author != r.from.Author && c.write.slot.sets(r.slot(cell.Slot)) }
	var after *Record
	var ops []Op
	if slices.ContainsFunc(record.Cells, isOthers) {
		after, ops = r.rewritten(c, value.Null)
	}
	if after == nil || 2*len(after.Cells) > len(record.Cells) || r.crowdsRulesIn(after, c) {
		after, ops = r.rewritten(c, encodeArray(nil))
	}
	if after != nil {
		r.records[c.record], r.ops = after, append(r.ops, ops...)
	}
}

// rewritten returns a record whose array has been emptied by some value and written again, and the ops that do that. It returns
// nil if that would change a view, now or after an amendment, or would leave as many cells.
func (r *relocation) rewritten(c copying, nothing value.Raw) (*Record, []Op) {
	own, record := c.write.slot, r.record(c.record)
	family := slices.DeleteFunc((&contest{own: own, horizon: r.catalog.Latest()}).family(), func(s *slot) bool { return !s.shown })
	empty := r.restatement(c, Set{Slot: r.beyondConversions(own)[0].id, Value: nothing})
	shown, written := r.arraysIn(record.Cells, 0, family...), r.writtenIn(record.Cells, family...)
	if shown == nil || written == nil || len(shown[0]) != len(written[0]) {
		return nil, nil
	}
	after, ops := record.Clone(), []Op{empty, r.restatement(c, arraySet(own, nil, shown[0]))}
	isSound := r.tryOn(after, &ops[0], len(r.ops)) && r.tryOn(after, &ops[1], len(r.ops)+1)
	for i := 1; isSound && i < len(family); i++ {
		blank := r.writtenIn(after.Cells, family[i])
		if blank == nil {
			return nil, nil
		} else if base, ours := restated(shown[i], blank[0], written[i]); !same(base, ours) {
			ops = append(ops, r.restatement(c, arraySet(family[i], base.([]any), ours.([]any))))
			isSound = r.tryOn(after, &ops[len(ops)-1], len(r.ops)+len(ops)-1)
		}
	}
	isAsWritten := func(a, b []any) bool { return !lacks(a, b, true) && !lacks(b, a, true) } // an id may come from computed values
	if isSound && len(after.Cells) < len(record.Cells) && slices.EqualFunc(shown, r.arraysIn(after.Cells, 0, family...), isAlike) &&
		slices.EqualFunc(written, r.writtenIn(after.Cells, family...), isAsWritten) {
		return after, ops
	}
	return nil, nil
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

// WithoutRestatements returns the ops of a relocated edit before its first restatement. The edit is sound with only those, and the
// others together change no view.
func (t *Translator) WithoutRestatements(version uint32, ops []Op) []Op {
	if first := slices.IndexFunc(ops, func(op Op) bool { return t.IsRestatement(version, &op) }); first >= 0 {
		return slices.Clone(ops[:first])
	}
	return slices.Clone(ops)
}

// IsRestatement reports whether a server has added an op to an edit of some version. No edit that passes [Translator.Validate] has one.
func (t *Translator) IsRestatement(version uint32, op *Op) bool {
	return op.Kind == Update && len(op.Sets) == 1 && t.restates(version, op.Sets[0].Slot)
}

// isWithRestatement reports whether an overwrite says nothing but what one with the restatement's own edit does. The loser of a doubt
// has no such other conflict. Nor may the loser of a share, who is named in the winner's slot.
func (t *Translator) isWithRestatement(c *Conflict) bool {
	s, mayBeShare := t.slot(c.Lost.Slot), len(c.Before) == 0 && c.Lost.Slot == c.Won.Slot && c.Won.Base == ""
	return t.restates(c.Won.Version, c.Won.Slot) ||
		t.restates(c.Lost.Version, c.Lost.Slot) && !mayBeShare && !c.Won.tracked() && !c.Won.rebased() && (s.def.Type.Keyed || !s.origin.ruled)
}
