# An edit to an unwrapped field is rejected for good after a move

**Found by** two independent tests: of rollbacks, and of histories under faults.

**How it showed.** Ana fills in an unwrapped field offline, the job moves, and Bo fills it in too. The later edit was rejected whole as `id_taken`, and so were its retry and an admin's apply.

**Cause.** Both create the list's first entry under one id, but each with their own space as its home, so the second was taken for a stranger. If the entry had moved with the job, any create of it was refused.

**Fix.** A create of a first entry, and each op on top of that, takes the home of the record that has the id. It is allowed for an entry that has moved.

We first meant to give the entry its parent's home. By the code, Bo's create would then have had to fetch a seat from a space that he may not write to. Our first fix made an edit wait for ever if the entry was its first record, since the seat that the carrier had found was no longer the one that was checked. The test showed that.

**Test.** `lab/bugs/children-across-versions.test.js`, in four orders.

**Cost.** None.
