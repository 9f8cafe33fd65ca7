# Two old apps changed one item, and the list then had it twice

**How it showed.** An array whose items had their own `id` became a list. Two old apps changed one item's quantity without sight of each other. The list ended with both forms of the item, and there was no conflict.
The random test of writes on top of rejected edits found it.

**Cause.** Such a lens keeps no memory, so the old array counted as the same field as the list, and took its rule. But it is not keyed, so it merged as a set of whole objects.

**Fix.** An array that is not keyed never takes the rule of one that is. Its writes merge in the keyed slot, as those of an array with no ids do.

**Test.** "two old apps that change an item with an id of its own do not make two of it" in `spec/vectors/lenses/rebasing.yaml`.

**Cost.** Such a race keeps one more cell.

**Review.** The vectors fail when the fix is taken out of the Go code. A run of 249 random episodes on real devices, which changed and moved items and had edits rejected, broke no promise.
