# A late edit changes the id of an item that the new space already had

**How it showed.** Ana added the photo `1` to a job offline, in an extracted array. The job moved to a space in which another job had a photo `1`. Her edit followed it, and was not rejected as `forbidden`. Both photos are kept, but as `1@ours` and `1@theirs`. It takes an id that the app has chosen, since those that the SDK makes are random.

**Cause.** The new space checks the ids of the stored records that a late edit touches, and an item is none of those.

**Fix.** The carrier asks the new space before it offers the edit, so the shard waits for nothing. The space tries the edit on a copy of the record, and sees which ids that gains, so a forged base makes no difference. If one of the space's own items has such an id, the edit is rejected as `forbidden`, and kept. An item that the new crew has taken from the record is no obstacle, since the edit follows it. Nor are [ids that each record numbers for itself](numbered-items-stop-a-move.md), which are shared as a matter of course.

**Test.** `TestALateEditLeavesTheItemsOfTheNewSpaceTheirIDs` in `internal/edge/api/move_test.go`, and `TestALateEditIsJudgedByTheIDsThatItsRecordGains` in `internal/shard/space/collisions_test.go`.

**Cost.** A late edit to such an array takes one more read. If it adds an item, it waits for a pass over that table in the new space, as [a move does](move-renames-items-of-new-space.md), at its author's expense. Consecutive edits to one record share the pass. Beyond 256 MiB [the edit is rejected](search-for-item-ids-stops.md). An edit that the rules hold is not tried again when it is released, as if the other item had been made after it.

**Review.** The HTTP test fails without the question. A late edit that took another record's derived id only gave its own item a suffix. But it [could take the id of an item that had a namesake](namesake-item-hides-a-taken-id.md), or [one beyond the search's bound](search-for-item-ids-stops.md). Both are fixed.
