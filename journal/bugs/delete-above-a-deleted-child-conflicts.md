# A delete conflicts with writes that its author saw, if a record below has been deleted

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** The first audit, with `--seed 11901 --nodes 5`, had one violation: "P15 tablet-7.9#1004 is logged as having seen 6535, and saw 9427,9427". The audit is right.
The tablet had changed a loan's borrower and hours when its cursor was 6461. That edit was still pending when it received the office's write to another field of the loan, at 6536, and the office's delete of the loan, at 6840.
It then deleted the loan's work, and claimed to have seen only 6535. [The protocol](../../spec/protocol.md#writing) allows that only for a write that the edit replaces and that a pending edit had kept off the screen. Here the office's own delete had done that.

No data was lost or changed: the delete was applied, and the audit found nothing wrong with any read. But such a delete counts as racing with the later writes that its author did see. In a small case, a colleague is told that he has lost a note which the deleter had on her screen.
The audit does not record conflicts, so we cannot say whether that run had such a one.

**Cause.** [A pending delete of a record below covers all the later writes to it](delete-hides-a-covered-child.md). `coveredWrites` in `js/client/src/edit/covered.ts` takes any deleted record that has a pending edit for such a one, and does not ask whose delete it was.
The Go client's `eachCovered` passes over a record that the server has deleted. We read that code, and did not run the case in Go.

**Fix.** None yet. One was built and undone: the SDK passed over a deleted record unless one of the device's pending edits deleted it. That cured this case, but hid a write in silence, which is worse than a needless conflict.
A sound fix must keep the claim low for a write that a pending edit had covered, and drop it only for the others. That was not built. The audit is unchanged, so it can fail in this way again.

**Test.** "nor is it if a colleague has deleted the record of that pending edit" in `js/client/test/covered.test.ts` is an expected failure. The test before it has the same story without that delete, and passes.

**Cost.** None.

**Review.** Of the fix that was undone. We ran 500 stories against a real node, with the fix and without it. They mixed two users' updates, deletes and restores of a child and a grandchild, with pending edits that were accepted or rejected, and then deleted the parent. Six had a step that the SDK refused.
With the fix, 16 hid a write that the deleter had never seen, with no conflict. Without it, 6 did, and [those are another bug](delete-hides-a-write-below-a-restored-record.md).
In the shortest of the ten, Ana's pending edit covers Bo's write to a visit, and he deletes the visit. She deletes the job, he restores the visit before her delete is logged, and her first edit is rejected. All ten have such a restore.
"a delete tells a colleague of a covered write to a record that he has deleted and restored" in `js/client/test/covered.test.ts` now guards that case.
