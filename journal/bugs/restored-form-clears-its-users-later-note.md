# A restored form cleared its user's later note

**Found by** an independent test of the fixes.

**How it showed.** A form that was restored with its first `shown` cleared a note that the same device had since written on its entry. There was a conflict.

**Cause.** `savedBefore` in `restored.ts`, from `9ed719b1`.

**Fix.** [Second saves are now judged before they are written](../second-saves.md), so the repeat writes nothing.

**Test.** [second-saves.test.js](../../lab/bugs/second-saves.test.js).
