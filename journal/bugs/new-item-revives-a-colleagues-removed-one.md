# A new item came with the photos of one that a colleague had removed

**Found by** an independent test of the fixes to saves.

**How it showed.** A program with no `seen` added a check with no photos. An old check with that text was restored, with its photo and a conflict.

**Cause.** [My own fix](stale-list-quietly-undoes-a-removal.md) compared only an entry's own fields.

**Fix.** Its lists must be equal too.

**Test.** [stale_saves_test.go](../../internal/edge/api/stale_saves_test.go).

**Cost.** None.
