package presence

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
)

// silentAfter is how long a device can go without a sighting and still be taken to be connected, in case its node has died.
// A gateway tells of each of its devices every five minutes, and hangs up on one that is silent for 90 s.
const silentAfter = 7 * time.Minute

// describe says how a device stands.
func describe(s *census.Sighting, now time.Time) model.Device {
	d := model.Device{
		Author: s.Author, Subject: s.Subject, Version: s.Version, LastSeen: s.Time, Refused: s.Refused, SDK: s.SDK,
		Unverified: s.Unverified, LastConnected: s.Connected, LastSynced: s.Synced,
		LastRefusal: model.DeviceRefusal(s.Refusal), Work: workOf(s),
	}
	if s.Unverified || s.Refusal.Unverified && s.Refusal.Time.After(s.Time) {
		d.Refused = s.Refusal.Reason
	}
	switch {
	case d.Refused != "":
		d.State = model.DeviceRefused
	case s.Left || now.Sub(s.Time) > silentAfter:
		d.State = model.DeviceOffline
	case s.Work.Synced && !s.Work.Time.Before(s.Connected):
		d.State = model.DeviceSynced
	default:
		d.State = model.DeviceSyncing
	}
	return d
}

// workOf returns a device's last report. One that came with a bad token can only raise a count: no work is delivered
// without a good token, and a forged report must not hide any.
func workOf(s *census.Sighting) model.DeviceWork {
	w := model.DeviceWork{Reported: s.Work.Time}
	for i, tally := range [...]*model.WorkTally{&w.Pending, &w.Rejected, &w.Files, &w.OthersPending, &w.OthersFiles} {
		source := &s.Work
		if s.Claimed.Time.After(s.Work.Time) && (s.Work.Time.IsZero() || s.Claimed.Tallies()[i].Count > s.Work.Tallies()[i].Count) {
			source, w.Reported, w.Unverified = &s.Claimed, s.Claimed.Time, true
		}
		if reported := source.Tallies()[i]; reported.Count > 0 {
			*tally = model.WorkTally{Count: uint64(reported.Count), Oldest: source.Time.Add(-time.Duration(reported.Age) * time.Second)}
		}
	}
	return w
}
