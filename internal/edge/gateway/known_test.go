package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The old space cannot tell whether the new one took the record, and acknowledged edits to it, before it fell silent.
func TestASpaceSyncsWhileTheDestinationOfAMoveIsSilent(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	s.dial(t, hello("ana:north", 1)).push(run(crew, 1, 1, create("a", "moving"), create("b", "staying")))
	defer s.stall(t, away)()
	record := lens.Address{Key: lens.Key{Table: apps.Catalog().Version(1).Table("inspections").Slot, ID: "a"}}
	must.Do(t, s.Leader.Do(t.Context(), s.Shards.Of(crew), crew, func(tx *lead.Tx) error {
		move.Freeze(tx, move.Move{To: away}, []lens.Address{record})
		return nil
	}))
	tablet := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: []string{s.URL}, Token: func(context.Context) (string, error) { return "bo:north", nil }},
		Bundle:  apps.Catalog().Bundle(1), Storage: client.NewMemory(), Spaces: []string{crew},
	}))
	defer tablet.Close()
	must.Get(must.Get(tablet.Space(crew).Create("inspections", "c", map[string]any{"title": "new"})).Wait(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	must.KnownBug(t, tablet.Sync(ctx)) // the space takes edits, but its device does not finish syncing
}
