# After a restore, the side of a text that somebody kept is not kept again

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** Ana had kept her side of a conflict over a merged text. After a restore, that edit was rejected as `conflict_closed`.

**Cause.** It has not been traced.

**Fix.** A returning `keep` counts if the digest is the same but for its epoch, and no write that first came after both sides has gone into the conflict this time. One that returns before its conflict is held. By reasoning, a colleague's write that has yet to return can only have made the first conflict smaller, which the digest's counts show.

We first made the digest cover the ops that raced with either side. The leader's shortcuts have no history, so they gave other digests than the full steps.

**Test.** `lab/bugs/returning-edits.test.js`.

**Cost.** A returning `keep` reads its record's history.
