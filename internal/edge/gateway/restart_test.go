package gateway_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAStoppingNodeDoesNotAskADeviceToWait(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	must.Do(t, s.Drain(t.Context()))
	if closed := s.dial(t, hello("ana:north", 1)).awaitClose(wire.Busy); closed.Wait != 0 {
		t.Errorf("closed with a wait of %d ms", closed.Wait)
	}
}
