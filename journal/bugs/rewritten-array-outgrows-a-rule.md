# An array that was written afresh still grew too large for a rule to read

**How it showed.** A lens converted the parts of a job, and a rule counted them. A device that had missed nothing moved fifty small parts into the job, and the 34th move was held as `rule_undecided`. Had it missed a write, all fifty would have been applied.
A review of [the fix for that case](restatements-hold-edits-under-a-rule.md) found it.

**Cause.** An array that may be written afresh was always restated. But it is then stored once on each side of its lens, and those copies came to fill what a rule can read.

**Fix.** Moves are no longer restated once the copies alone would take half of that (`outgrowsRules` in `model/lens/restate.go`). The record gets the note that makes an amendment fail.

**Test.** `TestAnArrayThatIsWrittenAfreshLeavesRoomForARuleToReadIt` in `internal/shard/space/items_test.go`.

**Cost.** Under such a rule, an amendment stops repairing moves sooner, and says so. The copies that have been made stay, so the rule's limit is now met at the 46th of these parts, which is still sooner than with no restatements.
