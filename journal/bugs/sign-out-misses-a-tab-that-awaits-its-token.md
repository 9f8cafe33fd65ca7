# A sign-out missed a tab that awaited its token

**Found by** an independent test of the fixes.

**How it showed.** A second database on the same file signed in as Ana after `signOut({remove: true})`, and downloaded her records again.

**Cause.** A tab heeded only the sign-out of its present user, and it had none.

**Fix.** A tab notes the sign-outs that the store has when it is given a token function, and at each answer. If the next answer names somebody who has signed out since, the tab signs out too. To end every waiting tab was simpler, but would also have ended the next user's sign-in. The Go client has no tabs and no sign-out.

**Test.** [users.test.ts](../../js/client/test/users.test.ts), for a tab that is opening, one that is open, and one that has called `setToken`. All fail without the fix.

**Cost.** None.
