# `changes` showed a merged field as it was written, if its edit had a second op on the record

**How it showed.** One edit added a tag to a set, and then changed the same record's title. The record had both tags, and a follower had only the new
one.

**Cause.** The feed decided for each op alone whether to replay its record. The first op seemed to be the last write, and the second needed no past.

**Fix.** A record that is written again is replayed if any of its ops needs the past.

**Test.** `TestAMergeIsShownThoughItsEditWritesTheRecordAgain` in `internal/edge/api/follower_test.go`.

**Cost.** None.

**Review.** The test fails if only the last op is asked whether it needs the past. Followers equalled the records for six more seeds of the property
test.
