# After a restore, the removal of an item is lost if its addition is sent again later

**How it showed.** In a review of [the same bug in words and members](removal-overtakes-its-addition.md), and then in a test. Ana has removed Bo's item from an array that has become a list.
A restore loses his addition, her removal finds nothing, and his device sends the addition again. The item is back, and nobody is told.

**Cause.** That fix left such lists out. The review also found that its marks counted against no quota. Each holds its record's id, so an edit of 1 KB could leave over 50 KB for good.

**Fix.** The pieces of a list are the ids of its items. An item whose id was made from its content is also marked if it is changed, since [it would otherwise be doubled in silence](item-is-doubled-for-want-of-proof.md).
Each new mark counts against the quotas of its space and its writer.

**Test.** The cases of items in `TestAnAdditionThatComesAfterItsRemovalIsAConflict`, and `TestTheMarksOfRemovalsCountAgainstTheQuota`, in `internal/shard/space/reordered_test.go`.

**Cost.** Two marks for each such item, as for a word.

**Review.** We tried each pair of three versions, with items that have ids and with items that have none. In 14 of those 18 cases [the item still came back in silence](removal-overtakes-an-addition-in-another-form.md). That is fixed.
