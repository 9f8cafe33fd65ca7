package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that a job has gone from A to B, C and D by the time that Ana's edit reaches A. A addresses the edit to B.
// But B and C would only pass it on, at the cost of several commits each, and her later edits would wait for that.
//
// So the carrier, which is the node that takes the edit from one space to another, first finds the way by reading.
// Each space logs the record's departures from it. Those never change, and one read returns them all, however often
// the record has been there. The carrier skips a space only if it can see that the space would pass all the edits on
// together, and it then renumbers them as the space would have. In any other case the edits stop there, and that
// space decides them as usual.
//
// Two carriers may find different ways, since the job may move between their reads. If each took its own, the edit
// would be applied twice. So a carrier first proposes its way to A, which records the first that it is offered. That
// pins the delivery: every carrier must take the recorded way.
//
// A skipped space needs to hear only of the children that the edits create, since later edits to those may come
// through it, and an erasure goes back through it. A [Trail] tells it, in one command.

// IsPinned reports whether the delivery's way has been fixed, as a move's always is.
func (d *Delivery) IsPinned() bool { return d.Move != nil || d.Batches[0].Pin != 0 }

func (d *Delivery) setPin(step uint64) {
	for i := range d.Batches {
		d.Batches[i].Pin = step
	}
}

func stepResult(step uint64) Result { return Result{Reply: wire.Freeze(wire.AppendUint(nil, step))} }

// pin does nothing if the delivery has been pinned before.
func (m *machine) pin(r *wire.Reader) (Result, error) {
	s, w, d, refusal, err := m.openDelivery(r)
	if s == nil || d.IsPinned() {
		return Result{Refusal: refusal}, err
	}
	if d.Trails = wire.ReadList(r, (*Trail).read); r.Count() != len(d.Batches) {
		r.Fail()
	}
	for i := range d.Batches {
		if batch := &d.Batches[i]; r.Bool() {
			batch.Runs[0].Space = r.Text()
			batch.Came.read(r)
			batch.Runs[0].Edits.Read(r)
		}
	}
	if err := r.Done(); err != nil {
		return Result{}, err
	}
	step := s.step()
	d.setPin(step)
	m.remember(s.deliveryKey(w), d.append(nil))
	return stepResult(step), s.err
}

// A Trail tells a space of the records that were created by edits which skipped it. The space then stores what it
// would have if it had forwarded those edits itself: that each record came from another space (see guests.go), and
// where it went.
type Trail struct {
	Space string
	skips []skip
	// origin is the space that holds the delivery, and so is not stored with it. Trails are laid in any order, so an
	// erasure waits for that space before it follows one.
	origin string
}

func (s spaceKeys) originKey(record wire.Key) key { return s.movesKey(movesOrigin).record(record) }

// A skip is a stay of some records' parents in a space: the move that brought them, and the one by which they left.
type skip struct {
	from, to    string
	began, left uint64
	records     []wire.Key
}

func (t *Trail) append(b []byte) []byte {
	return wire.AppendList(wire.AppendString(b, t.Space), t.skips, func(s *skip, b []byte) []byte {
		b = wire.AppendString(wire.AppendString(b, s.from), s.to)
		return wire.AppendList(wire.AppendUint(wire.AppendUint(b, s.began), s.left), s.records, (*wire.Key).Append)
	})
}

func (t *Trail) read(r *wire.Reader) {
	t.Space, t.skips = r.Text(), wire.ReadList(r, func(s *skip, r *wire.Reader) {
		*s = skip{r.Text(), r.Text(), r.Uint(), r.Uint(), readKeys(r)}
	})
}

func (m *machine) layTrail(r *wire.Reader) (Result, error) {
	var t Trail
	t.read(r)
	subject, now := r.Text(), r.Uint()
	if r.More() {
		t.origin = r.Text()
	}
	if refusal := m.unavailable(t.Space); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	}
	s, err := m.state(t.Space, 0)
	if err != nil {
		return Result{}, err
	}
	standing, err := m.standingOf(subject, now)
	for _, skipped := range t.skips {
		for _, record := range skipped.records {
			s.addGuest(skipped.from, record, skipped.began)
			s.addAddress(record, skipped.left, skipped.to)
			m.set(s.originKey(record), wire.AppendString(nil, t.origin))
			standing.written += opBytes + uint64(len(record.ID))
		}
	}
	m.setStanding(subject, &standing)
	return stepResult(s.step()), cmp.Or(err, s.err)
}
