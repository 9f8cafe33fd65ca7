package cli_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests follow the base of a row through what an operator does, and into collections that are made from others.

func (d importDesk) command(args ...string) {
	d.Helper()
	if said, err := exec.Command(d.binary, append(args, "--url", d.client.URLs[0])...).CombinedOutput(); err != nil {
		d.Fatalf("%v: %v: %s", args, err, said)
	}
}

// shows checks a field of a record at version 2.
func (d importDesk) shows(collection, id, field string, want any) {
	d.Helper()
	if record, _, err := d.client.Record(d.Context(), d.space, collection, id, 2); fmt.Sprint(record[field]) != fmt.Sprint(want) || err != nil {
		d.Errorf("%s is not %v in %v: %v", field, want, record, err)
	}
}

func TestABaseComesThroughARestore(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,title,status\nj,Valve,open\n", 0)
		d.work(1, "j", map[string]any{"status": "done"})
		backup := filepath.Join(d.TempDir(), "backup")
		d.command("backup", backup)
		const later = "id,title,status\nj,Pump,open\n"
		d.upsert(later, 0)

		d.client = &admin.Client{URLs: localtest.Start(t, local.Config{Shards: 1}).URLs(), Patience: patience}
		d.command("restore", backup)
		d.upsert(later, 0)
		d.holds("{status:done,title:Pump}")
		d.upsert("id,title,status\nj,Pump,none\n", 1)
	})
}

func TestABaseComesThroughTheRepairOfAnAmendment(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const split = `{split: parts.title, into: [street, city], separator: "%s", rest: street}`
		d.publish(2, fmt.Sprintf(split, "; ")+", {add: parts.uses, type: array, of: {name: string}}")
		row := func(title string) string { return `{"id":"j","title":"` + title + `"}` }
		d.upsert(row("5 High St/Leeds"), 0)
		d.work(2, "j", map[string]any{"uses": []any{map[string]any{"name": "Bolt"}}})
		d.upsert(`{"id":"j","uses":[{"name":"Seal"}]}`, 0, "--version=2")
		d.work(1, "j", map[string]any{"title": "5 High St/Hull"})
		d.upsert(row("7 High St/Leeds"), 1)

		source := "version: 2\nsteps: [" + fmt.Sprintf(split, "/") + ", {add: parts.uses, type: array, of: {name: string}}]"
		must.Get(d.client.Amend(d.Context(), model.File{Name: "002.yaml", Source: source}))
		d.work(2, "j", map[string]any{"city": "York"})
		d.upsert(`{"id":"j","street":"7 High St","city":"Leeds","uses":[{"name":"Seal"}]}`, 0, "--version=2")
		d.upsert(row("9 High St/Leeds"), 0)
		d.holds("{title:9 High St/York}")
		d.shows("parts", "j", "uses", "[map[name:Seal] map[name:Bolt]]")
	})
}

func TestAnUpsertLeavesWorkInACollectionThatIsMadeFromOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ steps, collection, columns, cells string }{
		"a union":     {"{create: spares, fields: {notes: string, litres: int}}, {create: tools, fields: {notes: string, litres: int}}", "goods", "id,kind", "j,tools"},
		"an entity":   {"{extract: parts, key: [title], into: models, reference: model}, {add: models.notes, type: string}, {add: models.litres, type: int}", "models", "id,title", "j,j"},
		"a filter":    {"{filter: parts, where: 'active == true'}", "parts", "id,active", "j,true"},
		"a partition": {"{partition: parts, into: spares, where: 'active == true'}", "spares", "id,active", "j,true"},
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d importDesk) {
				if d.collection = c.collection; name == "a union" {
					c.steps += ", {union: [spares, tools], into: goods, by: kind}"
				}
				d.publish(2, c.steps)
				night := func(notes string, litres, conflicts int) {
					d.Helper()
					d.upsert(fmt.Sprintf("%s,notes,litres\n%s,%s,%d\n", c.columns, c.cells, notes, litres), conflicts, "--version=2")
				}
				night("first", 1, 0)
				d.work(2, "j", map[string]any{"notes": "hers"})
				night("first", 2, 0)
				d.shows(c.collection, "j", "notes", "hers")
				d.shows(c.collection, "j", "litres", 2)
				night("hers", 2, 0)
				d.work(2, "j", map[string]any{"notes": "newer"})
				night("hers", 2, 0)
				night("third", 2, 1)
				d.shows(c.collection, "j", "notes", "third")

				d.writeAs("ana", 2, lens.NamedOp{Op: "delete", Collection: c.collection, ID: "j"})
				night("third", 2, 0)
				d.shows(c.collection, "j", "notes", nil)
				changed := fmt.Sprintf("%s,notes\n%s,fourth\n", c.columns, c.cells)
				if said, err := d.run("a.csv", changed, "--upsert", "--version=2"); err == nil || !strings.Contains(said, "somebody has deleted") {
					d.Errorf("a change to a deleted record gave %v: %s", err, said)
				}
			})
		})
	}
}

func TestAnUpsertLeavesARecordThatSomebodyHasTakenOutOfItsFilter(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{filter: parts, where: 'active == true'}")
		d.upsert("id,active,title\nj,true,Valve\n", 0, "--version=2")
		d.work(1, "j", map[string]any{"active": false})
		d.upsert("id,active,title\nj,true,Valve\n", 0, "--version=2")
		d.refuse("a.csv", "id,active,title\nj,true,Pump\n", "somebody has deleted or hidden", "--upsert", "--version=2")
		d.holds("{active:false,title:Valve}")
	})
}
