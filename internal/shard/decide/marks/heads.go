package marks

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A write that the marks cannot answer usually needs only the head of its field. That is derived from the record's page and from the
// steps on that field alone. The head of a busy field is kept, so the cost of a write does not grow with the number of writes before it.

type fieldOf struct {
	record uint32
	field  schema.Slot
}

type head struct {
	// Head is zero while only the bytes are kept.
	resolve.Head
	encoded string
	through uint64 // the position up to which it has had its steps
	lastUse uint64 // the position at which it was last needed
	steps   int    // how many it has had
	bytes   int    // as counted in heads.bytes
	isUsed  bool   // by the present work
	// sharesRecord says that it may point into the bytes of its record's ledger, and so keep all of those.
	sharesRecord bool
	// While it has a forecast, another goroutine may be setting Head and encoded.
	forecast *forecast
}

type heads struct {
	all  map[fieldOf]*head
	used []fieldOf
	// upset has the position of each record's last step that was not ordinary, if that has come since there have been heads.
	upset map[uint32]uint64
	bytes int
}

const (
	// A head outlasts its work if it has had keptHeadSteps. It is kept as bytes, unless it has over encodedHeadBytes, so that
	// encoding it each time would cost more than the write.
	keptHeadSteps, encodedHeadBytes = 4, 512
	perHead                         = 160
	maxHeadBytes                    = 64 << 20
)

// head returns the head of a field of a record that exists.
func (s *Space) head(name fieldOf) *head {
	h, lag := s.laggingHead(name)
	h.catchUp(s.layout.resolver, &s.tail, &lag)
	return h
}

// Derived returns how many heads the marks have derived from their records, which is the costly way to get one.
func (s *Space) Derived() int { return s.derived }

// A lag is what a head has yet to take in.
type lag struct {
	key   lens.Key
	field schema.Slot
	// record is nil unless the head must be derived from it. places are the later steps, and are valid until the tail is next searched.
	record *resolve.Record
	places []uint32
}

// laggingHead is the part of [Space.head] that reads the space. The head is of no use until it has caught up.
func (s *Space) laggingHead(name fieldOf) (*head, lag) {
	h, last := s.heads.all[name], s.records[name.record].lastStep
	if h == nil {
		if s.heads.all == nil {
			s.heads.all, s.heads.upset = map[fieldOf]*head{}, map[uint32]uint64{}
		}
		h = &head{}
		s.heads.all[name] = h
	}
	if h.endForecast(); !h.isUsed {
		h.isUsed, s.heads.used = true, append(s.heads.used, name)
	}
	l, areOrdinary := lag{key: s.keyOf(name.record), field: name.field}, s.isCurrent(name, h)
	if h.through != 0 && !areOrdinary {
		l.places, areOrdinary = s.tail.onField(h.through, last, l.field)
	}
	if !areOrdinary {
		p := s.page(l.key)
		l.places, areOrdinary = s.tail.onField(p.AsOf, last, l.field)
		h.steps += len(l.places) + s.tail.passed/passesPerStep
		if len(l.places) > 0 && s.tail.filedUnder(l.places[0]) == wholeRecord {
			l.record = new(resolve.Record)
		} else {
			l.record = p.WithoutConflicts(l.key)
		}
		if !areOrdinary {
			s.installUpsets(&l)
		}
		s.derived++
		h.steps, h.sharesRecord = h.steps+l.record.LedgerBytes()/ledgerBytesPerStep, true
	}
	h.through, h.lastUse = s.last, s.last
	return h, l
}

// installUpsets makes a lag's steps on its record, through the last that is not ordinary. The head can follow the rest.
func (s *Space) installUpsets(l *lag) {
	ordinary := len(l.places)
	for ordinary > 0 && isOrdinary(s.tail.filedUnder(l.places[ordinary-1])) {
		ordinary--
	}
	step := lens.Step{Key: l.key}
	for _, place := range l.places[:ordinary] {
		revision, note, _ := s.tail.readWithoutConflicts(place, &step)
		resolve.Install(l.record, &step, revision, note)
	}
	l.places = l.places[ordinary:]
}

// isCurrent reports whether a head surely lacks no step. It reads none of the tail.
func (s *Space) isCurrent(name fieldOf, h *head) bool {
	m := s.markOf(&s.records[name.record], name.field)
	return h.through != 0 && (m == nil || m.at <= h.through) && s.heads.upset[name.record] <= h.through
}

// noteUpset notes a step that may change any of a record's heads.
func (all *heads) noteUpset(record uint32, position uint64) {
	const perRecord = 32
	if all.upset != nil {
		all.bytes -= perRecord * len(all.upset)
		all.upset[record] = position
		all.bytes += perRecord * len(all.upset)
	}
}

func (h *head) catchUp(resolver *resolve.Resolver, t *tail, l *lag) {
	if l.record != nil {
		h.Head = resolver.HeadOf(l.key.Table, l.record, l.field)
	} else if h.encoded != "" {
		h.Head = resolver.DecodeHead(l.field, h.encoded)
	}
	h.encoded = ""
	if len(l.places) == 0 {
		return
	}
	h.Head = resolver.Follow(h.Head, func(yield func(*lens.Step, uint64) bool) {
		step := lens.Step{Key: l.key}
		for _, place := range l.places {
			if revision, _ := t.read(place, &step); !yield(&step, revision) {
				return
			}
		}
	})
}

// To follow one step on a field takes about as long as to read so much of a ledger, or to pass over so many steps on other fields.
const ledgerBytesPerStep, passesPerStep = 400, 32

// trim drops the heads that the present work has used, unless they would be slow to derive again.
func (all *heads) trim() {
	for _, name := range all.used {
		h := all.all[name]
		if h.isUsed = false; h.steps < keptHeadSteps {
			all.drop(name)
			continue
		}
		if h.sharesRecord && h.encoded == "" {
			h.Head, h.encoded = resolve.Head{}, h.Encode()
		}
		h.Head, h.sharesRecord = h.AtRest(), false
		// A large head is measured only now and then.
		if all.bytes -= h.bytes; h.encoded != "" {
			h.steps, h.bytes = keptHeadSteps, perHead+len(h.encoded)
		} else if h.bytes < expansion*encodedHeadBytes || h.steps >= 2*keptHeadSteps+h.bytes/(expansion*encodedHeadBytes) {
			size := h.Size()
			if h.steps, h.bytes = keptHeadSteps, perHead+expansion*size; size < encodedHeadBytes {
				encoded := h.Encode()
				h.Head, h.encoded, h.bytes = resolve.Head{}, encoded, perHead+len(encoded)
			}
		}
		all.bytes += h.bytes
	}
	if all.bytes > maxHeadBytes {
		all.dropOldest()
	}
	if all.used = all.used[:0]; len(all.all) == 0 {
		*all = heads{}
	}
}

// dropOldest frees a quarter of the room, from the fields that have gone longest without a write. To drop a busy field's head would make
// each of its writes derive it again from all the others.
func (all *heads) dropOldest() {
	type aged struct {
		name    fieldOf
		lastUse uint64
	}
	byAge := make([]aged, 0, len(all.all))
	for name, h := range all.all {
		byAge = append(byAge, aged{name, h.lastUse})
	}
	slices.SortFunc(byAge, func(a, b aged) int { return cmp.Compare(a.lastUse, b.lastUse) })
	for i := 0; i < len(byAge) && all.bytes > maxHeadBytes/4*3; i++ {
		all.drop(byAge[i].name)
	}
}

func (all *heads) drop(name fieldOf) {
	all.bytes -= all.all[name].bytes
	delete(all.all, name)
}

// updateHeads gives the heads the steps that the tail is about to lose. It drops those that would need their pages.
func (s *Space) updateHeads(folded uint64) {
	for name, h := range s.heads.all {
		if places, areOrdinary := s.tail.onField(h.through, s.records[name.record].lastStep, name.field); !areOrdinary {
			s.heads.drop(name)
		} else if len(places) > 0 && h.through < folded {
			s.head(name)
		} else if len(places) == 0 {
			h.through = s.last
		}
	}
}

// A stagedHead is what a head becomes if the edit that is being tried is applied.
type stagedHead struct {
	*head
	name fieldOf
	next resolve.Head
}

// decideOnHeads resolves some of an op's writes, which are to different fields.
func (v *view) decideOnHeads(n uint32, index int, writes []lens.Write) (_ lens.Effect, ok bool) {
	if len(writes) == 1 && len(v.forecasts) > 0 {
		if effect, ok := v.takeForecast(fieldOf{n, v.layout.slot(writes[0].Slot).Field}); ok {
			return effect, true
		}
	}
	op, before, first := *v.op, make([]resolve.Head, 0, 4), len(v.staged)
	for i := range writes {
		name := fieldOf{n, v.layout.slot(writes[i].Slot).Field}
		h := v.head(name)
		before, v.staged = append(before, h.Head), append(v.staged, stagedHead{head: h, name: name})
	}
	op.Writes, op.Needs, op.Parents, op.Ties = writes, lens.OpKey{}, nil, nil
	s := v.Space // so that the view stays on the stack
	recent := func(from uint64) []lens.Conflict { return s.recentConflicts(n, from) }
	effect, after, ok := v.layout.resolver.DecideOnHeads(make([]resolve.Head, 0, 4), before, &op, v.stamp.Of(&op, index), recent)
	for i := range after {
		v.staged[first+i].next = after[i]
	}
	return effect, ok
}
