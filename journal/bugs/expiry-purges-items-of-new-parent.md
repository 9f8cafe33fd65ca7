# Expiry purged the live items of another record

**How it showed.** Photos were a list in jobs, and were later embedded in sites by the same field. When deleted job 7 expired, live site 7 lost its photo.

**Cause.** Items counted as owned by a parent if every version linked them by the same field, whatever table that named.

**Fix.** The table must be the same in every version too.

**Test.** `TestAnItemDoesNotExpireWithANamesakeOfItsParent` in `internal/shard/space/links_test.go`.

**Cost.** None.

**Review.** With only the slot compared, the test fails. Nothing else was run against it.
