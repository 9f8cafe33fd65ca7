package main

import (
	"os"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func TestTheStoryPlaysAndClearsUp(t *testing.T) {
	binary, scratch := localtest.Binary(t), t.TempDir()
	t.Setenv("TMPDIR", scratch)
	var out strings.Builder
	if err := run(t.Context(), binary, "../../../examples/fernhollow", &narrator{out: &out}); err != nil {
		t.Fatalf("%v, after:\n%s", err, &out)
	}
	for _, want := range []string{"kill -9", "conflict", "depth_cm 150", "dev --nodes 3"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the story does not mention %q:\n%s", want, &out)
		}
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("the demo left %v behind (%v)", left, err)
	}
}

func TestAFailedCheckEndsTheStory(t *testing.T) {
	err := new(stage).perform(func(s *stage) {
		s.check("depth_cm", "15", "150")
		t.Error("the story went on")
	})
	if err == nil || err.Error() != "depth_cm: got 15, want 150" {
		t.Errorf("got %v, want the failed check", err)
	}
}
