// Package census remembers when each device was last heard of, and on which version. That is kept in the own rows of a few shards.
package census

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var (
	sightingRows  = space.NewKind('d', "sightings of devices") // author, subject -> its last Sighting
	admissionRows = space.NewKind('e', "new devices")          // subject -> a day, and how many devices it added then
)

const method = "sightings"

// sightingDisorder is how late a sighting can be and still be known for a late one. One that seems
// to be later than this says that a clock is wrong, so the order of the log decides instead, and a
// node whose clock is years ahead cannot pin a device to a version.
const sightingDisorder = 10 * time.Minute

// newDevicesPerDay is how many devices one subject may add to one shard's part of the census in a day.
const newDevicesPerDay = 256

// MaxHomes is how many shards hold sightings. Spread over every shard, each would be a proposal
// of its own. Changing it would count devices twice.
const MaxHomes = 4

// Homes returns how many hold them in a cluster that began with so many shards.
func Homes(firstShards int) uint32 { return uint32(min(firstShards, MaxHomes)) }

// A Sighting is a device as a gateway saw it. A shard keeps the last of each author and subject.
type Sighting struct {
	Author, Subject string
	Version         uint32    // of the app
	Time            time.Time // when it was last heard
	Refused         string    // why it was turned away, if it was
	SDK             string    // its library and release
	Level           uint32    // of the expression language, that the SDK runs
	// Spaces has the [Tag] of each space that it has followed, the latest first. Its offline edits may name their files.
	Spaces []uint32
}

// Home returns the shard that holds a device's sighting.
func (s *Sighting) Home(firstShards int) uint32 {
	return uint32(xxh3.HashString(s.Author)) % Homes(firstShards)
}

// Tag returns a short hash of a space's name.
func Tag(space string) uint32 { return uint32(xxh3.HashString(space)) }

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
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, s.Refused), s.SDK), s.Level)
	return wire.AppendList(b, s.Spaces, func(tag *uint32, b []byte) []byte { return wire.AppendUint(b, *tag) })
}

func (s *Sighting) read(r *wire.Reader) {
	s.Author, s.Subject, s.Version = r.Text(), r.Text(), r.Uint32()
	s.Time, s.Refused, s.SDK, s.Level = time.UnixMicro(int64(r.Uint())).UTC(), r.Text(), r.Text(), r.Uint32()
	s.Spaces = wire.ReadList(r, func(tag *uint32, r *wire.Reader) { *tag = r.Uint32() })
}

func (s *Sighting) key() string {
	return wire.Freeze(wire.AppendString(wire.AppendString(nil, s.Author), s.Subject))
}

// Record stores sightings of different devices in their home. It may be repeated.
func Record(ctx context.Context, leader *lead.Leader, home uint32, sightings []Sighting) error {
	_, err := leader.Call(ctx, home, method, wire.AppendList(nil, sightings, (*Sighting).append))
	return err
}

// Serve has a leader take what [Record] sends.
func Serve(leader *lead.Leader) {
	leader.Handle(method, func(ctx context.Context, shard uint32, request []byte) ([]byte, error) {
		in := wire.NewReader(wire.Freeze(request))
		sightings := wire.ReadList(&in, (*Sighting).read)
		if err := in.End(); err != nil {
			return nil, err
		}
		return nil, leader.Do(ctx, shard, space.Own, func(tx *lead.Tx) error {
			for _, s := range sightings {
				record(tx, s)
			}
			return nil
		})
	})
}

func record(tx *lead.Tx, s Sighting) {
	var last Sighting
	admitted := tx.Decode(sightingRows, s.key(), last.read) || admit(tx, &s)
	if late := last.Time.Sub(s.Time); admitted && (late <= 0 || late > sightingDisorder) {
		s.Spaces = slices.Clip(s.Spaces)
		s.Inherit(&last)
		tx.Put(sightingRows, s.key(), wire.Freeze(s.append(nil)))
	}
}

// admit reports whether a device that is new to the census may be added to it.
func admit(tx *lead.Tx, s *Sighting) bool {
	if s.Subject == "" { // the node has no auth
		return true
	}
	var day, devices uint64
	tx.Decode(admissionRows, s.Subject, func(r *wire.Reader) { day, devices = r.Uint(), r.Uint() })
	// Two gateways' clocks differ, so around midnight the day may seem to go back by one.
	if today := uint64(s.Time.Unix() / int64(24*time.Hour/time.Second)); today > day || today+1 < day {
		day, devices = today, 0
	} else if devices >= newDevicesPerDay {
		return false
	}
	tx.Put(admissionRows, s.Subject, wire.Freeze(wire.AppendUint(wire.AppendUint(nil, day), devices+1)))
	return true
}

// Sightings ranges over the last sighting of each device in a shard, in a fixed order, after the device given.
func Sightings(r *space.Reader, after Sighting) iter.Seq[Sighting] {
	return func(yield func(Sighting) bool) {
		for _, stored := range r.Space(space.Own).Rows(sightingRows, "", after.key()+"\x00") {
			s, err := decode(stored)
			if r.Unreadable(err); err != nil || !yield(s) {
				return
			}
		}
	}
}

func decode(stored string) (s Sighting, _ error) {
	r := wire.NewReader(stored)
	s.read(&r)
	return s, r.End()
}

// In returns the sighting that an item of a backup holds, or nil if it is none. A restore imports it into [Sighting.Home].
func In(item command.Item) (*Sighting, error) {
	if _, ok := sightingRows.Of(item); !ok || item.Space != space.Own {
		return nil, nil
	}
	s, err := decode(item.Value)
	return &s, err
}

// Adopt stores a sighting that an upgrade brings, in a transaction on a shard's own rows.
func Adopt(tx *lead.Tx, s Sighting) { tx.Put(sightingRows, s.key(), wire.Freeze(s.append(nil))) }
