package repair

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASweepRestsInProportionToItsWork(t *testing.T) {
	for worked, rested := range map[time.Duration]time.Duration{stint / 2: 0, 20 * stint: 60 * stint, time.Minute: maxRest} {
		synctest.Test(t, func(t *testing.T) {
			pace := pacer{slowdown: func() float64 { return 4 }, worked: worked}
			began := time.Now()
			if pace.rest(t.Context()); time.Since(began) != rested {
				t.Errorf("after %v of work it rests for %v", worked, time.Since(began))
			}
		})
	}
}
