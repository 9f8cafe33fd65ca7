package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestTwoChangesToOneItem(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {parts: {type: array, of: {sku: string, count: number, size: number}}}}")
	ana, anas := w.open(w.config(1, client.NewMemory()))
	bo, bos := w.open(w.config(1, client.NewMemory()))
	for name, story := range map[string]struct {
		first, second, want []any
		conflicts           int
	}{
		"a cleared field stays clear beside another change": {
			[]any{fields{"sku": "a", "count": 1, "size": 2}}, []any{fields{"sku": "a"}}, []any{fields{"sku": "a", "size": 2}}, 0,
		},
		"a change to a removed item is a conflict": {[]any{}, []any{fields{"sku": "a", "count": 2}}, []any{}, 1},
	} {
		must.Get(anas.Create("jobs", name, fields{"parts": []any{fields{"sku": "a", "count": 1}}}))
		w.sync(ana, bo)
		before := len(bo.Conflicts())
		must.Get(anas.Update("jobs", name, fields{"parts": story.first}))
		must.Get(bos.Update("jobs", name, fields{"parts": story.second}))
		w.sync(ana, bo, ana)
		for _, c := range []*client.Client{ana, bo} {
			w.holds(c.Space(w.space), "jobs", name, fields{"parts": story.want})
			if len(c.Conflicts()) != before+story.conflicts {
				t.Errorf("%s: the conflicts are %v", name, c.Conflicts())
			}
		}
	}
}
