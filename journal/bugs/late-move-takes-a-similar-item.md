# A late move of a removed item took a similar one, and nobody was told

**How it showed.** The items of an extracted array had no key. A part was removed, and another that differed in one field was added. A device's unseen move of the first took the second to another job, with no conflict, even if a new app had created it under an id of its own.
A late change did the same, if anybody had moved any other item out of that job. A review of [a like fix in the fold](late-change-goes-to-a-similar-item.md) found it.

**Cause.** Such an item's id changes with its content until a new app writes the array. So a relocation that did not find the id took the item that was most alike.

**Fix.** An item whose id somebody has chosen is never taken for one with a derived id. If a new app has written the array, and the item in the record is merely alike, the server writes the array with no base. That is a conflict with the unseen writes.

**Test.** `TestALateEditToARemovedItemIsToldIfItMayReachASimilarOne` in `model/lens/relocate_test.go`.

**Cost.** If an old app has changed the very item, and a new app has then written the array for the first time, such a late edit lists a conflict although it has merged. The guess is still silent if no new app has written the array, or if the similar item has since been moved.

**Review.** Its test fails without the write that has no base. We played 60 stories, with and without a lens that converts: either app removed the part and either added a similar one, or an old app corrected it, and a late edit moved, changed or removed it.
A new app's part was never taken, even after it had moved. Whenever an old app's similar part was taken, there was a conflict. A corrected part was never doubled.
