package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An item that one row drops and another lists has moved, and keeps the fields that the source does not have. The other row may
// come anywhere, so an upsert puts off each row that drops an item or claims one until it has read them all.

// A broughtItem is one that a row lists, and that its record does not show.
type broughtItem struct {
	*node
	// isDeleted says that no row drops it, since it has been deleted, or is hidden with a deleted parent.
	isDeleted bool
}

// leaving returns the items that a row drops, with those below them.
func (it *item) leaving() (all []*node) {
	for _, item := range it.dropped {
		all = slices.AppendSeq(append(all, item), item.below())
	}
	return all
}

// refuseCrossings makes two rows bad if an item leaves one of them for the other, which is in another space.
// It could only be copied, without what this version cannot see, and the other space's item may as well be another.
func (r *run) refuseCrossings() {
	takers := map[recordID][]*item{}
	for _, it := range r.later {
		for _, id := range it.newcomers {
			takers[id] = append(takers[id], it)
		}
	}
	for _, it := range r.later {
		for _, item := range it.leaving() {
			if r.lines[keyOf(it.space, item.key())] != 0 {
				continue
			}
			for _, taker := range takers[item.key()] {
				err := fmt.Errorf("the item %.60q of %s cannot move from %s, on line %d, to %s, on line %d: to replace it with a new item, give that another id",
					item.id, item.name, it.space, it.line, taker.space, taker.line)
				it.err, taker.err = cmp.Or(it.err, err), cmp.Or(taker.err, err)
			}
		}
	}
}

// settleItems gives the rows of one space the items that they claim, and has them delete those that no row lists.
func (r *run) settleItems(ctx context.Context, rows []*item) error {
	free := map[recordID]*node{}
	for _, it := range rows {
		for _, item := range it.leaving() {
			free[item.key()] = item
		}
	}
	takers, all := map[int]*item{}, map[int]*item{} // by line
	for _, it := range rows {
		all[it.line] = it
		if len(it.claims) == 0 && !it.restatesDrop {
			continue
		} else if err := r.bring(ctx, it, free); err != nil {
			return err
		}
		takers[it.line] = it
	}
	for _, it := range rows {
		r.release(it, takers, all)
	}
	return nil
}

// bring finds the items that a row claims, and compares it with those too.
func (r *run) bring(ctx context.Context, it *item, free map[recordID]*node) error {
	it.brought = map[recordID]broughtItem{}
	for _, id := range it.claims { // an item comes before those below it
		if it.brought[id].node != nil {
			continue
		}
		found := broughtItem{node: free[id]}
		if found.node == nil {
			var err error
			if found.node, err = r.readDeleted(ctx, it, id); found.node == nil || err != nil {
				return err
			}
			found.isDeleted = true
		}
		it.brought[id] = found
		for item := range found.below() {
			it.brought[item.key()] = broughtItem{node: item}
		}
	}
	return r.compare(ctx, it)
}

// readDeleted reads an item that a row claims and no row drops. If that is not a deleted one, the row is bad.
func (r *run) readDeleted(ctx context.Context, it *item, id recordID) (*node, error) {
	deleted, err := r.Client.DeletedRecord(ctx, it.space, id.collection, id.id, r.Version)
	switch problem, _ := errors.AsType[*model.Problem](err); {
	case err == nil:
		return r.shape.named(id.collection).read(id.id, deleted)
	case !admin.Is(err, model.NoRecord):
		return nil, err
	case isErased(err): // another id would bring its values back
		it.err = fmt.Errorf("%s: take it out of the source", problem.Detail)
	default:
		it.err = errItemTaken(id)
	}
	return nil, nil
}

// release has a row delete each item that it drops, unless another row lists it. The row then waits for that one.
func (r *run) release(it *item, takers, all map[int]*item) {
	for _, item := range it.leaving() {
		switch line := r.lines[keyOf(it.space, item.key())]; {
		case line == it.line:
		case takers[line] != nil:
			it.takers = append(it.takers, takers[line])
		case all[line] != nil && all[line].record.addPlaces(map[recordID]placed{})[item.key()].node != nil:
			// That row has given this one the item's parent, and keeps the item. It moves it back itself.
		case line != 0:
			it.err = cmp.Or(it.err, fmt.Errorf("its item %.60q of %s cannot go to line %d, whose record is new or has gone", item.id, item.name, line))
		case r.firstUnread != 0:
			it.err = cmp.Or(it.err, fmt.Errorf("it would delete the item %.60q of %s, which a bad row may list: correct line %d first", item.id, item.name, r.firstUnread))
		case slices.Contains(it.dropped, item):
			it.ops = append(it.ops, item.deletion())
		}
	}
}

// deletion returns the op that deletes a stored item. Its base is all that imports have written to it, if others have written too.
func (n *node) deletion() lens.NamedOp {
	op := n.op(lens.Delete)
	if n.base != nil {
		op.Base = n.base.whole()
	}
	return op
}

// nextWave parts some rows into those whose items have been taken, and the rest. Rows that wait for each other go together.
func nextWave(waiting []*item) (wave, rest []*item) {
	for _, it := range waiting {
		if bad := slices.IndexFunc(it.takers, func(taker *item) bool { return taker.err != nil }); bad >= 0 {
			it.err = cmp.Or(it.err, errTaker(it.takers[bad]))
		}
		if it.err == nil && slices.ContainsFunc(it.takers, func(taker *item) bool { return !taker.hasGone }) {
			rest = append(rest, it)
		} else {
			wave = append(wave, it)
		}
	}
	if wave == nil {
		wave, rest = rest, nil
	}
	for _, it := range wave {
		it.hasGone = true
	}
	return wave, rest
}

// errTaker returns why a row cannot give an item to one that is bad. If that one is looked up again, so is this.
func errTaker(taker *item) error {
	err := fmt.Errorf("it gives an item to line %d, which is bad", taker.line)
	if _, is := errors.AsType[overtaken](taker.err); is {
		return overtaken{err}
	}
	return err
}

func errItemTaken(id recordID) error {
	return fmt.Errorf("the space has an item of %s with the id %.60q already: %s", id.collection, id.id, itemAdvice)
}
