package presence

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Absences says, for each space that absent devices follow, when the last of them was heard. Spaces are keyed
// by [census.Tag], so two may share an entry, which then has the later time.
type Absences map[uint32]time.Time

// Latest returns the zero time if none of the space's followers is absent.
func (a Absences) Latest(name string) time.Time { return a[census.Tag(name)] }

func (a Absences) note(tag uint32, heard time.Time) {
	if heard.After(a[tag]) {
		a[tag] = heard
	}
}

var absent = query.Read[time.Time, Absences]{Name: "absences", Run: func(r *space.Reader, since time.Time) (Absences, error) {
	all := Absences{}
	for s := range census.Sightings(r, census.Sighting{}) {
		isStuck := s.Work.Pending.Count > 0 && s.Work.Time.Add(-time.Duration(s.Work.Pending.Age)*time.Second).Before(since)
		if s.Time.Before(since) || s.Refused != "" || isStuck {
			for _, tag := range s.Spaces {
				all.note(tag, s.Time)
			}
		}
	}
	return all, nil
}}

// AbsentSince finds the devices that may hold edits which they have not been able to send: those that have not been
// heard since a time, those that were last turned away, and those that report a pending edit from before then.
func AbsentSince(ctx context.Context, c *routing.Client, since time.Time) (Absences, error) {
	parts, err := askEachHome(ctx, c, absent, since)
	if err != nil {
		return nil, err
	}
	all := Absences{}
	for _, part := range parts {
		for tag, heard := range part {
			all.note(tag, heard)
		}
	}
	return all, nil
}

// A Return asks which of the devices that work in a space have not synced since a time. It leaves out those that were last heard before another.
type Return struct {
	Space        string
	Since, Heard time.Time
}

// unreturned is asked only by a leader of release 0.3, during a rolling upgrade.
var unreturned = query.Read[Return, []string]{Name: "unreturned", Run: func(r *space.Reader, q Return) (subjects []string, _ error) {
	for s := range census.Sightings(r, census.Sighting{}) {
		last := s.Synced
		if last.IsZero() {
			last = s.Connected
		}
		if last.Before(q.Since) && s.Time.After(q.Heard) && slices.Contains(s.WorksIn(), census.Tag(q.Space)) {
			subjects = append(subjects, strings.Clone(s.Subject))
		}
	}
	return subjects, nil
}}
