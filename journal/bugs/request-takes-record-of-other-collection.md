# An erasure or a move takes a record of another collection than the one named

**How it showed.** Version 2 has `jobs` and `repairs`, the sides of a partition. An admin erased `repairs/7`, which does not exist. The call succeeded, and `jobs/7` was gone for good. A delete or a move of that id is refused. Separately, a move of a bill, which is a part of its job, took the whole job to the other space. The documents say that a record with a parent is refused, and an erasure of the bill is.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/request-takes-record-of-other-collection.test.js`, which is expected to fail.

**Cost.** None.
