package reads

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Doomed is the stored record that a request for an erasure means.
type Doomed struct {
	Record lens.Key
	// Onward is empty unless the record has moved to that space, and only its values can say whether it is in the collection.
	Onward string
}

// Erasable reads which record is meant by the ID of Collection, whether or not it shows.
var Erasable = define("erasable", func(s *scene) (Doomed, *model.Problem) {
	table, id := s.table, s.ID
	if table == nil {
		var problem *model.Problem
		if table, id, problem = s.sourceOfRow("erase"); problem != nil {
			return Doomed{}, problem
		} else if by, found := s.t.Referrer(s.Version, s.Collection, s.ID, s); found && !s.Reserve {
			return Doomed{}, model.Refused.With("%s %.80q is made from the %s that refer to it, such as %.80q, which may be deleted: erase those first, "+
				"or pass reserve to erase only what has been written to it, and what a delete of it would hide", s.Collection, s.ID, by.Collection, by.ID)
		}
	}
	doomed := Doomed{Record: lens.Key{Table: table.Slot, ID: id}}
	switch {
	case len(id) > lens.MaxIDBytes:
		return Doomed{}, model.BadRequest.With("an id has at most %d bytes", lens.MaxIDBytes)
	case table.Part != nil:
		return Doomed{}, model.Refused.With("%s are parts of other records: erase one of those", s.Collection)
	case !s.t.HidesIn(s.Version, table.Slot), s.Reserve && s.Version == table.Slot.Version():
		return doomed, nil // the list of erasures names a table as it began, whichever side of a partition had the record
	}
	if sibling := s.t.Sibling(s.Version, table, id, s); sibling != "" {
		return Doomed{}, model.NoRecord.With("%.80q is not in %s, but in %s", s.ID, s.Collection, sibling)
	} else if owner, _ := seat.Read(s.View, doomed.Record).Owner(); !owner.Erased {
		doomed.Onward = owner.Pointer
	}
	return doomed, nil
})

// An ErasedQuestion is a device's [wire.Erased].
type ErasedQuestion struct {
	query.PaidFor
	Space, Subject string
	// Frame is the question, since a rejected edit's ids need not be text.
	Frame []byte
	// MayRead says that the subject may read the space. Any other is answered only if it has sent edits there.
	MayRead bool
}

// Erased reads the answer, as a frame.
var Erased = query.Read[ErasedQuestion, []byte]{
	Name: "erased",
	Only: func(q ErasedQuestion) string { return q.Space },
	Run: func(r *space.Reader, q ErasedQuestion) ([]byte, error) {
		frame, _, err := wire.NextFrame(wire.Freeze(q.Frame))
		asked, ok := frame.(*wire.Erased)
		if err != nil || !ok {
			return nil, wire.ErrMalformed
		}
		v, answer := r.Space(q.Space), wire.Erased{ID: asked.ID, Space: q.Space}
		mayAsk := q.MayRead || decide.HasWritten(v, q.Subject)
		for _, a := range asked.Records {
			local := seat.Rebase(a, q.Space, q.Space)
			seats := seat.Read(v, a.Key)
			if local.Home = seats.HomeAsked(local.Home); seats.Of(local.Home).Erased && (mayAsk || seat.HasGuest(v, local, q.Subject)) {
				answer.Records = append(answer.Records, a)
			}
		}
		for _, slot := range r.Translator().Catalog().Erased() {
			answer.Records = append(answer.Records, lens.Address{Key: lens.Key{Table: slot}})
		}
		if q.MayRead {
			answer.Last = erase.ReadState(v).Last
		}
		return wire.AppendFrame(nil, &answer), nil
	},
}
