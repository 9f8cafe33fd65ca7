# A device that has moved an item has a conflict with itself after a relaunch

**How it showed.** In the promise check's run of clashes, with seed 8135 on five nodes, episode 297 had a conflict whose two sides were one device. Offline, it had moved an item of an extracted array to another record,
changed that item, been launched again, and changed another item of the first array. A colleague had changed both items unseen. The losing side has the colleague's values under the device's name. No value is lost.

**Cause.** The server makes the edit that changes the moved item write the first array too, as in [a clash that is listed twice](one-clash-listed-twice.md). The device does not know that. Its next launch named only the pending edits that
it knew to write that array, so the other counted as unseen. Any relocated write had the same fault.

**Fix.** A write to an array that some version has extracted follows the last pending edit of every other launch, as a delete does. Both clients do that.

**Test.** "whoever made such an edit has no conflict with it after a relaunch" in `js/client/test/arrays.test.ts`, and `TestAWriteToItemsThatCanMoveFollowsTheLastEditOfAnEarlierLaunch` in `client/queue_test.go`.

**Cost.** Such an op is a few bytes longer for each earlier launch that still has a pending edit.

**Review.** The Go client's test fails without the fix. In [599 random histories on a real node](one-clash-listed-twice.md), the SDK's devices were often launched again between their offline moves and changes. No conflict had one device on both sides.
