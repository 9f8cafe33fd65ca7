package fleet

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/lab/link"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A route is a device's link, out of the fleet's mix. It applies only to connections that are timed, so that
// preparing and checking do not go at the pace of the worst link.
type route struct {
	kind    *scenario.LinkKind
	applies atomic.Bool
	// up and down are the packed bytes of edits and records that the device has needed to get synced. They leave out
	// handshakes, framing and whatever was sent twice. They are guarded by device.mu.
	up, down int
	// wovenEdits counts the edits of all the weaves that it has made, and wovenBytes their packed bytes. They are guarded likewise.
	wovenEdits, wovenBytes int
}

// giveLine gives the device its own instance of a link, or else one out of the fleet's mix.
func (d *device) giveLine(own *link.Link) {
	f, rng := &d.run.scenario.Fleet, d.run.random(streamLink, d.index)
	if own == nil && len(f.Links) > 0 {
		d.route = &route{kind: f.PickLink(rng)}
		own = &d.route.kind.Link
	}
	if own = cmp.Or(own, &f.Link); d.route != nil || *own != (link.Link{}) {
		d.line = own.Line(rng.Uint64(), dialForLine)
	}
}

// lineLateness returns for how long the generator has kept the device's line waiting.
func (d *device) lineLateness() time.Duration {
	if d.line == nil {
		return 0
	}
	return d.line.Lateness()
}

var (
	dialDirectly = new(net.Dialer).DialContext
	dialForLine  = link.Pumped(dialDirectly)
)

// dialer returns nil if the ordinary way will do.
func (d *device) dialer() dialer {
	if d.line == nil {
		return nil
	} else if d.route == nil {
		return d.line.Dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if d.route.applies.Load() {
			return d.line.Dial(ctx, network, address)
		}
		return dialDirectly(ctx, network, address)
	}
}

// applyRoute puts the device's next connections on its link.
func (d *device) applyRoute() {
	if d.route != nil {
		d.route.applies.Store(true)
	}
}

// stay connects a device that is in no wave. Its session lives as long as ctx.
func (d *device) stay(ctx, step context.Context) error {
	if d.route != nil && d.keepsReplica {
		err := d.connect(ctx, step)
		if d.disconnect(); err != nil {
			return err
		}
	}
	d.applyRoute()
	d.signIn.age(d.run.scenario.Fleet.TokenLife, d.run.random(streamToken, d.index))
	return d.connect(ctx, step)
}

// isPaced reports whether a link's devices are held to their transfer time, and so can be judged before they have finished.
func (r *run) isPaced(kind *scenario.LinkKind) bool {
	return slices.ContainsFunc(r.scenario.Targets, func(t scenario.Target) bool { return t.Transfer > 0 && slices.Contains(t.Links, kind.Name) })
}

// liftLinks stops applying some kinds of link, and connects afresh each device that is still behind on one. The sessions live as long as ctx.
func (r *run) liftLinks(ctx context.Context, chosen func(*scenario.LinkKind) bool) {
	_ = each(ctx, r.devices, connectingDevices, func(_ context.Context, d *device) error {
		if d.route == nil || !chosen(d.route.kind) || !d.route.applies.Swap(false) || !d.cutShort() {
			return nil
		}
		d.switching.Lock()
		defer d.switching.Unlock()
		if d.stop != nil {
			d.stop()
			d.stop = d.session.Start(ctx)
		}
		return nil
	})
}

// cutShort reports whether the device is behind. If it has yet to be synced, its targets judge how far it has got.
func (d *device) cutShort() bool {
	// A device that follows the live edits has only the last few still to come.
	const liveLag = 100
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.catchingUp {
		for _, l := range d.lanes {
			d.route.down += l.downloaded
		}
		d.score(millis(d.run.now()-d.returnsAt), true)
	}
	return d.catchingUp || slices.ContainsFunc(d.lanes, func(l *lane) bool { return l.cursor+liveLag < l.space.ledger.Acked() })
}

// weighWeaves has the network of a returning device note how well its weaves are packed.
func (d *device) weighWeaves(network *session.Network) {
	if d.absence == nil || d.route == nil {
		return
	}
	trace := network.Trace
	network.Trace = func(isSent bool, f wire.Frame) {
		if trace != nil {
			trace(isSent, f)
		}
		if push, ok := f.(*wire.Push); ok {
			d.mu.Lock()
			defer d.mu.Unlock()
			for _, run := range push.Weave.Runs {
				d.route.wovenEdits += run.Edits.Count
				d.route.wovenBytes += run.Edits.PackedSize()
			}
		}
	}
}

// packedSize returns the bytes of a run's edits. A stretch of a weave has none of its own, and gets its share. The caller holds d.mu.
func (d *device) packedSize(run *wire.Run) int {
	if size := run.Edits.PackedSize(); size > 0 || d.route == nil || d.route.wovenEdits == 0 {
		return size
	}
	return run.Edits.Count * d.route.wovenBytes / d.route.wovenEdits
}

// needed counts bytes toward the device's transfer time. The caller holds d.mu.
func (d *device) needed(up, down int) {
	if d.route != nil && d.catchingUp {
		d.route.up, d.route.down = d.route.up+up, d.route.down+down
	}
}

// score gives a returning device's time to the targets that cover it, unless they have had it. The caller holds d.mu.
func (d *device) score(took float64, cutShort bool) {
	if d.scored {
		return
	}
	d.scored = true
	crew, linkName := d.kinds()
	var transfer time.Duration
	if d.route != nil {
		transfer = d.line.TransferTime(d.route.up, d.route.down)
	}
	for i, t := range d.run.scenario.Targets {
		if t.Covers(d.wave.Name, linkName, crew, d.crew.space.group.large) {
			d.run.meter.update(func(p *report.Report) { p.Targets[i].Record(took, millis(transfer), d.lateness(took), cutShort) })
		}
	}
}

// kinds names the kind of the device's crew, and that of its link if it has one.
func (d *device) kinds() (crew, link string) {
	crew = scenario.OrdinaryCrews
	if kind := d.crew.space.kind; kind != nil {
		crew = kind.Name
	}
	if d.route != nil {
		link = d.route.kind.Name
	}
	return crew, link
}
