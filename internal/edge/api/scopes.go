package api

import (
	"errors"
	"os"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// scopesGate opens once every node keeps scopes in its catalog, serves them, and obeys their guards.
var scopesGate = cluster.Gate{Name: "scopes", Protocol: 21}

// mayPublishScopes returns an error if an entry has scopes which the cluster cannot serve yet.
func (s *Server) mayPublishScopes(entry *schema.Entry) error {
	if !entry.Rules.HasScopes() {
		return nil
	} else if os.Getenv("SHAPESHIFT_UNFINISHED_SCOPES") == "" {
		return errors.New("this release does not serve `scopes` or `hide` yet")
	}
	return s.Cluster.Require(scopesGate)
}
