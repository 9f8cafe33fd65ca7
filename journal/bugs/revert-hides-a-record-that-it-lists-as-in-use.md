# A revert listed a visit as in use, and deleted its job

**Found by** an independent test of the revert command.

**How it showed.** A bill referred to a new visit below a new job. The visit then answered 404.

**Cause.** References were checked for the record itself, and work for everything below it.

**Fix.** A reference is one more kind of work in `hasWork`, so it counts at any depth. It has a position, so it also protects a record that the script had restored. A deleted child that the revert brings back now counts too.

**Test.** `TestStories` in `internal/ops/revert`, which failed without the fix.

**Cost.** None.
