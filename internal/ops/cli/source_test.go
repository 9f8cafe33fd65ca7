package cli

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAFlagOfNamesKeepsItsQuotes(t *testing.T) {
	flags := newSourceCommand().Commands()[0].Flags()
	must.Do(t, flags.Parse([]string{"--table", `"WorkOrder"=jobs,public."a,b"=visits`, "--table", "part=jobs.parts"}))
	if got, want := *flags.Lookup("table").Value.(*sqlNames), []string{`"WorkOrder"=jobs`, `public."a,b"=visits`, "part=jobs.parts"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
