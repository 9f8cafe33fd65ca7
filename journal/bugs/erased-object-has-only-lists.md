# An erasure lost track of a renamed object that had only lists in it

**How it showed.** The objects `home` and `work` each held a list and no other field, and one version swapped their names. An erasure of the first `home` named the fields that the other object gained later, and not its own. After a plain rename it left out the later fields.

**Cause.** [An object is followed](erased-object-takes-anothers-name.md) by where its fields show in the next version, and a list is no field of its table.

**Fix.** It is followed by its lists too.

**Test.** `TestWhatAnErasureOfFieldsNames` in `model/schema/migration`.

**Cost.** None.
