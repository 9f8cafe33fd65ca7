# An amendment does not repair an item that was moved to another record

**How it showed.** An old app measured a part as 200 mm. Under a wrong divisor, a new app moved the part to another job. After the amendment it read 2,000 mm.

**Cause.** A move adds the item to the other array as the mover's version shows it. That record has no earlier cell for it, so each of its values counts as typed by the mover.

**Fix.** None yet. To write the move as an old app would repairs this part, but then spoils one that a new app had measured: 20 cm read 2 after the amendment. A move must carry, for each field, the version that wrote it, and an op cannot name another version's slots.

**Test.** `TestAnAmendmentRepairsAnItemThatWasMoved` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
