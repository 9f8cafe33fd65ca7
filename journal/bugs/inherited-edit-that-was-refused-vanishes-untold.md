# An edit from before sign-in was refused, and vanished without a word

**Found by** an independent test of the fixes to the clients.

**How it showed.** A rule refused one such edit, and a later one to the same record was applied. The app closed before the verdicts came. The next launch listed nothing as rejected or pending.

**Cause.** [The search for inherited edits](restored-tablet-applies-an-edit-twice.md) took an edit for applied if its record listed a later one of its writer.

**Fix.** That search is gone. The device sends every such edit, and the server repeats its verdict, whichever of the device's users first sent it. At first the clients sent it only if a cell showed that the present user had, which still dropped it under another user.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** None.
