# Devices kept an erased record's values if another record had its id

**How it showed.** A job moved away, another got its id in the old space, and the first was erased. A tablet there kept the values of its rejected edit to the first job, and of its conflicts.

**Cause.** A space announced an erasure only if it could reserve the id. Otherwise devices and followers of the feed would have dropped the namesake.

**Fix.** The space announces it with the times at which the id was the erased record's, and with a last position that says that the id is still in use. Both clients then drop only the edits and conflicts from those times, and the feed shows nothing.
A device that has left the space gets the same answer when it asks. An erased child that had expired, or had only passed through, now has such a time too.

**Test.** `TestADeviceForgetsAnErasedRecordWhoseIDIsInUseAgain` in `client/erase_test.go`, and "a device forgets an erased record whose id is in use again" in `js/client/test/erasure.test.ts`.

**Cost.** An erase op has a new meaning. A rejected edit whose author had seen nothing of the space loses its values on the device even if it was for the namesake. The server keeps that edit.

**Review.** With the Go client blind to the last position, or dropping all the id's conflicts, the test fails. Nothing else was run against it.
