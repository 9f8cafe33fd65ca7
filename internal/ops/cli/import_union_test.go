package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// withUnion returns the desk of a union, in whose space an older repair and a survey both have the id 1. A repair has the id 2.
func (d importDesk) withUnion() importDesk {
	const fields = "{title: string, tags: {type: list, of: string}, visits: {type: list, of: {name: string, note: string}}}"
	d.publish(2, "{create: repairs, fields: "+fields+"}, {create: surveys, fields: "+fields+"}")
	d.publish(3, "{union: [repairs, surveys], into: jobs, by: kind}")
	d.succeed("a.csv", "id,title\n1,Repair\n2,Repair\n", "2 records imported", "--version=2", "--collection=repairs")
	d.succeed("a.csv", "id,title\n1,Survey\n", "1 record imported", "--version=2", "--collection=surveys")
	d.collection = "jobs"
	return d
}

// upsertsUnion imports some rows, which change so many records, and then none.
func (d importDesk) upsertsUnion(updated int, rows ...string) {
	d.Helper()
	file := strings.Join(rows, "\n")
	d.succeed("a.ndjson", file, fmt.Sprint(updated, " updated"), "--upsert", "--version=3")
	before := d.cursor()
	if d.succeed("a.ndjson", file, fmt.Sprint(len(rows), " already there"), "--upsert", "--version=3"); d.cursor().Position != before.Position {
		d.Errorf("%s wrote again", file)
	}
}

func (d importDesk) refusesUnion(row, want string) {
	d.Helper()
	before := d.cursor()
	if said, err := d.run("a.ndjson", row, "--upsert", "--version=3"); err == nil || !strings.Contains(said, want) || d.cursor().Position != before.Position {
		d.Errorf("%s: want %q and no edit, got %v: %s", row, want, err, said)
	}
}

func (d importDesk) movesSource(collection, id, to string) importDesk {
	must.Get(d.client.Move(d.Context(), d.space, collection, id, 2, to))
	d.space = to
	return d
}

func TestAUnionsRowFollowsItsOwnRecordToAnotherSpace(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d = d.withUnion()
		next := d.movesSource("repairs", "2", "north:next")
		d.upsertsUnion(1, `{"id":"2","title":"Moved"}`)
		next.shows("repairs", "2", "title", "Moved")

		t.Log("the survey keeps its plain id there, and the repair loses its own")
		d.movesSource("surveys", "1", next.space)
		d.refusesUnion(`{"id":"1","title":"Which?"}`, `as in "1@surveys"`)
		d.movesSource("repairs", "1", next.space)
		d.upsertsUnion(2, `{"id":"1","kind":"repairs","title":"Leak"}`, `{"id":"1@surveys","title":"Depth"}`)
		next.shows("repairs", "1", "title", "Leak")
		next.shows("surveys", "1", "title", "Depth")

		t.Log("the repair goes on alone, and is deleted")
		last := next.movesSource("repairs", "1", "north:last")
		d.upsertsUnion(1, `{"id":"1","kind":"repairs","title":"Burst"}`, `{"id":"1@surveys","title":"Depth"}`)
		last.shows("repairs", "1", "title", "Burst")
		next.shows("surveys", "1", "title", "Depth")
		last.writeAs("ana", 2, lens.NamedOp{Op: "delete", Collection: "repairs", ID: "1"})
		d.succeed("a.ndjson", `{"id":"1","kind":"repairs","title":"Burst"}`, "1 already there", "--upsert", "--version=3")
		d.refusesUnion(`{"id":"1","kind":"repairs","title":"Late"}`, "somebody has deleted")
	})
}

func TestAUnionsRowChangesTheListsOfItsOwnRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d = d.withUnion()
		records := map[string][2]string{"1": {"repairs", "1"}, "2": {"repairs", "2"}, "1@surveys": {"surveys", "1"}}
		night := func(tags, visits string) {
			t.Helper()
			var rows []string
			for id := range records {
				rows = append(rows, fmt.Sprintf(`{"id":%q,"tags":[%s],"visits":[%s]}`, id, tags, strings.ReplaceAll(visits, "#", id)))
			}
			d.upsertsUnion(len(rows), rows...)
		}
		has := func(want string) {
			t.Helper()
			for id, at := range records {
				record, _, err := d.client.Record(d.Context(), d.space, at[0], at[1], 2)
				must.Do(t, err)
				got := fmt.Sprint(record["tags"])
				for _, visit := range record["visits"].([]any) {
					got += fmt.Sprint(" ", visit.(map[string]any)["name"], ":", visit.(map[string]any)["note"])
				}
				if got != strings.ReplaceAll(want, "#", id) {
					t.Errorf("%s has %s, want %s", id, got, want)
				}
			}
		}
		night(`"a","b"`, `{"id":"v#","name":"Ana #"},{"name":"Bo"}`)
		has("[a b] Ana #:<nil> Bo:<nil>")
		for id, at := range records {
			d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: at[0] + ".visits", ID: "v" + id, Set: map[string]any{"note": "Seen"}})
			d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: at[0] + ".tags", ID: "t" + id, Parent: at[1], Set: map[string]any{"value": "hers"}})
		}
		night(`"c","b"`, `{"id":"v#","name":"Anna #"},{"name":"Bo"},{"id":"w#","name":"Cy"}`)
		has("[c b hers] Anna #:Seen Bo:<nil> Cy:<nil>")
		night(`"c"`, `{"id":"v#","name":"Anna #"}`)
		has("[c hers] Anna #:Seen")
		if conflicts := must.Get(d.client.Conflicts(d.Context(), d.space, 3, 0)).Conflicts; len(conflicts) > 0 {
			t.Errorf("got the conflicts %+v", conflicts)
		}
	})
}
