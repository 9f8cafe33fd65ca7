# A new app's removal of a much changed item does nothing, and its change reaches one of two replacements

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [a fix for items with no key](keyless-item-is-missed-or-mistaken.md). Neither case is a conflict, and in both only old apps have written the array so far.

- Bo's old app changes half the values of one part, and replaces another. Ana's new app, offline, removes the first, and it stays. Before that fix it went, with a conflict.
- Bo removes a part and adds two that share some values with it. Ana's change to the removed part goes to one of those. It did so before that fix too.

**Cause.** The server knows how many items were removed, but not which. If one must have been replaced, `nameStrangers` sets aside every item that is unlike the one with which it would be paired, which includes the changed part. And it pairs them only once, so a lens then takes the second new part in place of the first.

**Fix.** None yet, and none has been built. The fix that caused the first case was kept: in 10,000 random histories it mended five silent errors, in which a change reached the wrong item, and caused this one. A `key` avoids both cases.

**Test.** `TestANewAppRemovesAMuchChangedItemThoughAnotherHasBeenReplaced` and `TestANewAppsChangeToARemovedItemReachesNeitherOfTwoNewOnes` in `model/lens/known_test.go` are expected to fail.

**Cost.** None.
