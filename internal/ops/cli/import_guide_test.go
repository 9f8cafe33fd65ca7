package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests play each row of the tables under "Importing every night", and fail if a guide has a row that they lack.

// nightlyTable returns the cells of that table in a guide, without its heading.
func nightlyTable(guide string) (rows [][]string) {
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile("../../../docs/"+guide))), "### Importing every night")
	_, table, _ := strings.Cut(section, "|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	for line := range strings.Lines(table) {
		rows = append(rows, strings.Split(strings.Trim(line, "| \n"), " | "))
	}
	return rows
}

func TestTheGuidesTableOfNightlyImportsHolds(t *testing.T) {
	outcomes := map[string]struct {
		says      string
		conflicts int
	}{
		"open":      {says: "stays in 1 record"},
		"closed":    {says: "0 updated"},
		"cancelled": {says: "1 updated", conflicts: 1},
	}
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.unused, type: int}")
		table := nightlyTable("office.md")
		if len(table) != len(outcomes) {
			t.Fatalf("the guide has the rows %q", table)
		}
		for i, cells := range table {
			tonight := strings.Trim(cells[0], "`")
			d.space = fmt.Sprint("night", i, ":a")
			file, want := "id,notes\nj,"+tonight+"\n", outcomes[tonight]
			d.upsert("id,notes\nj,open\n", 0)
			d.work(1, "j", map[string]any{"notes": "closed"})
			d.succeed("a.csv", file, want.says, "--upsert")
			d.shows("parts", "j", "notes", cells[1])
			d.hasConflicts(want.conflicts)
			for _, conflict := range must.Get(d.client.Conflicts(d.Context(), d.space, 1, 0)).Conflicts {
				if !strings.HasPrefix(conflict.Lost.Author, "ana") || !strings.Contains(string(must.Get(json.Marshal(conflict.Lost))), `"closed"`) {
					t.Errorf("the conflict does not hold her value: %+v", conflict)
				}
			}
			d.work(1, "j", map[string]any{"notes": "hers"}) // tonight's row has become the base
			d.upsert(file, 0)
			d.shows("parts", "j", "notes", "hers")
		}
	})
}

// A meeting is a row of the reference's table: a job is imported, somebody works on it, and its row comes again.
type meeting struct {
	// work is done to the job j, whose first row is firstNight. It returns the desk of the job's space.
	work func(d importDesk, asOther string) importDesk
	// kept is a part of the job after that work, which the unchanged row leaves. It is empty if the job has gone.
	kept string
	// changed is the second night's row, and gives is a part of the job after that, which opens so many conflicts.
	changed, gives string
	conflicts      int
	// Each of these is a part of the reason for which the unchanged row, or the changed one, is bad.
	unchangedIsBad, changedIsBad string
}

const (
	meetingsMigration = `{create: jobs, fields: {title: string, notes: {type: string, merge: text}, hours: {type: int, merge: sum},
		parts: {type: array, of: {name: string, size: int}}, steps: {type: list, of: {label: string, note: string}}}}`
	firstNight = `{"id":"j","title":"Leak","notes":"Ring first","hours":1,"parts":[{"name":"nut","size":1},{"name":"bolt","size":1}],
		"steps":[{"id":"1","label":"cut"},{"id":"2","label":"weld"},{"id":"3","label":"test"}]}`
)

// by returns the work of one op, which is given as JSON.
func by(op string) func(importDesk, string) importDesk {
	return func(d importDesk, _ string) importDesk {
		var named lens.NamedOp
		must.Do(d, json.Unmarshal([]byte(op), &named))
		d.writeAs("ana", 2, named)
		return d
	}
}

func erasing(collection, id string) func(importDesk, string) importDesk {
	return func(d importDesk, _ string) importDesk {
		d.command("erase", "record", d.space, collection, id, "--version=2", "--token", d.client.Token)
		return d
	}
}

var meetings = map[string]meeting{
	"Imported another value under another subject": {
		work: func(d importDesk, asOther string) importDesk {
			d.succeed("a.csv", "id,title\nj,Theirs\n", "1 updated", "--upsert", "--version=2", asOther)
			return d
		},
		kept: `"title":"Theirs"`, changed: `{"id":"j","title":"Burst"}`, gives: `"title":"Burst"`, conflicts: 1,
	},
	"Changed a text that merges": {
		work: by(`{"op":"update","collection":"jobs","id":"j","set":{"notes":"Ring first twice"}}`),
		kept: `"Ring first twice"`, changed: `{"id":"j","notes":"Always Ring first"}`, gives: `"Always Ring first twice"`,
	},
	"Changed a sum": {
		work: by(`{"op":"update","collection":"jobs","id":"j","set":{"hours":5},"base":{"hours":1}}`),
		kept: `"hours":5`, changed: `{"id":"j","hours":2}`, gives: `"hours":2`, conflicts: 1,
	},
	"Added an item to a list or an array": {
		work: by(`{"op":"create","collection":"jobs.steps","id":"hers","parent":"j","set":{"label":"dry"}}`),
		kept: `{"id":"hers"`, changed: `{"id":"j","steps":[{"id":"1","label":"cut"}]}`, gives: `"steps":[{"id":"1","label":"cut","note":null},{"id":"hers"`,
	},
	"Reordered a list or an array": {
		work: by(`{"op":"update","collection":"jobs","id":"j","set":{"parts":[{"name":"bolt","size":1},{"name":"nut","size":1}]}}`),
		kept: `"parts":[{"name":"bolt"`, changed: `{"id":"j","parts":[{"name":"nut","size":1},{"name":"bolt","size":1},{"name":"pin","size":1}]}`,
		gives: `"parts":[{"name":"bolt","size":1},{"name":"pin","size":1},{"name":"nut"`, // it follows the item that it does in the row
	},
	"Written to an item": {
		work: by(`{"op":"update","collection":"jobs.steps","id":"1","set":{"note":"Seen"}}`),
		kept: `"note":"Seen"`, changed: `{"id":"j","steps":[{"id":"1","label":"saw"},{"id":"2"},{"id":"3"}]}`, gives: `"label":"saw","note":"Seen"`,
	},
	"Removed an item from an array": {
		work: by(`{"op":"update","collection":"jobs","id":"j","set":{"parts":[{"name":"bolt","size":1}]}}`),
		kept: `"parts":[{"name":"bolt","size":1}]`, changed: `{"id":"j","parts":[{"name":"nut","size":2},{"name":"bolt","size":1}]}`, changedIsBad: "somebody has removed",
	},
	"Deleted or hidden the record or an item of a list, or moved the item": {
		work: by(`{"op":"delete","collection":"jobs","id":"j"}`), changed: `{"id":"j","title":"Burst"}`, changedIsBad: "somebody has deleted",
	},
	"Moved the record to another space": {
		work: func(d importDesk, _ string) importDesk { return d.movesSource("jobs", "j", d.space+"-next") },
		kept: `"title":"Leak"`, changed: `{"id":"j","title":"Burst"}`, gives: `"title":"Burst"`,
	},
	"Erased the record, or deleted it so long ago that it has expired": {work: erasing("jobs", "j"), changed: `{"id":"j","title":"Burst"}`},
	"Erased an item of a list": {
		work: erasing("jobs.steps", "1"), kept: `"steps":[{"id":"2"`, unchangedIsBad: "has been erased",
		changed: `{"id":"j","steps":[{"id":"2"},{"id":"3"},{"label":"cut"}]}`, changedIsBad: "has been erased",
	},
}

func TestTheReferencesTableOfNightlyImportsHolds(t *testing.T) {
	first, as := withTokens(t)
	first.publish(2, meetingsMigration)
	table := nightlyTable("reference/office.md")
	if len(table) != len(meetings) {
		t.Fatalf("the guide has the rows %q", table)
	}
	for i, cells := range table {
		t.Run(cells[0], func(t *testing.T) {
			m, isPlayed := meetings[cells[0]]
			if !isPlayed {
				t.Fatal("no test plays this row")
			}
			d := first
			d.T, d.collection, d.space = t, "jobs", fmt.Sprint("night", i, ":a")
			m.play(d, as)
		})
	}
}

func (m meeting) play(d importDesk, as func(string, ...string) string) {
	night := func(row, isBad string) {
		said, err := d.run("a.ndjson", strings.ReplaceAll(row, "\n", ""), "--upsert", "--version=2", as("erp"))
		if (err != nil) != (isBad != "") || !strings.Contains(said, isBad) {
			d.Errorf("%s gave %v: %s", row, err, said)
		}
	}
	night(firstNight, "")
	there := m.work(d, as("purchasing"))
	conflicts := func() int { return len(must.Get(d.client.Conflicts(d.Context(), there.space, 2, 0)).Conflicts) }
	before := conflicts()
	check := func(part string, opened int) {
		record, _, err := d.client.Record(d.Context(), there.space, "jobs", "j", 2)
		must.Do(d, err)
		if shown := string(must.Get(json.Marshal(record))); (record == nil) != (part == "") || !strings.Contains(shown, part) || conflicts() != before+opened {
			d.Errorf("got %s and %d conflicts, want %s and %d", shown, conflicts()-before, part, opened)
		}
	}
	night(firstNight, m.unchangedIsBad)
	check(m.kept, 0)
	if night(m.changed, m.changedIsBad); m.gives == "" {
		m.gives = m.kept
	}
	check(m.gives, m.conflicts)
}
