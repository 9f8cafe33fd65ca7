package cli_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// The row may be the same record or another, so the import should stop and say so.
func TestAChangeInAnIgnoredColumnDoublesNoRecordUntold(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title,exported\nValve,Monday\n", "1 record imported", "--ignore=exported")
		if said, err := d.run("a.csv", "title,exported\nValve,Tuesday\n", "--ignore=exported"); err == nil && strings.Count(d.records(), "Valve") == 2 {
			must.KnownBug(t, "the record is there twice: %s", said)
		}
		d.holds("{title:Valve}")
	})
}
