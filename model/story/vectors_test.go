package story_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
)

const leastVectors = 800

func TestVectors(t *testing.T) {
	scripts, err := storytest.Vectors("../..")
	if err != nil || len(scripts) < leastVectors {
		t.Fatalf("loaded %d vectors: %v", len(scripts), err)
	}
	for _, script := range scripts {
		t.Run(script.Name, func(t *testing.T) {
			if err := new(story.Player).Play(script); err != nil {
				t.Error(err)
			}
		})
	}
}
