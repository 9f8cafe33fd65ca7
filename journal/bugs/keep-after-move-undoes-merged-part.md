# Keeping a side of a conflict after a move undid a change that had merged

**How it showed.** An old app's street lost to a new app's, whose postcode merged. The job moved. `keep("lost")` then put the old postcode
back, with no conflict.

**Cause.** The write was worked out from the record in the conflict's space, which no longer had it, and claimed to have seen all of that
space.

**Fix.** The SDK writes to the record in whichever of its spaces has it now. If none has, it works from the cells that the conflict holds,
and says that it has not seen the rest, so the server merges. The new crew is then told that their street was overwritten. The Go client has
no such call.

**Test.** "the side that … can be kept once its job is in a space that the device …" in `js/client/test/moves.test.ts`.

**Cost.** None.

**Review.** The test fails if `keep` writes to the old space, and also if it does not work from the conflict's cells. It passes without the
lowered cursor, which it therefore does not guard.

**Review.** No test failed if the edit claimed the device's cursor. Now "keeping a side reaches the job that has left …" does. To reuse the job's id found [another bug](keep-changes-a-namesake.md).
