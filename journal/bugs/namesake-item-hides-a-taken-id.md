# An item that had a namesake could lose its id to another space

**How it showed.** Two jobs of a space each had a photo `1`. One was deleted, so the other's photo showed as `1`. A late edit from another space added a photo `1` and was applied, and the first became `1@theirs`.
While both jobs were live, a late edit could add a photo under the id `1@theirs`. That id then named the stranger's photo, and the other became `1@theirs@theirs`.

**Cause.** [The search](late-edit-renames-item-of-new-space.md) passed over an id that two items had, even if one was hidden. And it compared only the ids that are stored, not those with a suffix. A move used the same search.

**Fix.** Every item counts, under its own id and under those that it takes when it shares that.

**Test.** `TestAnItemThatHasANamesakeKeepsItsIDAgainstAnotherSpace` in `internal/edge/api/items_test.go`.

**Cost.** A move is also refused if two items of the new space already share the id of one that it brings.

**Review.** We tried an id with two suffixes, which is found, and a late edit that gives two moved jobs one id, so that one would take the suffixed id of an older item. That item kept its id.
But [the work on suffixes had no bound](long-item-id-stalls-the-search.md), which is fixed.
