# A delete hides a covered write below its record, and nobody is told

**How it showed.** Ana had a pending edit to a part when Bo's write to it arrived, so she never saw his. She then deleted the part's job, and her first edit was rejected. The delete hid Bo's write with no conflict, which breaks P12.
If both write to the job itself, he is told. A review of [a fix for such deletes](delete-conflicts-with-its-authors-child.md) found it, but that fix is not its cause.

**Cause.** A delete [does not claim to have seen a covered write](covered-write-is-overwritten.md). Both clients look for those in the deleted record alone (`firstCovered` in Go, `coveredWrites` in the SDK), but a delete hides the records below it too.

**Fix.** None yet, and none has been tried. Both functions would have to look at each record below that has a pending edit.

**Test.** `TestADeleteTellsAColleagueOfACoveredWriteBelowItsRecord` in `client/known_test.go`, and "a delete tells a colleague of a covered write below its record" in `js/client/test/covered.test.ts`. Both are expected to fail, and both have the job's own case beside them, which passes.

**Cost.** None.
