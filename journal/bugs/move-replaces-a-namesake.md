# A move replaced an item with the same id, whose own move had been rejected

**How it showed.** Jobs a and b each had a part `p`. A device moved the second away, which was rejected, and then moved the first into job b. The second part was gone, and nobody was told. A review of [the third move](third-move-doubles-item.md) found it.

**Cause.** On the device the id had become unique, and so had no suffix. The server merged the two as one item. The move had missed nobody's write, so there was no conflict.

**Fix.** Such a move is rejected as `id_taken`, and kept. To give the item another id instead would send the device's later edits to its namesake.

**Test.** `TestAMoveDoesNotReplaceANamesakeWhoseOwnMoveWasRejected` in `model/lens/relocate_test.go`. `TestAMoveOntoANamesakeIsRejected` in `internal/shard/space/items_test.go` has the shard's verdict.

**Cost.** A move on top of a pending edit also reads the array to which it goes.

**Review.** We added the second test, which fails without the verdict. In 20,000 random histories of two such parts, some edits after this rejection [reached the wrong part](move-after-two-rejected-moves.md), which is fixed.
