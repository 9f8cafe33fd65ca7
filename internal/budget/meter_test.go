package budget_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// The bubble's clock moves on while the process does nothing, as the real one does when a node is paused.
func TestAPauseIsNotChargedToTheJobsThatWereUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := budget.New(0).Open("office")
		light, heavy := must.Get(account.Meter(t.Context())), must.Get(account.Meter(t.Context()))
		must.Do(t, heavy.Use(2<<20))
		time.Sleep(time.Hour)
		heavy.Stop()
		must.Do(t, light.Use(100))
		light.Stop()
		if wait := account.Spend(0); wait > 0 {
			t.Errorf("the subject must wait for %v", wait)
		}
	})
}
