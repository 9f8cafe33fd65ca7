# The check of ordinary use took a kept value for a silent loss

**Found by** `make ordinary SEED=80001`, in its second season.

**How it showed.** The checker said that a delete had hidden a status which Bo had kept twice, and that he was not told.

**Cause.** The product was right. The delete's conflict named Bo and had his value. While the job was deleted, Cy knowingly kept his own side of a conflict with Bo's status, and undeleted the job, which closed Bo's conflict before Bo synced. Cy's side was a value that Ana had first written. The checker accepted a keep in a deleted job only if the keeper's side had written the value itself.

**Fix.** It also accepts the very value that the kept conflict offered (`lab/checks/ordinary/judge/hidden-keeps.ts`). The recorded season then has no untold loser.

**Test.** "a keep in a deleted job may bring back a third person's value" in `lab/checks/ordinary/hidden.test.ts`, which also requires the finding if the conflict offered another value.

**Cost.** None.
