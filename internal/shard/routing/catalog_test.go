package routing_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A node that was cut off during an unsafe recovery still has, in memory, a version whose place another has taken.
func TestANodeThatUsesAnEntryWhichWasGivenUpStopsBeforeItServes(t *testing.T) {
	n := startNode(t)
	adding := func(field string) func(*schema.Catalog) (schema.Entry, bool, error) {
		return func(c *schema.Catalog) (schema.Entry, bool, error) {
			return migration.Publish(c, must.Get(migration.Parse("2.yaml", []byte("{version: 2, steps: [{add: jobs."+field+", type: int}]}"))))
		}
	}
	away := routing.New(n.member, must.Get(routing.NewCatalog()), n.leader)
	must.Do(t, away.Refresh(t.Context()))
	lost, _, err := adding("pressure")(away.Translator().Catalog())
	must.Do(t, err)
	away.Offer(must.Get(lens.New(must.Get(away.Translator().Catalog().Apply(lost)))))

	must.Do(t, n.member.Abandon(t.Context(), nil))
	n.evolve(adding("depth"))
	must.Do(t, n.CheckOpen(t.Context()))
	if err := away.CheckOpen(t.Context()); err == nil || !strings.Contains(err.Error(), "given up") || n.member.Err() == nil {
		t.Errorf("it answers %v, and has stopped with %v", err, n.member.Err())
	}
}
