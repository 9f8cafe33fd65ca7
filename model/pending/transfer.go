package pending

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Transfer gives a new edit the ops that some named ops stand for, and then one that moves a record on show to another space.
// As with [Space.Save], the caller stores and adds the edit, and the error is a [*lens.Error].
func (s *Space) Transfer(e *Edit, collection, id string, transfer lens.Transfer, named ...lens.NamedOp) error {
	table := s.device.t.Catalog().Version(e.Version).Table(collection)
	if table == nil || table.Part != nil || table.List != nil {
		return &lens.Error{Code: lens.Invalid, Reason: fmt.Sprintf("version %d does not store %q as a collection of its own, so its moves cannot be queued", e.Version, collection)}
	} else if doc, _, _ := s.Get(e.Version, collection, id); doc == nil {
		return &lens.Error{Code: lens.RecordMissing, Reason: fmt.Sprintf("%s %q is not on this device", collection, id)}
	}
	key := lens.Key{Table: table.Slot, ID: id}
	for _, q := range s.device.ops[key] {
		if earlier := q.op().Transfer; earlier != nil && !slices.Contains(transfer.After, earlier.To) {
			transfer.After = append(transfer.After, earlier.To)
		}
	}
	if transfer.To == s.name && transfer.After == nil {
		return &lens.Error{Code: lens.Invalid, Reason: "the record would move to the space that it is in"}
	}
	if len(named) > 0 {
		if _, err := s.Save(e, named); err != nil {
			return err
		}
	}
	e.Space, e.Ops = s.name, append(e.Ops, lens.Op{Address: lens.Address{Key: key}, Transfer: &transfer})
	saving{s, map[lens.Key]sight{}}.complete(queued{e, len(e.Ops) - 1}, nil)
	return s.device.t.Validate(e.Version, e.Ops)
}
