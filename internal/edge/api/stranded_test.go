package api_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

func TestAnAmendmentOfEntitiesNeedsForceWhileANodeCannotLookForThem(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.Cluster.Protocols = peer.Protocols{Oldest: 20, Newest: 20} })
	split := func(separator string) model.File {
		return model.File{Name: "7.yaml", Source: fmt.Sprintf(
			`{version: 7, steps: [{split: jobs.address, into: [street, town], separator: %q, rest: street}]}`, separator)}
	}
	jobs := model.File{Name: "6.yaml", Source: `{version: 6, steps: [{create: jobs, fields: {address: string}}]}`}
	towns := model.File{Name: "8.yaml", Source: `{version: 8, steps: [{extract: jobs, key: [town], into: towns, reference: town_id}]}`}
	s.post("publish", model.Publish{Files: []model.File{jobs, split(";")}}).has(`{}`)
	s.post("amend", model.Amend{File: split(",")}).has(`{"revision": 8}`)

	s.post("publish", model.Publish{Files: []model.File{towns}}).has(`{"revision": 9}`)
	s.post("amend", model.Amend{File: split(", ")}).fails(model.Refused).says("could not be checked")
	s.post("rollback", model.Rollback{Version: 7, Amend: new(split(", "))}).fails(model.Refused).says("version 7 is rolled back, but")
	s.post("rollback", model.Rollback{Version: 7}).has(`{"results": [{"changed": false}]}`)
	s.post("rollback", model.Rollback{Version: 7, Amend: new(split(", ")), Force: true}).has(`{"revision": 11}`)
	s.post("amend", model.Amend{File: split(";"), Force: true}).has(`{"revision": 12}`)
	s.post("amend", model.Amend{File: split(";")}).has(`{"results": [{"changed": false}]}`)
}
