package array_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestKnownHistoriesOfArraysHaveNoNeedlessConflict(t *testing.T) {
	for _, seed := range []uint64{7200308} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var symptom error
			if broken := play(t, seed, withSteps, map[string]int{}); broken != nil {
				symptom = fmt.Errorf("%v", broken)
			}
			if symptom != nil && !strings.Contains(symptom.Error(), "a conflict is needless") {
				t.Fatal(symptom)
			}
			must.KnownBug(t, symptom)
		})
	}
}
