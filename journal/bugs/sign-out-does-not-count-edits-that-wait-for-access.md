# `signOut` did not count the edits that waited for access

**Found by** an independent test of users and tokens.

**How it showed.** It said `unsent: 0`, and an edit was sent at the next sign-in.

**Cause.** Only the queue was counted.

**Fix.** `db.unsent` counts those edits too.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** None.
