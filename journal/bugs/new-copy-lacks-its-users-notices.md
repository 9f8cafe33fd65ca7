# A new copy of a part came without its user's notices

**Found by** an independent test of scopes, by a model.

**How it showed.** Ana was never told of a conflict if Bo had synced her tablet first. Another vanished from her list when she changed crew.

**Cause.** Notices were sent from the device's cursor on, though that may have been reached for another user or another scope.

**Fix.** A new copy comes with all of its user's notices. Both clients ignore those that have been dismissed. Two users with exactly the same records share a copy, and the second can still miss one.

**Test.** `TestANewCopyComesWithAllOfItsUsersNotices` in `internal/shard/scope`.

**Cost.** A new copy reads all the device's notices once.

[A script](../../lab/open/scopes/second-user-of-a-tablet-misses-her-notice.mjs) shows the second user's case, which is still open.
