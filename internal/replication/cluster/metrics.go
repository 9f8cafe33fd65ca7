package cluster

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	registry prometheus.Registerer
	all      []prometheus.Collector

	proposals                                  prometheus.Histogram
	retries, leaderChanges, rebuilds, restores prometheus.Counter
}

func newMetrics(n *Node) *metrics {
	m := &metrics{registry: n.config.Metrics}
	m.proposals = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "shapeshift_cluster_proposal_seconds",
		Help:    "Time from proposing a command at this node to its result, retries included.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	})
	m.all = append(m.all, m.proposals)
	m.retries = m.counter("retries_total", "Tries of a request that had to be repeated.")
	m.leaderChanges = m.counter("leader_changes_total", "New leaders seen by this node's replicas.")
	m.rebuilds = m.counter("rebuilds_total", "Replicas condemned because their state was not to be trusted.")
	m.restores = m.counter("snapshots_restored_total", "Snapshots received and restored.")

	count := func(match func(*view) bool) func() float64 {
		return func() (count float64) {
			for _, v := range n.views {
				if match(v) {
					count++
				}
			}
			return count
		}
	}
	m.gauge("replicas", "Replicas on this node.", count(func(*view) bool { return true }))
	m.gauge("replicas_current", "Replicas on this node that have caught up and know a leader.",
		count(func(v *view) bool { return v.Current }))
	m.gauge("replicas_fenced", "Replicas on this node that are held at the fence, or have no state to serve from.",
		count(func(v *view) bool { return !v.sound() }))
	m.gauge("leaders", "Groups that this node leads.", count((*view).leads))
	m.gauge("log_sync_seconds", "The mean time of a sync of the Raft log, in the best of the last few seconds.", func() float64 {
		if !isClosed(n.opened) {
			return 0
		}
		least, _ := n.storage.timer.spread()
		return least.Seconds()
	})
	m.gauge("stolen_ratio", "The share of the processor time that this machine asked for lately, and its host withheld.", func() float64 {
		return n.coreUse().Stolen
	})
	m.gauge("busy_ratio", "The share that the node has lately used of the CPU that it could get.", func() float64 {
		if usage := n.usage.Load(); usage != nil {
			return usage.Busy
		}
		return 0
	})
	m.total("work_asked_total", "Work that this node's devices have brought, in edits of a backlog.", func() uint64 {
		return n.totalWork(func(c *workCount) uint64 { return c.asked.Load() })
	})
	m.total("work_done_total", "As much of that work as has been answered.", func() uint64 {
		return n.totalWork(func(c *workCount) uint64 { return c.done.Load() })
	})
	m.gauge("starved", "1 while the node is starved of CPU, and has given its shards away.", func() float64 {
		if n.IsStarved() {
			return 1
		}
		return 0
	})
	m.gauge("disk_pressure", "0 with room on the disk, 1 when it is low, 2 when it is full.", func() float64 {
		return float64(n.room.Load())
	})
	m.total("peer_writes_total", "Writes to other nodes' sockets.", func() uint64 { return n.peers.Traffic().Writes })
	m.total("peer_sent_bytes_total", "Bytes sent to other nodes.", func() uint64 { return n.peers.Traffic().SentBytes })
	m.total("peer_received_bytes_total", "Bytes received from other nodes.", func() uint64 {
		return n.peers.Traffic().ReceivedBytes
	})

	if m.registry != nil {
		m.registry.MustRegister(m.all...)
	}
	return m
}

func options(name, help string) prometheus.Opts {
	return prometheus.Opts{Namespace: "shapeshift", Subsystem: "cluster", Name: name, Help: help}
}

func (m *metrics) counter(name, help string) prometheus.Counter {
	c := prometheus.NewCounter(prometheus.CounterOpts(options(name, help)))
	m.all = append(m.all, c)
	return c
}

func (m *metrics) gauge(name, help string, read func() float64) {
	m.all = append(m.all, prometheus.NewGaugeFunc(prometheus.GaugeOpts(options(name, help)), read))
}

func (m *metrics) total(name, help string, read func() uint64) {
	value := func() float64 { return float64(read()) }
	m.all = append(m.all, prometheus.NewCounterFunc(prometheus.CounterOpts(options(name, help)), value))
}

func (m *metrics) unregister() {
	if m.registry != nil {
		for _, c := range m.all {
			m.registry.Unregister(c)
		}
	}
}
