# A device hides an item that it is sending again, after a second restore

**How it showed.** In the promise check's run of restores with seed 9874, as D43 for three seconds. It showed again when that seed was run with a trace of each device's queue.

**Cause.** A restore had lost an addition to an array, and a later change to the item had brought it along. So the addition [left its item out](retried-item-is-doubled.md) when it was sent again. A second restore then lost the change.
The addition waited its turn, and added the item after all. But until then it was shown as it had been queued, without the item.

**Fix.** While an addition waits, the view leaves its item out only if the record underneath has that item. The Go client sends no lost edit again.

**Test.** "a repeated addition shows its item while it waits, if a second restore has lost the change" in `js/client/test/restores.test.ts`.

**Cost.** The view works out the additions of a waiting edit each time that it applies it.

**Review.** Its test fails with the fix undone. We went on from its story: the addition was applied, and a third restore lost it. That [doubled the item](third-restore-doubles-an-item.md), for an older cause, and is fixed.
