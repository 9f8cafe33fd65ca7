# A late write to one array was lost if its edit removed an item from another

**How it showed.** One offline edit gave a note to a photo that had only an id, and removed a part from the same job. The job had gone to another space. The edit was accepted, and the note was lost with no conflict.
A review of [the fix that brought claims](item-move-is-split-between-spaces.md) found it.

**Cause.** The new space knows a claim by its form, and leaves it out if its item is there. It did not check that the claim and the removal were of one array and one item.

**Fix.** It checks both.

**Test.** `TestAWriteToAnotherArrayIsNotTakenForAClaim` in `internal/shard/space/items_away_test.go`.

**Cost.** None.

**Review.** Its test fails with the fix undone. We also tried an edit that has a claim's form within one array: it fills in an item that had only an id, changes another, and removes the first.
The other's change is kept, whether it has an op of its own or shares the first, and whether or not the job has left.
