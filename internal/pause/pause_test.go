package pause_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

func TestAPauseEndsWithWhicheverComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began, early := time.Now(), make(chan struct{})
		time.AfterFunc(5*time.Minute, func() { close(early) })
		expect := func(live, wantLive bool, wantElapsed time.Duration) {
			t.Helper()
			if live != wantLive || time.Since(began) != wantElapsed {
				t.Errorf("got %t after %v, want %t after %v", live, time.Since(began), wantLive, wantElapsed)
			}
		}
		expect(pause.For(ctx, -time.Minute), true, 0)
		expect(pause.Until(ctx, time.Minute, early), true, time.Minute)
		expect(pause.Until(ctx, time.Hour, early), true, 5*time.Minute)
		expect(pause.For(ctx, time.Hour), false, time.Hour)
		expect(pause.For(ctx, 0), false, time.Hour)
	})
}
