# An erasure or a move takes a record of another collection than the one named

**How it showed.** Version 2 has `jobs` and `repairs`, the sides of a partition. An admin erased `repairs/7`, which does not exist. The call succeeded, and `jobs/7` was gone for good. A delete or a move of that id is refused. Separately, a move of a bill, which is a part of its job, took the whole job to the other space. The documents say that a record with a parent is refused, and an erasure of the bill is.

**Cause.** An erasure may name a record that is deleted, hidden or gone, so it never asked which collection shows it. A part has the key of its whole, and only an erasure refused that.

**Fix.** An erasure gets 404 if the record meets the conditions of another collection of the version, and not those of the one named. If the record has moved, the space that has it is asked. A move of a part gets 422. The check is left out for `reserve` at the version that began the table, since that is how `erase again` names every record.

**Test.** `TestAnErasureSparesTheOtherSideOfAPartition` and `TestAPartDoesNotMove` in `internal/edge/api/named_test.go`.

**Cost.** To erase a moved record of a collection with a partition or a filter takes one more read for each space on its way.

**Review.** The test of erasure fails without the fix. A second reader named the wrong side of a record that had moved twice, which got 404 and erased nothing. To repeat a finished move under the wrong side's name gets the first answer, and moves nothing.
