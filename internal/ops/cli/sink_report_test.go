package cli

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/sink"
)

func TestASinkNamesItsSchemaOnlyOnceTheClusterAnswers(t *testing.T) {
	var out strings.Builder
	report := sinkReport{bar: progressBar{out: &out}, version: 5}
	report.started("v5")
	if out.Len() > 0 {
		t.Errorf("before any answer it says %q", out.String())
	}
	report.progress(sink.Progress{})
	report.progress(sink.Progress{})
	if count := strings.Count(out.String(), "writing version 5 to the schema v5"); count != 1 {
		t.Errorf("it names the schema %d times: %q", count, out.String())
	}
}
