package pending

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Each space has its own feed. So a device may still hold, or may yet be sent, a copy of a record that is older than one which
// it has shown, or than its own applied edit. It remembers where the record has been since, and so its view never goes back.

// A Place says that a record was in a space at a position. It hides any copy that had arrived elsewhere before then.
type Place struct {
	Space string
	lens.Cursor
}

// SetPlace gives the device a place that [Device.Placed] has returned.
func (d *Device) SetPlace(a lens.Address, p Place) {
	d.places[a], d.moved[a.Key], d.stale[a.Key] = p, true, true
}

// Placed returns the places that have changed since the last call, with a zero for each that has gone. The caller must store them.
func (d *Device) Placed() (changed map[lens.Address]Place) {
	changed, d.placed = d.placed, nil
	return changed
}

// ForgetPlaces is for a cluster that may use their positions again.
func (d *Device) ForgetPlaces() {
	for a := range d.places {
		d.changePlace(a, Place{})
	}
	clear(d.places)
}

// NotePlaces must be called just before copies of records go. isReplaced is given a record, and the space that has its copy.
func (d *Device) NotePlaces(isReplaced func(record lens.Key, in string) bool) {
	for key := range d.moved {
		for _, s := range d.spaces {
			r := s.stored(key)
			if !r.Exists() || !isReplaced(key, s.name) || s.IsOutranked(key) {
				continue
			}
			a, p := lens.Address{Key: key, Home: cmp.Or(r.Home, s.name)}, Place{s.name, lens.Cursor{Epoch: s.copy.Cursor.Epoch, Position: r.Arrived}}
			for _, other := range d.spaces {
				if other != s && other.isFormer() && (other.name == a.Home || other.IsOutranked(key)) {
					d.changePlace(a, p) // neither an outdated copy nor a create may stand in for it: see [Space.awaits]
				}
				if mayBeSentOlder := other.copy.Records != nil && other.copy.Cursor.Position < r.Arrived; mayBeSentOlder || other.IsOutranked(key) {
					d.notePlace(a, p)
				}
			}
		}
	}
}

// Lingers reports whether an applied edit stays although the copies had reached it. The device lacks one of its records, and a feed
// that lags may yet bring a copy from before the edit, which then needs it on top.
func (e *Edit) Lingers() bool { return e.lingers && e.order != 0 && e.Verdict != nil }

// HasNewLingerers reports whether an edit has begun to linger since the last call. The caller should then pass a barrier.
func (d *Device) HasNewLingerers() (has bool) {
	has, d.hasNewLingerers = d.hasNewLingerers, false
	return has
}

// Pass says that every feed has been level since an edit began to linger.
func (d *Device) Pass(e *Edit) {
	e.isPassed = true
	if d.hasReached(e) {
		d.reach(e)
	}
}

// mustLinger is for an edit that the copies have reached.
func (d *Device) mustLinger(e *Edit) bool {
	if e.isPassed || d.isUnfollowed(e) {
		return false
	}
	for i := range e.Ops {
		q := queued{e, i}
		if s, _ := d.newest(q.address()); s != nil || q.op().IsBare() {
			continue
		}
		for _, s := range d.spaces {
			if s.copy.Records != nil && (!s.isCurrent() || s.copy.Cursor.Position < q.appliedAt().Position) {
				return true
			}
		}
	}
	return false
}

func (d *Device) linger(e *Edit) {
	if e.lingers {
		return
	}
	e.lingers, d.hasNewLingerers = true, true
	for i := range e.Ops {
		d.invalidate(queued{e, i}.keys()...)
	}
}

// isUnfollowed reports whether an edit was applied in its own space, of which the device has no copy.
func (d *Device) isUnfollowed(e *Edit) bool {
	own := d.spaces[e.Space]
	return e.Verdict.Space == "" && (own == nil || own.copy.Records == nil)
}

// noteWhereApplied comes as an applied edit leaves the show. It is only needed for the records of which the device has no copy,
// and which a space that has no feed now may later bring.
func (d *Device) noteWhereApplied(e *Edit) {
	if e.Verdict.Inexact || d.isUnfollowed(e) {
		return
	}
	// A recovery may have torn an edit from before it, whose verdict is then that of one part.
	if len(e.Ops) > 1 && slices.ContainsFunc(e.Ops, func(op lens.Op) bool { return cmp.Or(op.Seen.Cursor.Epoch, d.epoch) != d.epoch }) {
		return
	}
	for i := range e.Ops {
		q := queued{e, i}
		for _, a := range d.presentAt(q) {
			if s, _ := d.newest(a); s == nil {
				d.notePlace(a, Place{cmp.Or(e.Verdict.Space, e.Space), q.appliedAt()})
			}
		}
	}
}

// presentAt returns the records that must have been where an op was applied: its own, and the only parent of a new one.
// A repeat may be decided after its record has moved on with another parent.
func (d *Device) presentAt(q queued) []lens.Address {
	op := q.op()
	if op.IsBare() || op.Provisional {
		return nil
	} else if op.Create && op.Again == nil {
		if parents, v := d.createdBelow(q), d.t.Catalog().Version(q.Version); len(parents) == 1 && v != nil && !v.IsEntity(parents[0].Table) {
			return []lens.Address{q.address(), parents[0].Address}
		}
	}
	return []lens.Address{q.address()}
}

func (d *Device) notePlace(a lens.Address, p Place) {
	if known := d.places[a]; p.Epoch == d.epoch && (known.Epoch != p.Epoch || known.Position < p.Position) {
		d.changePlace(a, p)
	}
}

func (d *Device) changePlace(a lens.Address, p Place) {
	if d.SetPlace(a, p); d.placed == nil {
		d.placed = map[lens.Address]Place{}
	}
	d.placed[a] = p
}

// hasLeft reports whether a record is known to have been elsewhere since a copy of it arrived in the space.
func (s *Space) hasLeft(a lens.Address, r *lens.Record) bool {
	p, ok := s.device.places[a]
	if !ok || p.Space == s.name {
		return false
	} else if p.Epoch != s.copy.Cursor.Epoch {
		return s.isBefore(p.Epoch)
	}
	return r.Arrived < p.Position
}

// awaits reports whether a record had left the space before a restore, and may be back in its next download. No create may stand in for it.
func (s *Space) awaits(a lens.Address) bool { return s.isFormer() && s.hasLeft(a, new(lens.Record)) }

// isFormer reports whether the space has a copy from before a restore.
func (s *Space) isFormer() bool { return s.copy.Cursor.Epoch != 0 && !s.isCurrent() }

// IsOutranked reports whether the space has a copy of a record that is not the newest.
func (s *Space) IsOutranked(key lens.Key) bool {
	r := s.stored(key)
	if !s.device.moved[key] || !r.Exists() {
		return false
	}
	newest, _ := s.device.newest(lens.Address{Key: key, Home: cmp.Or(r.Home, s.name)})
	return newest != s
}
