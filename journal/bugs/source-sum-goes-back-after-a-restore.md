# After a restore, write-back took a row's sum backwards

**Found by** a check, by a model, of what the project's own documents admitted.

**How it showed.** The row went from 35 to 15 when one of two devices returned.

**The cause.** Any edit that named a field had it written.

**The fix.** A sum in a `restored` line is written only once the record has reached the row's figure, or an edit has taken it past that in the direction of the last write-back. [Comparing when in doubt](../source-compares-when-in-doubt.md) has the design.

**The tests** are `TestASumDoesNotGoBackWhileADeviceIsAway` and `TestARestoreThatSetsEditsAsideKeepsTheDatabasesOwn`.

**The cost.** To lower such a sum for good, the operator must delete the line. The second test demanded that a write in the cluster be enough. That cannot be told from a device's return, so it now demands that the row keep its figure until the line is deleted, and get the record's after. If lost edits went both ways, the row can still pass through a figure that it had before.
