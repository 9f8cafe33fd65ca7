# Somebody who lost nothing is told of an item that came along

**How it showed.** Ana changed a part that only her rejected edit had added, which [brings it along as a conflict](rejected-change-comes-along.md). Bo was named as the loser, only because he had last written the array.

**Cause.** The conflict's lost side is the record's last cell.

**Fix.** It is fixed for a list, and for an array, a map or JSON that has no rule. To name Ana as the loser too had been tried, and Bo was then not told if he had removed the part while her pending change hid that from her.
But an edit now [does not claim to have seen a write that was covered](covered-write-is-overwritten.md), nor [one to an item of a list](covered-change-to-an-item-is-overwritten.md), so that case is an ordinary conflict with Bo. If the edit has seen all the writes, the loser is its own author.

An array that merges and is no list, and a chained conflict, [were fixed later](last-writer-is-named-as-the-loser.md). The last writer is still told where a device cannot vouch for what it had seen: in a field that lenses cut up, and in an edit that is retried or held.

**Test.** `TestOnlyItsAuthorIsToldOfAnItemThatComesAlong` in `model/lens/rebase_test.go`. `js/client/test/covered.test.ts` has both cases on real devices.

**Cost.** The lost side of such a conflict is the array as it stood, under the name of the edit that changed it.

**Review.** Its test fails with the rule switched off. On real devices we tried an old app and a new one, with a colleague who had removed the item under her pending edit, had never had it, or had added and removed it in between.
It held for the new app. For an old app whose array a newer version shows as a list, it broke twice: a colleague who had lost nothing was still told, and one who had added and removed the item was not told at all. [Both are fixed](last-writer-is-named-as-the-loser.md). We did not try moves or restores.
