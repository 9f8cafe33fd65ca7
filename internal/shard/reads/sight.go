package reads

import (
	"math"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An HTTP writer may send bases and no cursor. Taken at its word it has seen nothing, so each of its writes through a lens
// would be merged with every earlier one, until there were too many to merge. But a base that is the present value shows
// that the writer has missed nothing there. Only a read can find that out, since deciding an edit runs no lens.

// Uncursored is consecutive edits of an HTTP writer that have yet to be proposed.
type Uncursored struct {
	Writer   space.Writer
	Versions []uint32
	Bodies   [][]byte // each of a [wire.Edit]
}

// Sighted returns, for each edit, a position that its author can be said to have seen.
var Sighted = define("sighted", func(s *scene) ([]uint64, *model.Problem) {
	sight, seen := s.sightOf(s.Uncursored.Writer), make([]uint64, len(s.Uncursored.Bodies))
	for i, body := range s.Uncursored.Bodies {
		var edit wire.Edit
		if s.use(0); !s.omitting() && edit.Decode(string(body)) == nil { // past that, it is better to infer nothing than to fail
			seen[i] = sight.next(s.Uncursored.Versions[i], edit.Ops)
		}
	}
	return seen, nil
})

// A sight follows the records through one writer's next edits.
type sight struct {
	*scene
	from    lens.Origin
	records map[recordKey]*sighted
}

type sighted struct {
	*lens.Record
	// seen never rises from one edit to the next. The earlier one may yet be rejected, and leave in place what it overwrote.
	seen uint64
}

func (s *scene) sightOf(w space.Writer) *sight {
	from := lens.Origin{Stamp: lens.Stamp{Position: s.Head(), Subject: w.Subject, Author: w.Author}, Revision: math.MaxUint64}
	return &sight{s, from, map[recordKey]*sighted{}}
}

// Status and Parent make a sight a [lens.Index] of the space as it is.
func (s *sight) Status(table schema.Slot, id string) lens.Status { return s.Record(table, id).Status() }

func (s *sight) Parent(table schema.Slot, id string, link schema.Slot) string {
	return s.Record(table, id).Text(link)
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
