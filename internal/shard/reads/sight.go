package reads

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An HTTP writer may send bases and no cursor. Taken at its word it has seen nothing, so each of its writes through a lens
// would be merged with every earlier one, until there were too many to merge. But a base that is the present value shows
// that the writer has missed nothing there. Only a read can find that out, since deciding an edit runs no lens.

// Nor can anything but a read find that a write with no base only sends back what its version shows.

// Uncursored is consecutive edits of an HTTP writer that have yet to be proposed.
type Uncursored struct {
	Writer   space.Writer
	Seq      uint64 // of the first
	Cursors  bool   // says that they need cursors
	Divided  bool   // says that an op of the first may set one field, although its writer set several
	Versions []uint32
	Bodies   [][]byte // each of a [wire.Edit]
}

// A Sighting is what the records say of one such edit.
type Sighting struct {
	Seen     uint64                // a position that its author can be said to have seen
	SentBack map[int][]schema.Slot `json:",omitempty"` // by the index of the op: see [lens.Translator.SentBack]
}

// Sighted returns a sighting for each edit.
var Sighted = define("sighted", func(s *scene) ([]Sighting, *model.Problem) {
	// The records must hold the writer's earlier edits, or a value that undoes one would look unchanged.
	if problem := s.checkGap(s.Uncursored.Writer, s.Uncursored.Seq); problem != nil {
		return nil, problem
	}
	sight, all := s.sightOf(s.Uncursored.Writer), make([]Sighting, len(s.Uncursored.Bodies))
	for i, body := range s.Uncursored.Bodies {
		var edit wire.Edit
		if s.use(0); !s.omitting() && edit.Decode(string(body)) == nil { // past that, it is better to infer nothing than to fail
			all[i].SentBack = sight.leaveOutSentBack(s.Uncursored.Versions[i], edit.Ops, i == 0 && s.Uncursored.Divided)
			if s.Uncursored.Cursors {
				all[i].Seen = sight.next(s.Uncursored.Versions[i], edit.Ops)
			}
		}
	}
	return all, nil
})

// checkGap returns a problem unless a writer's edits before one have all been decided.
func (s *scene) checkGap(writer space.Writer, seq uint64) *model.Problem {
	next := s.Next(writer)
	if seq <= next {
		return nil
	}
	problem := model.Gap.With("edit %d leaves a gap: this writer's next number is %d", seq, next)
	problem.Next = next
	return problem
}

// heldSets returns what a writer's held edits would write to a record.
func (s *scene) heldSets(writer space.Writer, table schema.Slot, id string) []lens.Set {
	record := wire.Key{Table: table, ID: id}
	if s.held == nil && s.HasHadHeld(writer, record) {
		s.held = s.HeldSets(writer)
	}
	return s.held[record]
}

// A sight follows the records through one writer's next edits.
type sight struct {
	*scene
	from    lens.Origin
	records map[recordKey]*sighted
	written map[recordKey][]schema.Slot // by the edits so far
}

type sighted struct {
	*lens.Record
	// seen never rises from one edit to the next. The earlier one may yet be rejected, and leave in place what it overwrote.
	seen uint64
}

func (s *scene) sightOf(w space.Writer) *sight {
	from := lens.Origin{Stamp: lens.Stamp{Position: s.Head(), Subject: w.Subject, Author: w.Author}, Revision: math.MaxUint64}
	return &sight{s, from, map[recordKey]*sighted{}, map[recordKey][]schema.Slot{}}
}

// Status and Parent make a sight a [lens.Index] of the space as it is.
func (s *sight) Status(table schema.Slot, id string) lens.Status { return s.Record(table, id).Status() }

func (s *sight) Parent(table schema.Slot, id string, link schema.Slot) string {
	return s.Record(table, id).Text(link)
}

// leaveOutSentBack takes out of an edit the values that it only sends back, and returns their slots. It leaves any that an
// earlier op or a held edit of the writer may change, since that may be applied or rejected.
func (s *sight) leaveOutSentBack(version uint32, ops []lens.Op, divided bool) map[int][]schema.Slot {
	if s.t.Validate(version, ops) != nil {
		return nil
	}
	all := map[int][]schema.Slot{}
	for i := 0; i < len(ops) && !s.omitting(); i++ {
		op, key := &ops[i], keyOf(&ops[i])
		var slots []schema.Slot
		// A record that cannot be read must still take the write that mends it.
		if (divided || !op.SinglesOut()) && s.View.Record(op.Table, op.ID).Weight() <= pageWork {
			slots = s.t.SentBack(version, op, s.scene)
		}
		slots = slices.DeleteFunc(slots, func(slot schema.Slot) bool {
			return slices.ContainsFunc(s.written[key], func(other schema.Slot) bool { return s.t.Overlaps(slot, other) }) ||
				slices.ContainsFunc(s.heldSets(s.Uncursored.Writer, op.Table, op.ID), func(held lens.Set) bool { return s.t.Overlaps(slot, held.Slot) })
		})
		if op.LeaveOut(slots); len(slots) > 0 {
			all[i] = slots
		}
		for _, set := range lens.WithoutFills(op.Sets) {
			if !slices.Contains(s.written[key], set.Slot) {
				s.written[key] = append(s.written[key], set.Slot)
			}
		}
	}
	return all
}

// next returns the last position before any write that an edit would overwrite and its bases do not account for.
func (s *sight) next(version uint32, ops []lens.Op) uint64 {
	v := s.t.Catalog().Version(version)
	if v == nil || s.t.Validate(version, ops) != nil {
		return 0
	}
	seen := s.Head()
	if _, code, _ := lens.Decide(v, ops, s); code != "" {
		seen = 0 // whoever deleted its record must hear of it
	}
	s.from.Position, s.from.Version = s.from.Position+1, version
	for i := range ops {
		op, key := &ops[i], recordKey{ops[i].Table, ops[i].ID}
		if s.records[key] == nil {
			s.records[key] = &sighted{s.Record(op.Table, op.ID).Clone(), s.Head()}
		}
		r := s.records[key]
		if op.Kind != lens.Create && op.Kind != lens.Update {
			r.seen = 0
		}
		// Each op folds the record, to which the earlier ones may have added a long chain.
		s.worked += r.Weight()
		if s.use(0); s.omitting() {
			return 0
		}
		for j := range op.Sets {
			if position := s.t.FirstUnseen(r.Record, op, &op.Sets[j], &s.from.Stamp); position != 0 {
				r.seen = min(r.seen, position-1)
			}
		}
		seen, s.from.Seen = min(seen, r.seen), r.seen
		s.t.Update(r.Record, op, i, &s.from)
	}
	return seen
}
