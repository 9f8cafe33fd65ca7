# A sign-out said that nothing was unsent

**Found by** an independent test of the fixes.

**How it showed.** An edit was made before the token function had answered, and `signOut` counted 0 unsent edits.

**Cause.** [A fix](sign-out-removes-nothing-before-a-token.md) made it count only the last user's.

**Fix.** It also counts those that have no user yet.

**Test.** The sign-out before a token in `js/client/test/access.test.ts`.

**Cost.** None.
