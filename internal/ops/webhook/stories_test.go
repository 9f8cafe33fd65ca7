package webhook_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/webhook"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAnApprovalThatWasWithdrawnIsHeardAtEachVersion(t *testing.T) {
	o := start(t)
	o.write("north:a", 1, op("create", "j", fields{"title": "Valve", "address": "5 High St, Leeds, LS1"}))
	o.write("north:a", 5, op("update", "j", fields{"notes": "approved"}), op("update", "missing", fields{"notes": "x"}),
		op("update", "j", fields{"notes": "withdrawn"}), op("update", "j", fields{"site.city": "Hull"}), op("update", "j", fields{"site.postcode": "HU1"}))
	must.Do(t, o.once())
	o.heard("north:a", "create j map[address:5 High St, Leeds, LS1 title:Valve]", "update j map[notes:approved]", "update j map[notes:withdrawn]",
		"update j map[address:5 High St, Hull, LS1]", "update j map[address:5 High St, Hull, HU1]")

	t.Log("the receiver is upgraded, and goes on where it was")
	o.forget()
	o.sink.Version = 5
	o.write("north:a", 1, op("update", "j", fields{"status": "complete"}), op("update", "j", fields{"status": "wip"}), op("delete", "missing", nil))
	must.Do(t, o.once())
	o.heard("north:a", "update j map[status:done]", "update j map[status:in_progress]")
}

func TestEachEditOfATabletIsAsItsSpacesOwnFeedHasIt(t *testing.T) {
	o := start(t)
	want := o.create("north:a", 0, 1)
	tablet := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: o.client.URLs, Token: func(context.Context) (string, error) { return o.client.Token, nil }},
		Bundle:  must.Get(migration.Catalog(migrations)).Bundle(3), Storage: client.NewMemory(), Spaces: []string{"north:a"},
	}))
	defer tablet.Close()
	must.Do(t, tablet.Sync(t.Context()))
	for _, notes := range []string{"<approved>", "withdrawn"} {
		must.Get(tablet.Space("north:a").Update("inspections", "0", fields{"notes": notes}))
		want = append(want, "update 0 map[notes:"+notes+"]")
	}
	must.Do(t, tablet.Sync(t.Context()))
	must.Do(t, o.once())
	o.heard("north:a", want...)
	for i, e := range o.accepted {
		var got fields
		must.Do(t, json.Unmarshal(e.Data, &got))
		own := must.Get(admin.Get[fields](t.Context(), o.client, fmt.Sprint("/v1/spaces/north:a/changes?version=1&limit=1&after=", got["position"].(float64)-1)))
		if !reflect.DeepEqual(got, own) || i == len(o.accepted)-1 && got["deviceTime"] == nil {
			t.Errorf("got %v, want %v", got, own)
		}
	}
}

func TestFromNowLeavesOutOnlyWhatCameBeforeTheFirstStart(t *testing.T) {
	o := start(t)
	o.sink.FromNow = true
	o.create("north:a", 0, 3)
	must.Do(t, o.once())
	old, fresh := o.create("north:a", 3, 5), o.create("north:new", 0, 2)
	must.Do(t, o.once())
	o.heard("north:a", old...)
	o.heard("north:new", fresh...)
}

func TestMovesShowOnlyOnTheSideThatTheTokenMayRead(t *testing.T) {
	o := start(t)
	stop := o.follow()
	want := o.create("north:a", 0, 1)
	o.hears("north:a", want...)
	o.write("south:a", 1, op("create", "private", fields{"title": "secret"}))
	must.Get(o.client.Move(t.Context(), "north:a", "inspections", "0", 1, "south:a"))
	o.write("north:a", 1, op("update", "0", fields{"title": "secret"})) // it follows its record
	o.write("south:a", 1, op("update", "0", fields{"title": "public"}))
	must.Get(o.client.Move(t.Context(), "south:a", "inspections", "0", 1, "north:b"))
	o.write("north:a", 5, op("update", "0", fields{"notes": "late"}))
	for range 2 { // live, and then by a sink that reads it all afterwards
		o.hears("north:a", want[0], "south:a delete 0")
		o.hears("north:b", "south:a create 0 map[title:public]", "update 0 map[notes:late]")
		stop()
		o.forget()
		o.sink.State += "2"
		must.Do(t, o.once())
	}
	for _, heads := range []bool{false, true} {
		for e, err := range o.sink.Client.Events(t.Context(), model.Follow{Feed: model.Feed{Version: 1, Once: true}, Heads: heads}) {
			if err != nil || e.Space == "south:a" || bytes.Contains(e.JSON, []byte("secret")) {
				t.Fatalf("got %s, %v", e.JSON, err)
			}
		}
	}
}

func TestErasedValuesAreNotSent(t *testing.T) {
	o := start(t)
	o.write("north:a", 1, op("create", "gone", fields{"title": "secret"}), op("update", "gone", fields{"notes": "secret"}),
		op("create", "kept", fields{"title": "t", "fax": "secret"}), op("update", "kept", fields{"fax": "secret too"}))
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "inspections", "gone", 1, model.Erase{}))
	must.Get(o.client.Retire(t.Context(), 1))
	must.Get(o.client.Retire(t.Context(), 2))
	must.Get(o.client.EraseField(t.Context(), model.EraseField{Version: 1, Field: "inspections.fax"}))
	if err := o.once(); !admin.Is(err, model.UpgradeRequired) {
		t.Fatalf("at a retired version, got %v", err)
	}
	o.sink.Client = o.client
	must.Do(t, o.once())
	if told := o.told("north:a"); !slices.Contains(told, "erased delete gone") || !slices.Contains(told, "create kept map[title:t]") ||
		slices.ContainsFunc(o.accepted, func(e event) bool { return bytes.Contains(e.Data, []byte("secret")) }) {
		t.Errorf("got %q", told)
	}
}

func TestAReceiverThatFallsBehindTheLogIsTold(t *testing.T) {
	o := start(t, func(c *node.Config) { c.LogBytes = 1 })
	want := o.create("north:a", 0, 1)
	must.Do(t, o.once())
	o.eventually("the log to be trimmed", func() bool {
		o.write("north:a", 1, op("create", fmt.Sprint(o.seqs["north:a"]%20), fields{"title": fmt.Sprint(o.seqs, strings.Repeat("x", 100_000))}))
		return must.Get(o.client.Log(t.Context(), "north:a", o.seqs["north:a"])).Floor > 1
	})
	last := o.create("north:a", 100, 101)[0]
	if err := o.once(); !errors.Is(err, webhook.ErrIncomplete) {
		t.Fatalf("got %v", err)
	}
	if told := o.told("north:a"); told[0] != want[0] || told[1] != "trimmed" || told[len(told)-1] != last {
		t.Errorf("got %q", told)
	}
	position := func(i int) uint64 { return must.Get(model.ParseCursor(o.accepted[i].Cursor)).Position }
	for i := 1; i < len(o.accepted); i++ {
		if o.accepted[i].Type == model.EventEdit && position(i) > position(i-1)+1 {
			t.Errorf("position %d follows %d with no gap", position(i), position(i-1))
		}
	}
}

// restore puts a new cluster in the place of the office's, and restores a backup into it.
func (o *office) restore(dir string) {
	o.startNode(func(c *node.Config) { c.Migrations = nil })
	must.Do(o, must.Get(backup.Open(dir)).Restore(o.Context(), o.client, func(backup.Progress) {}))
	o.eventually("a token that the restore has not revoked", func() bool {
		o.connect(o.node.URL)
		_, err := o.client.Catalog(o.Context())
		return err == nil
	})
}

func TestARestoreIsToldAndNoLaterEditIsSkipped(t *testing.T) {
	o, dir, want := start(t), t.TempDir(), map[string][]string{}
	create := func(space string, from, to int) { want[space] = append(want[space], o.create(space, from, to)...) }
	for _, space := range []string{"north:intact", "north:shorter", "north:longer"} {
		create(space, 0, 2)
	}
	must.Get(backup.Take(t.Context(), o.client, dir, func(backup.Progress) {}))
	for _, space := range []string{"north:shorter", "north:longer", "north:lost"} {
		create(space, 2, 5)
	}
	must.Do(t, o.once())

	o.restore(dir)
	for space := range want {
		want[space] = append(want[space], "restored")
	}
	create("north:shorter", 10, 11)
	create("north:longer", 10, 15) // these take the positions of the lost edits
	if err := o.once(); !errors.Is(err, webhook.ErrIncomplete) {
		t.Fatalf("got %v", err)
	}
	must.Do(t, o.once())
	for space := range want {
		o.heard(space, want[space]...)
	}
	for _, e := range o.accepted {
		if e.Type == model.EventGap && e.Space != "north:lost" && !strings.HasPrefix(e.Cursor, "2.") {
			t.Errorf("%s goes on from %s, and not from the end of the backup", e.Space, e.Cursor)
		}
	}
}

// Old copies of disks begin no epoch, so only a cursor's position or time can give them away.
func TestACursorThatTheLogDoesNotHoldIsAGap(t *testing.T) {
	o := start(t)
	want := append([]string{"restored"}, o.create("north:a", 0, 2)...)
	must.Do(t, o.once())
	o.heard("north:a", want[1:]...)
	last := must.Get(model.ParseCursor(o.accepted[1].Cursor))
	for _, cursor := range []model.Cursor{{Position: 2, Epoch: last.Epoch, Time: last.Time - 1}, {Position: 3, Epoch: last.Epoch}} {
		var got []string
		for e, err := range o.sink.Client.Events(t.Context(), model.Follow{Feed: model.Feed{Version: 1, Once: true, Cursors: map[string]string{"north:a": cursor.String()}}}) {
			if must.Do(t, err); e.ID != "" {
				got = append(got, describe(e.FeedEvent))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("from %v, got %q", cursor, got)
		}
	}
}

func TestAQuarantinedSpaceWaitsAndSaysSo(t *testing.T) {
	o := start(t)
	want := o.create("north:a", 0, 2)
	o.create("north:b", 0, 2)
	must.Get(o.client.Quarantine(t.Context(), "north:a", true))
	if err := o.once(); !errors.Is(err, webhook.ErrIncomplete) {
		t.Fatalf("got %v", err)
	}
	o.heard("north:a")
	o.heard("north:b", want...)
	must.Get(o.client.Quarantine(t.Context(), "north:a", false))
	must.Do(t, o.once())
	o.heard("north:a", want...)
}

func TestAnExpiredOrRevokedTokenEndsTheFeed(t *testing.T) {
	for _, revoke := range []bool{false, true} {
		t.Run(fmt.Sprint("revoke=", revoke), func(t *testing.T) {
			o := start(t)
			for life, began := 2*time.Second, false; !began; life *= 2 { // a slow machine may need a longer life to begin at all
				if !revoke {
					o.sink.Client = o.as(auth.Grant{Subject: "office", Read: []string{"north:*"}, Expires: time.Now().Add(life)})
				}
				deadline := time.Now().Add(patience)
				for _, err := range o.sink.Client.Events(t.Context(), model.Follow{Feed: model.Feed{Version: 1}}) {
					if err == nil && !began && revoke {
						must.Get(o.client.Revoke(t.Context(), "office"))
					}
					if began = began || err == nil; time.Now().After(deadline) || life > patience {
						t.Fatalf("the feed has not both begun and ended: %v", err)
					}
				}
			}
			o.create("north:a", 0, 1)
			if err := o.once(); !admin.Is(err, model.NeedsAuth) {
				t.Errorf("got %v", err)
			}
			o.heard("north:a")
		})
	}
}

func TestASplitANodesDeathAndARestartSkipNothing(t *testing.T) {
	o := newOffice(t)
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 1, Migrations: migrations, AuthKey: o.key})
	o.connect(cluster.URLs()...)
	o.sink.Client, o.sink.Batch = o.as(auth.Grant{Subject: "office", Read: []string{"crew-*"}}), 3
	stop, want := o.follow(), []string{}
	writeAll := func() {
		ops, told := creates(len(want), len(want)+5)
		for crew := range 8 {
			o.write(fmt.Sprintf("crew-%d:a", crew), 1, ops...)
		}
		want = append(want, told...)
	}
	for _, fault := range []func(){
		func() {},
		func() {
			must.Do(t, o.client.SplitShard(t.Context(), 0))
			writeAll()
			o.eventually("the split", func() bool { return len(must.Get(o.client.Cluster(t.Context())).Placement) > 1 })
		},
		func() { must.Do(t, cluster.Nodes[0].Kill()) }, // the one that serves the feed
		func() { stop(); o.follow() },
	} {
		writeAll()
		fault()
		writeAll()
		for crew := range 8 {
			o.hears(fmt.Sprintf("crew-%d:a", crew), want...)
		}
	}
}
