# An erasure of an object follows the wrong one, if two have swapped names

**How it showed.** One version swapped the names of the objects `home` and `work`. An erasure of the first `home` then named the fields that the other object gained later, and not its own. If `work` instead took a name that `home` had given up, its erasure left its later fields.

**Cause.** [An object counted as renamed](erased-object-is-mistaken.md) only if the version before had no object of its new name.

**Fix.** It also counts as renamed if that other object keeps none of its fields under the name.

**Test.** `TestWhatAnErasureOfFieldsNames` in `model/schema/migration`.

**Cost.** None.

**Review.** Its test fails with the old condition. We tried three objects in a ring, a swap that is undone, one before the named version, one in the version that adds the fields, objects with the same fields, nested ones, and one that moves into another. All were right. [An object with only lists in it](erased-object-has-only-lists.md) was not, which is fixed.
