# A late removal of an item that was in another space did nothing, and nobody was told

**How it showed.** A part went from job a by way of b to c, and then a and b left for another space together. A late removal of the part from a was accepted, and the part stayed in c. That took one edit for both steps, or a later write to a.
The same happened if the part's new job had left, and another job had taken its id. A review of [the fix that rejects such removals](item-move-is-split-between-spaces.md) found both.

**Cause.** The server followed the item only to a departure with a higher position. One edit has one position, and a move of records gives one number to all positions between two of their cells. And the server took any record with the right id for the one to which the item had gone.

**Fix.** It follows a departure with the same position too. A record that is younger than the departure counts as missing. The edit is then rejected, and kept.

**Test.** `TestALateRemovalOfAnItemThatStrayedInTwoStepsIsRejected` and the one after it in `internal/shard/space/items_away_test.go`.

**Cost.** A late removal of an item that no longer exists is rejected, and not ignored, if the item's last record has since been in another space.

**Review.** Both tests fail with the fix undone. We tried 192 histories: eight paths of up to four moves among three jobs, some with returns, in one edit or several, after which the jobs left one by one in eleven ways, or stayed.
The late removal always took effect, was a conflict, or was rejected. It was rejected in 122 of them, and never if all the jobs had stayed.
