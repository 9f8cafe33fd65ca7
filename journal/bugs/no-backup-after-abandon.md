# No backup could be taken after `cluster abandon`

**How it showed.** The cluster was settled and served every space, but each backup failed with "could not catch up with the records that move between
spaces".

**Cause.** One space had heard of a position that another had lost in the recovery. The backup took the second for a part that was copied too early,
and copied it again until it gave up.

**Fix.** The backup tracks the round in which each part was copied. A part that was copied after the one that heard of it is not stale, whatever it
lacks.

**Test.** `TestAClusterThatHasLostHalfOfAMoveCanBeBackedUp` in `internal/ops/backup/moves_test.go`.

**Cost.** Each backup of such a cluster copies the shards concerned two or three times, and holds moves back meanwhile.

**Review.** The test fails if rounds are ignored, and the original case passes. Moves during such a backup broke the fix: see
[backup-misses-a-move-below-a-lost-position](backup-misses-a-move-below-a-lost-position.md).
