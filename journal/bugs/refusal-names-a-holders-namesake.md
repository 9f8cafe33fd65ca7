# A refused erasure tells the admin to erase the wrong record

**How it showed.** A job gave a photo to another and moved away, and a new job took its id. The erasure of the second job answered: `jobs "first" in north: erase that one first`. Whoever did so destroyed the new job, and was then refused again.

**Cause.** [The refusal](erasure-hides-a-former-holder.md) named the holder by its id and by the space in which it had had the item. An erasure of that id means the last record that has had it there.

**Fix.** If the holder has moved, the refusal names the space to which it went. If it has expired, or its address has, and another record has its id, the refusal says so, and no longer advises erasing it.

**Test.** `TestARefusalSendsNobodyToTheNamesakeOfAFormerHolder` in `internal/edge/api`, and `TestAFormerHolderThatHasExpiredIsToldFromItsNamesake` in `internal/shard/space`.

**Cost.** None.

**Review.** The test of a move fails without it. In 150 random stories, 17 refusals named a space that the holder had since left, because [it was followed for only one move](refusal-follows-one-move.md). That is fixed, and none then did. We did not try an address that has expired.
