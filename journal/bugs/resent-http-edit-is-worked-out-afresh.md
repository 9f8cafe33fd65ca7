# An HTTP edit that was sent again after a restore made other changes than at first

**Who found it.** An independent test of the office's tools, by a model, in four scripts.

**How it showed.** A removed item came back, a technician's item was doubled, her later item was wiped, or her later work on a new item was undone.

**Cause.** The leader makes a program's ops from the records. For an edit with `former` it used the present ones, which lack what has yet to return and have what came later. It also gave new items ids from the present epoch.

**Fix.** The ops are made from the records as they were just before the edit's first place, as far as they have returned, and ids come from that place's epoch. The edit is rejected as `record_missing`, to be sent later, in two cases:

- Its base has an entry that it removes, and that the list has never had.
- It saves an array or a list whole, with `seen` and no base, and the log does not show that every position up to `seen` is back.

The new tests found one more cause. `Resolver.Known` took a record that had returned for one that the program had never seen, since its cells have new positions.

**Options.** Holding the edit was rejected, since a held edit's ops are fixed. To refuse every such save with no base would break programs in spaces that only they write. The exact fix is a digest of the first ops in the verdict's `at`, which needs a new form of cursor, and a read of the log for each repeated verdict.

**Tests.** `resent_test.go` in `internal/edge/api`.

**Cost.** A save with `seen` and no base is refused for good if its `seen` covers a lost rejection or move, and its caller must give a base or drop `seen`. Such a save reads the space's log once. One that is sent again under a new number still gives its new items other ids. One with neither `seen` nor a base cannot remove an item that returns after it, and [has a conflict](resent-array-with-no-base-gets-its-item-back.md).

**Review.** An independent test, by a model, sent 14 pairs of edits again in both orders, and 26 of the 28 records ended as they had been. The other two are as in release 0.4: a delete or an update that is sent again before an earlier undelete is rejected as `record_deleted`.
