# An edit that was made as an erasure arrived kept the erased values

**Found by** an independent test of erasure under load.

**How it showed.** A user saved an edit to two records while the tablet was storing the erasure of one. The edit was rejected as
`record_erased`, and its values stayed in `db.rejected` and on disk.

**Cause.** The TypeScript SDK takes erased values out of the edits that are in its store, and this one got there a commit later.
The verdict does not say which record is erased, and the SDK asked that only of spaces that it does not follow.

**Fix.** It asks about every edit that it keeps as `record_erased`, as the Go client does. By reasoning, the same race is left for an
edit that is rejected on other grounds first, and for one that writes an erased field. Neither was tried.

**Test.** `lab/bugs/edit-during-an-erasure.test.js`, which makes the edit inside the erasure's commit.

**Cost.** While such an edit is listed and has values of other records, each sync asks one more question for every 32 of those.
