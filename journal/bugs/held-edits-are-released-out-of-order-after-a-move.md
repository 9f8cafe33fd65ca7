# Held edits are released out of order after a move

**Found by** an independent test of the core.

**How it showed.** A program submitted a job, the job moved, and the program approved it. A broken rule held both edits. The mended rule allowed approval only after submission, and refused the approval. That was kept.

**Cause.** Each space releases the edits that it holds, and does not wait for the spaces that the record has left.

**Fix.** None yet, and none was built. A seat notes only programs' held edits, and not devices'. It would have to note both, and the new space ask those holders before each release.

**Test.** It is expected to fail in `lab/bugs/late-and-returning-still-open.test.js`.

**Cost.** None.
