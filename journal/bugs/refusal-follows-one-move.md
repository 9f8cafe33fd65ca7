# A refused erasure named a space that the former holder had left

**How it showed.** A job gave a photo away, and then moved twice. The refusal to erase the photo's new job named the space in the middle. If another job had taken the id there, an admin who did as it said erased that one.

**Cause.** [The refusal](refusal-names-a-holders-namesake.md) followed the holder for one move only.

**Fix.** It asks each space in turn what has become of the record that arrived there, and names the last.

**Test.** `TestARefusalFollowsAFormerHolderThroughEveryMove` in `internal/edge/api/items_test.go`.

**Cost.** A refusal takes one more read for each of the holder's moves.

**Review.** We tried a holder that comes home, one that comes home and leaves again, and ways of three and four moves that visit a space twice. Each refusal named the right space, and to erase the holder there let the erasure through. We found nothing.
