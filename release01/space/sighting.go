package space

import (
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// sightingDisorder is how late a sighting can be and still be known for a late one. One that seems
// to be later than this says that a clock is wrong, so the order of the log decides instead, and a
// node whose clock is years ahead cannot pin a device to a version.
const sightingDisorder = 10 * time.Minute

// newDevicesPerDay is how many devices one subject may add to one shard's part of the census in a day.
const newDevicesPerDay = 256

// A Sighting is a device as a gateway saw it. A shard keeps the last of each author and subject.
type Sighting struct {
	Author, Subject string
	Version         uint32    // of the app
	Time            time.Time // when it was last heard
	Refused         string    // why it was turned away, if it was
	// Spaces has the [Tag] of each space that it has followed, the latest first. Its offline edits may name their files.
	Spaces []uint32
}

// Inherit adds the spaces of an earlier sighting of the device, since a connection may end before it follows any.
func (s *Sighting) Inherit(earlier *Sighting) {
	for _, tag := range earlier.Spaces {
		if len(s.Spaces) < wire.MaxFollows && !slices.Contains(s.Spaces, tag) {
			s.Spaces = append(s.Spaces, tag)
		}
	}
}

func (s *Sighting) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(b, s.Author), s.Subject)
	b = wire.AppendUint(wire.AppendUint(b, s.Version), uint64(min(max(s.Time.UnixMicro(), 0), value.MaxSafeInt)))
	return wire.AppendList(wire.AppendString(b, s.Refused), s.Spaces, func(tag *uint32, b []byte) []byte { return wire.AppendUint(b, *tag) })
}

func (s *Sighting) read(r *wire.Reader) {
	s.Author, s.Subject, s.Version = r.Text(), r.Text(), r.Uint32()
	s.Time, s.Refused = time.UnixMicro(int64(r.Uint())).UTC(), r.Text()
	s.Spaces = wire.ReadList(r, func(tag *uint32, r *wire.Reader) { *tag = r.Uint32() })
}

func (s *Sighting) key(shard uint32) key {
	return shardKey(shard, kindDevice).text(s.Author).text(s.Subject)
}

func (m *machine) sight(encoded []byte) error {
	in := wire.NewReader(wire.Freeze(encoded))
	sightings := wire.ReadList(&in, (*Sighting).read)
	if err := in.Done(); err != nil {
		return err
	}
	if err := m.commit(); err != nil {
		return err
	}
	store := state{machine: m}
	for _, s := range sightings {
		var last Sighting
		k := s.key(m.shard)
		stored, admitted := store.get(k)
		err := store.err
		if admitted {
			err = decode(stored, last.read)
		} else if err == nil {
			admitted, err = m.admitDevice(&s)
		}
		if err != nil {
			return err
		}
		if late := last.Time.Sub(s.Time); admitted && (late <= 0 || late > sightingDisorder) {
			s.Inherit(&last)
			m.set(k, s.append(nil))
		}
	}
	return nil
}

// admitDevice reports whether a device that is new to the census may be added to it.
func (m *machine) admitDevice(s *Sighting) (bool, error) {
	if s.Subject == "" { // the node has no auth
		return true, nil
	}
	standing, err := m.standingOf(s.Subject, uint64(s.Time.UnixMilli()))
	if err != nil || standing.devices >= newDevicesPerDay {
		return false, err
	}
	standing.devices++
	m.setStanding(s.Subject, &standing)
	return true, nil
}

// Sightings ranges over the last sighting of each device, in a fixed order, after the device given.
func (r *Reader) Sightings(after Sighting) iter.Seq[Sighting] {
	return func(yield func(Sighting) bool) {
		for _, stored := range r.scan(shardKey(r.shard, kindDevice), after.key(r.shard).rest("\x00")) {
			var s Sighting
			if r.fail(decode(string(stored), s.read)); r.err != nil || !yield(s) {
				return
			}
		}
	}
}
