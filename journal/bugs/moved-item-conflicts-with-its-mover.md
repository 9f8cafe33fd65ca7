# A device that has moved an item has a conflict with itself after a relaunch

**How it showed.** In the promise check's run of clashes, with seed 8135 on five nodes, episode 297 had a conflict whose two sides were one device. Offline, it had moved an item of an extracted array to another record,
changed that item, been launched again, and changed another item of the first array. A colleague had changed both items unseen. The losing side has the colleague's values under the device's name. No value is lost.

**Cause.** Not known, since this was found from outside. The edit that changes the moved item also writes the first array, as in [a clash that is listed twice](one-clash-listed-twice.md), and the later launch does not seem to count as having seen that write.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/moved-item-conflicts-with-its-mover.test.js`, which is expected to fail.

**Cost.** None.
