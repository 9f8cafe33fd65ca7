package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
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

func (s spaceKeys) deliveryKey(w Writer) key { return s.key(kindDelivery).writer(w) }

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

// A backup copies one shard after another. If it had the old space from after a move and the new one from before,
// the record would be lost; the other way round, it would be in both. So each space notes how far into every other's
// log it has heard, and a [Cut] finds the copies that were taken too early. While those are taken again, the backup
// holds deliveries back so that it can catch up. Nothing but its progress depends on that.

// news says, for each of some spaces, how far into its log a carrier has seen.
type news map[string]uint64

func (n news) note(space string, position uint64) { n[space] = max(n[space], position) }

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

// hold held deliveries back during a backup, and stores nothing.
func (m *machine) hold(*wire.Reader) (Result, error) { return Result{}, nil }
