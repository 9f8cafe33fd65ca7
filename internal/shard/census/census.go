// Package census remembers when each device was last heard of, on which version, and with what work unsent.
// That is kept in the own rows of the shards that the cluster began with, which are called homes here.
package census

import (
	"context"
	"iter"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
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

// newDevicesPerDay returns how many devices one subject may add to each home in a day. That is about a thousand in all, with
// slack where the homes are so many that a subject's devices fall unevenly among them.
func newDevicesPerDay(homes uint32) uint64 { return uint64(min(max(1024/homes, 16), 256)) }

// MaxHomes is the most shards that hold sightings. It spreads 600,000 devices to about 2,300 a shard, and bounds how many
// shards a question must ask. Changing it would count devices twice.
const MaxHomes = 256

// Homes returns how many hold them in a cluster that began with so many shards.
func Homes(firstShards int) uint32 { return uint32(min(firstShards, MaxHomes)) }

// Record stores sightings of different devices in their home. It may be repeated.
func Record(ctx context.Context, leader *lead.Leader, home uint32, sightings []Sighting) error {
	_, err := leader.Call(ctx, home, method, wire.AppendList(nil, sightings, (*Sighting).append))
	return err
}

// urgentTag is that of a later field, which says that the request is not to wait for others. Release 0.4 ignores it.
const urgentTag = 1

// RecordNow is [Record] for a sighting that its device waits for.
func RecordNow(ctx context.Context, leader *lead.Leader, home uint32, s Sighting) error {
	request := wire.AppendList(nil, []Sighting{s}, (*Sighting).append)
	_, err := leader.Call(ctx, home, method, wire.AppendString(wire.AppendUint(request, urgentTag), ""))
	return err
}

// Serve has a leader take what [Record] and [Forget] send.
func Serve(leader *lead.Leader, firstShards func() int) {
	serveForget(leader)
	gatherers := new([MaxHomes]gatherer)
	leader.Handle(method, func(ctx context.Context, home uint32, request []byte) ([]byte, error) {
		in := wire.NewReader(string(request)) // a batch may outlast the call
		sightings := wire.ReadList(&in, (*Sighting).read)
		later := in
		isUrgent := later.More() && later.Uint() == urgentTag
		if home >= MaxHomes {
			in.Fail()
		}
		if err := in.End(); err != nil {
			return nil, err
		}
		return nil, gatherers[home].add(ctx, sightings, isUrgent, func(ctx context.Context, all []Sighting) error {
			perDay := newDevicesPerDay(Homes(firstShards()))
			return leader.Do(ctx, home, space.Own, func(tx *lead.Tx) error {
				for _, s := range all {
					if !s.Unverified {
						record(tx, s, perDay)
					}
				}
				for _, s := range all { // these go last, since the others may make their devices known
					if s.Unverified {
						recordUnverified(tx, s)
					}
				}
				return nil
			})
		})
	})
}

func record(tx *lead.Tx, s Sighting, perDay uint64) {
	var last Sighting
	if tx.Decode(sightingRows, s.key(), last.read) || admit(tx, &s, perDay) {
		if late := last.Time.Sub(s.Time); late > 0 && late <= sightingDisorder {
			s, last = last, s
		}
		s.Inherit(&last)
		Adopt(tx, s)
	}
}

// admit reports whether a device that is new to the census may be added to it.
func admit(tx *lead.Tx, s *Sighting, perDay uint64) bool {
	if s.Subject == "" { // the node has no auth
		return true
	}
	var day, devices uint64
	tx.Decode(admissionRows, s.Subject, func(r *wire.Reader) { day, devices = r.Uint(), r.Uint() })
	// Two gateways' clocks differ, so around midnight the day may seem to go back by one.
	if today := uint64(s.Time.Unix() / int64(24*time.Hour/time.Second)); today > day || today+1 < day {
		day, devices = today, 0
	} else if devices >= perDay {
		return false
	}
	tx.Put(admissionRows, s.Subject, wire.Freeze(wire.AppendUint(wire.AppendUint(nil, day), devices+1)))
	return true
}

// Sightings ranges over the last sighting of each device in a shard, in a fixed order, after the device given.
func Sightings(r *space.Reader, after Sighting) iter.Seq[Sighting] {
	return scan(r, sightingRows, after.key()+"\x00")
}

func scan(r *space.Reader, kind space.Kind, from string) iter.Seq[Sighting] {
	return func(yield func(Sighting) bool) {
		for _, stored := range r.Space(space.Own).Rows(kind, "", from) {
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

// Adopt stores a sighting as it is, in a transaction on a shard's own rows.
func Adopt(tx *lead.Tx, s Sighting) { tx.Put(sightingRows, s.key(), wire.Freeze(s.append(nil))) }
