package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestASecondImportFailsOnlyIfItsRowsHaveChanged(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const row = `{"id":"k","title":"K","price":"1.50","stock":"","site":{"city":"York"},"steps":[{"id":"1","label":"cut"}]}`
		d.succeed("a.ndjson", row, "1 record imported")
		d.edit(lens.NamedOp{Op: "update", ID: "k", Set: map[string]any{"price": "2", "site.city": "Hull", "stock": 6}})
		d.edit(lens.NamedOp{Op: "create", ID: "theirs", Set: map[string]any{"title": "From an app"}})
		steps := d
		steps.collection = "kits.steps"
		steps.edit(lens.NamedOp{Op: "update", ID: "1", Set: map[string]any{"label": "saw"}})
		edited := d.records()
		fails := func(file string, flags ...string) {
			if said, err := d.run("a.ndjson", file, flags...); err == nil || !strings.Contains(said, "values that are not stored") {
				d.Errorf("%s gave %v: %s", file, err, said)
			}
		}

		d.succeed("a.ndjson", row, "1 already there")
		d.succeed("a.ndjson", strings.Replace(row, "York", "Hull", 1), "1 already there")
		for from, to := range map[string]string{`"K"`: `"L"`, "1.50": "1.75", "York": "Leeds", `""`: "9", "cut": "weld", `"k"`: `"theirs"`} {
			changed := strings.Replace(row, from, to, 1)
			fails(changed)
			fails(changed, "--dry-run")
			d.succeed("a.ndjson", changed, "1 row not written", "--keep-existing")
		}
		if d.records() != edited {
			d.Errorf("the records became %s", d.records())
		}
		d.succeed("a.ndjson", `{"id":"k","price":"3"}`, "1 updated", "--upsert")
		fails(row) // its price is no longer the last that was imported
	})
}

func TestAnUpsertWritesNoItemThatIsUnchanged(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const row = `{"id":"k","title":"K","steps":[{"id":"1","label":"cut"},{"id":"2","label":"glue"}]}`
		d.succeed("a.ndjson", row, "1 record imported")
		d.succeed("a.ndjson", strings.Replace(row, "glue", "weld", 1), "1 updated", "--upsert")
		d.succeed("a.ndjson", strings.Replace(row, "]", `,{"id":"3","label":"paint"}]`, 1), "1 updated", "--upsert")
		page, err := d.client.History(d.Context(), d.space, "kits.steps", "1", 1, 0)
		if err != nil || len(page.History) != 1 {
			d.Errorf("the unchanged item has %d events: %v", len(page.History), err)
		}
	})
}

func TestAnImportFailsOnARecordThatARevertHasDeleted(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.succeed("a.csv", "id,title\nk,Wrong\n", "1 record imported")
		d.revert("k")
		for _, flags := range [][]string{nil, {"--upsert"}} {
			if said, err := d.run("a.csv", "id,title\nk,Right\n", flags...); err == nil || !strings.Contains(said, "a revert has deleted") {
				d.Errorf("%v gave %v: %s", flags, err, said)
			}
		}
	})
}

// revert deletes a record as a revert does.
func (d importDesk) revert(id string) {
	revert := model.Selection{Who: 1, Since: 1, Until: 2}
	deletion := model.Edit{Seq: 1, Ops: []lens.NamedOp{{Op: "delete", Collection: d.collection, ID: id}}}
	must.Get(d.client.Submit(d.Context(), d.space, model.Edits{Version: 1, Writer: revert.Writer() + "+run", Edits: []model.Edit{deletion}}))
}

// holds checks all the records of the desk's collection.
func (d importDesk) holds(want string) {
	d.Helper()
	if got := d.records(); got != want {
		d.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAnUpsertMovesAnItemThatChangesRows(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		steps := d
		steps.collection = "kits.steps"
		row := func(id, steps string) string { return `{"id":"` + id + `","title":"K","steps":[` + steps + "]}\n" }
		isIn := func(id string) {
			d.Helper()
			record, _, err := d.client.Record(d.Context(), d.space, "kits", id, 1)
			if got := fmt.Sprint(record["steps"]); got != "[map[done:true id:1 label:cut]]" || strings.Count(d.records(), "cut") != 1 {
				d.Errorf("%s has %s (%v), and all are %s", id, got, err, d.records())
			}
		}
		const cut = `{"id":"1","label":"cut"}`
		d.succeed("a.ndjson", row("a", cut)+row("b", ""), "2 records imported")
		steps.edit(lens.NamedOp{Op: "update", ID: "1", Set: map[string]any{"done": true}})
		for _, says := range []string{"2 updated", "2 already there"} {
			d.succeed("a.ndjson", row("a", "")+row("b", cut), says, "--upsert")
			isIn("b")
		}
		d.succeed("a.ndjson", row("a", cut)+row("b", ""), "0 bad", "--upsert", "--dry-run")
		isIn("b")
		d.succeed("a.ndjson", row("a", cut)+row("b", ""), "2 updated", "--upsert")
		isIn("a")
		// No row gives the item up, or the row that would take it is bad.
		for _, file := range []string{row("b", cut), row("a", "") + row("new", cut)} {
			if said, err := d.run("a.ndjson", file, "--upsert"); err == nil {
				d.Errorf("%s gave %s", file, said)
			}
			isIn("a")
		}
	})
}

func TestAnEmptyCellLeavesAFieldToItsFormula(t *testing.T) {
	atDesk(t, func(d importDesk) {
		must.Get(d.client.Publish(d.Context(), model.File{Name: "002.yaml", Source: "version: 2\nsteps: [{add: parts.label, type: string, from: title.upperAscii()}]"}))
		for _, c := range [][4]string{
			{"", "--upsert", "1 record imported", "VALVE"}, {"", "--upsert=false", "1 already there", "VALVE"}, {"", "--upsert", "1 already there", "VALVE"},
			{"Own", "--upsert", "1 updated", "Own"}, {"", "--upsert", "1 updated", "<nil>"}, {"", "--upsert", "1 already there", "<nil>"},
		} {
			d.succeed("a.csv", "id,title,label\n1,valve,"+c[0], c[2], "--version=2", c[1])
			if record, _, err := d.client.Record(d.Context(), d.space, "parts", "1", 2); fmt.Sprint(record["label"]) != c[3] {
				d.Errorf("%q gave %v: %v", c, record, err)
			}
		}
		d.succeed("a.csv", "id,label\n1,Typed", "1 updated", "--version=2", "--upsert")
		must.Get(d.client.Publish(d.Context(), model.File{Name: "003.yaml", Source: "version: 3\nsteps: [{rename: parts.label, to: caption}]"}))
		d.succeed("a.csv", "id,caption\n1,", "1 updated", "--version=3", "--upsert")
	})
}

func TestAnUpsertRemovesAKeyInsideAnItem(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "depots"
		const row = `{"id":"d","shelves":[{"name":"s","stock":{"leeds":1,"york":2}}],"visits":[{"id":"v","permits":{"leeds":1,"york":2}}]}`
		d.succeed("a.ndjson", row, "1 record imported")
		d.succeed("a.ndjson", strings.ReplaceAll(row, `,"york":2`, ""), "1 updated", "--upsert")
		d.holds("{shelves:[{name:s,stock:{leeds:1}}],visits:[{id:v,permits:{leeds:1}}]}")
	})
}

func TestRowsThatDifferInAnIgnoredColumnAreTwoRecords(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "ticket,title\n1001,Filter\n", "1 record imported", "--ignore=ticket")
		d.succeed("a.csv", "ticket,title\n1002,Filter\n1001,Filter\n", "1 record imported, 1 already there", "--ignore=ticket")
		d.refuse("a.csv", "ticket,title\n1003,Filter\n", "--twins new", "--ignore=ticket")
		d.succeed("a.csv", "ticket,title\n1003,Filter\n", "1 record imported", "--ignore=ticket", "--twins=new")
		d.succeed("a.csv", "ticket,title\n1003,Filter\n", "1 already there", "--ignore=ticket")
	})
}

func TestAChangeInAnIgnoredColumnDoublesNoRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		file := func(day string) string {
			return strings.ReplaceAll("title,exported\nValve,*\nPump,*\nMeter,*\nTap,*\n", "*", day)
		}
		// Release 0.2 began no id with what twins share.
		old := fmt.Sprintf("%x", xxh3.Hash128Seed([]byte(`["exported","monday"]["title","Tap"]`), 1).Bytes())
		d.edit(lens.NamedOp{Op: "create", ID: old, Set: map[string]any{"title": "Tap"}})
		d.succeed("a.csv", file("Monday"), "3 records imported, 1 already there", "--ignore=exported")
		d.edit(lens.NamedOp{Op: "update", ID: d.idOf("Pump"), Set: map[string]any{"title": "Mended"}})
		d.edit(lens.NamedOp{Op: "delete", ID: d.idOf("Meter")})
		d.refuse("a.csv", file("Tuesday"), "0 already there, 4 bad", "--ignore=exported")
		d.succeed("a.csv", file("Tuesday")+"Valve,Tuesday\n", "1 record imported, 4 already there", "--ignore=exported", "--twins=same")
		d.succeed("a.csv", file("Friday")+"Valve,Friday\n", "5 already there", "--ignore=exported", "--twins=same")
		d.holds("{title:Mended} {title:Tap} {title:Valve} {title:Valve}")
	})
}

func TestNoChoiceAboutTwinsDoublesAnUnchangedFile(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const file = "title,exported\nValve,Monday\n"
		d.succeed("a.csv", file, "1 record imported", "--ignore=exported", "--twins=same")
		d.succeed("a.csv", file, "1 already there", "--ignore=exported")
		d.refuse("a.csv", file, "was imported with --twins same", "--ignore=exported", "--twins=new")
		d.moved(d.idOf("Valve"))
		d.succeed("a.csv", "title,exported\nValve,Friday\n", "1 already there", "--ignore=exported", "--twins=same")
	})
}

// idOf returns the id of the record with a title.
func (d importDesk) idOf(title string) string {
	all := must.Get(d.client.AllRecords(d.Context(), d.space, d.collection, 1))
	return all[slices.IndexFunc(all, func(record model.Document) bool { return record["title"] == title })]["id"].(string)
}

func TestATimeMeansTheSameHoweverItIsSpelled(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "id,due_date\n1,2027-07-28T00:00:00.000Z\n2,2027-07-28T00:00:00+00:00\n", "2 records imported")
		d.holds("{due_date:2027-07-28} {due_date:2027-07-28}")
		d.collection = "rounds"
		d.succeed("a.ndjson", `{"stops":[{"at":"2027-07-28T09:30:00Z"}]}`, "1 record imported")
		d.succeed("a.ndjson", `{"stops":[{"at":"2027-07-28T09:30:00.000Z"}]}`, "1 already there")

		// Release 0.2 made an id of an item's time as it was written.
		id := fmt.Sprintf("%x", xxh3.Hash128Seed([]byte(`["stops",[{"at":"2027-01-01T09:30:00.000Z"}]]`), 1).Bytes())
		d.edit(lens.NamedOp{Op: "create", ID: id})
		d.succeed("a.ndjson", `{"stops":[{"at":"2027-01-01T09:30:00.000Z"}]}`, "1 already there")
	})
}

func TestAnUpsertThatDropsAnItemKeepsWhatIsWrittenWhileItRuns(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.succeed("a.ndjson", `{"id":"a","title":"A","steps":[{"id":"1"}]}`+"\n"+`{"id":"b","title":"B"}`, "2 records imported")
		meanwhile := sync.OnceFunc(func() { d.edit(lens.NamedOp{Op: "update", ID: "a", Set: map[string]any{"title": "Leak"}}) })
		proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(d.client.URLs[0])))
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/edits") {
				meanwhile()
			}
			proxy.ServeHTTP(w, r)
		}))
		defer front.Close()
		behind := d
		behind.client = admin.New(front.URL, "")
		behind.succeed("a.ndjson", `{"id":"a","title":"A","steps":[]}`+"\n"+`{"id":"b","title":"C"}`, "2 updated", "--upsert")
		if !strings.Contains(d.records(), "steps:[],stock:5,title:Leak") {
			d.Errorf("got %s", d.records())
		}
	})
}

func TestARowThatIsRefusedTakesNoItem(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.succeed("a.ndjson", `{"id":"a","title":"A","steps":[{"id":"1"}]}`+"\n"+`{"id":"b","title":"B"}`, "2 records imported")
		must.Get(d.client.PublishRules(d.Context(), model.File{Name: "rules.yaml", Source: "version: 1\nrules: [{name: stock, collection: kits, valid: stock >= 0}]"}))
		before := d.records()
		if said, err := d.run("a.ndjson", `{"id":"a","steps":[]}`+"\n"+`{"id":"b","stock":-1,"steps":[{"id":"1"}]}`, "--upsert"); err == nil {
			d.Errorf("it said %s", said)
		}
		d.holds(before)
	})
}

func TestAChangeInAnIgnoredColumnBringsBackNoMovedOrErasedRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title,exported\nValve,Monday\nPump,Monday\n", "2 records imported", "--ignore=exported")
		must.Get(d.client.EraseRecord(d.Context(), d.space, "parts", d.idOf("Pump"), 1, model.Erase{}))
		d.moved(d.idOf("Valve"))
		const file = "title,exported\nValve,Tuesday\nPump,Tuesday\n"
		d.refuse("a.csv", file, "only an ignored column tells it", "--ignore=exported")
		d.succeed("a.csv", file, "2 already there", "--ignore=exported", "--twins=same")
		d.holds("")
		d.succeed("a.csv", file, "2 records imported", "--ignore=exported", "--twins=new")
	})
}
