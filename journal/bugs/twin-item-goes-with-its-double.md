# Two people added the same item, one took it back, and the other's went too

**How it showed.** Ana and Bo were offline, and each added a bolt to an array whose items merge by name. Bo then removed his. After both had synced there was no bolt, and no conflict.
Two old apps had always done this. [The fix that joins a new app's addition to an old app's](resent-item-is-doubled.md) made a new app do it too.

**Cause.** Items with one key are one item. If Ana's added nothing to Bo's, the merged item was just what he had written, so his removal seemed to meet no unseen change. A set remembers who has a share in each member, but an array of items did not.

**Fix.** If an old app adds an item that an unseen write has added too, both get a share in it, under its id or key. To remove it without having seen a share is a conflict with whoever has that. To change it is not.
If a new app's addition is joined to an old app's and leaves no trace of that, the join is itself a conflict. That also tells of a field which the old app had cleared, and which an addition that is sent again after a restore would put back.

**Test.** "two old apps add one item, and one of them takes it back", and "one that leaves no trace of the other is a conflict", in `spec/vectors/lenses/items.yaml`, for Go, the SDK and the reference.

**Cost.** A new app and an old one that add the very same item unaware of each other now have a conflict, although nothing need be lost. A record keeps two shares for each write that makes twins. Only twins that were written to one slot have shares, and an HTTP writer's removal takes none.

**Review.** Its stories fail without the shares. It held with three twins, a new app's write in between, a change before the removal, and an addition that comes after the removal.
It [failed for twins of other versions, and after a third old app's write](twin-item-of-another-version-goes.md). Those are fixed.
