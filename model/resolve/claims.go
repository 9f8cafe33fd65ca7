package resolve

import (
	"iter"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// claims are all that is derived from the start of a record's history. They never change, so a record and its forks can share them.
type claims struct {
	// offset is the end of the entries that they cover, and cells are the record's pruned cells at that point.
	offset int
	cells  []lens.Cell
	// birth is the record's create, or nil if it is older than any history.
	birth *field.Actor
	// creates has the last later create of each writer, oldest first. Each is work, even if it changed no value.
	creates []*field.Actor
	fields  []fieldClaims
}

// maxCreates is how many later creates a record remembers.
const maxCreates = 64

// addCreate notes a create of a record that exists.
func (c *claims) addCreate(by *field.Actor) {
	kept := slices.DeleteFunc(slices.Clone(c.creates), func(old *field.Actor) bool {
		return old.Op.Writer == by.Op.Writer && !by.First.Before(old.First)
	})
	c.creates = append(kept[max(len(kept)+1-maxCreates, 0):], by)
}

// fieldClaims are the claims of one field, or of a part of one that a lens has since joined to others.
type fieldClaims struct {
	slot  schema.Slot // any of the field's
	book  field.Book
	items array.Book
	// decoded has the items that the last writes have decoded, since the next has most of them too. It is nil between runs of writes,
	// and if the items stay packed.
	decoded *value.Shared
}

// claimsOf derives whatever claims a record still lacks, and returns them.
func (res *Resolver) claimsOf(table schema.Slot, r *Record) *claims {
	if r.claims == nil {
		r.claims = res.startingClaims(r)
	}
	if r.claims.offset == len(r.history) {
		return r.claims
	}
	c, steps := r.claims.scratch(), 0
	for _, raw := range r.entries(r.claims.offset) {
		if raw.kind() == stepEntry {
			res.follow(table, c, raw.decode())
			steps++
			r.Rest.After(steps)
		}
	}
	c.forgetDecoded()
	c.offset, c.cells, r.claims = len(r.history), slices.Clip(c.cells), c
	return c
}

// startingClaims returns the latest claims that a stored record has without any step being followed.
func (res *Resolver) startingClaims(r *Record) *claims {
	if r.checkpoint != "" {
		return decodeClaims(r.checkpoint)
	}
	return r.claimsOn(res.t, r.start())
}

// forgetDecoded frees what only a run of writes needs. The claims must be the caller's own.
func (c *claims) forgetDecoded() {
	for i := range c.fields {
		c.fields[i].decoded = nil
	}
}

// clone returns claims whose fields can be replaced, and to whose cells more can be appended.
func (c *claims) clone() *claims {
	return &claims{cells: slices.Clip(c.cells), birth: c.birth, creates: c.creates, fields: slices.Clone(c.fields)}
}

// scratch returns a copy of the claims for [Resolver.follow] to change.
func (c *claims) scratch() *claims {
	own := c.clone()
	own.cells = append(make([]lens.Cell, 0, len(c.cells)+2), c.cells...)
	return own
}

// claimsOn gives the op of each of some original cells a claim on its value, if its author chose that.
func (r *Record) claimsOn(t *lens.Translator, cells []lens.Cell) *claims {
	c := &claims{cells: cells}
	for _, raw := range r.entries(0) {
		if raw.kind() == birthEntry {
			c.birth = raw.actor()
		}
		break
	}
	by := c.birth
	for i := range c.cells {
		cell := &c.cells[i]
		if c.birth != nil && c.birth.Stamp == cell.Stamp {
			by = c.birth
		} else if by == nil || by.Stamp != cell.Stamp {
			by = &field.Actor{Stamp: cell.Stamp, First: field.RankOf(&cell.Stamp)}
		}
		var book field.Book
		for set := range cell.All {
			book = book.Imply(uint32(set.Slot), set.Value, by)
		}
		if t.IsChosen(cell) {
			c.fields = append(c.fields, fieldClaims{slot: cell.Slot, book: book})
		}
	}
	return c
}

// follow updates some claims, in place, with a logged step. The step is taken again, but its values and conflicts are those of the log.
func (res *Resolver) follow(table schema.Slot, c *claims, e *entry) {
	count := len(c.cells)
	if !res.followPlain(c, e) {
		s := followingSteps.Get().(*step).takeAgain(res, lens.Key{Table: table}, c, e)
		s.logged, s.unclaimed = &e.effect, slices.Clone(e.effect.Cells)
		s.run()
		*s = step{}
		followingSteps.Put(s)
	}
	c.cells = res.t.Prune(table, e.appendCells(c.cells[:count]))
}

var followingSteps = sync.Pool{New: func() any { return new(step) }}

// followPlain is a shortcut through a step whose writes are all to plain slots, and stand as written. It reports whether it could be taken.
func (res *Resolver) followPlain(c *claims, e *entry) bool {
	op := e.op
	if op == nil || op.Create || op.Again != nil || len(op.Writes) == 0 || e.note != "" || len(e.effect.Omitted) > 0 {
		return false
	}
	fields := make([]*compiledField, 0, 8)
	for _, w := range op.Writes {
		f := res.field(fieldKey{slot: w.Slot, era: res.era(e.revision), version: e.stamp.Version})
		if fields = append(fields, f); f == nil || w.Increment || len(f.formulas) > 0 || f.kind(0) != Plain || f != deletedField && len(f.slots[0].Field()) > 1 {
			return false
		}
	}
	by, record := e.actor(), lens.Record{Cells: c.cells}
	for i, f := range fields {
		own, old := c.take(f), value.Raw("")
		if cell := record.Last(op.Writes[i].Slot); cell != nil {
			old = cell.Value
		}
		own.book = f.Overwrite(own.book, old, op.Writes[i].Value, by)
		c.fields = append(c.fields, own)
	}
	return true
}

// take removes the claims of a field from c, and returns them.
func (c *claims) take(f *compiledField) fieldClaims {
	taken, found := fieldClaims{slot: f.id(0)}, false
	for i := 0; i < len(c.fields); i++ {
		other := &c.fields[i]
		if !f.has(other.slot) {
			continue
		} else if found {
			taken.book, taken.items = taken.book.Join(other.book), taken.items.Join(other.items)
		} else {
			taken.book, taken.items, taken.decoded, found = other.book, other.items, other.decoded, true
		}
		c.fields = slices.Delete(c.fields, i, i+1)
		i--
	}
	return taken
}

// all ranges over the slot and the op of each claim, those on items included.
func (c *claims) all(yield func(schema.Slot, *field.Actor) bool) {
	for i := range c.fields {
		f := &c.fields[i]
		for slot, by := range f.book.Claims() {
			if !yield(schema.Slot(slot), by) {
				return
			}
		}
		for by := range f.items.Work {
			if !yield(f.slot, by) {
				return
			}
		}
	}
}

// work is [claims.all] followed by the record's creates, whose slot is 0.
func (c *claims) work(yield func(schema.Slot, *field.Actor) bool) {
	for slot, by := range c.all {
		if !yield(slot, by) {
			return
		}
	}
	for _, by := range append([]*field.Actor{c.birth}, c.creates...) {
		if by != nil && !yield(0, by) {
			return
		}
	}
}

// Claims ranges over the slot and the op of each claim that stands in a record. An op may come more than once.
func (res *Resolver) Claims(table schema.Slot, r *Record) iter.Seq2[schema.Slot, *lens.Stamp] {
	return func(yield func(schema.Slot, *lens.Stamp) bool) {
		for slot, by := range res.claimsOf(table, r).all {
			if !yield(slot, &by.Stamp) {
				return
			}
		}
	}
}

func (c *claims) encode() string { return c.encodeWith(new(field.Encoder)) }

func (c *claims) encodeWith(e *field.Encoder) string {
	e.Uint(uint64(c.offset), uint64(len(c.fields)))
	if e.Bytes = wire.AppendBool(e.Bytes, c.birth != nil); c.birth != nil {
		e.Actor(c.birth)
	}
	e.Uint(uint64(len(c.creates)))
	for _, by := range c.creates {
		e.Actor(by)
	}
	for _, f := range c.fields {
		e.NextField()
		e.Uint(uint64(f.slot))
		e.Book(f.book)
		f.items.Encode(e)
	}
	return wire.Freeze(wire.AppendCells(e.Bytes, c.cells))
}

func decodeClaims(checkpoint string) *claims {
	d := field.Decoder{Reader: wire.NewReader(checkpoint)}
	c := &claims{offset: int(d.Uint())}
	count := d.Count()
	if d.Bool() {
		c.birth = d.Actor()
	}
	for range d.Count() {
		c.creates = append(c.creates, d.Actor())
	}
	for range count {
		c.fields = append(c.fields, fieldClaims{slot: schema.Slot(d.Uint32()), book: d.Book(), items: array.DecodeBook(&d)})
	}
	c.cells = wire.ReadCells(&d.Reader, nil)
	mustBeSound(d.Done())
	return c
}
