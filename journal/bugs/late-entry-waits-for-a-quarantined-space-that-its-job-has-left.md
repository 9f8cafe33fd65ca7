# A late entry waited for a quarantined space that its job had left

**Found by** an independent test of the core.

**How it showed.** A job moved twice, and the space between was quarantined. A tablet of the first space added an entry. That edit and all behind it waited, although none was for the quarantined space.

**Cause.** [An earlier fix](cut-off-writer-still-edits-the-entry-she-added-late.md) moved a new entry's seat into every space on its parent's way.

**Fix.** We undid that fix, so the seat goes straight to its parent's space.

**Test.** "A late entry skips the spaces that its parent has left" in [move_test.go](../../internal/edge/api/move_test.go).

**Cost.** The bug that the earlier fix closed is open again.
