# An item that its author had removed appeared when its held addition was applied

**How it showed.** Offline, a technician added a part and removed it again. The first edit was held, and the second was applied. Once the rule had been mended, the part was there. The same was true of a member of a set or a map, and of a word of a text. If the second edit changed the part instead, the held one undid that change, or added the part twice.

**Cause.** The removal found nothing to remove, and the held edit [merges with later writes](rejected-change-comes-along.md).

**Fix.** While a device has a held edit to a record, the shard notes what its writes on top of pending edits remove or change, and the held edit leaves that out.

**Test.** `TestAHeldEditLeavesOutWhatItsDeviceHasTakenBack` in `internal/shard/space/again_test.go`.

**Cost.** One mark for each such piece.

**Review.** Fifteen other backlogs were tried, and thirteen [ended wrongly](held-edit-undoes-what-was-put-back.md), several with a loss. The notes were redesigned.
