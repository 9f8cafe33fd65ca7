package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A collection that is made from arrays may show each item's index. To write one index shifts others, so the rows that give one
// are put off, and placed together.

// rankOf returns the index that a row gives its item, if it does.
func (r *run) rankOf(it *item) (int, bool) {
	if r.shape.source == nil {
		return 0, false
	}
	rank, isGiven := it.row.values[r.shape.source.Position].(float64)
	if rank != float64(int(rank)) {
		rank = -1
	}
	return int(rank), isGiven && (!it.exists || r.Upsert && it.record != nil)
}

// holderOf returns the record whose array is to hold a row's item.
func (r *run) holderOf(it *item) any {
	if holder := it.row.values[r.shape.source.Parent]; holder != nil || it.record == nil {
		return fmt.Sprint(holder)
	}
	return it.record.values[r.shape.source.Parent]
}

// settleRanks sorts the rows of one space, and gives each op the index that puts its item behind the one that is to precede it.
func (r *run) settleRanks(ctx context.Context, space string, rows []*item) error {
	rank := func(it *item) int { at, _ := r.rankOf(it); return at }
	slices.SortStableFunc(rows, func(a, b *item) int { return cmp.Compare(rank(a), rank(b)) })
	rows = slices.DeleteFunc(slices.Clone(rows), func(it *item) bool { _, isRanked := r.rankOf(it); return !isRanked })
	if len(rows) == 0 {
		return nil
	}
	source := r.shape.source
	stored, err := r.Client.AllRecords(ctx, space, r.Collection, r.Version)
	index := func(item map[string]any) float64 { at, _ := item[source.Position].(float64); return at }
	slices.SortFunc(stored, func(a, b map[string]any) int { return cmp.Compare(index(a), index(b)) })
	arrays, holders := map[any][]any{}, map[any]any{} // the ids in each record's array, and the reverse
	for _, item := range stored {
		holder := item[source.Parent]
		arrays[holder], holders[item["id"]] = append(arrays[holder], item["id"]), holder
	}
	wanted := r.arrange(arrays, rows)
	for _, it := range rows {
		if it.err != nil {
			continue
		}
		id, to, at := any(it.row.id), r.holderOf(it), 0
		from := holders[id]
		was := slices.Index(arrays[from], id)
		if arrays[from] = slices.DeleteFunc(arrays[from], func(other any) bool { return other == id }); rank(it) > 0 {
			at = 1 + slices.Index(arrays[to], wanted[to][rank(it)-1])
		}
		if arrays[to] = slices.Insert(arrays[to], at, id); len(it.ops) == 0 && at != was {
			it.ops = []lens.NamedOp{{Op: lens.Update.String(), Collection: r.Collection, ID: it.row.id, Set: map[string]any{}}}
		}
		if len(it.ops) > 0 {
			it.ops[0].Set[source.Position] = at
		}
	}
	return err
}

// arrange returns the arrays as some sorted rows want them. It makes each row bad whose index its item cannot have.
func (r *run) arrange(arrays map[any][]any, rows []*item) (wanted map[any][]any) {
	for isSettled := false; !isSettled; {
		isPlaced := map[any]bool{}
		for _, it := range rows {
			isPlaced[it.row.id] = it.err == nil
		}
		wanted, isSettled = map[any][]any{}, true
		for holder, ids := range arrays {
			wanted[holder] = slices.DeleteFunc(slices.Clone(ids), func(id any) bool { return isPlaced[id] })
		}
		least := map[any]int{}
		for _, it := range rows {
			at, _ := r.rankOf(it)
			switch holder := r.holderOf(it); {
			case it.err != nil:
			case at < least[holder] || at > len(wanted[holder]):
				it.err = fmt.Errorf("%s: %v cannot be stored, since the items of a record count from 0, with no gap and no repeat: renumber them, or give --ignore '%[1]s'",
					r.shape.source.Position, it.row.values[r.shape.source.Position])
				isSettled = false
			default:
				wanted[holder], least[holder] = slices.Insert(wanted[holder], at, any(it.row.id)), at+1
			}
		}
	}
	return wanted
}
