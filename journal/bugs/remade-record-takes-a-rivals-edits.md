# A remade record takes the edits to another, although the space has refused to merge the two

**How it showed.** In the review of [another fix](positions-of-two-histories-are-compared.md), which made it about twice as common in random stories. A restore loses a job. It is made again and moves away, and a device that never had it gives its id to a second.
After another restore the second is made again, and the create of the first is rejected as `id_taken`. A colleague's edit to the first was then applied to the second, and nobody was told.

**Cause.** A remade record takes the edits from other histories, on the guess that all creates of its id had raced. The space went on guessing so after a create had shown otherwise.

**Fix.** The record's row notes that such a create has been rejected. From then on, an edit from another history than its creator's must name one of its identities, or is rejected and kept.

**Test.** `TestARemadeRecordTakesNoEditFromAnotherHistoryOnceItHasARival` in `internal/shard/space/remade_test.go`.

**Cost.** The row has one more byte. In the same stories, 84 wrong edits are now rejected, and so are 136 that would have been right. A device shows such an edit on the record until it has its verdict.
An edit that comes before the rejected create still [goes to the wrong record](successor-of-a-forgotten-record.md).

**Review.** The test fails without the fix. After the rejected create we crashed the shard, restored it again, moved the job away, moved it away and back, and merged a third create into it. Each time an update and a delete of the first job were rejected and kept, while edits that named the second, or came from its creator's history, were applied. With no rival, all were applied as before. These were stories on one shard, with no device, and they found nothing.
