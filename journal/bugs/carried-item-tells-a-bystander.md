# Somebody who lost nothing is told of an item that came along

**How it showed.** Ana changed a part that only her rejected edit had added, which [brings it along as a conflict](rejected-change-comes-along.md). Bo was named as the loser, only because he had last written the array.

**Cause.** The conflict's lost side is the record's last cell.

**Fix.** None yet. To name Ana as the loser too was tried. Then Bo is not told if he had removed the part, while her pending change hid that from her, and his removal is undone. The record holds the same cell in both cases,
and her op the same base, so nothing that a replica has tells them apart. The op would have to say how much of the log its author had seen at her first pending edit.

**Test.** `TestOnlyItsAuthorIsToldOfAnItemThatComesAlong` in `model/lens/known_test.go`, which is expected to fail. `TestWhoeverRemovedAnItemIsToldIfAnEditOnTopBringsItBack` in `model/lens/rebase_test.go` guards the other case.

**Cost.** None.
