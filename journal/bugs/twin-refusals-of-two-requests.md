# A deleter was told of too few edits if several HTTP requests repeated one

**How it showed.** Four requests in quick succession each had the same edit to a deleted job fifty times. The deleter's device listed 60 of the 200.

**Cause.** The repeats of one request were [logged a millisecond apart](twin-refusals-listed-as-one.md), so they took up the times of the requests that came next. A device knows such a conflict by its time and its work.

**Fix.** A space remembers the time of the last HTTP edit that a delete turned away, and logs the next at least a millisecond later. A record that arrives raises that time to those of its own refusals.
This replaces the count that was kept for one batch. If the last time is over a day ahead, a clock has been put right, and the space starts again from the present.

**Test.** `TestRefusalsOfTheSameWorkInTwoRequestsHaveDifferentTimes` in `internal/shard/space/twins_test.go`, with and without a move between the requests.

**Cost.** Format: one new row in a space that has had such a refusal. After a burst of a thousand, a conflict shows a time that is up to a second late.

**Review.** It held. We sent twelve requests of three repeats each, with times that went back and forth, while the job moved through three spaces. The 36 conflicts had 36 times.
