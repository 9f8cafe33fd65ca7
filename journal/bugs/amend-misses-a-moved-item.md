# An amendment does not repair an item that was moved to another record

**How it showed.** An old app measured a part as 200 mm. Under a wrong divisor, a new app moved the part to another job. After the amendment it read 2,000 mm.

**Cause.** A move adds the item to the other array as the mover's version shows it. That record has no earlier cell for it, so each of its values counts as typed by the mover.

**Fix.** None yet. To write the move as an old app would repairs this part, but then spoils one that a new app had measured: 20 cm read 2 after the amendment. A move must carry, for each field, the version that wrote it, and an op cannot name another version's slots.
A second design left the move as it is, and added an op that states the old app's value again in the old slot, with a base that lacks it. In a prototype that repaired the part, with an id of its own or without, and kept its row's id.
But the edit is then invalid for its version, and the log shows that op as empty. The cells of an edit share one version, in which a conflict's side is written again. So the shard would have to log the op as an edit of its own, which has not been tried.
Two more designs were reasoned about, and not built. The move could state the old value in the lens's memory, which is a slot of the mover's own version. But a lens keeps what it remembers only while the item still reads as that, which after an amendment it does not.
Or a read could take the moved item back through the lens of its time, and forward through the amended one. That loses whatever the wrong lens had rounded off, and the cell would still have to say which fields its author had only copied.

**Test.** `TestAnAmendmentRepairsAnItemThatWasMoved` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
