# A cascade that was rolled back still rejects edits

**Found by** an independent test of rollbacks.

**How it showed.** Version 2 made jobs go with their site, and was rolled back and retired. After a site was deleted, its job was on show, but HTTP edits to it were `record_deleted`, and devices' edits opened conflicts. A review of the causes predicted that the delete would also conflict with earlier work on the job.

**Cause.** The resolver kept a table of parents from every version that was ever published.

**Fix.** That table is gone. The resolver goes by the links that moves and erasure use.

**Test.** `lab/bugs/children-across-versions.test.js`, with work before and after the delete.

**Cost.** A device that is still on the withdrawn version hides such a job, and gets no conflict. The versions in use show its work.
