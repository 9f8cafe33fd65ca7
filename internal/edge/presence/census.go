package presence

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Reads are the reads that a census needs every store to have.
var Reads = []query.Runner{count, list, absent, unreturned, sdksBelow, ofSubject}

// latest ranges over the last sighting of each device after a place. A device has one for each of its users.
func latest(r *space.Reader, after place) iter.Seq[census.Sighting] {
	return func(yield func(census.Sighting) bool) {
		var last census.Sighting
		for s := range census.Sightings(r, census.Sighting{Author: after.Author, Subject: after.Subject}) {
			if s.Author == after.Author {
				continue
			}
			if s.Author != last.Author && last.Author != "" && !yield(last) {
				return
			}
			if s.Author != last.Author || s.Time.After(last.Time) {
				last = s
			}
		}
		if last.Author != "" {
			yield(last)
		}
	}
}

type cohorts map[uint32]model.Cohort

func (all cohorts) add(c model.Cohort) {
	sum := all[c.Version]
	if sum.LastSeen.After(c.LastSeen) {
		c.LastSeen = sum.LastSeen
	}
	c.Devices, c.Refused = c.Devices+sum.Devices, c.Refused+sum.Refused
	c.Hour, c.Day, c.Week = c.Hour+sum.Hour, c.Day+sum.Day, c.Week+sum.Week
	c.Unsent = c.Unsent.Plus(sum.Unsent)
	all[c.Version] = c
}

var count = query.Read[time.Time, cohorts]{Name: "census", Run: func(r *space.Reader, now time.Time) (cohorts, error) {
	const day = 24 * time.Hour
	one := func(counts bool) uint64 {
		if counts {
			return 1
		}
		return 0
	}
	all := cohorts{}
	for s := range latest(r, place{}) {
		age, d := now.Sub(s.Time), describe(&s, now)
		all.add(model.Cohort{
			Version: s.Version, Devices: 1, Refused: one(d.Refused != ""), LastSeen: s.Time, Unsent: d.Unsent(),
			Hour: one(age < time.Hour), Day: one(age < day), Week: one(age < 7*day),
		})
	}
	return all, nil
}}

// Census counts the devices on each version.
func Census(ctx context.Context, c *routing.Client) (model.Census, error) {
	parts, err := askEachHome(ctx, c, count, time.Now())
	if err != nil {
		return model.Census{}, err
	}
	all := cohorts{}
	for _, part := range parts {
		for _, cohort := range part {
			all.add(cohort)
		}
	}
	counted := model.Census{Versions: []model.Cohort{}}
	for _, version := range slices.Sorted(maps.Keys(all)) {
		counted.Versions = append(counted.Versions, all[version])
	}
	return counted, nil
}

// A place is the last device of a page.
type place struct {
	Home            uint32
	Author, Subject string
}

type question struct {
	Version uint32
	After   place
	Limit   int
}

var list = query.Read[question, []model.Device]{Name: "devices", Run: listDevices}

func listDevices(r *space.Reader, q question) (page []model.Device, _ error) {
	for s := range latest(r, q.After) {
		if len(page) == q.Limit {
			break
		}
		if s.Version == q.Version {
			page = append(page, describe(&s, time.Now()))
		}
	}
	return page, nil
}

// Devices returns a page of the devices on a version. after is "" or the Next of the page before.
func Devices(ctx context.Context, c *routing.Client, version uint32, after string, limit int) (model.Devices, error) {
	page := model.Devices{Devices: []model.Device{}}
	var at place
	data, err := base64.RawURLEncoding.DecodeString(after)
	if after != "" && (err != nil || json.Unmarshal(data, &at) != nil) {
		return page, model.BadRequest.With("after must be the next of an earlier page")
	}
	for ; at.Home < census.Homes(c.FirstCount()); at = (place{Home: at.Home + 1}) {
		part, err := routing.Ask(ctx, c, at.Home, list, question{version, at, limit - len(page.Devices)})
		if err != nil {
			return page, err
		}
		if page.Devices = append(page.Devices, part...); len(page.Devices) == limit {
			last := page.Devices[limit-1]
			data, err := json.Marshal(place{at.Home, last.Author, last.Subject})
			page.Next = new(base64.RawURLEncoding.EncodeToString(data))
			return page, err
		}
	}
	return page, nil
}
