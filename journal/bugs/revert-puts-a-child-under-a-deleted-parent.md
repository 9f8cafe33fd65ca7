# A revert put a visit back below a deleted job, and hid its report

**Found by** an independent test of the revert command.

**How it showed.** A script moved a visit, somebody deleted the emptied job, and a colleague wrote the visit's report. The revert succeeded, listed nothing, and the visit was gone.

**Cause.** The plan asked whether a record's present parents would be deleted, and not its wanted ones.

**Fix.** A link is left alone, and listed as `deleted`, if the wanted parent is or will be out of sight. That also covers a former parent which the same revert deletes.

**Test.** `TestStories` in `internal/ops/revert`, which failed without the fix.

**Cost.** None.
