package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// partTokens takes "subject/title" for a token that holds the inspections with that title.
type partTokens struct{}

func (partTokens) Verify(ctx context.Context, token string) (*auth.Grant, error) {
	subject, title, isPart := strings.Cut(token, "/")
	if !isPart {
		return tokens{}.Verify(ctx, token)
	}
	grant, err := auth.Suppose(fmt.Appendf(nil, `{"sub": %q, "title": %q, "spaces": {"write_part": ["*"]}}`, subject, title), crew)
	grant.Subject = subject
	return grant, err
}

func (s server) scopeBy(t *testing.T, record string) {
	s.evolve(t, func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Rules(catalog, "rules.yaml", fmt.Appendf(nil, "version: 1\nscopes: [{collection: inspections, match: [{record: %s, token: auth.title}]}]", record))
	})
}

// startParts returns three nodes, and a desk that has made the inspections a and b, with their ids for titles.
func startParts(t *testing.T) (servers []server, desk *device) {
	servers = startNodes(t, 3, func(config *node.Config) { config.Verifier = partTokens{} })
	servers[0].scopeBy(t, "title")
	desk = servers[0].dial(t, hello("desk:north", 1))
	desk.push(run(crew, 1, 1, create("a", "a"), create("b", "b")))
	return servers, desk
}

// A holder is a device with a copy of the crew's space.
type holder struct {
	*device
	*replica.Replica
}

func (s server) hold(t *testing.T, token string, copied *replica.Replica) holder {
	greeting := hello(token, 1)
	greeting.Can = wire.CanKeepScopesApart
	h := holder{s.dial(t, greeting, &wire.Follow{Space: crew, Cursor: copied.Cursor, Time: copied.Time}), copied}
	h.cursors[crew] = copied.Cursor
	return h
}

// readUntil installs frames until the copy has just these inspections, and its cursor has reached a position.
func (h holder) readUntil(position uint64, ids ...string) {
	for h.t.Helper(); h.Cursor < position || !slices.Equal(h.ids(), ids); {
		switch frame := h.next().(type) {
		case *wire.Change:
			must.Get(h.Advance(frame))
		case *wire.Snapshot:
			if must.Do(h.t, h.Download.Add(frame)); frame.Resume == "" {
				must.Get(h.Install(frame))
			}
		case *wire.Close, *wire.Denied:
			h.t.Fatalf("got %+v", frame)
		}
	}
}

func (h holder) ids() (ids []string) {
	for id := range h.Scan(apps.Catalog().Version(1).Table("inspections").Slot, "") {
		ids = append(ids, id)
	}
	return ids
}

func TestPartsFollowEditsTokensAndRulesUnasked(t *testing.T) {
	t.Parallel()
	servers, desk := startParts(t)
	var holders []holder
	for _, s := range servers {
		holders = append(holders, s.hold(t, "ana/a", replica.New(apps, "ana")))
		holders[len(holders)-1].readUntil(2, "a")
	}
	all := func(position uint64, ids ...string) {
		for _, h := range holders {
			h.readUntil(position, ids...)
		}
	}
	desk.push(run(crew, 3, 1, create("c", "b"), create("d", "a")))
	all(4, "a", "d")
	holders[0].send(&wire.Push{Runs: []wire.Run{run(crew, 1, 1, create("e", "b"))}})
	holders[0].readUntil(5, "a", "d") // past her verdict, although the record is not hers
	for _, h := range holders {
		h.send(&wire.Token{Token: "ana/b"})
	}
	all(5, "b", "c", "e")
	servers[1].scopeBy(t, "id")
	all(5, "b")
}

func TestTheFirstEntryAfterAnAmendmentIsNewsForEveryPart(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, func(config *node.Config) { config.Verifier = partTokens{} })[0]
	s.scopeBy(t, "title")
	evolve := func(name string, change func(*schema.Catalog, migration.File) (schema.Entry, bool, error)) {
		file := must.Get(migration.Load("../../../examples/fernhollow/incident/" + name))[0]
		s.evolve(t, func(catalog *schema.Catalog) (schema.Entry, bool, error) { return change(catalog, file) })
	}
	desk := s.dial(t, hello("desk:north", 1))
	desk.push(run(crew, 1, 1, create("a", "a")))
	evolve("006-bad.yaml", migration.Publish)
	evolve("006-amended.yaml", migration.Amend)
	news := func(after uint64) query.News {
		for {
			if news, err := s.Shards.News(t.Context(), crew, after); err == nil || !strings.Contains(err.Error(), scope.ErrBuilding.Error()) {
				return must.Get(news, err)
			}
		}
	}
	news(1) // the index is built anew, and could not tell of earlier entries
	desk.push(run(crew, 2, 1, create("b", "b"), create("c", "b")))
	if first, next := news(1), news(2); !first.ForAll || next.ForAll {
		t.Errorf("the news of the first entry is %+v, and that of the next is %+v", first, next)
	}
}

func TestACopyOfAPartIsNeverTakenForTheWholeNorTheReverse(t *testing.T) {
	t.Parallel()
	servers, _ := startParts(t)
	copied := replica.New(apps, "ana")
	h := servers[0].hold(t, "ana/a", copied)
	h.readUntil(2, "a")
	h.send(&wire.Token{Token: "ana:north"})
	h.awaitClose(wire.Busy)
	h = servers[0].hold(t, "ana:north", copied)
	h.readUntil(2, "a", "b")
	h.send(&wire.Token{Token: "ana/b"})
	h.awaitClose(wire.Busy)
	servers[0].hold(t, "ana/b", copied).readUntil(2, "b")
}

func TestAnSDKThatCannotKeepPartsApartIsRefusedOneAndStillDelivers(t *testing.T) {
	t.Parallel()
	servers, _ := startParts(t)
	old := servers[0].dial(t, hello("ana/a", 1), &wire.Follow{Space: crew})
	if reason := await[*wire.Denied](old).Reason; !strings.Contains(reason, "upgrade it") || len(old.cursors) > 0 {
		t.Fatalf("refused with %q, after %v", reason, old.cursors)
	}
	if v := old.push(run(crew, 1, 1, create("c", "a")))[0].Verdicts[0]; v.Code != "" {
		t.Fatal(v.Reason)
	}
}

func TestNoEditOfAPartReachesALeaderThatCannotGuardIt(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, func(config *node.Config) {
		config.Verifier, config.Cluster.Protocols = partTokens{}, peer.Protocols{Oldest: 20, Newest: 20}
	})[0]
	d := s.dial(t, hello("ana/a", 1), &wire.Push{Runs: []wire.Run{run(crew, 1, 1, create("c", "a"))}})
	if refusal, ok := d.next().(*wire.Close); !ok || refusal.Cause != wire.Busy || !strings.Contains(refusal.Reason, "node protocol 21") {
		t.Fatalf("got %+v", refusal)
	}
}

func TestARecordLeavesAPartOnlyOnceItHasArrivedInTheOther(t *testing.T) {
	t.Parallel()
	servers, desk := startParts(t)
	s, from, to := servers[0], crew, away
	desk.push(run(away, 1, 1, create("z", "z")))
	key := lens.Key{Table: apps.Catalog().Version(1).Table("inspections").Slot, ID: "a"}
	copies := map[string]*replica.Replica{crew: replica.New(apps, "ana"), away: replica.New(apps, "ana")}
	for round := range 20 {
		greeting := hello("ana/a", 1)
		greeting.Can = wire.CanKeepScopesApart
		follow := func(name string) *wire.Follow {
			return &wire.Follow{Space: name, Cursor: copies[name].Cursor, Time: copies[name].Time}
		}
		d := s.dial(t, greeting, follow(from), follow(to), &wire.Sync{ID: 1})
		d.cursors[from], d.cursors[to] = copies[from].Cursor, copies[to].Cursor
		for isSynced := false; !isSynced; {
			switch frame := d.next().(type) {
			case *wire.Change:
				must.Get(copies[frame.Space].Advance(frame))
				if round > 0 && copies[from].Record(key.Table, key.ID) == nil && copies[to].Record(key.Table, key.ID) == nil {
					t.Fatalf("in round %d the record is in neither space", round)
				}
			case *wire.Snapshot:
				if must.Do(t, copies[frame.Space].Download.Add(frame)); frame.Resume == "" {
					must.Get(copies[frame.Space].Install(frame))
				}
			case *wire.Synced:
				isSynced = true
			}
		}
		if _ = d.socket.CloseNow(); round > 0 {
			from, to = to, from
		}
		must.Get(s.Shards.Move(t.Context(), routing.Move{From: from, To: to, Record: key, Seen: copies[from].Cursor}, nil))
	}
}

func TestADownloadOfAPartGetsNoSequelFromTheWholeLog(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, func(config *node.Config) { config.Verifier = partTokens{} })[0]
	s.scopeBy(t, "title")
	desk, other := s.dial(t, hello("desk:north", 1)), apartFromCrew(s)
	desk.push(run(crew, 1, 1, create("a", "a"), create("leaver", "b")))
	greeting := hello("ana/a", 1)
	greeting.Can = wire.CanKeepScopesApart
	s.Gateway.StallPulls(other)
	d := s.dial(t, greeting, &wire.Follow{Space: crew, Replaces: true}, &wire.Follow{Space: other, Replaces: true}, &wire.Sync{ID: 1})
	awaitLastStep(s, crew)
	desk.push(run(crew, 3, 1, create("another's", "b")))
	moveRecord(t, s, "leaver", crew, away)
	s.Gateway.ResumePulls(other)
	for isSynced := false; !isSynced; {
		frame := d.next()
		if _, isSynced = frame.(*wire.Synced); strings.Contains(string(wire.AppendFrame(nil, frame)), "another's") {
			t.Fatalf("she is sent another's record, in a %T", frame)
		}
	}
}
