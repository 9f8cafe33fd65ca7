# A late edit is rejected for removing an item that is now in another space

**How it showed.** In a second reading of the grounds for rejection. Offline, Ana gives job a a title, and removes its saw. Meanwhile the office gives the saw to job b, and moves job b to another space. Her whole edit is rejected as `record_missing`, and kept, although job a is where it was.
If she had changed the saw, her edit would have been applied, with a conflict.

**Cause.** A late edit is forwarded only with the records that it names, and hers does not name job b. To apply it would leave the saw there and tell nobody, so `followItems` rejects it.

**Fix.** None yet. The server could apply the edit, and list the removal as the loser of a conflict.

**Test.** The first test in `lab/bugs/valid-edit-is-rejected.test.js` is expected to fail.

**Cost.** None.
