# A write to an unwrapped field was rejected, because an earlier edit had been

**How it showed.** Ana, offline, filled in an empty field that shows a list's first item, in an edit that was rejected for another op. Her next write to that field was rejected too, as `record_missing`, although the job exists. With any other field it would have been applied.

**Cause.** The first write creates a row, and the later ones update it.

**Fix.** The server turns an update of a missing row into its create, if the id is one that is made for a first item, and the op has all that a create needs. If the first edit is retried later, it writes that row.

**Test.** `TestAWriteMakesTheFirstRowIfTheEditThatMadeItWasRejected` in `internal/shard/space/aim_test.go`.

**Cost.** Such an edit starts a proposal of its own. If the field shows an object, and the write lacks a required field of it, it is still rejected and kept. So is a clearing, which has nothing to clear.

**Review.** Its test fails without it. We tried a sum, a set and a text, a third write, a first edit that was held or retried, a colleague who made the row, a job that was deleted or moved, and a row that had left with another job. The fix had caused [a wrong sum](late-first-row-replaces-a-sum.md), did not cover a moved job, and got `partly_applied` for the row that had left. All three are fixed.
