# Somebody who lost nothing is told of an item that came along

**How it showed.** Ana changed a part that only her rejected edit had added, which [brings it along as a conflict](rejected-change-comes-along.md). Bo was named as the loser, only because he had last written the array.

**Cause.** The conflict's lost side is the record's last cell.

**Fix.** It is fixed for a list, and for an array, a map or JSON that has no rule. To name Ana as the loser too had been tried, and Bo was then not told if he had removed the part while her pending change hid that from her.
But an edit now [does not claim to have seen a write that was covered](covered-write-is-overwritten.md), nor [one to an item of a list](covered-change-to-an-item-is-overwritten.md), so that case is an ordinary conflict with Bo. If the edit has seen all the writes, the loser is its own author.

It is still open where an edit says nothing of the kind: in an array that merges and is no list, in a field that lenses cut up, and in an edit that is retried or held. So it is in a chained conflict, which is worked out when it is read.
To lower the cursor does not help an array that merges, since its items have no identity there, and the removal and the change would not clash.

**Test.** `TestOnlyItsAuthorIsToldOfAnItemThatComesAlong` in `model/lens/rebase_test.go`. `js/client/test/covered.test.ts` has both cases on real devices.
`TestOnlyItsAuthorIsToldOfAnItemThatComesAlongIntoAnArrayThatMerges` in `model/lens/known_test.go` is expected to fail, and `TestWhoeverRemovedAnItemIsToldIfAnEditOnTopBringsItBack` guards the other case there.

**Cost.** The lost side of such a conflict is the array as it stood, under the name of the edit that changed it.
