package gateway

import (
	"testing"
	"time"
)

func TestOnlyADeviceThatKeepsPushingIsBrisk(t *testing.T) {
	const prompt, slow = briskGap / 2, 2 * briskGap
	var tempo tempo
	now := time.Now()
	for i, step := range []struct {
		gap     time.Duration
		isBrisk bool
	}{
		{slow, true}, {prompt, true}, {slow, false}, {prompt, false}, {slow, false},
		{prompt, false}, {prompt, false}, {prompt, false}, {prompt, true}, {prompt, true}, {slow, false},
	} {
		now = now.Add(step.gap)
		if isBrisk := tempo.notePush(now); isBrisk != step.isBrisk {
			t.Errorf("push %d is brisk: %v", i, isBrisk)
		}
		tempo.answered = now
	}
}
