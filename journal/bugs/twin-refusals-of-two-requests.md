# A deleter is told of too few edits if several HTTP requests repeat one

**How it showed.** Four requests in quick succession each had the same edit to a deleted job fifty times. The deleter's device listed 60 of the 200.

**Cause.** The repeats of one request are [logged a millisecond apart](twin-refusals-listed-as-one.md), so they take up the times of the requests that come next. A device knows such a conflict by its time and its work.

**Fix.** None yet. Nothing has been tried. The space would have to remember the last time that it gave to each such work, or an HTTP writer's edit would need a number that outlasts a move.

**Test.** `TestRefusalsOfTheSameWorkInTwoRequestsHaveDifferentTimes` in `internal/shard/space/twins_test.go`, which is expected to fail.

**Cost.** None.
