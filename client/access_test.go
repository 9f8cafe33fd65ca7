package client

import (
	"context"
	"encoding/base64"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnEditThatLackedAccessIsSentAgainWithATokenThatHasIt(t *testing.T) {
	const retried, kept = "1 pending, 0 rejected, 0 aside, 0 conflicts", "0 pending, 1 rejected, 0 aside, 0 conflicts"
	for _, story := range []struct {
		claims, reason, want string
		isOvertaken          bool
	}{
		{`{"spaces": {"write": ["*"]}}`, noAccess + here, retried, false},
		{`{"spaces": "{\"write\": [\"` + here + `\"]}"}`, noAccess + here, retried, false},
		{`{"spaces_write": "elsewhere:*, *:*"}`, noAccess + here, retried, false},
		{`{"spaces": {"read": ["*"], "write": ["elsewhere:*"]}}`, noAccess + here, kept, false},
		{`{"spaces": {"write": ["*"]}}`, "this writer is cut off", kept, false},
		{`{"spaces": {"write": ["*"]}}`, noAccess + here, "1 pending, 1 rejected, 0 aside, 0 conflicts", true},
	} {
		c := offline(t, NewMemory(), bundle(t, 1), here)
		must.Do(t, answer(c, create(t, c.Space(here), fields{"title": "Valve"}), wire.Verdict{Code: lens.Forbidden, Reason: story.reason}))
		if story.isOvertaken {
			create(t, c.Space(here), fields{"title": "Pump"})
		}
		c.config.Network.Token = func(context.Context) (string, error) {
			return "e30." + base64.RawURLEncoding.EncodeToString([]byte(story.claims)) + ".x", nil
		}
		must.Get(c.network().Token(t.Context()))
		must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: c.Epoch()}))
		counts(t, c, story.want)
	}
}

func TestOnlyTheLastFigureThatWasTypedIntoASumIsSentAgain(t *testing.T) {
	c := offline(t, NewMemory(), bundleOf(t, 1, "{create: inspections, fields: {used: {type: int, merge: sum}}}"), here)
	must.Do(t, (*device)(c).Change(logged(c, here, create(t, c.Space(here), fields{"used": 0}))))
	for _, used := range []int{5, 5, 6} {
		e := must.Get(c.Space(here).Update("inspections", "i1", fields{"used": used}))
		must.Do(t, answer(c, e, wire.Verdict{Code: lens.Forbidden, Reason: noAccess + here}))
	}
	c.writable = []string{"*"}
	must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: c.Epoch()}))
	counts(t, c, "1 pending, 2 rejected, 0 aside, 0 conflicts")
}

func TestAFigureIsNotSentAgainWithoutTheEditThatItCorrects(t *testing.T) {
	c := offline(t, NewMemory(), bundleOf(t, 1, "{create: inspections, fields: {used: {type: int, merge: sum}, spare: {type: int, merge: sum}}}"), here)
	echo(t, c, create(t, c.Space(here), fields{"used": 0, "spare": 0}))
	update := func(set fields) *Edit { return must.Get(c.Space(here).Update("inspections", "i1", set)) }
	forbid := func(edits ...*Edit) {
		for _, e := range edits {
			must.Do(t, answer(c, e, wire.Verdict{Code: lens.Forbidden, Reason: noAccess + here}))
		}
	}
	forbid(update(fields{"used": 5, "spare": 20}), update(fields{"spare": 21}))
	forbid(update(fields{"used": 5}))
	c.writable = []string{"*"}
	must.Do(t, c.retryAllowed())
	counts(t, c, "1 pending, 2 rejected, 0 aside, 0 conflicts")
	shows(t, c.Space(here), "spare", 0.0)
}

func TestSyncReportsARetryThatCouldNotBeSavedAndMakesItLater(t *testing.T) {
	storage := &refusingStorage{Memory: NewMemory()}
	network := session.Network{
		URLs: []string{nodetest.Start(t, 1, func(config *node.Config) {
			config.Migrations = must.Get(migration.Load("../examples/fernhollow/migrations"))
		})[0].URL},
		Token: func(context.Context) (string, error) {
			return "e30." + base64.RawURLEncoding.EncodeToString([]byte(`{"spaces_write": "*"}`)) + ".x", nil
		},
	}
	c := must.Get(Open(Config{Network: network, Bundle: bundle(t, 1), Storage: storage}))
	defer c.Close()
	must.Do(t, c.Sync(t.Context()))
	c.Disconnect()
	must.Do(t, answer(c, create(t, c.Space(here), fields{"title": "Valve"}), wire.Verdict{Code: lens.Forbidden, Reason: noAccess + here}))
	storage.full = true
	if c.Connect(); c.Sync(t.Context()) == nil {
		t.Error("Sync succeeded with an edit unsent")
	}
	c.mu.Lock()
	storage.full = false
	c.mu.Unlock()
	must.Do(t, c.Sync(t.Context()))
	counts(t, c, "0 pending, 0 rejected, 0 aside, 0 conflicts")
}

func TestOnlyAnEditToTheSameFieldKeepsAForbiddenOneFromBeingRetried(t *testing.T) {
	versions := []string{
		"{create: inspections, fields: {title: string, status: string, used: {type: int, merge: sum}}}",
		"{split: inspections.status, into: [state, cause], separator: '/'}",
	}
	storage := NewMemory()
	c := offline(t, storage, bundleOf(t, 1, versions...), here)
	echo(t, c, create(t, c.Space(here), fields{"used": 0.0}))
	for _, e := range []*Edit{
		must.Get(c.Space(here).Update("inspections", "i1", fields{"title": "Friday"})),
		must.Get(c.Space(here).Increment("inspections", "i1", "used", 2)),
		must.Get(c.Space(here).Update("inspections", "i1", fields{"status": "open"})),
	} {
		must.Do(t, answer(c, e, wire.Verdict{Code: lens.Forbidden, Reason: noAccess + here}))
	}
	c = offline(t, storage, bundleOf(t, 2, versions...), here)
	must.Get(c.Space(here).Increment("inspections", "i1", "used", 3))
	must.Get(c.Space(here).Update("inspections", "i1", fields{"state": "done"}))
	c.writable = []string{"*"}
	c.retryAllowed()
	counts(t, c, "4 pending, 1 rejected, 0 aside, 0 conflicts")
	shows(t, c.Space(here), "used", 5.0)
	shows(t, c.Space(here), "state", "done")
}

func TestAnItemThatWasEnteredAgainIsSentAgainOnce(t *testing.T) {
	for field, item := range map[string]any{"due": fields{"text": "Seal"}, "steps": fields{"text": "Seal"}, "log": "Seal"} {
		for isTwin, want := range map[bool]string{false: "1 pending, 1 rejected", true: "2 pending, 0 rejected"} {
			c := offline(t, NewMemory(), bundleOf(t, 1, `{create: inspections, fields: {due: {type: array, of: {text: string}},
				steps: {type: list, of: {text: string}}, log: {type: array, of: string, merge: list}}}, {alter: inspections.steps, type: array}`), here)
			echo(t, c, create(t, c.Space(here), nil))
			enter := func(items ...any) *Edit {
				return must.Get(c.Space(here).Update("inspections", "i1", fields{field: items}))
			}
			forbid := func(edits ...*Edit) {
				for _, e := range edits {
					must.Do(t, answer(c, e, wire.Verdict{Code: lens.Forbidden, Reason: noAccess + here}))
				}
			}
			if isTwin {
				forbid(enter(item), enter(item, item))
			} else {
				forbid(enter(item))
				forbid(enter(item))
			}
			c.writable = []string{"*"}
			must.Do(t, c.retryAllowed())
			counts(t, c, want+", 0 aside, 0 conflicts")
		}
	}
}
