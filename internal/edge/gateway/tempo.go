package gateway

import "time"

const (
	// A push is prompt if it comes within briskGap of the last verdicts, which allows for a round trip.
	briskGap = 250 * time.Millisecond
	// A device is brisk from its briskPushes-th prompt push in a row. A person's edits often make a shorter row by chance.
	briskPushes = 4
)

// A tempo tells a person at work from a device that sends each push once it has the last one's verdicts. A busy node lets the
// person's edits wait for others. For the device, those waits would add up. A connection begins brisk, since it may end a time offline.
type tempo struct {
	answered time.Time // when the last push was, or else when the connection began
	lacking  int       // how many more prompt pushes would make it brisk
}

// notePush reports whether the device is in a hurry.
func (t *tempo) notePush(arrived time.Time) (isBrisk bool) {
	if arrived.Sub(t.answered) <= briskGap {
		t.lacking = max(t.lacking-1, 0)
	} else {
		t.lacking = briskPushes
	}
	return t.lacking == 0
}
