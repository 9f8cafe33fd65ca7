package gateway_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestOnlyTheLastCopyOfABacklogWaitsOnceItsLinksHaveDropped(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	account := s.Gateway.Budget.Open("ana")
	defer account.Close()
	giveTurn := sync.OnceFunc(must.Get(account.Turn(t.Context(), budget.Writes(s.Shards.Of(crew)), time.Second/10)))
	defer giveTurn()
	for range 5 {
		d := s.dial(t, hello("ana:north", 1), pushOf(run(crew, 1, 1, slices.Repeat([]string{create("a", "Pump")}, 40)...)), &wire.Sync{ID: 1})
		await[*wire.Synced](d)
		must.Do(t, d.socket.CloseNow())
	}
	awaitText(t, "1 1", func() string { return fmt.Sprint(s.Gateway.Connections()) })
	giveTurn()
	awaitText(t, "40", func() string { return fmt.Sprint(s.head(t, crew)) })
}
