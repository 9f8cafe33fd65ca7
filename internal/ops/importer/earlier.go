package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file asks a record's history what the record itself does not show.

func isByImport(event *model.Event) bool { return lens.IsImport(event.Author) }

// judgeAbsence decides on a row whose id is taken by a record that the collection does not show. Whoever has deleted, moved or
// erased that, or made it leave the collection, meant it to be gone. Otherwise the row is bad, unless the record has its values.
func (r *run) judgeAbsence(ctx context.Context, it *item) error {
	key, past := it.row.key(), r.newReplay()
	var isKnown, isReverted, isDeleted, hasLeft bool
	err := r.eachEvent(ctx, it.space, key, func(event *model.Event) {
		past.apply(event)
		if op := event.Written; op.ID == key.id && (op.Op == lens.Delete.String() || op.Op == lens.Restore.String()) {
			_, isRevert := model.SelectionOf(event.Author)
			isDeleted = op.Op == lens.Delete.String()
			isReverted = isDeleted && isRevert
		}
		if op := event.Translated; op != nil && (recordID{op.Collection, op.ID}) == key {
			hasLeft = op.Op == lens.Delete.String() && !isByImport(event)
		}
		isKnown = isKnown || event.Written.ID == key.id && event.Written.Op != lens.Update.String()
	})
	it.row.leaveOutEmpty(r.shape.computed...)
	if stored := past.record(key); isReverted {
		it.err = fmt.Errorf("a revert has deleted the record %.60q: undo that revert and import with --upsert, or give the row a new id", key.id)
	} else if err == nil && isKnown && !isDeleted && !hasLeft && !it.hasMadeID() && (stored == nil || !it.row.agrees(stored)) {
		if _, err = r.Client.DeletedRecord(ctx, it.space, key.collection, key.id, r.Version); admin.Is(err, model.NoRecord) {
			it.err = fmt.Errorf("the id %.60q is that of a record which %s does not show, since a filter hides it or it is in another collection", key.id, key.collection)
			return nil
		}
	}
	return err
}

// isWritten reports whether anybody has given a value to a slot of a record or an item, at any version. It cannot ask that of imports
// alone, since a move or a trimmed log leaves only the last write.
func (r *run) isWritten(ctx context.Context, space string, key recordID, slot *lens.Slot) (isWritten bool, err error) {
	err = r.eachEvent(ctx, space, key, func(event *model.Event) {
		if table := r.tableOf(event); table != nil && event.Written.ID == key.id {
			isWritten = isWritten || slices.ContainsFunc(table.Fields, func(f schema.Field) bool {
				return valueAt(event.Written.Set, f.Path) != nil && r.t.Slot(f.Slot).Sets(slot)
			})
		}
	})
	return isWritten, err
}

// hasMore reports whether anybody has given a stored item a value, at any version, of which a row's item does not speak.
func (r *run) hasMore(ctx context.Context, space string, stored recordID, item *node) (hasMore bool, err error) {
	spoken := []schema.Slot{item.table.Link.Slot, item.table.List.Order}
	for _, path := range item.paths() {
		if item.speaksOf(path) {
			spoken = append(spoken, item.slotsAt(path)...)
		}
	}
	weigh := func(event *model.Event) {
		if table := r.tableOf(event); table != nil && table.Slot == item.table.Slot {
			hasMore = hasMore || slices.ContainsFunc(table.Fields, func(f schema.Field) bool {
				v, def := valueAt(event.Written.Set, f.Path), r.t.Slot(f.Slot).Def
				return v != nil && !same(def.Type, v, def.Default) && !slices.Contains(spoken, f.Slot)
			})
		} else if table != nil && table.Link != nil && table.Link.Table == item.table.Slot {
			hasMore = hasMore || !slices.Contains(spoken, table.Link.Slot)
		}
	}
	err = r.eachEvent(ctx, space, stored, weigh)
	// A history lacks the items of lists that its version does not have.
	if head := r.t.Catalog().Version(r.t.Catalog().Head()); head != r.version && head.TableBySlot(item.table.Slot) != nil {
		err = cmp.Or(err, r.eachEventAt(ctx, head.Number, space, recordID{head.TableBySlot(item.table.Slot).Name, stored.id}, weigh))
	}
	return hasMore, err
}

// allItems returns, by id, the items that a parent has in a list, of which the version may show only one.
func (r *run) allItems(ctx context.Context, space string, parent recordID, list *schema.Table) (map[string]model.Document, error) {
	all, err := r.itemsEver(ctx, space, parent, list)
	maps.DeleteFunc(all, func(_ string, item model.Document) bool { return item == nil })
	return all, err
}

// itemsEver is allItems with nil for each item that has been deleted.
func (r *run) itemsEver(ctx context.Context, space string, parent recordID, list *schema.Table) (map[string]model.Document, error) {
	all := map[string]model.Document{}
	err := r.eachEvent(ctx, space, parent, func(event *model.Event) {
		if table := r.tableOf(event); table != nil && table.Slot == list.Slot {
			all[event.Written.ID] = nil
		}
	})
	for id := range all {
		if err == nil {
			all[id], _, err = r.Client.Record(ctx, space, list.Name, id, r.Version)
		}
	}
	return all, err
}

// tableOf returns the table that an event has written, as its own version has it, or nil.
func (r *run) tableOf(event *model.Event) *schema.Table {
	if version := r.t.Catalog().Version(cmp.Or(event.Version, r.Version)); version != nil {
		return version.Table(event.Written.Collection)
	}
	return nil
}

// eachEvent visits the history of a record or an item, oldest first. That begins with the writes that it has from another
// space, or from before what is left of the log.
func (r *run) eachEvent(ctx context.Context, space string, key recordID, visit func(*model.Event)) error {
	return r.eachEventAt(ctx, r.Version, space, key, visit)
}

func (r *run) eachEventAt(ctx context.Context, version uint32, space string, key recordID, visit func(*model.Event)) error {
	err := r.readHistory(ctx, version, space, key, visit)
	if admin.Is(err, model.NoRecord) || admin.Is(err, model.NoCollection) {
		return nil
	}
	return err
}

func (r *run) readHistory(ctx context.Context, version uint32, space string, key recordID, visit func(*model.Event)) error {
	for after := new(model.Cursor); after != nil; {
		page, err := r.Client.History(ctx, space, key.collection, key.id, version, after.Position)
		if err != nil {
			return err
		}
		for i := 0; after.Position == 0 && i < len(page.Earlier); i++ {
			var event model.Event
			event.Version, event.Author, event.Written = page.Earlier[i].Version, page.Earlier[i].Author, page.Earlier[i].Op
			visit(&event)
		}
		for i := range page.History {
			visit(&page.History[i])
		}
		after = page.Next
	}
	return nil
}

// valueAt returns the value at a path, in an object that may nest, and whose keys may hold dots.
func valueAt(object map[string]any, path string) any {
	for key, v := range object {
		if rest, isInside := strings.CutPrefix(path, key+"."); isInside && valueAt(membersOf(v), rest) != nil {
			return valueAt(membersOf(v), rest)
		}
	}
	return object[path]
}
