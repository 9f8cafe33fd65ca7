package wire_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func plainRun(space string, seq uint64, bodies ...string) wire.Run {
	run := pushed
	run.Space, run.Seq, run.Edits = space, seq, wire.MakeEdits(bodies...)
	return run
}

func wovenPush() *wire.Push {
	short := []wire.Run{plainRun("n:d", 1, "b", "c"), plainRun("n:c", 5, "d"), plainRun("n:d", 3, "e")}
	return &wire.Push{Runs: []wire.Run{plainRun("n:c", 4, "a")}, Weave: wire.WeaveOf(short, wire.MaxRunBytes)}
}

func TestAWeaveGivesBackTheRunsThatItWasMadeOf(t *testing.T) {
	otherWriter, otherVersion := plainRun("n:c", 4, "w"), plainRun("n:c", 5, "v")
	otherWriter.Writer, otherVersion.Writer, otherVersion.Version = 7, 7, 3
	short := []wire.Run{
		plainRun("n:c", 1, "a", ""), plainRun("n:d", 1, "b"), plainRun("n:c", 3, "c"), plainRun("n:d", 2, "d"), otherWriter,
		plainRun("n:d", 4, "after a gap"), otherVersion, plainRun("n:d", 5, "too long to be joined"),
	}
	sent := &wire.Push{Runs: []wire.Run{plainRun("n:e", 1, "first")}, Weave: wire.WeaveOf(short, 24)}
	frame, _, err := wire.NextFrame(string(wire.AppendFrame(nil, sent)))
	must.Do(t, err)
	weave := &frame.(*wire.Push).Weave
	got := weave.Heads()
	for i, bodies := range must.Get(weave.Vet()) {
		got[i].Edits = bodies
	}
	if !reflect.DeepEqual(got, short) || len(weave.Runs) != len(short)-2 {
		t.Errorf("%d runs gave %+v", len(weave.Runs), got)
	}
}

func TestTheStretchesOfAWeaveMustTakeEachEditOnce(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Push){
		"an edit left over": func(p *wire.Push) { p.Weave.Stretches[0].Count-- },
		"an edit too many":  func(p *wire.Push) { p.Weave.Stretches[0].Count++ },
		"an empty stretch":  func(p *wire.Push) { p.Weave.Stretches = append(p.Weave.Stretches, wire.Stretch{}) },
		"no such run":       func(p *wire.Push) { p.Weave.Stretches[1].Run = 2 },
		"too many stretches": func(p *wire.Push) {
			for len(p.Runs)+len(p.Weave.Stretches) <= wire.MaxPushRuns {
				p.Runs = append(p.Runs, plainRun("n:e", uint64(len(p.Runs)), ""))
			}
		},
	} {
		push := wovenPush()
		spoil(push)
		if _, _, err := wire.NextFrame(string(wire.AppendFrame(nil, push))); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
