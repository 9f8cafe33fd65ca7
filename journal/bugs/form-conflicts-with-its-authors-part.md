# An old app's form conflicts with a part that its own author wrote

**How it showed.** In the promise check's main run, with seed 8601 on five nodes, the server listed a conflict between two edits of one device. The first wrote a postcode. The second, after a relaunch at a version with one field
for the address, was a form that showed that postcode and changed it. A colleague had written the city before the first edit, and wrote it again while the form was open. No value was lost.

**Cause.** It has not been traced. It needs both of the colleague's writes, and they must be to the part and not to the whole address.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/form-conflicts-with-its-authors-part.test.js`, which is expected to fail.

**Cost.** None.
