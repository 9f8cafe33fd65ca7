# After a token function answered with an empty token, the next launch showed the last user's records

**Found by** an independent test of recent fixes.

**How it showed.** Ana logged out, and the app called `setToken(async () => "")`. At the next launch the function answered the same, `db.user` was Ana, and her records showed.

**Cause.** [An earlier fix](failed-set-token-locks-the-only-user-out.md) took every function that had named nobody for one that had failed.

**Fix.** Any answer of a function that `setToken` was given makes the device forget whom it replaced. A launch assumes her only while its own function has given no answer at all.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** None.
