# A restore that loses two records with one id makes one record of them

**How it showed.** In the promise check's run of restores, with seeds 9041 and 9042, once its devices made namesakes themselves. A device created a job, saw it move away, and gave its id to a second job. A restore lost both creates and the move.
In the end seven such pairs were one job each, with the edits of both. Whichever create came last had overwritten the other's fields, in one case a street and a tag with no conflict. Nothing was rejected.

**Cause.** To create a live id is to update it, so that two devices may create one record. `meansLost` rejects a create from before a restore only if the record that it meets was in the backup. Here neither was, and neither create says that the other is of another record.
It happens in both orders. If both had been applied, `resend` sends the first and then the second. If the second was still pending, it goes first by itself, and `resend` then writes the first over it.

**Fix.** A create that is sent again now [says in which epoch it had made its record, and by which position](resent-create-takes-a-later-namesakes-edits.md). So in both orders the later of the two is rejected as `id_taken`, and kept.
Seeds 9043 and 9044 then showed two ways in which an edit to the second job still reached the first. One was a retry after another restore, which is fixed too.

The other was on the device. While both creates are pending, it shows them as one job, with the later one's values. An edit that was made then went to the earlier one, by its `seen` or by its name. Seeds 9050, 9748 and 9749 each showed that.
Such an edit is now treated as one on top of a create that is rejected across a partition. The space marks the record, the verdict names it, and the edit names the pending create. So the edit is rejected and kept along with its create.
That also holds if the record underneath is a colleague's, and in the Go client. The device still shows one job until the verdict.

**Test.** `TestTwoLostRecordsWithOneIDDoNotBecomeOne`, `TestAPendingCreateIsOfAnotherRecordThanOneThatItsAuthorSawLeave`, `TestARecordThatHasBeenMadeInTwoHistoriesTakesNoOthersEdit` and `TestAnEditOnTopOfARejectedCreateStaysOffTheRecordThatHasItsID`
in `internal/shard/space/identity_test.go`. For the clients, see `TestAnEditNamesAPendingCreateFromBeforeARestoreThatItIsOnTopOf` in `client/restore_test.go`, and "an edit names the pending create from before a restore that it is on top of" in `js/client/test/restores.test.ts`.
Their stories with real devices passed too.

**Cost.** In a shard that has been restored or split, each op takes one more lookup for its record and for each parent that it sets. After a restore, the SDK looks through its rejections for each edit.
If a create from before a restore merges, and a second restore loses it, the edits that were made on top of it while it was pending are rejected until it is sent again.

**Review.** Every earlier form of the deleted stories was run unchanged, and none shows the bug. Eight new stories had the two jobs made by different devices on different versions, in four orders of return, through two restores, with retries. No edit reached the other job.
In one order a colleague's pending note conflicted with the value that the resent create of its own job had written. The note stood.
