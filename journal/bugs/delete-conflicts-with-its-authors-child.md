# A delete conflicted with what its own author had written below the record

**How it showed.** In `fleet faults` with seed 8757, as a breach of P12. A device changed a part of a job, was launched again, and later deleted the job with that change on the screen. It then told of a conflict between the two edits. No value was lost.

**Cause.** The delete also hid [a colleague's write that a pending edit had covered](covered-write-is-overwritten.md), so it claimed the log only up to that write. It then has to [name the device's own writes since](covered-edit-conflicts-with-its-author.md).
Both clients looked for those in the deleted record alone, but a delete hides the records below it too.

**Fix.** In the SDK such a delete names the device's writes in all the records below. In the Go client it names every launch that was ahead of the covering edit.

**Test.** `TestADeleteThatHidesACoveredWriteDoesNotConflictWithAnEarlierLaunchBelowIt` in `client/relaunch_test.go`, and "nor does a delete with what an earlier launch wrote below its record" in `js/client/test/covered.test.ts`.

**Cost.** In the SDK, such a delete reads the records below its own.

**Review.** The Go test fails with the fix undone, and the SDK's passes. We then put the covered write itself below the deleted record, and found [an older bug in both clients](delete-hides-a-covered-child.md), which has since been fixed.
By reading, an op names at most 256 edits, and the SDK names each write and not each launch. So the needless conflict may remain if an earlier launch had more writes than that below the record. We did not try that.
