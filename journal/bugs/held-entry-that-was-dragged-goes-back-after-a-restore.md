# After a restore, an entry that had been dragged went back to the end

**Found by** an independent test of the later fixes.

**How it showed.** Bo added a step to Ana's new job, and dragged it to the top. After a restore he returned first. Once the job had returned, the step was last, and nobody was told.

**Cause.** The step's create was [held for the job](edit-returns-before-its-records-create.md), but its drag was skipped, as that of a missing entry is.

**Fix.** The drag is held too.

**Test.** "the drag of an entry waits with the entry's create" in `lab/bugs/returning-edits.test.js`.
