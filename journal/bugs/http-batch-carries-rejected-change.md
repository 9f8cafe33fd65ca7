# A rejected edit took effect through the next one in its HTTP request

**How it showed.** A program sent two edits in one request. The first took a sum from 10 to 110 and was rejected. The second took it from 110 to 111, and the sum read 111 with no conflict.
A rejected item, word or street came along in the same way.

**Cause.** Only devices said that an op [was on top of an edit with no verdict](rejected-change-comes-along.md).

**Fix.** The node says so for an op that has a base, if an earlier edit of the request names its record or cannot be read. A program that sends its next request has had the verdicts on the last.

**Test.** `TestAnEditHoldsNothingOfARejectedOneInItsRequest` in `internal/edge/api/ontop_test.go`.

**Cost.** Two or three bytes in such an op.

**Review.** A second reader tried a rejected edit between two applied ones, a create as the second edit, items of a list, an invalid create of a whole list, an array, and a record that had moved. No rejected change came along.
