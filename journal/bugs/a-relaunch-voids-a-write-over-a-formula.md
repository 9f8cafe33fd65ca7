# A relaunch voids a write to a field that follows a formula

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** Ana restarted her app offline, and took a name out of an array that still followed a formula. An old app changed the formula's input meanwhile. Her edit was acknowledged and had no effect.

**Cause.** After a relaunch her base may hold a rejected edit, so the formula was evaluated in its place. That was done on the present record, and the difference was taken for a rejected edit.

**Fix.** For a device the formula is always evaluated on the ops that it had seen, as it was for increments. If a removal still finds nothing to remove, that is a conflict.

**Test.** [`corrected_test.go`](../../model/resolve/corrected_test.go).

**Cost.** The first write to such a field after a relaunch reads the histories of the formula's inputs.
