# Ten offline moves made an array too large for a rule to read

**How it showed.** A lens converted the parts of a job, and a rule counted them. A device moved ten small parts into a job to which a colleague had added one unseen. The tenth move was held as `rule_undecided`.
A review of [restatements](amend-misses-a-moved-item.md) found it.

**Cause.** Each move and its restatement leave two cells, and a rule can read 64 KiB. The array is not written afresh if the mover has missed a write to it.

**Fix.** Once such an array has taken half of what a rule can read, its moves are not restated, and the record gets the note that makes an amendment fail. Their cells then take each other's place. To hold ordinary work under a lens that is right was worse.

**Test.** `TestRestatementsLeaveRoomForARuleToReadTheirArray` in `internal/shard/space/items_test.go`.

**Cost.** Under such a rule, an amendment stops repairing these moves at about the seventh, and says so. An array that may be written afresh, but would then read otherwise, still grows as before.

**Review.** We moved fifty parts under such a rule, with short and long ids, by a device that had missed a write and by one that had not. The first had every move applied, unless the array was too large for the rule from the start. The second was [held at the 34th](rewritten-array-outgrows-a-rule.md), and now is at the 47th.
