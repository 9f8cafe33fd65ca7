# On short connections, `synced()` never ended if there were several questions about erasures

**How it showed.** A device had rejected edits in three spaces that it did not follow, and each connection lasted for one question. Every connection asked the same one.

**Cause.** The answers were remembered by the connection.

**Fix.** They are kept with the goals of the call, and the questions that have no answer go first.

**Test.** "synced ends although each connection answers one question about erasures" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** The test fails without the fix. We looked, by reading only, for an answer that could count for a later call of `synced()`. There is none: answers are taken only while goals are open, new goals or a restore clear them,
and a question about other records counts as a new one.
