# A sign-out removed nothing while the token function had yet to answer

**Found by** an independent test of the clients, as a lead.

**How it showed.** After a relaunch with a slow token function, `signOut({remove: true})` resolved, and the last user's records were still on the device.

**Cause.** The device had no user yet, so the sign-out was nobody's.

**Fix.** Until a token names somebody, a sign-out is the last user's.

**Test.** `js/client/test/access.test.ts` has the story, and fails without the fix.

**Cost.** None.
