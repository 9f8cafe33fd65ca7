package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// inTurns returns short runs of creates and updates, a few of them invalid, for spaces that are chosen at random.
func inTurns(rng *rand.Rand, count int, spaces ...string) (runs []wire.Run) {
	made := map[string]uint64{}
	for range count {
		space := spaces[rng.IntN(len(spaces))]
		bodies := make([]string, 1+rng.IntN(5))
		for i := range bodies {
			title := []any{rng.Int()%2 == 0, fmt.Sprint("Valve ", rng.Int())}[min(rng.IntN(12), 1)]
			bodies[i] = bodyOf([]string{"create", "update"}[rng.IntN(2)], fmt.Sprint("r", rng.IntN(20)), title)
		}
		runs = append(runs, run(space, made[space]+1, 1, bodies...))
		made[space] += uint64(len(bodies))
	}
	return runs
}

func wovenPush(runs []wire.Run, maxBytes int) *wire.Push {
	push := &wire.Push{Runs: runs[:1], Weave: wire.WeaveOf(runs[1:], maxBytes)}
	for i := range push.Weave.Runs {
		push.Weave.Runs[i].Edits = push.Weave.Runs[i].Edits.Pack()
	}
	return push
}

// deliver sends runs as a weave until all are answered.
func (d *device) deliver(runs []wire.Run, maxBytes int) (outcomes []wire.Outcome) {
	for len(outcomes) < len(runs) {
		d.send(&wire.Rewind{}, wovenPush(runs[len(outcomes):], maxBytes))
		outcomes = append(outcomes, await[*wire.Verdicts](d).Outcomes...)
	}
	return outcomes
}

// told returns each edit's verdict, without what differs between clusters.
func told(outcomes []wire.Outcome) (all []string) {
	for _, outcome := range outcomes {
		for v := range outcome.Each {
			all = append(all, fmt.Sprint(v.Seq, v.At.Position, v.Code, v.Reason))
		}
	}
	return all
}

// logOf returns the number and the body of each of a space's edits.
func (s server) logOf(t *testing.T, space string) (log []string) {
	d := s.dial(t, hello("reader:north", 1), &wire.Follow{Space: space, Time: wire.BeforeFirstChange})
	for head := s.head(t, space); d.cursors[space] < head; {
		change := await[*wire.Change](d)
		for i, body := range change.Edits.All {
			log = append(log, fmt.Sprint(change.Seq+uint64(i), body))
		}
	}
	return log
}

func TestAWeaveIsDecidedAsItsStretchesWouldBe(t *testing.T) {
	t.Parallel()
	allow := func(c *node.Config) {
		c.Verifier = writers{"reader": {"*"}, "ana": {"north:*", "south:*", "east:*", "west:*"}}
	}
	plain, woven := startNodes(t, 1, allow)[0], startNodes(t, 1, allow)[0]
	for seed, groups := range [][]string{{"north", "north"}, {"north", "south", "east", "west"}, {"north", "forbidden", "north"}} {
		var spaces []string
		for i, group := range groups {
			spaces = append(spaces, fmt.Sprintf("%s:%d-%d", group, seed, i))
		}
		runs := inTurns(rand.New(rand.NewPCG(uint64(seed), 0)), 200, spaces...)
		want, d := told(plain.dial(t, hello("ana:", 1)).push(runs...)), woven.dial(t, hello("ana:", 1))
		// The second weave is cut otherwise, and only its end is new. The third has nothing new.
		for _, count := range []int{len(runs) / 2, len(runs), len(runs)} {
			if got := told(d.deliver(runs[:count], 20*count)); len(got) < count || !reflect.DeepEqual(got, want[:len(got)]) {
				t.Fatalf("%v: the verdicts are\n%q, and not\n%q", spaces, got, want)
			}
		}
		for _, space := range spaces {
			if got, want := woven.logOf(t, space), plain.logOf(t, space); !reflect.DeepEqual(got, want) {
				t.Errorf("%s has\n%q, and not\n%q", space, got, want)
			}
		}
	}
}

func TestTheRunsOfAWeaveAreLoggedAndEchoedAsTheyCame(t *testing.T) {
	t.Parallel()
	const depot = "north:depot"
	d := startNodes(t, 1, nil)[0].dial(t, hello("ana:north", 1), &wire.Follow{Space: crew}, &wire.Follow{Space: depot}, &wire.Sync{ID: 1})
	await[*wire.Synced](d)
	var runs []wire.Run
	for i := range uint64(12) {
		runs = append(runs, run([]string{crew, depot}[i%2], i/2+1, 1, create(fmt.Sprint("r", i), "Valve")))
	}
	push := wovenPush(runs, wire.MaxRunBytes)
	d.send(push)
	for echoes := 0; echoes < len(push.AllRuns()); {
		switch frame := d.nextWhole().(type) {
		case *wire.Echo:
			if _, isKept := d.inbox.Echoed(frame); !isKept {
				t.Fatalf("%+v echoes nothing that was pushed", frame)
			}
			echoes++
		case *wire.Change, *wire.Close:
			t.Fatalf("the device was sent %+v", frame)
		}
	}
}

func TestAWeaveThatCannotBeUnpackedClosesItsConnection(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	push := &wire.Push{Runs: []wire.Run{run(crew, 1, 1, create("a", "a"))}}
	push.Weave = wire.Weave{Runs: []wire.Run{run(crew, 2, 1, create("b", "b"))}, Stretches: []wire.Stretch{{Count: 2}}}
	push.Weave.Runs[0].Edits.Count++
	if s.dial(t, hello("ana:north", 1), push).awaitClose(wire.Malformed); s.head(t, crew) > 0 {
		t.Error("some of the push was decided")
	}
}

// writers takes a token to be "subject:anything", and has the spaces that each subject may write.
type writers map[string][]string

func (w writers) Verify(_ context.Context, token string) (*auth.Grant, error) {
	subject, _, _ := strings.Cut(token, ":")
	return &auth.Grant{Subject: subject, Write: w[subject]}, nil
}
