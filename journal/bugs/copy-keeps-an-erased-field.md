# A long copy of a quiet shard kept an erased field past the hour

**How it showed.** By reading, and then in a test. A large shard has been on its way for two hours when a field is erased, which rewrites every page. To send those again takes two more hours, in which both ends kept the old values (P18).

**Cause.** A copy that [goes on from a later state](copy-keeps-erased-values.md) always sent all of the changes, and then as much again that was new, however long that took.

**Fix.** A pass may hurry. If the old values have stayed for three quarters of `--erase-within`, the sender tells the receiver to drop every row that it has yet to bring up to date, and lets go of the older state. Those rows then count as unsent. A pass that hurries also stops as soon as its own state is too old.
At most eight passes of one copy hurry, so that every copy ends.

**Test.** `TestACopyKeepsNoErasedValuesAfterAllItsRowsHaveChanged` and `TestACopyWhosePassesAreCutShortEndsAsItsLastMoment` in `internal/shard/space/transfer_test.go`.

**Cost.** The stream of a copy has one more marker. A pass that is cut short throws away rows that may not have changed, so at worst a repair sends the shard eight more times.

**Review.** Its tests fail if no pass may hurry. A second reader ran the test of passes that are cut short with 100 new seeds, with files from 1 KiB to 8 MiB and from no churn to four times as much. Every copy ended as its last state.
