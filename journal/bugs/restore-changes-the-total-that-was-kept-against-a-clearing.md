# A restore changed the total that was kept against a clearing

**Found by** an independent test of restores, by a model.

**How it showed.** A stock was 5. Bo added 10, and Ana, who had not heard of that, added 100 and then cleared it. Bo kept his side, which was 115. After a restore in which Ana returned first, the stock was 10, and nobody was told.

**Cause.** A keep names a conflict, and takes its value from that. Bo's addition met an empty sum, so the conflict arose again with only his 10. The replay in turn had the right total, but nobody asked it. The total also lacked any addition that returned between the conflict and the keep.

**Fix.** A conflict over a total takes its figure from the replay. If earlier additions have returned since it arose, a keep replays the field again. One that returns after the keep is added as before.

**What we tried first.** We closed the open conflict and opened it again with the new total, so that it would also show the right figure. The test passed. But a record's history and the notices for parts both take a closed conflict for ended, and so would a repair. So an open conflict can still show a total that lacks a late addition, and a keep then gives the whole total.

**Test.** `TestATotalThatLostToAClearingIsTheSameAfterARestore` in `model/resolve`, with four keepers in six orders.

**Cost.** One more replay for such a keep. A field with over 128 writes out of turn is not replayed.
