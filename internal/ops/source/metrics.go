package source

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Metrics serves the last [Status] that it has been told of.
type Metrics struct {
	*prometheus.Registry
	status atomic.Pointer[Status]
}

// NewMetrics returns those of a source that stands by.
func NewMetrics() *Metrics {
	m := &Metrics{Registry: prometheus.NewRegistry()}
	m.Stands(Status{})
	gauge := func(name, help string, read func(*Status) float64) {
		options := prometheus.GaugeOpts{Name: "shapeshift_source_" + name, Help: help}
		m.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return read(m.status.Load()) }))
	}
	seconds := func(t time.Time) float64 { return float64(max(t.UnixMilli(), 0)) / 1000 }
	gauge("sent_as_of_seconds", "The Unix time of the database's last commit that the cluster has.", func(s *Status) float64 { return seconds(s.SentAsOf) })
	gauge("written_as_of_seconds", "The Unix time before which all edits have been written back.", func(s *Status) float64 { return seconds(s.WrittenAsOf) })
	gauge("slot_bytes", "The WAL that the replication slot holds.", func(s *Status) float64 { return float64(s.SlotBytes) })
	gauge("journal_bytes", "The size of the changes that are kept for a restore.", func(s *Status) float64 { return float64(s.JournalBytes) })
	gauge("problems", "Rows that differ from their records, for a reason that needs attention.", func(s *Status) float64 { return float64(s.Problems) })
	return m
}

// Stands is that of an [Observer].
func (m *Metrics) Stands(status Status) { m.status.Store(&status) }
