# An erasure lost track of a renamed object that had only lists in it

**How it showed.** The objects `home` and `work` each held a list and no other field, and one version swapped their names. An erasure of the first `home` named the fields that the other object gained later, and not its own. After a plain rename it left out the later fields.

**Cause.** [An object is followed](erased-object-takes-anothers-name.md) by where its fields show in the next version, and a list is no field of its table.

**Fix.** It is followed by its lists too.

**Test.** `TestWhatAnErasureOfFieldsNames` in `model/schema/migration`.

**Cost.** None.

**Review.** We tried a list inside a nested object, beside another object's list of the same name, and a list that is renamed in the version that swaps the objects. Each erasure named the right fields. Both cases are now in the test.
