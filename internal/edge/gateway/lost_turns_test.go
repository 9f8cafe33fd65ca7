package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests send edits that say where a lost history had them. The cluster cannot tell such a claim from the truth.

// lostAt returns an edit as it returns from a position in a history that came after the record's create.
func (s server) lostAt(position uint64, edit wire.Edit) wire.Edit {
	first := lens.Cursor{Epoch: s.Cluster.Identity().Epoch, Position: position}
	edit.Ops[0].Again = &lens.Again{Key: lens.OpKey{Writer: 1000 + position, Seq: 1}, First: first, Former: []lens.Cursor{first}}
	return edit
}

// pad takes the log past the positions that such edits claim, by edits that write nothing.
func (d *device) pad(from uint64) (next uint64) {
	for next = from; next < from+10; next++ {
		d.push(run(crew, next, 1, create(fmt.Sprint("pad", next), "pad")))
	}
	return next
}

func (d *device) verdictOn(seq uint64, edit wire.Edit) wire.Verdict {
	return d.push(run(crew, seq, 1, string(edit.Append(nil))))[0].Verdicts[0]
}

func TestAClaimedTurnGivesNobodyATenure(t *testing.T) {
	t.Parallel()
	s, sue, ana := startHandover(t, `, former_holders: {by: title, for: 1h}}, {name: assign, collection: inspections, on: update, allow: 'auth.sub == "sue" || before.title == after.title'`)
	bo := s.dial(t, hello("bo", 1))
	bo.push(run(crew, 1, 1, create("b", "bo")))
	seq := ana.pad(2)
	sue.verdictOn(1, updateOf(map[string]any{"title": "cy"}))
	sue.verdictOn(2, updateOf(map[string]any{"title": "ana"}))
	ana.verdictOn(seq, s.lostAt(5, updateOf(map[string]any{"title": "bo"})))
	if v := bo.verdictOn(2, updateOf(map[string]any{"notes": "Mine"})); v.Code != lens.RuleRefused {
		t.Errorf("an edit by somebody who never held the record gets %+v", v)
	}
}

func TestAHandoverThatReturnsBeginsNoTenureAnew(t *testing.T) {
	t.Parallel()
	s, sue, ana := startHandover(t, ", former_holders: {by: title, for: 1h}")
	seq := ana.pad(2)
	handover := s.lostAt(5, updateOf(map[string]any{"title": "bo"}))
	handover.Time = uint64(time.Now().Add(-2 * time.Hour).UnixMilli())
	if v := sue.verdictOn(1, handover); v.Code != "" {
		t.Fatal(v.Reason)
	}
	if v := ana.verdictOn(seq, updateOf(map[string]any{"notes": "Late"})); v.Code != lens.RuleRefused {
		t.Errorf("her late edit gets %+v", v)
	}
}

// partsForAna is [namedTokens], but Ana holds only a part of the space.
type partsForAna struct{}

func (partsForAna) Verify(ctx context.Context, subject string) (*auth.Grant, error) {
	if subject != "ana" {
		return namedTokens{}.Verify(ctx, subject)
	}
	grant, err := auth.Suppose([]byte(`{"sub": "ana", "spaces": {"write_part": ["*"]}}`), crew)
	grant.Subject = subject
	return grant, err
}

func TestAHandoverCannotBeUndoneOverLaterWorkThatHasReturnedFirst(t *testing.T) {
	t.Parallel()
	for bos, want := range map[uint64]lens.Code{4: "", 6: lens.RuleRefused} {
		s := startNodes(t, 1, func(config *node.Config) { config.Verifier = partsForAna{} })[0]
		s.evolve(t, func(catalog *schema.Catalog) (schema.Entry, bool, error) {
			return migration.Rules(catalog, "rules.yaml", []byte(`{version: 1, scopes: [{collection: inspections, match: [{record: title, token: auth.sub}]}]}`))
		})
		ana, bo := s.dial(t, hello("ana", 1)), s.dial(t, hello("bo", 1))
		bo.push(run(crew, 1, 1, create("a", "ana")))
		bo.verdictOn(bo.pad(2), s.lostAt(bos, updateOf(map[string]any{"notes": "Bo's"})))
		if v := ana.verdictOn(1, s.lostAt(5, updateOf(map[string]any{"title": "bo"}))); v.Code != "" {
			t.Fatal(v.Reason)
		}
		if v := ana.verdictOn(2, updateOf(map[string]any{"title": "ana"})); v.Code != want {
			t.Errorf("with Bo's write at %d, her taking it back gets %+v", bos, v)
		}
	}
}

func TestAHeldEditWhoseRecordHasLeftIsStillTriedLongAfterwards(t *testing.T) {
	t.Parallel()
	s, sue, ana := startHandover(t, "")
	ana.pad(2)
	held := s.dial(t, hello("cy", 1)).verdictOn(1, s.lostAt(6, updateOf(map[string]any{"notes": "Done"})))
	if !lens.IsHold(held.Code, held.Reason) {
		t.Fatalf("the edit gets %+v", held)
	}
	moveRecord(t, s, "a", crew, away)
	for must.Get(s.Shards.ReleaseHeld(t.Context(), s.Shards.Of(crew))) == 0 { // until it has had the tries that follow a move
	}
	assignment := s.lostAt(5, updateOf(map[string]any{"title": "cy"}))
	returning := run(crew, 1, 1, string(assignment.Append(nil)))
	returning.Writer++
	if v := sue.push(returning)[0].Verdicts[0]; v.Code != "" {
		t.Fatal(v.Reason)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for isHeld := true; isHeld; {
		must.Do(t, s.Leader.Replica(s.Shards.Of(crew)).ReadSpace(crew, func(r *space.Reader) error {
			isHeld = decide.KeptAt(r.Space(crew), held.At.Position).IsHeld()
			return nil
		}))
		if !pause.For(ctx, 20*time.Millisecond) {
			t.Fatal("the edit is still held")
		}
	}
}
