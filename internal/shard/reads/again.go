package reads

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Again is what an admin must know to apply a kept edit again.
type Again struct {
	Reason    string
	Reapplied uint64
	// IsInDoubt says that a restore may have lost the edit since, from another space.
	IsInDoubt bool `json:",omitempty"`
	// IsPossible is false if the edit is wrong in itself, or is not kept whole.
	IsPossible bool
	// Restores are the deleted records that the edit writes to, and those whose deletes hide them, parents first.
	Restores []lens.Address
}

// Reapplication reads the rejected edit whose position is After.
var Reapplication = define("reapplication", func(s *scene) (Again, *model.Problem) {
	kept := decide.KeptAt(s.View, s.After)
	if kept == nil {
		return Again{}, model.NoRejection.With("%s keeps no rejected edit at position %d", s.Space, s.After)
	}
	again := Again{Reason: kept.Reason, Reapplied: kept.Reapplied}
	again.IsPossible = kept.Body+kept.Text != "" && kept.Code != lens.Invalid && kept.Code != lens.TooLarge
	again.IsInDoubt = again.IsPossible && kept.IsInDoubt(s.Epoch)
	if ops, ok := opsOf(kept); ok && s.t.Validate(kept.Version, ops) == nil {
		again.Restores = s.restoresFor(kept.Version, ops)
	}
	return again, nil
})

func (s *scene) restoresFor(version uint32, ops []lens.Op) (restores []lens.Address) {
	visited := map[lens.Key]bool{}
	// op is nil for a record that the edit only needs.
	var restore func(key lens.Key, op *lens.Op)
	restore = func(key lens.Key, op *lens.Op) {
		if visited[key] && op == nil {
			return
		}
		isNew, record := !visited[key], s.View.Record(key.Table, key.ID)
		owner, _ := seat.Read(s.View, key).Owner()
		if visited[key] = true; !owner.IsHere() {
			record = move.Departed(s.View, lens.Address{Key: key, Home: owner.Home})
		}
		for _, link := range s.t.LinksOf(version, key.Table) {
			id := record.Text(link.Slot)
			if op != nil && op.Find(link.Slot) != nil {
				id = op.Text(link.Slot)
			}
			if id != "" {
				restore(lens.Key{Table: link.Table, ID: id}, nil)
			}
		}
		// Only its new space can tell whether a record that has moved is deleted. To restore a live one changes nothing.
		if isNew && (record.Deleted() || !owner.IsHere()) {
			restores = append(restores, lens.Address{Key: key, Home: owner.Home})
		}
	}
	// A delete needs nothing restored, unless the edit would be rejected again because all of its records are out of sight.
	onlyDeletes := !slices.ContainsFunc(ops, func(op lens.Op) bool { return op.Kind() != lens.Delete || !op.Program })
	for i := range ops {
		if op := &ops[i]; op.Kind() != lens.Delete || onlyDeletes && s.View.Record(op.Table, op.ID).IsLive() {
			if restore(op.Key, op); op.Move != nil {
				restore(op.Move.To.Key, nil)
			}
		}
	}
	return restores
}
