package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A plan works out the edit that makes a record equal its row. Each of its ops names one record or item by its id, and has
// only the fields that differ. So the server never has to guess which item is meant, and never makes a copy of one.
type plan struct {
	*run
	ctx context.Context
	it  *item
	// listed has each item that the row names, as it is stored. That is nil for a new one.
	listed map[recordID]*node
	// restating are the ops that repeat what others have done to a list, so that the base has it. They come before the rest.
	ops, restating []lens.NamedOp
	// said are those that come after the rest: see said.go.
	said []lens.NamedOp
	// repeats counts the ops that only write a value which is on show, and hasNews says that a said cell has changed in the source.
	repeats int
	hasNews bool
	// dropped are the items that leave the record's lists.
	dropped []*node
	// refusal makes the row bad, and failure ends the import.
	refusal, failure error
}

// compare finds how a record differs from its row, and the ops that change just that. It leaves the dropped items to the caller.
func (r *run) compare(ctx context.Context, it *item) error {
	p := r.makePlan(ctx, it)
	it.onlyRepeats = !p.hasNews && len(p.restating)+len(p.ops) == p.repeats
	if it.ops, it.said, it.dropped = append(p.restating, p.ops...), p.said, p.dropped; r.Upsert {
		it.err = cmp.Or(p.refusal, r.check(it.ops...))
	}
	return p.failure
}

func (r *run) makePlan(ctx context.Context, it *item) *plan {
	r.fillItem(it)
	p := &plan{run: r, ctx: ctx, it: it, listed: map[recordID]*node{}}
	p.merge()
	for item := range it.row.below() {
		p.listed[item.key()] = it.brought[item.key()].node
	}
	for item := range it.record.below() {
		if _, isListed := p.listed[item.key()]; isListed {
			p.listed[item.key()] = item
		}
	}
	it.differs = p.change(it.row, it.record, lens.NamedOp{})
	p.sayItem()
	return p
}

// change adds the ops that make a stored record or item as a row has it, and returns the paths at which they differ.
// op has the item's new parent and position, if any.
func (p *plan) change(row, stored *node, op lens.NamedOp) (differs []string) {
	op.Op, op.Collection, op.ID, op.Set = lens.Update.String(), stored.name, stored.id, map[string]any{}
	first, differences := len(p.ops), row.differences(stored)
	paths := slices.AppendSeq(slices.Clone(differences), maps.Keys(row.restated))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		before := len(p.ops) + len(p.dropped) + len(op.Set)
		if list := row.lists[path]; list != nil {
			p.changeList(list, stored.storedKey(), row.items[path], stored.items[path], row.isOrdered[path])
		} else {
			p.changeField(path, row, stored, &op)
		}
		if len(p.ops)+len(p.dropped)+len(op.Set) > before && slices.Contains(differences, path) {
			differs = append(differs, path)
		}
	}
	if len(op.Set) > 0 || op.Parent != "" || op.Position != "" {
		p.ops = slices.Insert(p.ops, first, op)
	}
	for _, path := range p.toPin(row, stored, differs) {
		p.pin(stored, path)
	}
	return differs
}

func (p *plan) changeField(path string, row, stored *node, op *lens.NamedOp) {
	f, have := row.fields[path], stored.values[path]
	base, hasBase := row.bases[path]
	if !hasBase {
		base = have
	}
	p.checkErasedValue(path, row, stored)
	rebased, isRebased := row.rebased[path]
	given, isRestated := row.arrays[path]
	if isRestated { // this follows the op that changes the array, and changes nothing
		restating := stored.op(lens.Update)
		restating.Set, restating.Base = map[string]any{path: given}, map[string]any{path: given}
		p.ops = append(p.ops, restating)
	} else if given = row.values[path]; slices.Contains(row.defaulted, path) {
		p.refusal = cmp.Or(p.refusal, row.errNull(path))
	}
	switch {
	case isRebased:
		op.Set[path] = rebased
	case isRestated:
	case row.entries[path] != nil:
		p.ops = append(p.ops, row.entries[path]...)
	case given == nil && f.list != nil && showsFirst(f.list):
		if op.Set[path] = nil; !p.keepsFirst(f.list, stored.storedKey(), have) {
			p.checkDrop(f.list, stored.storedKey())
		}
	case given == nil && !row.nulls[path] && (p.it.isUnsaid(stored, path) || p.followsFormula(stored, path)):
		row.leaveOutEmpty(path) // as for a new record
		if hasBase && base != nil && !p.it.isUnsaid(stored, path) && row.canSay(path) {
			p.say(stored, map[string]any{path: nil})
		}
	case f.list != nil && !showsFirst(f.list): // an update replaces such a list only if it says what it replaces
		whole := *op
		whole.Parent, whole.Position, whole.Set, whole.Base = "", "", map[string]any{path: f.wanted(base, given, nil)}, map[string]any{path: base}
		p.ops = append(p.ops, whole)
	default:
		op.Set[path] = f.wanted(base, given, &p.refusal)
	}
	if _, isSet := op.Set[path]; isSet && hasBase {
		op.Base = with(op.Base, path, base)
	}
}

// with sets one entry of an object, which may be nil, and returns the object.
func with(object map[string]any, key string, v any) map[string]any {
	if object == nil {
		object = map[string]any{}
	}
	object[key] = v
	return object
}

// changeList adds the ops that give a parent the items that a row lists, in their order. isOrdered has it write that order even if it is stored.
func (p *plan) changeList(list *shape, parent recordID, given, stored []*node, isOrdered bool) {
	found, places := p.find(list, given, stored), map[*node]int{}
	for i, item := range stored {
		places[item] = i
	}
	for i, item := range given {
		if found[i] == nil && item.id == "" {
			p.checkErased(list, parent.id)
			break
		}
	}
	// New items stand last. One that comes from elsewhere has its old position.
	isInOrder, last := !isOrdered, 0
	for _, item := range found {
		place, stays := places[item]
		if item == nil {
			place, stays = len(stored), true
		}
		isInOrder, last = isInOrder && stays && place >= last, place
	}
	for i, item := range given {
		var op lens.NamedOp
		if _, stays := places[found[i]]; !stays || item.isPlaced {
			op.Parent = parent.id
		}
		if !isInOrder {
			op.Position = positionOf(i)
		}
		if delete(places, found[i]); found[i] == nil {
			p.create(item, op)
		} else {
			p.restore(found[i], &op)
			p.change(item, found[i], op)
		}
		p.refusal = cmp.Or(p.refusal, p.checkShown(item, found[i]))
	}
	for _, item := range stored {
		if _, leaves := places[item]; !leaves {
			continue
		}
		p.checkDrop(list.table, parent)
		if _, isListed := p.listed[item.key()]; !isListed {
			p.dropped = append(p.dropped, item)
		}
	}
}

// find returns the stored item that each of a row's is, or nil for a new one. One with no id is found by its values.
func (p *plan) find(list *shape, given, stored []*node) []*node {
	found := make([]*node, len(given))
	var unnamed []int
	for i, item := range given {
		if found[i] = p.listed[item.key()]; item.id == "" {
			unnamed = append(unnamed, i)
		}
	}
	free := slices.DeleteFunc(slices.Clone(stored), func(item *node) bool { _, isListed := p.listed[item.key()]; return isListed })
	if len(unnamed) == 0 || len(free) == 0 {
		return found
	} else if showsFirst(list.table) || len(unnamed) == len(given) && slices.EqualFunc(given, free, (*node).agrees) {
		return free
	}
	have := expr.MapItems(free, (*node).likeness)
	want := expr.MapItems(unnamed, func(i int) any { return given[i].likeness() })
	pairs, replaced := overlay{}.pair(list.asArray(), have, want)
	for i, at := range pairs {
		if at >= 0 {
			found[unnamed[i]] = free[at]
		} else if at, replaces := replaced[i]; replaces && p.Upsert {
			p.checkReplacement(given[unnamed[i]], free[at])
		}
	}
	return found
}

// checkReplacement refuses to delete an item for a new one that may as well be the same, if somebody's work would go with it.
func (p *plan) checkReplacement(item, stored *node) {
	hasMore, err := p.hasMore(p.ctx, p.it.space, stored.key(), item)
	if p.failure = cmp.Or(p.failure, err); hasMore {
		p.refusal = errMayReplace(item.content(true), stored.content(true))
	}
}

// asArray returns the type that a list would have if it were an array of its items' contents.
func (s *shape) asArray() schema.Type {
	item := schema.Type{Kind: schema.Object, Fields: map[string]schema.Type{}}
	for _, path := range s.paths() {
		if item.Fields[path] = (schema.Type{Kind: schema.JSON}); !s.isList(path) {
			item.Fields[path] = s.fields[path].Type
		}
	}
	return schema.Type{Kind: schema.Array, Of: &item}
}

// likeness returns the content by which an item is paired, with a key for each path that it speaks of.
func (n *node) likeness() any {
	content := n.content(false)
	for _, path := range n.paths() {
		if n.speaksOf(path) && content[path] == nil {
			content[path] = nil
		}
	}
	return content
}

// create adds the ops for a new item. op has its parent, and perhaps its position.
func (p *plan) create(item *node, op lens.NamedOp) {
	op.Op, op.Collection, op.ID, op.Set = lens.Create.String(), item.name, cmp.Or(item.id, item.newItemID(op.Parent)), item.filled()
	p.ops = append(p.ops, op)
	for _, path := range item.defaulted {
		p.refusal = cmp.Or(p.refusal, item.errNull(path))
	}
	for _, path := range slices.Sorted(maps.Keys(item.items)) {
		p.changeList(item.lists[path], recordID{op.Collection, op.ID}, item.items[path], nil, false)
	}
}

// restore brings back an item that the row lists, if it has been deleted. It takes the new parent from op, and writes that first,
// since to restore an item under a deleted parent is a conflict.
func (p *plan) restore(item *node, op *lens.NamedOp) {
	if move := item.op(lens.Update); p.it.brought[item.key()].isDeleted {
		move.Parent, op.Parent = op.Parent, ""
		// An edit that names only deleted records is rejected, so this one names the row's too.
		p.ops = append(p.ops, p.it.record.op(lens.Update), move, item.op(lens.Restore))
	}
}

func (n *node) op(kind lens.OpKind) lens.NamedOp {
	return lens.NamedOp{Op: kind.String(), Collection: n.name, ID: n.id}
}

// keepsFirst reports whether the item from which a field has its value stays when that is emptied, as it does for its other values.
func (p *plan) keepsFirst(list *schema.Table, parent recordID, value any) (keeps bool) {
	all, err := p.allItems(p.ctx, p.it.space, parent, list)
	emptied, field := p.shape.named(list.Name).newNode(""), list.Fields[0]
	emptied.values[field.Path], p.failure = nil, cmp.Or(p.failure, err)
	for id, item := range all {
		if !expr.Equal(item[field.Path], value) {
			continue
		}
		keeps, err = p.hasMore(p.ctx, p.it.space, recordID{list.Name, id}, emptied)
		if p.failure = cmp.Or(p.failure, err); !keeps {
			break
		}
	}
	return keeps && p.t.Slot(field.Slot).Def.Nullable()
}

// checkDrop refuses to remove the one item that a version shows of a list if another would take its place.
// The record would still differ from its row, and each run would remove one more.
func (p *plan) checkDrop(list *schema.Table, parent recordID) {
	if !p.Upsert || !showsFirst(list) {
		return
	}
	all, err := p.allItems(p.ctx, p.it.space, parent, list)
	if p.failure = cmp.Or(p.failure, err); len(all) > 1 {
		p.refusal = fmt.Errorf("%s is the first of %d items, and the next would take its place: remove it at a version that shows them all", list.List.Path, len(all))
	}
}
