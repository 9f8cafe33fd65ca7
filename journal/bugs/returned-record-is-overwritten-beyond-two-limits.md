# A create still overwrites a returned record in silence after 64 more departures, or beyond 256 fields

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [the fix for the usual case](create-overwrites-a-returned-record.md). While Ana's create was pending, the first job left and came back more than 64 times. Her create then replaced her own values with no conflict, as it did before that fix. A create that set 260 fields gave 256 conflicts.

**Cause.** A space remembers the last 64 departures of an id, so it no longer knows that one came before the create. An op has room for 256 marks.

**Fix.** None yet, and none has been built. A full list of departures could count as one that began early enough, and a create that has no room for its marks could be rejected.

**Test.** `TestACreateIsAConflictWithARecordThatHasComeBackMoreOftenThanTheSpaceRemembers` in `internal/shard/space/known_test.go` is expected to fail. So is `TestAWideCreateIsAConflictWithEveryValueOfARecordThatHasComeBack`.

**Cost.** None.
