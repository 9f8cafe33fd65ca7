# A delete hides a record that a covered write has put below it, and nobody is told

**How it showed.** In a review of [the fix for covered writes below a delete](delete-hides-a-covered-child.md). Ana had a pending edit that gave a visit to one job, when Bo's write that gave it to another arrived. She deleted his job, and her first edit was rejected.
The delete hid the visit with no conflict, which breaks P12.

**Cause.** Both clients looked only at the records that they showed below the deleted one, and her pending edit had taken the visit elsewhere.

**Fix.** They also look at those that the server has there.

**Test.** "a part that both have moved" in `TestADeleteTellsAColleagueOfACoveredWriteBelowItsRecord` in `client/relaunch_test.go`, and "a delete tells a colleague of a covered write that has put a record below its own" in `js/client/test/covered.test.ts`.

**Cost.** The Go client lists each record's children twice for a delete that has pending edits before it.

**Review.** We tried six more pairs of edits in the Go client. Bo was told if Ana's pending edit had deleted the record or cleared its parent. He was rightly not told if his write had put it elsewhere, or was below a record that she had moved away.
Nor was he if both had given it the deleted parent, where she saw what she deleted.
