package census

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Sighting is a device as a gateway saw it. A shard keeps the last of each author and subject.
type Sighting struct {
	Author, Subject string
	Version         uint32    // of the app
	Time            time.Time // when it was last heard
	Refused         string    // why it was turned away then, if it was
	SDK             string    // its library and release
	Level           uint32    // of the expression language, that the SDK runs
	// Spaces has the [Tag] of each space that it has followed, the latest first. Its offline edits may name their files.
	Spaces []uint32
	// Idle is how many of those, at the end, it has since left or may only read.
	Idle int
	// IsWhole says that it was synced, so that it has left any space which only earlier sightings have.
	IsWhole bool

	// Unverified says that its token failed the check, so that anybody could have sent all of this.
	Unverified        bool
	Left              bool      // its connection has ended
	Connected, Synced time.Time // when it was last welcomed, and last known to be synced
	Refusal           Refusal   // the last, even if it has been welcomed since
	// Work is its last report, and Claimed the last that came with a token that failed the check.
	Work, Claimed Work
}

// A Refusal is an occasion on which a device was turned away, or denied a space.
type Refusal struct {
	Time          time.Time
	Cause, Reason string
	Unverified    bool
}

// Work is a device's report, with the time at which it arrived.
type Work struct {
	Time time.Time
	wire.Report
}

// Home returns the shard that holds a device's sighting.
func (s *Sighting) Home(firstShards int) uint32 {
	return uint32(xxh3.HashString(s.Author)) % Homes(firstShards)
}

// Tag returns a short hash of a space's name.
func Tag(space string) uint32 { return uint32(xxh3.HashString(space)) }

// WorksIn returns the tags of the spaces that the device keeps, and may write to.
func (s *Sighting) WorksIn() []uint32 { return s.Spaces[:len(s.Spaces)-s.Idle] }

// Inherit adds what only an earlier sighting of the device knows, since a connection may end before it follows, reports or syncs.
func (s *Sighting) Inherit(earlier *Sighting) {
	var spaces []uint32
	add := func(tags []uint32) {
		for _, tag := range tags {
			if len(spaces) < wire.MaxFollows && !slices.Contains(spaces, tag) {
				spaces = append(spaces, tag)
			}
		}
	}
	if add(s.WorksIn()); !s.IsWhole {
		add(earlier.WorksIn())
	}
	working := len(spaces)
	add(s.Spaces)
	add(earlier.Spaces)
	s.Spaces, s.Idle, s.IsWhole = spaces, len(spaces)-working, s.IsWhole || earlier.IsWhole
	isNewer := func(theirs, ours time.Time) bool { return theirs.After(ours) && theirs.Sub(s.Time) <= sightingDisorder }
	if isNewer(earlier.Connected, s.Connected) {
		s.Connected = earlier.Connected
	}
	if isNewer(earlier.Synced, s.Synced) {
		s.Synced = earlier.Synced
	}
	if isNewer(earlier.Refusal.Time, s.Refusal.Time) {
		s.Refusal = earlier.Refusal
	}
	if isNewer(earlier.Work.Time, s.Work.Time) {
		s.Work = earlier.Work
	}
	if isNewer(earlier.Claimed.Time, s.Claimed.Time) {
		s.Claimed = earlier.Claimed
	}
}

// appendTime appends 0 for the zero time.
func appendTime(b []byte, t time.Time) []byte {
	return wire.AppendUint(b, uint64(min(max(t.UnixMicro(), 0), value.MaxSafeInt)))
}

func readTime(r *wire.Reader) time.Time {
	if micros := r.Uint(); micros != 0 {
		return time.UnixMicro(int64(micros)).UTC()
	}
	return time.Time{}
}

const (
	unverifiedFlag = 1 << iota
	leftFlag
	wholeFlag
	// The bits from this one up count the idle spaces. Release 0.2 drops them, so that the device works in all again.
	oneIdle = 1 << 16
)

func (s *Sighting) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(b, s.Author), s.Subject)
	b = appendTime(wire.AppendUint(b, s.Version), s.Time)
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, s.Refused), s.SDK), s.Level)
	b = wire.AppendList(b, s.Spaces, func(tag *uint32, b []byte) []byte { return wire.AppendUint(b, *tag) })
	flags := uint64(s.Idle) * oneIdle
	if s.IsWhole {
		flags |= wholeFlag
	}
	if s.Unverified {
		flags |= unverifiedFlag
	}
	if s.Left {
		flags |= leftFlag
	}
	b = appendTime(appendTime(wire.AppendUint(b, flags), s.Connected), s.Synced)
	b = wire.AppendString(wire.AppendString(appendTime(b, s.Refusal.Time), s.Refusal.Cause), s.Refusal.Reason)
	b = s.Work.Append(appendTime(wire.AppendBool(b, s.Refusal.Unverified), s.Work.Time))
	return s.Claimed.Append(appendTime(b, s.Claimed.Time))
}

func (s *Sighting) read(r *wire.Reader) {
	s.Author, s.Subject, s.Version = r.Text(), r.Text(), r.Uint32()
	s.Time, s.Refused, s.SDK, s.Level = readTime(r), r.Text(), r.Text(), r.Uint32()
	s.Spaces = wire.ReadList(r, func(tag *uint32, r *wire.Reader) { *tag = r.Uint32() })
	flags := r.Uint()
	s.Unverified, s.Left = flags&unverifiedFlag != 0, flags&leftFlag != 0
	s.IsWhole, s.Idle = flags&wholeFlag != 0, int(min(flags/oneIdle, uint64(len(s.Spaces))))
	s.Connected, s.Synced = readTime(r), readTime(r)
	s.Refusal = Refusal{readTime(r), r.Text(), r.Text(), r.Bool()}
	for _, work := range [...]*Work{&s.Work, &s.Claimed} {
		work.Time = readTime(r)
		work.Read(r)
	}
}

func (s *Sighting) key() string {
	return wire.Freeze(wire.AppendString(wire.AppendString(nil, s.Author), s.Subject))
}
