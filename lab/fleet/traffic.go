package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A visit is a stretch of one device's edits, nearly all of them to one space.
type visit struct {
	device *device
	lane   *lane
	left   int
}

func (d *device) beginVisit(rng *rand.Rand) visit {
	mean := d.run.scenario.Edits.Visit
	v := visit{device: d, lane: d.crew, left: mean - mean/2 + rng.IntN(mean/2*2+1)}
	if d.abroad != nil && rng.Float64() < d.run.scenario.Fleet.RoamingVisits {
		v.lane = d.abroad
	}
	return v
}

// edit queues the visit's next edit.
func (v *visit) edit(editor *workload.Editor, due time.Duration) {
	d, l := v.device, v.lane
	if v.left--; editor.Rand.Float64() < d.run.scenario.Edits.Depot {
		l = d.depot
	} else if share := d.run.scenario.Edits.Abroad; share > 0 && d.abroad != nil && editor.Rand.Float64() < share {
		l = d.abroad
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unstow()
	l.look(d.run.epoch)
	edit, seat := d.editReassigned(editor, l)
	start, valid := len(d.bodies), true
	if edit == nil {
		edit = d.takePhoto(editor, l, due)
	} else {
		d.roll.made++
	}
	if edit == nil {
		edit = editor.Invalid(&l.hand)
		valid = edit == nil
	}
	if edit == nil {
		edit = editor.Next(&l.hand)
	}
	d.bodies = edit.Append(d.bodies)
	body := wire.Freeze(d.bodies[start:])
	seq := l.writer.Made(edit, body, valid)
	if seat != "" {
		l.writer.Follows(seat)
	}
	if j := l.space.judge; j != nil {
		j.Made(d.author, lens.Numbered{Writer: d.app.writers[l.index], Seq: seq}, d.app.version.Number, body)
	}
	d.queue = append(d.queue, queued{lane: l, launch: d.app, due: due, seq: uint32(seq), size: uint32(len(d.bodies) - start)})
}

// look has the lane's next edit made from what the device has read by now.
func (l *lane) look(epoch uint64) {
	l.hand.See(lens.Cursor{Epoch: epoch, Position: l.cursor}, l.writer.Absorbed)
}

// editLive makes this worker's share of the live edits, in the group, until ctx ends.
func (r *run) editLive(ctx context.Context, group *sync.WaitGroup) {
	s := r.scenario
	if s.Live.Rate == 0 {
		return
	}
	each := s.Live.Rate / float64(s.Fleet.Devices-s.Returning())
	back := slices.DeleteFunc(slices.Clone(r.devices[r.staying:]), func(d *device) bool { return !d.wave.KeepEditing })
	for i, devices := range [][]*device{r.devices[:r.staying], back} {
		// Each depot and each large crew goes by itself, so that one whose devices are busy makes no other late.
		parts, weights, total := map[any][]*device{}, map[any]float64{}, 0.0
		for _, d := range devices {
			var part any = d.crew.space.group
			weight := 1.0
			if kind := d.crew.space.kind; kind != nil {
				part, weight = d.crew.space, 1-kind.Idle
			}
			parts[part], weights[part], total = append(parts[part], d), weights[part]+weight, total+weight
		}
		for part, some := range parts {
			rate, stream := each*float64(len(devices))*weights[part]/total, []uint64{streamLive, streamBack}[i]+uint64(some[0].index)
			group.Go(func() { r.editAmong(ctx, some, rate, stream) })
		}
	}
}

// editAmong has those of some devices that are not away edit at a rate, as a Poisson process. Enough visits are
// under way at once that each goes at a person's pace, so an edit travels alone.
func (r *run) editAmong(ctx context.Context, devices []*device, rate float64, stream uint64) {
	s, editor := r.scenario, workload.NewEditor()
	editor.Reseed(s.Seed, stream)
	rng := editor.Rand
	visits := make([]visit, max(1, int(rate*s.Live.Pause.Seconds())))
	for due := -s.Warmup; rate > 0; {
		due += time.Duration(rng.ExpFloat64() / rate * float64(time.Second))
		// A generator that is behind still owes the edits that were due.
		if !r.sleepUntil(ctx, due) && due > min(r.now(), s.Duration) {
			return
		}
		v := &visits[rng.IntN(len(visits))]
		if v.left == 0 {
			*v = devices[rng.IntN(len(devices))].beginVisit(rng)
		}
		if d := v.device; d.absence != nil && due < d.returnsAt {
			v.left--
			continue
		}
		r.meter.undecided.Add(1)
		v.edit(editor, due)
		r.meter.started(due)
		v.device.wake()
	}
}

func (d *device) wake() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.session.Wake()
}
