# `changes` gave a value that the record never had

**How it showed.** The property test of followers found it. A follower that kept up was sent one text for a field, and a read gave another.

**Cause.** The record's latest write had been merged with cells that it then pruned. The stream applied that write again to the cells that were left.

**Fix.** After a record's latest write, the stream takes the record as it is now.

**Test.** `TestACopyThatFollowsChangesEqualsTheRecords/random_form` in `internal/edge/api/follower_test.go`.

**Cost.** None.

**Review.** Random edits of several ops found one more case: see [changes-show-an-unmerged-value](changes-show-an-unmerged-value.md).
