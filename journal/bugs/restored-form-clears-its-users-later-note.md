# A restored form cleared its user's later note

**Found by** an independent test of the fixes.

**How it showed.** A form that was restored with its first `shown` cleared a note that the same device had since written on its entry. There was a conflict.

**Cause.** `savedBefore` in `restored.ts`, from `9ed719b1`.

**Fix.** None was tried. That commit stays, since the user is told and the value is kept.

**Test.** None.
