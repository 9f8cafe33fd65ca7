package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// ForgetDeviceUsers removes the note that release 0.2 did not keep.
func ForgetDeviceUsers(tx *lead.Tx, device string) { tx.Delete(programRows, usersRow+device) }

// TakeFullSteps turns the shortcuts off.
func (d *Decider) TakeFullSteps() { d.noShortcuts = true }

// AlwaysForecast has every run resolved ahead by other goroutines.
func (d *Decider) AlwaysForecast() { d.forcedForesight = byHelpers }

// AlwaysBatch has every run resolved in batches.
func (d *Decider) AlwaysBatch() { d.forcedForesight = inBatches }

// EndsBatch reports whether a batch in a transaction's space would leave out an op.
func EndsBatch(tx *lead.Tx, op *lens.Op) bool { return (&work{seats: seat.IndexOf(tx)}).mayStop(op) }

// SetLower replaces [Config.Lower].
func (d *Decider) SetLower(lower Lowerer) { d.config.Lower = lower }

// SetFreeTail says how long a tail may be before its space's backlogs are slowed.
func (d *Decider) SetFreeTail(bytes uint64) { d.brakes.freeTail = bytes }

// KeepBrakeBusy takes the turn that a space's backlogs wait for, if they are being slowed, and reports whether they are.
func (d *Decider) KeepBrakeBusy(space string) (isSlowed bool) {
	found, ok := d.brakes.spaces.Load(space)
	if ok {
		found.(*brake).turn <- struct{}{}
	}
	return ok
}
