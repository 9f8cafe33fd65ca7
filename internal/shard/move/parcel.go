package move

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// One move carries at most so many records, and so many bytes with their histories, conflicts and receipts. It is one message between nodes.
const MaxRecords, MaxBytes = 1 << 16, 64 << 20

// A Parcel is all that a move carries. Its addresses name their homes.
type Parcel struct {
	Move
	From string
	// Epoch and Revision are those of the source, and of its catalog, when the parcel was packed.
	Epoch, Revision uint64
	Travellers      []Traveller
	// Staying are the parents of travellers that do not go with them.
	Staying []lens.Address
	// Entities are puts of those to which the travellers refer, and of the entries of their lists.
	Entities []lens.Effect
	uses     []entityUse
	doubts   []fileDoubt
	// Edit is empty unless the move stands or falls with an edit. It is then the request that the destination is to decide.
	Edit []byte
	// Bytes is about how large it is.
	Bytes int
}

// Keys returns those of the records that it brings, with the copies of entities.
func (p *Parcel) Keys() (keys []lens.Key) {
	for _, t := range p.Travellers {
		if t.Record.Exists() {
			keys = append(keys, t.Key)
		}
	}
	for _, put := range p.Entities {
		keys = append(keys, put.Record.Key)
	}
	return keys
}

// A Traveller is one seat on its way.
type Traveller struct {
	lens.Address
	Moved, Erased bool
	// Record is missing if the seat has none.
	Record   *resolve.Record
	ledger   string
	Receipts []*seat.Receipt
	past     seat.Past
	// held has the programs whose edits to the record stay held in the source.
	held []uint64
}

func newParcel(v *space.View, m Move) *Parcel {
	return &Parcel{Move: m, From: v.Name(), Epoch: v.Epoch(), Revision: v.Facts().Revision()}
}

// HasRecords reports whether any of the seats has a record.
func (p *Parcel) HasRecords() bool {
	return slices.ContainsFunc(p.Travellers, func(t Traveller) bool { return t.Record.Exists() })
}

// Files returns the files that the records mention, with their histories and conflicts.
func (p *Parcel) Files() files.Mentions {
	mentions := files.Mentions{}
	var scratch []byte
	for i := range p.Travellers {
		scratch = p.Travellers[i].append(scratch[:0])
		mentions.Add(wire.Freeze(scratch))
	}
	return mentions.Add(wire.Freeze(wire.AppendList(nil, p.Entities, wire.AppendEffect)))
}

// fill adds a traveller for each address, and reports whether they fit in so many bytes.
func (p *Parcel) fill(v *space.View, addresses []lens.Address, most int) (fits bool) {
	family := newFamily(v, addresses)
	var scratch []byte
	for _, a := range addresses {
		s := seat.Read(v, a.Key).Of(a.Home)
		t := Traveller{Address: seat.Rebase(a, v.Name(), ""), Moved: s.Moved, Erased: s.Erased, Record: v.Whole(a.Key), past: seat.PastOf(v, a)}
		if t.Record.Home != a.Home {
			t.Record = new(resolve.Record)
		}
		t.held = seat.HeldPrograms(v, a.Key)
		family.leave(a.Key, t.Record)
		t.ledger, t.Receipts = v.Facts().Resolver.Pack(a.Table, t.Record), slices.Collect(seat.Receipts(v, a))
		scratch = t.append(scratch[:0])
		p.addDoubts(v, &t, scratch)
		if p.Travellers, p.Bytes = append(p.Travellers, t), p.Bytes+len(scratch); p.Bytes > most {
			return false
		}
	}
	p.Staying = family.staying
	p.addEntities(v)
	return p.Bytes <= most
}

func (t *Traveller) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendBool(wire.AppendAddress(&t.Address, b), t.Moved), t.Erased)
	b = wire.AppendString(wire.AppendEffect(&lens.Effect{Kind: lens.Put, Whole: &t.Record.Record}, b), t.ledger)
	return wire.AppendList(seat.AppendNumbers(t.past.Append(b), t.held), t.Receipts, func(receipt **seat.Receipt, b []byte) []byte {
		return (*receipt).Append(wire.AppendUint(wire.AppendString(b, (*receipt).Subject), (*receipt).Writer))
	})
}

func (t *Traveller) read(r *wire.Reader) {
	*t = Traveller{Address: wire.ReadAddress(r), Moved: r.Bool(), Erased: r.Bool(), Record: new(resolve.Record)}
	var put lens.Effect
	wire.ReadEffect(&put, r)
	if t.ledger = r.Text(); put.Whole.Exists() {
		var err error
		if t.Record, err = resolve.Open(*put.Whole, t.ledger); err != nil {
			r.Fail()
		}
	}
	t.past.Read(r)
	t.held = seat.ReadNumbers(r)
	t.Receipts = wire.ReadList(r, func(receipt **seat.Receipt, r *wire.Reader) {
		*receipt = &seat.Receipt{Subject: r.Text(), Writer: r.Uint()}
		(*receipt).Read(r)
	})
}

// Encode returns the bytes in which the parcel travels.
func (p *Parcel) Encode() []byte {
	b := wire.AppendUint(wire.AppendUint(wire.AppendString(p.append(make([]byte, 0, 256+p.Bytes)), p.From), p.Epoch), p.Revision)
	b = wire.AppendList(wire.AppendList(b, p.Travellers, (*Traveller).append), p.Staying, wire.AppendAddress)
	b = wire.AppendString(wire.AppendUint(b, entitiesTag), wire.Freeze(wire.AppendList(nil, p.Entities, wire.AppendEffect)))
	b = wire.AppendString(wire.AppendUint(b, usesTag), wire.Freeze(wire.AppendList(nil, p.uses, (*entityUse).append)))
	if b = p.appendEdit(b); len(p.doubts) > 0 {
		b = wire.AppendString(wire.AppendUint(b, doubtsTag), wire.Freeze(wire.AppendList(nil, p.doubts, (*fileDoubt).append)))
	}
	var times []byte
	for receipt := range p.receipts {
		times = receipt.Made.Append(times)
	}
	if len(times) == 0 {
		return b
	}
	return wire.AppendString(wire.AppendUint(b, timesTag), wire.Freeze(times))
}

func (p *Parcel) appendEdit(b []byte) []byte {
	if len(p.Edit) == 0 {
		return b
	}
	return wire.AppendString(wire.AppendUint(b, editTag), wire.Freeze(p.Edit))
}

// receipts ranges over those of all the travellers.
func (p *Parcel) receipts(yield func(*seat.Receipt) bool) {
	for i := range p.Travellers {
		for _, receipt := range p.Travellers[i].Receipts {
			if !yield(receipt) {
				return
			}
		}
	}
}

// The tags of a parcel's later fields.
const entitiesTag, usesTag, timesTag, editTag, doubtsTag = 1, 2, 3, 4, 5

// DecodeParcel keeps the bytes. [Accept] changes a parcel's records, so work that may run again decodes it each time.
func DecodeParcel(encoded []byte) (*Parcel, error) {
	p, r := &Parcel{Bytes: len(encoded)}, wire.NewReader(wire.Freeze(encoded))
	p.read(&r)
	p.From, p.Epoch, p.Revision = r.Text(), r.Uint(), r.Uint()
	p.Travellers, p.Staying = wire.ReadList(&r, (*Traveller).read), ReadAddresses(&r)
	for r.More() {
		if tag, field := r.Uint(), wire.NewReader(r.Text()); tag == usesTag {
			if p.uses = wire.ReadList(&field, (*entityUse).read); field.Done() != nil {
				r.Fail()
			}
		} else if tag == doubtsTag {
			if p.doubts = wire.ReadList(&field, (*fileDoubt).read); field.Done() != nil {
				r.Fail()
			}
		} else if tag == editTag {
			p.Edit = []byte(field.Rest())
		} else if tag == timesTag {
			for receipt := range p.receipts {
				receipt.Made.Read(&field)
			}
			if field.Done() != nil {
				r.Fail()
			}
		} else if tag == entitiesTag {
			p.Entities = wire.ReadList(&field, wire.ReadEffect)
			if field.Done() != nil || slices.ContainsFunc(p.Entities, func(e lens.Effect) bool { return e.Kind != lens.Put || !e.Whole.Exists() }) {
				r.Fail()
			}
		}
	}
	return p, r.End()
}
