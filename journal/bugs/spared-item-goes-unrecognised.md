# Erasing again still destroys some items that the erasure had spared

**How it showed.** A job gave a photo away after a backup, and was erased. After a restore, `erase again` took the photo with the job and reported success, in each of three cases. Another photo had had its id, so that the move renamed it. An old app had corrected its key before the move. Or its next job had moved to another space, given it on, and been erased.

**Cause.** [The list](erase-again-takes-a-spared-item.md) named an item by its id in its last record. An id that is derived from an item's values changes with them. And the list left out an item whose last record in the space had been erased.

**Fix.** The list has the id that the item had in the erased record, and says whether that was derived. If so, a record that has any item with a derived id is refused until as many such items have left it in the restored cluster. An item is left out only if its row is surely its last, which it is not if the row is full or its record has ever moved.

**Test.** `TestTheListOfErasuresSparesAnItemWhateverHasBecomeOfIt` in `internal/edge/api`.

**Cost.** `erase again` refuses more records than it must. It does so if the backup is from before a spared item with a derived id was added, or from after it was given away in another space, or if an item was erased with a record that had moved. `erase record` then takes the record.

**Review.** Its test fails without the count of derived ids, and without the exception for a record that has moved. In 150 random stories, each erased record that had given a surviving photo away was listed with `spared`. The count [could be met by an item that had been erased](erased-item-passes-for-a-spared-one.md), and a spared one was then destroyed. That is fixed.
