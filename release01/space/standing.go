package space

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A subject's standing lists so many of its writers that the shard has forbidden. To make room for another, the oldest is
// forgotten if it is so old. Otherwise it is spilled to a row of its own, which counts against the subject's daily quota.
const (
	maxLockouts = 1024
	lockoutDays = 90
)

const dayMillis = uint64(24 * time.Hour / time.Millisecond)

// A standing is all that a shard keeps about a subject outside the spaces that it may write.
type standing struct {
	day      uint64 // since 1970, by the clock of whichever node proposed its last edit
	written  uint64 // bytes, on that day
	uploaded uint64 // bytes of files, on that day
	devices  uint64 // that were new to the census, on that day
	lockouts []lockout
	spilled  bool // it has had a lockout spilled
}

// A lockout remembers that a writer's latest edits to a space were rejected as forbidden.
//
// Suppose that Ana's edits 1 and 2 were applied, and that she then lost her access and sent 3 and 4. Her
// access may return. Edit 5 must then be her next, and 3 must still be rejected if it is sent again (P3).
// But a subject with no access must leave nothing in the space. So this is kept with the subject, in a
// list of bounded length, and moves into the space only once she may write there again.
type lockout struct {
	writer  uint64 // a hash of the space and the writer; one subject's writers can collide only with each other
	through uint64 // the number of the last of those edits
	day     uint64
}

func (s *standing) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, s.day), s.written), s.devices)
	b = wire.AppendList(wire.AppendUint(b, s.uploaded), s.lockouts, func(l *lockout, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(appendDigest(&l.writer, b), l.through), l.day)
	})
	return wire.AppendBool(b, s.spilled)
}

func (s *standing) read(r *wire.Reader) {
	s.day, s.written, s.devices, s.uploaded = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	s.lockouts = wire.ReadList(r, func(l *lockout, r *wire.Reader) {
		readDigest(&l.writer, r)
		l.through, l.day = r.Uint(), r.Uint()
	})
	s.spilled = r.More() && r.Bool()
}

// standingOf returns a subject's standing at a time. Any other day than the last starts the counts again, so a
// wrong clock can only be generous.
func (m *machine) standingOf(subject string, unixMilli uint64) (s standing, err error) {
	err = m.recall(shardKey(m.shard, kindStanding).rest(subject), s.read)
	if day := unixMilli / dayMillis; day != s.day {
		s.day, s.written, s.devices, s.uploaded = day, 0, 0, 0
	}
	return s, err
}

func (m *machine) setStanding(subject string, s *standing) {
	m.remember(shardKey(m.shard, kindStanding).rest(subject), s.append(m.scratch[:0]))
}

func (d *decision) saveStanding() { d.setStanding(d.writer.Subject, d.standing) }

func (d *decision) lockoutID() uint64 { return xxh3.Hash(key(d.run.Space + "\x00").writer(d.writer)) }

// spilledKey is that of a standing which holds only one lockout. No subject has such a name, which is not text.
func (d *decision) spilledKey(writer uint64) key {
	return shardKey(d.shard, kindStanding).rest(d.writer.Subject).rest("\xff").number(writer)
}

// lockedOutThrough returns the last number in the writer's lockout, or 0 if it has none.
func (d *decision) lockedOutThrough() uint64 {
	if len(d.standing.lockouts) == 0 && !d.standing.spilled {
		return 0
	}
	id, spill := d.lockoutID(), standing{}
	if i := slices.IndexFunc(d.standing.lockouts, func(l lockout) bool { return l.writer == id }); i >= 0 {
		return d.standing.lockouts[i].through
	} else if d.standing.spilled {
		d.space.err = cmp.Or(d.space.err, d.recall(d.spilledKey(id), spill.read))
	}
	return append(spill.lockouts, lockout{})[0].through
}

// dropLockout forgets the writer's lockout. The caller saves the standing.
func (d *decision) dropLockout() {
	id, s := d.lockoutID(), d.standing
	if s.lockouts = slices.DeleteFunc(s.lockouts, func(l lockout) bool { return l.writer == id }); s.spilled {
		d.forget(d.spilledKey(id))
	}
}

// makeRoomForLockout reports whether there is room in the standing for one more, once it has done what it can.
func (d *decision) makeRoomForLockout() bool {
	s, quota := d.standing, d.of.Quotas.Subject
	switch {
	case len(s.lockouts) < maxLockouts:
		return true
	case s.lockouts[0].day+lockoutDays < s.day:
	case quota != 0 && s.written/2 >= quota: // as for any rejection: see [decision.admit]
		return false
	default:
		d.remember(d.spilledKey(s.lockouts[0].writer), (&standing{lockouts: s.lockouts[:1]}).append(nil))
		s.written, s.spilled = s.written+keptOverhead, true
	}
	s.lockouts = s.lockouts[1:]
	return true
}

func (d *decision) forbidden(seq, end uint64) wire.Rejection {
	return wire.Rejection{
		Seq: seq, Count: end - seq, Code: lens.Forbidden, Reason: "the token does not allow writing to " + d.run.Space,
	}
}

// forbid decides a run that its subject may not write. It writes nothing to the space, does not load it,
// and tells the subject nothing about it but the verdicts on the subject's own earlier edits.
func (d *decision) forbid(maySkip bool) (_ Refusal, err error) {
	if d.space = d.spaces[d.run.Space]; d.space == nil {
		d.space = &state{spaceKeys: spaceKeys{d.shard, d.run.Space}, machine: d.machine}
	}
	if d.progress, err = d.space.progressOf(d.writer); err != nil {
		return 0, err
	}
	first, end := max(d.run.Seq, d.progress.decided+1), d.run.Seq+uint64(d.run.Edits.Count)
	if d.run.Seq < first {
		if waits, err := d.awaitsDelivery(); waits || err != nil {
			return Forwarding, err
		}
		if refusal, err := d.consultPast(min(first, end)); err != nil || refusal != NotRefused {
			return refusal, err
		}
	}
	s := d.standing
	if d.progress.decided = max(d.progress.decided, d.lockedOutThrough()); d.space.err != nil {
		return 0, d.space.err
	}
	if d.run.Seq > d.progress.decided+1 && !maySkip {
		d.outcome.Status = wire.Gap
		return NotRefused, nil
	}
	if end-1 > d.progress.decided {
		id := d.lockoutID()
		if !slices.ContainsFunc(s.lockouts, func(l lockout) bool { return l.writer == id }) && !d.makeRoomForLockout() {
			return Spent, nil
		}
		d.dropLockout()
		d.progress.decided, s.lockouts = end-1, append(s.lockouts, lockout{id, end - 1, s.day})
		d.saveStanding()
	}
	if first < end {
		d.outcome.Rejections = append(d.outcome.Rejections, d.forbidden(first, end))
	}
	return NotRefused, nil
}

// readmit moves the lockout of a writer whose access has returned into its space, as ordinary rejections.
func (d *decision) readmit() {
	through := d.lockedOutThrough()
	if through == 0 {
		return
	}
	if through > d.progress.decided {
		d.keepRejections([]wire.Rejection{d.forbidden(d.progress.decided+1, through+1)})
		d.progress.decided = through
		d.space.setProgress(d.writer, d.progress)
	}
	d.dropLockout()
	d.saveStanding()
}
