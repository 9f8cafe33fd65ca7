package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

type metrics struct {
	connections, catchingUp prometheus.Gauge
	undecided               prometheus.Gauge
	closes                  *prometheus.CounterVec
	applied, rejected       prometheus.Counter
	waits, ahead            prometheus.Counter
	toSynced                prometheus.Observer
	liveAck, backlogAck     prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	edits := with.NewCounterVec(prometheus.CounterOpts{
		Name: "shapeshift_device_edits_total", Help: "Verdicts sent to devices, repeats included.",
	}, []string{"status"})
	ack := with.NewHistogramVec(prometheus.HistogramOpts{
		Name: "shapeshift_ack_seconds", Help: "Time from the arrival of a push to its verdicts.",
		Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 2.5, 5, 10},
	}, []string{"push"})
	m := &metrics{
		connections: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_connections", Help: "Devices connected to this node.",
		}),
		catchingUp: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_feeds_catching_up", Help: "Followed spaces in which a device is behind the log.",
		}),
		undecided: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_pushes_undecided", Help: "Pushes that this node has yet to decide, including those of devices that have gone.",
		}),
		closes: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shapeshift_connections_closed_total", Help: "Connections that this node closed with a reason.",
		}, []string{"cause"}),
		waits: with.NewCounter(prometheus.CounterOpts{
			Name: "shapeshift_pushes_delayed_total", Help: "Pushes whose device was told to wait and send again.",
		}),
		ahead: with.NewCounter(prometheus.CounterOpts{
			Name: "shapeshift_cursors_past_head_total",
			Help: "Devices found to have seen changes or catalog entries that the cluster does not hold: a sign of an old copy of the data.",
		}),
		toSynced: with.NewHistogram(prometheus.HistogramOpts{
			Name: "shapeshift_device_sync_seconds", Help: "Time from dialling to being synced, as devices report it.",
			Buckets: []float64{.1, .25, .5, 1, 2.5, 5, 10, 30, 60, 120, 300, 900},
		}),
		applied: edits.WithLabelValues("applied"), rejected: edits.WithLabelValues("rejected"),
		liveAck: ack.WithLabelValues("live"), backlogAck: ack.WithLabelValues("backlog"),
	}
	for _, cause := range []wire.Cause{
		wire.Busy, wire.Moved, wire.NeedsAuth, wire.Held, wire.UpgradeRequired, wire.Restored,
		wire.DifferentCluster, wire.Malformed,
	} {
		m.closes.WithLabelValues(string(cause))
	}
	return m
}

func (m *metrics) answered(p *push, verdicts *wire.Verdicts, took time.Duration) {
	var decided, rejected uint64
	for i, outcome := range verdicts.Outcomes {
		if outcome.Status != wire.Decided {
			continue // the device sends the run again, and it is counted then
		}
		decided += uint64(p.Runs[i].Edits.Count)
		for _, v := range outcome.Verdicts {
			if v.Code != "" {
				rejected += v.Count
			}
		}
	}
	m.applied.Add(float64(decided - rejected))
	m.rejected.Add(float64(rejected))
	switch {
	case verdicts.Wait > 0:
		m.waits.Inc()
	case p.isLive():
		m.liveAck.Observe(took.Seconds())
	default:
		m.backlogAck.Observe(took.Seconds())
	}
}
