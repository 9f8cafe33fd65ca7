# After a failed `setToken`, a tablet's only user saw nothing until she was online

**Found by** an independent test of users and tokens.

**How it showed.** `setToken` was given a function that failed offline. After a relaunch the device had no user, and showed no record.

**Cause.** `setToken` stored the empty name as the device's last user.

**Fix.** There is none. For a while the device stored who had been replaced, and assumed them at a launch whose function failed. That [gave them the next user's edits](next-users-edit-goes-as-the-last-users.md), and was undone. To keep every unnamed edit from an assumed user was also tried, and hid her own edits from a slow launch. An app that passes `user` to `open` is not affected.

**Test.** [access.test.ts](../../js/client/test/access.test.ts), where it is expected to fail.

**Cost.** None.
