package gateway

import (
	"testing"
	"time"
)

func TestOnlyADeviceThatKeepsPushingIsBrisk(t *testing.T) {
	const prompt, slow = briskGap / 2, 2 * briskGap
	now := time.Now()
	tempo := tempo{answered: now}
	for i, step := range []struct {
		gap     time.Duration
		isBrisk bool
	}{
		{prompt, true}, {prompt, true}, {slow, false}, {prompt, false}, {slow, false},
		{prompt, false}, {prompt, false}, {prompt, false}, {prompt, true}, {prompt, true}, {slow, false},
	} {
		now = now.Add(step.gap)
		if isBrisk := tempo.notePush(now); isBrisk != step.isBrisk {
			t.Errorf("push %d is brisk: %v", i, isBrisk)
		}
		tempo.answered = now
	}
}

func TestAFirstPushLongAfterTheConnectionBeganIsNotBrisk(t *testing.T) {
	began := time.Now()
	if tempo := (tempo{answered: began}); tempo.notePush(began.Add(2 * briskGap)) {
		t.Error("it is brisk")
	}
}
