package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The other space may have acknowledged an edit to the record by now, so a device that has synced must not show it here (P2).
func TestASyncWaitsForAMoveThatIsUnderWay(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 5))
	d.push(run(crew, 1, 1, create("a", "moving")))
	record := lens.Address{Key: lens.Key{Table: s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "a"}}
	must.Do(t, s.Leader.Do(t.Context(), s.Shards.Of(crew), crew, func(tx *lead.Tx) error { // the leader finishes it in its own time
		move.Freeze(tx, move.Move{To: "south:crew-1"}, []lens.Address{record})
		return nil
	}))
	d.send(&wire.Follow{Space: crew}, &wire.Sync{ID: 1})
	if await[*wire.Synced](d); d.cursors[crew] != 3 {
		t.Errorf("the device has synced at position %d, before the record has left", d.cursors[crew])
	}
}

const away = "north:away"

// startWithMovedRecord returns a device whose record "a" has since moved from crew to away.
func startWithMovedRecord(t *testing.T) (server, *device) {
	s := startNodes(t, 1, nil)[0]
	d := s.dial(t, hello("ana:north", 1))
	d.push(run(crew, 1, 1, create("a", "moving")))
	key := lens.Key{Table: s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "a"}
	must.Get(s.Shards.Move(t.Context(), routing.Move{From: crew, To: away, Record: key, Seen: 1}, nil))
	return s, d
}

func expectCarriedAway(t *testing.T, outcomes []wire.Outcome, edits int) {
	t.Helper()
	for _, outcome := range outcomes {
		for _, v := range outcome.Verdicts {
			if v.Space == away {
				edits -= int(v.Count)
			}
		}
	}
	if len(outcomes) != 1 || edits != 0 {
		t.Errorf("the outcomes are %+v", outcomes)
	}
}

func TestOnlyASubjectsFirstReadOfASpaceChangesIt(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	connect := func() (revision uint64, isMet bool) {
		await[*wire.Synced](s.dial(t, hello("ana:north", 5), &wire.Follow{Space: crew}, &wire.Sync{ID: 1}))
		must.Do(t, s.Leader.Do(t.Context(), s.Shards.Of(crew), crew, func(tx *lead.Tx) error {
			revision, isMet = tx.Revision(), decide.HadMet(tx.View, "ana", tx.Head()+1)
			return nil
		}))
		return revision, isMet
	}
	var first uint64
	awaitText(t, "true", func() string {
		revision, isMet := connect()
		first = revision
		return fmt.Sprint(isMet)
	})
	if revision, _ := connect(); revision != first {
		t.Error("a second read has changed the space")
	}
	if listed := must.Get(routing.Ask(t.Context(), s.Shards, s.Shards.Of(crew), reads.Spaces, reads.Question{Limit: 1})); len(listed.Spaces) > 0 {
		t.Error("a read has brought a space into being")
	}
	s.dial(t, hello("bo:north", 5)).push(run(crew, 1, 1, create("a", "a")))
	pull := query.Pull{Space: crew, Subject: "ana", Cursor: 1, MayWrite: true}
	if must.Get(query.DecodePulled(must.Get(s.Cluster.Query(t.Context(), s.Shards.Of(crew), pull.Query())))).IsStranger {
		t.Error("a reconnection would cost a commit")
	}
}

func TestADeviceHearsOfEachArrivalBeforeItsDeparture(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	s.dial(t, hello("ana:north", 1)).push(run(crew, 1, 1, create("east", "moving")), run(away, 1, 1, create("west", "moving")))
	table := s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot
	for _, m := range [][3]string{{"east", crew, away}, {"west", away, crew}, {"east", away, crew}} {
		must.Get(s.Shards.Move(t.Context(), routing.Move{Record: lens.Key{Table: table, ID: m[0]}, From: m[1], To: m[2], Seen: 1 << 20}, nil))
	}
	for _, greeting := range [][]wire.Frame{{hello("ana:north", 1)}, {hello("ana:north", 1), &wire.Brief{}}} {
		d := s.dial(t, append(greeting, &wire.Follow{Space: crew, Cursor: 1}, &wire.Follow{Space: away, Cursor: 1})...)
		d.cursors[crew], d.cursors[away] = 1, 1
		expectArrivalsFirst(t, d, map[string]int{"east": 1, "west": 1}, 3)
	}
}

// A node hears from each shard by itself, so the news of a departure can come first.
func TestAConnectedDeviceHearsOfAnArrivalThatItsNodeHasYetToHearOf(t *testing.T) {
	t.Parallel()
	s, d := startWithMovedRecord(t)
	d.send(&wire.Follow{Space: crew}, &wire.Follow{Space: away}, &wire.Sync{ID: 1})
	await[*wire.Synced](d)
	s.Gateway.WithholdNews(crew)
	key := lens.Key{Table: s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "a"}
	must.Get(s.Shards.Move(t.Context(), routing.Move{Record: key, From: away, To: crew, Seen: 1 << 20}, nil))
	expectArrivalsFirst(t, d, map[string]int{"a": 1}, 1)
}

// A device that has been told that it is level in both spaces would call itself synced, with the record in neither.
func TestALevelDeviceMustReconnectForADepartureWhoseArrivalCannotBeRead(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	to := apartFromCrew(s)
	d := s.dial(t, hello("ana:*", 1))
	d.push(run(crew, 1, 1, create("a", "moving")))
	d.send(&wire.Follow{Space: crew}, &wire.Follow{Space: to}, &wire.Sync{ID: 1})
	await[*wire.Synced](d)
	s.Gateway.WithholdNews(to)
	moveOutOfReach(t, s, to)
	for isOpen := true; isOpen; {
		switch frame := d.next().(type) {
		case *wire.Change:
			must.Do(t, frame.EachResult(func(result *wire.Result) {
				if result.Effects[0].Kind == lens.Drop {
					t.Fatal("it was sent the departure")
				}
			}))
		case *wire.Close:
			if isOpen = false; frame.Cause != wire.Busy {
				t.Errorf("closed with %v", frame)
			}
		}
	}
	d = s.dial(t, hello("ana:*", 1), &wire.Follow{Space: crew, Cursor: 1}, &wire.Follow{Space: to})
	d.cursors[crew] = 1
	if level := await[*wire.CaughtUp](d); level.Space != crew {
		t.Errorf("on its next connection it is level in %s", level.Space)
	}
}

// expectArrivalsFirst reads so many departures, none of which may take a device's last copy of a record.
func expectArrivalsFirst(t *testing.T, d *device, copies map[string]int, count int) {
	t.Helper()
	for departures := 0; departures < count; {
		change, isChange := d.next().(*wire.Change)
		if !isChange {
			continue
		}
		must.Do(t, change.EachResult(func(result *wire.Result) {
			switch e := result.Effects[0]; e.Kind {
			case lens.Put:
				copies[e.Record.ID]++
			case lens.Drop:
				if departures, copies[e.Record.ID] = departures+1, copies[e.Record.ID]-1; copies[e.Record.ID] == 0 {
					t.Errorf("%s is in neither space", e.Record.ID)
				}
			}
		}))
	}
}

// If each connection began with what the device has, one that is too short for that would never bring anything new (P13).
func TestASegmentThatIsUnpackedForADepartureBeginsAtTheCursor(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	const cursor = 20
	d := s.dial(t, hello("ana:north", 1))
	for seq := range uint64(cursor) {
		d.push(run(crew, seq+1, 1, create(fmt.Sprint(seq), strings.Repeat("long ", 200))))
	}
	key := lens.Key{Table: s.Shards.Translator().Catalog().Version(1).Table("inspections").Slot, ID: "0"}
	must.Get(s.Shards.Move(t.Context(), routing.Move{From: crew, To: away, Record: key, Seen: cursor}, nil))
	must.Do(t, s.Upkeep.Fold(t.Context(), s.Leader, s.Shards.Of(crew), crew))
	d = s.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew, Cursor: cursor}, &wire.Follow{Space: away, Tail: true})
	d.cursors[crew] = cursor
	if first := await[*wire.Change](d); first.Position != cursor+1 {
		t.Errorf("the feed begins at position %d", first.Position)
	}
}
