package space

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A record moves, with the records below it, in three commands. The two spaces may be on different shards.
//
//  1. Begin, in the old space, freezes those records: an edit to one of them waits. The move gets a position in
//     that space's log, which is its number, and becomes a [Delivery].
//  2. Arrive, in the new space, takes the records in, or refuses them. This is the moment at which the move is
//     decided. The space remembers its reply, and gives the same one to any repeat.
//  3. Finish, in the old space, acts on that reply. It drops the records and keeps an address for each, which
//     forward.go follows. After a refusal it only thaws them.
//
// Anybody may carry out the last two, any number of times. A space has one move under way at a time, and that
// move waits for nothing but the two shards. moves.md has the proof.

// One move carries at most lens.MaxOps records, and so many bytes. Each cell and each conflict counts for more than its
// own, since the new space renumbers them while its shard's other edits wait.
const (
	maxMoveBytes                       = 4 << 20
	movedCellBytes, movedConflictBytes = 64, 256
)

// maxAncestors is how many of a record's parents, and of theirs, are looked at to tell whether it is frozen.
const maxAncestors = 64

// The first byte after the space in a key of kindMoves: what follows it, and what the value is.
const (
	movesAddress   = 'a' // table, id -> the positions of the record's departures
	movesDeparture = 'd' // position -> departure; and position, table, id -> nothing, for each address that names it
	movesGone      = 'o' // another space, table, id -> the position of the record's last departure to it, for ever
	movesGuest     = 'g' // table, id, another space -> the positions there of the moves that brought the record
	movesHeard     = 'h' // another space -> the last of its positions that this one has acted on
	movesKnown     = 'k' // subject -> the head of the log when the space first met it
	movesNamesake  = 'n' // table, id -> see namesake.go
	movesOrigin    = 'w' // table, id -> the space that forwarded the edit which created the record, if that skipped this one
	movesRefusal   = 'f' // -> the time of the last HTTP edit that a delete turned away: see [decision.refusalTime]
	movesReply     = 'r' // another space -> the Reply to its last move here
	movesRestored  = 'b' // -> 1, from a restore until the log grows
	movesRestores  = 'c' // -> the positions at which the log ended in each restored backup
	movesRemade    = 'm' // table, id -> remade
	movesReused    = 'e' // -> the position at which a record last took the id of another
	movesStays     = 'i' // table, id -> lens.Stays
	movesUnlisted  = 'l' // identity, table, id -> the position of a stay for which that list had no room
	movesSummary   = 's' // -> moves
	movesTenures   = 'u' // table, id -> tenures
	movesSteps     = 't' // -> how many unlogged steps the space has taken
)

func (s spaceKeys) movesKey(what byte) key { return append(s.key(kindMoves), what) }

// moves is all that deciding an edit needs in order to know that no move concerns it.
type moves struct {
	leaving  wire.Key // the record that is frozen, if one is
	departed uint64   // the position of the last departure, or 0
}

func (s *moves) append(b []byte) []byte { return wire.AppendUint(s.leaving.Append(b), s.departed) }
func (s *moves) read(r *wire.Reader)    { s.leaving, s.departed = wire.ReadKey(r), r.Uint() }

func (s *state) saveMoves() { s.machine.set(s.movesKey(movesSummary), s.moves.append(nil)) }

// A Move is a subject's request to move a record.
type Move struct {
	From, To string
	Record   wire.Key
	Subject  string
	Quotas   Quotas
}

func (mv *Move) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, mv.From), mv.To), mv.Subject)
	return mv.Quotas.append(mv.Record.Append(b))
}

func (mv *Move) read(r *wire.Reader) {
	mv.From, mv.To, mv.Subject, mv.Record = r.Text(), r.Text(), r.Text(), wire.ReadKey(r)
	mv.Quotas.read(r)
}

// unavailable says why a space can take no command now, if it cannot.
func (m *machine) unavailable(space string) Refusal {
	if m.imported.unfinished {
		return Restoring
	} else if m.bounds.reached(Frozen, space) {
		return Moved
	}
	return NotRefused
}

func (m *machine) beginMove(r *wire.Reader) (Result, error) {
	var mv Move
	mv.read(r)
	read, now := r.Uint(), r.Uint()
	if refusal := m.unavailable(mv.From); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	}
	var l ledger
	s, err := m.state(mv.From, 1)
	if err = cmp.Or(err, m.recall(spaceKeys{m.shard, mv.From}.key(kindLedger), l.read)); err != nil {
		return Result{}, err
	}
	s.seen = s.head
	switch address := s.address(mv.Record); {
	case l.quarantined:
		return Result{Refusal: Quarantined}, s.err
	case s.moves.leaving.ID != "":
		return Result{Refusal: Leaving}, s.err
	case s.Status(mv.Record.Table, mv.Record.ID) != lens.Live || len(s.parentsOf(mv.Record, s.machine.links.Load().binding)) > 0,
		len(address) > 0 && address[len(address)-1] > read:
		return Result{Refusal: Changed}, s.err
	}
	m.logMove(s, &mv, mv.To, now, nil, nil)
	s.moves.leaving = wire.Key{Table: mv.Record.Table, ID: strings.Clone(mv.Record.ID)}
	s.saveMoves()
	m.remember(s.deliveryKey(Writer{}), (&Delivery{Position: s.head, Subject: mv.Subject, Move: &mv}).append(nil))
	return Result{}, s.err
}

// logMove logs one step of a move, as an edit with these ops. Before that it gives a place to each of some positions
// in the other space, as an edit with no ops that has seen so far.
func (m *machine) logMove(s *state, mv *Move, other string, now uint64, old []uint64, ops []lens.Op) {
	var bodies []string
	for _, position := range old {
		bodies = append(bodies, wire.Freeze((&wire.Edit{Seen: position}).Append(nil)))
	}
	bodies = append(bodies, wire.Freeze((&wire.Edit{Seen: s.head, Ops: ops}).Append(nil)))
	m.log(s, &wire.Change{Time: now, Subject: mv.Subject, Version: m.catalog().Head(), Edits: wire.MakeEdits(bodies...), Via: other})
	m.set(s.key(kindName), wire.AppendUint(nil, s.records))
}

// parentsOf returns the records that some links, which are by table, put directly above one.
func (s *state) parentsOf(record wire.Key, links map[schema.Slot][]schema.Link) (parents []wire.Key) {
	for _, link := range links[record.Table] {
		if id := s.Parent(record.Table, record.ID, link.Slot); id != "" && s.has(wire.Key{Table: link.Table, ID: id}) {
			parents = append(parents, wire.Key{Table: link.Table, ID: id})
		}
	}
	return parents
}

// parentsIn returns the parents that an op binds its record to.
func (l *links) parentsIn(op *lens.Op) []wire.Key { return parentsBy(l.binding, op) }

func parentsBy(links map[schema.Slot][]schema.Link, op *lens.Op) (parents []wire.Key) {
	for _, link := range links[op.Table] {
		if id := parentIn(op, link.Slot); id != "" {
			parents = append(parents, wire.Key{Table: link.Table, ID: id})
		}
	}
	return parents
}

// isFrozen reports whether an op would change the record that is leaving, or one below it, or put one there.
// It follows the links of every version, since one that bound the cargo may have been rolled back since that was read.
func (s *state) isFrozen(op *lens.Op) bool {
	links := s.machine.links.Load().above
	found := append(parentsBy(links, op), recordOf(op))
	for i := 0; i < len(found); i++ {
		if found[i] == s.moves.leaving {
			return true
		} else if i == maxAncestors {
			return true // so long a chain of parents costs less to wait for than to follow
		}
		for _, parent := range s.parentsOf(found[i], links) {
			if !slices.Contains(found, parent) {
				found = append(found, parent)
			}
		}
	}
	return false
}

// A load is what a move carries.
type load struct {
	cargo      string // the body of an edit with the records, or "" if they are too large to move
	marks      []mark
	identities numbers // of those records, with 0 for one that has none yet
	items      []itemsRow
	marksAhead bool // other marks have yet to be sent: see marks_ahead.go
}

func (l *load) read(r *wire.Reader) {
	l.marks, l.identities, l.items, l.cargo = wire.ReadList(r, (*mark).read), readNumbers(r), wire.ReadList(r, (*itemsRow).read), r.Rest()
}

// loadOf returns the load of a move of a record and all below it.
func (v *View) loadOf(root wire.Key) load {
	var ops []lens.Op
	var identities numbers
	carried, size, oldest := map[wire.Key]*lens.Carried{}, 0, v.head
	var scratch []byte
	add := func(k wire.Key, record *lens.Record) (fits bool) {
		if carried[k] == nil {
			carried[k], oldest = &lens.Carried{Record: *record}, min(oldest, record.Born/lens.MaxOps)
			ops = append(ops, lens.Op{Kind: lens.Arrive, Table: k.Table, ID: k.ID, Carried: carried[k]})
			scratch = wire.AppendRecord(scratch[:0], record)
			identities = append(identities, v.identityOf(k))
			size += len(k.ID) + len(scratch) + movedCellBytes*len(record.Cells)
		}
		return len(ops) <= lens.MaxOps && size <= maxMoveBytes
	}
	if !add(root, v.Record(root.Table, root.ID).Clone()) {
		return load{}
	}
	// A link that has no index is read once for the whole move, and not once for each parent.
	unindexed := map[schema.Slot]map[string][]string{}
	for i := 0; i < len(ops); i++ {
		for table, link := range v.reader.links.childrenOf(ops[i].Table) {
			if v.reader.links.native[table] == link {
				for id, child := range v.Children(table, link, ops[i].ID) {
					if !add(wire.Key{Table: table, ID: id}, child) {
						return load{}
					}
				}
				continue
			}
			if unindexed[link] == nil {
				unindexed[link] = v.byParent(table, link)
			}
			for _, id := range unindexed[link][ops[i].ID] {
				if !add(wire.Key{Table: table, ID: id}, v.Record(table, id).Clone()) {
					return load{}
				}
			}
		}
	}
	buried := v.bury(ops, carried)
	about := func(table schema.Slot, id string) bool {
		k := wire.Key{Table: table, ID: id}
		return carried[k] != nil || buried[k] != nil
	}
	read, written := lens.Chains{}, lens.Chains{} // each fold began its chains afresh, and a move need not
	for c := range v.ConflictsAbout(max(oldest, 1)-1, about) {
		for _, k := range buried[placeOf(&c).record] { // each takes along the conflict of the delete that hides it
			if own := carried[k]; c.Kind == lens.Deletion && c.Position() == own.Deletion.Position {
				deletion := c
				deletion.Table, deletion.ID = k.Table, k.ID
				own.Conflicts, size = append(own.Conflicts, deletion), size+movedConflictBytes
			}
		}
		if carried[placeOf(&c).record] == nil || c.Kind == lens.Chained && !read.Of(&c).Read(&c) {
			continue
		}
		// An older conflict is from an earlier stay in this space. The record has brought a copy of it back.
		if own := carried[placeOf(&c).record]; c.Position() >= own.Born/lens.MaxOps {
			if c.Kind == lens.Chained {
				c = written.Of(&c).Write(read.Of(&c).Whole(c))
			}
			scratch = wire.AppendConflict(&c, scratch[:0])
			if own.Conflicts, size = append(own.Conflicts, c), size+len(scratch)+movedConflictBytes; size > maxMoveBytes {
				return load{}
			}
		}
	}
	items, bytes := v.cargoItems(ops, maxMoveBytes-size)
	marks, ahead, fit := v.cargoMarks(ops, maxMoveBytes-size-bytes)
	if !fit {
		return load{}
	}
	return load{wire.Freeze((&wire.Edit{Ops: ops}).Append(nil)), marks, identities, items, ahead}
}

// byParent returns the ids of a table's records by the id that each holds in a link slot.
func (v *View) byParent(table, link schema.Slot) map[string][]string {
	children := map[string][]string{}
	for id, record := range v.Scan(table, "") {
		if parent := strings.Clone(record.Text(link)); parent != "" {
			children[parent] = append(children[parent], id)
		}
	}
	return children
}

// An Obstacle is a reason for a space to refuse a record.
type Obstacle uint32

// The obstacles.
const (
	NoObstacle   Obstacle = iota
	IDTaken               // the space has another record with the id of one that would arrive
	StillLeaving          // the same, but perhaps only because the space has yet to finish a move of its own
	TooLarge              // the records are more than one move carries
	OverQuota             // the space is full, or the subject has written its quota for the day
	SetAside              // the space is quarantined
	AlreadyOver           // the space has replied to a later move, so this one has finished
	TooManyItems          // the space has too many records to search them for the ids of the items that would arrive
)

// A Reply is what a space has decided about a move to it.
type Reply struct {
	Obstacle Obstacle
	number   uint64     // the position at which the move began
	root     wire.Key   // the record that it is for
	records  []wire.Key // those that have arrived
	lens.Renumbering
}

func (a *Reply) append(b []byte) []byte {
	b = a.root.Append(wire.AppendUint(wire.AppendUint(b, a.Obstacle), a.number))
	return appendRenumbering(wire.AppendList(b, a.records, (*wire.Key).Append), &a.Renumbering)
}

func (a *Reply) read(r *wire.Reader) {
	a.Obstacle, a.number, a.root = Obstacle(r.Uint32()), r.Uint(), wire.ReadKey(r)
	a.records, a.Renumbering = readKeys(r), readRenumbering(r)
}

func readKeys(r *wire.Reader) []wire.Key {
	return wire.ReadList(r, func(k *wire.Key, r *wire.Reader) { *k = wire.ReadKey(r) })
}

func appendRenumbering(b []byte, n *lens.Renumbering) []byte {
	return numbers(n.Old).append(wire.AppendUint(b, n.Base))
}

func readRenumbering(r *wire.Reader) lens.Renumbering {
	return lens.Renumbering{Base: r.Uint(), Old: readNumbers(r)}
}

// arrivedAt returns the position at which the records of a renumbering arrived.
func arrivedAt(n *lens.Renumbering) uint64 { return n.Base + uint64(len(n.Old)) + 1 }

func (m *machine) arrive(r *wire.Reader) (Result, error) {
	var mv Move
	mv.read(r)
	number, revision, found, now := r.Uint(), r.Uint(), Obstacle(r.Uint32()), r.Uint()
	var carried load
	carried.read(r)
	if refusal := m.unavailable(mv.To); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	} else if m.catalog().Revision() < revision {
		return Result{Refusal: Behind}, nil
	}
	var reply Reply
	k := spaceKeys{m.shard, mv.To}.movesKey(movesReply).rest(mv.From)
	err := m.recall(k, reply.read)
	if err == nil && reply.number < number {
		reply = Reply{Obstacle: found, number: number, root: mv.Record}
		err = m.takeRecords(&mv, &carried, now, &reply)
		m.remember(k, reply.append(nil))
	} else if reply.number > number || reply.root != mv.Record {
		reply = Reply{Obstacle: AlreadyOver}
	}
	return Result{Reply: wire.Freeze(reply.append(nil))}, err
}

// takeRecords logs and indexes the records of a move, unless there is an obstacle. It fills in the reply.
func (m *machine) takeRecords(mv *Move, carried *load, now uint64, reply *Reply) error {
	cargo, marks, identities := carried.cargo, carried.marks, carried.identities
	var edit wire.Edit
	var l ledger
	s, err := m.state(mv.To, 1)
	if err != nil {
		return err
	}
	standing, err := m.standingOf(mv.Subject, now)
	if err = errors.Join(err, m.recall(s.key(kindLedger), l.read)); err != nil {
		return err
	}
	s.seen = s.head
	s.hear(mv.From, reply.number)
	switch {
	case reply.Obstacle != NoObstacle:
	case cargo == "" || edit.Decode(cargo) != nil || len(identities) != len(edit.Ops):
		reply.Obstacle = TooLarge
	case l.quarantined:
		reply.Obstacle = SetAside
	case mv.Quotas.Subject != 0 && standing.written >= mv.Quotas.Subject:
		reply.Obstacle = OverQuota
	case slices.ContainsFunc(edit.Ops, func(op lens.Op) bool { return s.Status(op.Table, op.ID) != lens.Missing }):
		if reply.Obstacle = IDTaken; s.moves.leaving.ID != "" {
			reply.Obstacle = StillLeaving
		}
	}
	if reply.Obstacle != NoObstacle {
		return s.err
	}
	if erased := m.catalog().Erased(); len(erased) > 0 { // the other space may have yet to erase them
		newRedaction(m.catalog(), Erasure{Slots: erased}).work(&edit.Ops, 0)
	}
	reply.Renumbering = m.translator.Load().Renumber(edit.Ops, mv.From, mv.To, s.head)
	for i := range edit.Ops {
		record := recordOf(&edit.Ops[i])
		s.beginTenure(record, cmp.Or(identities[i], firstIdentity(mv.From, reply.number, record)))
		s.index(record, &edit.Ops[i].Carried.Record)
		s.takeRefusals(edit.Ops[i].Carried.Conflicts)
		s.addGuest(mv.From, record, reply.number)
		s.forgetNamesake(record)
		s.forgetExcerpt(rulesKey(record), arrivedAt(&reply.Renumbering))
		reply.records = append(reply.records, record)
	}
	s.takeMarks(marks, mv.From, &departure{to: mv.To, began: reply.number, Renumbering: reply.Renumbering})
	bytes := uint64(runBytes + len(cargo) + s.takeItems(carried.items, &reply.Renumbering) + len(edit.Ops)*opBytes + len(marks)*movedMarkBytes)
	if s.head == 0 {
		standing.written += spaceBytes
	}
	l.written, standing.written = l.written+bytes, standing.written+bytes
	m.remember(s.key(kindLedger), l.append(nil))
	m.setStanding(mv.Subject, &standing)
	m.logMove(s, mv, mv.From, now, reply.Old, edit.Ops)
	s.weigh()
	return s.err
}

// index adds a record that has arrived to the index.
func (s *state) index(k wire.Key, record *lens.Record) {
	links, x := s.machine.links.Load(), indexed{deletedAt: record.Deletion.Position}
	for _, link := range links.above[k.Table] {
		s.parents.set(hashID(link.Slot, k.ID), record.Text(link.Slot))
	}
	if native := links.native[k.Table]; native != 0 {
		x.parent = record.Text(native)
	}
	if record.Deleted {
		s.machine.set(s.key(kindDeleted).number(x.deletedAt).record(k), nil)
	}
	s.setStatus(hashID(k.Table, k.ID), record.Deleted)
	s.putIndexed(k, x, "")
	s.records++
}

// unindex takes records that have left out of the index. All must be committed both before this and after.
func (s *state) unindex(records []wire.Key) {
	s.machine.writeBack() // since this state may have changed the records
	var found map[wire.Key]indexed
	s.err = cmp.Or(s.err, s.machine.readSpace(s.name, func(r *Reader) error {
		found = r.lookUpAll(s.spaceKeys, records)
		return nil
	}))
	for _, k := range records {
		if x, ok := found[k]; ok {
			s.dropRecord(k, x)
			delete(found, k)
		}
	}
}

func (s *state) dropRecord(k wire.Key, x indexed) {
	links := s.machine.links.Load()
	if x.deletedAt != 0 {
		s.machine.delete(s.key(kindDeleted).number(x.deletedAt).record(k))
	}
	for _, link := range links.above[k.Table] {
		s.parents.delete(hashID(link.Slot, k.ID))
	}
	s.statuses.delete(hashID(k.Table, k.ID))
	s.dropIndexed(k, x.parent)
	s.machine.forget(s.excerptKey(rulesKey(k)))
	s.forgetItems(k)
	s.setGivenBy(k, nil)
	s.records--
}

// finishMove ends a move as its reply says.
func (m *machine) finishMove(s *state, mv *Move, reply *Reply, now uint64) {
	if s.moves.leaving = (wire.Key{}); reply.Obstacle == NoObstacle {
		s.moves.departed = s.head + 1
		var purges []lens.Op
		s.endStays(reply.records)
		s.unindex(reply.records)
		for _, record := range reply.records {
			s.addAddress(record, s.moves.departed, mv.To)
			s.endTenure(record, reply.number)
			purges = append(purges, lens.Op{Kind: lens.Purge, Table: record.Table, ID: record.ID})
		}
		m.remember(s.departureKey(s.moves.departed), (&departure{mv.To, reply.number, mv.Record, reply.Renumbering}).append(nil))
		m.logMove(s, mv, mv.To, now, nil, purges)
		s.hear(mv.To, arrivedAt(&reply.Renumbering))
		s.weigh()
	}
	s.saveMoves()
}

// A Departure is the last time that a record left a space. It is zero if the space knows of none.
type Departure struct {
	To            string
	Left, Arrived uint64 // the positions in the two spaces
}

// Departure returns the last departure of a record, whether or not it has come back since.
func (v *View) Departure(record wire.Key) Departure {
	var address numbers
	if !v.reader.decode(v.addressKey(record), address.read) {
		return Departure{}
	}
	return v.departureAt(address[len(address)-1])
}

func (v *View) departureAt(position uint64) Departure {
	var went departure
	if !v.reader.decode(v.departureKey(position), went.read) {
		return Departure{}
	}
	return Departure{went.to, position, arrivedAt(&went.Renumbering)}
}
