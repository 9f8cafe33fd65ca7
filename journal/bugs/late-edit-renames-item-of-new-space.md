# A late edit changes the id of an item that the new space already had

**How it showed.** Ana added the photo `1` to a job offline, in an extracted array. The job moved to a space in which another job had a photo `1`. Her edit followed it, and was not rejected as `forbidden`. Both photos are kept, but as `1@ours` and `1@theirs`. It takes an id that the app has chosen, since those that the SDK makes are random.

**Cause.** The new space checks the ids of the stored records that a late edit touches, and an item is none of those.

**Fix.** None yet. Two designs were worked through, and neither was built. Items have no index, so a check as the edit is decided would hold up the whole shard for a pass over the table, once for each late edit that adds an item. The carrier could ask beforehand, as [it does for a move](move-renames-items-of-new-space.md), but it cannot tell a new item from one that the new crew has moved, except by the edit's base, which a dishonest writer can forge. A fix needs an index of the items' ids.

**Test.** `lab/bugs/late-edit-renames-item-of-new-space.test.js`, which is expected to fail.

**Cost.** None.
