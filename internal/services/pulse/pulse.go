// Package pulse measures what the whole cluster is doing now, for a person who is watching.
//
// Each node is asked to read its own metrics twice, a second apart, and answers with the difference.
// So nothing is kept between calls, nothing is done while nobody watches, and a node that restarts
// cannot make a rate jump. For history and alerts there is Prometheus.
package pulse

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	method = "pulse"
	window = time.Second
	// grace is how much longer than the window a node may take.
	grace = time.Second
)

// A reading is a node's metrics at one moment, or their rates over the window.
type reading struct {
	Connections, CatchingUp float64
	Applied, Rejected       float64
	// Acks counts live pushes: all of them, and those within each bound, in microseconds.
	Acks   float64
	Within map[int64]float64
}

// Serve lets other nodes take this one's pulse.
func Serve(node *cluster.Node, metrics prometheus.Gatherer) {
	node.Peers().Handle(method, func(ctx context.Context, _ []byte) ([]byte, error) { return measure(ctx, metrics) })
}

func measure(ctx context.Context, metrics prometheus.Gatherer) ([]byte, error) {
	began, first := time.Now(), read(metrics)
	if !pause.For(ctx, window) {
		return nil, ctx.Err()
	}
	seconds, r := time.Since(began).Seconds(), read(metrics)
	r.Applied, r.Rejected = (r.Applied-first.Applied)/seconds, (r.Rejected-first.Rejected)/seconds
	r.Acks -= first.Acks
	for bound := range r.Within {
		r.Within[bound] -= first.Within[bound]
	}
	return json.Marshal(r)
}

func read(metrics prometheus.Gatherer) reading {
	r := reading{Within: map[int64]float64{}}
	families, _ := metrics.Gather() // it returns all that it could, and none of these can fail
	for _, family := range families {
		for _, m := range family.GetMetric() {
			name := family.GetName()
			for _, label := range m.GetLabel() {
				name += " " + label.GetValue()
			}
			switch name {
			case "shapeshift_connections":
				r.Connections = m.GetGauge().GetValue()
			case "shapeshift_feeds_catching_up":
				r.CatchingUp = m.GetGauge().GetValue()
			case "shapeshift_device_edits_total applied", "shapeshift_http_edits_total applied":
				r.Applied += m.GetCounter().GetValue()
			case "shapeshift_device_edits_total rejected", "shapeshift_http_edits_total rejected":
				r.Rejected += m.GetCounter().GetValue()
			case "shapeshift_ack_seconds live":
				r.Acks = float64(m.GetHistogram().GetSampleCount())
				for _, bucket := range m.GetHistogram().GetBucket() {
					r.Within[int64(math.Round(bucket.GetUpperBound()*1e6))] = float64(bucket.GetCumulativeCount())
				}
			}
		}
	}
	return r
}

// Take measures every node at once. One that does not answer is left out of the total.
func Take(ctx context.Context, node *cluster.Node, metrics prometheus.Gatherer) model.Live {
	ctx, cancel := context.WithTimeout(ctx, window+grace)
	defer cancel()
	nodes := node.Nodes()
	live, readings := model.Live{Nodes: make([]model.NodePulse, len(nodes))}, make([]reading, len(nodes))
	var calls sync.WaitGroup
	for i, other := range nodes {
		calls.Go(func() {
			var answer []byte
			var err error
			if other.Address == node.Self().Address {
				answer, err = measure(ctx, metrics)
			} else {
				answer, err = node.Peers().Call(ctx, other.Address, method, nil)
			}
			answered := err == nil && json.Unmarshal(answer, &readings[i]) == nil
			live.Nodes[i] = model.NodePulse{Address: other.Address, Answered: answered, Pulse: readings[i].pulse()}
		})
	}
	calls.Wait()
	total := reading{Within: map[int64]float64{}}
	for _, r := range readings {
		total.add(r)
	}
	live.Time, live.Total = time.Now().UTC(), total.pulse()
	return live
}

func (r *reading) add(other reading) {
	r.Connections, r.CatchingUp = r.Connections+other.Connections, r.CatchingUp+other.CatchingUp
	r.Applied, r.Rejected, r.Acks = r.Applied+other.Applied, r.Rejected+other.Rejected, r.Acks+other.Acks
	for bound, count := range other.Within {
		r.Within[bound] += count
	}
}

func (r *reading) pulse() model.Pulse {
	return model.Pulse{
		Connections: r.Connections, CatchingUp: r.CatchingUp, EditsPerSecond: r.Applied, RejectedPerSecond: r.Rejected,
		AckP50Ms: r.quantile(0.5), AckP99Ms: r.quantile(0.99),
	}
}

// quantile estimates, in milliseconds, as Prometheus does: evenly within a bucket.
func (r *reading) quantile(q float64) float64 {
	if r.Acks == 0 {
		return 0
	}
	rank, lower, below := q*r.Acks, 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(r.Within)) {
		upper, within := float64(bound)/1000, r.Within[bound]
		if within >= rank {
			return lower + (upper-lower)*(rank-below)/(within-below)
		}
		lower, below = upper, within
	}
	return lower
}
