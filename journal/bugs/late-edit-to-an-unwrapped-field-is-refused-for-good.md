# Nothing could apply a late edit to an unwrapped field

**Found by** an independent test of histories under faults.

**How it showed.** Offline, Ana filled in a job's engineer and its notes in one save. The job moved, and Bo filled in the engineer too. Her edit and its retry were `id_taken`, and an admin's apply got 422.

**Cause.** Both had created the list's first entry under one id, with different homes.

**Fix.** [The later create takes the home of the entry that has the id](unwrapped-field-is-rejected-for-good-after-a-move.md).

**Test.** "two people fill in an unwrapped field" in `lab/bugs/children-across-versions.test.js`.
