package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests are of imports that meet each other: those of two subjects, two runs of one file, and an earlier release's.

// withTokens returns an admin's desk at a node with auth, and a function that returns the flag for a subject's token.
func withTokens(t *testing.T) (importDesk, func(subject string, spaces ...string) string) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	must.Do(t, auth.GenerateKey(key))
	urls := localtest.Start(t, local.Config{Shards: 1, AuthKey: key}).URLs()
	sign := func(grant auth.Grant) string {
		grant.Expires = time.Now().Add(time.Hour)
		return must.Get(must.Get(auth.NewSigner(key)).Sign(auth.Claims{Grant: grant}))
	}
	client := &admin.Client{URLs: urls, Token: sign(auth.Grant{Subject: "ops", Admin: true}), Patience: patience}
	must.Get(client.Publish(t.Context(), model.File{Name: "001.yaml", Source: partsMigration}))
	return importDesk{t, localtest.Binary(t), "north:a", "parts", client}, func(subject string, spaces ...string) string {
		if spaces == nil {
			spaces = []string{"*"}
		}
		return "--token=" + sign(auth.Grant{Subject: subject, Write: spaces})
	}
}

func (d importDesk) hasConflicts(want int) {
	d.Helper()
	if open := must.Get(d.client.Conflicts(d.Context(), d.space, 1, 0)).Conflicts; len(open) != want {
		d.Errorf("there are %d conflicts, and not %d: %+v", len(open), want, open)
	}
}

func TestEachSubjectHasItsOwnBase(t *testing.T) {
	d, as := withTokens(t)
	erp, purchasing := as("erp"), as("purchasing")
	d.upsert("id,title,litres\np,Valve,10\nq,Pump,1\n", 0, erp)
	d.succeed("a.csv", "id,litres\np,12\nq,1\n", "1 updated", "--upsert", purchasing)
	d.hasConflicts(1)
	d.upsert("id,title,litres\np,Valve 2,10\nq,Pump,2\n", 0, erp)
	d.upsert("id,litres\np,12\nq,1\n", 0, purchasing)
	d.holds("{litres:12,title:Valve 2} {litres:2,title:Pump}")

	t.Log("a subject that is new starts from what all have written")
	d.work(1, "p", map[string]any{"title": "Mine"})
	d.upsert("id,title,litres\np,Valve 2,12\n", 0, as("successor"))
	d.holds("{litres:12,title:Mine} {litres:2,title:Pump}")
}

func TestAnUnchangedRowLeavesTheItemOfAnotherSubject(t *testing.T) {
	d, as := withTokens(t)
	d.collection = "kits"
	const cut, weld = `{"id":"1","label":"cut"}`, `{"id":"2","label":"weld"}`
	d.upsert(kitRows("A", cut, ""), 0, as("erp"))
	d.upsert(kitRows("A", cut+","+weld, ""), 0, as("planning"))
	before := d.records()
	d.upsert(kitRows("A", cut, ""), 0, as("erp"))
	d.holds(before)
}

func TestAnUnchangedRowNeedNotFollowItsRecord(t *testing.T) {
	d, as := withTokens(t)
	d.collection = "kits"
	erp, file := as("erp", d.space), kitRows("A", `{"id":"1","label":"cut"}`, "")
	d.upsert(file, 0, erp, "--twins=new")
	d.work(1, "a", map[string]any{"title": "Mine"})
	d.moved("a")
	d.upsert(file, 0, erp)
	d.refuse("a.ndjson", strings.Replace(file, "cut", "weld", 1), "its record has moved", "--upsert", erp)
}

// behind returns a desk whose command goes through a proxy. That calls a function before it passes on the first request with some text.
func (d importDesk) behind(text string, first func()) importDesk {
	proxy, once := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(d.client.URLs[0]))), sync.OnceFunc(first)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
		if r.Body = io.NopCloser(bytes.NewReader(body)); strings.Contains(r.URL.Path+string(body), text) {
			once()
		}
		proxy.ServeHTTP(w, r)
	}))
	d.Cleanup(front.Close)
	d.client = admin.New(front.URL, "")
	return d
}

func TestTwoRunsOfOneFileEndAsOneWould(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.upsert(`{"id":"sum","title":"K","stock":10}`+"\n"+`{"id":"list","title":"L"}`, 0)
		d.work(1, "sum", map[string]any{"notes": "Top shelf"})
		file := `{"id":"sum","stock":12}` + "\n" + `{"id":"list","steps":[{"label":"cut"}]}` + "\n" + `{"id":"new","title":"N"}`
		var once string
		slow := d.behind("/edits", func() {
			d.succeed("a.ndjson", file, "1 record imported, 2 updated", "--upsert")
			once = d.records()
		})
		slow.succeed("a.ndjson", file, "0 records imported, 0 updated, 3 already there", "--upsert")
		d.holds(once)
		d.hasConflicts(0)
	})
}

func TestARowFollowsARecordThatMovesWhileItIsLookedUp(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const file, byCrew = "id,crew,litres\nfirst,a-next,%d\nlast,a,%[1]d\n", "--space=north:{crew}"
		d.succeed("a.csv", fmt.Sprintf(file, 1), "2 records imported", byCrew)
		var far importDesk
		var read sync.WaitGroup
		read.Add(1) // the other space's collection has been read once it is asked for its bases
		slow := d.behind("a-next/imported", read.Done).behind("north:a/known", func() { read.Wait(); far = d.moved("last") })
		slow.succeed("a.csv", fmt.Sprintf(file, 2), "2 updated", byCrew, "--upsert")
		far.holds("{litres:2} {litres:2}")
	})
}

func TestAnUpsertThatARuleCannotJudgeIsNotHeld(t *testing.T) {
	d, as := withTokens(t)
	d.upsert("id,litres,hours\nj,10,100\n", 0, as("erp"))
	must.Get(d.client.PublishRules(d.Context(), model.File{Name: "rules.yaml", Source: "version: 1\nrules: [{name: litres, collection: parts, on: [create, update], allow: after.litres < 2000}]"}))
	d.refuse("a.csv", "id,litres,hours\nj,,0\n", "1 bad", "--upsert", as("erp"))
	kept := must.Get(admin.Get[struct{ Rejections []struct{ Code lens.Code } }](d.Context(), d.client, "/v1/spaces/north:a/rejections")).Rejections
	if len(kept) != 1 || kept[0].Code != lens.RuleRefused {
		t.Errorf("the row's edit should be refused for good: %+v", kept)
	}
}

// earlierRun is the name of a run of release 0.4 or earlier, once writeAs has added its digits.
const earlierRun = lens.ImportPrefix

func TestAnUpsertOfRelease03OverwritesNoWorkUnseen(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,status,litres\nj,open,1\n", 0)
		d.work(1, "j", map[string]any{"status": "done"})
		d.writeAs(earlierRun, 1, lens.NamedOp{Op: "update", Collection: "parts", ID: "j", Set: map[string]any{"status": "open", "litres": 2}})
		d.hasConflicts(1)
	})
}

// Release 0.4 left no trace of the row's stock of 5, since that was on show.
func TestTheFirstUpsertAfterAnUpgradeOverwritesNoWork(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.writeAs("ana", 1, lens.NamedOp{Op: "create", Collection: "kits", ID: "k", Set: map[string]any{"title": "K"}})
		d.writeAs(earlierRun, 1, lens.NamedOp{Op: "update", Collection: "kits", ID: "k", Set: map[string]any{"notes": "Theirs"}})
		d.work(1, "k", map[string]any{"stock": 1, "notes": "Mine"})
		before := d.records()
		d.upsert("id,notes,stock\nk,Theirs,5\n", 0)
		d.holds(before)
	})
}

func TestARowThatChangesNothingIsNotBadIfARuleFreezesItsRecord(t *testing.T) {
	d, as := withTokens(t)
	d.collection = "kits"
	d.upsert("id,title\nk,Valves\n", 0, as("erp"))
	must.Get(d.client.PublishRules(d.Context(), model.File{Name: "rules.yaml", Source: `version: 1
rules: [{name: frozen, collection: kits, on: [update], allow: 'auth.sub == "ops"'}]`}))
	const same = "id,title,stock\nk,Valves,5\n"
	d.succeed("a.csv", same, "1 already there, 0 bad", "--upsert", as("erp")) // the record shows 5 by its default
	d.work(1, "k", map[string]any{"title": "Pumps"})
	d.succeed("a.csv", same, "1 already there, 0 bad", "--upsert", as("erp"))
	d.succeed("a.csv", same, "1 already there, 0 bad", "--upsert", as("purchasing"))
	d.refuse("a.csv", "id,title,stock\nk,Pumps,5\n", "rule frozen", "--upsert", as("erp")) // the base would never have this change
	d.refuse("a.csv", "id,title,stock\nk,Valves,6\n", "rule frozen", "--upsert", as("erp"))
}

func TestAnEarlierReleasesUpsertEmptiesAnArrayWithAConflictOnlyOverOthersWork(t *testing.T) {
	for _, second := range []string{earlierRun, "ana"} {
		t.Run(second, func(t *testing.T) {
			atDesk(t, func(d importDesk) {
				d.collection = "depots"
				shelve := func(writer, op string, names ...string) {
					shelves := []any{}
					for _, name := range names {
						shelves = append(shelves, map[string]any{"name": name})
					}
					d.writeAs(writer, 1, lens.NamedOp{Op: op, Collection: "depots", ID: "d", Set: map[string]any{"shelves": shelves}})
				}
				shelve(earlierRun, "create", "A")
				shelve(second, "update", "A", "B")
				shelve(earlierRun, "update", "A", "B", "C")
				shelve(earlierRun, "update")
				open := must.Get(d.client.Conflicts(d.Context(), d.space, 1, 0)).Conflicts
				if second == earlierRun {
					d.hasConflicts(0)
				} else if !slices.ContainsFunc(open, func(c model.Conflict) bool { return strings.HasPrefix(c.Lost.Author, "ana") }) {
					d.Errorf("no conflict holds her shelf: %+v", open)
				}
			})
		})
	}
}

func TestTheFirstUpsertAfterAnUpgradeConflictsWithNoOfflineWork(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.priority, type: int, default: 3}")
		for _, id := range []string{"same", "dropped", "renamed"} {
			d.writeAs(earlierRun, 1, lens.NamedOp{Op: "create", Collection: "parts", ID: id, Set: map[string]any{"title": "Leak"}})
		}
		const file = "id,title,priority\nsame,Leak,3\ndropped,Leak,3\nrenamed,Burst,3\n"
		seen, hers := d.cursor(), map[string]any{"priority": 1}
		d.upsert(file, 0, "--version=2")
		offline := []lens.NamedOp{
			{Op: "update", Collection: "parts", ID: "same", Set: hers}, {Op: "update", Collection: "parts", ID: "renamed", Set: hers},
			{Op: "delete", Collection: "parts", ID: "dropped"},
		}
		must.Get(d.client.Submit(d.Context(), d.space, model.Edits{Version: 2, Writer: "ana", Edits: []model.Edit{{Seq: 1, Seen: seen, Ops: offline}}}))
		d.upsert(file, 0, "--version=2")
		if conflicts := must.Get(d.client.Conflicts(d.Context(), d.space, 2, 0)).Conflicts; len(conflicts) > 0 {
			t.Errorf("got the conflicts %+v", conflicts)
		}
		d.shows("parts", "same", "priority", 1)
		d.shows("parts", "renamed", "priority", 1)
	})
}
