package space

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// A Delivery is work that a space has logged, and that another space has to decide: a move, or the forwarded edits of
// one run. It stays in the space until a command finishes it. Package routing takes it to the other space, which
// decides it once however often it is brought.
type Delivery struct {
	Position uint64 // the last that it took in the log, which tells it from its writer's other deliveries
	Subject  string // who pays for it
	// It has one of these.
	Move    *Move
	Batches []Batch // each for one space, and to be decided in this order
	// Trails are for the spaces that the batches skip.
	Trails []Trail

	parts   numbers // see forwarding
	lastSeq uint64  // the number of the edit at Position

	// The rest is not stored. It comes from the read, and from the other spaces' answers.
	Name     DeliveryName
	Revision uint64 // of the catalog that it needs
	load
	heard      news
	rejections [][]wire.Rejection // for each batch
}

func (d *Delivery) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendUint(b, d.Position), d.Subject)
	if b = wire.AppendBool(b, d.Move != nil); d.Move != nil {
		b = d.Move.append(b)
	}
	b = wire.AppendUint(d.parts.append(wire.AppendList(b, d.Trails, (*Trail).append)), d.lastSeq)
	return wire.AppendList(b, d.Batches, func(batch *Batch, b []byte) []byte { return wire.AppendString(b, wire.Freeze(batch.Command()[1:])) })
}

func (d *Delivery) read(r *wire.Reader) {
	if d.Position, d.Subject = r.Uint(), r.Text(); r.Bool() {
		d.Move = new(Move)
		d.Move.read(r)
	}
	d.Trails, d.parts, d.lastSeq = wire.ReadList(r, (*Trail).read), readNumbers(r), r.Uint()
	d.Batches = wire.ReadList(r, func(batch *Batch, r *wire.Reader) {
		if decode(r.Text(), batch.read) != nil || batch.Via == "" || len(d.parts) == 0 {
			r.Fail()
		}
	})
	if (d.Move == nil) == (d.Batches == nil) {
		r.Fail()
	}
}

// A DeliveryName names the delivery of one writer to one space.
type DeliveryName struct {
	Space  string
	Writer string // as in a key
}

// DeliveryOf returns the name of a writer's delivery. That of the zero writer is the space's move.
func DeliveryOf(space string, w Writer) DeliveryName {
	return DeliveryName{space, string(key(nil).writer(w))}
}

func (s spaceKeys) deliveryKey(w Writer) key { return s.key(kindDelivery).writer(w) }

// A DeliveryQuestion asks for a delivery.
type DeliveryQuestion struct {
	Space  string
	Writer []byte // since it need not be text
	PaidFor
}

// Question asks for the delivery of this name.
func (n DeliveryName) Question(payer string) DeliveryQuestion {
	return DeliveryQuestion{n.Space, []byte(n.Writer), PaidFor{payer}}
}

// ErrEarly says that a replica has taken up a catalog, and has yet to commit the commands that came with it. Ask again.
var ErrEarly = errors.New("the replica is taking up a new catalog")

// ReadDelivery reads a delivery, with the records that it carries, for [DecodeDelivery].
var ReadDelivery = Read[DeliveryQuestion, Verbatim]{Name: "delivery", Run: func(r *Reader, q DeliveryQuestion) (Verbatim, error) {
	r.essential = true // edits wait for it
	var d Delivery
	v := r.Space(q.Space)
	if !r.decode(v.key(kindDelivery).rest(string(q.Writer)), d.read) {
		return Verbatim{}, nil
	} else if err := r.machine.held(); err != nil {
		return Verbatim{}, err
	} else if _, committed := r.get(shardKey(r.shard, kindCatalog).number(r.translator.Catalog().Revision())); !committed {
		// A new link could bind a record to the cargo, whose last edit came just before the catalog and does not show yet.
		return Verbatim{}, ErrEarly
	}
	answer := wire.AppendUint(d.append(nil), r.translator.Catalog().Revision())
	if d.Move != nil {
		l := v.loadOf(d.Move.Record)
		answer = l.append(wire.AppendBool(answer, l.marksAhead))
	}
	return Verbatim{Bytes: answer}, nil
}}

// DecodeDelivery decodes an answer of [ReadDelivery]. It returns nil if there is no such delivery.
func DecodeDelivery(name DeliveryName, answer Verbatim) (*Delivery, error) {
	if len(answer.Bytes) == 0 {
		return nil, nil
	}
	d, r := &Delivery{Name: name, heard: news{}}, wire.NewReader(wire.Freeze(answer.Bytes))
	d.read(&r)
	for i := range d.Trails {
		d.Trails[i].origin = name.Space
	}
	if d.Revision, d.rejections = r.Uint(), make([][]wire.Rejection, len(d.Batches)); d.Move != nil {
		d.marksAhead = r.Bool()
		d.load.read(&r)
	}
	return d, r.Done()
}

// Records returns how many records a move carries.
func (d *Delivery) Records() int {
	r := wire.NewReader(d.cargo)
	_, _, count := r.Uint(), r.Uint(), r.Count()
	return count
}

// Decided notes the outcome of the batch with this index.
func (d *Delivery) Decided(batch int, outcome wire.Outcome) {
	run := &d.Batches[batch].Runs[0]
	d.heard.note(run.Space, outcome.Through)
	for _, j := range outcome.Rejections {
		if !strings.HasSuffix(j.Reason, keptElsewhere) {
			j.Reason += " (the record has moved to " + run.Space + keptElsewhere
		}
		d.rejections[batch] = append(d.rejections[batch], j)
	}
}

const keptElsewhere = ", which keeps this edit)"

// DecodeReply decodes the reply in the result of [Delivery.Arrive].
func DecodeReply(result Result) (reply Reply, err error) {
	return reply, decode(result.Reply, reply.read)
}

// command begins a command about the delivery, for the space that holds it. It ends with what the carrier has heard.
func (d *Delivery) command(kind byte) []byte {
	b := wire.AppendString(wire.AppendString([]byte{kind}, d.Name.Space), d.Name.Writer)
	return d.heard.append(wire.AppendUint(b, d.Position))
}

// openDelivery reads what [Delivery.command] wrote. It returns no state if that delivery has been finished, or after a
// refusal. A quarantine is none, since another space may have acted already.
func (m *machine) openDelivery(r *wire.Reader) (s *state, w Writer, d Delivery, _ Refusal, err error) {
	name := r.Text()
	w, err = readWriter(r.Text())
	position, heard := r.Uint(), readNews(r)
	if refusal := m.unavailable(name); err != nil || r.Err() != nil || refusal != NotRefused {
		return nil, w, d, refusal, cmp.Or(err, r.Err())
	}
	if err := m.recall(spaceKeys{m.shard, name}.deliveryKey(w), d.read); err != nil || d.Position != position {
		return nil, w, d, NotRefused, err
	}
	if s, err = m.state(name, 0); err != nil {
		return nil, w, d, NotRefused, err
	}
	for other, position := range heard {
		s.hear(other, position)
	}
	return s, w, d, NotRefused, nil
}

// Finish encodes the command that ends the delivery, once all of it has been decided. reply is for a move.
func (d *Delivery) Finish(reply Reply, unixMilli uint64) []byte {
	return wire.AppendList(reply.append(wire.AppendUint(d.command(commandFinish), unixMilli)), d.rejections,
		func(of *[]wire.Rejection, b []byte) []byte { return wire.AppendList(b, *of, (*wire.Rejection).Append) })
}

// finish does nothing if the delivery has been finished before.
func (m *machine) finish(r *wire.Reader) (Result, error) {
	if err := m.commit(); err != nil {
		return Result{}, err
	}
	s, w, d, refusal, err := m.openDelivery(r)
	if s == nil {
		return Result{Refusal: refusal}, err
	}
	var reply Reply
	now := r.Uint()
	reply.read(r)
	rejections := wire.ReadList(r, func(of *[]wire.Rejection, r *wire.Reader) { *of = wire.ReadList(r, (*wire.Rejection).Read) })
	if r.Done() != nil || len(rejections) != len(d.Batches) {
		return Result{}, wire.ErrMalformed
	}
	if m.forget(s.deliveryKey(w)); d.Move != nil {
		m.finishMove(s, d.Move, &reply, now)
	} else {
		m.finishForwarding(s, w, &d, rejections)
	}
	return Result{}, s.err
}

// A Listed delivery is one that a replica has yet to finish.
type Listed struct {
	DeliveryName
	Subject string
}

// Deliveries lists some of those in this node's replica of a shard, after the one given. It asks no other node, so the
// answer may be out of date.
func (s *Store) Deliveries(shard uint32, after DeliveryName, most int) (all []Listed, err error) {
	err = s.replica(shard).readStored(func(r *Reader) error {
		prefix := shardKey(shard, kindDelivery)
		from := prefix
		if after.Space != "" {
			from = spaceKeys{shard, after.Space}.key(kindDelivery).rest(after.Writer).rest("\x00")
		}
		for k, stored := range r.scan(prefix, from) {
			if len(all) == most {
				break
			}
			name, head := k.space(), wire.NewReader(wire.Freeze(stored))
			_, subject := head.Uint(), strings.Clone(head.Text())
			all = append(all, Listed{DeliveryName{name, string(k[len(prefix)+hashBytes+len(name)+1:])}, subject})
		}
		return nil
	})
	return all, err
}

// A backup copies one shard after another. If it had the old space from after a move and the new one from before,
// the record would be lost; the other way round, it would be in both. So each space notes how far into every other's
// log it has heard, and a [Cut] finds the copies that were taken too early. While those are taken again, the backup
// holds deliveries back so that it can catch up. Nothing but its progress depends on that.

// news says, for each of some spaces, how far into its log a carrier has seen.
type news map[string]uint64

func (n news) note(space string, position uint64) { n[space] = max(n[space], position) }

func (n news) append(b []byte) []byte {
	b = wire.AppendUint(b, len(n))
	for _, space := range slices.Sorted(maps.Keys(n)) {
		b = wire.AppendUint(wire.AppendString(b, space), n[space])
	}
	return b
}

func readNews(r *wire.Reader) news {
	n := news{}
	for range r.Count() {
		n.note(r.Text(), r.Uint())
	}
	return n
}

// hear notes that the space has acted on what another holds at a position.
//
// After an unsafe recovery the row may hold a later position, which the other space has lost. So news that does not raise
// the row is counted instead, under the empty name.
func (s *state) hear(other string, position uint64) {
	k, known := s.movesKey(movesHeard).rest(other), uint64(0)
	if s.err = cmp.Or(s.err, s.machine.recall(k, func(r *wire.Reader) { known = r.Uint() })); position > known {
		s.raise(k, position)
	} else if position > 0 {
		s.count(s.movesKey(movesHeard))
	}
}

// raise writes a number to a row, unless that has a greater one.
func (s *state) raise(k key, n uint64) {
	s.err = cmp.Or(s.err, s.machine.recall(k, func(r *wire.Reader) { n = max(n, r.Uint()) }))
	s.machine.remember(k, wire.AppendUint(nil, n))
}

// step counts a step that other spaces will rely on, but that takes no place in the log. It returns the count, which
// they hear as a position in a log of its own, named by stepsOf.
func (s *state) step() uint64 { return s.count(s.movesKey(movesSteps)) }

// count adds one to a row, and returns the result.
func (s *state) count(k key) (count uint64) {
	s.err = cmp.Or(s.err, s.machine.recall(k, func(r *wire.Reader) { count = r.Uint() }))
	s.machine.remember(k, wire.AppendUint(nil, count+1))
	return count + 1
}

func stepsOf(space string) string { return space + "\x00" }

// A Cut says how far the spaces of one part of a backup had got, and what they had heard of others.
type Cut struct {
	Heads, Heard map[string]uint64
	// News grows whenever one of the spaces hears anything, even at a lower position than Heard has.
	News uint64
}

// NewCut returns the cut of a part with no items.
func NewCut() Cut { return Cut{Heads: map[string]uint64{}, Heard: map[string]uint64{}} }

// Add takes in an item that [ReadBackup] has checked.
func (c *Cut) Add(item Item) {
	name, r := item.Space(), wire.NewReader(item.Value)
	switch item.Key[0] {
	case kindLog, kindSealed:
		c.Heads[name] = max(c.Heads[name], binary.BigEndian.Uint64([]byte(item.Key[len(item.Key)-8:])))
	case kindMoves:
		if rest := item.Key[1+hashBytes+len(name)+1:]; rest[0] == movesHeard {
			n := r.Uint()
			if c.News += n; rest[1:] != "" {
				c.Heard[rest[1:]] = max(c.Heard[rest[1:]], n)
			}
		} else if rest[0] == movesSteps {
			c.Heads[stepsOf(name)] = r.Uint()
		}
	}
}

// checkMoves reads the value of an item of kindMoves, and reports whether the rest of its key is sound.
func checkMoves(rest string, r *wire.Reader) bool {
	const number, slot = 8, 4
	if rest == "" {
		return false
	}
	switch what, rest := rest[0], rest[1:]; what {
	case movesAddress:
		new(numbers).read(r)
		return len(rest) >= slot
	case movesDeparture:
		if len(rest) == number {
			new(departure).read(r)
		}
		return len(rest) == number || len(rest) >= number+slot
	case movesGuest:
		new(visits).read(r)
	case movesGone, movesHeard, movesKnown, movesNamesake, movesRefusal, movesRestored, movesReused, movesSteps, movesUnlisted:
		r.Uint()
	case movesTenures:
		new(tenures).read(r)
		return len(rest) >= slot
	case movesRemade:
		new(remade).read(r)
		return len(rest) >= slot
	case movesStays:
		new(history).readStays(r)
		return len(rest) >= slot
	case movesOrigin:
		r.Text()
		return len(rest) >= slot
	case movesReply:
		new(Reply).read(r)
	case movesRestores:
		new(numbers).read(r)
	case movesSummary:
		new(moves).read(r)
	default:
		return false
	}
	return true
}

// HoldTime is how long one [HoldCommand] holds deliveries back.
const HoldTime = 5 * time.Second

// ErrHeld is the answer about a move, or a forwarded edit, that a backup is holding back. It is a delay.
var ErrHeld = errors.New("moves wait while a backup catches up with them")

// HoldCommand encodes the command that holds a shard's deliveries back, or lets them go on. It changes only what
// reads answer, and nothing that is stored.
func HoldCommand(hold bool) []byte { return wire.AppendBool([]byte{commandHold}, hold) }

func (m *machine) hold(r *wire.Reader) (Result, error) {
	if m.heldSince.Store(nil); r.Bool() {
		m.heldSince.Store(new(time.Now()))
	}
	return Result{}, r.Done()
}

func (m *machine) held() error {
	if since := m.heldSince.Load(); since != nil && time.Since(*since) < HoldTime {
		return ErrHeld
	}
	return nil
}
