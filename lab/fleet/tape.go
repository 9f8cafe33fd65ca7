package fleet

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// tapeBytes is how much of a tape gathers in memory before it is written.
const tapeBytes = 16 << 10

// A tape is every change and every step of a download that a device has been sent for one space. It stands in for the
// device's records until they are checked, since the replicas of a large fleet would not fit in memory together.
type tape struct {
	written []extent
	recent  []byte
}

// record adds a frame, unless there is no tape.
func (t *tape) record(r *run, frame wire.Frame) {
	if t == nil {
		return
	}
	if t.recent = wire.AppendFrame(t.recent, frame); len(t.recent) < tapeBytes {
		return
	}
	at, err := r.locker.put(t.recent)
	if err != nil {
		r.meter.fail("check", "keep what a device was sent: %v", err)
	}
	t.written, t.recent = append(t.written, at), nil
}

// play gives a replica the frames, in the order in which they came.
func (t *tape) play(from *locker, to *replica.Replica) error {
	for _, at := range t.written {
		frames, err := from.get(at)
		if err == nil {
			err = playFrames(wire.Freeze(frames), to)
		}
		if err != nil {
			return err
		}
	}
	return playFrames(string(t.recent), to)
}

func playFrames(frames string, to *replica.Replica) (err error) {
	for frames != "" && err == nil {
		var frame wire.Frame
		if frame, frames, err = wire.NextFrame(frames); err != nil {
			return err
		}
		switch f := frame.(type) {
		case *wire.Change:
			_, err = to.Advance(f)
		case *wire.Snapshot:
			if err = to.Download.Add(f); err == nil && f.Resume == "" {
				_, err = to.Install(f)
			}
		default:
			err = fmt.Errorf("a tape has a %T", f)
		}
	}
	return err
}
