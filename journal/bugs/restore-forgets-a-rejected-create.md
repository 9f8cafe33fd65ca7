# After a restore, a change to a rejected create reaches the record that has its id

**How it showed.** By looking for the opposite of [an edit that is wrongly rejected](restore-revives-a-rejected-create.md), and then in a test. Ana's create is rejected as `id_taken`, and her change to it as `record_missing`.
A restore loses both rejections. Her retry of the change is then applied to Bo's record on the other side of the partition. It is a conflict only if that record had a value in the field. A change that was still pending at the restore should do the same.

**Cause.** Only the server's mark of the rejection keeps such an edit from the other record, and the backup is older than the mark.

**Fix.** The device remembers too. The verdict names the records that were in the way, and the device adds an entry for each to the ops that are queued behind the create. A retry keeps it. The server rejects such an op as `record_missing`.
The edit's other creates are not named, so edits to their records are left alone. If the restore has lost the other record too, a retry of the create succeeds. The space marks that, and then lets the ops through.

**Test.** `TestAnEditThatRestsOnARejectedCreateSparesTheOtherRecord` in `internal/shard/space/hidden_test.go`, `TestAnEditSaysAfterARestoreThatItRestsOnARejectedCreate` in `client/restore_test.go`,
and "an edit says after a restore that it rests on a rejected create, and so does its retry" in `js/client/test/restores.test.ts`. The case that first showed it, with a real node and a real restore, no longer does.

**Cost.** Format: the records at the end of a Verdicts frame and in a receipt, about 13 bytes in each such op, and one more mark. A device of an earlier protocol is not told. Nor is one whose edit was only partly applied, because a move had divided it.

**Review.** We read the server and both clients, and tried the orders in which the log, a download and the verdict can tell of the rejection. If the verdict came last, [an edit to the other record was wrongly rejected](edit-rests-on-a-create-it-never-saw.md). That is fixed. With a real restore we ran only the case that first showed it, which no longer does.
