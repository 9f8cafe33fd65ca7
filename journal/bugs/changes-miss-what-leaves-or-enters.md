# A follower of `changes` was not told when a record left a filter

**How it showed.** A follower that kept up got no op when a record left a filter or a partition, or an item left an array, and only an update when a
record entered. Its copy stayed wrong. From cursor 0 the same edit had the right ops.

**Cause.** For a record's latest edit, the server compared the record with one that lacked the very values which that edit had overwritten.

**Fix.** A record of a table with a condition, a formula or a composite is always replayed from the log. Where the log is trimmed, the op is marked
`inexact`, and the change names the record in its new member `stale`.

**Test.** `TestTheOpsOfTheLatestEditSayWhatLeavesAndEnters`, `TestARecordIsStaleIfWhatAnEditOverwroteHasBeenTrimmed` and the property
`TestACopyThatFollowsChangesEqualsTheRecords` in `internal/edge/api/follower_test.go`.

**Cost.** Following such a table replays each edited record, mostly from a cache. Once a record's first edit has been trimmed, a follower reads it
again after each update.
