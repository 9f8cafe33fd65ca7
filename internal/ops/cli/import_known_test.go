package cli_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A space lists no id of a record that has moved away or been erased, so the import does not see that the row has a twin.
func TestAChangeInAnIgnoredColumnBringsBackNoMovedRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title,exported\nValve,Monday\n", "1 record imported", "--ignore=exported")
		d.moved(d.idOf("Valve"))
		if said, err := d.run("a.csv", "title,exported\nValve,Tuesday\n", "--ignore=exported"); err == nil && strings.Contains(d.records(), "Valve") {
			must.KnownBug(t, "the record is in both spaces: %s", said)
		}
		d.holds("")
	})
}

// A hidden record is known only by its history, which lacks what formulas give it.
func TestTheSameFileSucceedsOnceAFilterHidesARecordWithAFormula(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.alike, type: int, join: {group: parts.title == title}, from: size(group.id)}, {filter: parts, where: active != false}")
		d.succeed("a.csv", "id,title\n1,Valve\n2,Valve\n", "2 records imported", "--version=2")
		const file = "id,alike,active\n1,2,false\n"
		d.succeed("a.csv", file, "1 updated", "--upsert", "--version=2")
		if said, err := d.run("a.csv", file, "--upsert", "--version=2"); strings.Contains(said, "parts does not show") {
			must.KnownBug(t, "the row is called bad: %s", said)
		} else if err != nil {
			t.Error(said)
		}
	})
}
