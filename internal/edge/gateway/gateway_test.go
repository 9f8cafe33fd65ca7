package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func codes(outcomes []wire.Outcome) (all []string) {
	for _, outcome := range outcomes {
		for v := range outcome.Each {
			if v.Code != "" {
				all = append(all, fmt.Sprint(v.Seq, " ", v.Code))
			}
		}
	}
	return all
}

func TestABadEditHoldsUpNothing(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 5))
	foreign := run(crew, 6, 2, create("f", "from a build that was never published"))
	foreign.Fingerprint = strings.Repeat("0", 16)
	runs := []wire.Run{
		run(crew, 1, 1, create("a", 7), "", create("b", strings.Repeat("x", wire.MaxEditBytes)),
			"\xff", create("c", "fine")),
		run("south:crew-1", 1, 1, create("d", "not ours")),
		foreign,
		run(crew, 7, 5, create("e", "fine")),
	}
	want := []string{"1 invalid", "2 too_large", "3 too_large", "4 invalid", "1 forbidden", "6 invalid"}
	for range 2 {
		if outcomes := d.push(runs...); !slices.Equal(codes(outcomes), want) || outcomes[3].Through() != 7 {
			t.Fatalf("got %v in %+v", codes(outcomes), outcomes)
		}
	}
}

// A device that is only hung up on comes back with the same cursor.
func TestADeviceThatIsStillSendingIsToldToStartOver(t *testing.T) {
	dial := startNodes(t, 1, nil)[0].piped(t)
	frames := []wire.Frame{hello("ana:north", 5), &wire.Follow{Space: crew, Cursor: 1, Time: 1}}
	frames = append(frames, slices.Repeat([]wire.Frame{&wire.Ping{}}, 4*wire.MaxFollows)...)
	for range 20 {
		dial(t, frames...).awaitClose(wire.Restored)
	}
}

func TestWhoIsTurnedAway(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	s.evolve(t, func(c *schema.Catalog) (schema.Entry, bool, error) { return migration.Retire(c, 1) })
	for name, c := range map[string]struct {
		change func(*wire.Hello)
		want   wire.Cause
	}{
		"no token":            {func(h *wire.Hello) { h.Token = "" }, wire.NeedsAuth},
		"no author":           {func(h *wire.Hello) { h.Author = "" }, wire.Malformed},
		"another protocol":    {func(h *wire.Hello) { h.Protocol++ }, wire.UpgradeRequired},
		"protocol 1":          {func(h *wire.Hello) { h.Protocol = 1 }, wire.UpgradeRequired},
		"a retired version":   {func(h *wire.Hello) { *h = *hello(h.Token, 1) }, wire.UpgradeRequired},
		"a future version":    {func(h *wire.Hello) { *h = *hello(h.Token, 6) }, wire.Held},
		"another fingerprint": {func(h *wire.Hello) { h.Fingerprint = "x" }, wire.Held},
		"another epoch":       {func(h *wire.Hello) { h.Epoch = s.Cluster.Identity().Epoch + 1 }, wire.Restored},
	} {
		t.Run(name, func(t *testing.T) {
			h := hello("ana:north", 5)
			c.change(h)
			s.dial(t, h, &wire.Push{Runs: []wire.Run{run(crew, 1, 5, create("a", "a"))}}).awaitClose(c.want)
		})
	}
	if got := await[*wire.CaughtUp](s.dial(t, hello("bo:north", 5), &wire.Follow{Space: crew})); got.Cursor != 0 {
		t.Error("an edit from a device that was turned away is in the log")
	}
}

func TestAMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	bystander := s.dial(t, hello("bo:north", 5))
	frame := func(f wire.Frame) []byte { return wire.AppendFrame(nil, f) }
	push := func(change func(*wire.Run)) []byte {
		r := run(crew, 1, 1, create("a", "a"))
		change(&r)
		return frame(&wire.Push{Runs: []wire.Run{r}})
	}
	for name, message := range map[string][]byte{
		"cut short":                 frame(&wire.Token{Token: "abc"})[:3],
		"a server's frame":          frame(&wire.Synced{}),
		"a Pong for no Ping":        frame(&wire.Pong{}),
		"too large an upload":       frame(&wire.Begin{Size: wire.MaxDeviceMessageBytes + 1}),
		"parts with the wrong hash": wire.AppendFrame(frame(&wire.Begin{Size: 2}), &wire.Part{Data: "ab"}),
		"a second Hello":            frame(hello("ana:north", 5)),
		"a bad space":               frame(&wire.Follow{Space: "north"}),
		"a Sync of 0":               frame(&wire.Sync{}),
		"an empty push":             frame(&wire.Push{}),
		"writer 0":                  push(func(r *wire.Run) { r.Writer = 0 }),
		"number 0":                  push(func(r *wire.Run) { r.Seq = 0 }),
		"a wrong count":             push(func(r *wire.Run) { r.Edits.Count++ }),
		"too many edits":            push(func(r *wire.Run) { r.Edits = wire.MakeEdits(make([]string, wire.MaxPushEdits+1)...) }),
		"too large a message":       make([]byte, wire.MaxDeviceMessageBytes+1),
	} {
		t.Run(name, func(t *testing.T) {
			d := s.dial(t, hello("ana:north", 5))
			d.write(message)
			d.awaitClose(wire.Malformed)
		})
	}
	s.dial(t, &wire.Ping{}).awaitClose(wire.Malformed)
	bystander.send(&wire.Unknown{Kind: 0x3f})
	if outcomes := bystander.push(run(crew, 1, 5, create("a", "a"))); outcomes[0].Through() != 1 {
		t.Errorf("got %+v", outcomes)
	}
}

func TestTheCatalogComesBeforeWhatNeedsIt(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	old := s.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew})
	await[*wire.CaughtUp](old)

	// An app that was downgraded has edits of a version that is not published yet.
	downgraded := s.dial(t, hello("bo:north", 5))
	runs := []wire.Run{run(crew, 1, 6, create("a", "a")), run(crew, 2, 5, create("b", "b"))}
	if outcomes := downgraded.push(runs...); len(outcomes) != 1 || outcomes[0].Status != wire.Unpublished {
		t.Fatalf("got %+v", outcomes)
	}
	s.evolve(t, func(*schema.Catalog) (schema.Entry, bool, error) { return apps.Catalog().Entries()[5], true, nil })
	downgraded.push(runs...)
	if first, ok := old.next().(*wire.Catalog); !ok || !strings.Contains(first.Entry, `"revision":6`) {
		t.Fatalf("got %+v first", first)
	}
	if change := await[*wire.Change](old); change.Version != 6 {
		t.Errorf("got %+v", change)
	}

	s.evolve(t, func(c *schema.Catalog) (schema.Entry, bool, error) { return migration.Retire(c, 1) })
	old.awaitClose(wire.UpgradeRequired)
}

func TestTokensOnALiveConnection(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 5), &wire.Follow{Space: "south:crew-1"}, &wire.Follow{Space: crew})
	if denied := await[*wire.Denied](d); denied.Space != "south:crew-1" {
		t.Fatalf("got %+v", denied)
	}
	await[*wire.CaughtUp](d)

	d.send(&wire.Token{Token: "ana:south"})
	await[*wire.Denied](d)
	s.dial(t, hello("bo:north", 5)).push(run(crew, 1, 5, create("a", "secret")))
	outcomes := d.push(run(crew, 1, 5, create("b", "b")))
	d.send(&wire.Sync{ID: 1})
	if await[*wire.Synced](d); d.cursors[crew] != 0 || outcomes[0].Verdicts[0].Code != lens.Forbidden {
		t.Errorf("with no access, got to %d and %+v", d.cursors[crew], outcomes)
	}

	d.send(&wire.Token{Token: "eve:south"})
	d.awaitClose(wire.NeedsAuth)
	s.dial(t, hello("brief:north", 5)).awaitClose(wire.NeedsAuth)
}

// A device that stops reading falls out of the live feed, and pulls what it missed when it resumes.
func TestASlowDeviceDelaysNobodyAndMissesNothing(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	slow := s.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew})
	await[*wire.CaughtUp](slow)
	writer := s.dial(t, hello("bo:north", 5), &wire.Follow{Space: crew})
	const edits = 60
	for seq := range uint64(edits) {
		writer.push(run(crew, seq+1, 5, create(fmt.Sprint(seq), strings.Repeat("x", 400_000))))
	}
	slow.send(&wire.Sync{ID: 1})
	if await[*wire.Synced](slow); slow.cursors[crew] != edits {
		t.Errorf("synced at %d of %d", slow.cursors[crew], edits)
	}
}

func TestAFeedOutlivesItsSource(t *testing.T) {
	servers := startNodes(t, 4, nil)
	shard := servers[0].Shards.Of(crew)
	outsider := servers[slices.IndexFunc(servers, func(s server) bool {
		_, replicas := s.Cluster.Route(shard)
		return !slices.Contains(replicas, s.Cluster.Self().Address)
	})]
	follower := outsider.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew})
	await[*wire.CaughtUp](follower)
	writer := outsider.dial(t, hello("bo:north", 5))
	writer.push(run(crew, 1, 5, create("a", "before")))
	await[*wire.Change](follower)

	for _, s := range servers {
		if s.Cluster.Leads(shard) {
			if err := s.Cluster.Close(); err != nil {
				t.Fatal(err)
			}
			break
		}
	}
	writer.push(run(crew, 2, 5, create("b", "after")))
	if change := await[*wire.Change](follower); change.Position != 2 {
		t.Errorf("got %+v", change)
	}
}

func TestAFullNodeSendsADeviceOnWithoutMakingItWait(t *testing.T) {
	s := startNodes(t, 1, func(config *node.Config) { config.MaxConnections = 1 })[0]
	await[*wire.Welcome](s.dial(t, hello("ana:north", 5)))
	if wait := s.dial(t, hello("bo:north", 5)).awaitClose(wire.Busy).Wait; wait != 0 {
		t.Errorf("the device is to wait %d ms before it tries another node", wait)
	}
}

func TestADeviceOfRelease01IsToldToUpgradeAndTheOperatorSeesIt(t *testing.T) {
	t.Parallel()
	s, greeting := startNodes(t, 1, nil)[0], hello("ana:north", 5)
	greeting.Protocol, greeting.Epoch = 7, 12345
	s.dial(t, greeting, pushOf(run(crew, 1, 5, create("a", "made offline")))).awaitClose(wire.UpgradeRequired)
	awaitText(t, "[this server speaks protocol 8, not 7]", func() string {
		var refusals []string
		for _, d := range must.Get(presence.Devices(t.Context(), s.Shards, 5, "", 10)).Devices {
			refusals = append(refusals, d.Refused)
		}
		return fmt.Sprint(refusals)
	})
	if head := s.head(t, crew); head != 0 {
		t.Errorf("its push has taken the log to %d", head)
	}
}
