# A write to an unwrapped field was rejected, because an earlier edit had been

**How it showed.** Ana, offline, filled in an empty field that shows a list's first item, in an edit that was rejected for another op. Her next write to that field was rejected too, as `record_missing`, although the job exists. With any other field it would have been applied.

**Cause.** The first write creates a row, and the later ones update it.

**Fix.** The server turns an update of a missing row into its create, if the id is one that is made for a first item, the parent is there, and the op has all that a create needs. If the first edit is retried later, it writes that row.

**Test.** `TestAWriteMakesTheFirstRowIfTheEditThatMadeItWasRejected` in `internal/shard/space/aim_test.go`.

**Cost.** Such an edit starts a proposal of its own. If the field shows an object, and the write lacks a required field of it, it is still rejected and kept. So is a clearing, which has nothing to clear.
