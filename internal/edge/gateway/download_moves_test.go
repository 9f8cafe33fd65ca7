package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// startTwoDownloads returns a device that downloads two spaces afresh. The record "a" has moved from crew since the download of the
// other ended, which has "b". That of crew has yet to begin, since its pulls are stalled.
func startTwoDownloads(t *testing.T) (s server, d *device, to string) {
	s = startNodes(t, 1, nil)[0]
	to = apartFromCrew(s)
	s.dial(t, hello("ana:*", 1)).push(run(crew, 1, 1, create("a", "moving")), run(to, 1, 1, create("b", "there")))
	s.Gateway.StallPulls(crew)
	d = s.dial(t, hello("ana:*", 1), &wire.Follow{Space: crew, Replaces: true}, &wire.Follow{Space: to, Replaces: true})
	awaitLastStep(s, to)
	moveRecord(t, s, "a", crew, to)
	return s, d, to
}

func awaitLastStep(s server, space string) {
	for !s.Gateway.HoldsLastStep(space) {
		time.Sleep(time.Millisecond)
	}
}

// readDownloads reads until both have ended, and returns what their logs do to records, as in "put a".
func readDownloads(t *testing.T, d *device, space string) (effects []string) {
	t.Helper()
	for ended := 0; ended < 2; {
		step, isStep := d.next().(*wire.Snapshot)
		if !isStep {
			continue
		} else if step.Resume == "" {
			ended++
		} else if ended > 0 {
			t.Fatal("a step comes between the last steps")
		}
		must.Do(t, wire.EachChange(step.Log, func(change *wire.Change) error {
			return change.EachResult(func(result *wire.Result) {
				for _, e := range result.Effects {
					if verb := map[lens.EffectKind]string{lens.Put: "put ", lens.Drop: "drop "}[e.Kind]; verb != "" && step.Space == space {
						effects = append(effects, verb+e.Record.ID)
					}
				}
			})
		}))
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
