package cli_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestASecondImportFailsOnlyIfItsRowsHaveChanged(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const row = `{"id":"k","title":"K","price":"1.50","stock":null,"site":{"city":"York"},"steps":[{"id":"1","label":"cut"}]}`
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
		for from, to := range map[string]string{`"K"`: `"L"`, "1.50": "1.75", "York": "Leeds", "null": "9", "cut": "weld", `"k"`: `"theirs"`} {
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
		revert := model.Selection{Who: 1, Since: 1, Until: 2}
		deletion := model.Edit{Seq: 1, Ops: []lens.NamedOp{{Op: "delete", Collection: "kits", ID: "k"}}}
		must.Get(d.client.Submit(d.Context(), d.space, model.Edits{Version: 1, Writer: revert.Writer() + "+run", Edits: []model.Edit{deletion}}))
		for _, flags := range [][]string{nil, {"--upsert"}} {
			if said, err := d.run("a.csv", "id,title\nk,Right\n", flags...); err == nil || !strings.Contains(said, "a revert has deleted") {
				d.Errorf("%v gave %v: %s", flags, err, said)
			}
		}
	})
}
