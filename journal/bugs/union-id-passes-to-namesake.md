# In a union, the id of an erased or moved record passes to its namesake

**How it showed.** An email and a call both had the id `a`, and a union showed them as `a` and `a@calls`. An admin erased `a`, and the call then showed as `a`. The same request again, which the documents say is safe, erased the call for good. A repeated move likewise moved both. An update of `a` over HTTP, with the cursor and the base of a read from before the erasure, was applied to the call. A device's offline update did not reach the call, and neither did a late update over HTTP after a move.

**Cause.** The oldest record keeps a shared id, even while it is deleted. One that is erased or has moved is no longer a record of the space.

**Fix.** Once one of two namesakes has gone, an erasure or a move of the bare id gets 422, and the answer gives the two ids that say which is meant, such as `a@emails`. Those work whether or not the record is still there. An HTTP edit whose cursor is from before the erasure is taken to be for the erased record, and is rejected as `record_erased`. One with no cursor reaches the record that shows under the id.

**Test.** `TestARequestForAGoneRecordOfAUnionSparesItsNamesake` in `internal/edge/api/named_test.go`.

**Cost.** To repeat such a request is refused, where any other gets its first answer. An erasure does not keep which namesake was older, so an HTTP edit that races it is rejected even if it was for the one that is left.

**Review.** The test fails without either part of the fix. A second reader tried three namesakes, repeated erasures by the marked ids, and a delete and an update with a cursor from before an erasure. None reached a record that it did not mean.
