# On short connections, `synced()` never ended if there were several questions about erasures

**How it showed.** A device had rejected edits in three spaces that it did not follow, and each connection lasted for one question. Every connection asked the same one.

**Cause.** The answers were remembered by the connection.

**Fix.** They are kept with the goals of the call, and the questions that have no answer go first.

**Test.** "synced ends although each connection answers one question about erasures" in `js/client/test/consistency.test.ts`.

**Cost.** None.
