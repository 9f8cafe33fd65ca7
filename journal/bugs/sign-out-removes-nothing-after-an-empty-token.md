# A sign-out removed nothing after an empty token

**Found by** an independent test of the fixes.

**How it showed.** `signOut({remove: true})` resolved, and left the last user's records hidden on the device.

**Cause.** It fell back on the last user only while a token function had yet to answer. An empty token given to `setToken` also made the device forget who that was.

**Fix.** Whenever a tab has no user, a sign-out is that of its last one, or else of the device's. The device's row keeps that name in a new optional field, which nothing else reads.

**Test.** [users.test.ts](../../js/client/test/users.test.ts) has three kinds of empty token. All fail without the fix.

**Cost.** None.
