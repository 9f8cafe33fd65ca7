package cli_test

import (
	"strings"
	"testing"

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
