# A review left out misled edits to records that had moved

**Found by** an independent test of migrations and rollbacks.

**How it showed.** `migrate review` omitted a late edit from the bad version that had followed its job to another space. It also omitted an old app's edit to a job that had brought a wrong value to its crew.

**Cause.** The review compared the edit's cursor, from one space, with a position in another. It also skipped every space in which no version with the lens had written.

**Fix.** An edit that has followed its record is listed whatever its cursor. A space is reviewed from the first arrival of a record that such a version has written.

**Test.** `lab/bugs/review-of-moved-records.test.js`.

**Cost.** A review now reads the log of every space, and names every space whose log no longer goes back to the publication.
