# A create in a union returned another record's id

**Found by** an independent test of the clients. Release 0.2 has the bug too.

**How it showed.** With the call "7" on show, a create of the mail "7" returned "7", although it shows as "7@mails". An update by that id overwrote the call.

**Cause.** `create` returned the id that it had been given.

**Fix.** It returns the id under which the record shows.

**Test.** `js/client/test/reshaped-reads.test.ts` has the story, and fails without the fix.

**Cost.** A create whose id is shared puts the union together once more.
