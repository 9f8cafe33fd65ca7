# A device showed its own addition twice in a record that came back

**How it showed.** A new random test found it. A job moved to a second space, where the device showed its pending addition on top. The job
moved on, the addition was applied there, and the job came back. The device showed 10 for 5, and an edit made to that would have been wrong
by as much.

**Cause.** The note that an edit is shown in a space outlived the record's stay there. A new arrival only ever added to it.

**Fix.** When either client lets go of an arrival, it decides afresh for every op on those records.

**Test.** "an addition counts once in a job that comes back to a space where it was shown pending" in `js/client/test/moves.test.ts`, and
the random tests in `js/client/test/roaming.test.ts` and `client/roaming_test.go`.

**Cost.** None.

**Review.** If the SDK keeps showing the ops of an earlier stay, the test reads 10 for 5.
