# A create that was applied but not acknowledged takes the edits to a later record with its id

**How it showed.** While fixing [the case in which it was acknowledged](resent-create-takes-a-later-namesakes-edits.md). A create is applied, and its device goes offline before it hears so. The record moves away, another takes its id, and somebody edits that one.
A restore loses all of this. The create is sent again, and the edit is applied to its record.

The run of restores showed a second form with seed 9749. The second create was pending at one restore, and was applied after it. Two devices edited its job. Another restore lost that, and the first create was sent again. Three retried edits ended on the first job.

**Cause.** The space got just the same ops as if the first create had never been sent, and would have merged with the lost record. That is an ordinary race, whose edits must be applied. In the second form the first create did say that it had made its record, but in another epoch than the editors had read.

**Fix.** The second record now says that it is a successor, since the first cannot say anything. The server already marked a record that takes the id of one that has left. An edit to such a record now says so, as one to a record that has moved in does, and no other record stands in for it.
Its create says so too, if its author has seen the first leave or the server has marked the record. So the mark outlives a restore, and that create never merges with another from before a restore. The later of the two is rejected as `id_taken`, and kept.
[A second device that does not remember the departure](successor-of-a-forgotten-record.md) cannot say so while its create is pending.

**Test.** `TestASuccessorStaysApartFromAnEarlierRecordWhoseCreateWasNotAcknowledged` and `TestARecordIsASuccessorIfItsCreateSaysSo` in `internal/shard/space/identity_test.go`, `TestACreateSaysThatItsAuthorSawARecordWithItsIDLeave`, the test after it and `TestAnEditSaysThatItsRecordHadTakenTheIDOfAnother` in `client/restore_test.go`,
and "a create says if the last record with its id has left" and "edits say if the server has marked their record" in `js/client/test/restores.test.ts`.

**Cost.** If two devices each give one id to a successor on purpose, and a restore loses both creates, the later is rejected and kept where it would have merged. A successor's create grows by about 10 bytes after a restore.
For each create, either client looks through the last 1,000 records to have gone. The Go client now keeps their hashes, and writes them again whenever a record leaves.

**Review.** In eight stories with three real devices on two versions, the first creator stopped reading before its verdict came. The second create was applied or pending, both jobs had pending edits, and the devices came back in four orders.
Each had two restores, with `resend()` and a retry of the edits that were rejected as `record_missing`. No edit reached the other job. The Go client was not tried.
