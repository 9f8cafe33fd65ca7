package lens

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Two kinds of field hold a value that no cell of their record does, so that [Translator.Apply] cannot find it. A server
// therefore aims a write to one before it logs it, as it relocates an item. The log still has only ordinary ops.
//
//   - A field may start from a formula. Say that it shows 44, that Ana makes it 50 and then 51, and that her first edit is
//     rejected. Her second must add 1 to the formula's value, so an op that writes 44 is put before it.
//   - A field may show the first item of a list. If another item has become the first unseen, a write must go to that one, or
//     else make its own item the first again.
//
// It aims the delete of an entity too. A later reference brings a deleted entity back, so the delete is left out if one reached the server first, unseen.
// And it gives an entity a record, if that shows only because others refer to it. The edit that made one may have been rejected or lost.

// Aims reports whether a version has a field of either kind, or an entity.
func (t *Translator) Aims(version uint32) bool {
	v := t.catalog.Version(version)
	return v != nil && slices.ContainsFunc(v.Tables, func(table schema.Table) bool {
		return table.List != nil && table.List.Form == schema.AsFirst || len(t.shape(version, table.Identity()).formulas) > 0 ||
			table.Source != nil && table.Source.Kind == schema.Entity
	})
}

// isStarted reports whether a formula gives the slot its value until it is written.
func (s *slot) isStarted() bool {
	return slices.ContainsFunc(s.graph.formulas, func(f *formula) bool { return f.Slot.Version() <= s.id.Version() && s.sets(f.slot) })
}

// convertsStartedNumber reports whether s is an int that comes from a slot which a formula starts.
func (s *slot) convertsStartedNumber() bool {
	return s.def.Type.Kind == schema.Int && s.source != nil && s.source.isStarted()
}

// endsFormula reports whether the write is the first to a slot that a formula starts. Its base then counts as the slot's value.
func (w *write) endsFormula(cells []Cell) bool {
	return w.slot.isStarted() && w.lastOverwritten(cells, w.slot) < 0
}

// needsGround reports whether a set is a difference from a base that its slot's formula may not give.
func (t *Translator) needsGround(op *Op, set *Set, from *Origin) bool {
	w := write{Translator: t, slot: t.slot(set.Slot), op: op, from: *from}
	if w.slot == nil || set.Base == "" || op.Kind == Create && set.IsFill() || !w.slot.isStarted() {
		return false
	}
	return w.slot.hasPieces() && from.Launch == RetryLaunch ||
		op.followsPending() && (w.slot.hasPieces() || t.rule(w.slot, from) != Last || len(w.parts(w.horizon())) > 0)
}

// finerStart returns the oldest slot that a formula starts and that may hold a remainder, if a set adds to it in coarser units.
func (t *Translator) finerStart(set *Set, from *Origin) (start *slot) {
	w := write{Translator: t, slot: t.slot(set.Slot), from: *from}
	if w.slot == nil || w.slot.source == nil || set.Base == "" || set.IsFill() || set.Value == value.Null || t.rule(w.slot, from) != Sum {
		return nil
	}
	for older := w.slot.source; older != nil && older.isStarted(); older = older.source {
		if w.comesFromFiner(older) {
			start = older
		}
	}
	return start
}

// firstOf returns the table of an op, if its version shows those records only as the first item of a list.
// An HTTP writer can also name any item by its id, so only its creates count.
func (t *Translator) firstOf(op *Op, from *Origin) *shape {
	if from.Launch == 0 && op.Kind != Create && op.Repeats() == 0 {
		return nil
	} else if all := t.shapesOf(from.Version, op.Table); len(all) == 1 && all[0].List != nil && all[0].List.Form == schema.AsFirst && op.Kind != Restore {
		return all[0]
	}
	return nil
}

// deletedEntity returns the composite of which an op deletes a record, if that is an entity. An author who gives no cursor means the
// entity as it is.
func (t *Translator) deletedEntity(op *Op, from *Origin) *composite {
	if op.Kind != Delete || from.Seen == 0 && (from.Launch == 0 || from.Launch == RetryLaunch) {
		return nil
	}
	return t.entityOf(op, from)
}

// entityOf returns the composite of an op's record, if that is an entity.
func (t *Translator) entityOf(op *Op, from *Origin) *composite {
	if sh := t.shape(from.Version, op.Table); sh != nil && sh.composite != nil && sh.composite.kind == schema.Entity {
		return sh.composite
	}
	return nil
}

// unmade returns the first op on each entity that has no record, and that the ops do not create.
func (t *Translator) unmade(ops []Op, from *Origin, status func(schema.Slot, string) Status) (unmade []Op) {
	var met map[key]bool
	for i := range ops {
		op := &ops[i]
		if t.entityOf(op, from) == nil || met[key{op.Table, op.ID}] {
			continue
		} else if met == nil {
			met = map[key]bool{}
		}
		if met[key{op.Table, op.ID}] = true; op.Kind != Create && status(op.Table, op.ID) == Missing {
			unmade = append(unmade, *op)
		}
	}
	return unmade
}

// A Target is a slot of a record, or with no slot the record itself. With its table as the slot, it is the references to the record.
type Target struct {
	Table, Slot schema.Slot
	ID          string
}

// Targets returns what [Translator.Aim] would have to look at. It reads no record. missed says that the space has
// edits of others which the author had not seen.
func (t *Translator) Targets(ops []Op, from *Origin, missed bool, index Index) (targets []Target) {
	for _, op := range t.unmade(ops, from, index.Status) {
		targets = append(targets, Target{Table: op.Table, ID: op.ID})
	}
	for i := range ops {
		op := &ops[i]
		if t.firstOf(op, from) != nil && (missed || op.Repeats() != 0 || op.Kind == Update && index.Status(op.Table, op.ID) == Missing) {
			targets = append(targets, Target{Table: op.Table, ID: op.ID})
		} else if missed && t.deletedEntity(op, from) != nil {
			targets = append(targets, Target{op.Table, op.Table, op.ID})
		}
		for j := range op.Sets {
			if t.needsGround(op, &op.Sets[j], from) || t.finerStart(&op.Sets[j], from) != nil {
				targets = append(targets, Target{op.Table, op.Sets[j].Slot, op.ID})
			}
		}
	}
	return targets
}

// Aim returns an edit's ops as they should be logged, which may be none, or nil if that is as they are. It leaves alone an op that
// will be decided later: in the space to which its record has moved, or after a held edit has made that record.
// If it cannot tell whether to leave out a delete, ok is false, and the edit must be rejected.
func (t *Translator) Aim(ops []Op, from *Origin, space Space, isDeferred func(*Op) bool) (_ []Op, ok bool) {
	d, changed := &draft{Translator: t, version: from.Version, under: space}, false
	var deletes []Op // of entities
	unmade := t.unmade(ops, from, func(table schema.Slot, id string) Status { return space.Record(table, id).Status() })
	d.ops = d.createImplied(slices.DeleteFunc(unmade, func(op Op) bool { return isDeferred(&op) }), from)
	changed = len(d.ops) > 0
	for _, op := range ops {
		aimed := []Op{op}
		_ = d.look() // it has a space
		if isDeferred(&op) {
			d.ops = append(d.ops, op)
			continue
		} else if list := t.firstOf(&op, from); list != nil {
			if create, ok := d.makesFirst(list, op); ok {
				aimed[0], changed = create, true
			} else if based, ok := d.fillsFirstAgain(list, op, from); ok {
				aimed[0], changed = based, true
			}
			if instead := d.aimAtFirst(list, aimed[0], from); instead != nil {
				aimed, changed = instead, true
			}
		} else if t.deletedEntity(&op, from) != nil && d.Record(op.Table, op.ID).Status() == Live {
			deletes = append(deletes, op)
		}
		if ground := d.ground(&aimed[0], from); len(ground.Sets) > 0 {
			d.ops, changed = append(d.ops, ground), true
		}
		d.ops = append(d.ops, aimed...)
	}
	spared, ok := d.spared(deletes, from)
	if !ok || !changed && len(spared) == 0 {
		return nil, ok
	}
	return slices.DeleteFunc(d.ops, func(op Op) bool { return op.Kind == Delete && spared[key{op.Table, op.ID}] }), true
}

// createImplied returns the create that a first write begins with, for the entity of each op to which a visible record refers. If
// there are too many records to search, it believes the author, who has seen the entity.
func (d *draft) createImplied(unmade []Op, from *Origin) (creates []Op) {
	space := &meteredSpace{Space: d.under, erased: d.catalog.Erased()}
	named, searched := map[key]bool{}, map[*composite]bool{}
	for _, op := range unmade {
		if c := d.entityOf(&op, from); !searched[c] {
			searched[c] = true
			for _, sh := range slices.SortedFunc(maps.Keys(c.referrers), func(a, b *shape) int { return cmp.Compare(a.Identity(), b.Identity()) }) {
				for _, f := range c.referrers[sh] {
					reference := f.graph.newReading(f.slot)
					for id, r := range space.Sweep(sh.Slot) {
						if of := (subject{id, r, space}); space.spend(foldSteps+mergeSteps*space.weigh(r)) && d.visible(sh, of) {
							named[key{op.Table, text(d.values(reference, of)[0])}] = true
						}
					}
				}
			}
		}
		if named[key{op.Table, op.ID}] || space.isSpent() {
			creates = append(creates, Op{Kind: Create, Table: op.Table, ID: op.ID})
		}
	}
	return creates
}

// spared returns those of some deleted entities to which a visible record has come to refer unseen. References have no
// index, so it searches their tables, but only for as long as a shard may spend on one edit. ok says that this was enough.
func (d *draft) spared(deletes []Op, from *Origin) (_ map[key]bool, ok bool) {
	_ = d.look() // it has a space
	var entities []*composite
	deleted, spared := map[key]*Record{}, map[key]bool{}
	for _, op := range deletes {
		if r := d.Record(op.Table, op.ID); r.Status() == Deleted {
			deleted[key{op.Table, op.ID}] = r
			if c := d.deletedEntity(&op, from); !slices.Contains(entities, c) {
				entities = append(entities, c)
			}
		}
	}
	space := &meteredSpace{Space: d, erased: d.catalog.Erased()}
	for _, c := range entities {
		for _, sh := range slices.SortedFunc(maps.Keys(c.referrers), func(a, b *shape) int { return cmp.Compare(a.Identity(), b.Identity()) }) {
			for _, f := range c.referrers[sh] {
				reference := f.graph.newReading(f.slot)
				isUnseen := func(c Cell) bool { return c.Position > from.Seen && c.Author != from.Author && d.sets(c.Set, f) }
				for id, r := range space.Sweep(sh.Slot) {
					of, isWritten := subject{id, r, space}, slices.ContainsFunc(r.Cells, isUnseen)
					if !isWritten && r.Arrived <= from.Seen || !space.spend(foldSteps+mergeSteps*space.weigh(r)) {
						continue
					}
					named := key{c.sources[0].Slot, text(d.values(reference, of)[0])}
					// A record that arrived together with the entity had referred to it before.
					if entity := deleted[named]; entity != nil && !spared[named] && (isWritten || r.Arrived != entity.Arrived) &&
						d.visible(sh, of) && !space.isSpent() {
						spared[named] = true
					}
				}
			}
		}
	}
	return spared, !space.isSpent() || len(spared) == len(deleted)
}

// makesFirst returns a create in place of an update of a first item which does not exist, since the edit that made it was rejected.
// Its author only wrote a field of the parent. If that has moved, the create follows it.
func (d *draft) makesFirst(list *shape, op Op) (_ Op, ok bool) {
	parent, isNamedAsFirst := firstIDsParent(list, op.ID)
	_, isMoved := op.find(list.Link.Slot)
	if op.Kind != Update || !isNamedAsFirst || isMoved || OnlyPlaces(list.Table, &op) || d.Record(op.Table, op.ID).Status() != Missing {
		return op, false
	}
	link, _ := value.Encode(parent)
	op.Kind, op.Sets = Create, slices.Clone(op.Sets)
	list.fill(&op)
	op.Sets = append(op.Sets, Set{Slot: list.Link.Slot, Value: link})
	slices.SortFunc(op.Sets, func(a, b Set) int { return int(a.Slot) - int(b.Slot) })
	return op, d.Validate(d.version, []Op{op}) == nil
}

// fillsFirstAgain returns a create of a first item with bases, if it is made again and the item is there by now. Its author saw an
// empty field. What has been written since must merge with her write, as it would in any other field.
func (d *draft) fillsFirstAgain(list *shape, op Op, from *Origin) (_ Op, ok bool) {
	_, isNamedAsFirst := firstIDsParent(list, op.ID)
	if op.Kind != Create || !isNamedAsFirst || op.Repeats() == 0 && from.Launch != RetryLaunch || d.Record(op.Table, op.ID).Status() != Live {
		return op, false
	}
	op.Sets = slices.Clone(op.Sets)
	for i, set := range op.Sets {
		if set.Base != "" || set.Value == value.Null || !slices.Contains(list.fields, list.bySlot[set.Slot]) || slices.Contains(list.fills, set) {
			continue
		} else if set.Base = value.MakeDiff(value.Null, set.Value); d.MayMerge(&Op{Sets: []Set{set}}) {
			op.Sets[i], ok = set, true
		}
	}
	return op, ok
}

// ground returns an op that writes what the formulas give, to each slot for which the base of another op says otherwise, or lacks a remainder.
func (d *draft) ground(op *Op, from *Origin) Op {
	ground, of := Op{Kind: Update, Table: op.Table, ID: op.ID}, subject{op.ID, d.Record(op.Table, op.ID), d}
	unchanged := func(s *slot) Set {
		present, _ := value.Encode(d.values(s.graph.newReading(s), of)[0]) // it came from a fold
		return Set{Slot: s.id, Value: present, Base: value.MakeDiff(present, present)}
	}
	for _, set := range op.Sets {
		s := d.slot(set.Slot)
		if s == nil || of.Status() != Live || d.lastOverwritten(of.Cells, s) >= 0 {
			continue
		} else if finer := d.finerStart(&set, from); finer != nil && unchanged(finer).Value != value.Null {
			ground.Sets = append(ground.Sets, unchanged(finer))
		} else if d.needsGround(op, &set, from) && unchanged(s).Value != set.Base.Apply(set.Value) {
			ground.Sets = append(ground.Sets, unchanged(s))
		}
	}
	slices.SortFunc(ground.Sets, func(a, b Set) int { return int(a.Slot) - int(b.Slot) })
	return ground
}

// aimAtFirst returns the ops that take the place of one on an item which its author saw as the first of a list, or nil if it stands.
func (d *draft) aimAtFirst(list *shape, op Op, from *Origin) []Op {
	of := subject{op.ID, d.Record(op.Table, op.ID), d}
	parent, isNamedAsFirst := firstIDsParent(list, op.ID)
	if link, ok := op.find(list.Link.Slot); ok {
		parent = link.Text()
	} else if of.Status() != Missing {
		parent = of.Text(list.Link.Slot)
	}
	if of.Status() == Deleted || of.Status() == Live && of.Text(list.Link.Slot) != parent {
		return nil
	}
	items := d.items(list, parent, d)
	isListed := slices.ContainsFunc(items, func(other item) bool { return other.id == op.ID })
	hasMoved := func(r *Record) bool {
		return r != nil && slices.ContainsFunc(r.Cells, func(c Cell) bool { return !from.saw(&c.Stamp, op.Follows) && d.places(list, c.Slot) })
	}
	isRaced := op.Repeats() != 0 || hasMoved(of.Record) || len(items) > 0 && hasMoved(items[0].Record)
	if !isRaced || len(items) > 0 && items[0].id == op.ID || of.Status() == Missing && !isNamedAsFirst && op.Kind != Create {
		return nil
	}
	if from.Launch == 0 && op.Kind == Create && !isNamedAsFirst {
		return nil
	} else if op.Kind == Create && of.Status() == Live {
		op.Kind, op.Sets = Update, WithoutFills(op.Sets)
	}
	// The write meets all that a new item holds, so both sides are told. It would replace an older item's values in silence.
	isNew := len(items) > 0 && hasMoved(items[0].Record) && items[0].Born/MaxOps > from.Seen
	if isNew && len(list.lists) == 0 && (op.Kind != Create || isNamedAsFirst) {
		aimed := Op{Kind: Update, Table: op.Table, ID: items[0].id, Follows: op.Follows}
		if op.Kind == Delete {
			// The new item may hold more than the version shows, so it only loses its value. One that is an object is simply the next item.
			if !list.List.Scalar {
				return nil
			}
			if aimed.Sets = []Set{list.fields[0].cleared()}; isListed {
				return []Op{aimed, op}
			}
			return []Op{aimed}
		}
		aimed.Sets = slices.DeleteFunc(slices.Clone(op.Sets), func(set Set) bool {
			f := list.bySlot[set.Slot]
			return f == nil || !slices.Contains(list.fields, f) || op.Kind == Create && (set.IsFill() || slices.Contains(list.fills, set))
		})
		return []Op{aimed}
	} else if op.Kind == Delete || op.Kind == Update && of.Status() == Missing {
		return nil
	}
	op.Sets = slices.Clone(op.Sets)
	add := func(set Set) {
		if _, given := op.find(set.Slot); !given {
			op.Sets = append(op.Sets, set)
			slices.SortFunc(op.Sets, func(a, b Set) int { return int(a.Slot) - int(b.Slot) })
		}
	}
	for _, set := range list.fills {
		if op.Kind == Update && !isListed && set.Base == "" { // what the conditions ask for
			add(set)
		}
	}
	placed := func(position string) Set {
		raw, _ := value.Encode(position)
		return Set{Slot: list.List.Order, Value: raw}
	}
	if len(items) > 0 {
		add(placed(positionBefore(items[0].position)))
	}
	ops := []Op{op}
	for _, other := range items {
		if other.position == lowestPosition && other.id != op.ID { // nothing comes before it, so it makes way
			ops = append(ops, Op{Kind: Update, Table: op.Table, ID: other.id, Sets: []Set{placed(lowestPosition + lowestPosition)}})
		}
	}
	return ops
}

// places reports whether a write to a slot may change whether a list has the record, or where.
func (t *Translator) places(list *shape, id schema.Slot) bool {
	return id == list.Link.Slot || id == list.List.Order || slices.ContainsFunc(list.conditions, func(c schema.Condition) bool {
		f := t.slot(c.Slot).condition
		return f != nil && f.reads(t.slot(id))
	})
}

// firstIDsParent returns the parent for which [firstID] may have made an id.
func firstIDsParent(list *shape, id string) (parent string, ok bool) {
	at := strings.LastIndex(id, derivedMark)
	if stem, _, _ := strings.Cut(id[at+1:], "-"); at < 0 || stem != strconv.Itoa(int(list.Slot)) {
		return "", false
	}
	return id[:at], true
}

const (
	lowPosition    = "Zz" // a fractional index that comes before all those which start with a lower-case letter
	lowestPosition = " "
)

// positionBefore returns a position that comes before another, and has its length if it can. If there is none, it returns the lowest.
func positionBefore(position string) string {
	for i := len(position) - 1; i > 0; i-- {
		if digit := strings.LastIndexFunc(bornDigits, func(r rune) bool { return byte(r) < position[i] }); digit >= 0 {
			return position[:i] + bornDigits[digit:digit+1] + strings.Repeat("z", len(position)-i-1)
		}
	}
	if lowPosition < position {
		return lowPosition
	} else if position[0] > lowestPosition[0] {
		return string(position[0]-1) + "z"
	}
	return lowestPosition
}
