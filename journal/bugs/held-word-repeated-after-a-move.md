# A word that a held edit added or cut is miscounted, if its record has moved since

**How it showed.** "Seal is worn" became "Seal is very worn" in an edit that was held, and then "Seal is very very worn". The record then moved to another space. Once the rule had been mended, the text had one "very", and nobody was told.

**Cause.** [The fix](held-word-repeated.md) follows the device's later writes in the log, and after a move some may be in another space's. The held edit then goes by marks, which know a word only by its number and its neighbours.
So it does if the log has been trimmed past it, if its later writes take over 64 MiB to follow, or if its two texts would make the edit too large. A word that was cut and typed again may then be there twice.

**Fix.** None yet. Counting the copies in the record did not help here. The leader would have to read the logs of each space that the record has been in, which we have not built.

**Test.** `TestAWordThatAHeldEditAddedIsThereTwiceThoughItsRecordHasMoved` in `internal/shard/space/known_test.go`, which is expected to fail.

**Cost.** None.
