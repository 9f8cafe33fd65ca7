# A former crew's writer could take a record that only had the id of one that once moved

**How it showed.** A job moved to another crew, and there expired, or moved on and was forgotten. That crew used its id for a new job. A writer of the
first crew then overwrote one of the new job's photos by a late edit, and put it under a record of her choice.

**Cause.** A space notes which records have come from another, since late edits from there may touch those. The note outlived its record.

**Fix.** The note goes when the record's id becomes free: when the record expires, or when its address does.

**Test.** `TestAGuestThatHasGoneForGoodGivesNoClaimOnItsID` in `internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** With the note never dropped, the test fails. Nothing else was run against it.
