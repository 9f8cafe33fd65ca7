# A caption was replaced, and its conflict did not have it

**How it showed.** Bo changed a photo's caption and added 20 KB of other photos to the array. Ana, offline, changed the same caption. Hers won, and the conflict had neither side's value, so Bo's could not be kept.

**Cause.** The conflict of a merge that is made at once holds two new values, and omitted them if the write was much smaller than they were.

**Fix.** Such a merge is left to the fold if the array's items have ids. Its conflict then holds the lost value, which its own writer has paid for. A clash in a text or in plain members still omits large values.

**Test.** `TestASmallWriteThatClashesWithALargeArrayLeavesItInTheConflict` in `model/lens/losers_test.go`; "a clash over an item of a large array keeps the lost value" in `js/client/test/chains.test.ts`.

**Cost.** The record keeps a contested cell until somebody who has seen it writes the array.

**Review.** The Go test no longer fails if the merge is made at once, since a clash now omits no value at all. `TestClashesHaveBothSidesAndAreBoundedByTheirEdits` fails then, so the two together guard the fix. On a node, three devices changed one caption beside an item of 30 KB, from an old version or a new one, and the last in the second op of an edit. Each loser was told, with the value that was lost.
