# A sign-out missed a tab that awaited its token

**Found by** an independent test of the fixes.

**How it showed.** A second database on the same file signed in as Ana after `signOut({remove: true})`, and downloaded her records again.

**Cause.** By reading, a tab heeds only the sign-out of its present user, and it had none.

**Fix.** A tab compares the sign-outs that it had seen when it asked for its token with those when that comes.

**Test.** In `js/client/test/users.test.ts`.

**Cost.** None.
