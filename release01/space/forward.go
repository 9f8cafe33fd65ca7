package space

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that Ana edits a job offline, and that the job moves to another crew's space before her edit arrives. Her
// space still numbers and logs the edit, but puts each op on that job into a [Delivery]. The space that now has the
// job decides those ops as it would any edit of hers. way.go finds that space. If the job leaves it too before the
// edit gets there, that space forwards the edit in turn.
//
// Each time that a record leaves a space is called a departure. An op follows the first departure of its record that
// its author had not seen. It does so even if the record has come back, since each move renumbers what the author had
// seen (see [lens.Renumbering]).
//
// A delivery is divided into parcels of consecutive edits, which are decided one after another. Until the last has
// been decided, the space applies none of that writer's later edits. So the writer's edits stay in order (P5), and a
// verdict means that the edit has been decided where the record now is.

// maxParcels is how many parcels a delivery has before it takes no further edit. A carrier that fails starts again
// from the first, so a delivery must be short enough to finish.
const maxParcels = 16

// An edit grows on its way, since each move can lengthen the positions that it gives (see [lens.Translator.Reorder]).
// So that every command about a delivery fits in a proposal, a delivery takes no further edit once it has maxParcelBytes,
// a way ends once its edits have maxForwardedBytes, and a single edit that has outgrown that is rejected and kept.
const (
	maxParcelBytes    = wire.MaxEditBytes
	maxForwardedBytes = 3 * wire.MaxEditBytes
	overgrownReason   = "the edit has grown too large, by following its records through so many moves"
)

// maxAddresses is how many of a record's departures from one space are remembered. An edit from before those
// follows the oldest, and is taken to have seen none of the record's cells.
const maxAddresses = 64

// A departure is where the records of one move went.
type departure struct {
	to    string
	began uint64   // the position at which the move began
	root  wire.Key // the record that was moved; the others were below it
	lens.Renumbering
}

func (d *departure) append(b []byte) []byte {
	return appendRenumbering(d.root.Append(wire.AppendUint(wire.AppendString(b, d.to), d.began)), &d.Renumbering)
}
func (d *departure) read(r *wire.Reader) {
	d.to, d.began, d.root, d.Renumbering = r.Text(), r.Uint(), wire.ReadKey(r), readRenumbering(r)
}

// renumber makes an op of the space that the records left into one of the space that they went to.
func (d *departure) renumber(t *lens.Translator, from string, op *lens.Op) {
	for i := range op.Sets {
		t.Reorder(&op.Sets[i], &d.Renumbering)
	}
	isReordered := op.KeptReordered()
	if op.Follows = op.Follows.Retag(from, d.to); op.Repeats() != 0 {
		op.SetRepeats(d.ticket(from, op.Repeats()))
	}
	if isReordered {
		op.KeepReordered()
	}
}

func (n *numbers) read(r *wire.Reader) {
	if *n = readNumbers(r); len(*n) == 0 {
		r.Fail()
	}
}

func rulesKey(k wire.Key) rules.Key { return rules.Key(k) }

func (s spaceKeys) addressKey(record wire.Key) key { return s.movesKey(movesAddress).record(record) }
func (s spaceKeys) departureKey(position uint64) key {
	return s.movesKey(movesDeparture).number(position)
}

// address returns the positions at which a record has left the space, in order.
func (s *state) address(record wire.Key) (departures numbers) {
	s.err = cmp.Or(s.err, s.machine.recall(s.addressKey(record), departures.read))
	return departures
}

// goneKey is the row that leads an erasure back to this space, long after the record's address has expired.
func (s spaceKeys) goneKey(to string, record wire.Key) key {
	return s.movesKey(movesGone).text(to).record(record)
}

func (s *state) addAddress(record wire.Key, departure uint64, to string) {
	s.raise(s.goneKey(to, record), departure)
	address := s.address(record)
	if i, found := slices.BinarySearch(address, departure); !found {
		address = slices.Insert(address, i, departure)
		s.machine.remember(s.addressKey(record), address[max(len(address)-maxAddresses, 0):].append(nil))
		s.machine.set(s.departureKey(departure).record(record), nil)
	}
}

// expireAddresses forgets the departures from before the horizon, and reports whether none is left.
func (e *expiry) expireAddresses() bool {
	prefix := e.movesKey(movesDeparture)
	for k := range e.reader.scan(prefix, nil) {
		position := k[:len(prefix)+8].lastNumber()
		if position > e.horizon {
			break
		} else if e.room--; e.room < 0 {
			return false
		}
		if e.machine.forget(k); len(k) == len(prefix)+8 {
			continue
		}
		record := k.recordKey(len(prefix) + 8)
		if rest := slices.DeleteFunc(e.space.address(record), func(p uint64) bool { return p <= e.horizon }); len(rest) > 0 {
			e.machine.remember(e.addressKey(record), rest.append(nil))
		} else {
			e.machine.forget(e.addressKey(record))
			e.machine.delete(e.originKey(record))
			if _, here := e.reader.lookUp(e.spaceKeys, record); !here || e.purged(record) {
				e.forgetGuest(record)
			}
		}
	}
	e.reader.fail(e.space.err)
	return true
}

// A writer can lie about what it had seen. So somebody who joins a crew after a job has left it could write to that
// job, in a space to which they have no right. To prevent that, a space notes when it first meets each subject that may
// write to it, and forwards only through later departures.

func (m *machine) meet(r *wire.Reader) (Result, error) {
	var who Move
	who.read(r)
	standing, err := m.standingOf(who.Subject, r.Uint())
	if refusal := m.unavailable(who.From); cmp.Or(err, r.Done()) != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, cmp.Or(err, r.Done())
	}
	if who.Quotas.Subject != 0 && standing.written >= who.Quotas.Subject {
		return Result{Refusal: Spent}, nil
	}
	s, err := m.state(who.From, 0)
	if err != nil {
		return Result{}, err
	}
	if standing.written += runBytes; s.head == 0 {
		standing.written += spaceBytes
	}
	s.meet(who.Subject)
	m.setStanding(who.Subject, &standing)
	return Result{}, s.err
}

// meet returns the head of the log when the space first met a subject, which may be now.
func (s *state) meet(subject string) (since uint64) {
	if subject == "" { // the cluster has no auth
		return 0
	}
	k, since := s.movesKey(movesKnown).rest(subject), s.head
	s.err = cmp.Or(s.err, s.machine.recall(k, func(r *wire.Reader) { since = r.Uint() }))
	s.machine.remember(k, wire.AppendUint(nil, since))
	return since
}

// Forwarded says where the edits of a batch have come from.
type Forwarded struct {
	Via      string // the space to which their author sent them
	From     string // the space that has passed them on, and
	Position uint64 // where they end in its log
	// Path stands for their launch, and the departure by which each space that logged them passed them on. It takes the launch's place
	// in the new space's count of which numbers it has decided.
	Path uint64
	// Pin is From's count of unlogged steps when it fixed where the edits go: see [state.step].
	Pin  uint64
	Came passage
}

// A passage is a move, as the space in which it ended needs to know it.
type passage struct {
	from  string
	began uint64 // in the log of from
	known uint64 // the last position there at which a move can have begun that is none of the edits' business
	base  uint64 // of its renumbering
}

// passage returns the departure as a passage from a space. In the first space of their way, edits have no claim on what
// left before it met their subject. In any other, they have none on what left before their records came.
func (d *departure) passage(from string, known uint64) passage {
	return passage{from, d.began, min(known, d.began-1), d.Base}
}

func (p *passage) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendString(b, p.from), p.began), p.known), p.base)
}

func (p *passage) read(r *wire.Reader) {
	p.from, p.began, p.known, p.base = r.Text(), r.Uint(), r.Uint(), r.Uint()
}

func (f *Forwarded) append(b []byte) []byte {
	if b = wire.AppendString(b, f.Via); f.Via == "" {
		return b
	}
	return f.Came.append(wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendString(b, f.From), f.Position), f.Path), f.Pin))
}

func (f *Forwarded) read(r *wire.Reader) {
	if f.Via = r.Text(); f.Via != "" {
		f.From, f.Position, f.Path, f.Pin = r.Text(), r.Uint(), r.Uint(), r.Uint()
		f.Came.read(r)
	}
}

// WriterOf returns the writer whose numbers a run of the batch uses up.
func (b *Batch) WriterOf(run *Run) Writer {
	return Writer{b.Subject, b.Author, cmp.Or(b.Path, run.Launch)}
}

// loggedSeq returns the number under which the space logs one of the run's edits.
func (d *decision) loggedSeq(seq uint64) uint64 {
	if d.of.Via == "" {
		return seq
	}
	return lens.Retag(d.run.Launch, seq, d.of.Via, d.run.Space)
}

// A forwarding is what one run sends after records that have left.
type forwarding struct {
	known   uint64   // when the space met the run's subject
	parcels []parcel // in the order of their edits
	parts   numbers  // each forwarded edit's number, once for each space that decides a part of it, this one included
	bytes   int      // of the parcels' bodies
	// departures are those that have been looked up, by position.
	departures map[uint64]*departure

	// The ops of the edit just decoded that do not stay, and the departure that each follows.
	away   []lens.Op
	awayBy []uint64
	// joined has, for a departure whose ops go in the parcel of another, that one: see items_away.go.
	joined map[uint64]uint64
	// parted has its moves of items whose two writes take different ways, and brought those that go on: see items_brought.go.
	parted  []lens.ItemMove
	brought []brought
}

// A parcel is the parts of consecutive edits that follow one departure.
type parcel struct {
	position uint64
	seq      uint64 // of the first
	bodies   []string
	brought  []brought
}

// awaitsDelivery reports whether the run's writer has edits on their way to another space.
func (d *decision) awaitsDelivery() (found bool, err error) {
	err = d.recall(d.space.deliveryKey(d.writer), func(r *wire.Reader) { found = r.Rest() != "" })
	return found, err
}

// isDelivering is awaitsDelivery for a writer that would otherwise be forgotten.
func (e *expiry) isDelivering(w Writer) bool {
	_, found := e.reader.get(e.deliveryKey(w))
	return found
}

// isLate reports whether the run's edits have followed their records here from another space.
func (d *decision) isLate() bool { return d.came.from != "" }

func (d *decision) beginForwarding() *forwarding {
	if d.forwarding == nil {
		d.forwarding = &forwarding{departures: map[uint64]*departure{}}
		if !d.isLate() && !d.caller.Admin {
			d.forwarding.known = d.space.meet(d.writer.Subject)
		}
	}
	return d.forwarding
}

// divert takes the ops that must follow their records out of the edit just decoded. It returns a refusal
// if the edit must wait.
func (d *decision) divert() Refusal {
	s := d.space
	if s.moves == (moves{}) {
		return NotRefused
	}
	f, stay := d.beginForwarding(), d.edit.Ops[:0]
	if len(f.parcels) >= maxParcels || f.bytes >= maxParcelBytes {
		return Forwarding
	}
	var created map[wire.Key]uint64
	for _, op := range d.edit.Ops {
		record := recordOf(&op)
		route, ok := created[record]
		if !ok {
			route = d.route(&op, created)
		}
		if route == 0 && d.caller.Claims == "" && f.known > 0 && d.missedDeparture(&op) {
			return Unclaimed // an admin need not be known
		}
		if route != 0 && d.departureAt(route).to == "" {
			route = 0
		}
		if op.Kind == lens.Create && len(d.edit.Ops) > 1 {
			if created == nil {
				created = map[wire.Key]uint64{}
			}
			created[record] = route
		}
		switch {
		case route == 0 && f.hasParcels(): // it must not overtake them
			return Forwarding
		case route == 0 && s.moves.leaving.ID != "" && s.isFrozen(&op):
			return Leaving
		case route == 0:
			stay = append(stay, op)
		case d.caller.Claims == "": // the new space may need them, when nobody is there to ask
			return Unclaimed
		default:
			f.away, f.awayBy = append(f.away, op), append(f.awayBy, route)
		}
	}
	d.edit.Ops = stay
	return NotRefused
}

// route returns the position of the departure that an op follows, or 0 if it stays. A new record goes with its
// parent, which an earlier op of the edit may have created.
func (d *decision) route(op *lens.Op, created map[wire.Key]uint64) uint64 {
	route := d.routeOf(recordOf(op), op.Kind != lens.Create)
	if route != 0 || op.Kind != lens.Create || d.space.Status(op.Table, op.ID) != lens.Missing {
		return route
	}
	for _, parent := range d.links.Load().parentsIn(op) {
		route, isNew := created[parent]
		if !isNew {
			route = d.routeOf(parent, true)
		}
		if route != 0 {
			return route
		}
	}
	return 0
}

// routeOf returns the departure of a record that the edit just decoded follows. needed says that the edit
// would be rejected without the record.
func (d *decision) routeOf(record wire.Key, needed bool) uint64 {
	s, seen, direct := d.space, d.reached(record), !d.isLate()
	if s.moves.departed == 0 {
		return 0
	} else if seen == 0 && d.again != nil {
		seen = d.again.Position // it is for the record that had the id then
	}
	status := s.Status(record.Table, record.ID)
	here := status == lens.Live || status == lens.Deleted
	if here && (seen >= s.moves.departed || seen == 0 && direct) {
		return 0
	}
	address := s.address(record)
	first := func(after uint64) int { i, _ := slices.BinarySearch(address, after+1); return i }
	address = address[first(d.forwarding.known):]
	switch i := first(seen); {
	case len(address) == 0:
		return 0
	case direct && (seen == 0 || i == len(address)) && s.isErased(record):
		return 0 // it may be for another record that has had the id here since
	case direct && (seen == 0 || i == len(address) && !here && needed):
		// An author who had seen nothing needs no renumbering, and one who had heard of it all is only a little late.
		return address[len(address)-1]
	case i < len(address):
		return address[i]
	}
	return 0
}

// orphans says why the edit just diverted is rejected, if it would give a record to a parent that a move has put in another
// space. Either of the two may be the one that moved. Applied, it would take the record from one parent and give it to none.
func (d *decision) orphans(version *schema.Version) (reason string) {
	s := d.space
	if s.moves.departed == 0 && !d.isLate() {
		return ""
	}
	created := map[wire.Key]bool{}
	for i := range d.edit.Ops {
		if op := &d.edit.Ops[i]; op.Kind == lens.Create {
			created[recordOf(op)] = true
		}
	}
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		table := version.TableBySlot(op.Table)
		for j := 0; table != nil && j < len(table.Refs); j++ { // [lens.Decide] sees to it that the parent of a link exists
			ref := table.Refs[j]
			parent := wire.Key{Table: ref.Table, ID: parentIn(op, ref.Slot)}
			if !ref.Cascade || parent.ID == "" || created[parent] || s.Status(parent.Table, parent.ID) != lens.Missing ||
				version.TableBySlot(ref.Table).Source != nil { // an entity is implied wherever a record refers to it
				continue
			}
			exists := s.has(recordOf(op))
			if exists && s.Parent(op.Table, op.ID, ref.Slot) == parent.ID {
				continue
			}
			// A new child of two parents goes with one of them, as it would have if it had come before the move.
			if exists && d.isLate() && !d.keepsItsPlace(table, op, ref) || d.hasLeft(parent) {
				return fmt.Sprintf("%s %.60q cannot belong to %.60q, since a move has left them in different spaces", table.Name, op.ID, parent.ID)
			}
		}
	}
	return ""
}

const ownEditReason = "send the ops on records that have moved in an edit of their own: "

// keepsFetched reports whether an op that stays may hold an array that was fetched from the space to which its record had gone.
// It does if another record has since taken the id here.
func (d *decision) keepsFetched() bool {
	writesArray := func(set lens.Set) bool { def := d.catalog().Slot(set.Slot); return def != nil && def.Type.Keyed }
	return slices.ContainsFunc(d.edit.Ops, func(op lens.Op) bool {
		return slices.ContainsFunc(op.Sets, writesArray) && len(d.space.address(recordOf(&op))) > 0
	})
}

// keepsItsPlace reports whether an op that changes a reference takes its record from no parent that is here, and leaves
// it with one that is. The move would have brought it here even if the op had come first.
func (d *decision) keepsItsPlace(table *schema.Table, op *lens.Op, changed schema.Ref) bool {
	s := d.space
	return !s.has(wire.Key{Table: changed.Table, ID: s.Parent(op.Table, op.ID, changed.Slot)}) &&
		slices.ContainsFunc(table.Parents(), func(link schema.Link) bool {
			id := parentIn(op, link.Slot)
			if !slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return set.Slot == link.Slot }) {
				id = s.Parent(op.Table, op.ID, link.Slot)
			}
			return s.has(wire.Key{Table: link.Table, ID: id})
		})
}

// hasLeft reports whether a record that is not here has moved away, or is being created elsewhere by the edit just diverted.
func (d *decision) hasLeft(record wire.Key) bool {
	all := d.space.tenuresOf(record)
	return len(all) > 0 && all.present() == nil && !all[len(all)-1].died || len(d.space.address(record)) > 0 ||
		d.forwarding.diverted() && slices.ContainsFunc(d.forwarding.away, func(op lens.Op) bool { return recordOf(&op) == record })
}

// missedDeparture reports whether an op would have followed a departure, had the space known its subject by then.
func (d *decision) missedDeparture(op *lens.Op) bool {
	known := d.forwarding.known
	defer func() { d.forwarding.known = known }()
	d.forwarding.known = 0
	return d.route(op, nil) != 0
}

// departureAt returns the departure at a position, which is zero if the space has forgotten it.
func (d *decision) departureAt(position uint64) *departure {
	known := d.forwarding.departures
	if known[position] == nil {
		known[position] = new(departure)
		d.space.err = cmp.Or(d.space.err, d.recall(d.space.departureKey(position), known[position].read))
	}
	return known[position]
}

// parcelFor returns the parcel in which an edit follows a departure.
func (f *forwarding) parcelFor(position, seq uint64) *parcel {
	if n := len(f.parcels); n == 0 || f.parcels[n-1].position != position {
		f.parcels = append(f.parcels, parcel{position: position, seq: seq})
	}
	return &f.parcels[len(f.parcels)-1]
}

// pathOf returns the path of the run's edits that follow a departure.
func (d *decision) pathOf(position uint64) uint64 {
	return 1 + xxh3.Hash(key(d.run.Space).number(position).number(d.writer.Launch))%(value.MaxSafeInt-1)
}

func (f *forwarding) hasParcels() bool { return f != nil && len(f.parcels) > 0 }

// diverted reports whether some ops of the edit just decoded do not stay.
func (f *forwarding) diverted() bool { return f != nil && len(f.away) > 0 }

// routes returns the departure that the ops on each record follow, for those that do not stay.
func (f *forwarding) routes() map[wire.Key]uint64 {
	if !f.diverted() {
		return nil
	}
	routes := map[wire.Key]uint64{}
	for i := range f.away {
		routes[recordOf(&f.away[i])] = f.awayBy[i]
	}
	return routes
}

// nextEdit forgets the ops of the last edit.
func (f *forwarding) nextEdit() {
	if f != nil {
		f.away, f.awayBy, f.joined, f.parted, f.brought = f.away[:0], f.awayBy[:0], nil, nil, nil
	}
}

// forward puts the diverted ops of an edit that has not been rejected into their parcels. It returns the ops to
// log: one that holds the place of each of those, and then those that were applied here.
func (d *decision) forward(seq uint64, applied []lens.Op) (logged []lens.Op) {
	f := d.forwarding
	if !f.diverted() {
		return applied
	}
	parts := map[uint64][]lens.Op{}
	for i, op := range f.away {
		route, record := f.awayBy[i], recordOf(&op)
		went := d.departureAt(route)
		if ticket := d.ticketOf(&op); ticket != 0 { // a held edit has no ticket of its own
			op.SetRepeats(ticket)
		}
		if lens.MayBeReordered(&op, d.edit.Seen, d.run.Launch) {
			op.KeepReordered()
		}
		if went.renumber(d.translator.Load(), d.run.Space, &op); op.Kind == lens.Create {
			d.space.addAddress(record, route, went.to)
			d.noteForwardedCreate(&op, route)
		}
		if !d.space.aging.erased { // otherwise see [decision.finishErased]
			finding(d.space.mayHaveFile).mentionsIn(f.away[i:i+1], route, d.space.keepMention) // its device uploads its files here
		}
		route = cmp.Or(f.joined[route], route)
		parts[route] = append(parts[route], op)
		logged = append(logged, lens.Op{Kind: lens.Forward, Table: op.Table, ID: op.ID})
	}
	for _, route := range slices.Sorted(maps.Keys(parts)) {
		p, went := f.parcelFor(route, seq), d.departureAt(route)
		seen := went.Base // if its author had heard of the departure, its copy of the space had none of the cells
		if d.edit.Reached() < route {
			seen = went.Position(d.edit.Seen)
		}
		body := (&wire.Edit{Seen: seen, Time: d.edit.Time, Ops: parts[route]}).Append(nil)
		p.bodies, f.parts, f.bytes = append(p.bodies, wire.Freeze(body)), append(f.parts, seq), f.bytes+len(body)
		for _, b := range f.brought {
			if cmp.Or(f.joined[b.route], b.route) == route {
				p.brought, f.bytes = append(p.brought, b), f.bytes+len(b.append(nil))
			}
		}
	}
	if len(applied) > 0 {
		f.parts = append(f.parts, seq)
	}
	return append(logged, applied...)
}

// dispatch stores the run's parcels as a delivery, and reports whether there were any.
func (d *decision) dispatch() bool {
	if !d.forwarding.hasParcels() {
		return false
	}
	delivery := Delivery{Position: d.space.head, Subject: d.of.Subject, parts: d.forwarding.parts}
	for _, p := range d.forwarding.parcels {
		went := d.departureAt(p.position)
		delivery.Batches = append(delivery.Batches, Batch{
			Subject: d.of.Subject, Author: d.of.Author, Time: d.time, Heavy: d.of.Heavy, Quotas: d.of.Quotas, Writer: d.caller,
			OnlyNew: d.of.OnlyNew, Brought: p.brought,
			Forwarded: Forwarded{
				Via: cmp.Or(d.of.Via, d.run.Space), From: d.run.Space, Position: d.space.head, Path: d.pathOf(p.position),
				Came: went.passage(d.run.Space, max(d.forwarding.known, d.came.base)),
			},
			Runs: []Run{{Space: went.to, Launch: d.run.Launch, Seq: p.seq, Version: d.run.Version, Edits: wire.MakeEdits(p.bodies...)}},
		})
	}
	delivery.lastSeq = d.progress.decided
	d.remember(d.space.deliveryKey(d.writer), delivery.append(nil))
	return true
}

// A forwardedEdit is what has become of the parts of one edit of a delivery.
type forwardedEdit struct {
	open    int            // how many of its parts are not known to have been rejected whole
	verdict wire.Rejection // it has no code unless a part was rejected
}

// reject takes in the rejection of the part that has some ops.
func (e *forwardedEdit) reject(j *wire.Rejection, ops []lens.Op) {
	parts := j.Parts
	if j.Code != lens.PartlyApplied {
		e.open--
		for i := range ops {
			parts = append(parts, wire.RejectedPart{Key: recordOf(&ops[i]), Code: j.Code})
		}
		slices.SortFunc(parts, func(a, b wire.RejectedPart) int { return a.Compare(b.Key) })
	}
	if e.verdict.Code != lens.RecordErased { // that is what makes a device drop the values
		e.verdict.Code, e.verdict.Reason = j.Code, strings.TrimPrefix(j.Reason, partlyApplied)
	}
	e.verdict.Parts, e.verdict.Taken = append(e.verdict.Parts, slices.Compact(parts)...), append(e.verdict.Taken, j.Taken...)
}

const partlyApplied = "only part of the edit was applied, and the rest was rejected: "

// finishForwarding gives its verdict to each edit of a delivery of which a part has been rejected. It has the rejections
// of each batch.
func (m *machine) finishForwarding(s *state, w Writer, delivery *Delivery, rejections [][]wire.Rejection) {
	b, first := &delivery.Batches[0], delivery.parts[0]
	d := decision{
		machine: m, space: s, writer: w, time: b.Time, run: &Run{Space: s.name, Version: b.Runs[0].Version}, of: b, standing: new(standing),
		firstSeq: first, firstPosition: delivery.Position - (delivery.lastSeq - first),
	}
	edits := map[uint64]*forwardedEdit{}
	for _, seq := range delivery.parts {
		if edits[seq] == nil {
			edits[seq] = &forwardedEdit{verdict: wire.Rejection{Seq: seq, Count: 1}}
		}
		edits[seq].open++
	}
	for i, batch := range delivery.Batches {
		run, rejected := &batch.Runs[0], wire.Rejections(rejections[i])
		for j, body := range run.Edits.All {
			var part wire.Edit
			_ = part.Decode(body) // it was encoded here
			seq := run.Seq + uint64(j)
			verdict := rejected.Seek(seq)
			if s.aging.erased {
				d.finishErased(body, batch.Path, verdict)
			}
			if verdict != nil && edits[seq] != nil {
				edits[seq].reject(verdict, part.Ops)
			} else if run.Launch != RetryLaunch {
				d.noteReplaced(part.Ops, 0, 0, markLate) // for an edit that was held here after its record had left
			}
		}
	}
	var last *wire.Rejection
	for _, seq := range slices.Sorted(maps.Keys(edits)) {
		e := edits[seq]
		if e.verdict.Code == "" {
			continue
		} else if last = &e.verdict; e.open == 0 {
			e.verdict.Parts = nil
		} else {
			e.verdict.Code, e.verdict.Reason = lens.PartlyApplied, partlyApplied+e.verdict.Reason
		}
		d.keepRejections([]wire.Rejection{e.verdict})
	}
	m.finishAgain(s, delivery.Position, last)
}
