// Package move takes records from one space to another, with their seats. docs/moves.md is the guide, and journal/seats.md has the reasons.
//
// A move has three steps, each of which is one transaction and is safe to repeat:
//
//  1. [Freeze], in the source, marks the seats. Edits that name them wait. The position of that is the move's number.
//  2. [Accept], in the destination, takes them in unchanged, or refuses them. This decides the move: a repeat gets the same reply.
//  3. [Finish], in the source, leaves pointers in their place, or thaws them.
//
// A space has one move out at a time, and that waits for nothing but the two shards. Package routing carries the steps.
//
// Two spaces can disagree about a move only if one of them has been put back to an earlier state. link.go tells when they do, and
// repair.go mends it.
package move

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// LeavingRows is the kind of row that a space has only while a move out of it is unfinished.
var LeavingRows = space.NewKind('M', "unfinished move")

// The rows of that kind.
const (
	moveRow  = "m" // the Move
	seatsRow = "s" // its addresses
	joinsRow = "j" // what [Join] was given, if anything
)

// entryEffects is the most effects in an entry of the log that freezes, thaws or drops records.
const entryEffects = 1024

// A device installs each entry by itself, so records arrive in one, or it could show a parent without its children. That entry may take
// arrivalBytes, since a frame must fit beside whatever else waits for its subject. [Freeze] refuses more, so only a repair, or a move
// that release 0.3 began, arrives in several.
const arrivalBytes = wire.MaxServerMessageBytes / 2

// A Move describes the seats that are leaving a space.
type Move struct {
	// Number is the position at which the last of them was frozen.
	Number      uint64
	To, Subject string
	// Metered says that the subject has a daily quota.
	Metered bool
	// Follows says that the writers whom the source has met may still edit the records.
	Follows bool
	// Joins is 0 unless the seats follow a parent. It is then the position at which that left, and they count as having left with it.
	Joins uint64
}

func (m *Move) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(wire.AppendUint(b, m.Number), m.To), m.Subject)
	return wire.AppendUint(wire.AppendBool(wire.AppendBool(b, m.Metered), m.Follows), m.Joins)
}

func (m *Move) read(r *wire.Reader) {
	*m = Move{r.Uint(), r.Text(), r.Text(), r.Bool(), r.Bool(), r.Uint()}
}

// Leaving returns the unfinished move out of a space. Its number is 0 if there is none.
func Leaving(v *space.View) (m Move) {
	v.Decode(LeavingRows, moveRow, m.read)
	return m
}

// Attach has an edit travel with the move that has just been frozen. It is a later field of the move's row, and so ends with that.
func Attach(tx *lead.Tx, parcel *Parcel, edit []byte) {
	parcel.Edit = edit
	tx.Put(LeavingRows, moveRow, wire.Freeze(parcel.appendEdit(parcel.Move.append(nil))))
}

func leavingEdit(v *space.View) (edit []byte) {
	v.Decode(LeavingRows, moveRow, func(r *wire.Reader) {
		for new(Move).read(r); r.More(); {
			if tag, field := r.Uint(), r.Text(); tag == editTag {
				edit = []byte(field)
			}
		}
	})
	return edit
}

func leavingSeats(v *space.View) (addresses []lens.Address) {
	v.Decode(LeavingRows, seatsRow, func(r *wire.Reader) { addresses = ReadAddresses(r) })
	return addresses
}

// ReadAddresses reads a list of addresses.
func ReadAddresses(r *wire.Reader) []lens.Address {
	return wire.ReadList(r, func(a *lens.Address, r *wire.Reader) { *a = wire.ReadAddress(r) })
}

// An Obstacle is a reason for a move not to happen.
type Obstacle uint32

// The obstacles.
const (
	None         Obstacle = iota
	IDTaken               // an id belongs to another address in the destination
	OverQuota             // the destination is full, or the subject has written its quota for the day
	Quarantined           // the destination is out of service
	TooLarge              // the records are more than one move carries
	StillLeaving          // the destination has yet to finish the move by which a seat last left it; this decides nothing
	Over                  // the move was finished, or given up in a repair, before this step arrived
	EditRefused           // the destination has not applied the parcel's edit
)

// A Reply is what the destination has decided.
type Reply struct {
	Number   uint64
	Obstacle Obstacle
	// Arrived is the first position that the seats took there.
	Arrived uint64
}

// Freeze begins a move of some seats that are here, unless they are too much for one. No move may be unfinished.
func Freeze(tx *lead.Tx, m Move, addresses []lens.Address) (*Parcel, Obstacle) {
	parcel, addresses := newParcel(tx.View, m), withUnbornNamesakes(tx.View, addresses)
	if len(addresses) > MaxRecords || !parcel.fill(tx.View, addresses, MaxBytes) || !parcel.fitsOneEntry() {
		return nil, TooLarge
	}
	announce(tx, m.Subject, readLink(tx.View, m.To).Begun, effectsOn(tx.View, addresses, lens.Effect{Kind: lens.Freeze}))
	parcel.Number = tx.Head()
	begin(tx, parcel.Move, addresses)
	parcel.lendFiles(tx)
	return parcel, None
}

// Join gives each seat of the move that has just been frozen a [Move.Joins] of its own, since they follow different parents.
func Join(tx *lead.Tx, joins []uint64) {
	tx.Put(LeavingRows, joinsRow, wire.Freeze(seat.AppendNumbers(nil, joins)))
}

// begin marks the seats of a move that has its number.
func begin(tx *lead.Tx, m Move, addresses []lens.Address) {
	for _, a := range addresses {
		s := seat.Read(tx.View, a.Key).Of(a.Home)
		s.Frozen, s.Bound = m.Number, s.Bound || keepsID(tx.View, a)
		seat.Put(tx, a.Key, s)
	}
	tx.Put(LeavingRows, moveRow, wire.Freeze(m.append(nil)))
	tx.Put(LeavingRows, seatsRow, wire.Freeze(wire.AppendList(nil, addresses, wire.AppendAddress)))
	link := readLink(tx.View, m.To)
	link.Begun = m.Number
	link.save(tx, m.To)
}

// Pack returns the parcel of a space's unfinished move, or nil if there is none.
func Pack(v *space.View) *Parcel {
	m := Leaving(v)
	if m.Number == 0 {
		return nil
	}
	parcel := newParcel(v, m)
	parcel.fill(v, leavingSeats(v), math.MaxInt)
	parcel.Edit = leavingEdit(v)
	return parcel
}

// Accept decides a move in its destination. If the caller has an objection, the move is refused for that, unless it has been decided
// already. isNew says that the seats have arrived by this call.
func Accept(tx *lead.Tx, parcel *Parcel, objection Obstacle) (reply Reply, isNew bool) {
	link := readLink(tx.View, parcel.From)
	if link.recallAdopted(tx, parcel); parcel.Number == link.Reply.Number {
		return link.Reply, false
	} else if parcel.Number < link.Reply.Number {
		return Reply{Number: parcel.Number, Obstacle: Over}, false
	}
	reply = Reply{Number: parcel.Number, Obstacle: parcel.obstacleIn(tx.View)}
	if reply.Obstacle == StillLeaving {
		return reply, false
	} else if reply.Obstacle == None {
		reply.Obstacle = objection
	}
	if reply.Obstacle == None {
		reply.Arrived = arrive(tx, parcel)
	}
	link.Reply = reply
	link.save(tx, parcel.From)
	return reply, reply.Obstacle == None
}

// obstacleIn never refuses seats that have no records: their creates get the verdict. It refuses a child whose other parent stays behind,
// if a stranger with that parent's id would take its place.
func (p *Parcel) obstacleIn(v *space.View) Obstacle {
	obstacle, hasRecords, unborn := None, p.HasRecords(), p.unbornNamesakes()
	for i := range p.Travellers {
		t := &p.Travellers[i]
		a := seat.Rebase(t.Address, "", v.Name())
		if s := seat.Read(v, a.Key).Of(a.Home); s.IsHere() {
			return StillLeaving
		} else if hasRecords && !unborn[t.Address] && !mayTake(v, t.Address, unborn) {
			obstacle = IDTaken
		}
	}
	for _, parent := range p.Staying {
		if r := v.Record(parent.Table, parent.ID); r.Exists() && r.Home != seat.Rebase(parent, "", v.Name()).Home {
			obstacle = IDTaken
		}
	}
	if obstacle == None && p.sharesItemIDs(v) {
		return IDTaken
	}
	return obstacle
}

// MayHave reports whether a space's id is free for an address, or is that address's already.
func MayHave(v *space.View, a lens.Address) bool {
	r := v.Record(a.Table, a.ID)
	return (!r.Exists() || r.Home == a.Home) && !seat.Read(v, a.Key).BoundToOther(a.Home)
}

// arrive puts a parcel's seats here, past the position at which they were frozen. It returns the first position that they take.
func arrive(tx *lead.Tx, parcel *Parcel) (first uint64) {
	first = max(tx.Head(), parcel.Number) + 1
	isFree, hasArrived := make([]bool, len(parcel.Travellers)), map[lens.Key]bool{} // all is read before the log grows, since a read indexes what it has gained
	unborn := parcel.unbornNamesakes()
	for i, t := range parcel.Travellers {
		isFree[i] = !unborn[t.Address] && mayTake(tx.View, t.Address, unborn)
		hasArrived[t.Key] = hasArrived[t.Key] || isFree[i] && t.Record.Exists()
	}
	hasRecords := parcel.HasRecords() // otherwise the seats have come for creates, which take their ids only if they are applied
	if mover := ""; hasRecords {
		if parcel.Metered {
			mover = parcel.Subject
		}
		mentions := parcel.Files()
		files.Expect(tx, parcel.From, mover, mentions)
		parcel.bringDoubts(tx, mentions, hasArrived)
		files.Expect(tx, parcel.From, mover, files.InCatalog(tx.Translator().Catalog()))
	}
	for _, parent := range parcel.Staying { // a link holds only an id, so the space notes whose that was
		if a := seat.Rebase(parent, "", tx.Name()); a.Home != "" && seat.Read(tx.View, a.Key) == nil {
			seat.Put(tx, a.Key, seat.Seat{Home: a.Home, Pointer: a.Home})
		}
	}
	effects := parcel.newEntities(tx.View, first)
	notes := parcel.ledgersOf(tx.View, effects)
	var unrepaired []lens.Key
	position, size := first, 0
	for i := range parcel.Travellers {
		t := &parcel.Travellers[i]
		a := seat.Rebase(t.Address, "", tx.Name())
		s := seat.Seat{Home: a.Home, Stay: position, Bound: isFree[i] && (hasRecords || t.Moved || t.Erased), Moved: t.Moved, Follows: parcel.Follows}
		if s.Erased = t.Erased || seat.Read(tx.View, a.Key).Of(a.Home).Erased; t.Record.Exists() && isFree[i] && !s.Erased {
			record := t.settle(tx, a, position)
			if tx.Facts().Resolver.NeedsRepair(a.Table, record) {
				unrepaired = append(unrepaired, a.Key)
			}
			notes = append(notes, space.Note{Op: len(effects), Text: tx.Facts().Resolver.Pack(a.Table, record)})
			effects = append(effects, lens.Effect{Kind: lens.Put, Op: len(effects), Record: a, Whole: &record.Record, Space: parcel.From})
			s.Moved, size = true, size+t.putBytes()
		}
		keepCut(tx, a, s)
		seat.Put(tx, a.Key, s)
		seat.PutPast(tx, a, t.past.Leaving(parcel.From, parcel.Number, t.held))
		Forget(tx, a)
		for _, receipt := range t.Receipts {
			seat.PutReceipt(tx, a, receipt)
		}
		if i == len(parcel.Travellers)-1 || size+parcel.Travellers[i+1].putBytes() > arrivalBytes {
			change := wire.OwnChange(effects...)
			change.Position, change.Subject = position, parcel.Subject
			tx.Append(&change, notes...)
			effects, notes, position, size = nil, nil, position+1, 0
		}
	}
	// A lens may have been amended on the way. A repair reads a record's ancestors, so it waits until they have all arrived.
	for _, key := range unrepaired {
		notice.Repair(tx, key)
	}
	parcel.reportBuried(tx)
	return first
}

func (p *Parcel) fitsOneEntry() bool {
	size := 0
	for i := range p.Travellers {
		size += p.Travellers[i].putBytes()
	}
	return size <= arrivalBytes
}

// putBytes returns at least as many bytes as a traveller's record takes in the log.
func (t *Traveller) putBytes() int {
	const overhead = wire.MaxSpaceBytes + 32
	return overhead + len(wire.AppendEffect(&lens.Effect{Kind: lens.Put, Record: t.Address, Whole: &t.Record.Record}, nil))
}

// settle returns a traveller's record as its new space is to hold it. That space's catalog may have erased a field
// since the source last looked at the record.
func (t *Traveller) settle(tx *lead.Tx, a lens.Address, position uint64) *resolve.Record {
	record := t.Record
	for _, isNew := range [...]bool{false, true} {
		fields := tx.Translator().Catalog().Erasing(func(_ int, e schema.Entry) bool { return (e.Epoch == tx.Epoch()) == isNew })
		if lost := (files.Mentions{}); len(fields.Slots) > 0 && lost.EraseSlots(tx.Facts(), a.Table, record, fields) {
			files.Doom{IsNew: isNew}.Put(tx, lost)
		}
	}
	record.Home, record.Arrived, record.Frozen = a.Home, position, 0
	return record
}

// Finish ends the move that a reply is about, if that is unfinished. It returns the position at which the seats have left, or 0.
func Finish(tx *lead.Tx, reply Reply) (left uint64) {
	m := Leaving(tx.View)
	if m.Number == 0 || m.Number != reply.Number || reply.Obstacle == StillLeaving {
		return 0
	}
	link := readLink(tx.View, m.To)
	link.Finished = m.Number
	if link.save(tx, m.To); reply.Obstacle != None {
		Thaw(tx)
		return 0
	}
	var joins []uint64
	tx.Decode(LeavingRows, joinsRow, func(r *wire.Reader) { joins = seat.ReadNumbers(r) })
	return depart(tx, m, endMove(tx), reply.Arrived, joins...)
}

// Thaw lets the seats of an unfinished move stay. Unless the destination has refused them, only a repair may call it.
func Thaw(tx *lead.Tx) {
	m := Leaving(tx.View)
	if m.Number == 0 {
		return
	}
	addresses := endMove(tx)
	announce(tx, m.Subject, 0, effectsOn(tx.View, addresses, lens.Effect{Kind: lens.Thaw}))
	for _, a := range addresses {
		s := seat.Read(tx.View, a.Key).Of(a.Home)
		s.Frozen = 0
		seat.Put(tx, a.Key, s)
	}
}

func endMove(tx *lead.Tx) []lens.Address {
	addresses := leavingSeats(tx.View)
	tx.Delete(LeavingRows, moveRow)
	tx.Delete(LeavingRows, seatsRow)
	tx.Delete(LeavingRows, joinsRow)
	return addresses
}

// depart replaces seats that are here with pointers, and keeps a copy of each. It returns the position at which they have left.
func depart(tx *lead.Tx, m Move, addresses []lens.Address, arrived uint64, joins ...uint64) (left uint64) {
	parcel := newParcel(tx.View, m)
	parcel.fill(tx.View, addresses, math.MaxInt)
	parcel.lendFiles(tx) // entities are not frozen, so they may have more by now
	isOwn := make([]bool, len(addresses))
	for i, a := range addresses {
		isOwn[i] = keepsID(tx.View, a)
	}
	drops := effectsOn(tx.View, addresses, lens.Effect{Kind: lens.Drop, Space: m.To})
	for i := range drops {
		for _, c := range tx.Conflicts(drops[i].Record.Key) {
			drops[i].Notices = append(drops[i].Notices, c.Notice(false))
		}
	}
	announce(tx, m.Subject, 0, drops)
	if left = tx.Head(); m.Joins != 0 {
		left = m.Joins
	}
	for i, a := range addresses {
		t, left := &parcel.Travellers[i], left
		if i < len(joins) && joins[i] != 0 {
			left = joins[i]
		}
		seat.Put(tx, a.Key, seat.Seat{
			Home: a.Home, Pointer: m.To, Bound: isOwn[i], Moved: t.Moved || t.Record.Exists(), Follows: m.Follows, Erased: t.Erased,
			Left: left, Arrived: arrived,
		})
		seat.DeleteReceipts(tx, a)
		seat.DeletePast(tx, a)
		keepCopy(tx, a, left, t)
	}
	return left
}

// effectsOn returns an effect for each of some addresses that has a record here.
func effectsOn(v *space.View, addresses []lens.Address, effect lens.Effect) (effects []lens.Effect) {
	for _, a := range addresses {
		if r := v.Record(a.Table, a.ID); r.Exists() && r.Home == a.Home {
			effect.Record = a
			effects = append(effects, effect)
		}
	}
	return effects
}

// announce logs some effects after a position. It takes one even if there are none.
func announce(tx *lead.Tx, subject string, after uint64, effects []lens.Effect) {
	parts := slices.Collect(slices.Chunk(effects, entryEffects))
	if parts == nil {
		parts = append(parts, nil)
	}
	for _, part := range parts {
		change := wire.OwnChange(part...)
		change.Position, change.Subject = max(tx.Head(), after)+1, subject
		tx.Append(&change)
		for i := range part {
			notice.Keep(tx, tx.Head(), part[i].Record, part[i].Notices)
		}
	}
}
