# After an amendment, a move of an item had a needless conflict

**Found** by an independent test of the fix to misled writes, by a model. The laws of arrays had failed since that fix, and had not been run.

**Symptom.** Once a lens inside an array's items had been amended, a change of order could have a conflict with itself if a colleague had removed any item. A resolver that keeps items packed opened none, so the two decided differently.

**Cause.** The doubt about [a change that has no place](../correcting-a-misled-write.md) was extended to items, for the sake of those whose ids a `convert` computes. It took every base with a missing id, and in no past state, for one that a wrong lens had shown.

**Fix.** Where every lens keeps the ids, no amendment can have changed one, so there is no such doubt. An array that a `convert` computes can still have it needlessly.

**Test.** `TestLaws`, `TestLawsOnPackedItems` and `TestLawsOnSeedsThatHaveFailed` in model/resolve/array, unchanged.
