# A late create of a child goes to a namesake that has moved 64 times

**How it showed.** In the review of [an earlier fix](late-edit-follows-a-much-moved-namesake.md). Ana gave her job a photo offline, and the job passed through three spaces. In one of them another job took its id, and left and came back 64 times.
Her edit was applied, with no conflict, and the other job had the photo. After 63 times her own job had it.

**Cause.** By reading, `hasLostTrack` looks at the departures of an op's own record, and a new child has none. Nor is it asked in the space to which the edit was sent.

**Fix.** Every space on the way now asks the same of the parent with which a new child goes. The edit is rejected and kept if that parent's departure has been forgotten, and the oldest that is remembered was a namesake's.

**Test.** `TestALateChildGoesToNoNamesakeThatHasMovedMoreOftenThanIsRemembered` in `internal/shard/space/guests_test.go`.

**Cost.** A forwarded edit looks up the departures of each parent that it names.

**Review.** All three cases fail before the fix. It is the change to `astray` that closes them: without `hasLostTrack` they are still rejected, only with another code. No other story was tried.
