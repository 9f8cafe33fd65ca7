package node

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// A countingDisk counts the bytes that are written to new files, by what they are for.
type countingDisk struct {
	vfs.FS
	written *prometheus.CounterVec
}

func newCountingDisk(files vfs.FS, registry prometheus.Registerer) countingDisk {
	d := countingDisk{files, prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shapeshift_disk_written_bytes_total", Help: "Bytes written to Raft's log, to new tables, by compactions, and to other files but the scratch file.",
	}, []string{"to"})}
	registry.MustRegister(d.written)
	return d
}

func (d countingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return countedFile{file, d.written.WithLabelValues(purposeOf(name, category))}, nil
}

func purposeOf(name string, category vfs.DiskWriteCategory) string {
	switch {
	case category == store.CompactionFile:
		return "compactions"
	case strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob"):
		return "tables"
	case strings.HasSuffix(name, ".log"):
		return "log"
	}
	return "other"
}

type countedFile struct {
	vfs.File
	written prometheus.Counter
}

func (f countedFile) Write(p []byte) (int, error) {
	f.written.Add(float64(len(p)))
	return f.File.Write(p)
}

func (f countedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.written.Add(float64(len(p)))
	return f.File.WriteAt(p, offset)
}
