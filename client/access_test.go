package client

import (
	"context"
	"encoding/base64"
	"fmt"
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
	forbid(t, c, update(fields{"used": 5, "spare": 20}), update(fields{"spare": 21}))
	forbid(t, c, update(fields{"used": 5}))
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
	must.Get(c.Space(here).Update("inspections", "i1", fields{"state": "done"}))
	c.writable = []string{"*"}
	c.retryAllowed()
	counts(t, c, "3 pending, 1 rejected, 0 aside, 0 conflicts")
	shows(t, c.Space(here), "used", 2.0)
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
			if isTwin {
				forbid(t, c, enter(item), enter(item, item))
			} else {
				forbid(t, c, enter(item))
				forbid(t, c, enter(item))
			}
			c.writable = []string{"*"}
			must.Do(t, c.retryAllowed())
			counts(t, c, want+", 0 aside, 0 conflicts")
		}
	}
}

func TestWhatMayHaveBeenEnteredAgainIsNotRetriedUnasked(t *testing.T) {
	type entry func(s *Space, text string) (*Edit, error)
	set := func(field string, wrap func(string) any) entry {
		return func(s *Space, text string) (*Edit, error) {
			return s.Update("inspections", "i1", fields{field: wrap(text)})
		}
	}
	objects := func(text string) any { return []any{fields{"text": text}} }
	texts := func(text string) any { return []any{text} }
	entries := map[string]entry{
		"a record":  func(s *Space, text string) (*Edit, error) { return s.Create("inspections", text, nil) },
		"an entry":  func(s *Space, text string) (*Edit, error) { return s.Edit(stepOf("i1", text)) },
		"an item":   set("due", objects),
		"a line":    set("log", texts),
		"a member":  set("tags", texts),
		"some text": set("notes", func(text string) any { return text }),
		"a figure": func(s *Space, text string) (*Edit, error) {
			return s.Increment("inspections", "i1", "used", float64(len(text)))
		},
	}
	for first, enterFirst := range entries {
		for second, enterSecond := range entries {
			t.Run(first+" and then "+second, func(t *testing.T) {
				c := offline(t, NewMemory(), bundleOf(t, 1, `{create: inspections, fields: {due: {type: array, of: {text: string}},
					steps: {type: list, of: {text: string}}, log: {type: array, of: string, merge: list}, tags: {type: array, of: string, merge: set},
					notes: {type: string, merge: text}, used: {type: int, merge: sum}}}`), here)
				echo(t, c, create(t, c.Space(here), fields{"used": 0, "due": []any{fields{"text": "To be replaced"}}}))
				forbid(t, c, must.Get(enterFirst(c.Space(here), "Valve-4")))
				later := must.Get(enterSecond(c.Space(here), "valve4"))
				forbid(t, c, later)
				must.Get(c.Retry(later)) // it is still the later entry
				c.writable = []string{"*"}
				must.Do(t, c.retryAllowed())
				if first == second {
					counts(t, c, "1 pending, 1 rejected, 0 aside, 0 conflicts")
				} else {
					counts(t, c, "2 pending, 0 rejected, 0 aside, 0 conflicts")
				}
			})
		}
	}
}

func TestWhatWasAddedToARecordThatStaysListedStaysWithIt(t *testing.T) {
	c := offline(t, NewMemory(), bundleOf(t, 1, "{create: inspections, fields: {title: string, steps: {type: list, of: {text: string}}}}"), here)
	s := c.Space(here)
	forbid(t, c,
		must.Get(s.Create("inspections", "first", nil)),
		must.Get(s.Update("inspections", "first", fields{"title": "Valve"})),
		must.Get(s.Edit(stepOf("first", "Seal"))))
	must.Get(s.Create("inspections", "second", nil))
	c.writable = []string{"*"}
	must.Do(t, c.retryAllowed())
	counts(t, c, "1 pending, 3 rejected, 0 aside, 0 conflicts")
}

func TestASecondEntryThatHasBeenAppliedHoldsBackTheFirst(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	forbid(t, c, must.Get(c.Space(here).Create("inspections", "first", fields{"title": "Valve"})))
	echo(t, c, create(t, c.Space(here), fields{"title": "Valve"}))
	c.writable = []string{"*"}
	must.Do(t, c.retryAllowed())
	counts(t, c, "0 pending, 1 rejected, 0 aside, 0 conflicts")
}

// A space that is not followed has no history, so only the first edit can remember that a later one was applied.
func TestAnAppliedEditThatTheDeviceHasForgottenHoldsBackAnEarlierOne(t *testing.T) {
	for _, isRejectionHeardFirst := range []bool{true, false} {
		storage := NewMemory()
		c := offline(t, storage, bundle(t, 1), there)
		first := must.Get(c.Space(here).Create("inspections", "first", fields{"title": "Valve"}))
		if isRejectionHeardFirst {
			forbid(t, c, first)
		}
		second := must.Get(c.Space(here).Create("inspections", "second", fields{"title": "Valve"}))
		must.Do(t, answer(c, second, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: 1}}))
		forbid(t, c, first)
		c = offline(t, storage, bundle(t, 1), there)
		c.writable = []string{"*"}
		must.Do(t, c.retryAllowed())
		counts(t, c, "0 pending, 1 rejected, 0 aside, 0 conflicts")
	}
}

func stepOf(inspection, text string) lens.NamedOp {
	return lens.NamedOp{Op: "create", Collection: "inspections.steps", ID: text, Parent: inspection, Set: fields{"text": text}}
}

func forbid(t *testing.T, c *Client, edits ...*Edit) {
	for _, e := range edits {
		must.Do(t, answer(c, e, wire.Verdict{Code: lens.Forbidden, Reason: noAccess + here}))
	}
}

// A counting storage counts its commits.
type counting struct {
	*Memory
	commits int
}

func (s *counting) Commit(writes map[string][]byte) error {
	s.commits++
	return s.Memory.Commit(writes)
}

func TestEditsThatLackedAccessAreQueuedAgainTogetherAndInOrder(t *testing.T) {
	storage := &counting{Memory: NewMemory()}
	c := offline(t, storage, bundle(t, 1), here)
	var edits []*Edit
	for i := range 200 {
		edits = append(edits, must.Get(c.Space([]string{here, "south:crew"}[i%3/2]).Create("inspections", fmt.Sprint(i), fields{"title": "Valve"})))
	}
	forbid(t, c, edits...)
	c.writable, storage.commits = []string{"*"}, 0
	must.Do(t, c.retryAllowed())
	if storage.commits > 2 {
		t.Errorf("they took %d commits", storage.commits)
	}
	c = offline(t, storage, bundle(t, 1), here)
	counts(t, c, "200 pending, 0 rejected, 0 aside, 0 conflicts")
	last := map[string]uint64{}
	for i, e := range c.Pending() {
		if e.Space != edits[i].Space || e.edit.Ops[0].ID != fmt.Sprint(i) || last[e.Space] != 0 && e.edit.Seq != last[e.Space]+1 {
			t.Fatalf("edit %d is number %d in %s, on %s", i, e.edit.Seq, e.Space, e.edit.Ops[0].ID)
		}
		last[e.Space] = e.edit.Seq
	}
}
