package importer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// An erasure leaves nothing of an item but its id, so a row could bring back one that it gives no id. The space in which an imported
// item is erased therefore notes the mark of its list. The id that an import makes begins with that mark too, which serves while a node
// of release 0.4 leads. The rest is random, and so tells nothing of the erased values.

// newItemID returns an id for a new item of a list.
func (s *shape) newItemID(parent string) string {
	random := make([]byte, model.MarkDigits/2)
	rand.Read(random)
	return fmt.Sprintf("%s%x", model.ListMark(s.table.Slot, parent), random)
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
	for i, space := range p.spacesOfRecord() {
		hasErased, err := p.hasErasedFrom(space, list, parent)
		if hasErased {
			p.refusal = fmt.Errorf("it adds an item with no id to %s, from which one has been erased: "+
				"take that out of the source, and if this is another, give it an id or give --twins %s", list.name, NewRecord)
		} else if isFormer := i > 0; !isFormer || !admin.Is(err, model.Forbidden) {
			p.failure = cmp.Or(p.failure, err)
		}
	}
}

// checkErasedValue is [plan.checkErased] for a list of plain values.
func (p *plan) checkErasedValue(path string, row, stored *node) {
	f := row.fields[path]
	if f.list == nil || row.values[path] == nil {
		return
	}
	isAdding := !f.has(stored.values[path], row.values[path])
	if !showsFirst(f.list) {
		values := map[member]any{}
		isAdding = len(except(f.members(row.values[path], values), f.members(stored.values[path], values))) > 0
	}
	for _, list := range row.inner { // a row of a union that has no kind has one for each source
		if isAdding && list.table.List.Path == path {
			p.checkErased(list, stored.storedKey().id)
		}
	}
}

// A recordIn is a record in one space.
type recordIn struct {
	space string
	recordID
}

// spacesOfRecord returns the space of the row's record, and then those that it has been in. An erased item stays behind in a move.
func (p *plan) spacesOfRecord() []string {
	found, _ := p.formerSpaces.Load(recordIn{p.it.space, p.it.record.key()})
	former, _ := found.([]string)
	return append([]string{p.it.space}, former...)
}

func (p *plan) hasErasedFrom(space string, list *shape, parent string) (bool, error) {
	ids, err := p.Client.Marked(p.ctx, space, list.name, p.Version, []string{model.ListMark(list.table.Slot, parent)})
	for _, id := range ids {
		if _, err := p.Client.DeletedRecord(p.ctx, space, list.name, id, p.Version); isErased(err) {
			return true, nil
		} else if problem, _ := errors.AsType[*model.Problem](err); err != nil && !admin.Is(err, model.NoRecord) && (problem == nil || problem.MovedTo == "") {
			return false, err
		}
	}
	return false, err
}

// isErased reports whether a read has failed because its record has been erased.
func isErased(err error) bool {
	problem, _ := errors.AsType[*model.Problem](err)
	return admin.Is(err, model.NoRecord) && strings.HasSuffix(problem.Detail, "has been erased")
}
