# A delete hides a covered write below its record, and nobody is told

**How it showed.** Ana had a pending edit to a part when Bo's write to it arrived, so she never saw his. She then deleted the part's job, and her first edit was rejected. The delete hid Bo's write with no conflict, which breaks P12.
If both write to the job itself, he is told. A review of [a fix for such deletes](delete-conflicts-with-its-authors-child.md) found it, but that fix is not its cause.

**Cause.** A delete [does not claim to have seen a covered write](covered-write-is-overwritten.md). Both clients looked for those in the deleted record alone, but a delete hides the records below it too.

**Fix.** Both clients look at every record below the deleted one. A pending delete of one of those keeps writes off the screen too, there and further down, so those count as covered as well.

**Test.** `TestADeleteTellsAColleagueOfACoveredWriteBelowItsRecord` in `client/relaunch_test.go`, and "a delete tells a colleague of a covered write below its record" and the tests after it in `js/client/test/covered.test.ts`.

**Cost.** A delete reads the records below its own. One that hides a covered write claims less of the log, so it may also conflict with a later write that its author did see, [as before](covered-write-is-overwritten.md).

**Review.** We read both clients side by side, and tried pending edits that give a child another parent. One that covers no write causes no conflict. But a covered write that had itself put a record below the deleted one [was still hidden in silence](delete-hides-a-covered-move.md), in both. That is now fixed.
