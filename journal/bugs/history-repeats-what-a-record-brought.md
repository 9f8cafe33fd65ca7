# A paged history repeated the writes that a record had brought from another space

**How it showed.** A record had rejected edits, and then moved away and back. With a small `limit`, its writes were under `earlier` on several pages.

**Cause.** A page took them in when it read the arrival, and kept them when conflicts or rejections then ended it sooner.

**Fix.** They are only on the page that has the arrival.

**Test.** `TestAPagedHistoryHasTheWritesBeforeAnArrivalOnce` in `internal/edge/api/move_test.go`.

**Cost.** None.

**Review.** The test fails if every page lists them. Pages of a record that had left and come back still differed: see
[paged-history-forgets-an-earlier-stay](paged-history-forgets-an-earlier-stay.md).
