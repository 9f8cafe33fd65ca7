package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	replication "github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// One machine cannot keep 100 nodes busy. So they are measured twice: all of them under a light load, and one of them under a real one.
const (
	lightRate       = 15   // edits a second for each node
	busyRate        = 1500 // edits a second to the shards of the one node
	writersPerShard = 4
	scaleTime       = 15 * time.Second
)

var sizes = flag.String("sizes", "12,100", "the `numbers` of nodes for scale, with commas")

// measureScale prints what an edit costs in clusters of several sizes, in three zones.
func measureScale() {
	for size := range strings.SplitSeq(*sizes, ",") {
		c := newCluster(must(strconv.Atoi(size)))
		for _, s := range c.servers {
			s.Args = append(s.Args, "--zone", strconv.Itoa(s.Index%3))
		}
		status := c.start().settle()
		first := c.servers[0]
		own := slices.DeleteFunc(slices.Clone(status.Placement), func(shard replication.ShardStatus) bool {
			return !slices.ContainsFunc(shard.Replicas, func(r replication.ReplicaStatus) bool { return r.Address == first.Peer })
		})
		led := 0
		for _, shard := range own {
			if shard.Leader == first.Peer {
				led++
			}
		}

		nodes := float64(len(c.servers))
		idle := cpuOf(c.servers, func() { time.Sleep(scaleTime) })
		light, edits := c.writeTo(status.Placement, 1, lightRate*nodes, c.servers)
		busy, ownEdits := c.writeTo(own, writersPerShard, busyRate, c.servers[:1])
		fmt.Printf("%s nodes: idle, %.1f%% of a core each; at a light load, %.0f µs an edit, or %.0f without the idle cost; "+
			"a busy node that leads %d of its %d shards, %.0f µs for its part of an edit\n",
			size, 100*idle/nodes/scaleTime.Seconds(), 1e6*light/edits, 1e6*(light-idle)/edits, led, len(own), 1e6*busy/ownEdits)
		c.remove()
	}
}

func (c *cluster) settle() replication.Status {
	for ; ; time.Sleep(time.Second) {
		if status := must(c.servers[0].admin.Cluster(ctx)); status.Settled {
			return status
		}
	}
}

func cpuOf(servers []*server, f func()) (seconds float64) {
	for _, s := range servers {
		seconds -= s.metric("process_cpu_seconds_total")
	}
	f()
	for _, s := range servers {
		seconds += s.metric("process_cpu_seconds_total")
	}
	return seconds
}

// writeTo has devices at the leaders of some shards make so many edits a second in all. It returns the CPU that some nodes have used, and the edits.
func (c *cluster) writeTo(shards []replication.ShardStatus, writers int, rate float64, measured []*server) (cpu, edits float64) {
	bundle, count := must(migration.Catalog("examples/fernhollow/migrations")).Bundle(1), must(c.servers[0].admin.Cluster(ctx)).Shards
	var spaces []*client.Space
	var devices []*client.Client
	for _, shard := range shards {
		at := c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.Peer == shard.Leader })]
		for range writers {
			name := ""
			for name == "" || routing.Of(name, count) != shard.Shard {
				name = fmt.Sprintf("g%x:crew", rand.Uint32())
			}
			token := at.token(auth.Grant{Subject: name, Write: []string{name}})
			network := session.Network{URLs: []string{at.URL}, Token: func(context.Context) (string, error) { return token, nil }}
			device := must(client.Open(client.Config{Network: network, Bundle: bundle, Storage: client.NewMemory(), Spaces: []string{name}}))
			defer device.Close()
			must(device.Space(name).Create("inspections", "a", map[string]any{"title": "Valve"}))
			check(device.Sync(ctx))
			devices, spaces = append(devices, device), append(spaces, device.Space(name))
		}
	}
	each := int(rate * scaleTime.Seconds() / float64(len(devices)))
	cpu = cpuOf(measured, func() {
		var writing sync.WaitGroup
		for i, device := range devices {
			writing.Go(func() {
				gap := scaleTime / time.Duration(each)
				for n, due := 0, time.Now().Add(rand.N(gap)); n < each; n, due = n+1, due.Add(gap) {
					time.Sleep(time.Until(due))
					must(spaces[i].Update("inspections", "a", map[string]any{"title": strconv.Itoa(n)}))
				}
				if check(device.Sync(ctx)); len(device.Rejected()) > 0 {
					log.Fatalf("an edit was rejected: %+v", device.Rejected()[0])
				}
			})
		}
		writing.Wait()
	})
	return cpu, float64(each * len(devices))
}
