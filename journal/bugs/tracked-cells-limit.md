# After many writes by an old app, a new item took a removed one's hidden field

**How it showed.** An old app replaced one part of a job 40 times, each time in two edits. It then removed a part that had been tested, and later added another of its kind. The new part read as tested.

**Cause.** After 32 tracked cells in a row, each write took the place of the one before it, although only the two apart showed which item was which.

**Fix.** There is no limit. Two cells become one only if that pairs every item in the same way.

**Test.** `TestANewItemIsNewHoweverManyHaveComeAndGone` in `model/lens/items_test.go`.

**Cost.** An array with no ids keeps a copy for each such replacement, and reads fold them all. A write by a version that sees all of its fields ends the chain, unless a lens converts the items.

**Review.** The cells were counted after 200 random writes to five kinds of array. Only a converted one grows without end, and [it cannot be emptied](converted-array-cannot-shrink.md).
