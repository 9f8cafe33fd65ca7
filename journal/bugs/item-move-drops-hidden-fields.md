# Moving an item to another record dropped the fields that the mover could not see

**How it showed.** An array had become a collection, and a later version added `finding` to its items. An app of the earlier version moved a part to another job, and its finding was gone, with no conflict. So was a quantity that the mover's version could not translate.

**Cause.** Such a move takes the item out of one record's array and adds it to another's. What a lens remembers of it stays with the first record.

**Fix.** An edit can write only the slots of its own version, so it cannot carry those values. Both writers now refuse such a move, before anything is confirmed. An app that shows the values can still make it. A value that the mover has not yet heard of is left behind, and is then a conflict.

**Test.** `TestAnItemDoesNotMoveIfThatWouldLoseAValue` in `model/lens/lower_test.go`, and its twin in `js/client/test/arrays.test.ts`.

**Cost.** Some moves that used to be applied are refused.

**Review.** A field that only an earlier version has was still dropped, and that is [fixed](item-move-drops-older-fields.md). Two devices that move one item to different records still leave it in both, with no conflict.
