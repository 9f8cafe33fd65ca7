# A restore that loses two records with one id makes one record of them

**How it showed.** In the promise check's run of restores, with seeds 9041 and 9042, once its devices made namesakes themselves. A device created a job, saw it move away, and gave its id to a second job. A restore lost both creates and the move.
In the end seven such pairs were one job each, with the edits of both. Whichever create came last had overwritten the other's fields, in one case a street and a tag with no conflict. Nothing was rejected.

**Cause.** To create a live id is to update it, so that two devices may create one record. `meansLost` rejects a create from before a restore only if the record that it meets was in the backup. Here neither was, and neither create says that the other is of another record.
It happens in both orders. If both had been applied, `resend` sends the first and then the second. If the second was still pending, it goes first by itself, and `resend` then writes the first over it.

**Fix.** None yet for a second create that was pending. If both had been applied, [each now says that it made a record](resent-create-takes-a-later-namesakes-edits.md), and the later one is rejected. A pending one cannot say that. But the device knows that it had seen the first record leave when it made the second, so the second create could say so. The space would then have to remember that, in order to reject the first if it comes later.
Seeds 9043 and 9044 then showed two ways in which an edit to the second job still reaches the first, although the second create is rejected:

- While both creates are pending again, the device shows them as one job, with the second's values and the first's identity. An edit that is made then names the first.
- A create says only in which history it last made a record. After another restore the first names a later one than the edits to the second do, so by our reading `remadeAs` takes it for the second made again. A retry then changes it.

**Test.** Each of the three stories in `lab/bugs/restore-merges-two-namesakes.test.js` is expected to fail. `TestTwoLostRecordsWithOneIDDoNotBecomeOne` in `internal/shard/space/identity_test.go` has the case that is fixed. `make promises-restores-3` shows the bug as D49, unless it is given `FLAGS="--skip own"`.

**Cost.** None.
