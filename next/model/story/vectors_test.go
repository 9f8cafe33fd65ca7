package story_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/next/model/story"
	"github.com/shapeshift-sync/shapeshift/next/model/story/storytest"
)

const leastVectors = 800

func TestVectors(t *testing.T) {
	scripts, err := storytest.Vectors("../../..")
	if err != nil || len(scripts) < leastVectors {
		t.Fatalf("loaded %d vectors: %v", len(scripts), err)
	}
	failing, _ := os.ReadFile("testdata/failing.txt") // stories about items, until arrays are resolved item by item
	for _, script := range scripts {
		t.Run(script.Name, func(t *testing.T) {
			err := new(story.Player).Play(script)
			if isListed := slices.Contains(strings.Split(string(failing), "\n"), t.Name()); err != nil && !isListed {
				t.Error(err)
			} else if err != nil {
				t.Skipf("expected to fail: %v", err)
			}
		})
	}
}
