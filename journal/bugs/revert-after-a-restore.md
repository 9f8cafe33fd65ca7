# A revert after a restore deleted a colleague's work, or turned her 12 into -478

**Found by** an independent test of the operator's tools.

**How it showed.** Two devices' edits came back in the other order, with the right result. A revert of one then deleted a record with the other's work, spoiled a typed sum, or left a bad title and called it replaced.

**Cause.** A record's history is in the order of return, and the plan took that for the order of writing.

**Fix.** A plain value is replayed in the order in which it was first written. A field that merges is left whole and listed, since each step's result may hold later work. Any work since the last delete that stands keeps a restored record.

**Test.** `lab/bugs/revert-after-a-restore.test.js`. It failed without the fix.

**Cost.** In such a history a merging field is listed even where it could have been put back.
