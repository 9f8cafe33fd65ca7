package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests are of what a row's base and its record do not show: erased items, and values of other versions.

func TestAnErasedItemIsNotMadeAgainWhereverItsRecordGoes(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		file := kitRows("A", `{"label":"Mrs Smith"}`, "")
		d.upsert(file, 0)
		d.erase("kits.steps", must.Get(d.client.AllRecords(d.Context(), d.space, "kits.steps", 1))[0]["id"].(string))
		id := must.Get(d.client.AllRecords(d.Context(), d.space, "kits", 1))[0]["id"].(string)
		last := d.moved(id).moved(id)
		before := last.records()
		d.refuse("a.ndjson", file, "has been erased", "--upsert")
		last.refuse("a.ndjson", file, "has been erased", "--upsert")
		last.holds(before)
	})
}

// Release 0.4 gave such an item an id with no mark, as the first file does here.
func TestAnErasedItemIsNotMadeAgainWhateverItsIDWas(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.upsert(kitRows("A", `{"id":"plain","label":"Mrs Smith"}`, ""), 0)
		file := kitRows("A", `{"label":"Mrs Smith"}`, "")
		d.upsert(file, 0)
		d.erase("kits.steps", "plain")
		d.refuse("a.ndjson", file, "has been erased", "--upsert")
	})
}

func TestAnErasedEntryOfAPlainListIsNotMadeAgain(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.phones, type: list, of: string}")
		rows := func(first, second string) string {
			return `{"id":"a","phones":[` + first + "]}\n" + `{"id":"b","phones":[` + second + "]}\n"
		}
		erase := func(parent, phone string) {
			for _, entry := range must.Get(d.client.AllRecords(d.Context(), d.space, "parts.phones", 2)) {
				if entry["value"] == phone {
					d.command("erase", "record", d.space, "parts.phones", entry["id"].(string), "--version=2")
					return
				}
			}
			t.Fatalf("%s has no %s", parent, phone)
		}
		d.upsert(rows(`"1","2"`, `"3"`), 0, "--version=2")
		d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: "parts.phones", ID: "hers", Parent: "b", Set: map[string]any{"value": "4"}})
		erase("a", "1")
		erase("b", "4")
		d.refuse("a.ndjson", rows(`"1","2"`, `"3"`), "1 bad", "--upsert", "--version=2")
		d.upsert(rows(`"2"`, `"3","5"`), 0, "--version=2")
		d.shows("parts", "a", "phones", []any{2})
		d.shows("parts", "b", "phones", []any{3, 5})
	})
}

func TestARowAtAnOlderVersionConflictsWithAValueThatItCannotTellFromItsBase(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{enum: parts.status, values: {open: [open], escalated: [open], done: [done], none: [none], à voir: [à voir]}}")
		d.upsert("id,status\nchanged,escalated\nunchanged,escalated\nnoted,escalated\n", 0, "--version=2")
		d.work(2, "changed", map[string]any{"status": "open"})
		d.work(2, "unchanged", map[string]any{"status": "open"})
		d.work(2, "noted", map[string]any{"notes": "Seen"})
		d.upsert("id,status\nchanged,done\nunchanged,open\nnoted,done\n", 1)
		for id, status := range map[string]string{"changed": "done", "unchanged": "open", "noted": "done"} {
			d.shows("parts", id, "status", status)
		}
	})
}

func TestACellThatEqualsTheDefaultIsAChangeInAUnionOnlyIfItIsNew(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const fields = "{title: string, priority: {type: int, default: 3}}"
		d.publish(2, "{create: repairs, fields: "+fields+"}, {create: surveys, fields: "+fields+"}, {union: [repairs, surveys], into: jobs, by: kind}")
		d.collection = "jobs"
		for id, kind := range map[string]string{"new": "repairs", "known": "surveys"} {
			d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: map[string]any{"kind": kind, "title": "Leak"}})
		}
		d.upsert("id,kind,title\nnew,repairs,Leak\nknown,surveys,Leak\nimported,repairs,Leak\n", 0, "--version=2")
		d.upsert("id,kind,priority\nknown,surveys,3\nimported,repairs,3\nborn,surveys,3\n", 0, "--version=2")
		for _, id := range []string{"new", "known", "imported", "born"} {
			d.work(2, id, map[string]any{"priority": 1})
		}
		d.upsert("id,priority\nnew,3\nknown,3\nimported,3\nborn,3\n", 1, "--version=2")
		for id, priority := range map[string]int{"new": 3, "known": 1, "imported": 1, "born": 1} {
			d.shows("jobs", id, "priority", priority)
		}
	})
}

// counting returns a desk that counts its requests whose paths have an end.
func (d importDesk) counting(end string) (importDesk, *atomic.Int32) {
	var count atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(d.client.URLs[0])))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, end) {
			count.Add(1)
		}
		proxy.ServeHTTP(w, r)
	}))
	d.Cleanup(front.Close)
	d.client = admin.New(front.URL, "")
	return d, &count
}

func TestNewRowsWithNoIDsFindTheirTwinsWithoutReadingTheCollection(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title,notes\nTap,Old\nPump,Old\n", "2 records imported")
		d.work(1, d.idOf("Tap"), map[string]any{"notes": "Mended"})
		counted, pages := d.counting("/records/parts")
		counted.succeed("a.csv", "title,notes\nHose,New\n", "1 record imported")
		counted.succeed("a.csv", "name,notes\nTap,Old\n", "1 already there", "--map=name=title", "--twins=same")
		if count := pages.Load(); count > 0 {
			t.Errorf("%d pages were read", count)
		}

		t.Log("an earlier release's id has no mark")
		d.writeAs(earlierRun, 1, lens.NamedOp{Op: "create", Collection: "parts", ID: strings.Repeat("a", 32), Set: map[string]any{"title": "Valve"}})
		d.refuse("a.csv", "name\nValve\n", "a heading or a field has changed", "--map=name=title")
	})
}

// Each history is a scan of its space.
func TestAnUpsertThatAddsItemsReadsNoHistory(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		rows := func(steps string) (all string) {
			for _, id := range []string{"a", "b", "c"} {
				all += `{"id":"` + id + `","title":"A","steps":[` + steps + "]}\n"
			}
			return all
		}
		d.upsert(rows(""), 0)
		d, histories := d.counting("/history")
		d.succeed("a.ndjson", rows(`{"label":"Drain"}`), "3 updated", "--upsert")
		if count := histories.Load(); count > 0 {
			t.Errorf("%d histories were read", count)
		}
	})
}

func TestAnErasedEntryIsNotMadeAgainInAUnionAfterAMove(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const fields = "{phones: {type: list, of: string}}"
		d.publish(2, "{create: repairs, fields: "+fields+"}, {create: surveys, fields: "+fields+"}")
		d.publish(3, "{union: [repairs, surveys], into: jobs, by: kind}")
		const file = `{"id":"j","kind":"repairs","phones":["1"]}` + "\n"
		d.collection = "jobs"
		d.succeed("a.ndjson", file, "1 record imported", "--upsert", "--version=3")
		entry := must.Get(d.client.AllRecords(d.Context(), d.space, "repairs.phones", 2))[0]["id"].(string)
		d.command("erase", "record", d.space, "repairs.phones", entry, "--version=2")
		must.Get(admin.Post[any](d.Context(), d.client, "/v1/spaces/"+d.space+"/records/repairs/j/move?version=2", map[string]string{"to": "north:b"}))
		d.space = "north:b"
		if said, err := d.run("a.ndjson", file, "--upsert", "--version=3"); err == nil || !strings.Contains(said, "has been erased") {
			t.Errorf("got %v: %s", err, said)
		}
	})
}

func TestACellThatEqualsTheDefaultIsKnownFromTheFirstUpsertOfSomebodyElsesRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.priority, type: int, default: 3}")
		for _, id := range []string{"same", "renamed"} {
			d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: "parts", ID: id, Set: map[string]any{"title": "Leak"}})
		}
		const file = "id,title,priority\nsame,Leak,3\nrenamed,Burst,3\n"
		d.upsert(file, 1, "--version=2")
		for _, id := range []string{"same", "renamed"} {
			d.work(2, id, map[string]any{"priority": 1})
		}
		d.succeed("a.csv", file, "2 already there", "--upsert", "--version=2")
		d.shows("parts", "same", "priority", 1)
		d.shows("parts", "renamed", "priority", 1)
	})
}
