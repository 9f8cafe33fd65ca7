package array_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestKnownHistoriesOfArraysHaveNoNeedlessConflict(t *testing.T) {
	for _, seed := range []uint64{7200308, 7300590} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if broken := play(t, seed, map[string]int{}); broken != nil && strings.Contains(fmt.Sprint(broken), "a conflict is needless") {
				must.KnownBug(t, "%v", broken)
			} else if broken != nil {
				t.Error(broken)
			}
		})
	}
}
