# "Apply again" claimed success for an edit that a new space had rejected

**How it showed.** After a move, the first request got 422 and the second 200, and the edit was listed as reapplied. It was in no record, and `restore` had restored nothing.

**Cause.** The old space marked the edit when it forwarded it. And it looked for deleted records only among its own.

**Fix.** It marks the edit when the delivery is finished, if all of it was applied. `restore` also covers the records that the edit names and that have moved. It cannot know of a deleted parent there that the edit does not name, so that still gets 422.

**Test.** `TestAnEditIsListedAsReappliedOnlyOnceItsNewSpaceHasAppliedIt` in `internal/shard/space/again_test.go`, and `TestMoves` in `internal/edge/api/move_test.go`.

**Cost.** None.

**Review.** Its HTTP test fails on the old code, as it should. A deleted parent that the edit does not name was [not restored](restore-after-move-misses-parent.md), and now is.
