# Two runs of a revert that a rule held took 500 off twice

**Found by** an independent test of the operator's tools.

**How it showed.** Both edits were applied once the rule had been mended.

**Cause.** A plan does not see held edits.

**Fix.** A revert's edits are refused instead of held, as an import's are.

**Test.** `TestAnEditThatARuleCannotJudgeIsNotHeld` in `internal/ops/revert`. It failed without the fix.

**Cost.** None.
