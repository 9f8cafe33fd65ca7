package machine_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestEachOfManyAuthorsFindsItsOwnConflicts(t *testing.T) {
	const authors = 200
	c := newCrewLoad(t, 3, shardtest.Config{})
	for range 20 { // in which the layers are merged
		for range 40 {
			change := c.updates(10)
			change.Author = fmt.Sprint(1 + c.rand.IntN(authors))
			c.append(change)
		}
		c.Fold(crew)
		c.View(crew, func(v *space.View) {
			want := map[string]int{}
			for k := range v.Keys(lens.Key{}) {
				for _, open := range v.Conflicts(k) {
					if want[open.Won.Author]++; open.Lost.Author != open.Won.Author {
						want[open.Lost.Author]++
					}
				}
			}
			for i := range authors + 2 {
				author, got := fmt.Sprint(i), 0
				for p := range v.Pages(lens.Key{}) {
					for _, part := range p.ConflictsFor(author) {
						got += len(must.Get(wire.UnpackConflicts(part)))
					}
				}
				if got != want[author] {
					t.Fatalf("author %s finds %d of its %d conflicts", author, got, want[author])
				}
			}
		})
	}
}
