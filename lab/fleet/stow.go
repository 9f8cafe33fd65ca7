package fleet

import (
	"fmt"
	"os"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A locker is a temporary file that holds the backlogs of the devices that are away. So a worker
// needs memory only for the backlogs that are being written or sent.
type locker struct {
	file *os.File
	end  atomic.Int64
}

// A stowed backlog is a stretch of the locker: each edit's lane, number and size, and then the bodies.
type stowed struct {
	launch       *launch // that made the edits
	offset, size int64
}

func newLocker() (*locker, error) {
	file, err := os.CreateTemp("", "shapeshift-backlogs-")
	if err != nil {
		return nil, err
	}
	return &locker{file: file}, os.Remove(file.Name()) // so that a killed run leaves nothing behind
}

// stow moves the queue of a device that is offline into the locker.
func (d *device) stow() error {
	var b []byte
	for _, q := range d.queue {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, q.lane.index), q.seq), q.size)
	}
	b = append(b, d.bodies...)
	size := int64(len(b))
	d.stowed = stowed{d.app, d.run.locker.end.Add(size) - size, size}
	d.queue, d.bodies = nil, nil
	if _, err := d.run.locker.file.WriteAt(b, d.stowed.offset); err != nil {
		return fmt.Errorf("put a backlog aside: %w", err)
	}
	return nil
}

// unstow brings back the queue, if it is in the locker. The caller holds d.mu.
func (d *device) unstow() {
	if d.absence == nil || d.stowed.size == 0 {
		return
	}
	from, b := d.stowed, make([]byte, d.stowed.size)
	d.stowed = stowed{}
	if _, err := d.run.locker.file.ReadAt(b, from.offset); err != nil {
		d.run.meter.fail("check", "read the backlog of device %d: %v", d.index, err)
		d.backlogLeft = 0
		return
	}
	r := wire.NewReader(wire.Freeze(b))
	d.queue = make([]queued, d.backlog)
	for i := range d.queue {
		d.queue[i] = queued{lane: d.lanes[r.Uint()], launch: from.launch, due: d.returnsAt, seq: r.Uint32(), size: r.Uint32()}
	}
	d.bodies = b[len(b)-len(r.Rest()):]
}
