# Erasing again after a restore destroys a child that the erasure had spared

**How it showed.** A photo was filed under the wrong job when a backup was taken. It was then given to the right job, and the wrong one was erased. The list of erasures named only that job. After a restore, `erase again` erased the photo as well, without saying so. The backup had the photo, and nobody had asked to erase it.

**Cause.** Not confirmed. Each line of the list seems to be a new erasure, which takes the children that the record has in the restored cluster.

**Fix.** None yet.

**Test.** `lab/bugs/erase-again-takes-a-spared-child.test.js`, which is expected to fail.

**Cost.** None.
