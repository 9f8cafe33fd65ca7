# After a restore, the erasure of a namesake takes the values of an edit to another record

**How it showed.** In a review of [the fix for edits that reached a namesake](restore-sends-an-edit-to-a-namesake.md). A job with a pending edit moves away, a second takes its id and is erased, and the cluster is restored.
The edit was rejected as `record_erased` and lost its values, although its job was alive.

**Cause.** Forwarding asked which record an op means, but erasure still went by `seen`, which a restore makes 0. So did both clients when they heard of an erasure.
In a space with erased records, the server also routed an edit for a moment by what the edit before it had meant.

**Fix.** The server's check of an arriving edit uses the position that the op means, and both clients spare a queued edit by it. If the server finds that the record is erased after all, its verdict empties the edit.
That left edits that were rejected or set aside, since no verdict would follow. [Records now have lasting identities](positions-cannot-tell-namesakes-apart.md), which have replaced those positions. An erasure tells devices which identities have had the id, so they judge every edit by the one that it names.

**Test.** "it left, and the second is erased" and `TestAnEditToAnErasedRecordLeavesNothingAfterARestore` in `internal/shard/space/restored_test.go`, `TestAnEditFromBeforeARestoreOutlivesTheErasureOfANamesake` in `client/restore_test.go`,
and "an edit from before a restore is emptied only if its own record is erased" in `js/client/test/restores.test.ts`, with the test after it for rejected and set-aside edits.

**Cost.** In a restored space with erased records, the server reads the entries of an edit whose `seen` is 0 up to three times.

**Review.** The Go client's test fails with its part of the fix undone. In 400 random stories of moves, namesakes and erasures around one restore, the server applied every edit whose record was in the backup and not erased, and kept no value of one whose record was erased.
But [an edit to a lost record is still emptied by a namesake's erasure](erased-namesake-takes-a-lost-records-edit.md). The clients' parts were read, and given no new cases.
