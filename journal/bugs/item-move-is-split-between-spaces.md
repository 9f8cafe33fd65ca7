# A late move of an item is split in two when its records have gone to another space

**How it showed.** A device moved a part from job a to job b offline, and a colleague moved it to job c. All three jobs then went to another space. After the device had synced, the part was in b and in c, with no conflict.
With no race, the part moved, but [an amendment](amend-misses-a-moved-item.md) then read its 200 mm as 2,000. A review of that fix found both.

**Cause.** Each record forwards its own part of a late edit. The new space logs one edit that removes an item and another that adds one, so it sees no move to [relocate](item-moved-twice.md) or to restate.

**Fix.** None yet, and none has been tried. The two writes would have to arrive as one edit, and the new space would have to know where the records' items had gone.

**Test.** `lab/bugs/item-move-is-split-between-spaces.test.js`, which is expected to fail.

**Cost.** None.
