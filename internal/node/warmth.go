package node

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// The scratch file may be scratchPerMemo times as large as the leaders' marks. By default that is twice the machine's memory, and the
// kernel would cache too little of a larger one.
const scratchPerMemo = 8

// newStandbys gives them two thirds as much memory as the leaders' marks, of which the tails are about that much.
func newStandbys(config *Config) *marks.Standbys {
	return marks.NewStandbys(cmp.Or(config.MemoBytes, lead.DefaultMemoBytes) / 3 * 2)
}

func warmthMetrics(unpacked *space.Unpacked, standbys *marks.Standbys) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "shapeshift_standby_bytes", Help: "Memory in which the node remembers the spaces that it may lead next."},
			func() float64 { return float64(standbys.Bytes()) }),
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "shapeshift_scratch_bytes", Help: "Disk taken by the scratch file, from which leaders read single records."},
			func() float64 { return float64(unpacked.FileBytes()) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shapeshift_scratch_written_bytes_total", Help: "Bytes written to the scratch file."},
			func() float64 { return float64(unpacked.WrittenBytes()) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "shapeshift_scratch_misses_total", Help: "Reads of one record for which the scratch file lacked the page."},
			func() float64 { return float64(unpacked.Misses()) }),
	}
}
