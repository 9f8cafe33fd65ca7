# After two restores, an edit to a lost record is rejected for ever, although a colleague has made that record again

**How it showed.** In the promise check's run of restores, as D24, "a retry is still rejected", in seven of 16 runs. Seeds 9874 and 9050 each showed it once more. In the second, a device also hid its pending edit for three seconds, as P1.
In the cases that we traced, several writers had created one id. The create that had made the record was lost for good, and another had made it again. A device that was offline through two restores could also have its create rejected as `id_taken`, where it would have merged.

**Cause.** The server compared positions that belong to different histories, in three places, and guessed in a fourth.

- An edit went to the remade record only if its author had read further than the create's author, who might otherwise have seen the lost record leave. Between two epochs that is chance.
- A record that had been made again before the last restore took no edit whose author had read past the end of that backup, in whichever history.
- A create was taken to have seen a record leave if its author had read past any restore point that has that record.
- A create that had made its record in two epochs counted as having made it in all.

**Fix.** A create says at which restore point its author's history began. If the space has that point too, it knows all that this history had inherited. The record that the create makes then takes the edits from any other epoch, unless either side says that its record took the id of another.
A later restore does not change that, since in any history that has the remade record, the next one with its id is marked as a successor. That now also holds if the remade record has expired. The record's mark has the creator's epoch, so both clients go by the same rule.
A record that came after a later restore point than the create's own is of another history, so the create merges with it. A create keeps the tags of two epochs, and counts as made in all only after a third.
Every download now gives the restore points. One that did not begin at cursor 0 used to make a device forget them.

[Two histories that began at one point](restore-point-is-missing-or-ambiguous.md) can still have a create rejected.

**Test.** `internal/shard/space/remade_test.go`, from `TestAnEditReachesARecordThatACreateFromAnotherLostHistoryHasRemade` on. It plays 60 random stories of four histories, and 1,500 passed once.
For the clients, see "a create says in which two epochs it had made its record" and the two tests after it in `js/client/test/restores.test.ts`, and `TestACreateSaysAtWhichRestorePointItsHistoryHadBegun` and the test after it in `client/restore_test.go`.

**Cost.** In a space that has been restored, a create takes about 4 more bytes on the device, and a remade record 6. If records have also expired there, each create takes two more lookups. The row of a remade record has two more fields.
One wrong guess that chance had sometimes prevented is now certain. Say that a record left in one history and is edited in another, and that a device which never had it gives its id to a new one, unacknowledged. If a restore then loses both, the edit goes to the new record.
That is a form of [a known issue](successor-of-a-forgotten-record.md), and takes two restores.

**Review.** We played 8,000 random stories against the server before and after this fix. Each had two to four histories, any backup could be restored, and devices created one id, with or without a verdict. In three stories of four, records also moved away, so the id was reused far more often than in any app.
An edit or a create counted as wrong if it reached a record that had been another than its own in some history. It counted as needlessly rejected if there was such a record to take it that never had.

| Of about 79,000 edits and 16,600 creates | Before | With this fix | With [the next](remade-record-takes-a-rivals-edits.md) |
|---|---|---|---|
| Edits on a wrong record | 65 | 140 | 56 |
| Edits needlessly rejected | 531 | 289 | 423 |
| Creates on a wrong record | 350 | 331 | 331 |
| Creates needlessly rejected | 478 | 420 | 420 |

So the fix did trade rejections for silent mistakes, and the space could have known of most of those. In the others that we read, it had heard only of one create, which said just what a racing one would.
The stories model what a device sends, and run no client. They have no expiry and no erasure.
