# A photo that is erased during a rolling upgrade can stay

**Found by** an independent test of erasure.

**How it showed.** A job [had moved away and back with late photos](erased-photo-stays-after-a-job-came-back.md), and was erased while
one node of three still ran release 0.2. A photo was still served twice `--erase-within` after that node's upgrade, in 4 of 8 runs.

**Cause.** It was not traced. By reading, a leader of release 0.2 spares the lent photo as it always did, and forgets that it was to go.

**Fix.** None was tried, and the bug is open. The four runs that erased after the last upgrade left no photo.

**Test.** None yet. It needs a node of release 0.2 to lead one of the two spaces.

**Cost.** None.
