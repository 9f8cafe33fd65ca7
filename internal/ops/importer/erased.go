package importer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// An erasure leaves nothing of an item but its id, so a row could bring back one that it gives no id. The id that an import makes for
// such an item therefore begins with a mark of its list and its parent. The rest is random, and so tells nothing of the erased values.

func (s *shape) markUnder(parent string) string {
	return fmt.Sprintf("%0*x", model.MarkDigits, xxh3.HashString(fmt.Sprint(s.table.Slot, " ", parent)))
}

// newItemID returns an id for a new item of a list.
func (s *shape) newItemID(parent string) string {
	random := make([]byte, model.MarkDigits/2)
	rand.Read(random)
	return fmt.Sprintf("%s%x", s.markUnder(parent), random)
}

// withItemIDs returns a copy of a row in which every item has an id.
func (n *node) withItemIDs() *node {
	if len(n.items) == 0 {
		return n
	}
	row := n.clone()
	for _, parent := range slices.AppendSeq([]*node{row}, row.below()) { // each comes before its items
		for _, items := range parent.items {
			for _, item := range items {
				if item.id == "" {
					item.id = item.newItemID(parent.id)
				}
			}
		}
	}
	return row
}

// checkErased makes a row bad that adds an item with no id to a list from which such an item has been erased.
func (p *plan) checkErased(list *shape, parent string) {
	if p.Twins == NewRecord || !p.Upsert {
		return
	}
	ids, err := p.Client.Marked(p.ctx, p.it.space, list.name, p.Version, []string{list.markUnder(parent)})
	for i := 0; i < len(ids) && err == nil; i++ {
		if _, err = p.Client.DeletedRecord(p.ctx, p.it.space, list.name, ids[i], p.Version); isErased(err) {
			p.refusal = fmt.Errorf("it adds an item with no id to %s, from which one has been erased: "+
				"take that out of the source, and if this is another, give it an id or give --twins %s", list.name, NewRecord)
		}
		if admin.Is(err, model.NoRecord) {
			err = nil
		}
	}
	if p.failure == nil {
		p.failure = err
	}
}

// isErased reports whether a read has failed because its record has been erased.
func isErased(err error) bool {
	problem, _ := errors.AsType[*model.Problem](err)
	return admin.Is(err, model.NoRecord) && strings.HasSuffix(problem.Detail, "has been erased")
}
