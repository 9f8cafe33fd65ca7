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
