package space

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Delivery is work that a space has logged, and that another space has to decide: a move, or the forwarded edits of
// one run. It stays in the space until a command finishes it. Package routing takes it to the other space, which
// decides it once however often it is brought.
type Delivery struct {
	Position uint64 // the last that it took in the log, which tells it from its writer's other deliveries
	Subject  string // who pays for it
	// It has one of these.
	Move    *Move
	Batches []Batch // each for one space, and to be decided in this order unless they are scattered

	seqs    []numbers // for each batch, those of its edits in this space
	parts   numbers   // see forwarding
	lastSeq uint64    // the number of the edit at Position

	// The rest is not stored. It comes from the read, and from the other spaces' answers.
	Name       DeliveryName
	Revision   uint64 // of the catalog that it needs
	PassedOn   bool   // some other space has forwarded a batch in its turn
	cargo      string
	heard      map[string]uint64
	rejections []wire.Rejection
}

func (d *Delivery) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendUint(b, d.Position), d.Subject)
	if b = wire.AppendBool(b, d.Move != nil); d.Move != nil {
		b = d.Move.append(b)
	}
	b = wire.AppendUint(d.parts.append(wire.AppendList(b, d.seqs, (*numbers).append)), d.lastSeq)
	return wire.AppendList(b, d.Batches, func(batch *Batch, b []byte) []byte { return wire.AppendString(b, wire.Freeze(batch.Command()[1:])) })
}

func (d *Delivery) read(r *wire.Reader) {
	if d.Position, d.Subject = r.Uint(), r.Text(); r.Bool() {
		d.Move = new(Move)
		d.Move.read(r)
	}
	d.seqs, d.parts, d.lastSeq = wire.ReadList(r, (*numbers).read), readNumbers(r), r.Uint()
	d.Batches = wire.ReadList(r, func(batch *Batch, r *wire.Reader) {
		if decode(r.Text(), batch.read) != nil || batch.Via == "" || len(d.parts) == 0 {
			r.Fail()
		}
	})
	if !slices.EqualFunc(d.seqs, d.Batches, func(seqs numbers, b Batch) bool { return len(seqs) == len(b.Given) }) || (d.Move == nil) == (d.Batches == nil) {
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

// ReadDelivery reads a delivery, with the records that it carries, for [DecodeDelivery].
var ReadDelivery = Read[DeliveryQuestion, Verbatim]{Name: "delivery", Run: func(r *Reader, q DeliveryQuestion) (Verbatim, error) {
	r.essential = true // edits wait for it
	var d Delivery
	v := r.Space(q.Space)
	if !r.decode(v.key(kindDelivery).rest(string(q.Writer)), d.read) {
		return Verbatim{}, nil
	} else if err := r.machine.held(); err != nil {
		return Verbatim{}, err
	}
	answer := wire.AppendUint(d.append(nil), r.translator.Catalog().Revision())
	if d.Move != nil {
		answer = append(answer, v.cargo(d.Move.Record)...)
	}
	return Verbatim{Bytes: answer}, nil
}}

// DecodeDelivery decodes an answer of [ReadDelivery]. It returns nil if there is no such delivery.
func DecodeDelivery(name DeliveryName, answer Verbatim) (*Delivery, error) {
	if len(answer.Bytes) == 0 {
		return nil, nil
	}
	d, r := &Delivery{Name: name, heard: map[string]uint64{}}, wire.NewReader(wire.Freeze(answer.Bytes))
	d.read(&r)
	d.Revision, d.cargo = r.Uint(), r.Rest()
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
	d.heard[run.Space] = max(d.heard[run.Space], outcome.Through)
	for _, j := range outcome.Rejections {
		if j.Seq = d.seqs[batch][j.Seq-run.Seq]; !strings.HasSuffix(j.Reason, keptElsewhere) {
			j.Reason += " (the record has moved to " + run.Space + keptElsewhere
		}
		d.rejections = append(d.rejections, j)
	}
}

// given returns the number that its author gave the forwarded edit which has this number in the space.
func (d *Delivery) given(seq uint64) uint64 {
	for batch, seqs := range d.seqs {
		if i, found := slices.BinarySearch(seqs, seq); found {
			return d.Batches[batch].Given[i]
		}
	}
	return seq
}

const keptElsewhere = ", which keeps this edit)"

// DecodeReply decodes the reply in the result of [Delivery.Arrive].
func DecodeReply(result Result) (reply Reply, err error) {
	return reply, decode(result.Reply, reply.read)
}

// Finish encodes the command that ends the delivery, once all of it has been decided. reply is for a move.
func (d *Delivery) Finish(reply Reply, unixMilli uint64) []byte {
	b := wire.AppendString(wire.AppendString([]byte{commandFinish}, d.Name.Space), d.Name.Writer)
	b = wire.AppendList(wire.AppendUint(wire.AppendUint(b, d.Position), unixMilli), d.rejections, (*wire.Rejection).Append)
	b = wire.AppendUint(reply.append(b), len(d.heard))
	for _, space := range slices.Sorted(maps.Keys(d.heard)) {
		b = wire.AppendUint(wire.AppendString(b, space), d.heard[space])
	}
	return b
}

// finish does nothing if the delivery has been finished before. A quarantine does not stop it, since the
// other space has acted already.
func (m *machine) finish(r *wire.Reader) (Result, error) {
	name := r.Text()
	w, err := readWriter(r.Text())
	position, now, rejections := r.Uint(), r.Uint(), wire.ReadList(r, (*wire.Rejection).Read)
	var reply Reply
	reply.read(r)
	if refusal := m.unavailable(name); err != nil || r.Err() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, cmp.Or(err, r.Err())
	}
	var d Delivery
	k := spaceKeys{m.shard, name}.deliveryKey(w)
	if err := errors.Join(m.recall(k, d.read), m.commit()); err != nil || d.Position != position {
		return Result{}, err
	}
	s, err := m.state(name, 0)
	if err != nil {
		return Result{}, err
	}
	for range r.Count() {
		s.hear(r.Text(), r.Uint())
	}
	if m.forget(k); d.Move != nil {
		m.finishMove(s, d.Move, &reply, now)
	} else {
		m.finishForwarding(s, w, &d, rejections)
	}
	return Result{}, cmp.Or(r.Done(), s.err)
}

// A Listed delivery is one that a replica has yet to finish.
type Listed struct {
	DeliveryName
	Subject string
}

// Deliveries lists some of those in this node's replica of a shard, after the one given. It asks no other node, so the
// answer may be out of date.
func (s *Store) Deliveries(shard uint32, after DeliveryName, most int) (all []Listed, err error) {
	err = s.read(shard, func(r *Reader) error {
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

// hear notes that the space has acted on what another holds at a position.
func (s *state) hear(other string, position uint64) {
	k := s.movesKey(movesHeard).rest(other)
	s.err = cmp.Or(s.err, s.machine.recall(k, func(r *wire.Reader) { position = max(position, r.Uint()) }))
	s.machine.remember(k, wire.AppendUint(nil, position))
}

// A Cut says how far the spaces of one part of a backup had got, and what they had heard of others.
type Cut struct{ Heads, Heard map[string]uint64 }

// NewCut returns the cut of a part with no items.
func NewCut() Cut { return Cut{map[string]uint64{}, map[string]uint64{}} }

// Add takes in an item that [ReadBackup] has checked.
func (c Cut) Add(item Item) {
	name, r := item.Space(), wire.NewReader(item.Value)
	switch item.Key[0] {
	case kindLog, kindSealed:
		c.Heads[name] = max(c.Heads[name], binary.BigEndian.Uint64([]byte(item.Key[len(item.Key)-8:])))
	case kindMoves:
		if rest := item.Key[1+hashBytes+len(name)+1:]; rest[0] == movesHeard {
			c.Heard[rest[1:]] = max(c.Heard[rest[1:]], r.Uint())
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
	case movesGone, movesGuest, movesHeard, movesKnown:
		r.Uint()
	case movesReply:
		new(Reply).read(r)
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
