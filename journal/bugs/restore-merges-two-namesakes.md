# A restore that loses two records with one id makes one record of them

**How it showed.** In the promise check's run of restores, with seeds 9041 and 9042, once its devices made namesakes themselves. A device created a job, saw it move away, and gave its id to a second job. A restore lost both creates and the move.
In the end seven such pairs were one job each, with the edits of both. Whichever create came last had overwritten the other's fields, in one case a street and a tag with no conflict. Nothing was rejected.

**Cause.** To create a live id is to update it, so that two devices may create one record. `meansLost` rejects a create from before a restore only if the record that it meets was in the backup. Here neither was, and neither create says that the other is of another record.
It happens in both orders. If both had been applied, `resend` sends the first and then the second. If the second was still pending, it goes first by itself, and `resend` then writes the first over it.

**Fix.** None yet for one case. A create that is sent again now [says in which epoch it had made its record, and by which position](resent-create-takes-a-later-namesakes-edits.md). So in both orders the later of the two is rejected as `id_taken`, and kept.
Seeds 9043 and 9044 then showed two ways in which an edit to the second job still reached the first. One was a retry after another restore, which is fixed too.

What is left is on the device. While both creates are pending again, it shows them as one job, with the second's values and the first's identity. An edit that is made then names the first. The view would have to hide a pending create that the server is sure to reject.
With seed 9749, before the retry was fixed, the run of restores still ended with edits on namesakes. That run was not traced.

**Test.** `lab/bugs/restore-merges-two-namesakes.test.js` is expected to fail. The cases that are fixed are `TestTwoLostRecordsWithOneIDDoNotBecomeOne`, `TestAPendingCreateIsOfAnotherRecordThanOneThatItsAuthorSawLeave` and `TestARecordThatHasBeenMadeInTwoHistoriesTakesNoOthersEdit`
in `internal/shard/space/identity_test.go`. Their stories with real devices passed too. `make promises-restores-3` can show the bug as D49, unless it is given `FLAGS="--skip own"`.

**Cost.** None.
