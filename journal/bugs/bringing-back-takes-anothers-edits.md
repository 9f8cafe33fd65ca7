# Bringing back a record dismissed another user's rejected edits

**How it showed.** On a shared tablet, Bo kept the work that a delete had caused to be rejected. Ana's rejected edits were dismissed or
retried without her, and Bo's verdict could wait until she signed in.

**Cause.** The search of the rejected edits ignored whose they were.

**Fix.** It takes only the present user's. If Ana retries hers later, its ticket makes it count once.

**Test.** "to bring back a record leaves another user's rejected edits alone" in `js/client/test/users.test.ts`.

**Cost.** None.

**Review.** If every user's rejected edits are taken, the test finds the other user's edit made again.
