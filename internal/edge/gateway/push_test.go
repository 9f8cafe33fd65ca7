package gateway_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// backlogRun returns so many creates, packed as a device packs them.
func backlogRun(space string, seq uint64, count int, first ...string) wire.Run {
	for i := len(first); i < count; i++ {
		first = append(first, create(fmt.Sprint("r", seq+uint64(i)), rand.Text()))
	}
	r := run(space, seq, 1, first...)
	r.Edits = r.Edits.Pack()
	return r
}

func pushOf(runs ...wire.Run) *wire.Push { return &wire.Push{Runs: runs} }

func (s server) head(t *testing.T, name string) uint64 {
	return must.Get(s.Shards.Pull(t.Context(), &query.Pull{Space: name, Tail: true})).Head
}

// The later pushes are for other spaces, and would be decided if they were only looked at.
func TestPushesBehindAnUndecidedOneAreIgnoredUntilTheDeviceRewinds(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	d, later := s.dial(t, hello("ana:north", 1)), pushOf(backlogRun("north:later", 1, 1))
	d.send(pushOf(backlogRun(crew, 1, 50)), pushOf(run(crew, 51, 6, create("a", "unpublished"))), later)
	for _, want := range []wire.Status{wire.Decided, wire.Unpublished} {
		if got := await[*wire.Verdicts](d).Outcomes[0].Status; got != want {
			t.Fatalf("got status %d, want %d", got, want)
		}
	}
	d.send(later, &wire.Rewind{}, pushOf(backlogRun(crew, 99, 1)))
	if got := await[*wire.Verdicts](d).Outcomes[0]; got.Next != 100 || s.head(t, "north:later") != 0 {
		t.Fatalf("got %+v, and the later push is at %d", got, s.head(t, "north:later"))
	}
}

// Any goroutine may write an answer once it is queued. If the device then rewound before the connection had halted, its next
// push would be ignored, and it would wait for ever.
func TestNoAnswerCanLeaveBeforeTheConnectionHasHalted(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 1), &wire.Sync{ID: 1})
	await[*wire.Synced](d)
	ctx, stop := context.WithCancel(t.Context())
	var inspectors sync.WaitGroup
	defer inspectors.Wait()
	defer stop()
	for range 2 {
		inspectors.Go(func() {
			for ctx.Err() == nil {
				if pushes, hasOutput := s.Gateway.Inspect(); pushes > 0 && hasOutput {
					t.Error("the answer is queued, and its push still is too")
					return
				}
			}
		})
	}
	for range 5 {
		d.send(&wire.Rewind{}, pushOf(run(crew, 1, 6, create("a", "unpublished"))))
		await[*wire.Verdicts](d)
	}
}

func TestAnUploadContinuesAtAnotherNodeWhileTheOldConnectionLingers(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 2, func(c *node.Config) { c.Cluster.Replicas = 1 })
	frame := string(wire.AppendFrame(nil, pushOf(backlogRun(crew, 1, 500))))
	upload, late := flow.NewTransfer(frame), flow.NewTransfer(frame)
	old := servers[0].dial(t, hello("ana:north", 1))
	holder := await[*wire.Welcome](old).Node
	old.write(wire.AppendFrame(upload.AppendPart(upload.AppendBegin(nil, 0), 4000), &wire.Ping{}))
	await[*wire.Pong](old)

	resume := func(token string) *device {
		d := servers[1].dial(t, hello(token, 1))
		upload.Sent = 3000 // the device never heard of the rest
		d.write(upload.AppendBegin(nil, holder))
		return d
	}
	if got := await[*wire.Verdicts](resume("eve:north")); got.Outcomes[0].Status != wire.Incomplete {
		t.Fatalf("another subject got %+v", got)
	}
	d := resume("ana:north")
	if upload.Sent = int(await[*wire.Holding](d).Bytes); upload.Sent != 4000 {
		t.Fatalf("the new node holds %d bytes", upload.Sent)
	}
	d.write(upload.AppendPart(upload.AppendBegin(nil, holder), len(frame)))
	first := await[*wire.Verdicts](d).Outcomes

	// The old connection's bytes arrive after all, and a third asks again without sending any.
	old.write(late.AppendPart(late.AppendBegin(nil, 0), len(frame)))
	third := servers[1].dial(t, hello("ana:north", 1))
	third.write(upload.AppendBegin(nil, 0))
	for _, d := range []*device{old, third} {
		if again := await[*wire.Verdicts](d).Outcomes; again[0].Through() != 500 || first[0].Through() != 500 {
			t.Errorf("got %+v, and then %+v", first, again)
		}
	}
	third.write(upload.AppendBegin(wire.AppendFrame(nil, &wire.Drop{Name: upload.Name}), 0))
	if got := await[*wire.Verdicts](third); got.Outcomes[0].Status != wire.Incomplete {
		t.Errorf("an upload that was dropped got %+v", got)
	}
}

func TestOneSubjectsUploadsDisplaceOnlyItsOwn(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	begin := func(d *device, name byte, offset uint64) {
		d.send(&wire.Begin{Name: wire.Name{name}, Size: wire.MaxDeviceMessageBytes, Offset: offset})
	}
	ana, eve := s.dial(t, hello("ana:north", 1)), s.dial(t, hello("eve:north", 1))
	for name := range byte(200) {
		for _, d := range []*device{ana, eve}[min(name, 1):] {
			begin(d, name, 0)
			d.send(&wire.Part{Data: "abc"}, &wire.Ping{})
			await[*wire.Pong](d)
		}
	}
	begin(ana, 0, 1)
	await[*wire.Holding](ana)
	begin(eve, 0, 1)
	if got := await[*wire.Verdicts](eve); got.Outcomes[0].Status != wire.Incomplete {
		t.Errorf("the oldest of 400 MiB of uploads got %+v", got)
	}
}

func TestFollowersGetTheBytesThatWerePushedAndTheWriterGetsAnEcho(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	follow := func(token string, first ...wire.Frame) *device {
		d := s.dial(t, slices.Concat([]wire.Frame{hello(token, 1)}, first, []wire.Frame{&wire.Follow{Space: crew}})...)
		await[*wire.CaughtUp](d)
		return d
	}
	missing := lens.NamedOp{Op: "update", Collection: "inspections", ID: "missing", Set: map[string]any{"title": "t"}}
	sent := backlogRun(crew, 1, 300, string((&wire.Edit{Ops: must.Get(lower.Resolve(apps, 1, []lens.NamedOp{missing}))}).Append(nil)))
	writer, colleague, clone := follow("ana:north"), follow("bo:north"), follow("ana:north")
	returning := follow("ana:north", &wire.Kept{Digests: []uint64{sent.Digest()}})
	writer.send(pushOf(sent))

	results := wire.PackResults(wire.Result{Code: lens.RecordMissing})
	for _, d := range []*device{colleague, clone} {
		if got, ok := d.nextWhole().(*wire.Change); !ok || got.Edits != sent.Edits || got.Results != results {
			t.Errorf("a follower did not get the pushed bytes with one result")
		}
	}
	for _, d := range []*device{writer, returning} {
		got := d.nextWhole()
		if _, ok := got.(*wire.Verdicts); ok {
			got = d.nextWhole()
		}
		if echo, ok := got.(*wire.Echo); !ok || echo.Position != 1 || echo.Results != results {
			t.Errorf("the writer got a %T", got)
		}
	}
}

// The first connection is lost between its push and the echo, so the device's cursor is still 0.
func TestTheFirstEditsOfASpaceAreEchoedOnTheNextConnection(t *testing.T) {
	t.Parallel()
	s, sent := startNodes(t, 1, nil)[0], backlogRun(crew, 1, 300)
	first, last := s.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew}), &wire.Snapshot{Resume: "more"}
	for last.Resume != "" {
		last = await[*wire.Snapshot](first)
	}
	first.push(sent)
	d := s.dial(t, hello("ana:north", 1), &wire.Kept{Digests: []uint64{sent.Digest()}}, &wire.Follow{Space: crew, Time: last.Time})
	for {
		switch frame := d.nextWhole().(type) {
		case *wire.Echo:
			return
		case *wire.Snapshot, *wire.Change, *wire.CaughtUp:
			t.Fatalf("got a %T", frame)
		}
	}
}

// The device acknowledges nothing, so the download stops after one window, and all else must pass it.
func TestVerdictsAndLiveChangesPassADownload(t *testing.T) {
	t.Parallel()
	const quiet = "north:quiet"
	s := startNodes(t, 1, nil)[0]
	colleague := s.dial(t, hello("bo:north", 1))
	colleague.push(backlogRun(crew, 1, 5000))
	d := s.dial(t, hello("ana:north", 1), &wire.Follow{Space: quiet})
	d.deaf = true
	await[*wire.CaughtUp](d)
	d.send(&wire.Follow{Space: crew}, &wire.Sync{ID: 1})
	await[*wire.Behind](d)
	d.push(backlogRun("north:own", 1, 1))
	colleague.push(backlogRun(quiet, 1, 1))
	if await[*wire.Change](d); d.cursors[quiet] != 1 || d.cursors[crew] != 0 {
		t.Errorf("the device is at %v", d.cursors)
	}
}

func TestHalfOfAPageIsContinuedAtEveryNode(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(c *node.Config) { c.LogBytes = 17 << 10 })
	writer := servers[0].dial(t, hello("bo:north", 1))
	for seq := uint64(1); seq < 5000; seq += 100 {
		writer.push(backlogRun(crew, seq, 100))
	}
	// The device answers no Ping, so a download that began with the log would fill its window before any page.
	awaitText(t, "true", func() string {
		return fmt.Sprint(slices.ContainsFunc(servers, func(s server) bool {
			return s.Cluster.Leads(s.Shards.Of(crew)) && s.Fold(t.Context(), crew) == nil
		}))
	})
	firstPage := func(s server, holding *wire.Holding) *wire.Begin {
		d := s.dial(t, hello("ana:north", 1), holding, &wire.Follow{Space: crew})
		defer d.socket.CloseNow()
		for {
			if d.unread == "" {
				d.receive()
			}
			frame, rest, err := wire.NextFrame(d.unread)
			must.Do(t, err)
			if begin, ok := frame.(*wire.Begin); ok && begin.Size > 8<<10 {
				return begin
			}
			d.unread = rest
		}
	}
	// The leader may be folding still, and then its page changes.
	awaitText(t, "[1000 1000 1000]", func() string {
		holding := &wire.Holding{Name: firstPage(servers[0], &wire.Holding{}).Name, Bytes: 1000}
		var offsets []uint64
		for _, s := range servers {
			offsets = append(offsets, firstPage(s, holding).Offset)
		}
		return fmt.Sprint(offsets)
	})
}

// The cursor is from a history that the node has lost, and the push is in the same message.
func TestALoneNodeDecidesNoPushBeforeItHasCheckedTheCursor(t *testing.T) {
	t.Parallel()
	const other = "north:other"
	s := startNodes(t, 1, nil)[0]
	s.dial(t, hello("bo:north", 1)).push(backlogRun(crew, 1, 1))
	forked, ahead := &wire.Follow{Space: crew, Cursor: 1, Time: 1}, &wire.Follow{Space: crew, Cursor: 2}
	toCrew, toOther := pushOf(backlogRun(crew, 1, 1)), pushOf(backlogRun(other, 1, 1))
	inParts := string(wire.AppendFrame(nil, toOther))
	for name, frames := range map[string][]wire.Frame{
		"to the space":                    {forked, toCrew},
		"to another space":                {ahead, &wire.Follow{Space: other}, toOther},
		"after leaving the space":         {forked, &wire.Leave{Space: crew}, toCrew},
		"to a space that is not followed": {&wire.Cursor{Space: crew, Position: 1, Time: 1}, toCrew},
		"in parts":                        {forked, &wire.Begin{Name: wire.NameOf(inParts), Size: uint64(len(inParts))}, &wire.Part{Data: inParts}},
	} {
		for range 30 {
			s.dial(t, append([]wire.Frame{hello("ana:north", 1)}, frames...)...).awaitClose(wire.Restored)
		}
		if here, there := s.head(t, crew), s.head(t, other); here != 1 || there != 0 {
			t.Fatalf("with a push %s, the logs have reached %d and %d", name, here, there)
		}
	}

	must.Do(t, s.Shards.Quarantine(t.Context(), crew, true))
	s.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew, Cursor: 1}).push(backlogRun(other, 1, 1))
}

func TestABombIsRefusedBeforeItIsUnpacked(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	bomb := run(crew, 1, 1, strings.Repeat("\x00", wire.MaxEditBytes))
	bomb.Edits = bomb.Edits.Pack()
	d, before := s.dial(t, hello("eve:north", 1)), memory().TotalAlloc
	d.write(wire.AppendFrame(nil, pushOf(slices.Repeat([]wire.Run{bomb}, 500)...)))
	d.awaitClose(wire.Malformed)
	if allocated := memory().TotalAlloc - before; allocated > 50*wire.MaxEditBytes {
		t.Errorf("a bomb of 500 MiB allocates %d bytes", allocated)
	}
	s.isServed(t)
}

// To propose each run again would take longer than a connection at a tunnel mouth lasts.
func TestAPushOfManyRunsIsNotProposedAgain(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	spaces := []string{crew, "north:crew-9", "north:later"}
	var runs []wire.Run
	for i := range 60 {
		runs = append(runs, backlogRun(spaces[i%2], uint64(1+2*(i/2)), 2, []string{"malformed"}[:i%3/2]...))
	}
	push := func(runs ...wire.Run) *wire.Verdicts {
		return await[*wire.Verdicts](s.dial(t, hello("ana:north", 1), pushOf(runs...)))
	}
	first := push(runs...).Outcomes
	// The device learns at once what is known, and sends the rest in a push of its own.
	again := push(append(runs, backlogRun(spaces[2], 1, 1))...)
	same := func(a, b wire.Outcome) bool { return a.Status == b.Status && reflect.DeepEqual(a.Verdicts, b.Verdicts) }
	if len(first) != len(runs) || !slices.EqualFunc(first, again.Outcomes, same) || s.head(t, spaces[2]) != 0 {
		t.Fatalf("the outcomes were %+v, and then %+v", first, again)
	}
}

// On a slow disk even one commit can outlast a connection (P13). Here none can begin, since the subject's turn is taken.
func TestAResentPushOfAnySizeIsAnsweredWithoutACommit(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	runs := []wire.Run{backlogRun(crew, 1, 1), backlogRun("north:crew-9", 1, 100), backlogRun(crew, 2, 1)}
	s.dial(t, hello("ana:north", 1)).push(runs...)
	account := s.Gateway.Budget.Open("ana")
	defer account.Close()
	defer must.Get(account.Turn(t.Context(), budget.Writes(s.Shards.Of(crew)), time.Second/10))()
	d := s.dial(t, hello("ana:north", 1), pushOf(runs[:2]...), pushOf(runs[2]))
	for _, want := range []int{2, 1} {
		if got := await[*wire.Verdicts](d).Outcomes; len(got) != want || got[want-1].Status != wire.Decided {
			t.Fatalf("a push of %d runs has the outcomes %+v", want, got)
		}
	}
}

// Verdicts that are longer than a connection are continued on the next, which needs the same bytes.
func TestARepeatedPushGetsTheSameWait(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	var runs []wire.Run
	for i := range 20 {
		runs = append(runs, backlogRun([]string{crew, "north:crew-9"}[i%2], uint64(1+i/2), 1))
	}
	s.dial(t, hello("ana:north", 1)).push(runs...)
	waits := map[uint64]bool{}
	for range 8 {
		d := s.dial(t, hello("ana:north", 1), pushOf(append(runs, backlogRun("north:later", 1, 1))...))
		waits[await[*wire.Verdicts](d).Wait] = true
	}
	if len(waits) != 1 {
		t.Errorf("the waits were %v", waits)
	}
}

func TestADeviceThatKeepsLosingFramesIsSentSmallOnes(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	writer := s.dial(t, hello("bo:north", 1))
	for seq := uint64(1); seq < 5000; seq += 100 {
		writer.push(backlogRun(crew, seq, 100))
	}
	firstPage := func(holdings ...wire.Frame) int {
		d := s.dial(t, slices.Concat([]wire.Frame{hello("ana:north", 1)}, holdings, []wire.Frame{&wire.Follow{Space: crew}})...)
		defer d.socket.CloseNow()
		for {
			if step := await[*wire.Snapshot](d); step.Page != "" || step.Resume == "" {
				return len(step.Page)
			}
		}
	}
	awaitText(t, "true", func() string { return fmt.Sprint(firstPage() > 12<<10) }) // until it has been folded
	if size := firstPage(&wire.Holding{Name: wire.NameOf("one"), Bytes: 1}, &wire.Holding{Name: wire.NameOf("another"), Bytes: 1}); size > 8<<10 {
		t.Errorf("the first page has %d bytes", size)
	}
}

// A device may send a push again whole, though its first runs were decided before the rest failed.
func TestAPushThatFailedIsLookedUpWhenItComesAgain(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	must.Do(t, s.Shards.Quarantine(t.Context(), "north:closed", true))
	push := pushOf(backlogRun(crew, 1, 2), backlogRun("north:closed", 1, 2))
	d := s.dial(t, hello("ana:north", 1), push)
	first := await[*wire.Verdicts](d)
	d.send(&wire.Rewind{}, push)
	if again := await[*wire.Verdicts](d); first.Wait == 0 || again.Wait != 0 || len(again.Outcomes) != 1 {
		t.Errorf("it got %+v, and then %+v, which should be only the receipts", first, again)
	}
}

// Such a push is not looked up first, so its leader must know the repeat.
func TestARepeatThatIsAnOldConnectionsFirstPushIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	s, sent := startNodes(t, 1, nil)[0], backlogRun(crew, 1, 2)
	old := s.dial(t, hello("ana:north", 1))
	await[*wire.Welcome](old)
	s.Gateway.AgeConnections()
	first := s.dial(t, hello("ana:north", 1)).push(sent)
	if again := old.push(sent); !reflect.DeepEqual(again, first) || s.head(t, crew) != 2 {
		t.Errorf("it got %+v, and then %+v, and the log has %d edits", first, again, s.head(t, crew))
	}
}

func TestPushesBehindOneThatWaitsForABeatKeepTheirOrder(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 1))
	await[*wire.Welcome](d)
	for seq := uint64(1); seq < 100; seq += 52 {
		s.Gateway.FeignWorkingDay()
		d.send(pushOf(backlogRun(crew, seq, 1)), pushOf(backlogRun(crew, seq+1, 50)), pushOf(backlogRun(crew, seq+51, 1)))
		for _, next := range []uint64{seq + 1, seq + 51, seq + 52} {
			if got := await[*wire.Verdicts](d).Outcomes[0]; got.Status != wire.Decided || got.Next != next {
				t.Fatalf("got %+v, want the edits before %d decided", got, next)
			}
		}
	}
}
