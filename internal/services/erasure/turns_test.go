package erasure

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestCallersShareTheFirstTurnThatBeginsAfterThemAndSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turns
		var callers sync.WaitGroup
		begun, resume := 0, make(chan struct{})
		results := make([]string, 20)
		for i := range results {
			callers.Go(func() {
				marked, err := all.take(t.Context(), 0, "crew", func() ([]string, error) {
					begun++
					if <-resume; begun == 2 {
						return nil, errors.New("failed")
					}
					return []string{fmt.Sprint("turn ", begun)}, nil
				})
				results[i] = fmt.Sprint(marked, err)
			})
			synctest.Wait()
		}
		close(resume)
		callers.Wait()
		want := append([]string{"[turn 1] <nil>", "[] failed"}, slices.Repeat([]string{"[turn 3] <nil>"}, 18)...)
		if !slices.Equal(results, want) || len(all.bySpace) > 0 {
			t.Errorf("the callers got %q, and %d lines are left", results, len(all.bySpace))
		}
	})
}
