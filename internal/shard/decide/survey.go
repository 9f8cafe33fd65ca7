package decide

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// SurveyMethod names the handler at a shard's leader that takes an encoded [Request] with a device's runs for one space, and gives a
// [Survey]. It decides nothing.
const SurveyMethod = "survey edits"

// A Survey lists the edits that their own space would send [Elsewhere], whatever it makes of the edits before them.
// It leaves out those that need more than their records to be found.
type Survey struct {
	Late []LateEdit
	// Work is as in a [Reply].
	Work time.Duration
}

// A LateEdit is one that has no receipt in its own space, and names a record whose seat is not there.
type LateEdit struct {
	Writer, Seq uint64
	// Next is the number after the last of its writer that has a verdict there.
	Next uint64
	Search
}

func (s *Survey) encode() []byte {
	b := wire.AppendList(wire.AppendUint(nil, s.Work.Microseconds()), s.Late, func(e *LateEdit, b []byte) []byte {
		return e.Search.append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, e.Writer), e.Seq), e.Next))
	})
	parents := wire.AppendList(nil, s.Late, func(e *LateEdit, b []byte) []byte { return wire.AppendList(b, e.Parents, wire.AppendAddress) })
	return appendTestimonies(wire.AppendString(wire.AppendUint(b, parentsTag), wire.Freeze(parents)), s.testimonies()...)
}

// DecodeSurvey decodes the answer of [SurveyMethod], and keeps the bytes.
func DecodeSurvey(encoded []byte) (s Survey, _ error) {
	r := wire.NewReader(wire.Freeze(encoded))
	s.Work = time.Duration(r.Uint32()) * time.Microsecond
	s.Late = wire.ReadList(&r, func(e *LateEdit, r *wire.Reader) {
		e.Writer, e.Seq, e.Next = r.Uint(), r.Uint(), r.Uint()
		e.Search.read(r)
	})
	for later := r; later.More(); {
		if tag, field := later.Uint(), wire.NewReader(later.Text()); tag == parentsTag {
			parents := wire.ReadList(&field, func(own *[]lens.Address, r *wire.Reader) { *own = wire.ReadList(r, readAddress) })
			for i := range min(len(parents), len(s.Late)) {
				s.Late[i].Parents = parents[i]
			}
		} else if tag == testimoniesTag && readTestimonies(field.Rest(), s.testimonies()...) != nil {
			r.Fail()
		}
	}
	return s, r.End()
}

func (d *Decider) survey(ctx context.Context, shard uint32, encoded []byte) ([]byte, error) {
	var q Request
	if err := q.decode(encoded); err != nil {
		return nil, err
	}
	unpacked, bytes := make([]wire.Edits, 0, len(q.Runs)), 0
	for i := range q.Runs {
		bodies, err := q.Runs[i].Edits.Vet()
		if err != nil || !q.isPlain(&q.Runs[i]) || q.Runs[i].Space != q.Runs[0].Space {
			break
		}
		unpacked, bytes = append(unpacked, bodies), bytes+bodies.Size()
	}
	if len(unpacked) == 0 {
		return new(Survey).encode(), nil
	}
	var s surveyor
	now := d.config.Now()
	spaces := []string{q.Runs[0].Space}
	do := func(work func([]*lead.Tx) error) error {
		return d.config.Leader.DoAcross(ctx, shard, spaces, work)
	}
	err := d.inTurn(ctx, workplace{shard: shard, spaces: spaces, do: do}, &q, bytes, func(txs []*lead.Tx) (time.Duration, error) {
		c, err := d.compiled(shard, txs[0])
		if err != nil {
			return 0, err
		}
		counted := &totals{today: d.meter.Add(now, shard, q.Subject, 0)}
		s = surveyor{work: &work{Decider: d, compiled: c, totals: counted, tx: txs[0], request: &q, now: uint64(max(now.UnixMilli(), 1))}}
		watch, hadWaited := pause.StartStopwatch(), waited(txs)
		s.surveyAll(unpacked)
		s.found.Work = watch.Work(counted.core.Waited + waited(txs) - hadWaited)
		return s.found.Work, nil
	})
	if stopFor(err) != NotStopped { // the call that brings the edits meets that too
		return new(Survey).encode(), nil
	} else if err != nil {
		return nil, err
	}
	d.meter.Add(now, shard, q.Subject, s.written)
	return s.found.encode(), nil
}

// A surveyor is one computation of a survey.
type surveyor struct {
	*work
	found Survey
	// staying has the records that the edits which are not listed name.
	staying map[lens.Address]bool
}

func (s *surveyor) surveyAll(unpacked []wire.Edits) {
	s.begin()
	defer s.end()
	s.staying = map[lens.Address]bool{}
	for i := 0; i < len(unpacked) && s.admits(&s.request.Runs[i]); i++ {
		s.readVerdicts(unpacked[i])
		for index, body := range unpacked[i].All {
			if s.core.Yield(); s.tx.Err() != nil || s.isSpent() {
				return
			}
			e := edit{index: index, seq: s.run.Seq + uint64(index), body: body}
			if seek(&s.known, e.seq) == nil && seek(&s.inherited, e.seq) == nil && s.decode(&e) == nil {
				s.surveyEdit(&e)
			}
		}
	}
}

func (s *surveyor) surveyEdit(e *edit) {
	var problem *lens.Error
	e.hasForeign, problem = s.localize(e)
	var named []lens.Address
	isAway, isOrdinary := false, problem == nil && !s.missedRenumbering()
	for i := range s.edit.Ops {
		op := &s.edit.Ops[i]
		named = append(named, s.named(op)...)
		// The seat of a record that an edit creates is sent ahead, so no earlier edit may need it here.
		isOrdinary = isOrdinary && !op.Provisional && !s.refersToFrozen(op) && !(op.Create && s.staying[op.Address])
	}
	for _, a := range named {
		place := s.seatOf(a)
		isAway, isOrdinary = isAway || !place.IsHere(), isOrdinary && !place.Erased && place.Frozen == 0
	}
	// What becomes of one that rests on a create here depends on whether that is held by then.
	restsHere := slices.ContainsFunc(s.edit.Ops, func(op lens.Op) bool { return !op.Needs.IsZero() && s.staying[op.Address] })
	isOrdinary = isOrdinary && isAway && !restsHere && s.mayBeTorn(e) == nil && !s.awaitsHeldCreate(e)
	for _, a := range named {
		s.staying[a] = s.staying[a] || !isOrdinary
	}
	if !isOrdinary {
		return
	}
	if anchor, _ := s.anchor(); !new(s.seatOf(anchor)).IsHere() && !s.run.Forbidden {
		files.Lend(s.tx, e.body)
	}
	s.sendElsewhere(e)
	s.found.Late = append(s.found.Late, LateEdit{s.run.Writer, e.seq, s.passed(e.seq), s.reply.Search})
}
