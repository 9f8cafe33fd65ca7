# After one failed commit, the Go client's `Sync` returned with an empty or stale space

**Found by** an independent test of devices.

**How it showed.** `Follow` failed because the disk refused a write. A second `Follow` and `Sync` returned nil, and the space had none of its 20 jobs. After a failed `Leave` the space stayed on show, and got no more changes.

**Cause.** Both calls changed the session's feeds whether or not their commit had been made.

**Fix.** After either call, the feeds are set from what the storage holds.

**Test.** `TestAFollowOrALeaveThatCannotBeSavedChangesNoFeed` in [follow_test.go](../../client/follow_test.go).

**Cost.** None.
