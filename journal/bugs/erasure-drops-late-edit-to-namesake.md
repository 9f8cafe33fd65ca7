# A late edit to a live record was rejected as erased

**How it showed.** A job moved away, and its old space then erased another job with the same id. A late edit to the first was rejected as `record_erased`, and its values were dropped.

**Cause.** The old space looked for erased ids before it looked where an op should go.

**Fix.** An op that follows a departure is forwarded even if its id is erased here, and the space at the end of its way judges it. If that rejects it as erased, the old space erases its files, and compacts its tables again.

A space also [knows which record had an id when](erasing-a-namesake-that-moved-in.md). To erase a namesake spares the edits of the earlier record: on devices, among the rejected ones, and in the spaces that it came from.

**Test.** `TestALateEditFollowsItsRecordPastAnErasedNamesake` and `TestToEraseANamesakeSparesTheRejectedEditsOfTheEarlierRecord` in `internal/shard/space/erase_test.go`, `TestAPendingEditOutlivesTheErasureOfItsRecordsNamesake` in `client/erase_test.go`, and the same in `js/client/test/erasure.test.ts`.

**Cost.** A late edit to a record that has moved and been erased now waits for the new space. If it also changes a live record that stayed, that part is applied. One row stays for each id that is used again, and an announcement can carry a position.

**Review.** The model was run without its excuse for namesakes that move in, and was made to check what each erasure leaves. That case was [a bug of its own](erasing-a-namesake-that-moved-in.md). With it fixed, 600 seeds pass.
