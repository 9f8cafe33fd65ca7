# A restore that loses a migration wipes a sum

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The stock was 600. Ana added 24 on version 1, Bo a box of 12 on version 2, and Ana 1. The backup lacked version 2, so Ana returned at once, and Bo when it had been published again. The stock was 1, and nobody was told. A text and a set were wiped likewise.

**Cause.** A replay in turn took each step with the catalog of its own time. Ana's last step had been logged before version 2 was back, so it could not read the cell that Bo's had just left, and added to nothing.

**Fix.** In a replay, each step has at least the revision of the step before it. That is also what it had in the lost history.

**Test.** `TestAWriteThatReturnedBeforeALostMigrationKeepsWhatCameBeforeIt` in `model/resolve`. The finder's random stories with a lost migration ended silently wrong in 286 of 1,496, and now in none. The law of the order of return missed it, since its restores keep the catalog.

**Cost.** None.
