# The next user's edit was sent as the last user's

**Found by** an independent test of the fixes to the clients.

**How it showed.** Ana handed her tablet to Bo, and his token function failed offline. After a relaunch he saw her records, and his next edit was later sent as hers.

**Cause.** [An earlier fix](failed-set-token-locks-the-only-user-out.md) made a launch assume the user whom a failed `setToken` had replaced.

**Fix.** No edit after a `setToken` is the last user's until a token says so. At first the earlier fix was undone altogether. Now it assumes her for reading alone.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** He still sees her records, unless the app has called `signOut`.
