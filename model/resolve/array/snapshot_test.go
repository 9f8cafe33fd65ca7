package array_test

import (
	"maps"

	"github.com/shapeshift-sync/shapeshift/model/items"
)

// A snapshot is what the server's jobs hold, whether or not they are deleted.
type snapshot struct {
	items   map[string]object   // with the fields of both versions, and job
	lists   map[string][]string // by job, or by the item that has the steps
	hours   map[string]float64
	deleted map[string]bool
}

// flatten returns the items of a job's array and their steps, and adds their order to lists unless that is nil.
func flatten(job string, array any, lists map[string][]string) map[string]object {
	all := map[string]object{}
	note := func(list, id string, item any) {
		law(all[id] == nil, "an item is doubled", id)
		if all[id] = maps.Clone(item.(object)); lists != nil {
			lists[list] = append(lists[list], id)
		}
	}
	for _, item := range itemsOf(object{"items": array}) {
		id := items.RowID(job, items.ID(item))
		note(job, id, item)
		for _, step := range stepsOf(item) {
			note(id, id+"/"+items.ID(step), step)
		}
	}
	return all
}

func stepsOf(item any) []any {
	entries, _ := item.(object)
	steps, _ := entries["steps"].([]any)
	return steps
}

func (j *judge) look() *snapshot {
	t := j.server.Translator()
	s := &snapshot{map[string]object{}, map[string][]string{}, map[string]float64{}, map[string]bool{}}
	for _, job := range jobIDs {
		r := j.server.Public.Record(j.table, job).Clone()
		values := t.Fold(j.table, r.Cells)
		in := func(version uint32) any {
			return values[t.Slot(t.Catalog().Version(version).Table("jobs").Field("items").Slot).Index].Value
		}
		older, newer := flatten(job, in(1), nil), flatten(job, in(2), s.lists)
		law(len(older) == len(newer), "versions differ", job)
		for id, item := range newer {
			law(s.items[id] == nil, "an item is doubled", id)
			law(older[id]["text"] == item["text"] && older[id]["done"] == item["done"], "versions differ", id)
			item["grade"], item["job"], s.items[id] = older[id]["grade"], job, item
		}
		s.hours[job], _ = values[t.Slot(j.hours).Index].Value.(float64)
		s.deleted[job] = r.Deleted()
	}
	return s
}
