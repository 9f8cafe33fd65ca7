package presence

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	measureEvery = time.Minute
	// goneAfter is how long a device counts after it was last heard of, so that a lost tablet does not raise an alert for ever.
	goneAfter = 30 * 24 * time.Hour
	// stuckAfter is the age of unsent work at which its device counts as stuck.
	stuckAfter = 24 * time.Hour
)

// Gauges are the metrics of the devices whose homes one node leads. Their sum over the nodes is the whole fleet.
type Gauges struct {
	leader        *lead.Leader
	devices, work *prometheus.GaugeVec
	stuck         *prometheus.GaugeVec
	oldest        prometheus.Gauge
}

// NewGauges registers the gauges. They need [Gauges.Run].
func NewGauges(leader *lead.Leader, registerer prometheus.Registerer) *Gauges {
	with := promauto.With(registerer)
	g := &Gauges{
		leader: leader,
		devices: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shapeshift_devices", Help: "This node's share of the devices that were heard of within 30 days.",
		}, []string{"state"}),
		stuck: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shapeshift_devices_stuck", Help: "Those of them whose last report had unsent work that is now over a day old.",
		}, []string{"state"}),
		work: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shapeshift_device_work", Help: "Their pending edits, rejected edits and unsent files, as last reported.",
		}, []string{"kind"}),
		oldest: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_device_oldest_unsent_seconds", Help: "The age of the oldest of their pending edits and unsent files.",
		}),
	}
	g.set(new(fleet), time.Now())
	return g
}

// A fleet is the sums over some devices.
type fleet struct {
	devices, stuck map[model.DeviceState]int
	unsent         model.Unsent
	rejected       uint64
}

func (f *fleet) add(d model.Device, now time.Time) {
	if now.Sub(d.LastHeard()) > goneAfter {
		return
	}
	unsent := d.Unsent()
	f.unsent, f.rejected = f.unsent.Plus(unsent), f.rejected+d.Work.Rejected.Count
	if f.devices[d.State]++; unsent.Devices > 0 && now.Sub(unsent.Oldest()) > stuckAfter {
		f.stuck[d.State]++
	}
}

// Run keeps the gauges up to date until ctx ends.
func (g *Gauges) Run(ctx context.Context) {
	for pause.For(ctx, measureEvery) {
		g.Measure(time.Now())
	}
}

// Measure sets the gauges from this node's own replicas.
func (g *Gauges) Measure(now time.Time) {
	f := &fleet{devices: map[model.DeviceState]int{}, stuck: map[model.DeviceState]int{}}
	for home := range uint32(census.MaxHomes) {
		if replica := g.leader.Replica(home); replica != nil && g.leader.Leads(home) {
			// A replica that cannot be read is leaving the node, and its next leader counts these devices.
			_ = replica.ReadSpace(space.Own, func(r *space.Reader) error {
				for s := range latest(r, place{}) {
					f.add(describe(&s, now), now)
				}
				return nil
			})
		}
	}
	g.set(f, now)
}

func (g *Gauges) set(f *fleet, now time.Time) {
	for _, state := range []model.DeviceState{model.DeviceSynced, model.DeviceSyncing, model.DeviceOffline, model.DeviceRefused} {
		g.devices.WithLabelValues(string(state)).Set(float64(f.devices[state]))
		g.stuck.WithLabelValues(string(state)).Set(float64(f.stuck[state]))
	}
	g.work.WithLabelValues("pending").Set(float64(f.unsent.Edits.Count))
	g.work.WithLabelValues("rejected").Set(float64(f.rejected))
	g.work.WithLabelValues("files").Set(float64(f.unsent.Files.Count))
	var age time.Duration
	if f.unsent.Devices > 0 {
		age = now.Sub(f.unsent.Oldest())
	}
	g.oldest.Set(age.Seconds())
}
