# An edit from before sign-in was refused, and vanished without a word

**Found by** an independent test of the fixes to the clients.

**How it showed.** A rule refused one such edit, and a later one to the same record was applied. The app closed before the verdicts came. The next launch listed nothing as rejected or pending.

**Cause.** [The search for inherited edits](restored-tablet-applies-an-edit-twice.md) took an edit for applied if its record listed a later one of its writer.

**Fix.** If a cell shows that the present user sent that edit or a later one of its writer, both clients send it again, and the server repeats its verdict.

This is not complete. A refused edit is still dropped if another user sent it before a backup was put back. By reasoning, so is one whose record no longer has a value from any of its writer's later edits. The device cannot tell those from edits that were applied and overwritten, and to send them all would apply those twice.

**Test.** [access.test.ts](../../js/client/test/access.test.ts), where the case of another user is expected to fail, and [readers_test.go](../../client/readers_test.go).

**Cost.** Such an edit is sent once more.
