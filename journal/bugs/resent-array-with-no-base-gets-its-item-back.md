# An array that was sent again with no base got its removed item back, and nobody was told

**Found by** a model, from a reading of [the fix to resent edits](resent-http-edit-is-worked-out-afresh.md).

**How it showed.** Ana added a visit, and a program saved the array without it, with neither `seen` nor `base`. After a restore the program sent its edit again, and heard `applied`. Ana returned, and the visit was back with no conflict.

**Cause.** Such a write is compared with the array as it is. Nothing differed, so the write was not even logged.

**Fix.** It is logged although it changes nothing. An earlier write that returns after it, and changes what it shows, opens a conflict whose lost side is the array without that change.

**What is left.** The item still comes back until that side is kept, as `lab/open/admitted/resent-array-with-no-base-is-applied-and-its-removed-item-comes-back.mjs` shows. To drop the earlier write would give the former value. But its item would then never have existed, so later work on it would stray, and a keep of the conflict over its removal would be held for ever. The whole fix is to replay writes to items in turn.

**Test.** `TestAProgramIsToldIfAnItemReturnsToAnArrayThatItHadReplaced` in `model/resolve`.

**Cost.** A returning write to items looks through its field's history.
