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

**Review.** The property test was run on some 70 further seeds, with variants that add trimmed logs, expiry, edits of several ops, stale writers and a follower of
the space to which records move. That found [changes-miss-items-older-than-their-record](changes-miss-items-older-than-their-record.md) and
[changes-miss-an-expired-child](changes-miss-an-expired-child.md). Splits were not tried. Eight more seeds passed once shards had begun to rewrite edits that race
with an item's move.
