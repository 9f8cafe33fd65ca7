# The next user's edit was sent as the last user's

**Found by** an independent test of the fixes to the clients.

**How it showed.** Ana handed her tablet to Bo, and his token function failed offline. After a relaunch he saw her records, and his next edit was later sent as hers.

**Cause.** [An earlier fix](failed-set-token-locks-the-only-user-out.md) made a launch assume the user whom a failed `setToken` had replaced.

**Fix.** That fix is undone. The device gets the same calls whether Ana or Bo holds it, so no rule serves both, and to show nothing is the lesser harm. To assume Ana for reading alone was considered, but Bo would still see her records.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** The earlier bug is open again.
