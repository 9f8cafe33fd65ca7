# Late entries were slow to reach a job that had moved several times

**Found by** an independent test of the core.

**How it showed.** Forty late entries took 40 s to sync after ten moves of their job. They had taken 3 s before.

**Cause.** [An earlier fix](cut-off-writer-still-edits-the-entry-she-added-late.md) moved a new entry's seat into every space on its parent's way. Each step was a whole move, followed by a growing pause.

**Fix.** We undid that fix, so the seat goes straight to its parent's space.

**Test.** "A late entry skips the spaces that its parent has left" in [move_test.go](../../internal/edge/api/move_test.go). It checks the route, and not the time.

**Cost.** The bug that the earlier fix closed is open again.
