# A sign-out removed nothing after an empty token

**Found by** an independent test of the fixes.

**How it showed.** `signOut({remove: true})` resolved, and left the last user's records hidden on the device.

**Cause.** By reading, it falls back on the last user only while a token function has yet to answer.

**Fix.** None yet, and none was tried.

**Test.** None yet.

**Cost.** None.
