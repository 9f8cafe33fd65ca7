# A writer could have a photo that had moved away counted as erased, which emptied others' edits to it

**How it showed.** A job moved to another crew with its photo. A writer created a photo with the same id under an erased job. The old space then told devices
that the photo had been erased, so they would empty their late edits to it. The job could never move back.

**Cause.** A record that is created under an erased parent is erased too, unless the space has it. One that had left counted as new.

**Fix.** An id that has left the space is not reserved in that way, unless it is that of a forwarded create which followed the erased parent.

**Test.** `TestACreateUnderAnErasedParentDoesNotEraseARecordThatHasMovedAway` in `internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** The promise check found that the first form of this fix kept a late create which had followed its parent back to a space that it had passed through.
`TestALateChildOfARecordThatHasComeBackIsErasedWithIt` in `internal/shard/space/erase_test.go` shows that, and it is fixed.
