# A late edit is rejected for removing an item that is now in another space

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a second reading of the grounds for rejection. Offline, Ana gives job a a title, and removes its saw. Meanwhile the office gives the saw to job b, and moves job b to another space. Her whole edit is rejected as `record_missing`, and kept, although job a is where it was.
If she had changed the saw, her edit would have been applied, with a conflict.

**Cause.** A late edit is forwarded only with the records that it names, and hers does not name job b. To apply it would leave the saw there and tell nobody, so `followItems` rejects it.

**Fix.** None yet. We had the server apply such an edit, and mark its write to the array as disputed. The title was then saved, but the conflict showed an empty array on both sides, and named Ana as the winner.
The saw stayed in job b whichever side she kept, and nothing mentioned it any longer. That loses her removal, which the rejection keeps and explains, so we left the rejection.
A fix must forward the removal to a record that the edit does not name, and that the old space may no longer know.

**Test.** The first test in `lab/bugs/valid-edit-is-rejected.test.js` is expected to fail.

**Cost.** None.
