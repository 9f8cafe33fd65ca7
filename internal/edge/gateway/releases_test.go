package gateway_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnSDKThatIsTooOldDeliversItsQueueAndIsSentNothingElse(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	greeting := hello("ana:north", 5)
	greeting.Level = 0
	d := s.dial(t, greeting, &wire.Follow{Space: crew}, &wire.Sync{ID: 1})
	if welcome := await[*wire.Welcome](d); !strings.Contains(welcome.Refusal, "needs a newer SDK") {
		t.Errorf("got %+v", welcome)
	}
	for i, id := range []string{"a", "b"} {
		d.send(&wire.Push{Runs: []wire.Run{run(crew, uint64(i+1), 5, create(id, id))}})
		if frame, ok := d.next().(*wire.Verdicts); !ok || frame.Outcomes[0].Verdicts[0].Code != "" {
			t.Fatalf("got %+v, or another kind of frame", frame)
		}
	}
	if got := await[*wire.CaughtUp](s.dial(t, hello("bo:north", 5), &wire.Follow{Space: crew})); got.Cursor != 2 {
		t.Errorf("the log ends at %d", got.Cursor)
	}
}

func TestANewerSDKIsServedAndIsToldWhatTheServerCannotDo(t *testing.T) {
	greeting := hello("ana:north", 5)
	greeting.Level, greeting.Can = greeting.Level+1, 1<<40
	d := startNodes(t, 1, nil)[0].dial(t, greeting, &wire.Unknown{Kind: 30}, &wire.Follow{Space: crew})
	if welcome := await[*wire.Welcome](d); welcome.Can != 0 || welcome.Refusal != "" {
		t.Errorf("got %+v", welcome)
	}
	await[*wire.CaughtUp](d)

	// The second edit has a detail that this release does not know, in the place of its home.
	known, newer := run(crew, 1, 5, create("a", "a")), run(crew, 2, 5, create("b", "b"))
	var edit wire.Edit
	must.Do(t, edit.Decode(new(wire.NewReader(must.Get(newer.Edits.Unpack()).Joined())).Text()))
	edit.Ops[0].Home = "later"
	newer.Edits = wire.MakeEdits(strings.Replace(string(edit.Append(nil)), "\x01\x05later", "\x63\x05later", 1))
	d.send(&wire.Push{Runs: []wire.Run{known, newer}})
	outcomes := await[*wire.Verdicts](d).Outcomes
	if v := outcomes[1].Verdicts[0]; outcomes[0].Verdicts[0].Code != "" || v.Code != lens.Invalid || !strings.Contains(v.Reason, "this release of the server does not know") {
		t.Errorf("got %+v", outcomes)
	}
}
