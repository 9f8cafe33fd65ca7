# After a restore, a pending edit is applied to another record that has its id

**How it showed.** In the promise check's run of restores, with seed 8623, once that had jobs that take the id of one that has moved. Edits of the SDK and of the Go client were applied to the wrong job, in two ways.
In one, the backup has both the move and the second job, and an edit to the first was still pending: it changes the second. In the other, the backup is from before the move, and an edit to the second, which is lost, changes the first. Nobody is told unless the edit replaces a value.

**Cause.** The server tells which record an edit is for by its `seen`. A restore sets that to 0 in every queued edit, and the edit then goes to whichever record has the id.

**Fix.** When a device hears of a restore, each op notes which record it means, and which parents: a position at which that had the id, and its identity. So do the SDK's rejected and acknowledged edits, and any edit that is made before the next download.
A restored space remembers where its log ended in the backup. A position up to there still holds, so the edit follows its record as if there had been no restore. A record from after that is lost. Its edit is rejected as `record_missing`, and kept,
if it would reach another record that the backup had. It still goes to one that has been made again since.
A first attempt remembered only the last restore, and seeds 8613 and 8623 broke it with edits that were retried after a second. A space now remembers 64, and checks the record of any position that is later than the first.
The download tells a device where the backup ended, so it does not show the edit on such a namesake either.

That left an unsafe recovery and a start on an old disk, which leave no such position, a lost record that had moved in, and a new record under a lost one's id. [Records now have lasting identities](positions-cannot-tell-namesakes-apart.md), which close those and have replaced the positions.
Seed 8623 also found an edit that was made while the download was being saved, so the SDK notes the records when an edit is made, and not when it is saved.
That seed still failed, since devices showed a pending edit on a namesake if both records came after the space's first restore, or if the log brings the namesake after the download.
With seed 8613 that led to a stored error: a device showed its pending item in the list of a namesake, and its user changed the item there. That change went to the item, in the first job. Devices now [show an op only on the record that it names](restored-edit-shows-on-a-namesake-here.md).

**Test.** `TestAnEditFromBeforeARestoreReachesNoNamesake` in `internal/shard/space/restored_test.go`, `TestAnEditSaysAfterARestoreWhichRecordItMeans` in `client/restore_test.go`, and "an edit says after a restore which record it means" in `js/client/test/restores.test.ts`.

**Cost.** An op from before a restore grows by about 25 bytes for each record that it needs, unless that would make its edit too large. A restored space has one more row. If such an op's record came after the space's first restore point, the first edit of a run to it ends its batch, since the record must be read.

**Review.** A second reader ran 1,200 random stories of creates, moves among three spaces, and one or two restores against a model, and 870 of them had an edit. None refused or misdirected an edit whose record had been in its space in the backup.
Edits to lost records [reached namesakes in three more ways](lost-records-edit-reaches-a-newcomer.md), and [an erased namesake took an edit with it](erased-namesake-takes-an-edit-after-a-restore.md). Those are fixed. The edit to a lost record still goes to a later one with its id in 99 stories. It reaches another namesake in five, each after two restores.
Hostile input was judged by reading only: a forged position leads no further than a forged `seen`, an op has at most 256 entries, and a space keeps 64 points.
