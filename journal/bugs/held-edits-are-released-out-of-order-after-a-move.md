# Held edits are released out of order after a move

**Found by** an independent test of the core.

**How it showed.** A program submitted a job, the job moved, and the program approved it. A broken rule held both edits. The mended rule allowed approval only after submission, and refused the approval. That was kept.

**Cause.** Each space releases the edits that it holds, and does not wait for the spaces that the record has left.

**Fix.** Since 0.4, [a move is refused](../refusing-moves.md) while a rule holds an edit to any of its records.

**Test.** `lab/bugs/moves-and-held-edits.test.js`.

**Cost.** A move reads the edits that its space holds.
