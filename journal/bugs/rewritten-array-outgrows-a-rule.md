# An array that was written afresh still grew too large for a rule to read

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** A lens converted the parts of a job, and a rule counted them. A device that had missed nothing moved fifty small parts into the job, and the 34th move was held as `rule_undecided`. Had it missed a write, all fifty would have been applied.
A review of [the fix for that case](restatements-hold-edits-under-a-rule.md) found it.

**Cause.** An array that may be written afresh was always restated. But it is then stored once on each side of its lens, and those copies came to fill what a rule can read.

**Fix.** None yet for the copies that have already been made. Moves are no longer restated once the copies alone would take half of that (`outgrowsRules` in `model/lens/restate.go`). The record gets the note that makes an amendment fail.

**Test.** `TestAnArrayThatIsWrittenAfreshLeavesRoomForARuleToReadIt` in `internal/shard/space/items_test.go`. `TestARuleCanReadAllThePartsThatHaveMovedToAnArrayThatWasWrittenAfresh` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** Under such a rule, an amendment stops repairing moves sooner, and says so. The copies that have been made stay, so the rule's limit is now met at the 47th of these parts, which is still sooner than with no restatements.

**Review.** The test fails without the fix. What remains is a bug: a rule could read all fifty parts in their first job, but the 47th move is held, and so is a colleague's removal of a part after it. Nothing is lost, but the job's parts wait until the rule is changed. Seventy parts that a new app created there were all applied. We tried no other lenses or rules.
