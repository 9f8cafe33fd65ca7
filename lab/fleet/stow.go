package fleet

import (
	"fmt"
	"os"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A locker is a temporary file that holds the backlogs of the devices that are away, and the tapes. So a worker
// needs memory only for the backlogs that are being written or sent.
type locker struct {
	file *os.File
	end  atomic.Int64
}

// An extent is a stretch of the locker.
type extent struct{ offset, size int64 }

// A stowed backlog has each edit's lane, number and size, and then the bodies.
type stowed struct {
	launch *launch // that made the edits
	extent
}

func newLocker() (*locker, error) {
	file, err := os.CreateTemp("", "shapeshift-backlogs-")
	if err != nil {
		return nil, err
	}
	return &locker{file: file}, os.Remove(file.Name()) // so that a killed run leaves nothing behind
}

func (l *locker) put(b []byte) (extent, error) {
	size := int64(len(b))
	at := extent{l.end.Add(size) - size, size}
	_, err := l.file.WriteAt(b, at.offset)
	return at, err
}

func (l *locker) get(at extent) ([]byte, error) {
	b := make([]byte, at.size)
	_, err := l.file.ReadAt(b, at.offset)
	return b, err
}

// stow moves the queue of a device that is offline into the locker.
func (d *device) stow() error {
	var b []byte
	for _, q := range d.queue {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, q.lane.index), q.seq), q.size)
	}
	b = append(b, d.bodies...)
	at, err := d.run.locker.put(b)
	if err != nil {
		return fmt.Errorf("put a backlog aside: %w", err)
	}
	d.stowed, d.queue, d.bodies = stowed{d.app, at}, nil, nil
	return nil
}

// unstow brings back the queue, if it is in the locker. The caller holds d.mu.
func (d *device) unstow() {
	if d.absence == nil || d.stowed.size == 0 {
		return
	}
	from := d.stowed
	d.stowed = stowed{}
	b, err := d.run.locker.get(from.extent)
	if err != nil {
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
