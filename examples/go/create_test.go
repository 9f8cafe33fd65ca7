package main

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/examples/go/jobs"
)

func TestARecordFromAGeneratedStructGetsItsDefaults(t *testing.T) {
	device := must(client.Open(client.Config{Network: session.Network{URLs: []string{"http://127.0.0.1:0"}}, Bundle: jobs.Bundle(), Storage: client.NewMemory(), Offline: true}))
	defer device.Close()
	crew := device.Space("north:crew")
	must(crew.Create(jobs.Jobs, "pump", must(client.Encode(jobs.JobsRecord{Title: "Pump"}))))
	if job, _ := crew.Get(jobs.Jobs, "pump"); job["status"] != "open" {
		t.Errorf("the status is %q", job["status"])
	}
}
