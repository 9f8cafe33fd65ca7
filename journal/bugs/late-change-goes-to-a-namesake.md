# A late change went to an item that had taken the place of its namesake

**How it showed.** Jobs a and b each had a part `p`. A new app moved the first to job c, and then the second to job a. An offline colleague made that second move too. An old app's late change to the first was made to the second, and nobody was told.
A review of [the third move](third-move-doubles-item.md) found it, in one of 4,000 random histories.

**Cause.** The repeated move notes that its item has stayed. That note superseded the departure of the first item, which had the same id.

**Fix.** No such note is made if an item with that id has left the record, and is still elsewhere.

**Test.** `TestALateChangeFollowsAnItemWhoseNamesakeHasTakenItsPlace` in `model/lens/relocate_test.go`.

**Cost.** None.

**Review.** In 20,000 random histories of two such parts, a late change still went to the namesake in other ways. [Some are fixed](move-after-two-rejected-moves.md), and [some are not](namesakes-are-confused.md).
