package gateway

import "time"

// briskGap is how soon after a verdict the next push must come to count as having waited for it. It allows for a slow link.
const briskGap = 400 * time.Millisecond

// A tempo tells a person at work from a device that sends each push once it has the last one's verdicts. A crowded node lets the
// person's edits wait for others. For the device, those waits would add up.
type tempo struct {
	answered time.Time // when the last push was, or zero
	wasSlow  bool      // whether the last push came long after the verdicts before it
}

// notePush reports whether the device is in a hurry. It is if this push and the last both came promptly, since one may by chance.
// A connection's first push counts too, since that ends a time offline.
func (t *tempo) notePush(arrived time.Time) (isBrisk bool) {
	isSlow := !t.answered.IsZero() && arrived.Sub(t.answered) > briskGap
	isBrisk, t.wasSlow = !isSlow && !t.wasSlow, isSlow
	return isBrisk
}
