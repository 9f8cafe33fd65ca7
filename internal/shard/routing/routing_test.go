package routing_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const fernhollow = "../../../examples/fernhollow/"

// A device numbers nothing for itself, so that a test can repeat a run or leave a gap.
type device struct {
	*routing.Client
	t *testing.T
}

func start(t *testing.T, nodes int) (devices []device) {
	t.Parallel()
	for _, n := range nodetest.Start(t, nodes, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations = 4, must.Get(migration.Load(fernhollow+"migrations"))
	}) {
		devices = append(devices, device{n.Shards, t})
	}
	return devices
}

// create returns the body of an edit of version 1, which is valid if the title is a string.
func (d device) create(id string, title any) string {
	op := lens.NamedOp{Op: "create", Collection: "inspections", ID: id, Set: map[string]any{"title": title}}
	return string((&wire.Edit{Ops: must.Get(d.Translator().Resolve(1, []lens.NamedOp{op}))}).Append(nil))
}

func (d device) run(space string, seq uint64, bodies ...string) routing.Run {
	return routing.Run{Run: wire.Run{
		Space: space, Launch: 1, Seq: seq, Version: 1,
		Fingerprint: d.Translator().Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(bodies...),
	}}
}

func (d device) submit(runs ...routing.Run) []wire.Outcome {
	return must.Get(d.Submit(d.t.Context(), routing.Submission{Author: "ana", Caller: 1, Runs: runs}))
}

func (d device) head(name string) uint64 {
	return must.Get(d.Pull(d.t.Context(), &space.Pull{Space: name, Tail: true})).Head
}

// A change to the hash would strand every space that a cluster already holds.
func TestAGroupKeepsItsShard(t *testing.T) {
	var got []uint32
	for _, name := range []string{"north:crew-12", "north:depot", "south:crew-12", "a:b"} {
		got = append(got, routing.Of(name, 4096))
	}
	if want := []uint32{1749, 1749, 3916, 3692}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNoRunIsDecidedBeforeAnEarlierOneOnAnotherShard(t *testing.T) {
	d := start(t, 1)[0]
	here, there := "a:crew", "b:crew"
	for d.Of(there) == d.Of(here) {
		there = "b" + there
	}
	edit := d.create("pump", "Pump")
	unpublished := d.run(here, 2, edit)
	unpublished.Version = 99
	for want, obstacle := range map[wire.Status]routing.Run{wire.Gap: d.run(here, 3, edit), wire.Unpublished: unpublished} {
		outcomes := d.submit(d.run(here, 1, edit), obstacle, d.run(there, 1, edit))
		if len(outcomes) != 2 || outcomes[0].Status != wire.Decided || outcomes[1].Status != want || d.head(there) != 0 {
			t.Fatalf("got %+v, and the later shard is at %d", outcomes, d.head(there))
		}
	}
	outcomes := d.submit(d.run(here, 1, edit), d.run(there, 1, edit), d.run(here, 2, edit))
	if len(outcomes) != 3 || d.head(here) != 2 || d.head(there) != 1 {
		t.Errorf("got %+v, and the logs are at %d and %d", outcomes, d.head(here), d.head(there))
	}
}

func TestABadEditIsRejectedAloneAndKeepsItsPlace(t *testing.T) {
	const crew = "north:crew"
	d := start(t, 1)[0]
	good := d.create("pump", "Pump")
	mixed := d.run(crew, 1, good, d.create("valve", 7), "\xff", "", good, good, good)
	mixed.Refused = []wire.Rejection{{Seq: 5, Count: 2, Code: lens.Invalid, Reason: strings.Repeat("€", 1000)}}
	foreign := d.run(crew, 8, good)
	foreign.Fingerprint = "another"
	want := map[uint64]lens.Code{
		2: lens.Invalid, 3: lens.Invalid, 4: lens.TooLarge, 5: lens.Invalid, 6: lens.Invalid, 8: lens.Invalid,
	}
	for _, attempt := range []string{"at first", "when repeated"} {
		got := map[uint64]lens.Code{}
		for _, outcome := range d.submit(mixed, foreign) {
			for _, j := range outcome.Rejections {
				if got[j.Seq] = j.Code; j.Reason == "" || len(j.Reason) > 400 || !utf8.ValidString(j.Reason) {
					t.Errorf("%s: edit %d has the reason %q", attempt, j.Seq, j.Reason)
				}
			}
		}
		if !maps.Equal(got, want) || d.head(crew) != 8 {
			t.Errorf("%s: got %v with the log at %d, want %v", attempt, got, d.head(crew), want)
		}
	}
}

// Everybody's edits wait behind a long proposal, and a megabyte of ops can be packed into a few kilobytes.
func TestALargeRunIsDecidedInSmallProposals(t *testing.T) {
	const crew, edits, opsEach = "north:crew", 40, 2000
	d := start(t, 1)[0]
	ops := must.Get(d.Translator().Resolve(1, []lens.NamedOp{{Op: "create", Collection: "inspections", ID: "a", Set: map[string]any{"title": ""}}}))
	bodies := slices.Repeat([]string{string((&wire.Edit{Ops: slices.Repeat(ops, opsEach)}).Append(nil))}, edits)
	bodies[3], bodies[edits-1] = "", "\xff"
	large := d.run(crew, 1, bodies...)
	large.Edits = large.Edits.Pack()
	applied := func() uint64 {
		return must.Get(routing.Ask(t.Context(), d.Client, d.Of(crew), space.Holds, struct{}{})).Applied
	}
	for range 2 {
		before := applied()
		outcomes := d.submit(large, d.run(crew, edits+2, bodies...), large)
		if len(outcomes) != 2 || outcomes[0].Next != edits+1 || outcomes[1].Status != wire.Gap ||
			len(outcomes[0].Rejections) != 2 || outcomes[0].Rejections[1].Seq != edits || d.head(crew) != edits {
			t.Fatalf("got %+v", outcomes)
		}
		if proposals := applied() - before; proposals < edits*opsEach/16_384 {
			t.Errorf("%d ops took %d proposals", edits*opsEach, proposals)
		}
	}
}

func TestRacingOperatorsAllGetTheirEntriesIntoEveryShard(t *testing.T) {
	devices := start(t, 3)
	var operators errgroup.Group
	for i, d := range devices {
		operators.Go(func() error {
			return d.Evolve(t.Context(), func(c *schema.Catalog) (schema.Entry, bool, error) {
				return migration.Retire(c, uint32(i+1))
			})
		})
	}
	must.Do(t, operators.Wait())
	d := devices[0]
	reached := map[uint32]bool{}
	for group := "a"; len(reached) < d.Count(); group += "a" {
		name := group + ":crew"
		reached[d.Of(name)] = true
		if page := must.Get(d.Pull(t.Context(), &space.Pull{Space: name, Tail: true})); page.Revision != 5+3 {
			t.Errorf("shard %d is at revision %d", d.Of(name), page.Revision)
		}
		late := routing.Submission{Author: "ana", Caller: 1, Runs: []routing.Run{d.run(name, 1, d.create("pump", "Pump"))}}
		if _, err := d.Submit(t.Context(), late); !errors.Is(err, routing.ErrRetired) {
			t.Errorf("shard %d answered a retired app with %v", d.Of(name), err)
		}
	}
}

// moveWithMarks returns the move of a record whose marks must go ahead of it.
func (d device) moveWithMarks() space.Move {
	id := strings.Repeat("i", lens.MaxIDBytes)
	mv := space.Move{From: "g:a", To: "g:b", Record: wire.Key{Table: d.Translator().Catalog().Version(1).Table("inspections").Slot, ID: id}}
	d.submit(d.run(mv.From, 1, d.create(id, "Pump")))
	for edit := range uint64(4) {
		ops := slices.Repeat([]lens.Op{{Kind: lens.Update, Table: mv.Record.Table, ID: id}}, 3600)
		for i := range ops {
			ops[i].SetRepeats(1 + 3600*edit + uint64(i))
		}
		d.submit(d.run(mv.From, 2+edit, string((&wire.Edit{Seen: 1, Ops: ops}).Append(nil))))
	}
	return mv
}

func TestFrozenRecordsDoNotWaitForTheirMoverToPayForMarks(t *testing.T) {
	d := start(t, 1)[0]
	mv := d.moveWithMarks()
	account := budget.New(budget.MinBytes).Open("mallory")
	defer account.Close()
	account.Spend(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if reply, err := d.ArriveFor(ctx, mv, d.head(mv.From), account); err != nil || reply.Obstacle != space.NoObstacle {
		t.Errorf("got %+v and %v", reply, err)
	}
}

// Ana's edit has met the record that Mallory has frozen, so it is Ana who carries out the move.
func TestWhoeverCarriesOutAnothersMoveDoesNotPayForItsMarks(t *testing.T) {
	d := start(t, 1)[0]
	mv := d.moveWithMarks()
	mv.Subject = "mallory"
	account := budget.New(budget.MinBytes).Open("ana")
	defer account.Close()
	wait := account.Spend(time.Hour)
	paidBy := time.Now().Add(wait)
	must.Get(d.ArriveFor(t.Context(), mv, d.head(mv.From), account))
	now := time.Now()
	if more := now.Add(account.Spend(0)).Sub(paidBy); more > 0 {
		t.Errorf("she must wait for %v more", more)
	}
}
