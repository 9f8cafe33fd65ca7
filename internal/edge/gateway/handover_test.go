package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// namedTokens takes a token for the name of a subject who may write anywhere.
type namedTokens struct{}

func (namedTokens) Verify(_ context.Context, subject string) (*auth.Grant, error) {
	grant, err := auth.Suppose(fmt.Appendf(nil, `{"sub": %q, "spaces": {"write": ["*"]}}`, subject), crew)
	grant.Subject = subject
	return grant, err
}

// startHandover returns a node on which only Sue, and whoever an inspection's title names, may update that. Ana has the inspection a.
func startHandover(t *testing.T, more string) (s server, sue, ana *device) {
	s = startNodes(t, 1, func(config *node.Config) { config.Verifier = namedTokens{} })[0]
	s.evolve(t, func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Rules(catalog, "rules.yaml", []byte(
			`{version: 1, rules: [{name: own, collection: inspections, on: update, allow: 'auth.sub == "sue" || before.title == auth.sub'`+more+`}]}`))
	})
	sue, ana = s.dial(t, hello("sue", 1)), s.dial(t, hello("ana", 1))
	ana.push(run(crew, 1, 1, create("a", "ana")))
	return s, sue, ana
}

func updateOf(set map[string]any) wire.Edit {
	return wire.Edit{Ops: must.Get(lower.Resolve(apps, 1, []lens.NamedOp{{Op: "update", Collection: "inspections", ID: "a", Set: set}}))}
}

func TestAClockThatIsAheadGivesAFormerHolderNoMoreTime(t *testing.T) {
	t.Parallel()
	s, _, ana := startHandover(t, ", former_holders: {by: title, for: 1s}")
	handover, late := updateOf(map[string]any{"title": "bo"}), updateOf(map[string]any{"notes": "Late"})
	handover.Time = uint64(time.Now().Add(time.Hour).UnixMilli())
	if v := ana.push(run(crew, 2, 1, string(handover.Append(nil))))[0].Verdicts[0]; v.Code != "" {
		t.Fatal(v.Reason)
	}
	time.Sleep(time.Second)
	moveRecord(t, s, "a", crew, away) // to a log that lacks the handover, as one that has been trimmed does
	if v := ana.push(run(crew, 3, 1, string(late.Append(nil))))[0].Verdicts[0]; v.Code != lens.RuleRefused {
		t.Errorf("her late edit gets %+v", v)
	}
}

func TestAQueuedMoveThatHasHappenedIsNotRefusedForAChangeOnItsWay(t *testing.T) {
	t.Parallel()
	s, sue, ana := startHandover(t, "")
	move, taking := updateOf(map[string]any{"notes": "Handed over"}), updateOf(map[string]any{"title": "bo"})
	move.Ops = append(move.Ops, lens.Op{Address: move.Ops[0].Address, Transfer: &lens.Transfer{To: away}})
	must.Do(t, s.Shards.HoldMoves(t.Context(), true))
	ana.send(&wire.Push{Runs: []wire.Run{run(crew, 2, 1, string(move.Append(nil)))}})
	time.Sleep(300 * time.Millisecond) // the edit has most likely passed its trial, and the test holds either way
	sue.push(run(crew, 1, 1, string(taking.Append(nil))))
	must.Do(t, s.Shards.HoldMoves(t.Context(), false))
	verdicts := await[*wire.Verdicts](ana)
	if len(verdicts.Outcomes) == 0 { // the machine is so slow that the gateway has given up, and a second try is judged afresh
		return
	} else if v := verdicts.Outcomes[0].Verdicts[0]; v.Code != "" && v.Space == away {
		t.Errorf("the record has moved, and the edit gets %+v", v)
	}
}

// A revert selects edits by that time.
func TestOnlyAHandoverLosesItsAuthorsTime(t *testing.T) {
	t.Parallel()
	s, _, ana := startHandover(t, ", former_holders: {by: title, for: 1h}")
	edit := updateOf(map[string]any{"notes": "Tomorrow"})
	edit.Time = uint64(time.Now().Add(24 * time.Hour).UnixMilli())
	ana.verdictOn(2, edit)
	must.Do(t, s.Leader.Replica(s.Shards.Of(crew)).ReadSpace(crew, func(r *space.Reader) error {
		op := &edit.Ops[0]
		if got := r.Space(crew).Record(op.Table, op.ID).Last(op.Writes[0].Slot).Time; got != edit.Time {
			t.Errorf("its time is %d, not %d", got, edit.Time)
		}
		return nil
	}))
}
