# Two kinds of edit did not say that they had heard of a rejected create

**How it showed.** In the review of [an earlier fix](restore-revives-a-rejected-create.md). An edit to the record that had the id lacked the entry which lets it through after a restore, so it would be rejected and kept.
That was so for a form that had missed a write, and for any edit if the rejected one had written 256 values before that create.

**Cause.** The SDK left the entry out whenever an edit claimed less than the cursor. And it looked for the record among only the first 256 writes of the rejected edit. The Go client had neither fault.

**Fix.** The entry is left out only if a record is held steady or withheld, or the edit is made again. The records that [the verdict names](restore-forgets-a-rejected-create.md) go first among those that are remembered.

**Test.** The two tests that end in "says that it had heard of a rejected create" and begin "an edit that is made", in `js/client/test/restores.test.ts`.

**Cost.** One more field in a rejected edit.

**Review.** It holds for a form that has missed a write after a large edit, also if that was dismissed or had no values. It does not for the first records of a verdict that names more than 256.
[That has since been fixed](many-taken-ids-are-forgotten.md).
