package resolve

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// moveItem decides the present op, which moves an item out of the record of a step.
func (d *decision) moveItem(from *step) *lens.Error {
	if err := d.need(d.op.Move.To, d.op.Move.ToNeeds); err != nil {
		return err
	} else if f := from.fieldOf(d.op.Move.Slot); f == nil || f.items == nil || !f.items.Has(d.t.Slot(d.op.Move.Slot)) {
		return &lens.Error{Code: lens.Invalid, Reason: "only an item of an array can be moved"}
	} else if err := d.awaitItem(); err != nil {
		return err
	}
	d.move(from, d.op.Move)
	return nil
}

// move hands an item over to another record, with its claims and its conflicts. It changes no value if the item is there already.
func (d *decision) move(from *step, move *lens.ItemMove) {
	trace := d.find(from.key, move.Slot, move.Item)
	there, alias := items.Rehome(trace.ID, from.key.ID, move.To.ID), ""
	if trace.ID != move.Item {
		alias = items.Rehome(move.Item, from.key.ID, move.To.ID)
	}
	if move.To.Key == from.key || !trace.IsHere && d.holds(move.To.Key, move.Slot, there) {
		f, scene := d.sceneIn(move.To.Key, move.Slot)
		to, hidden := d.step(move.To.Key), f.Hides(scene, d.t.Slot(move.Slot), there)
		for _, c := range hidden {
			to.report(c)
		}
		if len(hidden) == 0 {
			to.actFirst(&itemNote{slot: move.Slot, shares: there, alias: alias})
		}
		return
	}
	isPresumed := move.Presumed && trace.IsHere
	if isPresumed { // the note keeps the answer, since an amendment must not change which items have moved
		f, scene := d.sceneIn(from.key, move.Slot)
		isPresumed = f.LacksGuess(scene, d.t.Slot(move.Slot), move)
	}
	noted := lens.Address{Key: move.To.Key, Home: cmp.Or(move.To.Home, d.edit.Space)} // the note may go to another space with its record
	parcel := from.actFirst(&itemNote{slot: move.Slot, leaves: &lens.ItemMove{Item: move.Item, Value: move.Value, To: noted, Presumed: isPresumed}})
	if parcel == nil {
		return
	} else if d.edit.Witness != nil {
		d.edit.Witness.Takes(from.key)
	}
	to, catalog := d.step(move.To.Key), d.t.Catalog()
	for _, c := range from.record.Conflicts {
		if c.Item == parcel.ID() && c.Kind != lens.Stray && (len(c.Lost.Sets) == 0 || d.sameField(c.Lost.Sets[0].Slot, move.Slot)) {
			from.close(c.ID())
			to.report(array.Rehome(catalog, c, from.key.ID, to.key.ID))
		}
	}
	to.actFirst(&itemNote{slot: move.Slot, arrives: parcel.Rehome(catalog, from.key.ID, to.key.ID), order: move.Order, alias: alias})
	view := d.by.View(d.lineage, d.aboutField(lens.Key{}, move.Slot))
	for worker := range parcel.Work {
		if !view.Saw(worker) && !slices.Contains(to.carried, worker) {
			to.carried = append(to.carried, worker)
		}
	}
}

// holds reports whether a record has an item, even if that is removed.
func (d *decision) holds(key lens.Key, slot schema.Slot, id string) bool {
	return d.find(key, slot, id).IsHere
}

// find is [array.Field.Find] in a record that exists.
func (d *decision) find(key lens.Key, slot schema.Slot, id string) array.Trace {
	f, scene := d.sceneIn(key, slot)
	return f.Find(scene, d.t.Slot(slot), id)
}

// sceneIn returns a field of a record that exists, to be looked at and not changed.
func (d *decision) sceneIn(key lens.Key, slot schema.Slot) (*array.Field, *array.Scene) {
	r := d.record(key)
	s := d.newStep(key, d.claimsOf(key.Table, r), nil, d.by, d.revision)
	s.decision, s.record = d, r
	f := s.fieldOf(slot)
	own := s.claims.take(f)
	return f.items, s.scene(f, &own, s.formulaStarts(f))
}

// holderOf returns the record that has the item of a stray, even as a removed one, and the item's id there. It follows the item's moves from
// where the settlement's author saw it, and failing that from the op's own record, or from the one to which the stray moves it.
// The key is zero if the item never arrived, or has been forgotten.
//
// If the moves lead out of the space, it returns the last record on the way, and an error.
func (d *decision) holderOf(c *lens.Conflict, to lens.Key) (_ lens.Key, item string, _ *lens.Error) {
	starts, visited := []lens.Key{d.op.Key}, map[lens.Key]bool{}
	if in := d.op.Settle.In; in.ID != "" && in.Table != d.op.Table {
		return lens.Key{}, "", &lens.Error{Code: lens.Invalid, Reason: "an item can only be in a record of its own table"}
	} else if in.ID != "" {
		if err := d.need(in, lens.OpKey{}); err != nil {
			return lens.Key{}, "", err
		}
		starts = []lens.Key{in.Key, d.op.Key}
	}
	if to.ID != "" && d.Record(to.Table, to.ID) != nil {
		starts = append(starts, to)
	}
	for _, at := range starts {
		if in, item, err := d.traceFrom(at, c, visited); in.ID != "" {
			return in, item, err
		}
	}
	return lens.Key{}, "", nil
}

// traceFrom is [decision.holderOf] from one record. It gives up at any that has been visited.
func (d *decision) traceFrom(at lens.Key, c *lens.Conflict, visited map[lens.Key]bool) (_ lens.Key, item string, _ *lens.Error) {
	for item = items.Rehome(c.Item, d.op.ID, at.ID); at.ID != "" && !visited[at]; {
		trace := d.find(at, c.Lost.Sets[0].Slot, item)
		next := trace.LeftFor.Key
		if trace.IsHere {
			return at, trace.ID, nil
		} else if next.ID != "" && d.Record(next.Table, next.ID) == nil {
			return at, trace.ID, &lens.Error{Code: lens.Parted, Reason: "the item has moved to " + d.name(next) + ", which is no longer in this space"}
		}
		visited[at], at, item = true, next, items.Rehome(trace.ID, at.ID, next.ID)
	}
	return lens.Key{}, "", nil
}

// keepElsewhere makes the change of a stray in the record where its item now is, if any. to is where the change moves the item, if it does.
func (d *decision) keepElsewhere(c *lens.Conflict, in lens.Key, id string, to lens.Address) *lens.Error {
	if to.Home == d.edit.Space {
		to.Home = ""
	}
	if r := d.Record(to.Table, to.ID); to.ID != "" && (r == nil || r.Home != to.Home) { // it was here when the move strayed
		return &lens.Error{Code: lens.Parted, Reason: "the item cannot move to " + d.name(to.Key) + ", which is no longer in this space"}
	}
	isNowhere := to.ID != "" && in.ID == ""
	if isNowhere { // so the item is added where it was to go
		in, to = to.Key, lens.Address{}
	}
	there := array.Rehome(d.t.Catalog(), *c, d.op.ID, in.ID)
	if id != "" {
		there = array.Rename(there, id)
	} else if isNowhere {
		there.Won.Sets[0].Value = encode([]any{})
	}
	if lost := there.Lost.Sets[0]; to.ID == "" {
		d.step(in).actFirst(&itemNote{slot: lost.Slot, lands: undoWrites(&there)})
	} else if _, item := items.Take(lost.Value.Decode(), there.Item); item != nil {
		d.move(d.step(in), &lens.ItemMove{Slot: lost.Slot, Item: there.Item, Value: encode(item), To: to})
	}
	return nil
}

// undoWrites returns the writes that bring back the lost side of a conflict about items, one for each form.
func undoWrites(c *lens.Conflict) (writes []lens.Write) {
	for i, lost := range c.Lost.Sets[:min(len(c.Lost.Sets), len(c.Won.Sets))] {
		writes = append(writes, lens.Write{Set: lost, Base: value.MakeDiff(c.Won.Sets[i].Value, lost.Value)})
	}
	return writes
}

// An itemNote is what a step does to an item, where that does not follow from its op's writes. It has one of leaves, arrives, lands and shares.
type itemNote struct {
	by      *field.Actor // since the history of another record than the op's own does not have the op
	slot    schema.Slot
	leaves  *lens.ItemMove
	arrives *array.Parcel
	order   []string
	lands   []lens.Write
	// shares is the id of an item that is moved to the record which has it.
	shares string
	// alias is the id by which the mover knows the item that arrives or is shared, if that is not its own.
	alias string
	// expired is all that is left of a move once it has left the history.
	expired *passage
}

// A passage is an item's entering or leaving a record.
type passage struct {
	item       string
	hasEntered bool
}

// passage returns nil unless the note is about a move.
func (n *itemNote) passage() *passage {
	if n.leaves != nil {
		return &passage{n.leaves.Item, false}
	} else if n.arrives != nil {
		return &passage{n.arrives.ID(), true}
	}
	return n.expired
}

// expireItemNote returns what stays of the items of a note. An erasure must be able to find every record that has had an item.
func expireItemNote(note string) string {
	if note == "" {
		return ""
	} else if n := decodeItemNote(note); n.passage() != nil {
		return (&itemNote{by: &field.Actor{}, slot: n.slot, expired: n.passage()}).encode()
	}
	return ""
}

// actFirst is [step.act] in a decision, and writes the step's note.
func (s *step) actFirst(n *itemNote) *array.Parcel {
	n.by = s.by
	s.note.items = n.encode()
	return s.act(n)
}

// act does what a note says. It returns the item that has left, if one has.
func (s *step) act(n *itemNote) (parcel *array.Parcel) {
	if len(n.lands) > 1 {
		for i, w := range n.lands {
			s.act(&itemNote{slot: w.Slot, lands: n.lands[i : i+1]})
		}
		return nil
	}
	f, slot := s.fieldOf(n.slot), s.t.Slot(n.slot)
	own := s.claims.take(f)
	scene := s.scene(f, &own, s.formulaStarts(f))
	var result array.Result
	switch {
	case n.leaves != nil:
		result, parcel = f.items.Take(scene, slot, n.leaves)
	case n.arrives != nil:
		result = f.items.Put(scene, slot, n.arrives, n.order, s.isAmended(f))
	case n.shares != "":
		result, s.sharesItem = f.items.Share(scene, slot, n.shares), true
	default:
		w := n.lands[0]
		result = f.items.Write(scene, &array.Write{Slot: slot, Base: w.Base.Apply(w.Value).Decode(), Value: w.Value.Decode(), Purpose: array.Land})
	}
	if id := n.shares; n.alias != "" {
		if n.arrives != nil {
			id = n.arrives.ID()
		}
		result.Book = f.items.Alias(result.Book, slot, n.alias, id)
	}
	s.adopt(f, &own, nil, result)
	s.claims.fields = append(s.claims.fields, own)
	return parcel
}

// isAmended reports whether a lens of a field has been amended since the step was first taken.
func (s *step) isAmended(f *compiledField) bool {
	return slices.ContainsFunc(s.amendments, func(a amendment) bool { return a.revision > s.revision && slices.ContainsFunc(a.slots, f.has) })
}

// formulaStarts returns cells that stand for the formulas which a field still follows. A decision evaluates them, and notes their values.
func (s *step) formulaStarts(f *compiledField) (starts []lens.Cell) {
	for _, i := range f.formulas {
		if formula := f.slots[i]; s.decision != nil && !s.t.IsWritten(formula, s.claims.cells) {
			v := s.formulaValue(s.t, formula.ID, &s.record.Record, s.decision)
			s.note.starts = append(s.note.starts, lens.Set{Slot: formula.ID, Value: encode(v)})
		}
	}
	for _, set := range s.note.starts {
		starts = append(starts, lens.Cell{Set: set})
	}
	return starts
}

// The first number in the bytes of an [itemNote].
const (
	itemLeaves = iota
	itemArrives
	changeLands
	itemHasLeft
	itemHasEntered
	itemIsShared
)

func (n *itemNote) encode() string {
	var e field.Encoder
	e.Uint(uint64(n.slot))
	e.Actor(n.by)
	switch {
	case n.leaves != nil:
		e.Uint(itemLeaves)
		e.Text(n.leaves.Item)
		e.Bytes = wire.AppendString(wire.AppendKey(append(e.Bytes, n.leaves.Value...), n.leaves.To.Key), n.leaves.To.Home)
		e.Bytes = wire.AppendBool(e.Bytes, n.leaves.Presumed)
	case n.arrives != nil:
		e.Uint(itemArrives)
		n.arrives.Encode(&e)
		e.Bytes = wire.AppendList(e.Bytes, n.order, func(id *string, b []byte) []byte { return wire.AppendString(b, *id) })
	case n.shares != "":
		e.Uint(itemIsShared)
		e.Text(n.shares)
	case n.expired != nil:
		e.Uint(map[bool]uint64{false: itemHasLeft, true: itemHasEntered}[n.expired.hasEntered])
		e.Text(n.expired.item)
	default:
		e.Uint(changeLands)
		e.Bytes = wire.AppendList(e.Bytes, n.lands, func(w *lens.Write, b []byte) []byte {
			return wire.AppendString(append(binary.AppendUvarint(b, uint64(w.Slot)), w.Value...), w.Base)
		})
	}
	if n.alias != "" {
		e.Text(n.alias)
	}
	return wire.Freeze(e.Bytes)
}

func decodeItemNote(s string) *itemNote {
	d := field.Decoder{Reader: wire.NewReader(s)}
	n := &itemNote{slot: schema.Slot(d.Uint32()), by: d.Actor()}
	switch kind := d.Uint(); kind {
	case itemHasLeft, itemHasEntered:
		n.expired = &passage{d.Text(), kind == itemHasEntered}
	case itemIsShared:
		n.shares = d.Text()
	case itemLeaves:
		n.leaves = &lens.ItemMove{Item: d.Text(), Value: d.Value(), To: lens.Address{Key: wire.ReadKey(&d.Reader), Home: d.Text()}, Presumed: d.Bool()}
	case itemArrives:
		n.arrives = array.DecodeParcel(&d)
		n.order = wire.ReadList(&d.Reader, func(id *string, in *wire.Reader) { *id = in.Text() })
	default:
		n.lands = wire.ReadList(&d.Reader, func(w *lens.Write, in *wire.Reader) {
			w.Slot, w.Value, w.Base = schema.Slot(in.Uint32()), in.Value(), value.Diff(in.Text())
		})
	}
	if d.More() {
		n.alias = d.Text()
	}
	mustBeSound(d.Err())
	return n
}

// MovedItems returns the items that have entered or left a record, by their row ids. One is true if it has last entered.
func (r *Record) MovedItems(key lens.Key) map[string]bool {
	moved := map[string]bool{}
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry && raw.kind() != keyEntry {
			continue
		} else if note := decodeNote(raw.decode().note).items; note == "" {
			continue
		} else if p := decodeItemNote(note).passage(); p != nil {
			moved[items.RowID(key.ID, p.item)] = p.hasEntered
		}
	}
	return moved
}

// itemNote returns the items of a note without their erased fields, or nothing if they are of an erased slot.
func (e *eraser) itemNote(note string) string {
	if note == "" {
		return ""
	}
	n := decodeItemNote(note)
	if e.Move(n.slot, &n.leaves); e.has(n.slot) {
		return ""
	} else if n.arrives != nil {
		n.arrives.Redact(&e.Redactor)
	}
	for i := range n.lands {
		e.Write(&n.lands[i])
	}
	return n.encode()
}

// itemNoteSets returns the values in the items of a note.
func itemNoteSets(note string) (sets []lens.Set) {
	if note == "" {
		return nil
	}
	switch n := decodeItemNote(note); {
	case n.leaves != nil:
		return []lens.Set{{Slot: n.slot, Value: encode([]any{n.leaves.Value.Decode()})}}
	case n.arrives != nil:
		return slices.Collect(n.arrives.Sets)
	case n.expired != nil:
		return nil
	default:
		for _, w := range n.lands {
			sets = append(sets, w.Set)
		}
		return sets
	}
}
