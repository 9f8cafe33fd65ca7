package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Parcel is an item on its way to another record, in every form and with its claims.
type Parcel struct {
	id string
	// from is the id of the record that the item has left, once it is rehomed.
	from  string
	forms []savedForm
	nodes byName[*node]
}

// ID returns the item's hidden id.
func (p *Parcel) ID() string { return p.id }

// Sets ranges over the item's values.
func (p *Parcel) Sets(yield func(lens.Set) bool) {
	all := p.forms
	for _, n := range (&entry{nodes: p.nodes}).below("") {
		all = slices.Concat(all, n.ghost)
	}
	for _, form := range all {
		if !yield(lens.Set{Slot: form.slot, Value: encode(form.value)}) {
			return
		}
	}
}

// A Trace is what a record knows of an outermost item.
type Trace struct {
	// ID is the hidden id by which it knows the item.
	ID string
	// IsHere says that it has the item, even if that is removed. Otherwise LeftFor is where that has moved, as long as the book remembers.
	IsHere  bool
	LeftFor lens.Address
}

// Find looks for an outermost item.
func (f *Field) Find(scene *Scene, slot *lens.Slot, id string) Trace {
	r := f.resolutionIn(scene, slot)
	trace := Trace{ID: r.unalias(id)}
	if trace.IsHere = r.hasItem(r.before, r.form, path{{key: trace.ID}}); !trace.IsHere && r.book.get(r.keyOf(trace.ID)) != nil {
		trace.LeftFor = r.book.get(r.keyOf(trace.ID)).leftFor
	}
	return trace
}

// Hides returns the conflicts of a move to the record that has its item already, if the item has since been removed there.
func (f *Field) Hides(scene *Scene, slot *lens.Slot, id string) []lens.Conflict {
	r := f.resolutionIn(scene, slot)
	if p := (path{{key: r.unalias(id)}}); r.hasGhost(p) {
		r.hideWork(p, false)
		r.report(r.before)
	}
	return r.result.Opened
}

// Share gives a move a claim on the presence of an item that is here already. Like a second create's, it may only repeat what was there.
func (f *Field) Share(scene *Scene, slot *lens.Slot, id string) Result {
	r := f.resolutionIn(scene, slot)
	if p := (path{{key: r.unalias(id)}}); r.at(r.before[r.form], p) != nil {
		n, mayOvertake := r.node(r.form, p), r.by.IsLate() || r.by.CrossesRestore()
		n.claims = slices.DeleteFunc(n.claims, func(c claim) bool {
			return mayOvertake && c.isSharedMove() && !c.by.IsColleague(r.by) && !r.isLater(&c)
		})
		if own := (claim{by: r.by, kind: added, vague: true}); !slices.ContainsFunc(n.claims, func(c claim) bool { return c.kind == added && !c.by.IsColleague(r.by) }) {
			n.add(own)
		} else if mayOvertake { // the move that it took back may be yet to return
			n.claims = append(n.claims, own)
		}
	}
	return r.finish(r.Family, r.before, r.form, true, nil)
}

func (f *Field) resolutionIn(scene *Scene, slot *lens.Slot) *resolution {
	family := f.FamilyOf(slot)
	return scene.start().resolution(family, family.formsIn(scene.Now), family.form(slot.ID))
}

func (r *resolution) unalias(id string) string {
	if e := r.book.get(r.keyOf(id)); e != nil && e.aliases[""] != "" && r.child(r.before[r.form], id) == nil {
		return e.aliases[""]
	}
	return id
}

// Alias returns a book in which one id of an outermost item also stands for another.
func (f *Field) Alias(book Book, slot *lens.Slot, alias, id string) Book {
	r := (&Scene{Book: book}).start().resolution(f.FamilyOf(slot), nil, f.FamilyOf(slot).form(slot.ID))
	r.noteAlias(path{{key: alias}}, id)
	return r.book.Book
}

// LacksGuess reports whether a move rests on a guess at its item which the record lacks.
func (f *Field) LacksGuess(scene *Scene, slot *lens.Slot, move *lens.ItemMove) bool {
	r := f.resolutionIn(scene, slot)
	return r.lacksGuess(r.before, path{{key: r.unalias(move.Item)}}, move.Value.Decode())
}

// Take takes the item of a move out of its record. If the record does not have it, or it is still only presumed, or a later move
// has brought it here, the move is a stray and there is no parcel.
func (f *Field) Take(scene *Scene, slot *lens.Slot, move *lens.ItemMove) (Result, *Parcel) {
	r := f.resolutionIn(scene, slot)
	id := r.unalias(move.Item)
	p, after := path{{key: id}}, r.before
	if !r.hasItem(r.before, r.form, p) || r.missesArrival(p) || r.hasArrivedSince(p) || move.Presumed {
		r.stray(p, move.Value.Decode(), move.Value.Decode(), move.To)
		r.report(after)
		return r.finish(r.Family, after, r.form, true, nil), nil
	}
	e := r.entry(id)
	parcel := &Parcel{id: id, nodes: e.nodes}
	if r.at(r.before[r.form], p) != nil {
		rest, _ := items.Take(r.before[r.form], id)
		parcel.forms, after = r.save(r.spines(r.before, p)), r.put(r.before, r.form, rest)
	}
	r.book.set(r.keyOf(id), &entry{leftFor: move.To, strays: e.strays})
	return r.finish(r.Family, after, r.form, true, nil), parcel
}

// hasArrivedSince reports whether a later move has brought an item here, or has found it here since the present one had yet to return.
func (r *resolution) hasArrivedSince(p path) bool {
	return slices.ContainsFunc(r.node(r.form, p).claims, func(c claim) bool {
		return r.isLater(&c) && (c.isSharedMove() || c.carried && r.by.GivesWayTo(c.by))
	})
}

// isSharedMove reports whether [Field.Share] made the claim.
func (c *claim) isSharedMove() bool { return c.kind == added && c.vague && !c.atBirth }

// missesArrival reports whether a program says that it has not seen an item in this record. The leader has aimed its move at
// the record that has the item now, where a device would have named the one in which it saw that.
func (r *resolution) missesArrival(p path) bool {
	view := r.view(r.by)
	if !r.by.Program || r.by.Seen.Cursor == (lens.Cursor{}) && !view.SawNothing() {
		return false
	}
	return slices.ContainsFunc(r.node(r.form, p).claims, func(c claim) bool {
		return c.kind == added && !c.vague && !view.Saw(c.by) && !view.IsOwnProgram(c.by)
	})
}

// Work ranges over the ops whose work stands in the item, unless that is removed. An op may come more than once.
func (p *Parcel) Work(yield func(*field.Actor) bool) { (&entry{nodes: p.nodes}).work(yield) }

// Rehome returns a parcel as it is in another record.
func (p *Parcel) Rehome(catalog *schema.Catalog, from, to string) *Parcel {
	moved := p.with(items.Rehome(p.id, from, to), func(slot schema.Slot, item items.Item) items.Item {
		return items.Moved(catalog.Slot(slot).Type, item, from, to)
	})
	moved.from = from
	return moved
}

// with returns a parcel whose item has another id, and is changed by a function in each form.
func (p *Parcel) with(id string, change func(schema.Slot, items.Item) items.Item) *Parcel {
	changeAll := func(saved []savedForm) []savedForm {
		saved = slices.Clone(saved)
		for i, form := range saved {
			if _, item := items.Take(form.value, p.id); item != nil {
				saved[i].value = []any{change(form.slot, item)}
			}
		}
		return saved
	}
	moved := &Parcel{id: id, from: p.from, forms: changeAll(p.forms), nodes: p.nodes.clone()}
	for name, n := range p.nodes.all {
		copied := *n
		copied.path, copied.ghost = slices.Concat(path{{key: id}}, n.path[1:]), changeAll(n.ghost)
		if moved.nodes.set(name, &copied); name == "" {
			copied.among = nil
		}
	}
	return moved
}

// Rehome returns a conflict about an item as it is in the record to which that has moved.
func Rehome(catalog *schema.Catalog, c lens.Conflict, from, to string) lens.Conflict {
	return withConflictItem(c, items.Rehome(c.Item, from, to), func(slot schema.Slot, item items.Item) items.Item {
		return items.Moved(catalog.Slot(slot).Type, item, from, to)
	})
}

// Rename returns a conflict whose item has another hidden id.
func Rename(c lens.Conflict, id string) lens.Conflict {
	return withConflictItem(c, id, func(_ schema.Slot, item items.Item) items.Item { return items.Open(items.With(item, items.IDKey, id)) })
}

func withConflictItem(c lens.Conflict, id string, change func(schema.Slot, items.Item) items.Item) lens.Conflict {
	for _, side := range [...]*lens.Side{&c.Lost, &c.Won} {
		side.Sets = slices.Clone(side.Sets)
		for i, set := range side.Sets {
			if _, item := items.Take(set.Value.Decode(), c.Item); item != nil {
				side.Sets[i].Value = encode([]any{change(set.Slot, item)})
			}
		}
	}
	c.Item = id
	return c
}

// Put puts a parcel into its new record, by the order that the mover wanted. isAmended says that the parcel is older than
// an amendment, so that only the values which somebody wrote are right.
func (f *Field) Put(scene *Scene, slot *lens.Slot, parcel *Parcel, order []string, isAmended bool) Result {
	r := f.resolutionIn(scene, slot)
	for r.hasItem(r.before, r.form, path{{key: parcel.id}}) { // a create has added it again, once its move was forgotten
		id := parcel.id + "+"
		parcel = parcel.with(id, func(_ schema.Slot, item items.Item) items.Item { return items.Open(items.With(item, items.IDKey, id)) })
	}
	if isAmended {
		parcel = r.repair(parcel)
	}
	p, e, after := path{{key: parcel.id}}, r.book.entry(r.keyOf(parcel.id)), slices.Clone(r.before)
	*e = entry{isCut: true, nodes: parcel.nodes.clone(), places: e.places, strays: e.strays}
	if r.node(r.form, p).add(claim{by: r.by, kind: added, carried: true}); parcel.forms == nil {
		r.hideWork(p, false)
	} else {
		item := r.load(parcel.forms)
		r.crossGuesses(&site{before: item}, p)
		r.report(r.before) // with no values, since to undo the arrival would remove the item
		if id, ok := items.Field(r.at(item[r.form], p), "id").(string); ok && r.typeOf(r.form).Keyed && slices.Contains(items.ShownIDs(after[r.form]), id) {
			item = r.put(item, r.form, r.withField(item[r.form], p, "id", id+"@"+parcel.from)) // as its row was called, since two items had that id
		}
		ids := keysOf(items.Insert(after[r.form], items.Open(r.at(item[r.form], p)), order))
		ids, unmet := arrangement{resolution: r, stood: keysOf(after[r.form])}.honour(ids, map[string]bool{parcel.id: false}, nil, order)
		r.losses = append(r.losses, unmet...)
		for form := range r.nForms {
			after[form] = r.pick(ids, after[form], item[form])
		}
		r.memorize(after)
	}
	r.report(after)
	r.arrived = []string{parcel.id}
	after, _ = r.landStrays(after)
	return r.finish(r.Family, after, r.form, false, nil)
}

// repair writes each claimed field of a parcel again, in the order of the claims, so that today's lenses give the others.
func (r *resolution) repair(parcel *Parcel) *Parcel {
	e := &entry{nodes: parcel.nodes}
	rewrite := func(saved []savedForm, within string) []savedForm {
		if saved == nil {
			return nil
		}
		type claimed struct {
			claim
			paths []path
		}
		var all []claimed
		for _, n := range e.below(within) {
			for _, c := range n.claims {
				if c.kind == wrote && r.Family.form(c.slot) >= 0 && r.pathsOf(n) != nil {
					all = append(all, claimed{c, r.pathsOf(n)})
				}
			}
		}
		slices.SortStableFunc(all, func(a, b claimed) int { return int(a.by.Position) - int(b.by.Position) })
		written := r.load(saved)
		state := written
		for _, c := range all {
			if form := r.Family.form(c.slot); r.at(written[form], c.paths[form]) != nil {
				state = r.put(state, form, r.withField(state[form], c.paths[form], c.field, r.leaf(written, c.paths, &c.claim)))
			}
		}
		return r.save(state)
	}
	repaired := &Parcel{id: parcel.id, from: parcel.from, forms: rewrite(parcel.forms, ""), nodes: parcel.nodes.clone()}
	for name, n := range parcel.nodes.all {
		copied := *n
		copied.ghost = rewrite(n.ghost, name)
		repaired.nodes.set(name, &copied)
	}
	return repaired
}
