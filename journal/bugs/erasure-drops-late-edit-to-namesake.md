# A late edit to a live record was rejected as erased

**How it showed.** A job moved away, and its old space then erased another job with the same id. A late edit to the first was rejected as `record_erased`, and its values were dropped.

**Cause.** The old space looked for erased ids before it looked where an op should go.

**Fix.** An op that follows a departure is forwarded even if its id is erased here, and the space at the end of its way judges it. If that rejects it as erased, the old space erases its files, and compacts its tables again.

A space also notes when it creates a record under the id of one that has left. To erase that namesake spares the edits of the earlier record: on devices, among the rejected ones, and in the spaces that it came from.

One case is left. A namesake that has moved in cannot be told from the earlier record coming back. Erasing it takes the values of those of the earlier record's edits that the space keeps or rejects, and of those that are pending on a device which hears of the erasure first. Such an edit is rejected as `record_erased`, and never acknowledged.

**Test.** `TestALateEditFollowsItsRecordPastAnErasedNamesake` and `TestToEraseANamesakeSparesTheRejectedEditsOfTheEarlierRecord` in `internal/shard/space/erase_test.go`, `TestAPendingEditOutlivesTheErasureOfItsRecordsNamesake` in `client/erase_test.go`, and the same in `js/client/test/erasure.test.ts`.

**Cost.** A late edit to a record that has moved and been erased now waits for the new space. If it also changes a live record that stayed, that part is applied. One row stays for each id that is used again, and an announcement can carry a position.
