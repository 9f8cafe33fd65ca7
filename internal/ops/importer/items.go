package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An item that one row drops and another lists has moved, and keeps the fields that the source does not have. The other row may
// come anywhere, so an upsert puts off each row that drops an item or claims one until it has read them all.

// putOff notes which items a row drops from its record, and which it claims from others. It reports whether there are any.
func (r *run) putOff(space *spaceState, it *item, record map[string]any) bool {
	for path, want := range r.changes(it, record) {
		if !r.isList(path) {
			continue
		}
		have, _ := valueAt(record, path)
		list, wanted := r.Collection+"."+path, idsOf(want)
		for _, id := range idsOf(have) {
			if id != "" && !slices.Contains(wanted, id) {
				it.drops = append(it.drops, recordID{list, id})
			}
		}
		for _, id := range wanted {
			if holder := space.holders[recordID{list, id}]; holder != "" && holder != it.op.ID {
				it.claims = append(it.claims, recordID{list, id})
			}
		}
	}
	if it.isPutOff = len(it.drops)+len(it.claims) > 0; it.isPutOff {
		it.record = record
	}
	return it.isPutOff
}

// noteHolder notes the items of a stored record's lists.
func (r *run) noteHolder(space *spaceState, id string, record map[string]any) {
	for _, field := range r.fields {
		if list, _ := valueAt(record, field.Path); field.Kind == schema.JSON && r.isList(field.Path) {
			for _, item := range slices.DeleteFunc(idsOf(list), func(id string) bool { return id == "" }) {
				space.holders[recordID{r.Collection + "." + field.Path, item}] = id
			}
		}
	}
}

// sendPutOff sends the rows that were put off. Each is compared with its record as it was first read, but for the items that change rows.
func (r *run) sendPutOff(ctx context.Context) error {
	moving, isClaimed := map[xxh3.Uint128]any{}, map[xxh3.Uint128]bool{}
	for _, it := range r.later {
		for _, id := range it.claims {
			isClaimed[keyOf(it.space, id)] = true
		}
	}
	for _, it := range r.later {
		for _, id := range it.drops {
			if key := keyOf(it.space, id); isClaimed[key] {
				moving[key] = r.takeOut(it.record, id)
			} else if line := r.lines[key]; line != 0 {
				it.err = fmt.Errorf("its item %.60q of %s cannot go to line %d, whose record is new or has gone", id.id, id.collection, line)
			} else if r.firstUnread != 0 {
				it.err = fmt.Errorf("it would delete the item %.60q of %s, which a bad row may list: correct line %d first", id.id, id.collection, r.firstUnread)
			}
		}
		it.drops = slices.DeleteFunc(it.drops, func(id recordID) bool { return !isClaimed[keyOf(it.space, id)] }) // those are deleted
	}
	for _, it := range r.later {
		it.isPutOff = false
		for _, id := range it.claims {
			if item := moving[keyOf(it.space, id)]; item != nil {
				it.record[r.pathOf(id)] = append(r.listOf(it.record, id), item)
			} else {
				it.err = errItemTaken(id)
			}
		}
	}
	return r.send(ctx, r.later, 1)
}

func (r *run) pathOf(item recordID) string {
	return strings.TrimPrefix(item.collection, r.Collection+".")
}

func (r *run) listOf(record map[string]any, item recordID) []any {
	list, _ := valueAt(record, r.pathOf(item))
	items, _ := list.([]any)
	return items
}

// takeOut removes an item from a record that has it, and returns it.
func (r *run) takeOut(record map[string]any, id recordID) (item any) {
	list := r.listOf(record, id)
	if i := slices.Index(idsOf(list), id.id); i >= 0 {
		item = list[i]
		record[r.pathOf(id)] = slices.Delete(list, i, i+1)
	}
	return item
}

// moves returns the ops that bring a row the items that it claims.
func (it *item) moves() (ops []lens.NamedOp) {
	for _, id := range it.claims {
		ops = append(ops, lens.NamedOp{Op: lens.Update.String(), Collection: id.collection, ID: id.id, Parent: it.op.ID})
	}
	return ops
}

func errItemTaken(id recordID) error {
	return fmt.Errorf("the space has an item of %s with the id %.60q already: %s", id.collection, id.id, itemAdvice)
}
