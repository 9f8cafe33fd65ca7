package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Testimonies go from a guarded edit's own space, by way of its carrier, to the one that decides it. A node of release 0.4 drops them.
type Testimonies []Testimony

// A Testimony is about the record of an address, which names its home.
type Testimony struct {
	lens.Address
	rules.Testimony
}

func (all *Testimonies) append(b []byte) []byte {
	return wire.AppendList(b, *all, func(t *Testimony, b []byte) []byte {
		return wire.AppendUint(wire.AppendBool(wire.AppendAddress(&t.Address, b), t.HasHeld), t.NoneBefore)
	})
}

func (all *Testimonies) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(t *Testimony, r *wire.Reader) {
		*t = Testimony{wire.ReadAddress(r), rules.Testimony{HasHeld: r.Bool(), NoneBefore: r.Uint()}}
	})
}

// appendTestimonies appends a later field with those of each of some edits, unless none has any.
func appendTestimonies(b []byte, each ...*Testimonies) []byte {
	if !slices.ContainsFunc(each, func(all *Testimonies) bool { return len(*all) > 0 }) {
		return b
	}
	var field []byte
	for _, all := range each {
		field = all.append(field)
	}
	return wire.AppendString(wire.AppendUint(b, testimoniesTag), wire.Freeze(field))
}

func readTestimonies(field string, each ...*Testimonies) error {
	r := wire.NewReader(field)
	for _, all := range each {
		all.read(&r)
	}
	return r.End()
}

// testimonies returns those of all the request's visits.
func (q *Request) testimonies() (each []*Testimonies) {
	if q.Visit != nil {
		each = append(each, &q.Visit.Testimonies)
	}
	for _, run := range q.Runs {
		for i := range run.Visits {
			each = append(each, &run.Visits[i].Testimonies)
		}
	}
	return each
}

func (s *Survey) testimonies() (each []*Testimonies) {
	for i := range s.Late {
		each = append(each, &s.Late[i].Testimonies)
	}
	return each
}

// A testified is what a [rules.Testimony] depends on, besides the token.
type testified struct {
	lens.Address
	isFromLostHistory bool
}

// testify returns what the space knows of the edit's subject and those of some records that have left it.
func (w *work) testify(sought []lens.Address) (all Testimonies) {
	if w.run.Forbidden || w.isGuest() || !w.isGuarded() || w.guarding.guard == nil {
		return nil
	}
	for _, a := range sought {
		s := w.seatOf(seat.Rebase(a, "", w.tx.Name()))
		if s.IsHere() || s.Left == 0 {
			continue
		}
		question := testified{a, tenures{w}.isFromLostHistory()}
		testimony, isKnown := w.guarding.testified[question]
		if !isKnown {
			testimony = w.guarding.guard.Testify(a.Key, s.Left)
			w.guarding.testified[question] = testimony
		}
		if testimony != (rules.Testimony{}) {
			all = append(all, Testimony{a, testimony})
		}
	}
	return all
}

// Testimony goes by the record's address, since one of this space's own may have the id of one that has left the other.
// If she has sent her edit here, she is not known to have had a record before it first came.
func (t tenures) Testimony(key lens.Key) rules.Testimony {
	record := t.marks.Cells(key)
	if !record.Exists() || record.Arrived == 0 {
		return rules.Testimony{}
	}
	here := lens.Address{Key: key, Home: record.Home}
	if visit := t.request.Visit; visit != nil {
		if i := slices.IndexFunc(visit.Testimonies, func(own Testimony) bool { return own.Address == seat.Rebase(here, t.tx.Name(), "") }); i >= 0 {
			return visit.Testimonies[i].Testimony
		}
	}
	if met, _ := t.Met(); met == 0 {
		return rules.Testimony{HasHeld: t.hasPassedGuards(key, record)}
	} else if past := seat.PastOf(t.tx.View, here); !past.MayHaveLeft(t.tx.Name(), 0) {
		return rules.Testimony{NoneBefore: past.Last()}
	}
	return rules.Testimony{}
}

// hasPassedGuards reports whether the edit is released, and the guards had let it change a record before some rule held it here.
// Its testimonies have not been kept.
func (w *work) hasPassedGuards(key lens.Key, record *lens.Record) bool {
	changes := func(op lens.Op) bool { return op.Key == key && op.Settle == nil }
	if w.run.Redo == nil || w.isGuest() || record.Arrived > w.run.Redo.Position || !slices.ContainsFunc(w.edit.Ops, changes) {
		return false
	}
	kept := KeptAt(w.tx.View, w.run.Redo.Position)
	return kept != nil && kept.Code == lens.RuleUndecided && kept.Time >= w.config.upgradedAt(w.tx) &&
		!slices.Contains([]string{"", rules.ScopeGuard, rules.HideGuard}, rules.Named(kept.Code, kept.Reason))
}
