package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A storedRecord is kept as JSON, which is several times smaller than its maps.
type storedRecord struct {
	data []byte
	seen *model.Cursor
}

// load reads a space's collection, once.
func (r *run) load(ctx context.Context, space *spaceState) error {
	if space.records != nil {
		return nil
	}
	space.records, space.holders = map[string]storedRecord{}, map[recordID]string{}
	for after := new(string); after != nil; {
		page, at, err := r.Client.Records(ctx, space.name, r.Collection, r.Version, *after)
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			id, _ := record["id"].(string)
			data, _ := json.Marshal(record) // it has come from JSON
			if space.records[id] = (storedRecord{data, &at.Cursor}); r.Upsert {
				r.noteHolder(space, id, record)
			}
		}
		after = page.Next
	}
	return nil
}

// compare finds how a record differs from its row, and for an upsert gives the item the op that changes just that.
// A record that has been deleted, moved or erased does not differ.
func (r *run) compare(ctx context.Context, space *spaceState, it *item) error {
	if it.record != nil {
		return r.compareWith(ctx, it, it.record)
	} else if err := r.load(ctx, space); err != nil {
		return err
	}
	stored, live := space.records[it.op.ID]
	var record map[string]any
	if delete(space.records, it.op.ID); !live {
		return r.failIfReverted(ctx, it)
	} else if err := json.Unmarshal(stored.data, &record); err != nil {
		return err
	} else if it.seen = *stored.seen; r.Upsert && r.putOff(space, it, record) {
		return nil
	}
	return r.compareWith(ctx, it, record)
}

func (r *run) compareWith(ctx context.Context, it *item, record map[string]any) error {
	changed := r.changes(it, record)
	for _, id := range it.claims { // their places have yet to be written
		changed[r.pathOf(id)], _ = valueAt(it.op.Set, r.pathOf(id))
	}
	if err := r.leaveToFormulas(ctx, it, changed); err != nil {
		return err
	} else if it.differs = slices.Sorted(maps.Keys(changed)); !r.Upsert {
		return r.judgeDifference(ctx, it)
	}
	if it.unfit != nil { // a row that only lacks some required field is good enough
		r.fillFrom(record, it.op.Set)
		if it.err = r.check(it); it.err != nil {
			return nil
		}
	}
	if it.op.Set = changed; !slices.ContainsFunc(it.differs, r.isList) {
		it.op.Op = lens.Update.String()
		return nil
	}
	it.op.Base = record // only a create may hold a whole list, and it writes no field that equals its base
	op := it.op
	op.Set, op.Base = maps.Clone(changed), maps.Clone(record)
	for _, path := range it.differs {
		if !r.isList(path) {
			continue
		}
		have, _ := valueAt(record, path)
		it.listOps = slices.Concat(it.listOps, r.takeItemUpdates(op.Set, op.Base, path, have), r.itemOps(path, have, changed[path], len(it.claims) > 0))
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(op.Set)), r.isList) {
		r.fillFrom(record, op.Set)
	} else {
		op.Op, op.Base = lens.Update.String(), nil
	}
	if len(op.Set) > 0 {
		it.listOps = slices.Insert(it.listOps, 0, op)
	}
	return nil
}

// takeItemUpdates takes the stored items out of a set's list and its base, and returns updates of just the fields in which they differ.
// It leaves those whose own lists differ, and all of a list in which some item has no id.
func (r *run) takeItemUpdates(set, base map[string]any, path string, have any) (ops []lens.NamedOp) {
	wanted, stored := idsOf(set[path]), idsOf(have)
	if len(wanted) == 0 || slices.Contains(wanted, "") {
		return nil
	}
	var rest []any
	restBefore := []any{} // an item that only the base has would be deleted
	for i, want := range set[path].([]any) {
		at := slices.Index(stored, wanted[i])
		if at < 0 {
			rest = append(rest, want)
			continue
		}
		old, changed := have.([]any)[at].(map[string]any), maps.Clone(want.(map[string]any))
		maps.DeleteFunc(changed, func(name string, v any) bool {
			return r.shape.at(path).item.at(name).agrees(old[name], v)
		})
		if slices.ContainsFunc(r.version.Tables, func(t schema.Table) bool {
			inner, isInner := strings.CutPrefix(t.Name, r.Collection+"."+path+".")
			_, differs := valueAt(changed, inner)
			return isInner && differs
		}) {
			rest, restBefore = append(rest, want), append(restBefore, old)
		} else if len(changed) > 0 {
			ops = append(ops, lens.NamedOp{Op: lens.Update.String(), Collection: r.Collection + "." + path, ID: wanted[i], Set: changed})
		}
	}
	if set[path], base[path] = rest, restBefore; rest == nil {
		delete(set, path)
	}
	return ops
}

// failIfReverted makes a row bad if a revert has deleted its record, since whoever imports it again expects the record back.
func (r *run) failIfReverted(ctx context.Context, it *item) error {
	isReverted := false
	err := r.eachEvent(ctx, it, func(event *model.Event) {
		if event.Written.Op == lens.Delete.String() && event.Written.ID == it.op.ID {
			_, isReverted = model.SelectionOf(event.Author)
		}
	})
	if isReverted {
		it.err = fmt.Errorf("a revert has deleted the record %.60q: undo that revert and import with --upsert, or give the row a new id", it.op.ID)
	}
	return err
}

func (r *run) isList(path string) bool {
	table := r.version.Table(r.Collection + "." + path)
	return table != nil && table.List != nil && table.List.Form != schema.AsFirst
}

// changes returns, by path, the values of a row that a record lacks.
func (r *run) changes(it *item, record map[string]any) map[string]any {
	changed := map[string]any{}
	for _, field := range r.fields {
		want, given := valueAt(it.op.Set, field.Path)
		if !given && !slices.ContainsFunc(it.emptied, func(path string) bool { return strings.HasPrefix(field.Path+".", path+".") }) {
			continue
		}
		have, _ := valueAt(record, field.Path)
		isList := field.Kind == schema.JSON && r.isList(field.Path)
		if slot := r.slots[field.Path]; want == nil && slot != nil {
			want = slot.Default
		} else if want == nil && isList {
			want = []any{}
		}
		if !r.shape.at(field.Path).agrees(canonical(field.Kind, have), canonical(field.Kind, want)) {
			changed[field.Path] = want
		}
	}
	return changed
}

// itemOps removes and orders the items of a list. A create does that itself only if some item has no id.
func (r *run) itemOps(path string, have, want any, hasNewcomers bool) (ops []lens.NamedOp) {
	wanted, list := idsOf(want), r.Collection+"."+path
	if !r.isList(path) || slices.Contains(wanted, "") {
		return nil
	}
	var order []string
	for _, id := range idsOf(have) {
		if slices.Contains(wanted, id) {
			order = append(order, id)
		} else if id != "" {
			ops = append(ops, lens.NamedOp{Op: lens.Delete.String(), Collection: list, ID: id})
		}
	}
	for i, id := range wanted {
		if hasNewcomers || !slices.Equal(order, wanted[:len(order)]) { // in a fractional index, 'd' announces four digits
			ops = append(ops, lens.NamedOp{Op: lens.Update.String(), Collection: list, ID: id, Position: fmt.Sprintf("d%04d", i)})
		}
	}
	return ops
}

// idsOf returns the id of each item of a list, or "" for one that has none.
func idsOf(list any) (ids []string) {
	items, _ := list.([]any)
	for _, item := range items {
		members, _ := item.(map[string]any)
		id, _ := members["id"].(string)
		ids = append(ids, id)
	}
	return ids
}

// confirm reads a record whose lists have been written, since a create leaves some items that it does not name.
func (r *run) confirm(ctx context.Context, it *item) error {
	record, _, err := r.Client.Record(ctx, it.space, r.Collection, it.op.ID, r.Version)
	for _, id := range it.drops {
		r.takeOut(record, id) // it may be waiting for its new record
	}
	for path := range r.changes(it, record) {
		if record != nil && r.isList(path) {
			it.err = fmt.Errorf("the record has been updated, but its list %s still differs: delete the items that it should not have", path)
		}
	}
	return err
}

// fillFrom gives a set a record's values for the required fields that it does not mention.
func (r *run) fillFrom(record, set map[string]any) {
	for path, slot := range r.slots {
		if _, given := valueAt(set, path); !given && !slot.Nullable() {
			set[path], _ = valueAt(record, path)
		}
	}
}

// valueAt returns the value at a path, in an object that may nest, and whose keys may hold dots.
func valueAt(object map[string]any, path string) (any, bool) {
	if v, ok := object[path]; ok {
		return v, true
	}
	for key, v := range object {
		if rest, ok := strings.CutPrefix(path, key+"."); ok {
			if inner, isObject := v.(map[string]any); v == nil {
				return nil, true
			} else if v, ok := valueAt(inner, rest); isObject && ok {
				return v, true
			}
		}
	}
	return nil, false
}

// canonical returns one spelling for all the values of a field that mean the same.
func canonical(kind schema.Kind, v any) any {
	text, isText := v.(string)
	if isText && kind == schema.Decimal {
		return withoutZeros(text)
	} else if t, err := time.Parse(time.RFC3339, text); kind == schema.Timestamp && err == nil {
		return t.UTC().Format(time.RFC3339Nano)
	}
	return v
}

// withoutZeros drops the zeros at the end of a plain number's fraction. It leaves any other text as it is.
func withoutZeros(text string) string {
	if strings.Contains(text, ".") && expr.ValidDecimal(text) {
		return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return text
}
