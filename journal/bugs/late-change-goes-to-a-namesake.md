# A late change goes to an item that has taken the place of its namesake

**How it showed.** Jobs a and b each had a part `p`. A new app moved the first to job c, and then the second to job a. An old app's late change to the first was made to the second, and nobody was told.
A review of [the third move](third-move-doubles-item.md) found it, in one of 4,000 random histories. In one other, with two rejected moves of namesakes, an item ended in two records with no conflict. That one has no test.

**Cause.** A relocation looks for an item by its id, and first in the record that the edit names. It does not ask whether the item there has arrived since.

**Fix.** None yet. Nothing has been tried.

**Test.** `TestALateChangeFollowsAnItemWhoseNamesakeHasTakenItsPlace` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
