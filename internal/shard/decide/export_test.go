package decide

import "github.com/shapeshift-sync/shapeshift/internal/shard/lead"

// ForgetDeviceUsers removes the note that release 0.2 did not keep.
func ForgetDeviceUsers(tx *lead.Tx, device string) { tx.Delete(programRows, usersRow+device) }

// TakeFullSteps turns the shortcuts off.
func (d *Decider) TakeFullSteps() { d.noShortcuts = true }

// AlwaysForecast has every run resolved ahead.
func (d *Decider) AlwaysForecast() { d.alwaysForecasts = true }

// SetLower replaces [Config.Lower].
func (d *Decider) SetLower(lower Lowerer) { d.config.Lower = lower }
