package program

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// TargetsOf returns the records that a kept edit names, as parents too. A program's may have been kept before it was made into ops.
// It then names them by their ids alone, and hasHomes is false.
func TargetsOf(t *lens.Translator, kept *decide.Kept) (targets []lens.Address, hasHomes bool) {
	var edit wire.Edit
	if kept.Body == "" || edit.Decode(kept.Body) != nil {
		for _, key := range targetsOfDraft(t, kept) {
			targets = append(targets, lens.Address{Key: key})
		}
		return targets, false
	}
	for i := range edit.Ops {
		op := &edit.Ops[i]
		targets = append(targets, op.Address)
		if op.Move != nil {
			targets = append(targets, op.Move.To)
		}
		for link, id := range op.Links(t.LinksOf(kept.Version, op.Table)) {
			parent := lens.Address{Key: lens.Key{Table: link.Table, ID: id}}
			if at := slices.IndexFunc(op.Parents, func(p lens.Parent) bool { return p.Key == parent.Key }); at >= 0 {
				parent = op.Parents[at].Address
			}
			targets = append(targets, parent)
		}
	}
	return targets, true
}

func targetsOfDraft(t *lens.Translator, kept *decide.Kept) (targets []lens.Key) {
	version := t.Catalog().Version(kept.Version)
	draft, _ := Decode(kept.Text) // a device's edit has none
	decoder := json.NewDecoder(strings.NewReader(draft.Ops))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil
	}
	for n := 0; n < lens.MaxOps && decoder.More(); n++ {
		var op struct{ Collection, ID, Parent string }
		if decoder.Decode(&op) != nil {
			break
		}
		table := version.Table(op.Collection)
		if table == nil {
			continue
		}
		targets = append(targets, lens.Key{Table: table.Slot, ID: op.ID})
		if table.Link != nil {
			targets = append(targets, lens.Key{Table: table.Link.Table, ID: op.Parent})
		}
	}
	return targets
}
