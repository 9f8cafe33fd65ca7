package gateway_test

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// startTwoDownloads returns a device that downloads two spaces afresh. The record "a" has moved from crew since the download of the
// other ended, which has "b". That of crew has yet to begin, since its pulls are stalled.
func startTwoDownloads(t *testing.T, beforeMove ...func(s server, to string)) (s server, d *device, to string) {
	s = startNodes(t, 1, nil)[0]
	to = apartFromCrew(s)
	s.dial(t, hello("ana:*", 1)).push(run(crew, 1, 1, create("a", "moving")), run(to, 1, 1, create("b", "there")))
	s.Gateway.StallPulls(crew)
	d = s.dial(t, hello("ana:*", 1), &wire.Follow{Space: crew, Replaces: true}, &wire.Follow{Space: to, Replaces: true})
	awaitLastStep(s, to)
	for _, do := range beforeMove {
		do(s, to)
	}
	moveRecord(t, s, "a", crew, to)
	return s, d, to
}

func awaitLastStep(s server, space string) {
	for !s.Gateway.HoldsLastStep(space) {
		time.Sleep(time.Millisecond)
	}
}

// readDownloads reads until both have ended, and returns what the log of one does to records, as in "put a".
func readDownloads(t *testing.T, d *device, space string) []string {
	t.Helper()
	return readMoves(t, d, 2)[space]
}

// readMoves is readDownloads for every space, and any number of downloads. It includes the changes that come before their end.
func readMoves(t *testing.T, d *device, downloads int) map[string][]string {
	t.Helper()
	effects := map[string][]string{}
	note := func(space string, change *wire.Change) error {
		return change.EachResult(func(result *wire.Result) {
			for _, e := range result.Effects {
				if verb := map[lens.EffectKind]string{lens.Put: "put ", lens.Drop: "drop "}[e.Kind]; verb != "" {
					effects[space] = append(effects[space], verb+e.Record.ID)
				}
			}
		})
	}
	for ended := 0; ended < downloads; {
		switch frame := d.next().(type) {
		case *wire.Change:
			must.Do(t, note(frame.Space, frame))
		case *wire.Snapshot:
			if frame.Resume == "" {
				ended++
			} else if ended > 0 {
				t.Fatal("a step comes between the last steps")
			}
			must.Do(t, wire.EachChange(frame.Log, func(change *wire.Change) error { return note(frame.Space, change) }))
		}
	}
	return effects
}

func TestARecordThatMovesBetweenTwoDownloadsIsInOneOfThem(t *testing.T) {
	t.Parallel()
	s, d, to := startTwoDownloads(t)
	s.Gateway.ResumePulls(crew)
	if got := fmt.Sprint(readDownloads(t, d, to)); got != "[put a]" {
		t.Errorf("the new space's download has %s", got)
	}
}

func TestASequelStopsAtADepartureWhoseArrivalNoDownloadHas(t *testing.T) {
	t.Parallel()
	s, d, to := startTwoDownloads(t)
	s.Gateway.StallPulls(to)
	s.Gateway.ResumePulls(crew)
	awaitLastStep(s, crew)
	moveRecord(t, s, "b", to, crew)
	s.Gateway.ResumePulls(to)
	if got := fmt.Sprint(readDownloads(t, d, to)); got != "[put a]" {
		t.Fatalf("the new space's download has %s", got)
	}
	expectArrivalsFirst(t, d, map[string]int{"b": 1}, 1)
}

// thirdSpace returns one whose shard is neither crew's nor that of another.
func thirdSpace(s server, other string) (space string) {
	for i := 0; space == "" || s.Shards.Of(space) == s.Shards.Of(crew) || s.Shards.Of(space) == s.Shards.Of(other); i++ {
		space = fmt.Sprintf("west%d:crew", i)
	}
	return space
}

// The job that the middle space needs from crew lies in its log behind the departure of another, for a third space.
func TestASequelPassesADepartureOnceAThirdSpaceHasTheArrival(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ replaces, endsLate bool }{
		"an earlier download": {true, false}, "a later download": {true, true}, "a feed of the log": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNodes(t, 1, nil)[0]
			middle := apartFromCrew(s)
			third := thirdSpace(s, middle)
			s.dial(t, hello("ana:*", 1)).push(run(crew, 1, 1, create("a", "moving")), run(middle, 1, 1, create("b", "there")), run(third, 1, 1, create("c", "still")))
			s.Gateway.StallPulls(crew)
			follow, downloads := &wire.Follow{Space: third, Time: wire.BeforeFirstChange}, 2
			if c.replaces {
				follow, downloads = &wire.Follow{Space: third, Replaces: true}, 3
			}
			if c.endsLate {
				s.Gateway.StallPulls(third)
			}
			d := s.dial(t, hello("ana:*", 1), &wire.Follow{Space: crew, Replaces: true}, &wire.Follow{Space: middle, Replaces: true}, follow)
			if awaitLastStep(s, middle); c.replaces && !c.endsLate {
				awaitLastStep(s, third)
			}
			moveRecord(t, s, "b", middle, third)
			moveRecord(t, s, "a", crew, middle)
			if s.Gateway.ResumePulls(crew); c.endsLate {
				awaitLastStep(s, crew)
				s.Gateway.ResumePulls(third)
			}
			got := readMoves(t, d, downloads)
			if fmt.Sprint(got[middle]) != "[drop b put a]" || !c.endsLate && fmt.Sprint(got[third]) != "[put b]" {
				t.Errorf("the downloads end with %v", got)
			}
		})
	}
}

func TestASequelHasAnArrivalThatLiesBeyondItsFirstPage(t *testing.T) {
	t.Parallel()
	s, d, to := startTwoDownloads(t, func(s server, to string) {
		writer, noise := s.dial(t, hello("bo:*", 1)), make([]byte, 100<<10)
		for i := range 8 {
			rand.Read(noise)
			writer.push(run(to, uint64(i+1), 1, create(fmt.Sprint("large", i), base64.StdEncoding.EncodeToString(noise))))
		}
	})
	s.Gateway.ResumePulls(crew)
	if got := fmt.Sprint(readDownloads(t, d, to)); got != "[put a]" {
		t.Errorf("the new space's download has %s", got)
	}
}
