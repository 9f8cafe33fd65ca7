# Erased values of a list stayed in a rejected edit's base

**Found by** an independent test of tokens, rules and erasure.

**How it showed.** A save with the whole job as its base was refused. One of the job's visits was erased, and then a field of all visits. Both values could still be read among the rejected edits.

**Cause.** The search of a caller's JSON looked only at the op's own table, and not into the lists inside the record.

**Fix.** It follows lists to any depth, in `set` as in `base`. An erased item keeps its id. An item of a base that has no id is blanked if any item of its table has been erased.

**Test.** `TestValuesThatAnyKindOfWriteHasPlantedAreFoundNowhereAfterAnErasure` in [planted_test.go](../../internal/services/erasure/planted_test.go).

**Cost.** None.
