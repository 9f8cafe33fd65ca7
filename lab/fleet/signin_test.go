package fleet

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAFleetThatHasJustConnectedRenewsAsOftenAsLater(t *testing.T) {
	const devices, window = 4000, 10 * time.Minute
	rng, start := rand.New(rand.NewPCG(1, 2)), time.Now()
	var early, late, signed int
	for range devices {
		var user signIn
		user.age(time.Hour, rng)
		for now := start; now.Sub(start) < 24*time.Hour; {
			must.Get(user.token(now, time.Hour, func(time.Duration) (string, error) { signed++; return fmt.Sprint(signed), nil }))
			if now = now.Add(user.expires.Sub(now) / 4 * 3); now.Sub(start) < window {
				early++
			} else {
				late++
			}
		}
	}
	if usual := late / int(24*time.Hour/window); early < usual*3/4 || early > usual*3/2 {
		t.Errorf("%d renewals came in the first %v, where %d are usual", early, window, usual)
	}
	if signed > devices*30 {
		t.Errorf("each device had %d tokens in a day", signed/devices)
	}
}
