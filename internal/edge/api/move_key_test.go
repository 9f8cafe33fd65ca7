package api_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

func TestAMovesKeyIsRefusedWhileALeaderMayIgnoreIt(t *testing.T) {
	t.Parallel()
	s := start(t, func(config *node.Config) { config.Cluster.Protocols = peer.Protocols{Oldest: 19, Newest: 19} })
	spaces := crews(t)
	s.desk("bo", spaces[0]).send(1, create("a", `{"title": "Pump"}`))
	s.do("POST", "/v1/spaces/"+spaces[0]+"/records/inspections/a/move?version=1&key=k", `{"to": "`+spaces[1]+`"}`).
		fails(model.BadRequest).says("there is no parameter")
	s.move("a", spaces[0], spaces[1]).has(`{}`)
}
