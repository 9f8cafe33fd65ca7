package space

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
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

// A way ends where it would pass one of these limits, and the space there finds the next part of it.
const (
	maxSkips      = 1024        // for one departure
	maxTrailRows  = lens.MaxOps // for one delivery: a row for each new record, at each skip
	maxStaysBytes = 1 << 20     // of the departures in one answer
)

// A StaysQuestion asks what a space knows of some records that have come to it, and of where they went after a position.
type StaysQuestion struct {
	Space   string
	After   uint64
	Records []wire.Key
	Leading int // the answer has the departures of so many of the first
	PaidFor
}

// stays is the answer to a [StaysQuestion].
type stays struct {
	records    []trace
	departures map[uint64]*departure
}

// A trace is what a space knows of one record.
type trace struct {
	taken   bool              // the id names a record that is here, or that has expired or been erased here
	address numbers           // see [state.address]
	guest   map[string]visits // by the space that it came from: see [state.addGuest]
}

func (t *trace) append(b []byte) []byte {
	return wire.AppendList(t.address.append(wire.AppendBool(b, t.taken)), slices.Sorted(maps.Keys(t.guest)), func(from *string, b []byte) []byte {
		return numbers(t.guest[*from]).append(wire.AppendString(b, *from))
	})
}

func readTrace(r *wire.Reader) trace {
	t := trace{r.Bool(), readNumbers(r), map[string]visits{}}
	for range r.Count() {
		from := r.Text()
		t.guest[from] = visits(readNumbers(r))
	}
	return t
}

// ReadStays answers a [StaysQuestion] for [Delivery.FindWay]. A quarantined space tells nothing, and so is not skipped.
// A replica that is behind lacks the latest departures, which only ends the way sooner.
var ReadStays = Read[StaysQuestion, Verbatim]{Name: "stays", Stale: true, Run: func(r *Reader, q StaysQuestion) (Verbatim, error) {
	r.essential = true // edits wait for it
	v := r.Space(q.Space)
	var answer []byte
	var positions numbers
	for i, record := range q.Records {
		t := v.trace(record)
		if answer = t.append(answer); i < q.Leading {
			positions = append(positions, t.address...)
		}
	}
	if slices.Sort(positions); v.Quarantined() {
		positions = nil
	}
	limit := len(answer) + maxStaysBytes
	for _, position := range slices.Compact(positions) {
		if position <= q.After || len(answer) >= limit {
			continue
		}
		if stored, found := r.get(v.departureKey(position)); found {
			answer = append(wire.AppendUint(answer, position), stored...)
		}
	}
	return Verbatim{Bytes: answer}, r.Use(len(answer))
}}

func (v *View) trace(record wire.Key) trace {
	_, indexed := v.reader.lookUp(v.spaceKeys, record)
	_, expired := v.reader.get(v.key(kindTombstone).record(record))
	t, prefix := trace{taken: indexed || expired || v.IsErased(record), guest: map[string]visits{}}, v.guestKey(record)
	v.reader.decode(v.addressKey(record), t.address.read)
	for k, stored := range v.reader.scan(prefix, nil) {
		v.reader.fail(decode(string(stored), func(r *wire.Reader) { t.guest[string(k[len(prefix):])] = visits(readNumbers(r)) }))
	}
	return t
}

func decodeStays(answer Verbatim, records int) (*stays, error) {
	s, r := &stays{departures: map[uint64]*departure{}}, wire.NewReader(wire.Freeze(answer.Bytes))
	for range records {
		s.records = append(s.records, readTrace(&r))
	}
	for r.More() && r.Err() == nil {
		went := new(departure)
		s.departures[r.Uint()] = went
		went.read(&r)
	}
	return s, r.Done()
}

// A party is the edits of a delivery that follow one departure. They take one way, since one may create a record that
// the next changes.
type party struct {
	batches []*Batch
	edits   [][]wire.Edit // of each batch
	records []wire.Key    // all that the ops name, in order
	ops     []partyOp
	created []wire.Key
}

// A partyOp is what matters of an op on the way. Its records are indexes.
type partyOp struct {
	creates bool
	record  int
	parents []int
}

// newParty decodes the edits of some batches.
func newParty(batches []*Batch, links *links) (*party, error) {
	p, indexes, created := &party{batches: batches}, map[wire.Key]int{}, map[wire.Key]bool{}
	index := func(record wire.Key) int {
		if _, found := indexes[record]; !found {
			indexes[record], p.records = len(p.records), append(p.records, record)
		}
		return indexes[record]
	}
	for _, batch := range batches {
		edits := make([]wire.Edit, batch.Runs[0].Edits.Count)
		for i, body := range batch.Runs[0].Edits.All {
			if err := edits[i].Decode(body); err != nil {
				return nil, err
			}
			for _, op := range edits[i].Ops {
				record := recordOf(&op)
				named := partyOp{creates: op.Kind == lens.Create, record: index(record)}
				for _, parent := range links.parentsIn(&op) {
					named.parents = append(named.parents, index(parent))
				}
				if p.ops = append(p.ops, named); named.creates && !created[record] {
					created[record], p.created = true, append(p.created, record)
				}
			}
		}
		p.edits = append(p.edits, edits)
	}
	return p, nil
}

// onward returns the departure by which a space would pass all of the party on, or else 0. It allows nothing that
// [decision.trespass] would forbid, and goes nowhere that [decision.route] would not.
func (p *party) onward(s *stays, came *passage) (position uint64) {
	next := func(record int) uint64 {
		address := s.records[record].address
		if i, _ := slices.BinarySearch(address, came.base+1); i < len(address) {
			return address[i]
		}
		return 0
	}
	isFree := func(record int) bool { return !s.records[record].taken && next(record) == 0 }
	isTheirs := func(record int, exact bool) bool {
		return s.records[record].guest[came.from].claim(came, exact) == 0 && !isFree(record)
	}
	for i, t := range s.records {
		if len(t.address) == maxAddresses && next(i) == t.address[0] {
			return 0 // see [decision.hasLostTrack]
		}
	}
	created := map[int]bool{}
	for _, op := range p.ops {
		if isTheirs(op.record, came.from != p.batches[0].Via) || slices.ContainsFunc(op.parents, func(parent int) bool { return isTheirs(parent, false) }) {
			return 0
		}
		route := next(op.record)
		if created[op.record] {
			route = position
		} else if op.creates && isFree(op.record) {
			if i := slices.IndexFunc(op.parents, func(parent int) bool { return created[parent] || next(parent) != 0 }); i >= 0 {
				route, created[op.record] = cmp.Or(next(op.parents[i]), position), true
			}
		}
		if route == 0 || position != 0 && route != position {
			return 0
		}
		position = route
	}
	return position
}

// size returns about how many bytes the party's edits take.
func (p *party) size() (bytes int) {
	for _, edits := range p.edits {
		for i := range edits {
			for _, op := range edits[i].Ops {
				bytes += len(op.ID) + len(op.Follows)
				for _, set := range op.Sets {
					bytes += len(set.Value) + len(set.Base)
				}
			}
		}
	}
	return bytes
}

// renumber does to the party's edits what a space does as it passes them on.
func (p *party) renumber(t *lens.Translator, from string, went *departure) {
	for _, edits := range p.edits {
		for i := range edits {
			edits[i].Seen = went.Position(edits[i].Seen)
			for j := range edits[i].Ops {
				went.renumber(t, from, &edits[i].Ops[j])
			}
		}
	}
}

// IsPinned reports whether the delivery's way has been fixed, as a move's always is.
func (d *Delivery) IsPinned() bool { return d.Move != nil || d.Batches[0].Pin != 0 }

// FindWay readdresses the delivery's batches past the spaces that would only pass them on. It returns the command that
// pins them, and the price of all that. The batches may be carried only if [Delivery.Pinned] accepts its result.
func (d *Delivery) FindWay(t *lens.Translator, ask func(StaysQuestion) (Verbatim, error)) (pin []byte, work time.Duration, _ error) {
	var paths []uint64
	batches, links := map[uint64][]*Batch{}, linksOf(t.Catalog())
	for i := range d.Batches {
		batch := &d.Batches[i]
		if batches[batch.Path] = append(batches[batch.Path], batch); len(batches[batch.Path]) == 1 {
			paths = append(paths, batch.Path)
		}
	}
	rows, bytes, skips := 0, 0, map[uint64]int{}
	for _, path := range paths {
		p, err := newParty(batches[path], links)
		if err == nil {
			skips[path], err = d.walk(p, t, ask, maxTrailRows-rows, maxForwardedBytes-bytes)
		}
		if err != nil {
			return nil, 0, err
		}
		rows, bytes = rows+skips[path]*len(p.created), bytes+p.size()
		work += budget.Skips(skips[path], len(p.ops), len(p.created))
	}
	return wire.AppendList(wire.AppendList(d.command(commandPin), d.Trails, (*Trail).append), d.Batches, func(batch *Batch, b []byte) []byte {
		if b = wire.AppendBool(b, skips[batch.Path] > 0); skips[batch.Path] == 0 {
			return b
		}
		return batch.Runs[0].Edits.Append(batch.Came.append(wire.AppendString(b, batch.Runs[0].Space)))
	}), work + budget.Edits(1+len(d.Trails), 0, 0), nil
}

// walk takes a party as far as it can with so many rows of trail, or until it has outgrown so many bytes. It returns how
// many stays of its records it has skipped.
func (d *Delivery) walk(p *party, t *lens.Translator, ask func(StaysQuestion) (Verbatim, error), rows, bytes int) (skips int, _ error) {
	at, came, asked := p.batches[0].Runs[0].Space, p.batches[0].Came, map[string]*stays{}
	for ; skips < maxSkips && (skips+1)*len(p.created) <= rows && p.size() <= bytes; skips++ {
		if asked[at] == nil {
			leading := 1 + slices.Max(append(p.ops[0].parents, 0)) // every op must go where the first does
			answer, err := ask(StaysQuestion{Space: at, After: came.base, Records: p.records, Leading: leading})
			if err == nil {
				asked[at], err = decodeStays(answer, len(p.records))
			}
			if err != nil {
				return 0, err
			}
		}
		position := p.onward(asked[at], &came)
		went := asked[at].departures[position]
		if went == nil {
			break
		}
		if p.renumber(t, at, went); p.created != nil {
			d.addSkip(at, skip{came.from, went.to, came.began, position, p.created})
		}
		d.heard.note(at, position)
		at, came = went.to, went.passage(at, came.base)
	}
	for i := 0; i < len(p.batches) && skips > 0; i++ {
		var bodies []string
		for _, edit := range p.edits[i] {
			bodies = append(bodies, wire.Freeze(edit.Append(nil)))
		}
		run := &p.batches[i].Runs[0]
		run.Space, run.Edits, p.batches[i].Came = at, wire.MakeEdits(bodies...), came
	}
	return skips, nil
}

// Pinned takes the result of the command from [Delivery.FindWay], and reports whether that was the first. If not, the
// delivery must be read again.
func (d *Delivery) Pinned(result Result) bool {
	d.setPin(stepIn(result))
	return d.IsPinned()
}

func (d *Delivery) setPin(step uint64) {
	for i := range d.Batches {
		d.Batches[i].Pin = step
	}
}

func stepResult(step uint64) Result { return Result{Reply: wire.Freeze(wire.AppendUint(nil, step))} }

// stepIn returns 0 for a command that did nothing.
func stepIn(result Result) uint64 { return new(wire.NewReader(result.Reply)).Uint() }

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

func (d *Delivery) addSkip(space string, s skip) {
	i := slices.IndexFunc(d.Trails, func(t Trail) bool { return t.Space == space })
	if i < 0 {
		i, d.Trails = len(d.Trails), append(d.Trails, Trail{Space: space, origin: d.Name.Space})
	}
	d.Trails[i].skips = append(d.Trails[i].skips, s)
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

// Command encodes the command that lays the trail, at a subject's expense. It is safe to repeat.
func (t *Trail) Command(subject string, unixMilli uint64) []byte {
	return wire.AppendString(wire.AppendUint(wire.AppendString(t.append([]byte{commandTrail}), subject), unixMilli), t.origin)
}

// Laid notes the result of the trail with this index.
func (d *Delivery) Laid(trail int, result Result) {
	d.heard.note(stepsOf(d.Trails[trail].Space), stepIn(result))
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
