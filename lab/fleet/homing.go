package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// This file makes a device a session.NodeKeeper.

func (d *device) KeptNode() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.keptNode
}

func (d *device) KeepNode(note string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.run.scenario.Fleet.Remember {
		d.keptNode = note
	}
}

// longAbsence is the least after which the app has been launched again, and the balancer has been through a day's load.
const longAbsence = 24 * time.Hour

// useBeforehand leaves devices that are about to go away as a day's use would have. An app that stays open has its TLS session.
// Their sessions are stopped again before it returns.
func (r *run) useBeforehand(ctx context.Context, devices []*device) error {
	if err := r.steerBeforehand(ctx, devices); err != nil {
		return err
	}
	return each(ctx, devices, connectingDevices, func(step context.Context, d *device) error {
		if version := d.writes.Number; d.empty || d.wave.Absence >= longAbsence || r.first.Version(version) == nil || r.first.Retired(version) {
			return nil
		}
		for _, l := range d.lanes { // or its leaders would be warmer than the outage leaves them
			d.session.Leave(l.space.name)
			defer d.session.Follow(l.space.name)
		}
		defer d.disconnect()
		d.start(ctx)
		return d.sync(step)
	})
}

// steerBeforehand gives devices the note that they would have by now, had they been in use before the run: that of the node which
// leads their crew's shard at this moment. Nobody tells them of later changes. One that is to return with an empty store has none.
// Leaders may have gone anywhere during a long absence, so the note is then of any node.
func (r *run) steerBeforehand(ctx context.Context, devices []*device) error {
	if fleet := r.scenario.Fleet; !fleet.Move || !fleet.Remember {
		return nil
	}
	status, err := r.api.Cluster(ctx)
	if err != nil {
		return fmt.Errorf("ask which nodes lead the shards: %w", err)
	}
	leaders := r.steeredTo(status)
	for _, d := range devices {
		url := leaders[routing.Of(d.crew.space.name, status.FirstShards)]
		if url != "" && d.absence != nil && d.wave.Absence >= longAbsence {
			url = r.URLs[r.random(streamNote, d.index).IntN(len(r.URLs))]
		}
		if url != "" && (d.absence == nil || !d.empty) {
			d.KeepNode(d.network.NoteOf(url))
		}
	}
	return nil
}

// steeredTo returns the URL to which the cluster steers each shard's devices. It leaves out what is in doubt: nodes that the
// fleet does not dial directly, and every shard once one has been split.
func (r *run) steeredTo(status cluster.Status) map[uint32]string {
	if !status.Steered || status.Shards != status.FirstShards {
		return nil
	}
	urls, leaders := map[string]string{}, map[uint32]string{}
	for _, node := range status.Nodes {
		if slices.ContainsFunc(r.URLs, func(url string) bool { return wire.SameOrigin(url, node.URL) }) {
			urls[node.Address] = node.URL
		}
	}
	for _, shard := range status.Placement {
		leaders[shard.Shard] = urls[shard.Leader]
	}
	return leaders
}
